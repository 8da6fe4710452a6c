#include "sql/catalog/foreign_key_index.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

// Returns the leading `parts` that repeat the first `matched_count` columns or continue them, and
// advances `matched_count`.
std::vector<ForeignKeyIndex::Part> match_parts(std::span<const KeyPart> parts,
                                               std::span<const std::uint32_t> columns,
                                               std::size_t& matched_count) {
  std::vector<ForeignKeyIndex::Part> matched_parts;
  for (const KeyPart& part : parts) {
    const auto value_index =
        static_cast<std::size_t>(std::ranges::find(columns, part.column_index) - columns.begin());
    if (matched_count == columns.size() || value_index > matched_count || part.prefix_length != 0)
      break;
    if (value_index == matched_count) ++matched_count;
    matched_parts.push_back({part, value_index});
  }
  return matched_parts;
}

}  // namespace

std::optional<ForeignKeyIndex> match_foreign_key_index(const TableDefinition& definition,
                                                       std::uint32_t position,
                                                       std::span<const std::uint32_t> columns) {
  const IndexDefinition& index = definition.indexes[position];
  if (index.kind == IndexKind::kFulltext) return std::nullopt;
  std::size_t matched_count = 0;
  ForeignKeyIndex candidate{position, match_parts(index.parts, columns, matched_count)};
  if (matched_count == index.parts.size() && definition.has_primary_key())
    candidate.primary_parts = match_parts(definition.indexes.front().parts, columns, matched_count);
  if (matched_count != columns.size()) return std::nullopt;
  return candidate;
}

std::optional<ForeignKeyIndex> find_foreign_key_index(const TableDefinition& definition,
                                                      std::span<const std::uint32_t> columns) {
  if (columns.empty() || !supports_foreign_keys(definition.engine)) return std::nullopt;
  std::optional<ForeignKeyIndex> extended_index;
  for (std::uint32_t position = 0; position < definition.indexes.size(); ++position) {
    auto candidate = match_foreign_key_index(definition, position, columns);
    if (candidate && candidate->primary_parts.empty()) return candidate;
    if (!extended_index) extended_index = std::move(candidate);
  }
  return extended_index;
}

std::vector<std::uint32_t> find_parent_columns(const ForeignKeyDefinition& foreign_key,
                                               const TableDefinition& parent) {
  std::vector<std::uint32_t> columns;
  for (const std::string& name : foreign_key.parent_columns) {
    const std::optional<std::uint32_t> column = parent.find_column(name);
    if (!column) return {};
    columns.push_back(*column);
  }
  return columns;
}

bool are_types_compatible(const Type& child, const Type& parent) {
  if (child.is_large_object() || parent.is_large_object()) {
    return false;
  }
  if (child.is_string() && parent.is_string()) {
    return child.collation->id == parent.collation->id;
  }
  return child.id == parent.id && child.is_unsigned == parent.is_unsigned &&
         (child.id != TypeId::kDecimal || child.scale == parent.scale);
}

}  // namespace tenantdb::sql
