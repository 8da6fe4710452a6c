#include "sql/types/format.h"

#include <cfloat>
#include <charconv>

#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

template <typename Integer>
void append_integer(std::string& output, Integer number) {
  char buffer[20];
  output.append(buffer, std::to_chars(buffer, std::end(buffer), number).ptr - buffer);
}

void append_unsigned(std::string& output, std::uint64_t number, const ExpressionType& type) {
  if (type.id == TypeId::kBit && !type.traits.prints_value_digits) {
    for (std::uint32_t index = (type.length + 7) / 8; index-- > 0;) {
      output += static_cast<char>(number >> (8 * index));
    }
  } else if (type.id == TypeId::kEnum) {
    if (number >= 1 && number <= type.members->size()) output += (*type.members)[number - 1];
  } else if (type.id == TypeId::kSet) {
    std::string_view separator;
    for (std::size_t index = 0; index < type.members->size(); ++index) {
      if ((number >> index & 1) == 0) continue;
      output.append(std::exchange(separator, ",")).append((*type.members)[index]);
    }
  } else {
    append_integer(output, number);
  }
}

std::string format_floating(double number, const ExpressionType& type) {
  if (type.scale < kFloatingScale) return format_double_fixed(number, type.scale);
  return type.id == TypeId::kFloat ? format_double(number, FLT_DIG) : format_double(number);
}

}  // namespace

void append_text(std::string& output, Value value, const ExpressionType& type,
                 const TimeZone& time_zone) {
  const std::size_t start = output.size();
  switch (value.kind()) {
    case ValueKind::kNull:
      return;
    case ValueKind::kString:
      output += value.as_string();
      return;
    case ValueKind::kInteger:
      return append_integer(output, value.as_integer());
    case ValueKind::kUnsigned:
      append_unsigned(output, value.as_unsigned(), type);
      break;
    case ValueKind::kDecimal:
      output +=
          (type.traits.prints_value_digits ? value.as_decimal()
                                           : value.as_decimal().round(type.get_display_scale()))
              .to_string();
      break;
    case ValueKind::kDouble:
      output += format_floating(value.as_double(), type);
      break;
    case ValueKind::kDatetime: {
      const CivilTime time = get_civil_time(value, type, time_zone);
      if (type.id == TypeId::kDate) return append_date(output, time);
      return append_datetime(
          output, time, type.traits.hides_zero_fraction && time.microsecond == 0 ? 0 : type.scale);
    }
    case ValueKind::kTime:
      return append_time(output, unpack_time(value.as_integer()), type.scale);
  }
  if (type.is_zerofill && output.size() - start < type.get_display_length()) {
    output.insert(start, type.get_display_length() - (output.size() - start), '0');
  }
}

std::string format_value(Value value, const ExpressionType& type, const TimeZone& time_zone) {
  std::string text;
  append_text(text, value, type, time_zone);
  return text;
}

CivilTime get_civil_time(Value value, const Type& type, const TimeZone& time_zone) {
  if (value.kind() == ValueKind::kTime) return unpack_time(value.as_integer());
  return unpack_datetime(type.id == TypeId::kTimestamp ? time_zone.to_local(value.as_integer())
                                                       : value.as_integer());
}

void append_quoted(std::string& output, std::string_view text) {
  output += '\'';
  for (char byte : text) {
    switch (byte) {
      case '\0':
        output += "\\0";
        break;
      case '\n':
        output += "\\n";
        break;
      case '\r':
        output += "\\r";
        break;
      case '\\':
      case '\'':
        output.append(2, byte);
        break;
      default:
        output += byte;
    }
  }
  output += '\'';
}

}  // namespace tenantdb::sql
