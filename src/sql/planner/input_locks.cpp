#include "sql/planner/input_locks.h"

#include <algorithm>

namespace tenantdb::sql {

bool is_single_table_update(const Plan& plan) {
  const auto* modify = std::get_if<ModifyPlan>(&plan.body);
  if (modify == nullptr || modify->is_delete || modify->block->join.sources.size() != 1)
    return false;
  const std::string& name = plan.tables[modify->targets.front().target.table].name;
  return std::ranges::count(plan.tables, name, &TableReference::name) == 1;
}

void resolve_input_locks(Plan& plan) {
  const auto* insert = std::get_if<InsertPlan>(&plan.body);
  if (insert != nullptr ? insert->query != nullptr : is_single_table_update(plan)) return;
  for (TableReference& reference : plan.tables) {
    if (reference.lock == ReadLock::kWriteInput) reference.lock = ReadLock::kShared;
  }
}

}  // namespace tenantdb::sql
