#include "tls/gcm_provider.h"

#include <intel-ipsec-mb.h>
#include <openssl/core_dispatch.h>
#include <openssl/core_names.h>
#include <openssl/evp.h>
#include <openssl/provider.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <span>
#include <utility>

#include "common/assert.h"

namespace vdarray {
namespace {

constexpr size_t kNonceSize = 12;
constexpr size_t kTagSize = EVP_GCM_TLS_TAG_LEN;
constexpr size_t kFixedNonceSize = EVP_GCM_TLS_FIXED_IV_LEN;
constexpr size_t kExplicitNonceSize = EVP_GCM_TLS_EXPLICIT_IV_LEN;

// Only its table of functions is used, so all threads share it.
IMB_MGR* get_manager() {
    static IMB_MGR* const manager = [] {
        IMB_MGR* created = alloc_mb_mgr(0);
        init_mb_mgr_auto(created, nullptr);
        return created;
    }();
    return manager;
}

bool set_parameter(OSSL_PARAM* parameters, const char* name, size_t value) {
    OSSL_PARAM* parameter = OSSL_PARAM_locate(parameters, name);
    return parameter == nullptr || OSSL_PARAM_set_size_t(parameter, value) == 1;
}

template <typename Function>
OSSL_DISPATCH make_dispatch_entry(int id, Function* function) {
    return {id, reinterpret_cast<void (*)()>(function)};
}

// The part of provider-cipher(7) that TLS records and BlockCipher use. The latter and TLS 1.3 pass the nonce, the
// record header, the payload and the tag in separate calls. TLS 1.2 sets the header as a parameter, and then passes the
// whole record.
template <size_t kKeySize>
class GcmCipher {
public:
    static const OSSL_DISPATCH* get_functions() {
        static const std::array functions{
            make_dispatch_entry(
                OSSL_FUNC_CIPHER_NEWCTX, +[](void*) -> void* { return new GcmCipher; }),
            make_dispatch_entry(
                OSSL_FUNC_CIPHER_FREECTX, +[](void* self) { delete static_cast<GcmCipher*>(self); }),
            make_dispatch_entry(OSSL_FUNC_CIPHER_ENCRYPT_INIT, initialize_cipher<true>),
            make_dispatch_entry(OSSL_FUNC_CIPHER_DECRYPT_INIT, initialize_cipher<false>),
            make_dispatch_entry(OSSL_FUNC_CIPHER_UPDATE, update_record),
            make_dispatch_entry(OSSL_FUNC_CIPHER_CIPHER, update_record),
            make_dispatch_entry(OSSL_FUNC_CIPHER_FINAL, finish_record),
            make_dispatch_entry(OSSL_FUNC_CIPHER_GET_PARAMS, get_algorithm_parameters),
            make_dispatch_entry(OSSL_FUNC_CIPHER_GET_CTX_PARAMS, get_parameters),
            make_dispatch_entry(OSSL_FUNC_CIPHER_SET_CTX_PARAMS, set_parameters),
            OSSL_DISPATCH{}};
        return functions.data();
    }

private:
    static constexpr bool kIsShortKey = kKeySize == 16;

    ~GcmCipher() { OPENSSL_cleanse(this, sizeof(*this)); }

    template <bool kIsEncrypting>
    static int initialize_cipher(void* context, const uint8_t* key, size_t key_size, const uint8_t* nonce,
                                 size_t nonce_size, const OSSL_PARAM* parameters) {
        auto& self = *static_cast<GcmCipher*>(context);
        if ((key != nullptr && key_size != kKeySize) || (nonce != nullptr && nonce_size != kNonceSize)) return 0;
        if (key != nullptr) (kIsShortKey ? self.manager_.gcm128_pre : self.manager_.gcm256_pre)(key, &self.key_);
        if (nonce != nullptr) std::copy_n(nonce, kNonceSize, self.nonce_.data());
        self.is_encrypting_ = kIsEncrypting;
        self.step_ = nonce != nullptr ? Step::kHeader : Step::kNonce;
        return set_parameters(context, parameters);
    }

