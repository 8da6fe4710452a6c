#include "sql/planner/skip_scans.h"

#include <algorithm>

#include "sql/planner/predicates.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// Whether `condition` is the same for rows whose columns have equal keys. Such strings can still
// differ, which anything but a comparison in their own collation could notice.
bool depends_only_on_keys(const Expression& condition, const Source& source) {
  check_stack();
  const auto is_key_only = [&](const ExpressionPtr& operand) {
    return (is_comparison(condition.kind()) && get_slot(*operand)) ||
           depends_only_on_keys(*operand, source);
  };
  if (is_comparison(condition.kind()) || condition.kind() == ExpressionKind::kAnd ||
      condition.kind() == ExpressionKind::kOr || condition.kind() == ExpressionKind::kNot) {
    return std::ranges::all_of(condition.arguments(), is_key_only);
  }
  return std::ranges::none_of(list_slots(condition), [&](Slot slot) {
    const Slot column = slot - source.first_slot;
    return column < source.column_count && source.definition->columns[column].type.is_string();
  });
}

// Whether, of the rows whose used columns have equal keys, only the first matters.
bool ignores_duplicate_rows(const QueryBlock& block, const Source& source) {
  const auto is_column = [&](const ExpressionPtr& value) {
    const std::optional<Slot> slot = get_slot(*value);
    return slot && source.has_slot(*slot);
  };
  const auto ignores_equal_keys = [&](const AggregateSlot& entry) {
    return entry.ignores_duplicates() &&
           std::ranges::all_of(entry.aggregate->arguments(), is_column);
  };
  const auto is_key_only = [&](const JoinCondition& condition) {
    return depends_only_on_keys(*condition.expression, source);
  };
  return !block.is_volatile && std::ranges::all_of(block.aggregates, ignores_equal_keys) &&
         (block.is_grouped ? std::ranges::all_of(block.group_by, is_column, &SortKey::expression)
                           : block.is_distinct && block.windows.empty() && !block.having &&
                                 std::ranges::all_of(block.distinct_keys, is_column)) &&
         std::ranges::all_of(block.join.nest.conditions, is_key_only);
}

// Whether the block reads the column only for MIN and MAX, or from a group's first row.
bool needs_only_extrema(const QueryBlock& block, Slot slot, const Type& type) {
  const auto is_slot = [&](const ExpressionPtr& value) { return get_slot(*value) == slot; };
  const auto needs_each_value = [&](const AggregateSlot& entry) {
    return !entry.is_extremum() && std::ranges::any_of(entry.aggregate->arguments(), is_slot);
  };
  const auto reads_slot = [&](const JoinCondition& condition) {
    return std::ranges::count(list_slots(*condition.expression), slot) != 0;
  };
  // Of equal strings, the first one wins.
  return block.is_grouped && block.computed_before_grouping.empty() && !type.is_string() &&
         !type.has_members() && std::ranges::none_of(block.aggregates, needs_each_value) &&
         std::ranges::none_of(block.group_by, is_slot, &SortKey::expression) &&
         std::ranges::none_of(block.join.nest.conditions, reads_slot);
}

std::optional<SkipScan> find_skip_scan(const QueryBlock& block, const Source& source,
                                       const IndexOption& index) {
  const std::size_t used_count = source.used_slots.size();
  if (!index.index || used_count == 0 || used_count > index.parts.size()) return std::nullopt;
  const std::span<const KeyPart> parts = std::span(index.parts).first(used_count);
  for (const Slot slot : source.used_slots) {
    const auto part = std::ranges::find(parts, slot - source.first_slot, &KeyPart::column_index);
    if (part == parts.end() || part->prefix_length != 0) return std::nullopt;
  }
  const std::size_t declared_count = source.definition->indexes[*index.index].parts.size();
  const KeyPart& last = parts.back();
  if (used_count > 1 && used_count - 1 <= declared_count && !last.is_descending &&
      needs_only_extrema(block, source.first_slot + last.column_index,
                         source.definition->columns[last.column_index].type)) {
    return SkipScan{used_count - 1, true};
  }
  if (used_count > declared_count) return std::nullopt;
  return SkipScan{used_count, false};
}

}  // namespace

void add_skip_scans(QueryBlock& block) {
  if (block.join.sources.size() != 1) return;
  Source& source = block.join.sources.front();
  if (source.kind != Source::Kind::kTable || !ignores_duplicate_rows(block, source)) return;
  for (IndexOption& index : source.indexes) index.skip_scan = find_skip_scan(block, source, index);
}

}  // namespace tenantdb::sql
