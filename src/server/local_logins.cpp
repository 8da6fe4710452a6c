#include "server/local_logins.h"

#include "base/task_group.h"
#include "cluster/directory/copy_label.h"
#include "sql/inspect.h"

namespace tenantdb::server {
namespace {

constexpr Duration kMaxAge = 1s;
constexpr std::size_t kMaxParallelReads = 16;

}  // namespace

Result<std::vector<std::string>> list_logins(txn::Account& copy) {
  TDB_ASSIGN(const engine::Snapshot snapshot, copy.get_snapshot());
  return sql::list_login_names(snapshot);
}

std::optional<AccountId> LocalLogins::find_account(const std::string& login) {
  const std::lock_guard guard(mutex_);
  if (runtime_.now() >= expiry_time_) {
    read_changed_copies();
    expiry_time_ = runtime_.now() + kMaxAge;
  }
  const auto entry = accounts_by_login_.find(login);
  return entry == accounts_by_login_.end() ? std::nullopt : std::optional(entry->second);
}

void LocalLogins::read_changed_copies() {
  const std::vector<std::shared_ptr<txn::Account>> stored_copies = store_.list_copies();
  auto previous_copies = std::exchange(copies_, {});
  for (const auto& copy : stored_copies) {
    copies_[copy->get_key()] = std::move(previous_copies[copy->get_key()]);
  }
  run_in_parallel(runtime_, stored_copies.size(), kMaxParallelReads,
                  [&](std::size_t index) TDB_REQUIRES(mutex_) {
                    txn::Account& copy = *stored_copies[index];
                    CopyLogins& logins = copies_.at(copy.get_key());
                    const Sequence sequence = copy.get_progress().applied;
                    if (logins.sequence != sequence && !copy.is_awaiting_snapshot()) {
                      if (auto names = list_logins(copy); names.ok()) {
                        logins = {sequence, std::move(*names)};
                      }
                    }
                  });
  accounts_by_login_.clear();
  for (const auto& copy : stored_copies) {
    if (const auto record = cluster::get_label(*copy).record; record && record->drop) {
      continue;
    }
    for (const std::string& name : copies_.at(copy->get_key()).names) {
      // A retired copy may still have a login that has since passed to another account.
      if (copy->is_owner() || !accounts_by_login_.contains(name)) {
        accounts_by_login_[name] = copy->get_key().account;
      }
    }
  }
}

}  // namespace tenantdb::server
