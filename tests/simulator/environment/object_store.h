#pragma once

#include <functional>
#include <map>
#include <memory>
#include <string>

#include "archive/object_store.h"
#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {

// The store that holds the archive. It loses nothing, but its requests can be slow or fail, and a
// failed write or deletion can take effect much later.
class ObjectService {
 public:
  using Objects = std::map<std::string, std::string>;

  enum class HostFault : std::uint8_t {
    kNone,
    kErrors,  // Half of the requests fail.
    kOutage,
    kSlow,        // Each request takes up to 2 s.
    kEmptyMount,  // The host reads and writes a directory of its own.
  };

  explicit ObjectService(Scheduler& scheduler) : scheduler_(scheduler) {}

  // `on_request` runs before and after each request takes effect, and may kill the caller.
  std::unique_ptr<archive::ObjectStore> create_client(std::string host,
                                                      std::function<void()> on_request);
  void set_fault(const std::string& host, HostFault fault) { faults_[host] = fault; }
  Objects& get_objects() { return objects_; }
  std::size_t get_pending_change_count() const { return pending_change_count_; }

 private:
  class Client;

  Scheduler& scheduler_;
  Objects objects_;
  std::map<std::string, Objects> local_objects_;  // By host.
  std::map<std::string, HostFault> faults_;
  std::size_t pending_change_count_ = 0;
};

}  // namespace tenantdb::simulator
