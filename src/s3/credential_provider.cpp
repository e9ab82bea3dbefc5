#include "s3/credential_provider.h"

#include <absl/time/clock.h>
#include <spdlog/spdlog.h>

#include <map>
#include <mutex>

#include "io/blocking_call.h"
#include "s3/credential_sources.h"

namespace vdarray {
namespace {

constexpr Duration kFileReadTimeout = 1s;
constexpr absl::Duration kMinRenewalInterval = absl::Seconds(1);
constexpr absl::Duration kMaxRenewalInterval = absl::Minutes(30);
constexpr absl::Duration kMaxRetryInterval = absl::Seconds(10);

class FileCredentialProvider final : public CredentialProvider {
public:
    FileCredentialProvider(const Clock& clock, std::string path, S3Credentials credentials, Duration reload_interval)
        : clock_(clock),
          path_(std::move(path)),
          credentials_(std::move(credentials)),
          reload_interval_(reload_interval),
          load_time_(clock.get_time()) {}

    // If the file system hangs, the next reload waits for the same read.
    Task<Result<S3Credentials>> get_credentials() override {
        if (clock_.get_time() - load_time_ < reload_interval_) co_return credentials_;
        load_time_ = clock_.get_time();
        if (!read_.valid()) read_ = start_blocking_call([path = path_] { return load_s3_credentials(path); });
        const Result<S3Credentials> loaded =
            (co_await await_with_timeout(wait_for_blocking_call(read_), kFileReadTimeout))
                .value_or(absl::DeadlineExceededError("the read of the credentials file does not return"));
        if (!absl::IsDeadlineExceeded(loaded.status())) read_ = {};
        if (!loaded.ok()) spdlog::warn("keeping the previous credentials: {}", get_message(loaded.status()));
        credentials_ = loaded.value_or(credentials_);
        co_return credentials_;
    }

private:
    const Clock& clock_;
    const std::string path_;
    S3Credentials credentials_;
    const Duration reload_interval_;
    Instant load_time_;
    std::shared_future<Result<S3Credentials>> read_;
};

// Thread-safe.
class SharedCredentials {
public:
    using Renewal = std::shared_future<Result<TemporaryCredentials>>;

    explicit SharedCredentials(Config::ObjectStore config) : config_(std::move(config)) {}

    // Starts a renewal if one is due. Returns it if the caller should wait for it, and otherwise an invalid future.
    Renewal poll_renewal() {
        const std::scoped_lock lock(mutex_);
        const absl::Time now = absl::Now();
        if (renewal_.valid() && renewal_.wait_for(0ns) == std::future_status::ready)
            adopt_result(std::exchange(renewal_, {}).get(), now);
        if (!renewal_.valid() && absl::AbsDuration(now - renewal_time_) >= renewal_interval_)
            renewal_ = start_blocking_call([config = config_] { return fetch_temporary_credentials(config); });
        return current_.ok() && now < current_->expiration ? Renewal() : renewal_;
    }
    Result<S3Credentials> get_current() {
        const std::scoped_lock lock(mutex_);
        RETURN_IF_ERROR(current_.status());
        return current_->credentials;
    }
    void request_renewal() {
        const std::scoped_lock lock(mutex_);
        renewal_interval_ = std::min(renewal_interval_, kMaxRetryInterval);
    }

private:
    void adopt_result(const Result<TemporaryCredentials>& result, absl::Time now) {
        renewal_time_ = now;
        if (result.ok() || !current_.ok()) current_ = result;
        if (!result.ok()) spdlog::warn("{}", get_message(result.status()));
        if (result.ok() && now < result->expiration) {
            renewal_interval_ = std::clamp((result->expiration - now) / 2, kMinRenewalInterval, kMaxRenewalInterval);
            retry_interval_ = kMinRenewalInterval;
        } else {
            renewal_interval_ = std::exchange(retry_interval_, std::min(2 * retry_interval_, kMaxRetryInterval));
        }
    }

    const Config::ObjectStore config_;
    std::mutex mutex_;
    Result<TemporaryCredentials> current_ = absl::UnavailableError("no credentials have been fetched yet");
    Renewal renewal_;
    absl::Time renewal_time_;  // Of the last result.
    absl::Duration renewal_interval_;
    absl::Duration retry_interval_ = kMinRenewalInterval;
};

std::shared_ptr<SharedCredentials> get_shared_credentials(const Config::ObjectStore& config) {
    static std::mutex mutex;
    static std::map<std::vector<std::string>, std::shared_ptr<SharedCredentials>> instances;
    const std::scoped_lock lock(mutex);
    std::shared_ptr<SharedCredentials>& instance =
        instances[{config.credential_process, config.instance_metadata_endpoint, config.web_identity_token_file,
                   config.role_arn, config.sts_endpoint}];
    if (!instance) instance = std::make_shared<SharedCredentials>(config);
    return instance;
}

class TemporaryCredentialProvider final : public CredentialProvider {
public:
    explicit TemporaryCredentialProvider(const Config::ObjectStore& config) : shared_(get_shared_credentials(config)) {}

    Task<Result<S3Credentials>> get_credentials() override {
        if (const SharedCredentials::Renewal renewal = shared_->poll_renewal(); renewal.valid()) {
            std::ignore = co_await wait_for_blocking_call(renewal);
            shared_->poll_renewal();
        }
        co_return shared_->get_current();
    }
    void request_renewal() override { shared_->request_renewal(); }

private:
    const std::shared_ptr<SharedCredentials> shared_;
};

}  // namespace

std::unique_ptr<CredentialProvider> make_file_credential_provider(const Clock& clock, std::string credentials_file,
                                                                  S3Credentials initial_credentials,
                                                                  Duration reload_interval) {
    return std::make_unique<FileCredentialProvider>(clock, std::move(credentials_file), std::move(initial_credentials),
                                                    reload_interval);
}

std::unique_ptr<CredentialProvider> make_temporary_credential_provider(const Config::ObjectStore& config) {
    return std::make_unique<TemporaryCredentialProvider>(config);
}

}  // namespace vdarray
