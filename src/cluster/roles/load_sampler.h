#pragma once

#include <atomic>
#include <memory>
#include <vector>

#include "base/sync.h"
#include "cluster/directory/records.h"
#include "cluster/status.h"

namespace tenantdb::cluster {

// Adds up what a server reports about its accounts, without visiting the idle ones. Thread-safe; no
// call but take_sample() suspends.
class LoadSampler {
 public:
  class Source {
   public:
    // Returns the average commit rate. After a rate of 0, it is called again only once
    // add_source() has been.
    virtual std::uint64_t update_commit_rate(Duration elapsed) = 0;

   protected:
    ~Source() = default;

   private:
    friend class LoadSampler;
    std::atomic<bool> is_listed_ = false;
  };

  // Whether add_source() is due for a source that has committed. One atomic load.
  static bool is_unlisted(const Source& source) { return !source.is_listed_; }
  void add_source(const std::shared_ptr<Source>& source);
  void record_placement(CopyRole previous_role, CopyRole role, Revision revision);

  // Leaves the disk fields unset. One task calls it, `elapsed` after its last call.
  ServerLoad take_sample(Duration elapsed);
  // The highest revision of any account's record.
  Revision get_placement_revision() const;

 private:
  mutable SpinLock lock_;
  std::vector<std::weak_ptr<Source>> sources_ TDB_GUARDED_BY(lock_);
  ServerLoad load_ TDB_GUARDED_BY(lock_);
  Revision placement_revision_ TDB_GUARDED_BY(lock_) = kAbsent;
};

}  // namespace tenantdb::cluster
