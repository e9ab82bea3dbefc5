#include "s3/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>
#include <spdlog/spdlog.h>

#include "common/config_validation.h"
#include "s3/credentials.h"
#include "s3/curl_driver.h"
#include "s3/deletion_batcher.h"
#include "s3/plain_http_client.h"
#include "s3/request_signature.h"
#include "s3/s3_response.h"

namespace vdarray {
namespace {

constexpr Duration kStartUpCheckTimeout = 1s;

struct MethodMetrics {
    MethodMetrics(Metrics& metrics, const std::string& method)
        : method(method),
          requests(metrics.get_counter("object_store_requests_total", "Requests sent to the object store.",
                                       {{"method", method}})),
          errors(metrics.get_counter("object_store_errors_total",
                                     "Object store requests that failed, except for a missing key.",
                                     {{"method", method}})),
          bytes(metrics.get_counter(fmt::format("object_store_{}_bytes_total", absl::AsciiStrToLower(method)),
                                    fmt::format("Body bytes of successful {} requests.", method))) {}

    std::string method;
    prometheus::Counter& requests;
    prometheus::Counter& errors;
    prometheus::Counter& bytes;
};

// '/' is the only character of a key that a query string must encode.
std::string encode_query_value(const std::string& key) { return absl::StrReplaceAll(key, {{"/", "%2F"}}); }

// These are the variables that libcurl reads for an http:// URL. A proxy cannot reach this machine's loopback
// interface.
bool may_use_proxy(const std::string& endpoint) {
    const auto is_set = [](const char* name) { return std::getenv(name) != nullptr; };
    return !endpoint.starts_with("http://127.") &&
           std::ranges::any_of(std::array{"http_proxy", "all_proxy", "ALL_PROXY"}, is_set);
}

std::unique_ptr<HttpClient> make_http_client(Reactor& reactor, const Config::ObjectStore& config) {
    std::unique_ptr<HttpClient> client;
    if (!may_use_proxy(config.endpoint)) client = make_plain_http_client(reactor.get_network(), config);
    return client ? std::move(client) : std::make_unique<CurlDriver>(reactor, config);
}

class S3Client final : public ObjectStore {
public:
    S3Client(Reactor& reactor, const Config::ObjectStore& config, S3Credentials credentials,
             Duration credentials_reload_interval, Metrics& metrics)
        : reactor_(reactor),
          config_(config),
          bucket_url_(std::string(absl::StripSuffix(config.endpoint, "/")) + '/' + config.bucket),
          credentials_(std::move(credentials)),
          credentials_reload_interval_(credentials_reload_interval),
          credentials_time_(reactor.get_time()),
          put_metrics_(metrics, "PUT"),
          get_metrics_(metrics, "GET"),
          delete_metrics_(metrics, "DELETE"),
          list_metrics_(metrics, "LIST"),
          http_client_(make_http_client(reactor, config_)),
          deletions_(reactor, bucket_url_,
                     [this](HttpRequest request) { return send_request(std::move(request), delete_metrics_); }),
          requests_(reactor) {}

    Future<Status> put_object(std::string key, Buffer data) override {
        return start_task(requests_, run_put(std::move(key), std::move(data)));
    }
    Future<Result<Buffer>> get_object(std::string key, std::optional<ByteRange> range) override {
        return start_task(requests_, run_get(std::move(key), range));
    }
    Future<Status> delete_object(std::string key) override { return deletions_.delete_object(std::move(key)); }
    Future<Result<ObjectListing>> list_objects(std::string prefix, std::string start_after) override {
        return start_task(requests_, run_list(std::move(prefix), std::move(start_after)));
    }

private:
    Task<Status> run_put(std::string key, Buffer data) {
        HttpRequest request{"PUT", bucket_url_ + '/' + key, {}, std::move(data)};
        if (!config_.server_side_encryption.empty()) {
            request.headers["x-amz-server-side-encryption"] = config_.server_side_encryption;
        }
        if (!config_.kms_key_id.empty()) {
            request.headers["x-amz-server-side-encryption-aws-kms-key-id"] = config_.kms_key_id;
        }
        co_return (co_await send_request(std::move(request), put_metrics_)).status();
    }

    Task<Result<Buffer>> run_get(std::string key, std::optional<ByteRange> range) {
        if (range && range->length == 0) co_return Buffer();  // HTTP cannot express an empty range.
        HttpRequest request{"GET", bucket_url_ + '/' + key};
        if (range) {
            request.headers["range"] =
                fmt::format("bytes={}-{}", range->offset, uint64_t{range->offset} + range->length - 1);
        }
        Result<Buffer> body = co_await send_request(std::move(request), get_metrics_);
        if (body.ok() && range && body->size() != range->length) {
            co_return make_error(StatusCode::kOutOfRange, "GET {} with offset={} length={} returned {} bytes", key,
                                 range->offset, range->length, body->size());
        }
        co_return body;
    }

