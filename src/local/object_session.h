#pragma once

#include <http_parser.h>

#include "io/network.h"
#include "io/random.h"
#include "local/object_api.h"
#include "s3/header_collector.h"

namespace vdarray {

// One HTTP/1.1 connection of the stand-in, with the injected latency and faults. Pipelining is not supported.
class ObjectSession final : public ConnectionHandler {
public:
    // Every reference outlives the session.
    struct Context {
        Executor& executor;
        Random& random;
        const ObjectApi& api;
        const Config::Injection& injection;
        std::function<void(ObjectSession&)> destroy_session;
    };

    ObjectSession(const Context& context, std::unique_ptr<Connection> connection);
    ~ObjectSession() override;

    void on_receive(ByteSpan bytes) override;
    void on_close(const Status& reason) override;
    Buffer get_receive_buffer() override { return unfilled_body_; }

private:
    static const http_parser_settings& get_parser_settings();
    static ObjectSession& get_session(http_parser* parser) { return *static_cast<ObjectSession*>(parser->data); }

    void start_body();
    void append_body(ByteSpan bytes);
    void handle_request();
    ObjectResponse execute_or_fail(const ObjectRequest& request);
    void send_response(const ObjectResponse& response);
    bool sample_event(double probability) const { return context_.random.generate_fraction() < probability; }

    const Context& context_;
    const std::unique_ptr<Connection> connection_;
    http_parser parser_{};
    ObjectRequest request_;
    HeaderCollector headers_;
    Buffer unfilled_body_;
    uint64_t body_size_ = 0;
    SentPages sent_body_;  // Until the next request.
    bool is_response_pending_ = false;
    Timer response_timer_;
};

}  // namespace vdarray
