#include "sql/functions/json.h"

#include <absl/container/flat_hash_set.h>
#include <absl/strings/numbers.h>

#include <algorithm>
#include <charconv>

#include "sql/preemption.h"
#include "sql/types/ascii.h"
#include "sql/types/numeric.h"

namespace tenantdb::sql {
namespace {

constexpr int kMaxDepth = 32;
constexpr std::string_view kEscapeLetters = "bfnrt";
constexpr std::string_view kEscapedBytes = "\b\f\n\r\t";

bool consume_word(std::string_view& text, std::string_view word) {
  if (!text.starts_with(word)) return false;
  text.remove_prefix(word.size());
  return true;
}

bool consume_token(std::string_view& text, char symbol) {
  text = ascii::skip_spaces(text);
  return ascii::consume(text, symbol);
}

bool consume_digits(std::string_view& text) {
  const std::size_t count = ascii::count_leading_digits(text);
  text.remove_prefix(count);
  return count > 0;
}

bool consume_number(std::string_view& text) {
  ascii::consume(text, '-');
  if (!ascii::consume(text, '0') && !consume_digits(text)) return false;
  if (ascii::consume(text, '.') && !consume_digits(text)) return false;
  if (!ascii::consume(text, 'e') && !ascii::consume(text, 'E')) return true;
  if (!ascii::consume(text, '-')) ascii::consume(text, '+');
  return consume_digits(text);
}

std::optional<char32_t> consume_code_unit(std::string_view& text) {
  std::uint16_t unit = 0;
  if (text.size() < 4 ||
      std::from_chars(text.data(), text.data() + 4, unit, 16).ptr != text.data() + 4) {
    return std::nullopt;
  }
  text.remove_prefix(4);
  return unit;
}

// Consumes what follows "\u", including the second half of a surrogate pair.
std::optional<char32_t> consume_unicode_escape(std::string_view& text) {
  const std::optional<char32_t> high = consume_code_unit(text);
  if (!high || *high < 0xD800 || *high > 0xDFFF) return high;
  const auto low = consume_word(text, "\\u") ? consume_code_unit(text) : std::nullopt;
  if (*high > 0xDBFF || !low || *low < 0xDC00 || *low > 0xDFFF) return std::nullopt;
  return 0x10000 + ((*high - 0xD800) << 10) + (*low - 0xDC00);
}

// Appends the string's characters to `output`, if that is not null.
bool consume_string(std::string_view& text, std::string* output) {
  if (!ascii::consume(text, '"')) return false;
  while (!ascii::consume(text, '"')) {
    if (consume_word(text, "\\u")) {
      const std::optional<char32_t> code_point = consume_unicode_escape(text);
      if (!code_point) return false;
      if (output != nullptr) append_character(*output, *code_point, Charset::kUtf8mb4);
      continue;
    }
    const bool is_escaped = ascii::consume(text, '\\');
    if (text.empty() || static_cast<std::uint8_t>(text.front()) < ' ') return false;
    const std::size_t letter = is_escaped ? kEscapeLetters.find(text.front()) : std::string::npos;
    if (output != nullptr) {
      *output += letter == std::string::npos ? text.front() : kEscapedBytes[letter];
    }
    text.remove_prefix(1);
  }
  return true;
}

JsonNode* consume_value(std::string_view& text, int depth, Arena& arena);

bool consume_children(std::string_view& text, JsonNode& parent, int depth, Arena& arena) {
  const char terminator = parent.kind == JsonKind::kArray ? ']' : '}';
  if (depth >= kMaxDepth) return false;
  if (consume_token(text, terminator)) return true;
  JsonNode** link = &parent.first_child;
  do {
    std::string_view key;
    if (parent.kind == JsonKind::kObject) {
      key = text = ascii::skip_spaces(text);
      if (!consume_string(text, nullptr)) return false;
      key.remove_suffix(text.size());
      if (!consume_token(text, ':')) return false;
    }
    *link = consume_value(text, depth, arena);
    if (*link == nullptr) return false;
    (*link)->key = key;
    link = &(*link)->next_sibling;
  } while (consume_token(text, ','));
  return consume_token(text, terminator);
}

JsonNode* consume_value(std::string_view& text, int depth, Arena& arena) {
  JsonNode& node = *arena.create<JsonNode>();
  node.text = text = ascii::skip_spaces(text);
  bool is_valid = true;
  if (ascii::consume(text, '[') || ascii::consume(text, '{')) {
    node.kind = node.text.front() == '[' ? JsonKind::kArray : JsonKind::kObject;
    is_valid = consume_children(text, node, depth + 1, arena);
  } else if (text.starts_with('"')) {
    node.kind = JsonKind::kString;
    is_valid = consume_string(text, nullptr);
  } else if (consume_word(text, "true") || consume_word(text, "false")) {
    node.kind = JsonKind::kBoolean;
  } else if (!consume_word(text, "null")) {
    node.kind = JsonKind::kNumber;
    is_valid = consume_number(text);
  }
  node.text.remove_suffix(text.size());
  return is_valid ? &node : nullptr;
}

bool has_key(const JsonNode& member, std::string_view name) {
  if (member.key.find('\\') != std::string::npos) return unquote_json_string(member.key) == name;
  return member.key.substr(1, member.key.size() - 2) == name;
}

std::optional<JsonPathStep> consume_member_step(std::string_view& text) {
  if (consume_token(text, '*')) return JsonPathStep{JsonPathStep::kAnyMember};
  JsonPathStep step{JsonPathStep::kMember};
  if (text.starts_with('"')) {
    return consume_string(text, &step.name) ? std::optional(step) : std::nullopt;
  }
  step.name = text.substr(0, text.find_first_of(".[*"));
  text.remove_prefix(step.name.size());
  return step.name.empty() ? std::nullopt : std::optional(step);
}

// "n", "last" or "last - n".
bool consume_array_index(std::string_view& text, std::int64_t& index) {
  text = ascii::skip_spaces(text);
  const bool is_from_end = consume_word(text, "last");
  std::int32_t number = 0;
  if (!is_from_end || consume_token(text, '-')) {
    text = ascii::skip_spaces(text);
    const auto [end, error] = std::from_chars(text.begin(), text.end(), number);
    if (error != std::errc()) return false;
    text.remove_prefix(end - text.begin());
  }
  index = is_from_end ? std::int64_t{-1} - number : number;
  return true;
}

std::optional<JsonPathStep> consume_element_step(std::string_view& text) {
  JsonPathStep step{JsonPathStep::kAnyElement};
  if (!consume_token(text, '*')) {
    if (!consume_array_index(text, step.index)) return std::nullopt;
    text = ascii::skip_spaces(text);
    if (!consume_word(text, "to")) {
      step.kind = JsonPathStep::kElement;
    } else if (!consume_array_index(text, step.last_index)) {
      return std::nullopt;
    }
  }
  return consume_token(text, ']') ? std::optional(step) : std::nullopt;
}

// Returns the same text for all spellings of a JSON number whose exponent fits 32 bits.
std::string normalize_number(std::string_view text) {
  const std::string_view mantissa = text.substr(0, text.find_first_of("eE"));
  std::int32_t exponent = 0;
  if (mantissa.size() < text.size() &&
      !absl::SimpleAtoi(std::string(text.substr(mantissa.size() + 1)), &exponent)) {
    return std::string(text);
  }
  std::string digits(mantissa);
  const std::size_t point = std::min(digits.find('.'), digits.size());
  digits.erase(point, 1);
  const std::size_t first = digits.find_first_not_of("-0");
  if (first == std::string::npos) return "0";
  return fmt::format(
      "{}0.{}e{}", text.starts_with('-') ? "-" : "",
      digits.substr(first, digits.find_last_not_of('0') + 1 - first),
      exponent + static_cast<std::int64_t>(point) - static_cast<std::int64_t>(first));
}

// A path with several ** reaches a node in many ways; `visited` holds (node, remaining steps).
struct JsonSearch {
  std::vector<JsonNode*>& matches;
  JsonSearchOptions options;
  absl::flat_hash_set<std::pair<const JsonNode*, std::size_t>> visited;
  InterruptPoller poller;

