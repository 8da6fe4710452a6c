#include "mysql/owner/kill_table.h"

#include <algorithm>
#include <mutex>

namespace tenantdb::mysql {
namespace {

// From the kill, or from the last lookup of its session.
constexpr Duration kUncommittedKillLifetime = 10min;

}  // namespace

void KillTable::add_uncommitted_kill(AccountId account, const sql::KillTarget& target) {
  const std::lock_guard guard(mutex_);
  const TimePoint now = runtime_.now();
  if (now >= next_expiry_time_) {
    next_expiry_time_ = now + kUncommittedKillLifetime / 10;
    std::erase_if(uncommitted_kills_,
                  [now](const auto& entry) { return entry.second.expiry_time <= now; });
  }
  UncommittedKill& kill = uncommitted_kills_[{account, target.session_id}];
  kill.ends_session |= !target.statement_number;
  kill.statement_number = std::max(kill.statement_number, target.statement_number);
  kill.expiry_time = now + kUncommittedKillLifetime;
  has_uncommitted_kills_ = true;
}

Result<KillOrder> KillTable::find_order(AccountId account, txn::TransactionManager& transactions,
                                        const sql::KillSubject& subject) {
  TDB_ASSIGN(const KillOrder order, sql::find_revocation(transactions, subject));
  return has_uncommitted_kills_ ? std::max(order, find_uncommitted_order(account, subject)) : order;
}

KillOrder KillTable::find_uncommitted_order(AccountId account, const sql::KillSubject& subject) {
  const std::lock_guard guard(mutex_);
  const auto entry = uncommitted_kills_.find({account, subject.session_id});
  if (entry == uncommitted_kills_.end()) {
    return KillOrder::kNone;
  }
  UncommittedKill& kill = entry->second;
  kill.expiry_time = runtime_.now() + kUncommittedKillLifetime;
  if (kill.ends_session) {
    return KillOrder::kConnection;
  }
  return kill.statement_number == subject.statement_number ? KillOrder::kQuery : KillOrder::kNone;
}

}  // namespace tenantdb::mysql
