#include "io/async_file.h"

#include <fcntl.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include "support/system_test.h"
#include "support/test_data.h"

namespace {

thread_local std::vector<int> injected_errors;

}  // namespace

// Replaces the C library's function in this program. Fails with each of `injected_errors` first.
extern "C" ssize_t pwritev2(int fd, const iovec* iodev, int count, off_t offset, int flags) {
    if (injected_errors.empty()) return syscall(SYS_pwritev2, fd, iodev, count, offset, 0L, flags);
    const int error = injected_errors.back();
    injected_errors.pop_back();
    errno = error;
    return -1;
}

namespace vdarray {
namespace {

using AsyncFileTest = ReactorFixture;

// The inline path shares its handling of results with the io_uring path, whose errors cannot be injected.
TEST_F(AsyncFileTest, OnlyTransientErrorsAreRetried) {
    const TemporaryDirectory directory;
    const int descriptor = ::open(directory.get_path("file").c_str(), O_CREAT | O_RDWR | O_CLOEXEC, 0600);
    const AsyncFile file(*reactor, std::make_shared<FileDescriptor>(descriptor), /*is_inline=*/true);
    const Buffer data = make_random_buffer(kBlockSize, 1);
    injected_errors = {EAGAIN, EINTR, EAGAIN};
    EXPECT_EQ(wait_for_result(file.write(0, data, AsyncFile::WriteMode::kSynced)), Status());
    EXPECT_TRUE(injected_errors.empty());
    const Buffer stored = Buffer::allocate_zeroed(kBlockSize);
    EXPECT_EQ(wait_for_result(file.read(0, stored)), Status());
    EXPECT_TRUE(get_text(stored) == get_text(data));

    injected_errors = {EIO};
    EXPECT_NE(wait_for_result(file.write(0, data, AsyncFile::WriteMode::kSynced)), Status());
}

}  // namespace
}  // namespace vdarray
