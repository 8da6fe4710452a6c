#include "sql/binder/partitions.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <bit>

#include "sql/expression/call.h"
#include "sql/types/encoding.h"
#include "sql/types/numeric.h"
#include "sql/types/weight_table.h"

namespace tenantdb::sql {
namespace {

// The size of the value in MariaDB's rows, if its hash is reproduced; otherwise 0.
std::size_t get_hashed_bytes(const Type& type) {
  if (type.id == TypeId::kDate) return 3;
  return type.is_integer()
             ? std::bit_width(static_cast<std::uint64_t>(get_integer_range(type).maximum)) / 8 +
                   (type.is_unsigned ? 0 : 1)
             : 0;
}

// MariaDB hashes the bytes of an integer as text in latin1_swedish_ci.
void convert_to_latin1_weights(std::string& bytes) {
  const WeightTable& weights = *get_default_collation(Charset::kLatin1).weights;
  for (char& byte : bytes)
    byte = static_cast<char>(weights.get_weights(static_cast<std::uint8_t>(byte)).last_weight);
  bytes.erase(bytes.find_last_not_of(' ') + 1);
}

// MariaDB's hash of the columns of PARTITION BY KEY.
class KeyHash {
 public:
  void add_value(Value value, const ExpressionType& type) {
    if (value.is_null()) {
      hash_ ^= hash_ << 1 | 1;
      return;
    }
    std::string bytes;
    if (const std::size_t byte_count = get_hashed_bytes(type)) {
      auto bits = static_cast<std::uint64_t>(value.as_wide_integer());
      if (type.id == TypeId::kDate) {
        const CivilTime date = unpack_datetime(value.as_integer());
        bits = date.year << 9 | date.month << 5 | date.day;
      }
      for (; bytes.size() < byte_count; bits >>= 8) bytes += static_cast<char>(bits);
      if (type.id != TypeId::kDate) convert_to_latin1_weights(bytes);
    } else {
      append_key(bytes, value, type);
    }
    for (const char byte : bytes) {
      hash_ ^= ((hash_ & 63) + multiplier_) * static_cast<std::uint8_t>(byte) + (hash_ << 8);
      multiplier_ += 3;
    }
  }

  std::int64_t get_result() const { return static_cast<std::uint32_t>(hash_); }

 private:
  std::uint64_t hash_ = 1;
  std::uint64_t multiplier_ = 4;
};

// Computes the leaf from a function's arguments: the inputs of the table's partition function, and
// then those of its subpartition function.
class PartitionRouter {
 public:
  PartitionRouter(TableDefinitionPtr definition, std::size_t input_count)
      : definition_(std::move(definition)),
        partitioning_(definition_->partitioning),
        input_count_(input_count) {
    if (partitioning_.function.method != PartitionMethod::kList) return;
    for (std::size_t index = 0; index < partitioning_.partitions.size(); ++index) {
      const std::vector<PartitionTuple>& tuples = partitioning_.partitions[index].tuples;
      if (tuples.empty()) default_partition_ = index;
      for (const PartitionTuple& tuple : tuples) partitions_by_key_.emplace(tuple.key, index);
    }
  }

  Value find_leaf(const Arguments& arguments) const {
    const std::optional<std::size_t> partition = find_partition(arguments);
    if (!partition) return {};
    const std::size_t leaf_count = partitioning_.count_leaves_per_partition();
    const std::size_t subpartition = leaf_count == 1
                                         ? 0
                                         : hash_inputs(partitioning_.subfunction, arguments,
                                                       input_count_, arguments.size(), leaf_count);
    return Value::from_unsigned(*partition * leaf_count + subpartition);
  }

 private:
  static std::size_t hash_inputs(const PartitionFunction& function, const Arguments& arguments,
                                 std::size_t first, std::size_t end, std::size_t bucket_count) {
    std::int64_t number = INT64_MIN;  // For NULL.
    if (function.method == PartitionMethod::kKey) {
      KeyHash hash;
      for (std::size_t index = first; index < end; ++index)
        hash.add_value(arguments.values[index], arguments.get_type(index));
      number = hash.get_result();
    } else if (!arguments.is_null(first)) {
      number = static_cast<std::int64_t>(arguments.get_bits(first));
    }
    if (!function.is_linear) return std::abs(number % static_cast<std::int64_t>(bucket_count));
    const std::size_t mask = std::bit_ceil(bucket_count) - 1;
    const std::size_t bucket = static_cast<std::size_t>(number) & mask;
    return bucket < bucket_count ? bucket : bucket & (mask >> 1);
  }

