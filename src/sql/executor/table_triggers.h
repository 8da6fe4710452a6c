#pragma once

#include <memory>
#include <span>
#include <vector>

#include "sql/executor/program_host.h"

namespace tenantdb::sql {

// Runs the triggers of one table for one statement. Each is prepared at its first use.
class TableTriggers {
 public:
  TableTriggers(const Table& table, Execution& execution)
      : table_(table), execution_(execution), callers_(table.triggers.size()) {}

  bool has_triggers(TriggerTiming timing, TriggerEvent event) const;
  void run_triggers(TriggerTiming timing, TriggerEvent event, TriggerRows& rows);
  bool reads_generated_columns(TriggerTiming timing, TriggerEvent event);

 private:
  bool is_selected(std::size_t index, TriggerTiming timing, TriggerEvent event) const {
    return table_.triggers[index]->timing == timing && table_.triggers[index]->event == event;
  }
  TriggerCaller& get_caller(std::size_t index);

  const Table& table_;
  Execution& execution_;
  std::vector<std::unique_ptr<TriggerCaller>> callers_;
};

}  // namespace tenantdb::sql
