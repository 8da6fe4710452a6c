#include "mysql/owner/table_migrator.h"

#include "base/log.h"
#include "base/resources/allocation_sampler.h"
#include "sql/inspect/account_repair.h"

namespace tenantdb::mysql {
namespace {

constexpr Duration kMaxStatementWait = 2s;
constexpr Duration kDirectoryTimeout = 1s;
constexpr Duration kUpgradeCheckInterval = 10s;
// A failed copy may have kept writers waiting, so it is not repeated soon.
constexpr Duration kRetryInterval = std::chrono::hours(1);

}  // namespace

std::shared_ptr<sql::TableMigration> TableMigrator::start_migration(
    AccountId account, const std::shared_ptr<txn::TransactionManager>& transactions,
    std::string_view database, std::string_view table) {
  const TimePoint now = runtime_.now();
  if (!is_cluster_upgraded_ && now < next_upgrade_check_time_.load()) return nullptr;
  const UnchargedScope uncharged;
  const Key key(account, database, table);
  std::unique_lock lock(lock_);
  Attempt& attempt = attempts_[key];
  if (attempt.migration != nullptr && now < attempt.expiry_time) return attempt.migration;
  auto migration = std::make_shared<sql::TableMigration>();
  migration->wait_deadline = now + kMaxStatementWait;
  attempt = {migration};
  lock.unlock();
  tasks_.spawn(
      "table migration",
      [this, key, transactions, migration] {
        const Duration delay =
            is_cluster_upgraded() ? migrate_table(key, transactions) : Duration();
        const std::lock_guard guard(lock_);
        if (delay == Duration()) {
          attempts_.erase(key);
        } else {
          attempts_[key].expiry_time = runtime_.now() + delay;
        }
        migration->is_finished.set();
      },
      Placement::kBulkLoop);
  return migration;
}

bool TableMigrator::is_cluster_upgraded() {
  if (is_cluster_upgraded_) return true;
  if (node_->require_upgraded_servers(runtime_.now() + kDirectoryTimeout)) {
    is_cluster_upgraded_ = true;
  } else {
    next_upgrade_check_time_ = runtime_.now() + kUpgradeCheckInterval;
  }
  return is_cluster_upgraded_;
}

Duration TableMigrator::migrate_table(
    const Key& key, const std::shared_ptr<txn::TransactionManager>& transactions) {
  const auto& [account, database, table] = key;
  const auto check_cancelled = [this]() -> Result<void> {
    if (is_stopping_) return make_error(ErrorCode::kCancelled, "the server is stopping");
    return {};
  };
  const auto repairs = sql::repair_generated_columns(
      runtime_, options_, transactions, check_cancelled, sql::TableRepair{database, table});
  if (repairs.has_error(ErrorCode::kNotOwner)) return {};
  if (repairs && repairs->front().state != sql::TableRepair::State::kFailed) return {};
  log_warning("cannot recompute generated columns: account_id={} database={} table={}: {}",
              to_number(account), database, table,
              repairs ? repairs->front().message : repairs.error().message);
  return kRetryInterval;
}

}  // namespace tenantdb::mysql
