#pragma once

#include "sql/catalog/definitions.h"

namespace tenantdb::sql {

// The memory that a cache keeps in use by referring to `definition`.
std::int64_t estimate_definition_bytes(const TableDefinition& definition);

}  // namespace tenantdb::sql
