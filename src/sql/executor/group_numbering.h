#pragma once

#include "sql/executor/row_editor.h"

namespace tenantdb::sql {

// Returns the largest auto-increment value in the group of the editor's row, or 0, and keeps other
// transactions from numbering that group. `index` is TableDefinition::find_numbering_index().
std::uint64_t lock_group_maximum(RowEditor& editor, std::uint32_t index, Execution& execution);

}  // namespace tenantdb::sql
