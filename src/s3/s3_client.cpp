#include "s3/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <spdlog/spdlog.h>

#include <set>

#include "common/config_validation.h"
#include "io/bucket_setting_gauges.h"
#include "io/retry.h"
#include "io/route_check.h"
#include "io/system_random.h"
#include "s3/credential_provider.h"
#include "s3/credential_sources.h"
#include "s3/deletion_batcher.h"
#include "s3/http_client.h"
#include "s3/payload_checksum.h"
#include "s3/request_signature.h"
#include "s3/s3_response.h"
#include "s3/url_encoding.h"

namespace vdarray {
namespace {

constexpr Duration kStartUpCheckTimeout = 1s;
constexpr Duration kExpirationCheckInterval = 30s;

struct MethodMetrics {
    MethodMetrics(Metrics& metrics, const std::string& method)
        : requests(metrics.get_counter("object_store_requests_total", "Requests sent to the object store.",
                                       {{"method", method}})),
          errors(metrics.get_counter("object_store_errors_total",
                                     "Object store requests that failed, except for a missing key.",
                                     {{"method", method}})),
          bytes(metrics.get_counter(fmt::format("object_store_{}_bytes_total", absl::AsciiStrToLower(method)),
                                    fmt::format("Body bytes of successful {} requests.", method))) {}

    prometheus::Counter& requests;
    prometheus::Counter& errors;
    prometheus::Counter& bytes;
};

class S3Client final : public ObjectStore {
public:
    S3Client(Reactor& reactor, const Config::ObjectStore& config, std::unique_ptr<HttpClient> http_client,
             std::unique_ptr<CredentialProvider> credential_provider, Metrics& metrics)
        : config_(config),
          bucket_url_(std::string(absl::StripSuffix(config.endpoint, "/")) + '/' + config.bucket),
          credential_provider_(std::move(credential_provider)),
          registry_(metrics),
          http_client_(std::move(http_client)),
          deletions_(reactor, bucket_url_, [this](HttpRequest request) { return run_deletion(std::move(request)); }),
          requests_(reactor) {
        for (const ObjectOperation operation : kObjectOperations)
            metrics_.emplace_back(metrics, std::string(get_name(operation)));
    }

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
    void set_route_check(const std::shared_ptr<const SharedRouteCheck>& check) override { route_check_ = check; }

private:
    Task<Status> run_put(std::string key, Buffer data) {
        const size_t size = data.size();
        HttpRequest request{"PUT", bucket_url_ + '/' + key, {}, std::move(data)};
        if (!config_.server_side_encryption.empty()) {
            request.headers["x-amz-server-side-encryption"] = config_.server_side_encryption;
        }
        if (!config_.kms_key_id.empty()) {
            request.headers["x-amz-server-side-encryption-aws-kms-key-id"] = config_.kms_key_id;
        }
        const Result<HttpResponse> response = co_await send_upload(std::move(request));
        CO_RETURN_IF_ERROR(response.status());
        record_bucket_settings(key, *response);
        if (!response->headers.contains("etag")) co_return co_await confirm_object(ObjectOperation::kPut, key, size);
        co_return Status();
    }

    // S3 requires a checksum under Object Lock. A service that rejects the CRC32C headers gets the slower MD5.
    Task<Result<HttpResponse>> send_upload(HttpRequest request) {
        if (!needs_md5_) {
            HttpRequest crc_request = request;
            crc_request.headers["x-amz-sdk-checksum-algorithm"] = "CRC32C";
            crc_request.headers["x-amz-checksum-crc32c"] = compute_crc32c_header(request.body);
            Result<HttpResponse> response = co_await send_request(ObjectOperation::kPut, std::move(crc_request));
            if (!is_checksum_unsupported(response.status())) co_return response;
        }
        request.headers["content-md5"] = compute_content_md5(request.body);
        Result<HttpResponse> response = co_await send_request(ObjectOperation::kPut, std::move(request));
        needs_md5_ |= response.ok();
        co_return response;
    }

    // The headers need no permission to read the bucket's configuration, and reflect the filters of its rules.
    void record_bucket_settings(std::string_view key, const HttpResponse& response) {
        const std::string directory(get_key_directory(key).substr(key.find('/') + 1));
        const BucketSettingGauges& gauges = setting_gauges_.try_emplace(directory, registry_, directory).first->second;
        const std::string version_id = response.get_header("x-amz-version-id");
        gauges.versioning.Set(!version_id.empty() && version_id != "null");
        // A rule can filter by size, so only the same key without the header shows that the rule is gone.
        if (response.headers.contains("x-amz-expiration")) {
            gauges.expiration.Set(1);
            if (expiring_keys_.insert_or_assign(directory, key).second) requests_.spawn(watch_expiration(directory));
        } else if (expiring_keys_.contains(directory) && expiring_keys_.at(directory) == key) {
            gauges.expiration.Set(0);
        }
    }

