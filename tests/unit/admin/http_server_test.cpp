#include "admin/http_server.h"

#include <httplib.h>

#include "common/files.h"
#include "support/system_test.h"

namespace vdarray {
namespace {

constexpr const char* kToken = "0123456789abcdef0123456789abcdef";

// Sends 20 requests for `path`, prints the number of threads that ran their handlers, and ends the process, because a
// server cannot be stopped.
[[noreturn]] void print_handler_thread_count(const std::string& token_file, const std::string& path,
                                             const httplib::Headers& headers) {
    std::atomic<size_t> thread_count = 0;
    std::atomic<size_t> request_count = 0;
    const auto record_request = [&] {
        thread_local bool is_counted = false;
        if (!std::exchange(is_counted, true)) ++thread_count;
        ++request_count;
    };
    const Address address = find_unused_address();
    const std::unique_ptr<HttpServer> server = HttpServer::create({.token_file = token_file}, address, {}).value();
    server->add_api_route(HttpMethod::kGet, "/route", Precondition::kNone, [&](const ApiRequest&) -> Result<Json> {
        record_request();
        return Json::object();
    });
    server->add_public_document("/document", "text/plain", [&](bool /*is_authenticated*/) {
        record_request();
        return "content";
    });
    std::thread([&] { server->run().IgnoreError(); }).detach();
    // The server's read timeout can end a request on a busy machine.
    for (int attempt_count = 0; attempt_count < 100 && request_count < 20; ++attempt_count)
        httplib::Client(address.host, address.port).Get(path, headers);
    fmt::print(stderr, "has_all_requests={} thread_count={};", request_count >= 20, thread_count.load());
    std::_Exit(0);
}

// The allocator keeps the peak memory of each thread that has run a handler.
TEST(HttpServerDeathTest, HandlersRunOnAtMostEightThreads) {
    const TemporaryDirectory directory;
    const std::string token_file = directory.get_path("token");
    ASSERT_EQ(write_whole_file(token_file, kToken), Status());
    const httplib::Headers headers{{"Authorization", fmt::format("Bearer {}", kToken)}};
    const char* expected_output = "has_all_requests=true thread_count=[1-8];";
    EXPECT_EXIT(print_handler_thread_count(token_file, "/route", headers), testing::ExitedWithCode(0), expected_output);
    EXPECT_EXIT(print_handler_thread_count(token_file, "/document", headers), testing::ExitedWithCode(0),
                expected_output);
    EXPECT_EXIT(print_handler_thread_count(token_file, "/document", {}), testing::ExitedWithCode(0), expected_output);
}

}  // namespace
}  // namespace vdarray
