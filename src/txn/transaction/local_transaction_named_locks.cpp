// Connects a LocalTransaction's NamedLocks to the LockTable and the Gate.

#include "txn/transaction/local_transaction.h"

namespace tenantdb::txn {
namespace {

// Named locks are key locks in a space that holds no data.
constexpr Space kNamedLockSpace{kTemporaryDatabase, kCatalogSpace};

}  // namespace

Result<void> LocalTransaction::acquire_named_lock(std::string_view name, std::uint64_t holder_tag,
                                                  Duration timeout) {
  TDB_TRY(named_locks_.check_capacity());
  require_confirmation();
  TDB_TRY(confirm_reads());
  if (timeout > Duration::zero()) {
    wait_for_deferred_delay();
  }
  locks_.tag = holder_tag;
  TDB_TRY(
      shared_.locks.lock_key(locks_, kNamedLockSpace, name, LockMode::kExclusive,
                             {.statement = {timeout, statement_.cancelled, statement_.lock_wait}}));
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  named_locks_.add_acquisition(std::string(name));
  return {};
}

Result<bool> LocalTransaction::release_named_lock(std::string_view name) {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  return named_locks_.release_lock(std::string(name), [this](const std::string& key) {
    shared_.locks.unlock_key(locks_, kNamedLockSpace, key);
  });
}

Result<std::uint64_t> LocalTransaction::release_named_locks() {
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  return named_locks_.release_all(
      [this](const std::string& key) { shared_.locks.unlock_key(locks_, kNamedLockSpace, key); });
}

std::optional<std::uint64_t> LocalTransaction::get_named_lock_holder(std::string_view name) {
  if (named_locks_.awaits_acquisition(std::string(name))) {
    return std::nullopt;
  }
  return shared_.locks.find_holder_tag(kNamedLockSpace, name);
}

void LocalTransaction::complete_named_lock_calls() {
  if (named_locks_.has_statement_calls()) {
    named_locks_.end_statement();
    ++version_;
  }
}

}  // namespace tenantdb::txn
