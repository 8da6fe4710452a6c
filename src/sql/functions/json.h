#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/expression/context.h"

// JSON documents in UTF-8. MariaDB keeps each scalar as it was written (2.0, "\u00e9") and keeps
// duplicate keys, which a general JSON library does not.
namespace tenantdb::sql {

enum class JsonKind : std::uint8_t { kNull, kBoolean, kNumber, kString, kArray, kObject };

struct JsonNode {
  JsonKind kind = JsonKind::kNull;
  std::string_view text;  // As written. Stale for a container that was changed.
  std::string_view key;   // Of an object's member: as written, in quotes.
  JsonNode* first_child = nullptr;
  JsonNode* next_sibling = nullptr;

  bool is_container() const { return kind >= JsonKind::kArray; }
  std::int64_t count_children() const;
  // The link to the child at `index` or with the unescaped key `name`, or else the final null link.
  JsonNode*& find_element(std::int64_t index);
  JsonNode*& find_member(std::string_view name);
  JsonNode*& find_end() { return find_element(INT64_MAX); }
};

// Returns null when `text` is malformed or nests deeper than 31 levels.
JsonNode* parse_json(std::string_view text, Arena& arena);
void append_json(std::string& output, const JsonNode& node, bool is_compact = false);
// MariaDB compares doubles in JSON_CONTAINS and JSON_OVERLAPS, and all digits in JSON_EQUALS.
enum class NumberComparison : std::uint8_t { kAsDouble, kExact };
// Compares numbers by value and objects regardless of member order.
bool are_json_equal(const JsonNode& left, const JsonNode& right, SessionAccess& session,
                    NumberComparison comparison = NumberComparison::kAsDouble);

void append_json_string(std::string& output, std::string_view text);
// Requires: `quoted` is a valid JSON string.
std::string unquote_json_string(std::string_view quoted);
// Appends an SQL value: as it is when its type is JSON, and otherwise as a scalar.
void append_as_json(std::string& output, Value value, const ExpressionType& type,
                    const ConversionContext& context);

struct JsonPathStep {
  enum Kind { kMember, kElement, kAnyMember, kAnyElement, kAnyDepth } kind;
  std::string name;
  std::int64_t index = 0;        // A negative index counts from the end.
  std::int64_t last_index = -1;  // kAnyElement selects the elements from `index` to this one.
};

struct JsonPath {
  std::vector<JsonPathStep> steps;

  bool has_wildcard() const;
};

std::optional<JsonPath> parse_json_path(std::string_view text);

struct JsonSearchOptions {
  bool visits_repeated_keys = true;
  bool wraps_scalars = true;  // [0] selects a scalar itself.
};

// Appends the nodes that `steps` select, in document order.
void find_json_nodes(JsonNode& root, std::span<const JsonPathStep> steps,
                     std::vector<JsonNode*>& matches, JsonSearchOptions options = {});

}  // namespace tenantdb::sql
