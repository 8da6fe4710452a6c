#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <tuple>

#include "base/task_group.h"
#include "cluster/node.h"
#include "sql/session.h"

namespace tenantdb::mysql {

// Recomputes the generated columns that an earlier release has stored, when a statement first uses
// their table. It starts only once no server of that release is left, since such an owner would
// store the former results again. A table that nobody uses costs nothing. Thread-safe.
class TableMigrator {
 public:
  // `node` is null in a process without storage, which makes no call.
  TableMigrator(Runtime& runtime, cluster::Node* node, const sql::SqlOptions& options)
      : runtime_(runtime), node_(node), options_(options) {}
  ~TableMigrator() { is_stopping_ = true; }

  // See sql::SessionHost.
  std::shared_ptr<sql::TableMigration> start_migration(
      AccountId account, const std::shared_ptr<txn::TransactionManager>& transactions,
      std::string_view database, std::string_view table);

 private:
  using Key = std::tuple<AccountId, std::string, std::string>;
  struct Attempt {
    std::shared_ptr<sql::TableMigration> migration;
    TimePoint expiry_time = kNoDeadline;  // From then on, the table can be tried again.
  };

  bool is_cluster_upgraded();
  // Returns the time until the next attempt.
  Duration migrate_table(const Key& key,
                         const std::shared_ptr<txn::TransactionManager>& transactions);

  Runtime& runtime_;
  cluster::Node* const node_;
  const sql::SqlOptions& options_;
  std::atomic<bool> is_stopping_ = false;
  std::atomic<bool> is_cluster_upgraded_ = false;
  std::atomic<TimePoint> next_upgrade_check_time_{};
  SpinLock lock_;
  std::map<Key, Attempt> attempts_ TDB_GUARDED_BY(lock_);
  TaskGroup tasks_{runtime_};
};

}  // namespace tenantdb::mysql