    // The parameters are in the order that sign_request requires.
    Task<Result<ObjectListing>> run_list(std::string prefix, std::string start_after) {
        std::string url = bucket_url_ + "?list-type=2&prefix=" + encode_query_value(prefix);
        if (!start_after.empty()) url += "&start-after=" + encode_query_value(start_after);
        const Result<Buffer> body = co_await send_request({"GET", std::move(url)}, list_metrics_);
        CO_RETURN_IF_ERROR(body.status());
        co_return parse_object_listing(*body, start_after);
    }

    // Returns the body of a 2xx response. The wait for a connection precedes the signature, which expires, and has no
    // timeout, as each request in flight either makes progress or times out.
    Task<Result<Buffer>> send_request(HttpRequest request, MethodMetrics& metrics) {
        while (active_count_ >= HttpClient::kMaxConnectionCount) co_await request_finished_.wait();
        ++active_count_;
        const absl::Cleanup finish_request = [this] {
            --active_count_;
            request_finished_.notify_all();
        };
        reload_credentials_if_due();
        if (!credentials_.access_key_id.empty())
            sign_request(request, credentials_, config_.region, std::time(nullptr));
        const std::string url = request.url;
        const size_t request_size = request.body.size();
        metrics.requests.Increment();
        Result<HttpResponse> response = co_await http_client_->send_request(std::move(request));
        if (response.ok() && response->status_code / 100 == 2) {
            metrics.bytes.Increment(static_cast<double>(request_size + response->body.size()));
            co_return std::move(response->body);
        }
        const Status error =
            response.ok() ? make_response_error(response->status_code, response->body) : response.status();
        if (!absl::IsNotFound(error)) metrics.errors.Increment();
        co_return make_error(error.code(), "{} {}: {}", metrics.method, url, get_message(error));
    }

    void reload_credentials_if_due() {
        if (reactor_.get_time() - credentials_time_ < credentials_reload_interval_) return;
        credentials_time_ = reactor_.get_time();
        Result<S3Credentials> loaded = load_s3_credentials(config_.credentials_file);
        if (!loaded.ok()) return spdlog::warn("keeping the previous credentials: {}", get_message(loaded.status()));
        credentials_ = std::move(*loaded);
    }

    Reactor& reactor_;
    const Config::ObjectStore config_;
    const std::string bucket_url_;
    S3Credentials credentials_;
    const Duration credentials_reload_interval_;
    Instant credentials_time_;
    MethodMetrics put_metrics_;
    MethodMetrics get_metrics_;
    MethodMetrics delete_metrics_;
    MethodMetrics list_metrics_;
    const std::unique_ptr<HttpClient> http_client_;
    size_t active_count_ = 0;
    Condition request_finished_;
    DeletionBatcher deletions_;
    TaskScope requests_;
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> make_s3_client(Reactor& reactor, const Config::ObjectStore& config,
                                                    Metrics& metrics, Duration credentials_reload_interval) {
    RETURN_IF_ERROR(validate_object_store(config));
    Result<S3Credentials> credentials = load_s3_credentials(config.credentials_file);
    RETURN_IF_ERROR(credentials.status());
    return std::make_unique<S3Client>(reactor, config, std::move(*credentials), credentials_reload_interval, metrics);
}

Status check_bucket_access(const Config::ObjectStore& config) {
    const Result<std::unique_ptr<Reactor>> reactor = Reactor::create();
    RETURN_IF_ERROR(reactor.status());
    Metrics metrics;
    const Result<std::unique_ptr<ObjectStore>> client = make_s3_client(**reactor, config, metrics);
    RETURN_IF_ERROR(client.status());

    const auto listing = (*reactor)->run_until_complete(
        await_with_timeout((*client)->list_objects("start-up-check", ""), kStartUpCheckTimeout));
    const Status status = listing ? listing->status()
                                  : make_error(StatusCode::kUnavailable, "{} did not respond within {} ms",
                                               config.endpoint, kStartUpCheckTimeout / 1ms);
    if (absl::IsUnavailable(status)) spdlog::warn("starting without the object store: {}", get_message(status));
    if (status.ok() || absl::IsUnavailable(status)) return {};
    if (absl::StrContains(status.message(), "RequestTimeTooSkewed")) {
        return make_error(status.code(), "this node's clock differs from the object store's. Synchronize it. {}",
                          get_message(status));
    }
    if (absl::IsPermissionDenied(status)) {
        return make_error(status.code(),
                          "the object store rejected the credentials for bucket \"{}\". Check "
                          "object_store.credentials_file, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY. {}",
                          config.bucket, get_message(status));
    }
    return make_error(status.code(),
                      "cannot use bucket \"{}\". Create it, or check the keys endpoint, bucket, region and ca_file of "
                      "[object_store]. {}",
                      config.bucket, get_message(status));
}

}  // namespace vdarray