    Task<> watch_expiration(std::string directory) {
        for (bool is_expiring = true; is_expiring;) {
            co_await sleep_for(kExpirationCheckInterval);
            const HttpRequest request{"GET", bucket_url_ + '/' + expiring_keys_.at(directory)};
            const Result<HttpResponse> response = co_await send_request(ObjectOperation::kGet, request);
            if (!response.ok() && !absl::IsNotFound(response.status())) continue;
            is_expiring = response.ok() && response->headers.contains("x-amz-expiration");
            setting_gauges_.at(directory).expiration.Set(is_expiring);
        }
        expiring_keys_.erase(directory);
    }

    Task<Result<Buffer>> run_get(std::string key, std::optional<ByteRange> range) {
        if (range && range->length == 0) co_return Buffer();  // HTTP cannot express an empty range.
        HttpRequest request{"GET", bucket_url_ + '/' + key};
        if (range) {
            request.headers["range"] =
                fmt::format("bytes={}-{}", range->offset, uint64_t{range->offset} + range->length - 1);
        }
        const Result<HttpResponse> response = co_await send_request(ObjectOperation::kGet, std::move(request));
        // S3 denies a GET of an absent key to a caller that may not list the whole bucket.
        if (absl::StrContains(response.status().message(), "403 AccessDenied")) {
            const Result<uint64_t> size = co_await find_listed_size(key);
            if (absl::IsNotFound(size.status())) co_return size.status();
        }
        CO_RETURN_IF_ERROR(response.status());
        // A body without a length ends with its connection, and so can be incomplete.
        const bool is_delimited =
            response->headers.contains("content-length") || response->headers.contains("transfer-encoding");
        const bool is_whole = response->status_code == 200;
        if (is_whole ? !response->headers.contains("etag") || !is_delimited : !range) {
            CO_RETURN_IF_ERROR(co_await confirm_object(ObjectOperation::kGet, key, response->body.size()));
        }
        if (!range) co_return response->body;
        Result<Buffer> part = extract_range(*response, *range);
        co_return part.ok() ? std::move(part) : record_error(ObjectOperation::kGet, key, part.status());
    }

    Task<Result<Buffer>> run_deletion(HttpRequest request) {
        const Result<HttpResponse> response = co_await send_request(ObjectOperation::kDelete, std::move(request));
        CO_RETURN_IF_ERROR(response.status());
        co_return response->body;
    }

    Task<Result<uint64_t>> find_listed_size(std::string key) {
        const Result<ObjectListing> listing = co_await run_list(key, "");
        CO_RETURN_IF_ERROR(listing.status());
        if (!listing->objects.empty() && listing->objects.front().name == key) co_return listing->objects.front().size;
        co_return make_error(StatusCode::kNotFound, "the bucket lists no key {}", key);
    }

    // S3 sends an ETag with every object that it stores or returns. A response without one can be a proxy's.
    Task<Status> confirm_object(ObjectOperation operation, std::string key, uint64_t expected_size) {
        const Result<uint64_t> size = co_await find_listed_size(key);
        if (size.ok() && *size == expected_size) co_return Status();
        co_return record_error(
            operation, key,
            make_error(StatusCode::kUnavailable,
                       "the response lacks the headers of S3, and a listing does not confirm size={}: {}",
                       expected_size, size.ok() ? fmt::format("it has size={}", *size) : get_message(size.status())));
    }

    // Reads pages until one has a key to return. Any page can be empty, or have only keys of other programs.
    Task<Result<ObjectListing>> run_list(std::string prefix, std::string start_after) {
        std::set<std::string> requested_urls;
        for (std::string url = make_listing_url(prefix, start_after, ""); requested_urls.insert(url).second;) {
            // The caller's retry would start again from the first page.
            Task<Result<ListingPage>> request = requested_urls.size() == 1
                                                    ? read_page(url, prefix)
                                                    : retry_request(random_, [&] { return read_page(url, prefix); });
            Result<ListingPage> page = co_await std::move(request);
            CO_RETURN_IF_ERROR(page.status());
            std::erase_if(page->objects, [&](const FileEntry& object) { return object.name <= start_after; });
            if (!page->objects.empty() || !page->is_truncated)
                co_return ObjectListing{std::move(page->objects), page->is_truncated};
            url = make_listing_url(prefix, std::max(page->last_key, start_after), page->continuation_token);
        }
        co_return record_error(
            ObjectOperation::kList, prefix,
            absl::UnavailableError("a truncated page has neither a new continuation token nor a new key"));
    }

