#include "frontend/nbd/request_scanner.h"
#include "unit/frontend/frontend_fixture.h"

namespace vdarray::nbd {
namespace {

TEST(NbdRequestScannerTest, FindsADisconnectRequestOnlyOutsidePayloadsAtEverySplit) {
    const Request disconnect{.command = Command::kDisconnect};
    for (const Command command : {Command::kRead, Command::kWrite}) {
        Bytes input = copy_bytes(get_object_bytes(disconnect));  // The end of a payload.
        append_bytes(input, get_object_bytes(Request{.command = command, .length = sizeof(Request)}));
        append_bytes(input, get_object_bytes(disconnect));
        const ByteSpan bytes = input;
        for (size_t size = 0; size < bytes.size(); ++size) {
            EXPECT_EQ(contains_disconnect_request(sizeof(Request), {bytes.first(size), bytes.subspan(size)}),
                      command == Command::kRead);
            EXPECT_FALSE(contains_disconnect_request(sizeof(Request), {bytes.first(size)}));
        }
    }
}

}  // namespace
}  // namespace vdarray::nbd
