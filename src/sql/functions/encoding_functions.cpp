#include <absl/strings/escaping.h>
#include <arpa/inet.h>

#include <algorithm>
#include <charconv>

#include "base/coding.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/locale.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

// Functions that convert between numbers, bytes and their textual encodings.
namespace tenantdb::sql {
namespace {

std::uint64_t get_byte_length(const Call& call) {
  const ExpressionType& type = call.get_type(0);
  return std::uint64_t{type.get_display_length()} * get_max_character_bytes(type.get_charset());
}

std::string to_upper_ascii(std::string text) {
  for (char& byte : text) byte = ascii::is_letter(byte) ? static_cast<char>(byte & ~0x20) : byte;
  return text;
}

std::uint64_t load_character_code(std::string_view bytes) {
  std::uint64_t code = 0;
  for (char byte : bytes) code = code << 8 | static_cast<std::uint8_t>(byte);
  return code;
}

ExpressionPtr build_character_code(const Call& call) {
  const Charset charset = call.name == "ord" ? call.get_type(0).get_charset() : Charset::kBinary;
  return call.build(get_integer_result(call.name == "ord" ? 11 : 3),
                    [charset](const Arguments& arguments) {
                      const std::string_view first = get_prefix(arguments.get_bytes(0), 1, charset);
                      return make_integer_value(load_character_code(first), false);
                    });
}

Value make_characters(const Arguments& arguments) {
  std::string result;
  for (std::size_t index = 0; index < arguments.size(); ++index) {
    if (arguments.is_null(index)) continue;
    std::string bytes;
    append_big_endian(bytes, static_cast<std::uint32_t>(arguments.get_bits(index)));
    result += bytes.substr(std::min<std::size_t>(bytes.find_first_not_of('\0'), 3));
  }
  return arguments.make_string(result);
}

ExpressionPtr build_char(const Call& call) {
  ExpressionType type = get_binary_result(4 * call.size());
  type.traits.is_character_codes = call.name == "char using";
  return call.build(type, make_characters, {.accepts_null = true});
}

Value encode_hex(const Arguments& arguments) {
  if (!arguments.get_type(0).is_numeric()) {
    const std::string_view bytes = arguments.get_bytes(0);
    return arguments.make_string(
        to_upper_ascii(absl::BytesToHexString({bytes.data(), bytes.size()})));
  }
  const __int128 number = arguments.get_decimal(0).to_integer();
  const bool is_in_range = IntegerRange{kMinSigned, kMaxUnsigned}.contains(number);
  return arguments.make_string(
      fmt::format("{:X}", static_cast<std::uint64_t>(is_in_range ? number : kMaxUnsigned)));
}

ExpressionPtr build_hex(const Call& call) {
  if (call.get_type(0).is_uuid()) {
    const ExpressionType bytes =
        make_string_type(TypeId::kVarchar, get_bin_collation(Charset::kBinary));
    return call.factory.make_call("hex", {call.factory.make_cast(call.arguments[0], bytes)});
  }
  return call.build(call.get_ascii_result(std::max<std::uint64_t>(2 * get_byte_length(call), 16)),
                    encode_hex);
}

ExpressionPtr build_unhex(const Call& call) {
  return call.build(get_binary_result(get_byte_length(call) / 2 + 1),
                    [](const Arguments& arguments) {
                      std::string digits(arguments.get_bytes(0));
                      if (digits.find_first_not_of("0123456789abcdefABCDEF") != std::string::npos)
                        return Value();
                      return arguments.make_string(
                          absl::HexStringToBytes(digits.insert(0, digits.size() % 2, '0')));
                    });
}

ExpressionPtr build_to_base64(const Call& call) {
  return call.build(
      call.get_ascii_result(2 * get_byte_length(call) + 4), [](const Arguments& arguments) {
        constexpr std::size_t kBytesPerLine = 57;
        const std::string_view bytes = arguments.get_bytes(0);
        std::string result;
        for (std::size_t start = 0; start < bytes.size(); start += kBytesPerLine) {
          if (start > 0) result += '\n';
          result += absl::Base64Escape(std::string(bytes.substr(start, kBytesPerLine)));
        }
        return arguments.make_string(result);
      });
}

ExpressionPtr build_from_base64(const Call& call) {
  return call.build(get_binary_result(get_byte_length(call)), [](const Arguments& arguments) {
    std::string text(arguments.get_bytes(0));
    std::erase_if(text, ascii::is_space);
    std::string bytes;
    const bool is_valid = text.size() % 4 == 0 && text.find('.') == std::string::npos &&
                          absl::Base64Unescape(text, &bytes);
    if (is_valid) return arguments.make_string(bytes);
    arguments.context.warn(
        ErrorNumber::kBadBase64Data,
        fmt::format("Bad base64 data: '{}'",
                    describe_value(arguments.values[0], arguments.get_type(0), arguments.context)));
    return Value();
  });
}

// A negative base means a signed number.
Value convert_base(const Arguments& arguments, std::int64_t from_base, std::int64_t to_base) {
  const auto is_valid_base = [](std::int64_t base) {
    return base >= -36 && base <= 36 && std::abs(base) >= 2;
  };
  std::string_view text = arguments.get_bytes(0);
  if (!is_valid_base(from_base) || !is_valid_base(to_base) || text.empty()) return {};
  text = ascii::skip_spaces(text);
  const bool is_negative = ascii::consume(text, '-');
  if (!is_negative) ascii::consume(text, '+');
  std::uint64_t magnitude = 0;
  const bool has_overflowed =
      std::from_chars(text.begin(), text.end(), magnitude, static_cast<int>(std::abs(from_base)))
          .ec == std::errc::result_out_of_range;
  __int128 number = has_overflowed ? kMaxUnsigned : magnitude;
  if (is_negative && (from_base < 0 || !has_overflowed)) number = -number;
  if (from_base < 0) number = std::clamp(number, kMinSigned, kMaxSigned);
  if (arguments.get_type(0).id == TypeId::kBit || arguments.get_type(0).traits.is_hex_literal) {
    number = arguments.get_bits(0);
  }
  char buffer[66];
  const int base = static_cast<int>(std::abs(to_base));
  char* end =
      to_base < 0
          ? std::to_chars(buffer, std::end(buffer), static_cast<std::int64_t>(number), base).ptr
          : std::to_chars(buffer, std::end(buffer), static_cast<std::uint64_t>(number), base).ptr;
  return arguments.make_string(to_upper_ascii({buffer, end}));
}

ExpressionPtr build_conv(const Call& call) {
  return call.build(call.get_ascii_result(65), [](const Arguments& arguments) {
    return convert_base(arguments, arguments.get_integer(1), arguments.get_integer(2));
  });
}

template <int Base>
ExpressionPtr build_fixed_base(const Call& call) {
  return call.build(call.get_ascii_result(65),
                    [](const Arguments& arguments) { return convert_base(arguments, 10, Base); });
}

Value format_with_separators(const Arguments& arguments) {
  if (arguments.is_null(0) || arguments.is_null(1)) return {};
  const int scale =
      static_cast<int>(std::clamp<std::int64_t>(arguments.get_integer(1), 0, Decimal::kMaxScale));
  std::string text =
      get_numeric_class(arguments.get_type(0)) == NumericClass::kDouble
          ? format_double_fixed(round_double(arguments.get_double(0), scale, false), scale)
          : arguments.get_decimal(0).round(scale).to_string();
  const std::size_t first_digit = text.starts_with('-');
  const Locale& locale = arguments.size() > 2 ? read_locale(arguments, 2) : get_default_locale();
  std::size_t end = std::min(text.find('.'), text.size());
  if (end < text.size()) text.replace(end, 1, locale.decimal_point);
  for (std::size_t size = locale.last_group_size; size != 0 && end > first_digit + size;
       size = locale.other_group_size) {
    text.insert(end -= size, locale.group_separator);
  }
  return arguments.make_string(text);
}

ExpressionPtr build_format(const Call& call) {
  return call.build(call.get_ascii_result(2 * get_byte_length(call) + 40), format_with_separators,
                    {.accepts_null = true});
}

// Accepts the short forms, such as 127.1.
Value parse_ipv4_number(const Arguments& arguments) {
  std::string_view text = arguments.get_bytes(0);
  std::uint64_t address = 0;
  for (int index = 0; !text.empty(); ++index) {
    if (index >= 4) address <<= 8;  // As in MariaDB, further parts extend the number.
    std::uint8_t byte = 0;
    const auto [end, error] = std::from_chars(text.begin(), text.end(), byte);
    if (error == std::errc::result_out_of_range) break;
    text.remove_prefix(end - text.begin());
    if (text.empty()) return Value::from_unsigned(address | byte);
    if (!ascii::consume(text, '.')) break;
    address |= std::uint64_t{byte} << (8 * std::max(3 - index, 0));
  }
  return {};
}

Value format_address(const Arguments& arguments, std::string_view bytes) {
  char text[INET6_ADDRSTRLEN];
  if (bytes.size() != sizeof(in_addr) && bytes.size() != sizeof(in6_addr)) return {};
  std::string address = inet_ntop(bytes.size() == sizeof(in_addr) ? AF_INET : AF_INET6,
                                  bytes.data(), text, sizeof text);
  // Unlike inet_ntop, MariaDB also abbreviates a single group of zeros.
  const std::size_t zero_offset = (":" + address + ":").find(":0:");
  if (zero_offset != std::string::npos && address.find("::") == std::string::npos) {
    address.replace(zero_offset == 0 ? 0 : zero_offset - 1, zero_offset == 0 ? 2 : 3, "::");
  }
  return arguments.make_string(address);
}

// inet_pton refuses the leading zeros of an IPv4 address such as 192.000.002.001.
std::string remove_octet_padding(std::string_view address) {
  if (address.find('.') == std::string_view::npos) return std::string(address);
  constexpr std::size_t kMaxOctetLength = 3;
  std::string text(address.substr(0, address.rfind(':') + 1));
  for (std::size_t start = text.size(); start <= address.size();) {
    const std::size_t end = std::min(address.find('.', start), address.size());
    std::string_view octet = address.substr(start, end - start);
    while (octet.size() > 1 && octet.size() <= kMaxOctetLength && octet.front() == '0')
      octet.remove_prefix(1);
    text.append(octet).append(address.substr(end, 1));
    start = end + 1;
  }
  return text;
}

// Returns 4 or 16 bytes, or none.
std::string parse_address(const Arguments& arguments) {
  const std::string text = remove_octet_padding(arguments.get_bytes(0).substr(0, INET6_ADDRSTRLEN));
  char bytes[sizeof(in6_addr)];
  if (text.find('\0') != std::string::npos) return {};
  if (inet_pton(AF_INET, text.c_str(), bytes) == 1) return {bytes, sizeof(in_addr)};
  if (inet_pton(AF_INET6, text.c_str(), bytes) == 1) return {bytes, sizeof(in6_addr)};
  return {};
}

ExpressionPtr build_inet_aton(const Call& call) {
  return call.build(make_nullable(get_integer_result(21, true)), parse_ipv4_number);
}

ExpressionPtr build_inet_ntoa(const Call& call) {
  return call.build(call.get_ascii_result(31), [](const Arguments& arguments) {
    const std::uint64_t address = arguments.get_bits(0);
    std::string bytes;
    if (address <= UINT32_MAX) append_big_endian(bytes, static_cast<std::uint32_t>(address));
    return format_address(arguments, bytes);
  });
}

ExpressionPtr build_inet6_aton(const Call& call) {
  return call.build(get_binary_result(sizeof(in6_addr)), [](const Arguments& arguments) {
    const std::string bytes = parse_address(arguments);
    return bytes.empty() ? Value() : arguments.make_string(bytes);
  });
}

ExpressionPtr build_inet6_ntoa(const Call& call) {
  const bool is_binary =
      call.get_type(0).is_string() && call.get_type(0).get_charset() == Charset::kBinary;
  return call.build(
      call.get_ascii_result(INET6_ADDRSTRLEN), [is_binary](const Arguments& arguments) {
        return is_binary ? format_address(arguments, arguments.get_bytes(0)) : Value();
      });
}

template <std::size_t AddressSize>
ExpressionPtr build_address_test(const Call& call) {
  return call.build(get_boolean_result(),
                    [](const Arguments& arguments) {
                      return Value::from_boolean(!arguments.is_null(0) &&
                                                 parse_address(arguments).size() == AddressSize);
                    },
                    {.accepts_null = true});
}

constexpr FunctionDefinition kFunctions[] = {
    {"ascii,ord", 1, 1, build_character_code},
    {"char,char using", 1, kVariadic, build_char},
    {"hex", 1, 1, build_hex},
    {"unhex", 1, 1, build_unhex},
    {"to_base64", 1, 1, build_to_base64},
    {"from_base64", 1, 1, build_from_base64},
    {"conv", 3, 3, build_conv},
    {"bin", 1, 1, build_fixed_base<2>},
    {"oct", 1, 1, build_fixed_base<8>},
    {"format", 2, 3, build_format},
    {"inet_aton", 1, 1, build_inet_aton},
    {"inet_ntoa", 1, 1, build_inet_ntoa},
    {"inet6_aton", 1, 1, build_inet6_aton},
    {"inet6_ntoa", 1, 1, build_inet6_ntoa},
    {"is_ipv4", 1, 1, build_address_test<sizeof(in_addr)>},
    {"is_ipv6", 1, 1, build_address_test<sizeof(in6_addr)>},
};

}  // namespace

FunctionTable get_encoding_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
