#include "encryption/data_keys.h"

#include <fmt/format.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <memory>

#include "common/assert.h"
#include "encryption/key_file.h"

namespace vdarray {
namespace {

constexpr size_t kWrapOverhead = 8;

MutableByteSpan get_key_bytes(KeyList& keys) {
    return {reinterpret_cast<uint8_t*>(keys.data()), keys.size() * sizeof(EncryptionKey)};
}

// AES key wrap (RFC 3394). Returns false if unwrapping fails its integrity check.
bool run_key_wrap(const EncryptionKey& key, bool is_wrapping, ByteSpan input, uint8_t* output) {
    const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> context(EVP_CIPHER_CTX_new(),
                                                                                  EVP_CIPHER_CTX_free);
    int size = 0;
    const bool is_ok =
        EVP_CipherInit_ex2(context.get(), EVP_aes_256_wrap(), key.data(), nullptr, is_wrapping, nullptr) == 1 &&
        EVP_CipherUpdate(context.get(), output, &size, input.data(), static_cast<int>(input.size())) == 1;
    ERR_clear_error();
    return is_ok;
}

Status make_missing_key_error(KeyId id, const KeyList& file_keys) {
    if (file_keys.empty()) {
        return make_error(StatusCode::kFailedPrecondition,
                          "the array is encrypted with key {:016x}, and neither encryption.key_file nor "
                          "encryption.key_command is set; set one that gives that key",
                          id);
    }
    return make_error(StatusCode::kFailedPrecondition,
                      "wrong key: the array is encrypted with key {:016x}, and encryption.key_file or key_command "
                      "gives only {:016x}; add the array's key there",
                      id, fmt::join(compute_key_ids(file_keys), ", "));
}

}  // namespace

Result<KeyList> unwrap_data_keys(const EncryptionState& state, const KeyList& file_keys) {
    if (!state.is_enabled() && state.active_data_key == 0) return KeyList();
    const auto key = std::ranges::find(file_keys, state.key_id, compute_key_id);
    if (key == file_keys.end()) return make_missing_key_error(state.key_id, file_keys);
    KeyList data_keys(state.data_key_count);
    if (state.active_data_key <= state.data_key_count &&
        state.wrapped_data_keys.size() == get_key_bytes(data_keys).size() + kWrapOverhead &&
        run_key_wrap(*key, /*is_wrapping=*/false, state.wrapped_data_keys, get_key_bytes(data_keys).data())) {
        return data_keys;
    }
    return make_error(StatusCode::kDataLoss, "the catalog's data keys fail their integrity check under key {:016x}",
                      state.key_id);
}

Status add_data_key(EncryptionState& state, const KeyList& file_keys, const EncryptionKey& new_key, Random& random,
                    uint64_t unix_time_ms) {
    if (state.data_key_count >= kMaxDataKeyCount) {
        return make_error(StatusCode::kResourceExhausted, "the array has had {} keys, which is the limit",
                          kMaxDataKeyCount);
    }
    Result<KeyList> data_keys = unwrap_data_keys(state, file_keys);
    RETURN_IF_ERROR(data_keys.status());
    // The keys with skipped numbers never become active.
    do {
        std::array<uint64_t, sizeof(EncryptionKey) / sizeof(uint64_t)> words{};
        for (uint64_t& word : words) word = random.generate_uint64();
        data_keys->push_back(std::bit_cast<EncryptionKey>(words));
    } while (data_keys->size() <= state.last_skipped_data_key);

    state.key_id = compute_key_id(new_key);
    state.data_key_count = data_keys->size();
    state.key_change_time_ms = unix_time_ms;
    state.wrapped_data_keys.resize(get_key_bytes(*data_keys).size() + kWrapOverhead);
    const bool is_wrapped =
        run_key_wrap(new_key, /*is_wrapping=*/true, get_key_bytes(*data_keys), state.wrapped_data_keys.data());
    ASSERT_INVARIANT(is_wrapped, "OpenSSL cannot wrap {} keys", data_keys->size());
    return {};
}

void skip_data_key_numbers(EncryptionState& state) {
    constexpr int kSkippedCount = 32;
    state.last_skipped_data_key =
        std::min(std::max(state.data_key_count, state.last_skipped_data_key) + kSkippedCount, kMaxDataKeyCount - 1);
}

void KeyRing::set_keys(KeyList keys, DataKeyNumber active_number, bool accepts_plaintext) {
    const std::scoped_lock lock(mutex_);
    keys_ = std::move(keys);
    active_number_ = active_number;
    accepts_plaintext_ = accepts_plaintext;
    ++change_count_;
}

std::optional<EncryptionKey> KeyRing::find_key(DataKeyNumber number) const {
    const std::scoped_lock lock(mutex_);
    if (number == 0 || number > keys_.size()) return std::nullopt;
    return keys_[number - 1];
}

}  // namespace vdarray