  void visit(JsonNode& node, std::span<const JsonPathStep> steps) {
    poller.poll_tick();
    if (steps.empty()) return matches.push_back(&node);
    const JsonPathStep& step = steps.front();
    const bool is_array = node.kind == JsonKind::kArray;
    if (step.kind == JsonPathStep::kAnyDepth) {
      if (!visited.emplace(&node, steps.size()).second) return;
      visit(node, steps.subspan(1));
    } else if (step.kind == JsonPathStep::kMember && node.kind == JsonKind::kObject) {
      for (JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
        if (!has_key(*child, step.name)) continue;
        visit(*child, steps.subspan(1));
        if (!options.visits_repeated_keys) break;
      }
    } else if (step.kind == JsonPathStep::kElement) {
      // Any other value counts as an array of itself.
      const bool is_wrapped = step.index == 0 && (options.wraps_scalars || node.is_container());
      JsonNode* selected = is_array ? node.find_element(step.index) : is_wrapped ? &node : nullptr;
      if (selected != nullptr) visit(*selected, steps.subspan(1));
    }
    if (step.kind == JsonPathStep::kAnyDepth ||
        step.kind == (is_array ? JsonPathStep::kAnyElement : JsonPathStep::kAnyMember)) {
      const std::int64_t count = node.count_children();
      const auto resolve_index = [count](std::int64_t index) {
        return index < 0 ? index + count : index;
      };
      std::int64_t index = 0;
      for (JsonNode* child = node.first_child; child != nullptr;
           child = child->next_sibling, ++index) {
        if (index < resolve_index(step.index) || index > resolve_index(step.last_index)) continue;
        visit(*child, steps.subspan(step.kind == JsonPathStep::kAnyDepth ? 0 : 1));
      }
    }
  }
};

}  // namespace

std::int64_t JsonNode::count_children() const {
  std::int64_t count = 0;
  for (const JsonNode* child = first_child; child != nullptr; child = child->next_sibling) ++count;
  return count;
}

JsonNode*& JsonNode::find_element(std::int64_t index) {
  if (index < 0) index += count_children();
  JsonNode** link = &first_child;
  for (; *link != nullptr && index != 0; --index) link = &(*link)->next_sibling;
  return *link;
}

JsonNode*& JsonNode::find_member(std::string_view name) {
  JsonNode** link = &first_child;
  while (*link != nullptr && !has_key(**link, name)) link = &(*link)->next_sibling;
  return *link;
}

JsonNode* parse_json(std::string_view text, Arena& arena) {
  JsonNode* root = consume_value(text, 0, arena);
  return ascii::skip_spaces(text).empty() ? root : nullptr;
}

void append_json(std::string& output, const JsonNode& node, bool is_compact) {
  poll_input(output.size());
  if (!node.is_container()) {
    output += node.text;
    return;
  }
  output += node.kind == JsonKind::kArray ? '[' : '{';
  for (const JsonNode* child = node.first_child; child != nullptr; child = child->next_sibling) {
    if (child != node.first_child) output += is_compact ? "," : ", ";
    if (node.kind == JsonKind::kObject) output.append(child->key).append(is_compact ? ":" : ": ");
    append_json(output, *child, is_compact);
  }
  output += node.kind == JsonKind::kArray ? ']' : '}';
}

bool are_json_equal(const JsonNode& left, const JsonNode& right, SessionAccess& session,
                    NumberComparison comparison) {
  if (left.kind != right.kind || left.count_children() != right.count_children()) return false;
  if (left.kind == JsonKind::kNumber) {
    return comparison == NumberComparison::kExact
               ? normalize_number(left.text) == normalize_number(right.text)
               : parse_double(left.text).number == parse_double(right.text).number;
  }
  if (!left.is_container()) return left.text == right.text;
  JsonNode right_copy = right;
  const JsonNode* element = right.first_child;
  for (const JsonNode* child = left.first_child; child != nullptr; child = child->next_sibling) {
    session.check_interrupt();
    const JsonNode* partner = left.kind == JsonKind::kArray
                                  ? std::exchange(element, element->next_sibling)
                                  : right_copy.find_member(unquote_json_string(child->key));
    if (partner == nullptr || !are_json_equal(*child, *partner, session, comparison)) return false;
  }
  return true;
}

void append_json_string(std::string& output, std::string_view text) {
  output += '"';
  for (char byte : text) {
    if (const std::size_t letter = kEscapedBytes.find(byte); letter != std::string::npos) {
      output += {'\\', kEscapeLetters[letter]};
    } else if (static_cast<std::uint8_t>(byte) < ' ') {
      output += fmt::format("\\u{:04X}", static_cast<int>(byte));
    } else {
      if (byte == '"' || byte == '\\') output += '\\';
      output += byte;
    }
  }
  output += '"';
}

std::string unquote_json_string(std::string_view quoted) {
  std::string text;
  consume_string(quoted, &text);
  return text;
}

void append_as_json(std::string& output, Value value, const ExpressionType& type,
                    const ConversionContext& context) {
  poll_input(value.get_external_bytes().size());
  if (value.is_null()) {
    output += "null";
  } else if (type.traits.is_boolean) {
    output += value.as_integer() != 0 ? "true" : "false";
  } else if (type.id == TypeId::kBit) {
    output += std::to_string(value.as_unsigned());
  } else if (type.is_numeric()) {
    ExpressionType plain_type = type;
    plain_type.is_zerofill = false;
    output += to_text(value, plain_type, context);
  } else if (type.is_json()) {
    output += to_text_in_charset(value, type, Charset::kUtf8mb4, context);
  } else {
    append_json_string(output, to_text_in_charset(value, type, Charset::kUtf8mb4, context));
  }
}

bool JsonPath::has_wildcard() const {
  return std::ranges::any_of(
      steps, [](const JsonPathStep& step) { return step.kind >= JsonPathStep::kAnyMember; });
}

std::optional<JsonPath> parse_json_path(std::string_view text) {
  if (!consume_token(text, '$')) return std::nullopt;
  JsonPath path;
  while (!(text = ascii::skip_spaces(text)).empty()) {
    std::optional<JsonPathStep> step;
    if (ascii::consume(text, '.')) {
      step = consume_member_step(text);
    } else if (ascii::consume(text, '[')) {
      step = consume_element_step(text);
    } else if (consume_word(text, "**") && !text.empty()) {
      step = JsonPathStep{JsonPathStep::kAnyDepth};
    }
    if (!step || path.steps.size() == kMaxDepth) return std::nullopt;
    path.steps.push_back(*std::move(step));
  }
  return path;
}

void find_json_nodes(JsonNode& root, std::span<const JsonPathStep> steps,
                     std::vector<JsonNode*>& matches, JsonSearchOptions options) {
  const auto first_match = static_cast<std::ptrdiff_t>(matches.size());
  JsonSearch{matches, options}.visit(root, steps);
  // The nodes of one parsed document refer to its text.
  std::sort(matches.begin() + first_match, matches.end(),
            [](const JsonNode* a, const JsonNode* b) { return a->text.data() < b->text.data(); });
  matches.erase(std::unique(matches.begin() + first_match, matches.end()), matches.end());
}

}  // namespace tenantdb::sql
