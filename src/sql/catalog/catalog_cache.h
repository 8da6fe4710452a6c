#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/functional/function_ref.h>

#include <atomic>
#include <memory>
#include <mutex>
#include <string>
#include <string_view>

#include "base/sync.h"
#include "sql/catalog/definitions.h"
#include "sql/types/arena.h"
#include "txn/transaction_manager.h"

namespace tenantdb::sql {

// What is known of one account's catalog at one catalog version. Entries load on demand, each in a
// short transaction of its own, and stay valid as long as this object. An entry can be newer than
// version() if a DDL statement commits meanwhile; is_current() is then false. Thread-safe. Lookups
// may suspend, and throw SqlError.
class CatalogCache {
 public:
  // Returns the cache of the newest version. Uses the manager's attachment. An empty cache replaces
  // one that has grown too large.
  static std::shared_ptr<CatalogCache> get_current(txn::TransactionManager& transactions);

  CatalogCache(txn::TransactionManager& transactions, Sequence version,
               AccountMemory& account_memory)
      : transactions_(transactions), version_(version), account_memory_(account_memory) {}

  ~CatalogCache();

  // The same for all versions. It lives as long as the transaction manager.
  AccountMemory& get_account_memory() const { return account_memory_; }
  Sequence version() const { return version_; }
  bool is_current() const { return transactions_.get_catalog_version() == version_; }

  // Both return null if the object does not exist; that answer is not cached.
  const Database* find_database(std::string_view name);
  const Table* find_table(std::string_view database, std::string_view name);

  // Caches anything else that derives from the catalog or the system database, such as a login.
  // The first byte of `key` must identify T. `load` reads plainly, and may return null.
  template <typename T>
  const T* find_entry(std::string_view key,
                      absl::FunctionRef<std::shared_ptr<const T>(txn::Transaction&)> load) {
    return static_cast<const T*>(find_untyped_entry(
        {}, key, [&](txn::Transaction& transaction) -> Entry { return load(transaction); }));
  }

  // Runs `load` as find_entry() does on a miss, and leaves caching the result to the caller.
  using Entry = std::shared_ptr<const void>;
  Entry load_entry(absl::FunctionRef<Entry(txn::Transaction&)> load);

 private:
  using Key = std::pair<std::string_view, std::string_view>;

  struct OwnedEntry {
    std::unique_ptr<const std::string> key_bytes;
    Entry entry;
  };

  bool is_too_large() const;
  const void* find_untyped_entry(std::string_view scope, std::string_view name,
                                 absl::FunctionRef<Entry(txn::Transaction&)> load);

  txn::TransactionManager& transactions_;
  const Sequence version_;
  AccountMemory& account_memory_;
  std::atomic<std::int64_t> table_bytes_ = 0;
  ThreadMutex mutex_;
  absl::flat_hash_map<Key, OwnedEntry> entries_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::sql
