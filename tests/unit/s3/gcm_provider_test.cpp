// TLS sessions between the array's ciphers and OpenSSL's own.
#include "tls/gcm_provider.h"

#include <gmock/gmock.h>
#include <openssl/provider.h>
#include <openssl/ssl.h>

#include <set>

#include "local/certificate.h"
#include "support/system_test.h"
#include "support/test_data.h"
#include "tls/tls_context.h"

namespace vdarray {
namespace {

using Session = std::shared_ptr<SSL>;

Session make_session(SSL_CTX* context) {
    Session session(SSL_new(context), SSL_free);
    SSL_set_bio(session.get(), BIO_new(BIO_s_mem()), BIO_new(BIO_s_mem()));
    return session;
}

// Returns the records that carry `plaintext`, after any pending handshake messages.
std::string encrypt_text(const Session& session, std::string_view plaintext) {
    if (!plaintext.empty()) SSL_write(session.get(), plaintext.data(), static_cast<int>(plaintext.size()));
    std::string records(BIO_ctrl_pending(SSL_get_wbio(session.get())), 0);
    BIO_read(SSL_get_wbio(session.get()), records.data(), static_cast<int>(records.size()));
    return records;
}

std::string decrypt_records(const Session& session, std::string_view records) {
    BIO_write(SSL_get_rbio(session.get()), records.data(), static_cast<int>(records.size()));
    std::string plaintext;
    std::array<char, 1000> part{};
    for (size_t size = 0; SSL_read_ex(session.get(), part.data(), part.size(), &size) == 1;) {
        plaintext.append(part.data(), size);
    }
    return plaintext;
}

// The parameter is the only cipher suite that the server accepts.
class GcmProviderTest : public testing::TestWithParam<std::string> {
protected:
    void SetUp() override {
        const std::string key_path = directory.get_path("key");
        ASSERT_EQ(create_certificate("127.0.0.1", certificate_path, key_path), Status());
        SSL_CTX* context = server_context.get();
        SSL_CTX_use_certificate_chain_file(context, certificate_path.c_str());
        SSL_CTX_use_PrivateKey_file(context, key_path.c_str(), SSL_FILETYPE_PEM);
        const bool is_tls13 = GetParam().starts_with("TLS_");
        SSL_CTX_set_max_proto_version(context, is_tls13 ? TLS1_3_VERSION : TLS1_2_VERSION);
        ASSERT_EQ((is_tls13 ? SSL_CTX_set_ciphersuites : SSL_CTX_set_cipher_list)(context, GetParam().c_str()), 1);
        connect_sessions();
    }
    void connect_sessions() {
        client = make_session(load_tls_client_context(certificate_path).value().get());
        server = make_session(server_context.get());
        SSL_connect(client.get());
        SSL_accept(server.get());
        for (int round = 0; round < 2; ++round) {
            decrypt_records(server, encrypt_text(client, ""));
            decrypt_records(client, encrypt_text(server, ""));
        }
        ASSERT_EQ(SSL_is_init_finished(client.get()), 1) << make_tls_error(StatusCode::kUnknown, "connect");
        ASSERT_EQ(SSL_get_cipher_name(client.get()), GetParam());
    }

    const TemporaryDirectory directory;
    const std::string certificate_path = directory.get_path("certificate");
    const TlsContext server_context{SSL_CTX_new(TLS_method()), SSL_CTX_free};
    Session client;
    Session server;
};

TEST(GcmProviderSelectionTest, ProviderIsPreferredOnACpuWithVectorInstructions) {
    for (const char* name : {SN_aes_128_gcm, SN_aes_256_gcm}) {
        const std::shared_ptr<EVP_CIPHER> cipher(EVP_CIPHER_fetch(get_tls_library(), name, kPreferredCipherQuery),
                                                 EVP_CIPHER_free);
        EXPECT_STREQ(OSSL_PROVIDER_get0_name(EVP_CIPHER_get0_provider(cipher.get())),
                     __builtin_cpu_supports("vpclmulqdq") ? "vdarray" : "default");
    }
}

TEST_P(GcmProviderTest, RecordsOfAnySizeAreExchangedWithOpenSsl) {
    const Buffer data = make_random_buffer(40'000, 1);
    for (size_t size = 1; size < data.size(); size += 1 + size / 64) {
        const std::string_view text = get_text(data).substr(0, size);
        if (size == 50 && SSL_version(server.get()) == TLS1_3_VERSION)
            SSL_key_update(server.get(), SSL_KEY_UPDATE_REQUESTED);
        ASSERT_TRUE(decrypt_records(client, encrypt_text(server, text)) == text) << size;
        ASSERT_TRUE(decrypt_records(server, encrypt_text(client, text)) == text) << size;
    }
}

TEST_P(GcmProviderTest, NoTwoRecordsShareAKeyStream) {
    constexpr size_t kRecordCount = 600;
    std::set<std::string> ciphertexts;
    for (size_t index = 0; index < kRecordCount; ++index) {
        ciphertexts.insert(encrypt_text(client, std::string(64, 'a')).substr(32, 16));
    }
    EXPECT_EQ(ciphertexts.size(), kRecordCount);
}

TEST_P(GcmProviderTest, RecordWithAnyDamagedByteIsRejected) {
    const size_t record_size = encrypt_text(server, "payload").size();
    for (size_t offset = 0; offset < record_size; ++offset) {
        connect_sessions();
        ASSERT_EQ(decrypt_records(client, encrypt_text(server, "payload")), "payload");
        std::string record = encrypt_text(server, "payload");
        record[offset] ^= 1;
        EXPECT_EQ(decrypt_records(client, record), "") << offset;
    }
}

INSTANTIATE_TEST_SUITE_P(Suites, GcmProviderTest,
                         testing::Values("TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384",
                                         "TLS_CHACHA20_POLY1305_SHA256", "ECDHE-ECDSA-AES128-GCM-SHA256",
                                         "ECDHE-ECDSA-AES256-GCM-SHA384"));

}  // namespace
}  // namespace vdarray
