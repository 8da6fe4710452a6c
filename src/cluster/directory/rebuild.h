#pragma once

#include <vector>

#include "base/runtime.h"
#include "cluster/directory/rebuild_plan.h"

namespace tenantdb::cluster {

// The directory's side of one rebuild. From begin() until finish() has succeeded, every other
// process refuses the directory. An interrupted rebuild is repeated from the start, and the later
// of two concurrent ones makes the earlier fail.
class DirectoryRebuild {
 public:
  // `store` is CheckedDirectory::get_store().
  static Result<DirectoryRebuild> begin(Runtime& runtime, Directory& store);

  const DirectoryContents& get_previous_contents() const { return previous_; }
  // The servers to survey: those that have asked for the rebuild so far, and the other registered
  // ones. A running server asks within kRegistrationCheckInterval and one tick.
  Result<std::vector<ServerRecord>> list_servers() const;
  Result<void> finish(const DirectoryContents& contents);

 private:
  DirectoryRebuild(Runtime& runtime, Directory& store) : runtime_(&runtime), store_(&store) {}

  Result<void> read_previous_contents();
  Result<std::vector<DirectoryEntry>> read_prefix(std::string_view prefix) const;
  Result<void> commit_writes(std::vector<DirectoryTransaction::Write> writes) const;

  Runtime* runtime_;
  Directory* store_;
  GenerationRecord generation_;
  std::string generation_value_;  // Every write is conditional on it.
  DirectoryContents previous_;
};

}  // namespace tenantdb::cluster
