#pragma once

#include <memory>
#include <string_view>
#include <vector>

#include "sql/session.h"

namespace tenantdb::sql {

// A session that runs the program's own statements. No client can see or kill it, and it does not
// follow its account to another server.
class InternalSession final : private SessionHost, private ResultSink {
 public:
  using Row = std::vector<std::string>;

  InternalSession(Runtime& runtime, SqlOptions options,
                  std::shared_ptr<txn::TransactionManager> transactions, SessionIdentity identity);

  // Runs each statement of `text`, and returns the rows of the last, in which a value that is no
  // string is empty. An SQL error is kFailedPrecondition, and the loss of the account kNotOwner.
  Result<std::vector<Row>> execute(std::string_view text);
  // Makes the running statement and all later ones fail. Thread-safe.
  void cancel() { session_->cancel_all_statements(); }

 private:
  Result<void> claim_login_name(std::string_view /*name*/) override { return {}; }
  Result<void> release_login_name(std::string_view /*name*/) override { return {}; }
  std::vector<ProcessInfo> list_processes() override { return {}; }
  Result<void> kill_connection(const KillRequest& request,
                               absl::FunctionRef<bool()> is_interrupted) override;
  void send_columns(std::span<const ResultColumn> /*columns*/,
                    const ResultFormat& /*format*/) override {}
  void send_row(std::span<const Value> row) override;

  const SqlOptions options_;
  const std::unique_ptr<Session> session_;
  std::vector<Row> rows_;
};

}  // namespace tenantdb::sql
