#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/directory/address_book.h"
#include "cluster/options.h"

namespace tenantdb::cluster {

// The registrations of a server's successors on the hash ring. They are read in the background,
// together with the addresses that a link to any of them would otherwise wait for. Thread-safe.
class SuccessorCache {
 public:
  struct Listing {
    std::vector<ServerRecord> servers;  // In ring order.
    WallTime read_time;                 // The age of each registration counts until then.
  };

  SuccessorCache(Runtime& runtime, Directory& directory, AddressBook& addresses, std::string server,
                 const ClusterOptions& options);

  // Waits for a read, unless one has ended within `max_age`, and returns its result.
  Result<std::shared_ptr<const Listing>> get_listing(Duration max_age);
  // The same, but returns an earlier listing, of any age, if the read fails or is slow. It is empty
  // if no read has succeeded.
  std::shared_ptr<const Listing> get_any_listing(Duration max_age);
  // Of the latest listing.
  std::size_t get_server_count();
  // Keeps the listing of get_any_listing() recent, until `stopped` is set.
  void run_refreshes(Event& stopped);

 private:
  struct ObservedUpdate {
    WallTime update_time;  // As its server has written it.
    TimePoint read_time;
    std::optional<TimePoint> min_change_time;  // Set once a read has seen it change.
  };

  // Starts a read unless one is running. Returns false if the latest result is recent enough.
  bool start_read(Duration max_age) TDB_REQUIRES(mutex_);
  void read_registrations();
  // Dates the registrations that have changed since the last read by this server's own clock, so
  // that a wrong clock on either side excludes no running server.
  void correct_update_times(std::vector<ServerRecord>& servers) TDB_REQUIRES(mutex_);
  void read_addresses(const Listing& listing);
  TimePoint make_deadline() const;

  Runtime& runtime_;
  const Registry registry_;
  AddressBook& addresses_;
  const std::string server_;
  const ClusterOptions& options_;
  Mutex mutex_;
  ConditionVariable read_ended_;
  std::shared_ptr<const Listing> listing_ TDB_GUARDED_BY(mutex_);  // Of the latest success.
  std::map<std::string, ObservedUpdate> updates_ TDB_GUARDED_BY(mutex_);
  Result<void> read_result_ TDB_GUARDED_BY(mutex_);
  bool is_reading_ TDB_GUARDED_BY(mutex_) = false;
  std::uint64_t read_count_ TDB_GUARDED_BY(mutex_) = 0;  // Of those that have ended.
  TimePoint start_time_ TDB_GUARDED_BY(mutex_);
  TimePoint end_time_ TDB_GUARDED_BY(mutex_) = TimePoint::min();
  TaskGroup tasks_;
};

}  // namespace tenantdb::cluster
