#include "sql/ddl/partitioning.h"

#include <algorithm>
#include <set>

#include "sql/ddl/names.h"
#include "sql/ddl/partition_functions.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/session/session_context.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

using Change = ast::PartitionChange;
using Method = PartitionMethod;

constexpr std::size_t kMaxLeafCount = 8192;
constexpr std::size_t kMaxCommentLength = 1024;

void require_leaf_count(std::uint64_t leaf_count) {
  if (leaf_count == 0)
    throw_error(ErrorNumber::kNoPartitions, "Number of partitions = 0 is not an allowed value");
  if (leaf_count > kMaxLeafCount)
    throw_error(ErrorNumber::kTooManyPartitions,
                "Too many partitions (including subpartitions) were defined; the limit is {}",
                kMaxLeafCount);
}

[[noreturn]] void throw_count_mismatch(std::string_view subject) {
  throw_error(ErrorNumber::kSyntaxError,
              "Wrong number of {} defined, mismatch with previous setting", subject);
}

[[noreturn]] void throw_last_partition_removed() {
  throw_error(ErrorNumber::kCannotRemoveAllPartitions,
              "Cannot remove all partitions, use DROP TABLE instead");
}

class PartitionEditor {
 public:
  PartitionEditor(SessionContext& context, TableDefinition& definition)
      : context_(context),
        definition_(definition),
        partitioning_(definition.partitioning),
        partitions_(partitioning_.partitions) {}

  // Returns as update_partitioning() does.
  bool apply_change(const Change& change) {
    if (change.type == Change::Type::kDefine) {
      define_partitions(change);
      return !partitioning_.is_total();
    }
    require_partitioned(definition_);
    input_types_ = validate_partition_function(context_, partitioning_.function, definition_);
    subpartition_count_ = partitions_.front().subpartition_names.size();
    if (change.type == Change::Type::kRemove) partitioning_ = {};
    if (change.type == Change::Type::kAdd) add_partitions(change);
    if (change.type == Change::Type::kDrop) drop_partitions(change);
    if (change.type == Change::Type::kCoalesce) coalesce_partitions(*change.function.count);
    if (change.type == Change::Type::kRebuild) find_partitions(change);
    return change.type == Change::Type::kReorganize && reorganize_partitions(change);
  }

  // The keys of the tuples depend on the columns' types, so every alteration computes them again.
  void validate_partitions() {
    input_types_ = validate_partition_function(context_, partitioning_.function, definition_);
    if (partitioning_.subfunction.method != Method::kNone)
      validate_partition_function(context_, partitioning_.subfunction, definition_);
    require_leaf_count(partitions_.size() * partitioning_.count_leaves_per_partition());
    if (!definition_.foreign_keys.empty() ||
        std::ranges::any_of(definition_.columns, [](const ColumnDefinition& column) {
          return column.type.is_geometry();
        })) {
      throw_error(ErrorNumber::kUnsupportedWithPartitions,
                  "Partitioned tables do not support FOREIGN KEY or spatial columns");
    }
    std::set<std::string> names;
    const auto add_name = [&names](const std::string& name) {
      validate_name(name, "partition", ErrorNumber::kWrongPartitionName);
      if (!names.insert(make_name_key(name)).second)
        throw_error(ErrorNumber::kDuplicatePartitionName, "Duplicate partition name {}", name);
    };
    for (Partition& partition : partitions_) {
      add_name(partition.name);
      std::ranges::for_each(partition.subpartition_names, add_name);
      for (PartitionTuple& tuple : partition.tuples) {
        Arena arena;
        std::vector<const ast::Expression*> values;
        for (const std::string& literal : tuple.literals)
          values.push_back(
              literal == PartitionTuple::kMaxValue ? nullptr : &parse_expression(literal, arena));
        tuple = evaluate_tuple(values, /*is_stored=*/true);
      }
    }
    if (partitioning_.function.method == Method::kRange) validate_ranges();
    if (partitioning_.function.method == Method::kList) validate_lists();
  }

 private:
  void define_partitions(const Change& change) {
    partitioning_ = {make_partition_function(context_, change.function),
                     make_partition_function(context_, change.subfunction)};
    if (change.subfunction.method != Method::kNone) {
      if (partitioning_.function.is_hashed())
        throw_error(ErrorNumber::kSubpartitionOfHash,
                    "Only RANGE and LIST partitions can have subpartitions");
      const std::size_t listed_count =
          change.definitions.empty() ? 0 : change.definitions.front().subpartition_names.size();
      require_leaf_count(subpartition_count_ = change.subfunction.count.value_or(
                             std::max<std::size_t>(listed_count, 1)));
    }
    input_types_ = validate_partition_function(context_, partitioning_.function, definition_);
    if (change.definitions.empty())
      return add_numbered_partitions(change.function.count.value_or(1));
    if (change.function.count.value_or(change.definitions.size()) != change.definitions.size())
      throw_count_mismatch("partitions");
    partitions_ = make_partitions(change.definitions);
  }

