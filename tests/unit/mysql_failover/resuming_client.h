#pragma once

#include "mysql/context.h"
#include "mysql/gateway/replay_journal.h"
#include "mysql/owner/request_runner.h"
#include "unit/mysql_failover/faulty_account.h"

namespace tenantdb::mysql {

struct ClientReply {
  bool is_closed = false;
  std::uint16_t error_code = 0;
  std::string packets;  // Empty after an error.

  bool operator==(const ClientReply&) const = default;
};

// Keeps a session's state and resumes it on the current owner, as a gateway does, with no network.
class ResumingClient final : private ReplyChannel, private sql::SessionHost {
 public:
  ResumingClient(FaultyAccount& account, std::uint64_t id);

  ClientReply execute(std::string_view text);
  void close_session();
  // The running attempt's reply does not arrive, apart from the rows that have been flushed.
  void lose_reply() { is_reply_lost_ = true; }
  // Ends the running attempt as its replacement on the same owner would.
  void cancel_attempt() { session_->cancel_all_statements(); }

 private:
  Response finish_call(std::size_t executed_text_bytes);
  Response execute_statement(Request request);
  Result<void> resume_session(bool is_outcome_unknown);
  Response run_attempt(const Request& request);
  void record_response(const Request& request, Response response);

  Result<void> flush() override;
  Result<void> claim_login_name(std::string_view) override { return {}; }
  Result<void> release_login_name(std::string_view) override { return {}; }
  std::vector<sql::ProcessInfo> list_processes() override { return {}; }
  Result<void> kill_connection(const sql::KillRequest&, absl::FunctionRef<bool()>) override {
    return Error{ErrorCode::kNotFound, "there is no process list"};
  }
  sql::StatementId get_statement_id() const override {
    return {header_.identity.session_id, statement_count_};
  }

  FaultyAccount& account_;
  const sql::SqlOptions options_;
  const SessionHeader header_;
  Counters counters_{account_.get_runtime()};
  BufferBudget journal_budget_{ReplayJournal::kMaxBytes};
  ReplayJournal journal_{journal_budget_, {}};
  SessionState state_;
  Sequence known_sequence_{};
  std::uint64_t statement_count_ = 0;
  std::shared_ptr<txn::TransactionManager> owner_;
  std::unique_ptr<sql::Session> session_;
  std::optional<RequestRunner> runner_;
  std::vector<std::string> traces_;
  bool is_reply_lost_ = false;
  std::string received_packets_;
  std::string received_trace_;
  PacketWriter::Mark received_mark_{};
};

}  // namespace tenantdb::mysql
