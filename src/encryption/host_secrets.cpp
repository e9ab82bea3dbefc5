#include "encryption/host_secrets.h"

#include <openssl/hmac.h>

#include "common/assert.h"
#include "common/bytes.h"

namespace vdarray {

std::optional<HostKeys> derive_host_keys(const EncryptionKey& seed, DataKeyNumber data_key, const KeyRing& data_keys) {
    const std::optional<EncryptionKey> base_key = data_key == 0 ? EncryptionKey{} : data_keys.find_key(data_key);
    if (!base_key) return std::nullopt;
    const auto derive_key = [&](std::string input) {
        input += get_bytes_as_text(seed);
        EncryptionKey key{};
        const uint8_t* result = HMAC(EVP_sha256(), base_key->data(), base_key->size(), get_text_bytes(input).data(),
                                     input.size(), key.data(), nullptr);
        ASSERT_INVARIANT(result != nullptr, "OpenSSL provides no HMAC-SHA256");
        return key;
    };
    return HostKeys{derive_key("vdarray nvme host"), derive_key("vdarray nvme controller"), derive_key("vdarray nbd")};
}

}  // namespace vdarray
