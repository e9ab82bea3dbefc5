#include "s3/curl_driver.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>

#include <array>

#include "io/socket.h"
#include "s3/http_exchange.h"
#include "s3/inactivity_timer.h"

namespace vdarray {
namespace {

struct CurlTransfer {
    Promise<CURLcode> finished;
    curl_socket_t socket = CURL_SOCKET_BAD;  // The one that libcurl last asked to watch.
};

// Returns null for libcurl's internal handles.
CurlTransfer* get_transfer(CURL* handle) {
    CurlTransfer* transfer = nullptr;
    curl_easy_getinfo(handle, CURLINFO_PRIVATE, &transfer);
    return transfer;
}

long to_milliseconds(Duration duration) { return std::chrono::ceil<std::chrono::milliseconds>(duration).count(); }

StatusCode classify_transport_error(CURLcode code) {
    const bool is_permanent = code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CACERT_BADFILE ||
                              code == CURLE_URL_MALFORMAT || code == CURLE_UNSUPPORTED_PROTOCOL;
    return is_permanent ? StatusCode::kFailedPrecondition : StatusCode::kUnavailable;
}

std::map<std::string, std::string> get_response_headers(CURL* handle) {
    std::map<std::string, std::string> headers;
    for (curl_header* header = curl_easy_nextheader(handle, CURLH_HEADER, -1, nullptr); header != nullptr;
         header = curl_easy_nextheader(handle, CURLH_HEADER, -1, header)) {
        headers[absl::AsciiStrToLower(header->name)] = header->value;
    }
    return headers;
}

}  // namespace

CurlDriver::CurlDriver(Reactor& reactor, const Config::ObjectStore& config)
    : reactor_(reactor), config_(config), timer_(reactor) {
    curl_global_init(CURL_GLOBAL_DEFAULT);
    multi_ = curl_multi_init();
    curl_multi_setopt(multi_, CURLMOPT_SOCKETFUNCTION, update_socket);
    curl_multi_setopt(multi_, CURLMOPT_SOCKETDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_TIMERFUNCTION, update_timer);
    curl_multi_setopt(multi_, CURLMOPT_TIMERDATA, this);
    curl_multi_setopt(multi_, CURLMOPT_MAXCONNECTS, long{kMaxConnectionCount});
    curl_multi_setopt(multi_, CURLMOPT_MAX_TOTAL_CONNECTIONS, long{kMaxConnectionCount});
}

CurlDriver::~CurlDriver() {
    for (CURL* handle : idle_handles_) curl_easy_cleanup(handle);
    curl_multi_cleanup(multi_);
    curl_global_cleanup();
}

Task<Result<HttpResponse>> CurlDriver::send_request(HttpRequest request) {
    HttpExchange exchange(std::move(request));
    CurlTransfer transfer;
    std::array<char, CURL_ERROR_SIZE> error_text{};
    CURL* handle = acquire_handle();
    const absl::Cleanup release_handle = [&] {
        curl_multi_remove_handle(multi_, handle);
        curl_easy_reset(handle);
        idle_handles_.push_back(handle);
    };
    exchange.configure_handle(handle);
    configure_handle(handle);
    curl_easy_setopt(handle, CURLOPT_PRIVATE, &transfer);
    curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, error_text.data());
    if (const CURLMcode code = curl_multi_add_handle(multi_, handle); code != CURLM_OK) {
        co_return absl::UnavailableError(curl_multi_strerror(code));
    }

    // CURLOPT_LOW_SPEED_TIME counts whole seconds, and takes the draining of the socket's send buffer for inactivity.
    bool has_timed_out = false;
    const InactivityTimer timer(
        reactor_, config_.request_timeout, [&] { return count_transferred_socket_bytes(transfer.socket); },
        [&] {
            has_timed_out = true;
            transfer.finished.set_value(CURLE_OPERATION_TIMEDOUT);
        });
    if (const CURLcode code = co_await transfer.finished.get_future(); code != CURLE_OK) {
        if (has_timed_out) co_return make_inactivity_error(config_.request_timeout);
        co_return Status(classify_transport_error(code), error_text[0] ? error_text.data() : curl_easy_strerror(code));
    }
    long status_code = 0;
    curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &status_code);
    co_return HttpResponse{static_cast<int>(status_code), get_response_headers(handle), exchange.get_response_body()};
}

void CurlDriver::configure_handle(CURL* handle) const {
    curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
    // Otherwise a transfer that times out during name resolution blocks until the resolver thread ends.
    curl_easy_setopt(handle, CURLOPT_QUICK_EXIT, 1L);
    curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT_MS, to_milliseconds(kConnectTimeout));
    // With a CA directory, libcurl parses the CA file again for every connection.
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);
    if (!config_.ca_file.empty()) curl_easy_setopt(handle, CURLOPT_CAINFO, config_.ca_file.c_str());
}

CURL* CurlDriver::acquire_handle() {
    if (idle_handles_.empty()) return curl_easy_init();
    CURL* handle = idle_handles_.back();
    idle_handles_.pop_back();
    return handle;
}

int CurlDriver::update_socket(CURL* handle, curl_socket_t socket, int action, void* driver, void*) {
    auto& self = *static_cast<CurlDriver*>(driver);
    if (action == CURL_POLL_REMOVE) {
        self.watches_.erase(socket);
        return 0;
    }
    if (CurlTransfer* transfer = get_transfer(handle)) transfer->socket = socket;
    const auto on_ready = [&self, socket](uint32_t ready) {
        self.handle_event(socket, (ready & (EPOLLIN | EPOLLHUP | EPOLLERR) ? CURL_CSELECT_IN : 0) |
                                      (ready & EPOLLOUT ? CURL_CSELECT_OUT : 0));
    };
    const uint32_t events = (action & CURL_POLL_IN ? EPOLLIN : 0U) | (action & CURL_POLL_OUT ? EPOLLOUT : 0U);
    const auto entry = self.watches_.try_emplace(socket, self.reactor_.get_poller(), socket, events, on_ready).first;
    entry->second.set_events(events);
    return 0;
}

int CurlDriver::update_timer(CURLM*, long timeout_ms, void* driver) {
    auto& self = *static_cast<CurlDriver*>(driver);
    self.timer_.cancel();
    if (timeout_ms >= 0) self.timer_.start(timeout_ms * 1ms, [&self] { self.handle_event(CURL_SOCKET_TIMEOUT, 0); });
    return 0;
}

void CurlDriver::handle_event(curl_socket_t socket, int events) {
    int count = 0;
    curl_multi_socket_action(multi_, socket, events, &count);
    while (const CURLMsg* message = curl_multi_info_read(multi_, &count)) {
        get_transfer(message->easy_handle)->finished.set_value(message->data.result);
    }
    // libcurl does not call update_timer again if its timer fired early and the deadline is unchanged.
    long timeout_ms = -1;
    if (!timer_.is_pending() && curl_multi_timeout(multi_, &timeout_ms) == CURLM_OK)
        update_timer(multi_, timeout_ms, this);
}

}  // namespace vdarray
