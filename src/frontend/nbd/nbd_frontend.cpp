#include "frontend/nbd/nbd_frontend.h"

#include "frontend/nbd/negotiation.h"

namespace vdarray {
namespace {

class NbdFrontend final : public PooledFrontend {
public:
    NbdFrontend(const FrontendOptions& options, TlsContext certificate_context)
        : PooledFrontend(options, "nbd", options.config.controllers[options.controller].nbd_port),
          recorder_(options.workers[kListeningWorker], options.controller),
          tls_policy_(options, std::move(certificate_context)) {}

private:
    std::unique_ptr<ClientConnection> make_handshake(ConnectionContext context) override {
        return nbd::make_negotiation(std::move(context), {*this, recorder_, tls_policy_});
    }

    nbd::ConnectionRecorder recorder_;
    nbd::TlsPolicy tls_policy_;
};

}  // namespace

std::unique_ptr<Frontend> make_nbd_frontend(const FrontendOptions& options) {
    return std::make_unique<NbdFrontend>(options, nullptr);
}

Result<FrontendFactory> load_nbd_frontend(const Config::Nbd& settings) {
    if (settings.tls_certificate_file.empty()) return FrontendFactory(make_nbd_frontend);
    const Result<TlsContext> context = load_client_port_context(settings);
    RETURN_IF_ERROR(context.status());
    return FrontendFactory(
        [context](const FrontendOptions& options) { return std::make_unique<NbdFrontend>(options, *context); });
}

}  // namespace vdarray
