#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/err.h>
#include <openssl/evp.h>

#include <algorithm>
#include <array>
#include <boost/crc.hpp>
#include <memory>

#include "base/check.h"
#include "sql/expression/function_tables.h"
#include "sql/types/ascii.h"
#include "sql/types/uuid.h"

// Digests, encryption and random identifiers.
namespace tenantdb::sql {
namespace {

constexpr std::size_t kAesBlockSize = 16;

std::string compute_digest(const EVP_MD* algorithm, std::string_view bytes) {
  unsigned char digest[EVP_MAX_MD_SIZE];
  unsigned size = 0;
  TDB_CHECK(EVP_Digest(bytes.data(), bytes.size(), digest, &size, algorithm, nullptr) == 1,
            "digest {} failed", EVP_MD_get0_name(algorithm));
  return {digest, digest + size};
}

std::string format_hex(std::string_view bytes, std::string_view digits = "0123456789abcdef") {
  std::string text;
  for (char byte : bytes) text += {digits[byte >> 4 & 0xF], digits[byte & 0xF]};
  return text;
}

Value make_hex_digest(const Arguments& arguments, const EVP_MD* algorithm) {
  return arguments.make_string(format_hex(compute_digest(algorithm, arguments.get_bytes(0))));
}

template <const EVP_MD* (*GetAlgorithm)()>
ExpressionPtr build_digest(const Call& call) {
  return call.build(
      call.get_ascii_result(2 * static_cast<std::uint64_t>(EVP_MD_get_size(GetAlgorithm()))),
      [](const Arguments& arguments) { return make_hex_digest(arguments, GetAlgorithm()); });
}

ExpressionPtr build_sha2(const Call& call) {
  return call.build(
      call.get_ascii_result(128),
      [](const Arguments& arguments) {
        if (arguments.is_null(0)) return Value();
        const std::int64_t bit_count = arguments.is_null(1) ? 0 : arguments.get_integer(1);
        switch (bit_count) {
          case 224:
            return make_hex_digest(arguments, EVP_sha224());
          case 0:
          case 256:
            return make_hex_digest(arguments, EVP_sha256());
          case 384:
            return make_hex_digest(arguments, EVP_sha384());
          case 512:
            return make_hex_digest(arguments, EVP_sha512());
          default:
            arguments.context.warn(
                ErrorNumber::kWrongFunctionParameters,
                fmt::format("Incorrect hash length {} in the call to sha2", bit_count));
            return Value();
        }
      },
      {.accepts_null = true});
}

Value hash_password(const Arguments& arguments) {
  if (arguments.is_null(0) || arguments.get_bytes(0).empty()) return Value::from_string("");
  const std::string hash =
      compute_digest(EVP_sha1(), compute_digest(EVP_sha1(), arguments.get_bytes(0)));
  return arguments.make_string("*" + format_hex(hash, "0123456789ABCDEF"));
}

ExpressionPtr build_password(const Call& call) {
  return call.build(call.get_ascii_result(41), hash_password, {.accepts_null = true});
}

ExpressionPtr build_crc32(const Call& call) {
  return call.build(get_integer_result(10, true), [](const Arguments& arguments) {
    const std::string_view bytes = arguments.get_bytes(0);
    boost::crc_32_type crc;
    crc.process_bytes(bytes.data(), bytes.size());
    return Value::from_unsigned(crc.checksum());
  });
}

// AES-128-ECB with the key folded to 16 bytes: the only mode that MariaDB 10.11 has.
Value apply_aes(const Arguments& arguments, bool encrypts) {
  std::array<unsigned char, kAesBlockSize> key{};
  std::size_t index = 0;
  for (char byte : arguments.get_bytes(1)) key[index++ % key.size()] ^= byte;
  const std::string_view input = arguments.get_bytes(0);
  char* output = arguments.context.arena->allocate(input.size() + kAesBlockSize);
  auto* output_bytes = reinterpret_cast<unsigned char*>(output);
  const std::unique_ptr<EVP_CIPHER_CTX, decltype(&EVP_CIPHER_CTX_free)> cipher(EVP_CIPHER_CTX_new(),
                                                                               EVP_CIPHER_CTX_free);
  int size = 0;
  int final_size = 0;
  ERR_set_mark();
  const bool is_valid =
      EVP_CipherInit(cipher.get(), EVP_aes_128_ecb(), key.data(), nullptr, encrypts) == 1 &&
      EVP_CipherUpdate(cipher.get(), output_bytes, &size,
                       reinterpret_cast<const unsigned char*>(input.data()),
                       static_cast<int>(input.size())) == 1 &&
      EVP_CipherFinal(cipher.get(), output_bytes + size, &final_size) == 1;
  ERR_pop_to_mark();  // TLS connections on this thread share the error queue.
  if (!is_valid) return {};
  return Value::from_string({output, static_cast<std::size_t>(size) + final_size});
}

ExpressionPtr build_aes(const Call& call) {
  const std::uint64_t length = std::uint64_t{call.get_type(0).get_display_length()} * 4;
  return call.build(get_binary_result(length + kAesBlockSize),
                    [encrypts = call.name == "aes_encrypt"](const Arguments& arguments) {
                      return apply_aes(arguments, encrypts);
                    });
}

std::string generate_random_bytes(const Arguments& arguments, std::size_t count) {
  std::string bytes(count, '\0');
  arguments.context.session->generate_secret_bytes(bytes);
  return bytes;
}

ExpressionPtr build_random_bytes(const Call& call) {
  constexpr int kMaxCount = 1024;
  return call.build(get_binary_result(kMaxCount),
                    [](const Arguments& arguments) {
                      const std::int64_t count = arguments.get_integer(0);
                      if (count < 0 || count > kMaxCount) return Value();
                      return arguments.make_string(generate_random_bytes(arguments, count));
                    },
                    {.volatility = Volatility::kPerCall});
}

// MySQL accepts 32 hexadecimal digits, or the canonical form, which may be in braces.
std::string parse_mysql_uuid(std::string_view text) {
  if (text.size() == kNilUuid.size() + 2 && text.front() == '{' && text.back() == '}') {
    text = text.substr(1, kNilUuid.size());
  }
  std::string bytes = parse_uuid(text).value_or("");
  const bool is_valid = !bytes.empty() && (text.size() == 2 * kUuidBytes ||
                                           format_uuid(bytes) == ascii::to_lower(text));
  return is_valid ? bytes : "";
}

// With a true second argument, the binary form starts with the most significant time field.
Value convert_uuid(const Arguments& arguments, bool is_to_binary) {
  if (arguments.is_null(0)) return {};
  const std::string_view input = arguments.get_bytes(0);
  std::string bytes = is_to_binary ? parse_mysql_uuid(input) : std::string(input);
  if (bytes.size() != kUuidBytes) {
    throw_error(ErrorNumber::kWrongValueForFunction, "Incorrect string value: '{}' for function {}",
                describe_value(arguments.values[0], arguments.get_type(0), arguments.context),
                is_to_binary ? "uuid_to_bin" : "bin_to_uuid");
  }
  if (arguments.size() > 1 && !arguments.is_null(1) && arguments.get_integer(1) != 0) {
    bytes.replace(0, 8,
                  is_to_binary ? bytes.substr(6, 2) + bytes.substr(4, 2) + bytes.substr(0, 4)
                               : bytes.substr(4, 4) + bytes.substr(2, 2) + bytes.substr(0, 2));
  }
  return arguments.make_string(is_to_binary ? bytes : format_uuid(bytes));
}

ExpressionPtr build_uuid_conversion(const Call& call) {
  const bool is_to_binary = call.name == "uuid_to_bin";
  return call.build(
      is_to_binary ? get_binary_result(kUuidBytes) : call.get_ascii_result(36),
      [is_to_binary](const Arguments& arguments) { return convert_uuid(arguments, is_to_binary); },
      {.accepts_null = true});
}

// Version 4, which reveals nothing about the server.
Value generate_uuid(const Arguments& arguments) {
  std::string bytes = generate_random_bytes(arguments, kUuidBytes);
  bytes[6] = static_cast<char>((bytes[6] & 0x0F) | 0x40);
  bytes[8] = static_cast<char>((bytes[8] & 0x3F) | 0x80);
  return arguments.make_string(format_uuid(bytes));
}

ExpressionPtr build_uuid(const Call& call) {
  return call.build(call.get_ascii_result(36), generate_uuid, {.volatility = Volatility::kPerCall});
}

constexpr FunctionDefinition kFunctions[] = {
    {"md5", 1, 1, build_digest<EVP_md5>},
    {"sha,sha1", 1, 1, build_digest<EVP_sha1>},
    {"sha2", 2, 2, build_sha2},
    {"password", 1, 1, build_password},
    {"crc32", 1, 1, build_crc32},
    {"aes_encrypt,aes_decrypt", 2, 2, build_aes},
    {"random_bytes", 1, 1, build_random_bytes},
    {"uuid", 0, 0, build_uuid},
    {"uuid_to_bin,bin_to_uuid", 1, 2, build_uuid_conversion},
};

}  // namespace

FunctionTable get_hash_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
