#include "txn/transaction/parked_transactions.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::txn {

void ParkedTransactions::add_transactions(std::vector<Entry> entries) {
  if (entries.empty()) {
    return;
  }
  {
    const std::lock_guard guard(lock_);
    if (is_closed_) {
      return;
    }
    for (Entry& entry : entries) {
      Session& session = sessions_[entry.transaction->get_session_id()];
      session.deadline = entry.deadline;
      session.transactions.push_back(std::move(entry.transaction));
    }
  }
  tasks_.spawn(
      "resume_timeout", [this] { expire_sessions(); }, Placement::kCurrentLoop);
}

std::unique_ptr<LocalTransaction> ParkedTransactions::take_transaction(SessionId session_id,
                                                                       TransactionId id) {
  const std::lock_guard guard(lock_);
  const auto session = sessions_.find(session_id);
  if (session == sessions_.end()) {
    return nullptr;
  }
  auto& transactions = session->second.transactions;
  const auto entry = std::ranges::find(transactions, id, &LocalTransaction::get_id);
  if (entry == transactions.end()) {
    return nullptr;
  }
  std::unique_ptr<LocalTransaction> transaction = std::move(*entry);
  transactions.erase(entry);
  if (transactions.empty()) {
    sessions_.erase(session);
  }
  return transaction;
}

void ParkedTransactions::extend_deadlines(std::span<const SessionId> session_ids,
                                          TimePoint deadline) {
  const std::lock_guard guard(lock_);
  for (const SessionId session_id : session_ids) {
    if (const auto session = sessions_.find(session_id); session != sessions_.end()) {
      session->second.deadline = deadline;
    }
  }
}

void ParkedTransactions::roll_back_session(SessionId session_id) {
  std::unique_lock lock(lock_);
  const auto removed = sessions_.extract(session_id);
  lock.unlock();
}

void ParkedTransactions::visit_deadlines(absl::FunctionRef<void(DeadlineLookup)> function) const {
  const std::lock_guard guard(lock_);
  function([this](SessionId session_id) TDB_REQUIRES(lock_) {
    const auto session = sessions_.find(session_id);
    return session == sessions_.end() ? std::nullopt : std::optional(session->second.deadline);
  });
}

void ParkedTransactions::close() {
  std::unique_lock lock(lock_);
  is_closed_ = true;
  const auto removed = std::exchange(sessions_, {});
  lock.unlock();
  closed_.set();
  tasks_.join();
}

void ParkedTransactions::expire_sessions() {
  for (TimePoint next_time = TimePoint::min(); next_time != kNoDeadline;) {
    const bool is_closed = closed_.wait_until(std::exchange(next_time, kNoDeadline));
    const TimePoint now = runtime_.now();
    std::vector<Session> expired;
    {
      const std::lock_guard guard(lock_);
      for (auto session = sessions_.begin(); session != sessions_.end();) {
        if (is_closed || session->second.deadline <= now) {
          expired.push_back(std::move(session->second));
          session = sessions_.erase(session);
        } else {
          next_time = std::min(next_time, session->second.deadline);
          ++session;
        }
      }
    }
    if (!expired.empty() && !is_closed) {
      TDB_PROBE("txn.resume_timed_out");
      log_info("rolling back transactions that no session resumed: session_count={}",
               expired.size());
    }
  }
}

}  // namespace tenantdb::txn
