#include "frontend/nbd/nbd_frontend.h"

#include "frontend/nbd/negotiation.h"

namespace vdarray {
namespace {

class NbdFrontend final : public PooledFrontend {
public:
    explicit NbdFrontend(const FrontendOptions& options)
        : PooledFrontend(options, "nbd", options.config.controllers[options.controller].nbd_port) {}

private:
    std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) override {
        return nbd::make_negotiation(std::move(context), *this);
    }
};

}  // namespace

std::unique_ptr<Frontend> make_nbd_frontend(const FrontendOptions& options) {
    return std::make_unique<NbdFrontend>(options);
}

}  // namespace vdarray
