#pragma once

#include "importer/source/schema.h"

namespace tenantdb::importer {

// SHOW CREATE TABLE writes '?' for each character of a default value or of an ENUM or SET member
// that utf8mb3 lacks, such as an emoji, and only six digits of a FLOAT. This puts the real values
// into `table.definition`.
Result<void> restore_literals(Connection& source, Table& table);

}  // namespace tenantdb::importer
