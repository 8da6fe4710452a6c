#include "sql/catalog/catalog_cache.h"

#include "base/resources/resource_governor.h"
#include "base/resources/session_meter.h"
#include "base/sync.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/definition_size.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// Database names cannot contain NUL, so this scope differs from that of every table.
constexpr std::string_view kDatabaseScope("\0", 1);

// The caches of all accounts together get this fraction of the sessions' memory.
constexpr std::int64_t kMemoryBudgetDivisor = 4;
constexpr std::int64_t kMinDiscardedBytes = std::int64_t{2} << 20;

constinit std::atomic<std::int64_t> process_table_bytes = 0;

struct CatalogAttachment final : txn::Attachment {
  AccountMemory account_memory = 0;
  ThreadMutex mutex;
  std::shared_ptr<CatalogCache> cache TDB_GUARDED_BY(mutex);
};

std::size_t estimate_table_bytes(const Table& table) {
  std::size_t byte_count = estimate_definition_bytes(*table.definition);
  for (const ProgramDefinitionPtr& trigger : table.triggers) {
    byte_count += sizeof(ProgramDefinition) + trigger->body.size();
  }
  return byte_count;
}

}  // namespace

std::shared_ptr<CatalogCache> CatalogCache::get_current(txn::TransactionManager& transactions) {
  auto& attachment = static_cast<CatalogAttachment&>(
      transactions.get_attachment([] { return std::make_unique<CatalogAttachment>(); }));
  const std::lock_guard lock(attachment.mutex);
  if (!attachment.cache || !attachment.cache->is_current() || attachment.cache->is_too_large()) {
    attachment.cache = std::make_shared<CatalogCache>(
        transactions, transactions.get_catalog_version(), attachment.account_memory);
  }
  return attachment.cache;
}

CatalogCache::~CatalogCache() {
  process_table_bytes -= table_bytes_;
}

bool CatalogCache::is_too_large() const {
  if (table_bytes_ < kMinDiscardedBytes) return false;
  const SessionMeter* meter = SessionMeter::get_current();
  return meter != nullptr &&
         process_table_bytes > meter->get_governor().get_memory_budget() / kMemoryBudgetDivisor;
}

const Database* CatalogCache::find_database(std::string_view name) {
  return static_cast<const Database*>(
      find_untyped_entry(kDatabaseScope, name, [&](txn::Transaction& transaction) -> Entry {
        auto database = CatalogStore(transaction, txn::LockMode::kNone).find_database(name);
        return database ? std::make_shared<const Database>(std::move(*database)) : nullptr;
      }));
}

const Table* CatalogCache::find_table(std::string_view database, std::string_view name) {
  if (database.empty() || database == kDatabaseScope) return nullptr;
  return static_cast<const Table*>(
      find_untyped_entry(database, name, [&](txn::Transaction& transaction) -> Entry {
        CatalogStore store(transaction, txn::LockMode::kNone);
        const std::optional<Database> found = store.find_database(database);
        TablePtr table = found ? store.find_table(*found, name) : nullptr;
        const std::int64_t byte_count = table ? estimate_table_bytes(*table) : 0;
        table_bytes_ += byte_count;
        process_table_bytes += byte_count;
        return table;
      }));
}

CatalogCache::Entry CatalogCache::load_entry(absl::FunctionRef<Entry(txn::Transaction&)> load) {
  // The user of an entry confirms the ownership, as it must for a cached one.
  const auto transaction =
      transactions_.begin({.is_single_statement = true, .confirms_reads = false});
  get_or_throw(transaction->begin_statement({}));
  Entry entry = load(*transaction);
  get_or_throw(transaction->rollback());
  return entry;
}

const void* CatalogCache::find_untyped_entry(std::string_view scope, std::string_view name,
                                             absl::FunctionRef<Entry(txn::Transaction&)> load) {
  {
    const std::lock_guard lock(mutex_);
    const auto found = entries_.find(Key(scope, name));
    if (found != entries_.end()) return found->second.entry.get();
  }

  Entry entry = load_entry(load);
  if (!entry) return nullptr;
  auto key_bytes = std::make_unique<const std::string>(std::string(scope).append(name));
  const std::string_view bytes = *key_bytes;
  const Key key(bytes.substr(0, scope.size()), bytes.substr(scope.size()));
  const std::lock_guard lock(mutex_);
  return entries_.try_emplace(key, OwnedEntry{std::move(key_bytes), std::move(entry)})
      .first->second.entry.get();
}

}  // namespace tenantdb::sql