  std::optional<std::size_t> find_partition(const Arguments& arguments) const {
    const PartitionFunction& function = partitioning_.function;
    const std::vector<Partition>& partitions = partitioning_.partitions;
    if (function.is_hashed())
      return hash_inputs(function, arguments, 0, input_count_, partitions.size());
    std::string key;
    for (std::size_t index = 0; index < input_count_; ++index)
      append_key(key, arguments.values[index], arguments.get_type(index));
    if (function.method == PartitionMethod::kList) {
      const auto entry = partitions_by_key_.find(key);
      return entry != partitions_by_key_.end() ? entry->second : default_partition_;
    }
    const auto partition = std::ranges::partition_point(
        partitions, [&](const Partition& other) { return other.tuples.front().key <= key; });
    return partition != partitions.end()
               ? std::optional<std::size_t>(partition - partitions.begin())
               : std::nullopt;
  }

  const TableDefinitionPtr definition_;
  const Partitioning& partitioning_;
  const std::size_t input_count_;
  absl::flat_hash_map<std::string_view, std::size_t> partitions_by_key_;
  std::optional<std::size_t> default_partition_;
};

}  // namespace

std::vector<std::uint32_t> list_partition_columns(const PartitionFunction& function,
                                                  const TableDefinition& definition) {
  std::vector<std::uint32_t> columns;
  for (const std::string& name : function.columns) {
    const std::optional<std::uint32_t> column = definition.find_column(name);
    if (!column)
      throw_error(ErrorNumber::kPartitionColumnMissing,
                  "Field '{}' of the partition function is not in the table", name);
    columns.push_back(*column);
  }
  if (function.method == PartitionMethod::kKey && columns.empty()) {
    if (!definition.has_clustered_index())
      throw_error(ErrorNumber::kPartitionColumnMissing, "PARTITION BY KEY () needs a primary key");
    for (const KeyPart& part : definition.indexes.front().parts)
      columns.push_back(part.column_index);
  }
  return columns;
}

bool has_known_partition_hash(const TableDefinition& definition) {
  const auto is_known = [&](const PartitionFunction& function) {
    return function.method != PartitionMethod::kKey ||
           std::ranges::all_of(list_partition_columns(function, definition),
                               [&](std::uint32_t column) {
                                 return get_hashed_bytes(definition.columns[column].type) != 0;
                               });
  };
  return is_known(definition.partitioning.function) &&
         is_known(definition.partitioning.subfunction);
}

ExpressionPtr make_partition_leaf(const TableDefinitionPtr& definition,
                                  std::span<const NamedColumn> columns,
                                  absl::FunctionRef<ExpressionPtr(const std::string&)> bind_text) {
  ExpressionList inputs;
  const auto add_inputs = [&](const PartitionFunction& function) {
    if (!function.expression.empty()) inputs.push_back(bind_text(function.expression));
    for (const std::uint32_t column : list_partition_columns(function, *definition))
      inputs.push_back(columns[column].expression);
  };
  add_inputs(definition->partitioning.function);
  const auto router = std::make_shared<const PartitionRouter>(definition, inputs.size());
  add_inputs(definition->partitioning.subfunction);
  const auto find_leaf = [router](const Arguments& arguments) {
    // A function of an invalid date is NULL, which is not the statement's concern.
    Diagnostics ignored_warnings;
    const ScopedValue diagnostics(arguments.context.diagnostics, &ignored_warnings);
    const ScopedValue strictness(arguments.context.are_warnings_errors, false);
    const ScopedValue mode(arguments.context.sql_mode.flags, SqlMode::kAllowInvalidDates);
    for (std::size_t index = 0; index < arguments.size(); ++index)
      arguments.evaluate_argument(index);
    return router->find_leaf(arguments);
  };
  return make_function(make_nullable(get_integer_result(4, true)), std::move(inputs), find_leaf,
                       {.accepts_null = true, .is_lazy = true});
}

std::vector<bool> select_partitions(const TableDefinition& definition,
                                    ast::List<std::string_view> names) {
  const Partitioning& partitioning = definition.partitioning;
  if (!partitioning.is_partitioned())
    throw_error(ErrorNumber::kPartitionClauseWithoutPartitions,
                "PARTITION () clause on non partitioned table");
  std::vector<bool> leaves;
  InterruptPoller poller;
  for (const std::string_view name : names) {
    poller.poll_tick();
    if (!partitioning.select_leaves(name, leaves))
      throw_error(ErrorNumber::kUnknownPartition, "Unknown partition '{}' in table '{}'", name,
                  definition.name);
  }
  const auto is_whole_partition = [&](std::string_view name) {
    return partitioning.find_partition(name).has_value();
  };
  if ((partitioning.function.is_hashed() || !std::ranges::all_of(names, is_whole_partition)) &&
      !has_known_partition_hash(definition)) {
    throw_not_supported(
        "the selection of a partition BY KEY on other columns than integers and dates");
  }
  return leaves;
}

ExpressionPtr make_partition_filter(ExpressionPtr leaf, std::vector<bool> selected_leaves) {
  return make_function(
      get_boolean_result(), {std::move(leaf)},
      [leaves = std::move(selected_leaves)](const Arguments& arguments) {
        return Value::from_boolean(!arguments.is_null(0) && leaves[arguments.get_bits(0)]);
      },
      {.accepts_null = true});
}

}  // namespace tenantdb::sql
