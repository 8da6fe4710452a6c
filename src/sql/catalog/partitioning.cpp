#include "sql/catalog/partitioning.h"

#include <algorithm>

#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

std::size_t Partitioning::count_leaves_per_partition() const {
  return std::max<std::size_t>(partitions.front().subpartition_names.size(), 1);
}

std::optional<std::size_t> Partitioning::find_partition(std::string_view name) const {
  for (std::size_t index = 0; index < partitions.size(); ++index) {
    if (are_names_equal(partitions[index].name, name)) return index;
  }
  return std::nullopt;
}

bool Partitioning::select_leaves(std::string_view name, std::vector<bool>& leaves) const {
  const std::size_t leaf_count = count_leaves_per_partition();
  leaves.resize(partitions.size() * leaf_count);
  bool is_found = false;
  for (std::size_t leaf = 0; leaf < leaves.size(); ++leaf) {
    const Partition& partition = partitions[leaf / leaf_count];
    if (are_names_equal(partition.name, name) ||
        (!partition.subpartition_names.empty() &&
         are_names_equal(partition.subpartition_names[leaf % leaf_count], name))) {
      is_found = leaves[leaf] = true;
    }
  }
  return is_found;
}

bool Partitioning::is_total() const {
  return std::ranges::any_of(partitions, [](const Partition& partition) {
    return partition.tuples.empty() ||
           partition.tuples.front().literals.front() == PartitionTuple::kMaxValue;
  });
}

}  // namespace tenantdb::sql
