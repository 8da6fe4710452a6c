#include "sql/show/partition_text.h"

#include <fmt/format.h>

#include <algorithm>

#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

std::string format_function(const PartitionFunction& function) {
  const std::string_view method = kPartitionMethodNames[to_number(function.method)];
  return function.is_hashed() || function.columns.empty()
             ? fmt::format("{} ({})", format_partition_method(function),
                           format_partition_inputs(function))
             : fmt::format("{}  COLUMNS({})", method, format_partition_inputs(function));
}

std::string format_values_clause(const Partition& partition, const PartitionFunction& function) {
  if (function.is_hashed()) return "";
  if (partition.tuples.empty()) return " DEFAULT";
  const std::string values = format_partition_values(partition, function.method);
  if (function.method == PartitionMethod::kList) return fmt::format(" VALUES IN ({})", values);
  return " VALUES LESS THAN " + (values == PartitionTuple::kMaxValue && function.columns.empty()
                                     ? values
                                     : '(' + values + ')');
}

std::string format_partition(const Partition& partition, const TableDefinition& definition) {
  const std::string engine = fmt::format(" ENGINE = {}", get_engine_name(definition.engine));
  const std::string text =
      "PARTITION " + quote_identifier(partition.name) +
      format_values_clause(partition, definition.partitioning.function) +
      (partition.comment.empty() ? "" : " COMMENT = " + quote_string(partition.comment));
  if (!definition.partitioning.lists_subpartitions) return text + engine;
  std::vector<std::string> lines;
  for (const std::string& name : partition.subpartition_names)
    lines.push_back("SUBPARTITION " + quote_identifier(name) + engine);
  return fmt::format("{}\n ({})", text, fmt::join(lines, ",\n  "));
}

}  // namespace

std::string format_partitioning(const TableDefinition& definition) {
  const Partitioning& partitioning = definition.partitioning;
  if (!partitioning.is_partitioned()) return "";
  std::string text = "\n PARTITION BY " + format_function(partitioning.function);
  if (!partitioning.lists_partitions)
    return text + (partitioning.partitions.size() == 1
                       ? ""
                       : fmt::format("\nPARTITIONS {}", partitioning.partitions.size()));
  if (partitioning.subfunction.method != PartitionMethod::kNone) {
    text += "\nSUBPARTITION BY " + format_function(partitioning.subfunction);
    if (!partitioning.lists_subpartitions)
      text += fmt::format("\nSUBPARTITIONS {}", partitioning.count_leaves_per_partition());
  }
  std::vector<std::string> lines;
  for (const Partition& partition : partitioning.partitions)
    lines.push_back(format_partition(partition, definition));
  return fmt::format("{}\n({})", text, fmt::join(lines, ",\n "));
}

std::string format_partition_method(const PartitionFunction& function) {
  return fmt::format("{}{}{}", function.is_linear ? "LINEAR " : "",
                     kPartitionMethodNames[to_number(function.method)],
                     function.is_hashed() || function.columns.empty() ? "" : " COLUMNS");
}

std::string format_partition_inputs(const PartitionFunction& function) {
  std::vector<std::string> names;
  for (const std::string& column : function.columns) names.push_back(quote_identifier(column));
  return function.expression + fmt::to_string(fmt::join(names, ","));
}

std::string format_partition_values(const Partition& partition, PartitionMethod method) {
  std::vector<std::string> tuples;
  for (const PartitionTuple& tuple : partition.tuples) {
    const std::string text = fmt::to_string(fmt::join(tuple.literals, ","));
    tuples.push_back(
        method == PartitionMethod::kList && tuple.literals.size() > 1 ? '(' + text + ')' : text);
  }
  return tuples.empty() ? "DEFAULT" : fmt::to_string(fmt::join(tuples, ","));
}

}  // namespace tenantdb::sql
