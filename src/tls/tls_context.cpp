#include "tls/tls_context.h"

#include <openssl/err.h>
#include <openssl/ssl.h>

#include <array>

#include "tls/gcm_provider.h"

namespace vdarray {
namespace {

TlsContext make_context() {
    TlsContext context(SSL_CTX_new_ex(get_tls_library(), kPreferredCipherQuery, TLS_method()), SSL_CTX_free);
    SSL_CTX_set_min_proto_version(context.get(), TLS1_2_VERSION);
    // OpenSSL's default suites, with the fastest first.
    SSL_CTX_set_ciphersuites(context.get(),
                             "TLS_AES_128_GCM_SHA256:TLS_AES_256_GCM_SHA384:TLS_CHACHA20_POLY1305_SHA256");
    SSL_CTX_set_options(context.get(), SSL_OP_NO_RENEGOTIATION);
    // The connections of a thread then reuse the same record buffers, which stay in the CPU's cache.
    SSL_CTX_set_mode(context.get(), SSL_MODE_RELEASE_BUFFERS);
    return context;
}

}  // namespace

Result<TlsContext> load_tls_client_context(const std::string& ca_file) {
    TlsContext context = make_context();
    SSL_CTX_set_verify(context.get(), SSL_VERIFY_PEER, nullptr);
    // `ca_file` may hold an intermediate authority, or the server's own certificate.
    X509_VERIFY_PARAM_set_flags(SSL_CTX_get0_param(context.get()), X509_V_FLAG_PARTIAL_CHAIN);
    const int result = ca_file.empty() ? SSL_CTX_set_default_verify_paths(context.get())
                                       : SSL_CTX_load_verify_file(context.get(), ca_file.c_str());
    if (result == 1) return context;
    return make_tls_error(StatusCode::kFailedPrecondition, "load the certificates of ca_file=" + ca_file);
}

Result<TlsContext> load_tls_server_context(const std::string& certificate_path, const std::string& key_path) {
    TlsContext context = make_context();
    if (SSL_CTX_use_certificate_chain_file(context.get(), certificate_path.c_str()) != 1 ||
        SSL_CTX_use_PrivateKey_file(context.get(), key_path.c_str(), SSL_FILETYPE_PEM) != 1) {
        return make_tls_error(StatusCode::kInvalidArgument,
                              fmt::format("load the certificate {} with the key {}", certificate_path, key_path));
    }
    return context;
}

Result<TlsContext> load_client_port_context(const Config::Nbd& settings) {
    Result<TlsContext> context = settings.tls_certificate_file.empty()
                                     ? make_context()
                                     : load_tls_server_context(settings.tls_certificate_file, settings.tls_key_file);
    RETURN_IF_ERROR(context.status());
    // A resumed session would skip the client's authentication.
    SSL_CTX_set_session_cache_mode(context->get(), SSL_SESS_CACHE_OFF);
    SSL_CTX_set_options(context->get(), SSL_OP_NO_TICKET | SSL_OP_CIPHER_SERVER_PREFERENCE);
    SSL_CTX_set_num_tickets(context->get(), 0);
    if (settings.tls_client_ca_file.empty()) return context;
    SSL_CTX_set_verify(context->get(), SSL_VERIFY_PEER | SSL_VERIFY_FAIL_IF_NO_PEER_CERT, nullptr);
    SSL_CTX_set_session_id_context(context->get(), reinterpret_cast<const uint8_t*>("nbd"), 3);
    if (SSL_CTX_load_verify_file(context->get(), settings.tls_client_ca_file.c_str()) == 1) return context;
    return make_tls_error(StatusCode::kInvalidArgument, "load nbd.tls_client_ca_file " + settings.tls_client_ca_file);
}

Status make_tls_error(StatusCode code, std::string_view action) {
    std::array<char, 256> reason{};
    ERR_error_string_n(ERR_get_error(), reason.data(), reason.size());
    ERR_clear_error();
    return make_error(code, "cannot {}: {}", action, reason.data());
}

}  // namespace vdarray
