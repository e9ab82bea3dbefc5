// Binary encoding of values: integers in little-endian order, containers behind a 32-bit element count, and structs
// as the members that VDARRAY_FIELDS lists. docs/formats/messages.md describes VDARRAY_TAGGED_FIELDS.
#pragma once

#include <array>
#include <bit>
#include <concepts>
#include <cstring>
#include <map>
#include <optional>
#include <string>
#include <utility>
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
template <typename T>
concept HasTaggedFields = HasFields<T> && T::kHasTaggedFields;
template <typename T>
concept Container = requires(T value) {
    typename T::allocator_type;
    value.size();
};

class Encoder {
public:
    explicit Encoder(Bytes& output, uint32_t format_version = kFormatVersion)
        : output_(output), format_version_(format_version) {}

    void operator()(const auto&... values) { static_cast<void>((write_member(values) && ...)); }

private:
    // Returns false if `format_version_` has none of the struct's remaining members.
    bool write_member(SinceVersion marker) { return format_version_ >= marker.version; }
    bool write_member(const auto& value) {
        write(value);
        return true;
    }

    void write_bytes(const void* data, size_t size) {
        const auto* bytes = static_cast<const uint8_t*>(data);
        output_.insert(output_.end(), bytes, bytes + size);
    }
    void write_count(size_t count) { write(static_cast<uint32_t>(count)); }

    void write(const Scalar auto& value) { write_bytes(&value, sizeof(value)); }
    void write(const HasFields auto& value) { value.visit_fields(*this); }
    void write(const HasTaggedFields auto& value) {
        if (format_version_ < kSinceVersion4.version) return value.visit_fields(*this);
        value.visit_fields([this]<typename... Fields>(const Fields&... fields) {
            insert_varint(output_.size(), (size_t{0} + ... + !std::same_as<Fields, SinceVersion>));
            (write_tagged_field(fields), ...);
        });
    }
    template <typename T>
    void write(RemovedField<T> /*field*/) {
        if (format_version_ < kSinceVersion4.version) write(T{});
    }
    void write(Duration value) { write(value.count()); }
    void write(const Container auto& values) {
        write_count(values.size());
        write_elements(values);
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

    void write_elements(const std::string& value) { write_bytes(value.data(), value.size()); }
    template <typename T>
    void write_elements(const std::vector<T>& values) {
        if constexpr (Scalar<T>) {
            write_bytes(values.data(), values.size() * sizeof(T));
        } else {
            for (const T& value : values) write(value);
        }
    }
    template <typename Key, typename Value>
    void write_elements(const std::map<Key, Value>& entries) {
        for (const auto& [key, value] : entries) (*this)(key, value);
    }

    void insert_varint(size_t offset, size_t value) {
        for (; value >= 0x80; value >>= 7) output_.insert(output_.begin() + offset++, value | 0x80);
        output_.insert(output_.begin() + offset, value);
    }
    void write_tagged_field(SinceVersion /*marker*/) {}
    template <typename T>
    void write_tagged_field(const T& value) {
        const size_t offset = output_.size();
        if constexpr (Container<T>) {
            write_elements(value);
        } else {
            write(value);
        }
        while (Scalar<T> && output_.size() > offset && output_.back() == 0) output_.pop_back();
        insert_varint(offset, output_.size() - offset);
    }

    Bytes& output_;
    uint32_t format_version_;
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
    void read(HasTaggedFields auto& value) {
        if (format_version_ < kSinceVersion4.version) return value.visit_fields(*this);
        size_t remaining_count = read_varint();
        value.visit_fields([&](auto&... fields) { (read_tagged_field(fields, remaining_count), ...); });
        for (; remaining_count > 0; --remaining_count) read_field_bytes();
    }
    template <typename T>
    void read(RemovedField<T> /*field*/) {
        T ignored_value{};
        read(ignored_value);
    }
    void read(Container auto& values) { read_elements(values, read_count()); }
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

    // Reads `count` elements or, without one, the whole input.
    template <typename T>
    void read_elements(T& values, std::optional<size_t> count) {
        using Element = typename T::value_type;
        values.clear();
        if constexpr (Scalar<Element>) {
            values.resize(count.value_or(input_.size() / sizeof(Element)));
            read_bytes(values.data(), values.size() * sizeof(Element));
        } else {
            const size_t max_count = count.value_or(input_.size());
            for (size_t index = 0; index < max_count && (count || !input_.empty()) && !has_failed_; ++index)
                read_element(values);
        }
    }
    template <typename T>
    void read_element(std::vector<T>& values) {
        read(values.emplace_back());
    }
    template <typename Key, typename Value>
    void read_element(std::map<Key, Value>& entries) {
        Key key{};
        read(key);
        read(entries[key]);
    }

    // Reads a size or a field count, neither of which can exceed the size of the remaining input.
    size_t read_varint() {
        size_t value = 0;
        uint8_t byte = 0x80;
        for (int shift = 0; shift < 35 && byte >= 0x80 && !has_failed_; shift += 7) {
            read(byte);
            value |= size_t{byte & 0x7fU} << shift;
        }
        has_failed_ |= byte >= 0x80 || value > input_.size();
        return has_failed_ ? 0 : value;
    }
    ByteSpan read_field_bytes() {
        const size_t size = read_varint();
        return std::exchange(input_, input_.subspan(size)).first(size);
    }
    void read_tagged_field(SinceVersion /*marker*/, size_t& /*remaining_count*/) {}
    template <typename T>
    void read_tagged_field(T& value, size_t& remaining_count) {
        if (remaining_count == 0) return;
        --remaining_count;
        Decoder field_decoder(read_field_bytes(), format_version_);
        field_decoder.read_field_value(value);
        has_failed_ |= !field_decoder.is_complete();
    }
    template <typename T>
    void read_field_value(RemovedField<T> /*field*/) {
        input_ = {};
    }
    template <typename T>
    void read_field_value(T& value) {
        if constexpr (Scalar<T>) {
            std::array<uint8_t, sizeof(T)> bytes{};
            read_bytes(bytes.data(), std::min(bytes.size(), input_.size()));
            Decoder(bytes, format_version_).read(value);
        } else if constexpr (Container<T>) {
            read_elements(value, std::nullopt);
        } else {
            read(value);
        }
    }

    ByteSpan input_;
    uint32_t format_version_;
    bool has_failed_ = false;
};

Bytes encode(const auto& value, uint32_t format_version = kFormatVersion) {
    Bytes output;
    Encoder encoder(output, format_version);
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