    // The parameters are in the order that sign_request requires. Keys can have characters that XML cannot express.
    std::string make_listing_url(const std::string& prefix, const std::string& start_after,
                                 const std::string& token) const {
        std::string url = bucket_url_ + '?';
        if (!token.empty()) url += "continuation-token=" + encode_url_component(token) + '&';
        url += "encoding-type=url&list-type=2&prefix=" + encode_url_component(prefix);
        if (token.empty() && !start_after.empty()) url += "&start-after=" + encode_url_component(start_after);
        return url;
    }

    Task<Result<ListingPage>> read_page(std::string url, std::string prefix) {
        const Result<HttpResponse> response = co_await send_request(ObjectOperation::kList, {"GET", url});
        CO_RETURN_IF_ERROR(response.status());
        Result<ListingPage> page = parse_listing_page(response->body, prefix);
        co_return page.ok() ? std::move(page) : record_error(ObjectOperation::kList, url, page.status());
    }

    // Returns a response that passes check_response. The wait for a connection precedes the signature, which expires,
    // and has no timeout, as each request in flight either makes progress or times out.
    Task<Result<HttpResponse>> send_request(ObjectOperation operation, HttpRequest request) {
        while (active_count_ >= HttpClient::kMaxConnectionCount) co_await request_finished_.wait();
        ++active_count_;
        const absl::Cleanup finish_request = [this] {
            --active_count_;
            request_finished_.notify_all();
        };
        Result<S3Credentials> credentials = co_await credential_provider_->get_credentials();
        if (!credentials.ok()) co_return record_error(operation, request.url, credentials.status());
        credentials_ = *std::move(credentials);
        Result<HttpResponse> response = co_await sign_and_send(operation, request);
        if (response.ok() && adopt_server_time(*response)) response = co_await sign_and_send(operation, request);
        const Status status = response.ok() ? check_response(operation, *response) : response.status();
        if (absl::IsPermissionDenied(status)) credential_provider_->request_renewal();
        if (!status.ok()) co_return record_error(operation, request.url, status);
        get_metrics(operation).bytes.Increment(static_cast<double>(request.body.size() + response->body.size()));
        co_return response;
    }

    HttpRequest add_signature(HttpRequest request) const {
        if (!credentials_.access_key_id.empty()) {
            sign_request(request, credentials_, config_.region, std::time(nullptr) + clock_offset_);
        }
        return request;
    }

    // After a change of DNS or of a load balancer, new connections lead elsewhere while the pool keeps the old ones.
    std::optional<ConnectionCheck> make_connection_check(const HttpRequest& request) const {
        if (!route_check_ || request.method == "GET") return std::nullopt;
        const auto check = route_check_->find_check(std::string_view(request.url).substr(bucket_url_.size() + 1));
        if (!check) return std::nullopt;
        return ConnectionCheck{add_signature({"GET", bucket_url_ + '/' + check->key}),
                               [check = *check](const HttpResponse& response) {
                                   const Status status = check_response(ObjectOperation::kGet, response);
                                   return check.check_object(status.ok() ? Result<Buffer>(response.body) : status);
                               }};
    }

    Task<Result<HttpResponse>> sign_and_send(ObjectOperation operation, const HttpRequest& request) {
        get_metrics(operation).requests.Increment();
        return http_client_->send_request(add_signature(request), make_connection_check(request));
    }

    // Returns true if `response` rejects the request's time and gives the server's.
    bool adopt_server_time(const HttpResponse& response) {
        if (response.status_code != 403 || get_s3_error_code(response) != "RequestTimeTooSkewed") return false;
        const std::time_t server_time = curl_getdate(response.get_header("date").c_str(), nullptr);
        if (server_time < 0) return false;
        clock_offset_ = server_time - std::time(nullptr);
        spdlog::warn("the object store's clock is {:+} s from this node's; signing requests with its time",
                     clock_offset_);
        return true;
    }

    MethodMetrics& get_metrics(ObjectOperation operation) { return metrics_[static_cast<size_t>(operation)]; }

    // Returns `error` with the request in its message.
    Status record_error(ObjectOperation operation, const std::string& target, const Status& error) {
        if (!absl::IsNotFound(error)) get_metrics(operation).errors.Increment();
        return make_error(error.code(), "{} {}: {}", get_name(operation), target, get_message(error));
    }

