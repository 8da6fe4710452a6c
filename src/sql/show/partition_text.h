#pragma once

#include <string>

#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// The PARTITION BY clause of SHOW CREATE TABLE, from its leading line break; empty without one.
std::string format_partitioning(const TableDefinition& definition);
// These three are the parts that information_schema.PARTITIONS has.
std::string format_partition_method(const PartitionFunction& function);
std::string format_partition_inputs(const PartitionFunction& function);
std::string format_partition_values(const Partition& partition, PartitionMethod method);

}  // namespace tenantdb::sql
