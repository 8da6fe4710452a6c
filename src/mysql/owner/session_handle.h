#pragma once

#include <atomic>
#include <functional>
#include <memory>

#include "base/sync.h"
#include "mysql/backend.h"
#include "mysql/owner/session_registry.h"
#include "mysql/session_activity.h"
#include "net/network.h"

namespace tenantdb::mysql {

// What other tasks can see of a HostedSession and do to it: its row of the process list, and the
// signals of KILL. Thread-safe.
class SessionHandle final : public RegisteredSession {
 public:
  // `local_client` is null for a forwarded session. It and `header` must outlive the handle.
  SessionHandle(Runtime& runtime, const SessionHeader& header,
                std::function<void()> close_connection, const net::Stream* local_client)
      : runtime_(runtime),
        identity_(header.identity),
        backend_number_(header.backend_number),
        is_event_(header.is_event),
        close_connection_(std::move(close_connection)),
        local_client_(local_client) {}

  SessionActivity& get_activity() { return activity_; }
  // Signals reach `session`, which may be null, until the next call.
  void attach_session(sql::Session* session);
  // KILL QUERY spares the statements that a resumption replays.
  void set_resuming(bool is_resuming) { is_resuming_ = is_resuming; }
  void start_request(std::uint64_t statement_number);
  // See sql::SessionHost.
  bool is_statement_killed() const;
  // See defer_error(). Returns whether the statement's error may be sent.
  bool wait_for_kill_commit(std::uint64_t statement_number);
  bool retains_transactions() const { return retains_transactions_; }

  sql::ProcessInfo get_process_info() const override {
    return activity_.get_process_info(identity_, runtime_.now());
  }
  std::uint64_t get_connection_id() const override { return identity_.connection_id; }
  std::uint64_t get_backend_number() const override { return backend_number_; }
  void cancel_statement(std::uint64_t statement_number) override;
  void defer_error(std::uint64_t statement_number, std::shared_ptr<KillCommit> commit) override;
  void close_connection() override;
  bool is_connection_closed() const override { return is_connection_closed_; }
  bool is_forwarded() const override { return local_client_ == nullptr; }
  bool is_event() const override { return is_event_; }
  bool is_waiting_without_client() const override;
  void retain_transactions() override { retains_transactions_ = true; }

 private:
  Runtime& runtime_;
  const sql::SessionIdentity& identity_;
  const std::uint64_t backend_number_;
  const bool is_event_;
  const std::function<void()> close_connection_;
  const net::Stream* const local_client_;
  SessionActivity activity_{runtime_.now()};
  std::atomic<std::uint64_t> killed_statement_number_ = 0;
  std::atomic<bool> is_resuming_ = false;
  std::atomic<bool> is_connection_closed_ = false;
  std::atomic<bool> retains_transactions_ = false;
  mutable SpinLock lock_;  // Also keeps a cancellation from reaching the next request.
  sql::Session* session_ TDB_GUARDED_BY(lock_) = nullptr;
  std::shared_ptr<KillCommit> kill_commit_ TDB_GUARDED_BY(lock_);
  std::uint64_t deferred_statement_number_ TDB_GUARDED_BY(lock_) = 0;
};

}  // namespace tenantdb::mysql
