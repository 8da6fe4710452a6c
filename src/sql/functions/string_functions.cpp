#include <algorithm>

#include "sql/expression/function_tables.h"
#include "sql/types/ascii.h"
#include "sql/types/case_mapping.h"

// Functions that measure, cut, join and pad strings.
namespace tenantdb::sql {
namespace {

// Connectors return a BIGINT in a type of its own.
ExpressionType get_length_result() {
  ExpressionType type = get_integer_result(10);
  type.id = TypeId::kInt;
  return type;
}

std::uint64_t sum_lengths(const Call& call) {
  std::uint64_t length = 0;
  for (const ExpressionPtr& argument : call.arguments) {
    length += argument->type().get_display_length();
  }
  return length;
}

// The type of a result that is no longer than the first argument.
ExpressionType get_first_argument_result(const Call& call) {
  return call.get_string_result(call.get_type(0).get_display_length(), 0, 1);
}

std::int64_t count_characters(std::string_view text, const Arguments& arguments) {
  return static_cast<std::int64_t>(count_characters(text, arguments.charset));
}

std::string_view skip_characters(std::string_view text, std::int64_t count, Charset charset) {
  return text.substr(get_prefix(text, count, charset).size());
}

ExpressionPtr build_length(const Call& call) {
  const int factor = call.name == "bit_length" ? 8 : 1;
  return call.build(get_length_result(), [factor](const Arguments& arguments) {
    return Value::from_integer(static_cast<std::int64_t>(arguments.get_bytes(0).size()) * factor);
  });
}

ExpressionPtr build_character_length(const Call& call) {
  return call.build(
      get_length_result(),
      [](const Arguments& arguments) {
        return Value::from_integer(count_characters(arguments.get_text(0), arguments));
      },
      {.charset = call.get_type(0).get_charset()});
}

// Joins the arguments from `first` that are not NULL and that `is_selected` accepts.
template <typename Predicate>
Value join_arguments(const Arguments& arguments, std::size_t first, std::string_view separator,
                     Predicate is_selected) {
  std::string result;
  std::string_view pending_separator;
  for (std::size_t index = first; index < arguments.size(); ++index) {
    if (!is_selected(index - first) || arguments.is_null(index)) continue;
    result.append(std::exchange(pending_separator, separator)).append(arguments.get_text(index));
    if (!arguments.check_result_size(result.size())) return {};
  }
  return arguments.make_string(result);
}

bool select_all(std::size_t) {
  return true;
}

ExpressionType get_concatenation_result(const Call& call, std::uint64_t length) {
  ExpressionType type = call.get_string_result(length);
  if (std::ranges::all_of(call.arguments, &Expression::is_statement_constant)) {
    type.traits.text_fraction = TextFraction::kOfArguments;
  }
  return type;
}

ExpressionPtr build_concat(const Call& call) {
  return call.build(
      get_concatenation_result(call, sum_lengths(call)),
      [](const Arguments& arguments) { return join_arguments(arguments, 0, "", select_all); });
}

ExpressionPtr build_concat_with_separator(const Call& call) {
  const std::uint64_t length =
      sum_lengths(call) + call.size() * std::uint64_t{call.get_type(0).get_display_length()};
  return call.build(get_concatenation_result(call, length),
                    [](const Arguments& arguments) {
                      if (arguments.is_null(0)) return Value();
                      return join_arguments(arguments, 1, arguments.get_text(0), select_all);
                    },
                    {.accepts_null = true});
}

ExpressionPtr build_make_set(const Call& call) {
  return call.build(call.get_string_result(sum_lengths(call) + call.size(), 1),
                    [](const Arguments& arguments) {
                      if (!arguments.evaluate_argument(0)) return Value();
                      const std::uint64_t bits = arguments.get_type(0).id == TypeId::kDecimal
                                                     ? arguments.get_integer(0)
                                                     : arguments.get_bits(0);
                      return join_arguments(arguments, 1, ",", [&](std::size_t index) {
                        return index < 64 && (bits >> index & 1) != 0 &&
                               arguments.evaluate_argument(index + 1);
                      });
                    },
                    {.accepts_null = true, .is_lazy = true});
}

ExpressionPtr build_elt(const Call& call) {
  return call.build(
      call.get_string_result(sum_lengths(call), 1),
      [](const Arguments& arguments) {
        const std::uint64_t index = arguments.evaluate_argument(0) ? arguments.get_bits(0) : 0;
        if (index == 0 || index >= arguments.size() || !arguments.evaluate_argument(index)) {
          return Value();
        }
        return Value::from_string(arguments.get_text(index));
      },
      {.accepts_null = true, .is_lazy = true});
}

Value map_case(const Arguments& arguments, bool is_to_upper) {
  std::string_view text = arguments.get_text(0);
  if (arguments.charset == Charset::kBinary) return Value::from_string(text);
  if (is_code_page(arguments.charset) && !is_multibyte(arguments.charset) &&
      arguments.charset != Charset::kLatin1) {
    std::string bytes(text);
    for (char& byte : bytes) byte = map_code_page_case(byte, arguments.charset, is_to_upper);
    return arguments.make_string(bytes);
  }
  const bool is_turkish = arguments.node.type().collation->name.find("turkish") != text.npos;
  const CaseMapping mapping(*arguments.node.type().collation, is_to_upper);
  std::string result;
  while (!text.empty()) {
    const DecodedCharacter character = decode_character(text, arguments.charset);
    char32_t mapped = mapping.map_character(character.code_point);
    if (is_turkish && mapped != character.code_point && (character.code_point | ' ') == 'i') {
      mapped = mapped == 'I' ? U'İ' : U'ı';
    }
    // latin1 maps case within ISO 8859-1 only.
    const bool is_mapped =
        character.is_valid && mapped != character.code_point &&
        (is_multibyte(arguments.charset) || std::max(mapped, character.code_point) <= 0xFF);
    if (!is_mapped || !append_character(result, mapped, arguments.charset)) {
      result += text.substr(0, character.length);
    }
    text.remove_prefix(character.length);
  }
  return arguments.make_string(result);
}

template <bool IsToUpper>
ExpressionPtr build_case_mapping(const Call& call) {
  return call.build(get_first_argument_result(call),
                    [](const Arguments& arguments) { return map_case(arguments, IsToUpper); });
}

template <Value (*Evaluate)(const Arguments&)>
ExpressionPtr build_part(const Call& call) {
  return call.build(get_first_argument_result(call), Evaluate);
}

Value get_left(const Arguments& arguments) {
  const std::int64_t count = std::max<std::int64_t>(arguments.get_integer(1), 0);
  return Value::from_string(get_prefix(arguments.get_text(0), count, arguments.charset));
}

Value get_right(const Arguments& arguments) {
  const std::string_view text = arguments.get_text(0);
  const std::int64_t length = count_characters(text, arguments);
  const std::int64_t count = std::clamp<std::int64_t>(arguments.get_integer(1), 0, length);
  return Value::from_string(skip_characters(text, length - count, arguments.charset));
}

Value get_substring(const Arguments& arguments) {
  const std::string_view text = arguments.get_text(0);
  const std::int64_t position = arguments.get_integer(1);
  const std::int64_t count = arguments.size() > 2 ? arguments.get_integer(2) : INT64_MAX;
  const std::int64_t offset =
      position < 0 ? count_characters(text, arguments) + position : position - 1;
  if (offset < 0 || count <= 0) return Value::from_string("");
  return Value::from_string(
      get_prefix(skip_characters(text, offset, arguments.charset), count, arguments.charset));
}

Value reverse_characters(const Arguments& arguments) {
  std::string_view text = arguments.get_text(0);
  std::string result(text.size(), '\0');
  while (!text.empty()) {
    const std::size_t length = decode_character(text, arguments.charset).length;
    text.copy(&result[text.size() - length], length);
    text.remove_prefix(length);
  }
  return arguments.make_string(result);
}

ExpressionPtr build_trim(const Call& call) {
  const bool trims_left = call.name != "rtrim";
  const bool trims_right = call.name != "ltrim";
  if (call.size() == 2) call.get_comparison_collation(0, 2);  // Throws if they conflict.
  return call.build(call.get_string_result(call.get_type(0).get_display_length()),
                    [trims_left, trims_right](const Arguments& arguments) {
                      std::string_view text = arguments.get_text(0);
                      const std::string_view unit =
                          arguments.size() > 1 ? arguments.get_text(1) : " ";
                      if (unit.empty()) return Value::from_string(text);
                      while (trims_left && text.starts_with(unit)) text.remove_prefix(unit.size());
                      const std::string_view untrimmed = text;
                      while (trims_right && text.ends_with(unit)) text.remove_suffix(unit.size());
                      if (is_inside_character(untrimmed, text.size(), arguments.charset))
                        text = untrimmed.substr(0, text.size() + unit.size());
                      return Value::from_string(text);
                    });
}

// The character count that a constant argument gives, or the largest possible.
std::uint64_t inspect_count(const Call& call, std::size_t index) {
  constexpr auto kLimit = static_cast<std::int64_t>(kMaxResultBytes);
  return std::clamp<std::int64_t>(call.inspect_integer(index).value_or(kLimit), 0, kLimit);
}

std::string repeat_text(std::string_view unit, std::int64_t count) {
  std::string result;
  if (unit.empty() || count <= 0) return result;
  result.reserve(unit.size() * count);
  while (count-- > 0) result += unit;
  return result;
}

Value make_repetition(const Arguments& arguments, std::string_view unit, std::int64_t count) {
  if (count > 0 && !arguments.check_result_size(static_cast<__int128>(unit.size()) * count)) {
    return {};
  }
  return arguments.make_string(repeat_text(unit, count));
}

ExpressionPtr build_repeat(const Call& call) {
  const std::uint64_t length = call.get_type(0).get_display_length() * inspect_count(call, 1);
  return call.build(call.get_string_result(length, 0, 1), [](const Arguments& arguments) {
    return make_repetition(arguments, arguments.get_text(0), arguments.get_integer(1));
  });
}

ExpressionPtr build_space(const Call& call) {
  return call.build(call.get_ascii_result(inspect_count(call, 0)), [](const Arguments& arguments) {
    return make_repetition(arguments, " ", arguments.get_integer(0));
  });
}

Value pad_text(const Arguments& arguments, bool pads_left) {
  const std::string_view text = arguments.get_text(0);
  const std::int64_t length = arguments.get_integer(1);
  if (length < 0) return {};
  const std::int64_t missing_count = length - count_characters(text, arguments);
  if (missing_count <= 0) return Value::from_string(get_prefix(text, length, arguments.charset));
  const std::string_view unit = arguments.size() > 2 ? arguments.get_text(2) : " ";
  if (unit.empty() || !arguments.check_result_size(length)) return {};
  const std::int64_t unit_length = count_characters(unit, arguments);
  std::string padding = repeat_text(unit, missing_count / unit_length);
  padding += get_prefix(unit, missing_count % unit_length, arguments.charset);
  return arguments.make_string(padding.insert(pads_left ? padding.size() : 0, text));
}

// The result type from the arguments at `indexes`.
ExpressionType get_result_of(const Call& call, std::uint64_t length,
                             std::initializer_list<std::size_t> indexes) {
  Call subset{call.factory, call.name, {}};
  for (std::size_t index : indexes) {
    if (index < call.size()) subset.arguments.push_back(call.arguments[index]);
  }
  call.unified_arguments = {*indexes.begin(), *indexes.begin() + 1};
  return subset.get_string_result(length);
}

ExpressionPtr build_pad(const Call& call) {
  return call.build(get_result_of(call, inspect_count(call, 1), {0, 2}),
                    [pads_left = call.name == "lpad"](const Arguments& arguments) {
                      return pad_text(arguments, pads_left);
                    });
}

Value export_bits(const Arguments& arguments) {
  const std::uint64_t bits = arguments.get_bits(0);
  const std::uint64_t count =
      arguments.size() > 4 ? std::min<std::uint64_t>(arguments.get_bits(4), 64) : 64;
  std::string result;
  for (std::uint64_t index = 0; index < count && result.size() <= kMaxResultBytes; ++index) {
    if (index > 0) result += arguments.size() > 3 ? arguments.get_text(3) : ",";
    result += arguments.get_text((bits >> index & 1) != 0 ? 1 : 2);
  }
  return arguments.make_string(result);
}

ExpressionPtr build_export_set(const Call& call) {
  return call.build(call.get_string_result(64 * (sum_lengths(call) + 1), 1, 3), export_bits);
}

ExpressionPtr build_insert(const Call& call) {
  return call.build(get_result_of(call, sum_lengths(call), {0, 3}), [](const Arguments& arguments) {
    const std::string_view text = arguments.get_text(0);
    const std::int64_t position = arguments.get_integer(1);
    const std::int64_t count = arguments.get_integer(2);
    if (position < 1 || position > count_characters(text, arguments)) {
      return Value::from_string(text);
    }
    std::string result(get_prefix(text, position - 1, arguments.charset));
    const std::string_view rest = text.substr(result.size());
    result += arguments.get_text(3);
    if (count >= 0) result += skip_characters(rest, count, arguments.charset);
    return arguments.make_string(result);
  });
}

Value quote_text(const Arguments& arguments) {
  if (arguments.is_null(0)) return Value::from_string("NULL");
  std::string result = "'";
  for (char byte : arguments.get_text(0)) {
    if (byte == '\\' || byte == '\'' || byte == '\0' || byte == '\x1A') result += '\\';
    result += byte == '\0' ? '0' : byte == '\x1A' ? 'Z' : byte;
  }
  return arguments.make_string(result += '\'');
}

ExpressionPtr build_quote(const Call& call) {
  return call.build(call.get_string_result(2 * sum_lengths(call) + 4), quote_text,
                    {.accepts_null = true});
}

Value get_soundex(const Arguments& arguments) {
  static constexpr std::string_view kCodes = "01230120022455012623010202";
  std::string_view text = arguments.get_text(0);
  std::string result;
  char previous_code = '0';
  while (!text.empty()) {
    const DecodedCharacter character = decode_character(text, arguments.charset);
    const std::string_view bytes = text.substr(0, character.length);
    text.remove_prefix(character.length);
    const bool is_ascii_letter = ascii::is_letter(bytes[0]);
    if (!is_ascii_letter &&
        (character.code_point < 0xC0 || arguments.charset == Charset::kBinary)) {
      continue;
    }
    const char code = is_ascii_letter ? kCodes[ascii::to_lower(bytes[0]) - 'a'] : '0';
    if (result.empty()) {
      result = is_ascii_letter ? std::string(1, static_cast<char>(bytes[0] & ~0x20)) : bytes;
    } else if (code == '0' || code == previous_code) {
      continue;
    } else {
      result += code;
    }
    previous_code = code;
  }
  while (!result.empty() && count_characters(result, arguments) < 4) result += '0';
  return arguments.make_string(result);
}

ExpressionPtr build_soundex(const Call& call) {
  return call.build(call.get_string_result(sum_lengths(call) + 4), get_soundex);
}

constexpr FunctionDefinition kFunctions[] = {
    {"length,octet_length,lengthb,bit_length", 1, 1, build_length},
    {"char_length,character_length", 1, 1, build_character_length},
    {"concat", 1, kVariadic, build_concat},
    {"concat_ws", 2, kVariadic, build_concat_with_separator},
    {"make_set", 2, kVariadic, build_make_set},
    {"export_set", 3, 5, build_export_set},
    {"elt", 2, kVariadic, build_elt},
    {"lower,lcase", 1, 1, build_case_mapping<false>},
    {"upper,ucase", 1, 1, build_case_mapping<true>},
    {"left", 2, 2, build_part<get_left>},
    {"right", 2, 2, build_part<get_right>},
    {"substring,substr,mid", 2, 3, build_part<get_substring>},
    {"reverse", 1, 1, build_part<reverse_characters>},
    {"trim,ltrim,rtrim", 1, 2, build_trim},
    {"repeat", 2, 2, build_repeat},
    {"space", 1, 1, build_space},
    {"lpad,rpad", 2, 3, build_pad},
    {"insert", 4, 4, build_insert},
    {"quote", 1, 1, build_quote},
    {"soundex", 1, 1, build_soundex},
};

}  // namespace

FunctionTable get_string_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
