#pragma once

#include <string>
#include <vector>

#include "sql/executor/statement_context.h"
#include "sql/inspect/table_check.h"

namespace tenantdb::sql {

struct TableDefect {
  std::string message;
  bool is_repairable = false;  // By rebuild_table().
};

// Compares each row with the table's generated columns and checks. Returns one defect for each
// column or check that has wrong rows. Throws SqlError.
std::vector<TableDefect> find_row_defects(const Table& table, SpaceScanner scan,
                                          const StatementContext& context);

}  // namespace tenantdb::sql