    static int update_record(void* context, uint8_t* output, size_t* output_size, size_t capacity, const uint8_t* input,
                             size_t size) {
        auto& self = *static_cast<GcmCipher*>(context);
        const Step step = std::exchange(self.step_, Step::kNonce);
        *output_size = size;
        if (capacity < size) return 0;
        if (step == Step::kWholeRecord) return output == input && self.transform_whole_record(output, *output_size);
        if (step != (output == nullptr ? Step::kHeader : Step::kPayload)) return 0;
        output == nullptr ? self.start_message(input, size) : self.transform_payload(output, input, size);
        self.step_ = Step::kPayload;
        return 1;
    }

    static int finish_record(void* context, uint8_t* /*output*/, size_t* output_size, size_t /*capacity*/) {
        auto& self = *static_cast<GcmCipher*>(context);
        *output_size = 0;
        return std::exchange(self.step_, Step::kNonce) == Step::kPayload && self.finish_message(self.tag_.data());
    }

    static int get_algorithm_parameters(OSSL_PARAM* parameters) {
        return set_parameter(parameters, OSSL_CIPHER_PARAM_MODE, EVP_CIPH_GCM_MODE) &&
               set_parameter(parameters, OSSL_CIPHER_PARAM_AEAD, 1) &&
               set_parameter(parameters, OSSL_CIPHER_PARAM_CUSTOM_IV, 1) &&
               set_parameter(parameters, OSSL_CIPHER_PARAM_BLOCK_SIZE, 1) &&
               set_parameter(parameters, OSSL_CIPHER_PARAM_KEYLEN, kKeySize) &&
               set_parameter(parameters, OSSL_CIPHER_PARAM_IVLEN, kNonceSize);
    }

    // OpenSSL calls this twice per message, so it avoids the strcmp calls of OSSL_PARAM_locate.
    static int get_parameters(void* context, OSSL_PARAM* parameters) {
        const auto& self = *static_cast<GcmCipher*>(context);
        for (OSSL_PARAM* parameter = parameters; parameter != nullptr && parameter->key != nullptr; ++parameter) {
            if (self.get_parameter(parameter) != 1) return 0;
        }
        return 1;
    }

    int get_parameter(OSSL_PARAM* parameter) const {
        const std::string_view name = parameter->key;
        if (name == OSSL_CIPHER_PARAM_AEAD_TAG) return OSSL_PARAM_set_octet_string(parameter, tag_.data(), kTagSize);
        if (name == OSSL_CIPHER_PARAM_IVLEN) return OSSL_PARAM_set_size_t(parameter, kNonceSize);
        if (name == OSSL_CIPHER_PARAM_KEYLEN) return OSSL_PARAM_set_size_t(parameter, kKeySize);
        const bool is_tag_size = name == OSSL_CIPHER_PARAM_AEAD_TAGLEN || name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD_PAD;
        return is_tag_size ? OSSL_PARAM_set_size_t(parameter, kTagSize) : 1;
    }

    static int set_parameters(void* context, const OSSL_PARAM* parameters) {
        auto& self = *static_cast<GcmCipher*>(context);
        for (const OSSL_PARAM* parameter = parameters; parameter != nullptr && parameter->key != nullptr; ++parameter) {
            const std::string_view name = parameter->key;
            std::span<uint8_t> destination;
            if (name == OSSL_CIPHER_PARAM_AEAD_TAG) destination = self.tag_;
            if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_IV_FIXED) destination = {self.nonce_.data(), kFixedNonceSize};
            if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD) destination = self.header_;
            if (destination.empty()) continue;
            if (parameter->data == nullptr || parameter->data_size != destination.size()) return 0;
            std::memcpy(destination.data(), parameter->data, destination.size());
            if (name == OSSL_CIPHER_PARAM_AEAD_TLS1_AAD) self.step_ = Step::kWholeRecord;
        }
        return 1;
    }

    void start_message(const uint8_t* header, size_t size) {
        (kIsShortKey ? manager_.gcm128_init : manager_.gcm256_init)(&key_, &message_, nonce_.data(), header, size);
    }

    void transform_payload(uint8_t* output, const uint8_t* input, size_t size) {
        const auto encrypt = kIsShortKey ? manager_.gcm128_enc_update : manager_.gcm256_enc_update;
        const auto decrypt = kIsShortKey ? manager_.gcm128_dec_update : manager_.gcm256_dec_update;
        (is_encrypting_ ? encrypt : decrypt)(&key_, &message_, output, input, size);
    }

