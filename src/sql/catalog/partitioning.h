#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

// A partitioned table is stored as any other. Its partitioning only says to which partition a row
// belongs, so changing it moves no row.
namespace tenantdb::sql {

// The numeric values are part of the stored format.
enum class PartitionMethod : std::uint8_t { kNone, kRange, kList, kHash, kKey };
inline constexpr std::string_view kPartitionMethodNames[] = {"", "RANGE", "LIST", "HASH", "KEY"};

struct PartitionFunction {
  PartitionMethod method = PartitionMethod::kNone;
  bool is_linear = false;
  std::string expression;            // Empty for KEY, RANGE COLUMNS and LIST COLUMNS.
  std::vector<std::string> columns;  // For those. Empty in KEY (), which uses the clustered index.

  bool is_hashed() const { return method >= PartitionMethod::kHash; }
};

// The bound of a range, or one member of a list.
struct PartitionTuple {
  static constexpr std::string_view kMaxValue = "MAXVALUE";

  std::vector<std::string> literals;  // SQL text, or kMaxValue; one for each input of the function.
  std::string key;                    // Their append_key(), with the byte 0xFF for kMaxValue.
};

struct Partition {
  std::string name;
  std::string comment;
  std::vector<PartitionTuple> tuples;  // Empty for HASH, KEY and the DEFAULT of a list.
  std::vector<std::string> subpartition_names;
};

// The leaves are the subpartitions, or the partitions if there are none, numbered in order.
struct Partitioning {
  PartitionFunction function;
  PartitionFunction subfunction;
  std::vector<Partition> partitions;
  // Whether the definition lists them, or only gives their number.
  bool lists_partitions = false;
  bool lists_subpartitions = false;

  bool is_partitioned() const { return function.method != PartitionMethod::kNone; }
  std::size_t count_leaves_per_partition() const;
  std::optional<std::size_t> find_partition(std::string_view name) const;
  // Sets the elements of `leaves` that a partition or a subpartition covers. Returns false if
  // there is none of that name.
  bool select_leaves(std::string_view name, std::vector<bool>& leaves) const;
  // Whether every possible row has a partition.
  bool is_total() const;
};

}  // namespace tenantdb::sql
