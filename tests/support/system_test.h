// Helpers for tests that use real sockets and files.
#pragma once

#include <gtest/gtest.h>

#include <filesystem>

#include "io/reactor.h"
#include "io/socket.h"

namespace vdarray {

// A directory under `parent` that is removed with its contents on destruction.
class TemporaryDirectory {
public:
    explicit TemporaryDirectory(const std::filesystem::path& parent = std::filesystem::temp_directory_path())
        : path_(parent / "vdarray-test-XXXXXX") {
        ASSERT_INVARIANT(::mkdtemp(path_.data()) != nullptr, "cannot create {}", path_);
    }
    TemporaryDirectory(const TemporaryDirectory&) = delete;
    ~TemporaryDirectory() { std::filesystem::remove_all(path_); }

    std::string get_path(const std::string& name) const { return path_ + '/' + name; }

private:
    std::string path_;
};

inline Address find_unused_address() {
    return get_local_socket_address(open_listening_socket({"127.0.0.1", 0})->get());
}

inline std::string_view get_text(ByteSpan bytes) { return {reinterpret_cast<const char*>(bytes.data()), bytes.size()}; }

// A fixture whose reactor runs on the test's thread.
class ReactorFixture : public testing::Test {
protected:
    explicit ReactorFixture(const ReactorOptions& options = {}) : reactor(Reactor::create(options).value()) {}
    template <typename Awaitable>
    auto wait_for_result(Awaitable awaitable) {
        return reactor->run_until_complete(std::move(awaitable));
    }
    void run_iterations(int count) {
        for (int index = 0; index < count; ++index) wait_for_result(sleep_for(0ns));
    }

    std::unique_ptr<Reactor> reactor;
};

}  // namespace vdarray
