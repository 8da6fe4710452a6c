#include "sql/executor/explain.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <array>
#include <cmath>

#include "sql/ddl/columns.h"
#include "sql/executor/block_runner.h"
#include "sql/executor/grouping.h"
#include "sql/planner/access_paths.h"
#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

using Method = AccessPath::Method;
using TextList = std::vector<std::string>;

enum Column : std::uint8_t {
  kId,
  kSelectType,
  kTable,
  kType,
  kPossibleKeys,
  kKey,
  kKeyLength,
  kReference,
  kRows,
  kExtra,
  kColumnCount,
};

std::string_view get_access_type(const AccessPath& path) {
  const bool is_constant = std::ranges::all_of(path.equalities, &Predicate::is_constant);
  if (path.intersected_index != nullptr) return "index_merge";
  switch (path.method) {
    case Method::kUniqueLookup:
      return is_constant ? "const" : "eq_ref";
    case Method::kLookup:
      return "ref";
    case Method::kRanges:
      return "range";
    case Method::kRangeUnion:
      return "index_merge";
    case Method::kFulltext:
      return "fulltext";
    case Method::kScan:
      break;
  }
  const bool is_index_scan =
      path.index != nullptr && (!path.index->is_row_space || path.index->ordered_direction);
  return is_index_scan ? "index" : "ALL";
}

TextList list_used_indexes(const Source& source, const AccessPath& path) {
  const auto get_name = [&](std::uint32_t index) { return source.definition->indexes[index].name; };
  if (path.method == Method::kFulltext) return {get_name(source.required_match->index)};
  TextList names;
  for (const auto& entry : path.union_indexes) names.push_back(get_name(*entry.first->index));
  if (names.empty() && get_access_type(path) != "ALL")
    names.push_back(get_name(*path.index->index));
  if (path.intersected_index != nullptr) names.push_back(get_name(*path.intersected_index->index));
  return names;
}

// The bytes of one value in MariaDB's key format, without a length and a NULL flag.
std::uint64_t get_key_part_size(const Type& type, const KeyPart& part) {
  // Four bytes hold nine digits.
  const auto get_digit_bytes = [](std::uint64_t count) {
    return count / 9 * 4 + (count % 9 + 1) / 2;
  };
  const std::uint64_t fraction_bytes = (type.scale + 1) / 2;
  switch (type.id) {
    case TypeId::kDecimal:
      return get_digit_bytes(type.length - type.scale) + get_digit_bytes(type.scale);
    case TypeId::kDouble:
      return 8;
    case TypeId::kBit:
      return (type.length + 7) / 8;
    case TypeId::kYear:
      return 1;
    case TypeId::kDate:
    case TypeId::kTime:
      return 3 + fraction_bytes;
    case TypeId::kDatetime:
      return 5 + fraction_bytes;
    case TypeId::kTimestamp:
      return 4 + fraction_bytes;
    case TypeId::kEnum:
      return type.members->size() < 256 ? 1 : 2;
    case TypeId::kSet:
      return type.members->size() > 32 ? 8 : (type.members->size() + 7) / 8;
    default:
      break;
  }
  if (type.is_uuid()) return 16;
  return part.prefix_length != 0
             ? std::uint64_t{part.prefix_length} * get_max_character_bytes(type.get_charset())
             : get_stored_size(type);
}

// The bytes of the first `part_count` parts in MariaDB's key format.
std::string format_key_length(const Source& source, const IndexOption& index,
                              std::size_t part_count) {
  constexpr std::uint64_t kLengthBytes = 2;
  std::uint64_t byte_count = 0;
  for (const KeyPart& part : std::span(index.parts).first(part_count)) {
    const Type& type = source.definition->columns[part.column_index].type;
    const bool is_text = type.is_string() && !type.is_uuid();
    byte_count += get_key_part_size(type, part);
    byte_count +=
        (is_text && type.id != TypeId::kChar ? kLengthBytes : 0) + (type.is_nullable ? 1 : 0);
  }
  return std::to_string(byte_count);
}

// Whether a leaf of `predicate` restricts `column`, with `is_equality` to one value.
bool has_leaf_on_column(const Predicate& predicate, std::uint32_t column, bool is_equality) {
  check_stack();
  if (predicate.is_leaf()) {
    return predicate.column == column && (!is_equality || predicate.is_equality() ||
                                          predicate.kind == Predicate::Kind::kInSubquery);
  }
  return std::ranges::any_of(predicate.children, [&](const Predicate& child) {
    return has_leaf_on_column(child, column, is_equality);
  });
}

// A range extends to the next part only after an equality.
std::string format_range_key_length(const Source& source, const IndexOption& index,
                                    const Predicate& predicate) {
  std::size_t part_count = 1;
  while (part_count < index.searchable_part_count &&
         has_leaf_on_column(predicate, index.parts[part_count - 1].column_index, true) &&
         has_leaf_on_column(predicate, index.parts[part_count].column_index, false)) {
    ++part_count;
  }
  return format_key_length(source, index, part_count);
}

// One for each of list_used_indexes().
TextList list_key_lengths(const Source& source, const AccessPath& path) {
  TextList lengths;
  if (path.method == Method::kFulltext) {
    lengths.emplace_back("0");
  } else if (path.method == Method::kRangeUnion) {
    for (const auto& [index, predicate] : path.union_indexes)
      lengths.push_back(format_range_key_length(source, *index, *predicate));
  } else if (path.method == Method::kRanges) {
    lengths.push_back(format_range_key_length(source, *path.index, source.predicate));
  } else if (get_access_type(path) != "ALL") {
    const std::size_t declared_count = source.definition->indexes[*path.index->index].parts.size();
    lengths.push_back(
        format_key_length(source, *path.index,
                          path.method == Method::kScan ? declared_count : path.equalities.size()));
  }
  if (path.intersected_index != nullptr)
    lengths.push_back(format_range_key_length(source, *path.intersected_index, source.predicate));
  return lengths;
}

