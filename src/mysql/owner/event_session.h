#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>

#include "base/sync.h"
#include "mysql/context.h"
#include "mysql/owner/session_handle.h"
#include "sql/programs/event_runner.h"

namespace tenantdb::mysql {

// One run of an event on this server. As a client's session does, it counts against its account's
// resources, is in the process list, and obeys KILL.
class EventSession {
 public:
  EventSession(Context& context, AccountId account_id, std::string account_name,
               std::shared_ptr<txn::TransactionManager> transactions, sql::PendingEvent event);

  // After an error, the run is unfinished. An error of the event itself is logged, and finishes it.
  Result<void> run_event();
  // Ends the run here, and leaves it to be continued. Thread-safe.
  void interrupt_run();
  bool is_starting() const { return runner_.is_starting(); }

 private:
  // These fail with kAborted if the run is over although it has not succeeded.
  Result<void> run_session();
  Result<void> run_requests(sql::Session& session);
  Result<void> check_admission();

  Context& context_;
  const std::shared_ptr<txn::TransactionManager> transactions_;
  const sql::PendingEvent event_;
  sql::EventRunner runner_;
  SessionHeader header_;
  SessionHandle handle_;
  std::atomic<bool> is_interrupted_ = false;
};

}  // namespace tenantdb::mysql