  void add_numbered_partitions(std::uint32_t count) {
    if (!partitioning_.function.is_hashed())
      throw_error(ErrorNumber::kPartitionsMustBeDefined,
                  "For RANGE and LIST partitions each partition must be defined");
    require_leaf_count(partitions_.size() + count);
    for (; count > 0; --count) partitions_.push_back({fmt::format("p{}", partitions_.size())});
  }

  std::vector<Partition> make_partitions(ast::List<ast::PartitionDefinition> definitions) {
    require_leaf_count(definitions.size() * std::max<std::size_t>(subpartition_count_, 1));
    partitioning_.lists_partitions = true;
    std::vector<Partition> partitions;
    for (const ast::PartitionDefinition& syntax : definitions)
      partitions.push_back(make_partition(syntax));
    return partitions;
  }

  Partition make_partition(const ast::PartitionDefinition& syntax) {
    const Method method = partitioning_.function.method;
    if (syntax.values_method != (partitioning_.function.is_hashed() ? Method::kNone : method)) {
      throw_error(syntax.values_method == Method::kNone ? ErrorNumber::kPartitionNeedsValues
                                                        : ErrorNumber::kPartitionWrongValues,
                  "The VALUES clause of partition '{}' is missing or does not suit {} partitioning",
                  syntax.name, kPartitionMethodNames[static_cast<std::size_t>(method)]);
    }
    validate_comment(syntax.comment, syntax.name, kMaxCommentLength);
    Partition partition{std::string(syntax.name), std::string(syntax.comment)};
    for (const ast::ExpressionList values : syntax.tuples)
      partition.tuples.push_back(evaluate_tuple(values, /*is_stored=*/false));
    if (!partitioning_.function.expression.empty()) {
      std::stable_partition(
          partition.tuples.begin(), partition.tuples.end(),
          [](const PartitionTuple& tuple) { return tuple.key.front() == kNullKey; });
    }
    if (!syntax.subpartition_names.empty() &&
        syntax.subpartition_names.size() != subpartition_count_)
      throw_count_mismatch("subpartitions");
    partitioning_.lists_subpartitions |= !syntax.subpartition_names.empty();
    for (std::size_t index = 0; index < subpartition_count_; ++index) {
      partition.subpartition_names.push_back(syntax.subpartition_names.empty()
                                                 ? fmt::format("{}sp{}", syntax.name, index)
                                                 : std::string(syntax.subpartition_names[index]));
    }
    return partition;
  }

  PartitionTuple evaluate_tuple(ast::ExpressionList values, bool is_stored) {
    context_.get_timer().check_interrupt();
    return evaluate_partition_tuple(context_, partitioning_.function, input_types_, values,
                                    is_stored);
  }

  void add_partitions(const Change& change) {
    if (change.function.count == 0U)
      throw_error(ErrorNumber::kNoPartitionAdded, "At least one partition must be added");
    if (change.function.count) return add_numbered_partitions(*change.function.count);
    for (const ast::PartitionDefinition& syntax : change.definitions) {
      if (partitioning_.find_partition(syntax.name)) {
        return context_.report_failure(change.is_conditional, ErrorNumber::kDuplicatePartitionName,
                                       fmt::format("Duplicate partition name {}", syntax.name));
      }
    }
    std::ranges::move(make_partitions(change.definitions), std::back_inserter(partitions_));
  }

  // The indexes of the partitions that `change` names.
  std::set<std::size_t> find_partitions(const Change& change) {
    std::set<std::size_t> indexes;
    for (const std::string_view name : change.names) {
      context_.get_timer().check_interrupt();
      const std::optional<std::size_t> index = partitioning_.find_partition(name);
      if (!index || !indexes.insert(*index).second)
        context_.report_failure(change.is_conditional, ErrorNumber::kWrongPartitionList,
                                fmt::format("Wrong partition name or partition list: '{}'", name));
    }
    return indexes;
  }

