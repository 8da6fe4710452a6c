#pragma once

#include <map>
#include <mutex>

#include "base/sync.h"
#include "cluster/directory/directory.h"

namespace tenantdb::cluster {

// A Directory in this process's memory, for tests and as the state of a simulated one. Calls never
// suspend and never fail within the limits of directory.h.
class MemoryDirectory final : public Directory {
 public:
  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) override;
  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint deadline) override;
  Result<DirectoryOutcome> commit(const DirectoryTransaction& transaction,
                                  TimePoint deadline) override;
  // Replaces the contents and the revision, as the restore of a backup does.
  void copy_from(MemoryDirectory& source);

 private:
  DirectoryEntry find_entry(const std::string& key) const TDB_REQUIRES(mutex_);

  ThreadMutex mutex_;
  std::map<std::string, DirectoryEntry> entries_ TDB_GUARDED_BY(mutex_);
  Revision revision_ TDB_GUARDED_BY(mutex_) = kAbsent;
};

}  // namespace tenantdb::cluster
