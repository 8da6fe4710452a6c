#pragma once

#include <bit>
#include <concepts>
#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

// Binary encoding: little-endian integers, LEB128 varints and length-prefixed byte strings.
namespace tenantdb {

static_assert(std::endian::native == std::endian::little);

template <typename T>
T load_fixed(const char* source) {
  T value;
  std::memcpy(&value, source, sizeof value);
  return value;
}

template <typename T>
void store_fixed(char* destination, T value) {
  std::memcpy(destination, &value, sizeof value);
}

template <typename T>
void append_fixed(std::string& output, T value) {
  output.append(reinterpret_cast<const char*>(&value), sizeof value);
}

// Big-endian, so that the bytes sort as the numbers do.
template <std::unsigned_integral T>
void append_big_endian(std::string& output, T value) {
  append_fixed(output, static_cast<T>(__builtin_bswap64(value) >> (64 - 8 * sizeof value)));
}

template <std::unsigned_integral T>
T load_big_endian(const char* source) {
  return static_cast<T>(__builtin_bswap64(load_fixed<T>(source)) >> (64 - 8 * sizeof(T)));
}

inline void append_varint(std::string& output, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    output.push_back(static_cast<char>(value | 0x80));
  }
  output.push_back(static_cast<char>(value));
}

inline void append_length_prefixed(std::string& output, std::string_view bytes) {
  append_varint(output, bytes.size());
  output.append(bytes);
}

// Decodes untrusted bytes. A read past the end returns zero or an empty view and makes ok() false
// for good, so that a decoder may check once, at its end.
class ByteReader {
 public:
  explicit ByteReader(std::string_view input) : input_(input) {}

  bool ok() const { return ok_; }
  bool empty() const { return input_.empty(); }
  std::string_view get_remaining() const { return input_; }

  void mark_failed() {
    ok_ = false;
    input_ = {};
  }

  std::string_view read_bytes(std::uint64_t byte_count) {
    if (byte_count > input_.size()) [[unlikely]] {
      mark_failed();
      return {};
    }
    const std::string_view bytes(input_.data(), byte_count);
    input_.remove_prefix(byte_count);
    return bytes;
  }

  template <typename T>
  T read_fixed() {
    const std::string_view bytes = read_bytes(sizeof(T));
    return bytes.empty() ? T{} : load_fixed<T>(bytes.data());
  }

  std::uint64_t read_varint() {
    std::uint64_t value = 0;
    for (int shift = 0; shift < 64; shift += 7) {
      const auto byte = read_fixed<std::uint8_t>();
      value |= std::uint64_t{byte & 0x7fU} << shift;
      if (byte < 0x80) {
        return ok_ ? value : 0;
      }
    }
    mark_failed();
    return 0;
  }

  std::string_view read_length_prefixed() { return read_bytes(read_varint()); }

 private:
  std::string_view input_;
  bool ok_ = true;
};

}  // namespace tenantdb
