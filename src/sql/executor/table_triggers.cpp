#include "sql/executor/table_triggers.h"

#include "sql/executor/execution.h"

namespace tenantdb::sql {

bool TableTriggers::has_triggers(TriggerTiming timing, TriggerEvent event) const {
  for (std::size_t index = 0; index < callers_.size(); ++index) {
    if (is_selected(index, timing, event)) return true;
  }
  return false;
}

void TableTriggers::run_triggers(TriggerTiming timing, TriggerEvent event, TriggerRows& rows) {
  for (std::size_t index = 0; index < callers_.size(); ++index) {
    if (is_selected(index, timing, event)) get_caller(index).call_trigger(rows);
  }
}

bool TableTriggers::reads_generated_columns(TriggerTiming timing, TriggerEvent event) {
  for (std::size_t index = 0; index < callers_.size(); ++index) {
    if (is_selected(index, timing, event) && get_caller(index).reads_generated_columns()) {
      return true;
    }
  }
  return false;
}

TriggerCaller& TableTriggers::get_caller(std::size_t index) {
  if (!callers_[index]) {
    callers_[index] =
        execution_.statement().programs->open_trigger(table_, table_.triggers[index], execution_);
  }
  return *callers_[index];
}

}  // namespace tenantdb::sql