    const Config::ObjectStore config_;
    const std::string bucket_url_;
    S3Credentials credentials_;
    const std::unique_ptr<CredentialProvider> credential_provider_;
    std::time_t clock_offset_ = 0;  // The server's time minus this node's, once the server has rejected the latter.
    std::vector<MethodMetrics> metrics_;  // By ObjectOperation.
    Metrics& registry_;
    std::map<std::string, BucketSettingGauges> setting_gauges_;
    std::map<std::string, std::string> expiring_keys_;  // By directory: the last key that a rule matched.
    SystemRandom random_;
    const std::unique_ptr<HttpClient> http_client_;
    std::shared_ptr<const SharedRouteCheck> route_check_;
    bool needs_md5_ = false;
    size_t active_count_ = 0;
    Condition request_finished_;
    DeletionBatcher deletions_;
    TaskScope requests_;
};

Result<std::unique_ptr<ObjectStore>> make_client(Reactor& reactor, const Config::ObjectStore& config, Metrics& metrics,
                                                 Result<S3Credentials> credentials,
                                                 Duration credentials_reload_interval) {
    RETURN_IF_ERROR(validate_object_store(config));
    RETURN_IF_ERROR(credentials.status());
    Result<std::unique_ptr<HttpClient>> http_client = make_http_client(reactor.get_network(), config);
    RETURN_IF_ERROR(http_client.status());
    std::unique_ptr<CredentialProvider> provider =
        has_temporary_credentials(config)
            ? make_temporary_credential_provider(config)
            : make_file_credential_provider(reactor, config.credentials_file, *std::move(credentials),
                                            credentials_reload_interval);
    return std::make_unique<S3Client>(reactor, config, *std::move(http_client), std::move(provider), metrics);
}

// A configured source of temporary credentials overrides the environment.
Result<S3Credentials> load_static_credentials(const Config::ObjectStore& config) {
    return has_temporary_credentials(config) ? S3Credentials{} : load_s3_credentials(config.credentials_file);
}

}  // namespace

Result<std::unique_ptr<ObjectStore>> make_s3_client(Reactor& reactor, const Config::ObjectStore& config,
                                                    Metrics& metrics, Duration credentials_reload_interval) {
    return make_client(reactor, config, metrics, load_static_credentials(config), credentials_reload_interval);
}

Result<std::unique_ptr<ObjectStore>> make_source_s3_client(Reactor& reactor, const Config::ObjectStore& config,
                                                           Metrics& metrics) {
    Result<S3Credentials> credentials = load_static_credentials(config);
    if (absl::IsNotFound(credentials.status())) {
        spdlog::warn("[restore_source] has no credentials: {}; remove that table if the source is no longer needed",
                     get_message(credentials.status()));
        credentials = S3Credentials{};
    }
    return make_client(reactor, config, metrics, std::move(credentials), kCredentialsReloadInterval);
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
    // A policy can limit valid credentials to a prefix, and both it and an expired token can change without a restart.
    // MinIO forgets the access key of an expired token.
    const S3Credentials credentials = load_static_credentials(config).value_or(S3Credentials{});
    const bool is_temporary = has_temporary_credentials(config);
    const auto has_text = [&](const char* text) { return absl::StrContains(status.message(), text); };
    // A response without an S3 error code can be that of a proxy whose servers are down.
    const bool is_tolerated =
        absl::IsUnavailable(status) || has_text(" with an unexpected body") || has_text(" ExpiredToken") ||
        ((is_temporary || !credentials.session_token.empty()) && has_text(" InvalidAccessKeyId")) ||
        ((is_temporary || !credentials.access_key_id.empty()) && has_text(" AccessDenied"));
    if (is_tolerated) spdlog::warn("continuing although the object store check failed: {}", get_message(status));
    if (status.ok() || is_tolerated) return {};
    if (absl::StrContains(status.message(), "RequestTimeTooSkewed")) {
        return make_error(status.code(), "this node's clock differs from the object store's. Synchronize it. {}",
                          get_message(status));
    }
    if (absl::IsPermissionDenied(status)) {
        return make_error(status.code(),
                          "the object store rejected the credentials for bucket \"{}\". Check "
                          "{}. {}",
                          config.bucket,
                          is_temporary
                              ? "their source in [object_store]"
                              : "object_store.credentials_file, or AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY",
                          get_message(status));
    }
    return make_error(status.code(),
                      "cannot use bucket \"{}\". Create it, or check the keys endpoint, bucket, region and ca_file of "
                      "[object_store]. {}",
                      config.bucket, get_message(status));
}

}  // namespace vdarray
