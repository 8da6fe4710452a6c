#include "sql/planner/input_locks.h"

namespace tenantdb::sql {

bool is_single_table_update(const Plan& plan) {
  const auto* modify = std::get_if<ModifyPlan>(&plan.body);
  return modify != nullptr && !modify->is_delete && modify->has_sequential_assignments;
}

void resolve_input_locks(Plan& plan) {
  const auto* insert = std::get_if<InsertPlan>(&plan.body);
  if (insert != nullptr ? insert->query != nullptr : is_single_table_update(plan)) return;
  for (TableReference& reference : plan.tables) {
    if (reference.lock == ReadLock::kWriteInput) reference.lock = ReadLock::kShared;
  }
}

}  // namespace tenantdb::sql
