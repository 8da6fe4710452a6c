#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <string>

#include "base/sync.h"
#include "sql/programs/compiled_program.h"

namespace tenantdb::sql {

// The compiled programs of one account's catalog version. They outlive the sessions that compiled
// them, so all instances share one quota, beyond which the largest is cleared. Thread-safe.
class CachedPrograms {
 public:
  CachedPrograms() = default;
  CachedPrograms(const CachedPrograms&) = delete;
  ~CachedPrograms();

  ProgramPtr find_program(const std::string& key) const;
  // `allocated_bytes` is the measured memory of `program`, which may be too low for a small one.
  void add_program(const std::string& key, const ProgramPtr& program,
                   std::int64_t allocated_bytes) const;

  std::shared_ptr<const ProgramDependencies> find_dependencies(const ProgramPtr& program) const;
  // Returns the program's dependencies, which are those of the first call.
  std::shared_ptr<const ProgramDependencies> add_dependencies(
      const ProgramPtr& program, ProgramDependencies dependencies) const;

 private:
  using ProgramMap = absl::flat_hash_map<std::string, ProgramPtr>;

  ProgramMap take_programs() const;
  void charge_bytes(std::int64_t byte_count) const;

  mutable ThreadMutex mutex_;
  mutable ProgramMap programs_ TDB_GUARDED_BY(mutex_);
  mutable std::size_t text_bytes_ TDB_GUARDED_BY(mutex_) = 0;
};

}  // namespace tenantdb::sql
