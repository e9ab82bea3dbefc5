#include "bench/nbd_client.h"

#include "bench/pending_table.h"
#include "bench/stream_client.h"
#include "frontend/nbd/protocol.h"

namespace vdarray {
namespace {

constexpr uint32_t kMaxOptionReplySize = 64 * kKiB;

nbd::Command get_command(BlockOperation operation) {
    if (operation == BlockOperation::kRead) return nbd::Command::kRead;
    return operation == BlockOperation::kWrite ? nbd::Command::kWrite : nbd::Command::kWriteZeroes;
}

Status convert_error(nbd::Error error) {
    const StatusCode code = error == nbd::Error::kNoSpace ? StatusCode::kResourceExhausted : StatusCode::kInternal;
    const auto number = static_cast<int>(error);
    return make_error(code, "NBD error {} ({})", number, std::generic_category().message(number));
}

class NbdClient final : public BlockClient, private StreamClient {
public:
    NbdClient(Executor& executor, std::unique_ptr<Connection> connection, std::string export_name)
        : StreamClient(executor, std::move(connection)), export_name_(std::move(export_name)) {
        expect_object(greeting_);
    }

    Future<Status> get_negotiation_result() const { return negotiated_.get_future(); }

    void submit(BlockRequest request, Callback<BlockResult> on_complete) override {
        const uint32_t read_length = request.operation == BlockOperation::kRead ? request.length : 0;
        const size_t cookie = pending_.add({read_length, std::move(on_complete)});
        if (!is_open()) return close_stream();
        send_object(nbd::Request{.command = get_command(request.operation),
                                 .cookie = cookie,
                                 .offset = request.offset,
                                 .length = request.length});
        if (request.operation == BlockOperation::kWrite) get_connection().send_buffer(std::move(request.data));
    }
    bool is_connected() const override { return is_open(); }
    void disconnect() override { close_stream(); }

private:
    enum class Field { kGreeting, kOptionReply, kOptionData, kReply, kReadData };

    struct PendingRequest {
        uint32_t read_length = 0;
        Callback<BlockResult> on_complete;
    };

    void send_object(const auto& object) { get_connection().send_copy(get_object_bytes(object)); }

    void on_field() override {
        switch (field_) {
            case Field::kGreeting:
                return handle_greeting();
            case Field::kOptionReply:
                return handle_option_reply();
            case Field::kOptionData:
                return handle_option_data();
            case Field::kReply:
                return handle_reply();
            case Field::kReadData:
                return complete_request(std::move(payload_));
        }
    }

    void expect_header(Field field, auto& header) {
        field_ = field;
        expect_object(header);
    }
    void expect_payload(Field field, uint32_t length) {
        field_ = field;
        payload_ = length == 0 ? Buffer() : Buffer::allocate(length);
        expect_field(payload_.get_span());
    }

    void handle_greeting() {
        if (greeting_.server_magic != nbd::kServerMagic || greeting_.option_magic != nbd::kOptionMagic) {
            return close_stream("the server does not speak newstyle NBD");
        }
        const BigEndian<uint32_t> name_length(export_name_.size());
        const BigEndian<uint16_t> info_count;
        send_object(nbd::ClientFlags(nbd::kHandshakeFixedNewstyle));
        send_object(nbd::OptionHeader{.option = nbd::Option::kGo,
                                      .length = sizeof(name_length) + name_length + sizeof(info_count)});
        send_object(name_length);
        get_connection().send_copy(get_text_bytes(export_name_));
        send_object(info_count);
        expect_header(Field::kOptionReply, option_reply_);
    }

    void handle_option_reply() {
        if (option_reply_.magic != nbd::kOptionReplyMagic || option_reply_.length > kMaxOptionReplySize) {
            return close_stream("malformed NBD option reply");
        }
        expect_payload(Field::kOptionData, option_reply_.length);
    }

    void handle_option_data() {
        const nbd::OptionReply type = option_reply_.type;
        if (type == nbd::OptionReply::kInfo) return expect_header(Field::kOptionReply, option_reply_);
        if (type == nbd::OptionReply::kAck) {
            negotiated_.set_value();
            return expect_header(Field::kReply, reply_);
        }
        negotiated_.set_value(
            make_error(type == nbd::OptionReply::kErrorUnknownExport ? StatusCode::kNotFound : StatusCode::kUnavailable,
                       "the server refused export '{}': {}", export_name_, get_bytes_as_text(payload_.get_span())));
        close_stream();
    }

    void handle_reply() {
        const PendingRequest* request = pending_.find(reply_.cookie);
        if (reply_.magic != nbd::kSimpleReplyMagic || request == nullptr) return close_stream("malformed NBD reply");
        if (reply_.error != nbd::Error::kNone) return complete_request(convert_error(reply_.error));
        if (request->read_length == 0) return complete_request(Buffer());
        expect_payload(Field::kReadData, request->read_length);
    }

    void complete_request(BlockResult result) {
        expect_header(Field::kReply, reply_);
        pending_.take(reply_.cookie).on_complete(std::move(result));
    }

    void fail_requests(const Status& error) override {
        negotiated_.set_value(error);
        for (PendingRequest& request : pending_.take_all()) request.on_complete(error);
    }

    const std::string export_name_;
    Promise<Status> negotiated_;
    PendingTable<PendingRequest> pending_;
    Field field_ = Field::kGreeting;
    nbd::ServerGreeting greeting_;
    nbd::OptionReplyHeader option_reply_;
    nbd::SimpleReply reply_;
    Buffer payload_;
};

}  // namespace

Task<BlockClientResult> connect_nbd(Network& network, Address address, std::string export_name) {
    Executor& executor = co_await GetExecutor{};
    auto connection = co_await network.connect(address, TrafficClass::kLowLatency);
    CO_RETURN_IF_ERROR(connection.status());
    auto client = std::make_unique<NbdClient>(executor, std::move(*connection), std::move(export_name));
    CO_RETURN_IF_ERROR(co_await client->get_negotiation_result());
    co_return std::unique_ptr<BlockClient>(std::move(client));
}

}  // namespace vdarray