    // Stores `tag` when encrypting, and otherwise verifies it.
    bool finish_message(uint8_t* tag) {
        const auto encrypt = kIsShortKey ? manager_.gcm128_enc_finalize : manager_.gcm256_enc_finalize;
        const auto decrypt = kIsShortKey ? manager_.gcm128_dec_finalize : manager_.gcm256_dec_finalize;
        std::array<uint8_t, kTagSize> expected_tag{};
        (is_encrypting_ ? encrypt : decrypt)(&key_, &message_, is_encrypting_ ? tag : expected_tag.data(), kTagSize);
        return is_encrypting_ || CRYPTO_memcmp(expected_tag.data(), tag, kTagSize) == 0;
    }

    // A TLS 1.2 record holds the end of the nonce, the payload and the tag. `header_` starts with the record's sequence
    // number, which is a unique nonce (RFC 5288, section 3), and ends with the size of the payload.
    bool transform_whole_record(uint8_t* record, size_t& size) {
        if (size < kExplicitNonceSize + kTagSize) return false;
        const size_t payload_size = size - kExplicitNonceSize - kTagSize;
        uint8_t* payload = record + kExplicitNonceSize;
        header_[header_.size() - 2] = static_cast<uint8_t>(payload_size >> 8);
        header_[header_.size() - 1] = static_cast<uint8_t>(payload_size);
        if (is_encrypting_) std::copy_n(header_.data(), kExplicitNonceSize, record);
        std::copy_n(record, kExplicitNonceSize, nonce_.data() + kFixedNonceSize);
        start_message(header_.data(), header_.size());
        transform_payload(payload, payload, payload_size);
        if (!is_encrypting_) size = payload_size;
        return finish_message(payload + payload_size);
    }

    enum class Step { kNonce, kHeader, kPayload, kWholeRecord };  // The input that the next call must supply.

    const IMB_MGR& manager_ = *get_manager();
    alignas(64) gcm_key_data key_{};
    gcm_context_data message_{};
    std::array<uint8_t, kNonceSize> nonce_{};
    std::array<uint8_t, kTagSize> tag_{};
    std::array<uint8_t, EVP_AEAD_TLS1_AAD_LEN> header_{};
    Step step_ = Step::kNonce;
    bool is_encrypting_ = false;
};

const OSSL_ALGORITHM* query_algorithms(void* /*provider*/, int operation, int* is_uncacheable) {
    static const std::array algorithms{
        OSSL_ALGORITHM{"AES-128-GCM:id-aes128-GCM", "provider=vdarray", GcmCipher<16>::get_functions()},
        OSSL_ALGORITHM{"AES-256-GCM:id-aes256-GCM", "provider=vdarray", GcmCipher<32>::get_functions()},
        OSSL_ALGORITHM{}};
    *is_uncacheable = 0;
    return operation == OSSL_OP_CIPHER && __builtin_cpu_supports("vpclmulqdq") ? algorithms.data() : nullptr;
}

int initialize_provider(const OSSL_CORE_HANDLE* /*core*/, const OSSL_DISPATCH* /*core_functions*/,
                        const OSSL_DISPATCH** provider_functions, void** /*provider*/) {
    static const std::array functions{make_dispatch_entry(OSSL_FUNC_PROVIDER_QUERY_OPERATION, query_algorithms),
                                      OSSL_DISPATCH{}};
    *provider_functions = functions.data();
    return 1;
}

}  // namespace

OSSL_LIB_CTX* get_tls_library() {
    static OSSL_LIB_CTX* const library = [] {
        OSSL_LIB_CTX* created = OSSL_LIB_CTX_new();
        OSSL_PROVIDER_add_builtin(created, "vdarray", initialize_provider);
        for (const char* name : {"default", "vdarray"}) {
            const OSSL_PROVIDER* provider = OSSL_PROVIDER_load(created, name);
            ASSERT_INVARIANT(provider != nullptr, "cannot load the OpenSSL provider {}", name);
        }
        return created;
    }();
    return library;
}

}  // namespace vdarray
