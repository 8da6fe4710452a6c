#pragma once

#include <absl/functional/function_ref.h>

#include <future>
#include <string>
#include <vector>

#include "importer/destination/import_record.h"
#include "importer/options.h"
#include "importer/round.h"

// What an import and an export share around their rounds.
namespace tenantdb::importer {

struct TransferReport {
  ImportRecord record;
  CopyTotals totals;  // These cover only this run.
  std::vector<std::string> warnings;
};

// Whether a lost connection, a failover or concurrent DDL can have caused `error`.
bool is_transient(const Error& error);
// Repeats `run_attempt` after transient errors, until `timeout` has passed since `round_count` last
// changed.
Result<void> retry_attempts(absl::FunctionRef<Result<void>()> run_attempt, const int& round_count,
                            Duration timeout, ProgressListener& progress);
Error make_round_limit_error();

// Runs the results of format_event_change(), and skips the events that have been dropped.
Result<void> change_events(Connection& server, const std::vector<std::string>& statements);

// The operator's --on-switch command, which runs beside the last steps.
class SwitchCommand {
 public:
  SwitchCommand(std::string text, std::string account_name)
      : text_(std::move(text)), account_name_(std::move(account_name)) {}

  // Only the first call has an effect.
  void start_process();
  Result<void> wait_for_exit();

 private:
  const std::string text_;
  const std::string account_name_;
  std::shared_future<int> status_;
};

}  // namespace tenantdb::importer
