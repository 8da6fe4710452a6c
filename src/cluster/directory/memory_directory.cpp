#include "cluster/directory/memory_directory.h"

#include <algorithm>
#include <set>

#include "base/ids.h"

namespace tenantdb::cluster {
namespace {

Result<void> check_operation_count(std::size_t operation_count) {
  if (operation_count > kMaxStoreOperations) {
    return make_error(ErrorCode::kInvalidArgument, "too many operations: count={} limit={}",
                      operation_count, kMaxStoreOperations);
  }
  return {};
}

Result<void> check_transaction(const DirectoryTransaction& transaction) {
  TDB_TRY(
      check_operation_count(std::max(transaction.conditions.size(), transaction.writes.size())));
  std::set<std::string_view> written_keys;
  for (const auto& write : transaction.writes) {
    if (!written_keys.insert(write.key).second) {
      return make_error(ErrorCode::kInvalidArgument, "duplicate write: key={}", write.key);
    }
  }
  return {};
}

}  // namespace

Result<std::vector<DirectoryEntry>> MemoryDirectory::get_entries(
    const std::vector<std::string>& keys, TimePoint /*deadline*/) {
  TDB_TRY(check_operation_count(keys.size()));
  std::lock_guard lock(mutex_);
  std::vector<DirectoryEntry> entries;
  for (const std::string& key : keys) {
    entries.push_back(find_entry(key));
  }
  return entries;
}

Result<DirectoryPage> MemoryDirectory::get_range(const std::string& begin_key,
                                                 const std::string& end_key, std::size_t limit,
                                                 TimePoint /*deadline*/) {
  std::lock_guard lock(mutex_);
  DirectoryPage page{.read_revision = revision_};
  for (auto entry = entries_.lower_bound(begin_key);
       entry != entries_.end() && entry->first < end_key; ++entry) {
    if (page.entries.size() == limit) {
      page.has_more = true;
      break;
    }
    page.entries.push_back(entry->second);
  }
  return page;
}

Result<DirectoryOutcome> MemoryDirectory::commit(const DirectoryTransaction& transaction,
                                                 TimePoint /*deadline*/) {
  TDB_TRY(check_transaction(transaction));
  std::lock_guard lock(mutex_);
  DirectoryOutcome outcome;
  outcome.applied =
      std::ranges::all_of(transaction.conditions, [&](const auto& condition) TDB_REQUIRES(mutex_) {
        const DirectoryEntry entry = find_entry(condition.key);
        return condition.value.empty() ? entry.revision == condition.revision
                                       : entry.value == condition.value;
      });
  if (!outcome.applied) {
    for (const auto& condition : transaction.conditions) {
      outcome.current_entries.push_back(find_entry(condition.key));
    }
    return outcome;
  }
  outcome.revision = revision_ = get_successor(revision_);
  for (const auto& write : transaction.writes) {
    if (write.value) {
      entries_[write.key] = {write.key, *write.value, revision_};
    } else {
      entries_.erase(write.key);
    }
  }
  return outcome;
}

DirectoryEntry MemoryDirectory::find_entry(const std::string& key) const {
  const auto entry = entries_.find(key);
  DirectoryEntry result = entry == entries_.end() ? DirectoryEntry{.key = key} : entry->second;
  result.read_revision = revision_;
  return result;
}

void MemoryDirectory::copy_from(MemoryDirectory& source) {
  std::unique_lock source_lock(source.mutex_);
  std::pair contents(source.entries_, source.revision_);
  source_lock.unlock();
  const std::lock_guard guard(mutex_);
  std::tie(entries_, revision_) = std::move(contents);
}

}  // namespace tenantdb::cluster
