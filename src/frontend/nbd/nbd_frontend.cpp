#include "frontend/nbd/nbd_frontend.h"

#include "frontend/nbd/negotiation.h"

namespace vdarray {
namespace {

class NbdFrontend final : public PooledFrontend {
public:
    explicit NbdFrontend(const FrontendOptions& options)
        : PooledFrontend(options, "nbd", options.config.controllers[options.controller].nbd_port),
          recorder_(options.workers[kListeningWorker], options.controller) {}

private:
    std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) override {
        return nbd::make_negotiation(std::move(context), *this, recorder_);
    }

    nbd::ConnectionRecorder recorder_;
};

}  // namespace

std::unique_ptr<Frontend> make_nbd_frontend(const FrontendOptions& options) {
    return std::make_unique<NbdFrontend>(options);
}

}  // namespace vdarray
