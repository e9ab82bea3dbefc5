#pragma once

#include "io/network.h"

namespace vdarray {

// The connection of a client protocol whose input is a sequence of fields of known size.
class StreamClient : private ConnectionHandler {
protected:
    StreamClient(Executor& executor, std::unique_ptr<Connection> connection)
        : connection_(std::move(connection)), failure_timer_(executor) {
        connection_->start(*this);
    }

    // The target of expect_field is full. Must call expect_field or close_stream.
    virtual void on_field() = 0;
    // Called from the executor after each close_stream, with a kUnavailable error that gives the first reason.
    virtual void fail_requests(const Status& error) = 0;

    void expect_field(MutableByteSpan target) {
        target_ = target;
        filled_size_ = 0;
    }
    template <typename T>
    void expect_object(T& object) {
        expect_field({reinterpret_cast<uint8_t*>(&object), sizeof(T)});
    }

    bool is_open() const { return connection_ != nullptr; }
    Connection& get_connection() { return *connection_; }
    void close_stream(std::string_view reason = "closed by the client") {
        if (is_open()) error_ = make_error(StatusCode::kUnavailable, "connection failed: {}", reason);
        connection_.reset();
        if (!failure_timer_.is_pending()) failure_timer_.start(0ns, [this] { fail_requests(error_); });
    }

private:
    void on_receive(ByteSpan bytes) override {
        while (is_open() && fill_from_stream(bytes, target_, filled_size_)) on_field();
    }
    void on_close(const Status& reason) override { close_stream(get_message(reason)); }

    std::unique_ptr<Connection> connection_;
    MutableByteSpan target_;
    size_t filled_size_ = 0;
    Status error_;
    Timer failure_timer_;
};

}  // namespace vdarray
