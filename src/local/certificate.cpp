#include "local/certificate.h"

#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include "common/files.h"
#include "common/types.h"
#include "tls/tls_context.h"

namespace vdarray {
namespace {

std::string_view get_contents(BIO* memory) {
    char* data = nullptr;
    const size_t size = BIO_get_mem_data(memory, &data);
    return {data, size};
}

}  // namespace

Status create_certificate(const std::string& host, const std::string& certificate_path, const std::string& key_path) {
    const std::string subject = (host.find_first_not_of("0123456789.") == std::string::npos ? "IP:" : "DNS:") + host;
    const std::shared_ptr<EVP_PKEY> key(EVP_EC_gen("P-256"), EVP_PKEY_free);
    const std::shared_ptr<X509> owner(X509_new(), X509_free);
    const std::shared_ptr<X509_EXTENSION> address(
        X509V3_EXT_conf_nid(nullptr, nullptr, NID_subject_alt_name, subject.c_str()), X509_EXTENSION_free);
    const std::shared_ptr<BIO> key_text(BIO_new(BIO_s_mem()), BIO_free);
    const std::shared_ptr<BIO> certificate_text(BIO_new(BIO_s_mem()), BIO_free);
    X509* certificate = owner.get();
    X509_NAME* name = X509_get_subject_name(certificate);
    X509_NAME_add_entry_by_txt(name, "CN", MBSTRING_ASC, reinterpret_cast<const uint8_t*>(host.c_str()), -1, -1, 0);
    X509_set_issuer_name(certificate, name);
    X509_set_version(certificate, X509_VERSION_3);
    ASN1_INTEGER_set(X509_get_serialNumber(certificate), 1);
    X509_gmtime_adj(X509_getm_notBefore(certificate), -24h / 1s);
    X509_gmtime_adj(X509_getm_notAfter(certificate), std::chrono::years(10) / 1s);
    if (!key || !address || X509_set_pubkey(certificate, key.get()) != 1 ||
        X509_add_ext(certificate, address.get(), -1) != 1 || X509_sign(certificate, key.get(), EVP_sha256()) == 0 ||
        PEM_write_bio_X509(certificate_text.get(), certificate) != 1 ||
        PEM_write_bio_PrivateKey(key_text.get(), key.get(), nullptr, nullptr, 0, nullptr, nullptr) != 1) {
        return make_tls_error(StatusCode::kInvalidArgument, "create a certificate for " + host);
    }
    RETURN_IF_ERROR(write_whole_file(key_path, get_contents(key_text.get())));
    return write_whole_file(certificate_path, get_contents(certificate_text.get()));
}

}  // namespace vdarray
