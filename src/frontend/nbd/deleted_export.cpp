#include "frontend/nbd/deleted_export.h"

#include "frontend/nbd/connection_recorder.h"
#include "frontend/nbd/protocol.h"

namespace vdarray::nbd {
namespace {

class DeletedExport final : public ClientConnection {
public:
    DeletedExport(ConnectionContext context, Export target, size_t skip_size, ByteSpan header_prefix)
        : ClientConnection(std::move(context)), export_(std::move(target)), is_in_payload_(skip_size > 0) {
        std::ranges::copy(header_prefix, header_bytes_.begin());
        is_in_payload_ ? skip_input(skip_size) : expect_input(std::span(header_bytes_).subspan(header_prefix.size()));
    }

private:
    void on_start() override { shut_down_output(); }

    void on_input() override {
        if (std::exchange(is_in_payload_, !is_in_payload_)) return expect_input(header_bytes_);
        const auto header = load_object<Request>(header_bytes_);
        if (header.magic != kRequestMagic) return skip_input(SIZE_MAX);
        if (header.command != Command::kDisconnect)
            return skip_input(header.command == Command::kWrite ? uint32_t{header.length} : 0);
        is_disconnecting_ = true;
        skip_input(SIZE_MAX);
        spawn(close_after_session_end());
    }

    Task<> close_after_session_end() {
        co_await end_session(get_service(), export_);
        close_after_send();
    }

    bool has_disconnect_request(ByteSpan /*unread_input*/) const override { return is_disconnecting_; }
    void on_budget_available() override {}
    // It outlasts a deposition, unless it has replies that a deposed controller must not send.
    void on_reset() override {
        if (get_queued_output_size() > 0) close();
    }

    Export export_;
    std::array<uint8_t, sizeof(Request)> header_bytes_{};
    bool is_in_payload_;
    bool is_disconnecting_ = false;
};

}  // namespace

ConnectionFactory make_deleted_export_factory(Export target, size_t skip_size, ByteSpan header_prefix) {
    return [target = std::move(target), skip_size,
            prefix = Bytes(header_prefix.begin(), header_prefix.end())](ConnectionContext context) {
        return std::make_unique<DeletedExport>(std::move(context), target, skip_size, prefix);
    };
}

}  // namespace vdarray::nbd
