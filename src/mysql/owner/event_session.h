#pragma once

#include <atomic>
#include <memory>
#include <string>

#include "base/sync.h"
#include "mysql/owner/account_host.h"
#include "mysql/session_activity.h"
#include "sql/programs/event_runner.h"

namespace tenantdb::mysql {

// One run of an event on this server. As a client's session does, it counts against its account's
// resources, is in the process list, and obeys KILL.
class EventSession final : private RegisteredSession {
 public:
  EventSession(Context& context, AccountId account_id, std::string account_name,
               sql::PendingEvent event)
      : context_(context),
        account_id_(account_id),
        account_name_(std::move(account_name)),
        event_(std::move(event)) {}

  // After an error, the run is unfinished. An error of the event itself is logged, and finishes it.
  Result<void> run_event(const std::shared_ptr<txn::TransactionManager>& transactions);
  // Ends the run here, and leaves it to be continued. Thread-safe.
  void interrupt_run();

 private:
  Result<void> run_requests(sql::EventRunner& runner, sql::Session& session);
  void set_session(sql::Session* session);

  sql::ProcessInfo get_process_info() const override;
  std::uint64_t get_connection_id() const override { return identity_.connection_id; }
  std::uint64_t get_backend_number() const override { return backend_number_; }
  void cancel_statement() override;
  void close_connection() override { cancel_statement(); }

  Context& context_;
  const AccountId account_id_;
  const std::string account_name_;
  const sql::PendingEvent event_;
  const std::uint64_t backend_number_ = ++context_.last_backend_number;
  sql::SessionIdentity identity_;
  SessionActivity activity_{context_.runtime.now()};
  std::atomic<bool> is_cancelled_ = false;
  std::atomic<bool> is_interrupted_ = false;
  SpinLock lock_;
  sql::Session* session_ TDB_GUARDED_BY(lock_) = nullptr;
};

}  // namespace tenantdb::mysql