  void drop_partitions(const Change& change) {
    if (partitioning_.function.is_hashed())
      throw_error(ErrorNumber::kOnlyForRangeOrList,
                  "DROP PARTITION can only be used on RANGE/LIST partitions");
    if (!change.is_conditional && change.names.size() >= partitions_.size())
      throw_last_partition_removed();
    const std::set<std::size_t> indexes = find_partitions(change);
    if (indexes.size() == partitions_.size()) throw_last_partition_removed();
    for (auto index = indexes.rbegin(); index != indexes.rend(); ++index)
      partitions_.erase(partitions_.begin() + static_cast<std::ptrdiff_t>(*index));
  }

  void coalesce_partitions(std::uint32_t count) {
    if (!partitioning_.function.is_hashed())
      throw_error(ErrorNumber::kCoalesceNeedsHash,
                  "COALESCE PARTITION can only be used on HASH/KEY partitions");
    if (count == 0)
      throw_error(ErrorNumber::kNoPartitionCoalesced, "At least one partition must be coalesced");
    if (count >= partitions_.size()) throw_last_partition_removed();
    partitions_.resize(partitions_.size() - count);
  }

  bool reorganize_partitions(const Change& change) {
    const Method method = partitioning_.function.method;
    if (partitioning_.function.is_hashed() && change.names.size() != change.definitions.size()) {
      throw_error(ErrorNumber::kReorganizeChangesHashCount,
                  "REORGANIZE PARTITION cannot change the number of HASH or KEY partitions");
    }
    const std::set<std::size_t> indexes = find_partitions(change);
    const std::size_t first_index = *indexes.begin();
    const std::size_t end_index = *indexes.rbegin() + 1;
    if (end_index - first_index != indexes.size())
      throw_error(ErrorNumber::kPartitionsNotConsecutive,
                  "When reorganizing a set of partitions they must be in consecutive order");
    const std::vector<Partition> replacements = make_partitions(change.definitions);
    if (method == Method::kRange) {
      const int order = replacements.back().tuples.front().key.compare(
          partitions_[end_index - 1].tuples.front().key);
      if (order < 0 || (order > 0 && end_index != partitions_.size())) {
        throw_error(ErrorNumber::kReorganizeChangesRange,
                    "Reorganize of range partitions cannot change total ranges except for last "
                    "partition where it can extend the range");
      }
    }
    const auto first = partitions_.begin() + static_cast<std::ptrdiff_t>(first_index);
    partitions_.insert(partitions_.erase(first, first + std::ssize(indexes)), replacements.begin(),
                       replacements.end());
    return method == Method::kList && !partitioning_.is_total();
  }

  void validate_ranges() const {
    for (std::size_t index = 1; index < partitions_.size(); ++index) {
      const PartitionTuple& previous = partitions_[index - 1].tuples.front();
      if (!partitioning_.function.expression.empty() &&
          previous.literals.front() == PartitionTuple::kMaxValue) {
        throw_error(ErrorNumber::kPartitionMaxValueNotLast,
                    "MAXVALUE can only be used in last partition definition");
      }
      if (previous.key >= partitions_[index].tuples.front().key) {
        throw_error(ErrorNumber::kPartitionRangeNotIncreasing,
                    "VALUES LESS THAN value must be strictly increasing for each partition");
      }
    }
  }

  void validate_lists() const {
    if (std::ranges::count_if(
            partitions_, [](const Partition& partition) { return partition.tuples.empty(); }) > 1) {
      throw_error(ErrorNumber::kSecondDefaultPartition, "Only one DEFAULT partition allowed");
    }
    std::set<std::string_view> keys;
    for (const Partition& partition : partitions_) {
      for (const PartitionTuple& tuple : partition.tuples) {
        if (!keys.insert(tuple.key).second)
          throw_error(ErrorNumber::kPartitionValueRepeated,
                      "Multiple definition of same constant in list partitioning");
      }
    }
  }

  SessionContext& context_;
  TableDefinition& definition_;
  Partitioning& partitioning_;
  std::vector<Partition>& partitions_;
  std::vector<Type> input_types_;
  std::size_t subpartition_count_ = 0;
};

}  // namespace

bool update_partitioning(SessionContext& context, TableDefinition& definition,
                         const ast::PartitionChange* change) {
  PartitionEditor editor(context, definition);
  const bool may_exclude_rows = change != nullptr && editor.apply_change(*change);
  if (definition.partitioning.is_partitioned()) editor.validate_partitions();
  return may_exclude_rows;
}

void require_partitioned(const TableDefinition& definition) {
  if (!definition.partitioning.is_partitioned())
    throw_error(ErrorNumber::kTableNotPartitioned,
                "Partition management on a not partitioned table is not possible");
}

}  // namespace tenantdb::sql