TextList list_searchable_indexes(const Source& source) {
  TextList names;
  for (const IndexOption& index : source.indexes) {
    if (make_access_path(source, index, ~SourceSet{0}).method != Method::kScan) {
      names.push_back(source.definition->indexes[*index.index].name);
    }
  }
  return names;
}

TextList list_references(const Join& join, const AccessPath& path) {
  TextList references;
  for (const Predicate* equality : path.equalities) {
    std::string& text = references.emplace_back(equality->is_constant ? "const" : "func");
    const std::optional<Slot> slot =
        equality->operand ? get_slot(*equality->operand) : std::nullopt;
    for (const Source& source : join.sources) {
      if (slot && source.has_slot(*slot) && source.definition != nullptr) {
        text = source.alias + "." + source.definition->columns[*slot - source.first_slot].name;
      }
    }
  }
  return references;
}

class Explainer {
 public:
  Explainer(Execution& execution, RowConsumer consume) : execution_(execution), consume_(consume) {}

  void explain_block(const QueryBlock& block, std::size_t id) {
    const JoinOrder& order = execution_.get_order(block.join);
    const bool is_only_block = execution_.plan().blocks.size() == 1;
    const bool is_dependent = block.role == "SUBQUERY" && block.join.is_correlated;
    const std::string_view role = is_only_block  ? "SIMPLE"
                                  : is_dependent ? "DEPENDENT SUBQUERY"
                                                 : block.role;
    const bool is_optimized_away = has_ordered_extrema(block, execution_);
    if (block.join.sources.empty() || is_optimized_away) {
      begin_row(id, role);
      set_text(kExtra, {is_optimized_away ? "Select tables optimized away" : "No tables used"});
      consume_(row_);
      return;
    }
    TextList block_notes;
    if (block.is_distinct || (!block.group_by.empty() && !has_ordered_groups(block, order))) {
      block_notes.emplace_back("Using temporary");
    }
    if (needs_sort(block, order) || std::ranges::any_of(order.steps, &JoinStep::sorts_rows))
      block_notes.emplace_back("Using filesort");
    for (const JoinStep& step : order.steps) {
      if (step.source == nullptr) continue;
      begin_row(id, role);
      describe_step(block.join, step, std::exchange(block_notes, {}));
      consume_(row_);
    }
  }

  void explain_insert(const InsertPlan& insert) {
    begin_row(1, "INSERT");
    set_text(kTable, {execution_.plan().tables[insert.target.table].alias});
    set_text(kType, {"ALL"});
    consume_(row_);
  }

 private:
  void begin_row(std::size_t id, std::string_view role) {
    row_.fill({});
    row_[kId] = Value::from_unsigned(id);
    row_[kSelectType] = Value::from_string(role);
  }

  void set_text(Column column, const TextList& parts, const char* separator = ",") {
    if (parts.empty() && column != kExtra) return;
    row_[column] = Value::from_string(execution_.arena->copy(absl::StrJoin(parts, separator)));
  }

  void describe_step(const Join& join, const JoinStep& step, const TextList& block_notes) {
    const Source& source = *step.source;
    const AccessPath& path = step.path;
    set_text(kTable,
             {source.kind == Source::Kind::kDerived ? "<derived>" + source.alias : source.alias});
    set_text(kType, {(step.hash_keys.empty() ? "" : "hash_") + std::string(get_access_type(path))});
    set_text(kPossibleKeys, list_searchable_indexes(source));
    set_text(kKey, list_used_indexes(source, path));
    set_text(kKeyLength, list_key_lengths(source, path));
    set_text(kReference, list_references(join, path));
    const double row_count = join.fixed_order
                                 ? execution_.get_estimated_order(join).steps[1].path.row_count
                                 : path.row_count;
    set_text(kRows, {std::to_string(std::llround(row_count))});

    TextList notes;
    if (!step.entry_filters.empty()) notes.emplace_back("Using index condition");
    if (!step.filters.empty() || !step.build_filters.empty()) {
      notes.emplace_back("Using where");
    }
    if (path.index != nullptr && path.index->is_covering) notes.emplace_back("Using index");
    notes.insert(notes.end(), block_notes.begin(), block_notes.end());
    set_text(kExtra, notes, "; ");
  }

  Execution& execution_;
  const RowConsumer consume_;
  std::array<Value, kColumnCount> row_;
};

}  // namespace

const std::vector<ResultColumn>& get_explain_columns() {
  static const std::vector<ResultColumn> columns = [] {
    constexpr std::uint32_t kTextLength = 4096;
    const ExpressionType text =
        make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb3), kTextLength);
    std::vector<ResultColumn> list = {{"id", make_integer_type(TypeId::kBigInt, true)}};
    for (const char* name : {"select_type", "table", "type", "possible_keys", "key", "key_len",
                             "ref", "rows", "Extra"}) {
      list.push_back({name, text});
    }
    return list;
  }();
  return columns;
}

void explain_plan(Execution& execution, RowConsumer consume) {
  Explainer explainer(execution, consume);
  const Plan& plan = execution.plan();
  const auto* insert = std::get_if<InsertPlan>(&plan.body);
  if (insert != nullptr && !insert->query) explainer.explain_insert(*insert);
  for (std::size_t index = 0; index < plan.blocks.size(); ++index) {
    explainer.explain_block(*plan.blocks[index], index + 1);
  }
}

}  // namespace tenantdb::sql
