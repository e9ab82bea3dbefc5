// Binary encoding of values: integers in little-endian order, containers behind a 32-bit element count, and structs
// as the members that VDARRAY_FIELDS lists.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "common/status.h"
#include "common/types.h"

namespace vdarray {

static_assert(std::endian::native == std::endian::little);

using Bytes = std::vector<uint8_t>;

template <typename T>
concept Scalar = std::is_arithmetic_v<T> || std::is_enum_v<T>;
template <typename T>
concept HasFields = requires(T value) { value.visit_fields([](auto&...) {}); };

class Encoder {
public:
    explicit Encoder(Bytes& output) : output_(output) {}

    void operator()(const auto&... values) { (write(values), ...); }

private:
    void write_bytes(const void* data, size_t size) {
        const auto* bytes = static_cast<const uint8_t*>(data);
        output_.insert(output_.end(), bytes, bytes + size);
    }
    void write_count(size_t count) { write(static_cast<uint32_t>(count)); }

    void write(const Scalar auto& value) { write_bytes(&value, sizeof(value)); }
    void write(const HasFields auto& value) { value.visit_fields(*this); }
    void write(SinceVersion /*marker*/) {}
    void write(Duration value) { write(value.count()); }
    void write(const std::string& value) {
        write_count(value.size());
        write_bytes(value.data(), value.size());
    }
    template <typename T>
    void write(const std::vector<T>& values) {
        write_count(values.size());
        if constexpr (Scalar<T>) {
            write_bytes(values.data(), values.size() * sizeof(T));
        } else {
            for (const T& value : values) write(value);
        }
    }
    template <typename T, size_t N>
    void write(const std::array<T, N>& values) {
        for (const T& value : values) write(value);
    }
    template <typename T>
    void write(const std::optional<T>& value) {
        write(value.has_value());
        if (value) write(*value);
    }
    template <typename Key, typename Value>
    void write(const std::map<Key, Value>& entries) {
        write_count(entries.size());
        for (const auto& [key, value] : entries) (*this)(key, value);
    }

    Bytes& output_;
};

// Accepts any input. Memory use is proportional to the input size. Enum values are not range-checked.
class Decoder {
public:
    Decoder(ByteSpan input, uint32_t format_version) : input_(input), format_version_(format_version) {}

    void operator()(auto&... values) { static_cast<void>((read_member(values) && ...)); }
    bool is_complete() const { return !has_failed_ && input_.empty(); }

private:
    // Returns false if the input has none of the struct's remaining members.
    bool read_member(const std::same_as<SinceVersion> auto& marker) { return format_version_ >= marker.version; }
    bool read_member(auto& value) {
        read(value);
        return true;
    }

    void read_bytes(void* data, size_t size) {
        has_failed_ |= size > input_.size();
        if (has_failed_ || size == 0) return;
        std::memcpy(data, input_.data(), size);
        input_ = input_.subspan(size);
    }
    size_t read_count() {
        uint32_t count = 0;
        read(count);
        has_failed_ |= count > input_.size();
        return has_failed_ ? 0 : count;
    }

    void read(Scalar auto& value) { read_bytes(&value, sizeof(value)); }
    void read(HasFields auto& value) { value.visit_fields(*this); }
    void read(bool& value) {
        uint8_t byte = 0;
        read(byte);
        value = byte != 0;
    }
    void read(Duration& value) {
        Duration::rep count = 0;
        read(count);
        value = Duration(count);
    }
    void read(std::string& value) {
        value.resize(read_count());
        read_bytes(value.data(), value.size());
    }
    template <typename T>
    void read(std::vector<T>& values) {
        const size_t count = read_count();
        if constexpr (Scalar<T>) {
            values.resize(count);
            read_bytes(values.data(), count * sizeof(T));
        } else {
            while (values.size() < count && !has_failed_) read(values.emplace_back());
        }
    }
    template <typename T, size_t N>
    void read(std::array<T, N>& values) {
        for (T& value : values) read(value);
    }
    template <typename T>
    void read(std::optional<T>& value) {
        bool has_value = false;
        read(has_value);
        if (has_value) read(value.emplace());
    }
    template <typename Key, typename Value>
    void read(std::map<Key, Value>& entries) {
        for (size_t count = read_count(); count > 0 && !has_failed_; --count) {
            Key key{};
            read(key);
            read(entries[key]);
        }
    }

    ByteSpan input_;
    uint32_t format_version_;
    bool has_failed_ = false;
};

Bytes encode(const auto& value) {
    Bytes output;
    Encoder encoder(output);
    encoder(value);
    return output;
}

template <typename T>
Result<T> decode(ByteSpan input, uint32_t format_version = kFormatVersion) {
    T value{};
    Decoder decoder(input, format_version);
    decoder(value);
    if (decoder.is_complete()) return value;
    return make_error(StatusCode::kDataLoss, "malformed encoding of {} bytes", input.size());
}

}  // namespace vdarray
