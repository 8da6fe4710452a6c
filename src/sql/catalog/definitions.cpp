#include "sql/catalog/definitions.h"

#include <absl/strings/match.h>

#include <algorithm>

namespace tenantdb::sql {
namespace {

template <typename Element, typename Predicate>
std::optional<std::uint32_t> find_position(const std::vector<Element>& elements,
                                           Predicate predicate) {
  const auto element = std::ranges::find_if(elements, predicate);
  if (element == elements.end()) return std::nullopt;
  return static_cast<std::uint32_t>(element - elements.begin());
}

}  // namespace

bool are_names_equal(std::string_view left, std::string_view right) {
  if (left.size() != right.size()) return false;
  if (absl::EqualsIgnoreCase({left.data(), left.size()}, {right.data(), right.size()})) return true;
  return !is_ascii(left) && get_default_collation(Charset::kUtf8mb3).compare(left, right) == 0;
}

std::optional<std::uint32_t> TableDefinition::find_column(std::string_view column_name) const {
  return find_position(columns, [&](const ColumnDefinition& column) {
    return are_names_equal(column.name, column_name);
  });
}

std::optional<std::uint32_t> TableDefinition::find_index(std::string_view index_name) const {
  return find_position(indexes, [&](const IndexDefinition& index) {
    return are_names_equal(index.name, index_name);
  });
}

std::optional<std::uint32_t> TableDefinition::find_auto_increment_column() const {
  return find_position(columns,
                       [](const ColumnDefinition& column) { return column.is_auto_increment; });
}

std::optional<std::uint32_t> TableDefinition::find_numbering_index() const {
  const auto is_counter = [this](const KeyPart& part) {
    return columns[part.column_index].is_auto_increment;
  };
  if ((engine != TableEngine::kMyIsam && engine != TableEngine::kAria) ||
      std::ranges::any_of(
          indexes, [&](const IndexDefinition& index) { return is_counter(index.parts.front()); })) {
    return std::nullopt;
  }
  return find_position(indexes, [&](const IndexDefinition& index) {
    return std::ranges::any_of(index.parts, is_counter);
  });
}

bool TableDefinition::has_generated_column() const {
  return std::ranges::any_of(columns, &ColumnDefinition::is_generated);
}

bool TableDefinition::has_clustered_index() const {
  return has_primary_key() ||
         (!indexes.empty() && indexes.front().is_unique() &&
          std::ranges::all_of(indexes.front().parts, [this](const KeyPart& part) {
            return part.prefix_length == 0 && !columns[part.column_index].type.is_nullable;
          }));
}

bool TableDefinition::is_indexed(std::uint32_t column_index) const {
  return std::ranges::any_of(indexes, [column_index](const IndexDefinition& index) {
    return std::ranges::count(index.parts, column_index, &KeyPart::column_index) != 0;
  });
}

void TableDefinition::reset_fields() {
  field_count = 0;
  for (ColumnDefinition& column : columns) {
    column.field_index = field_count++;
    column.absent_value = {};
  }
}

}  // namespace tenantdb::sql
