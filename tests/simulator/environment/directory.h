#pragma once

#include <cstddef>
#include <functional>
#include <memory>
#include <string>

#include "cluster/directory/memory_directory.h"
#include "cluster/directory/records.h"
#include "simulator/environment/network.h"
#include "simulator/environment/scheduler.h"

namespace tenantdb::simulator {

// The directory's name in the Fabric, so that partitions can include it.
inline const std::string kDirectoryHost = "directory";

// The directory service. It is always linearizable; the faults lie between it and its clients. A
// request may take effect long after its sender has timed out or died.
class DirectoryService {
 public:
  DirectoryService(Scheduler& scheduler, Fabric& fabric) : scheduler_(scheduler), fabric_(fabric) {}

  // Returns the client of one process. `on_commit` runs after each transaction has been sent, and
  // may kill the process.
  std::unique_ptr<cluster::Directory> create_client(std::string host,
                                                    std::function<void()> on_commit);
  // Direct access, without delays or faults. During a data loss, to what has been lost.
  cluster::MemoryDirectory& get_contents() { return has_lost_data_ ? lost_contents_ : contents_; }
  // What the servers see, also during a data loss.
  cluster::MemoryDirectory& get_served_contents() { return contents_; }
  // Makes the servers see `backup`, which may be empty.
  void begin_data_loss(cluster::MemoryDirectory& backup);
  void end_data_loss() { has_lost_data_ = false; }
  bool has_lost_data() const { return has_lost_data_; }
  std::size_t get_request_count() const { return request_count_; }
  // Of single account records.
  std::size_t get_account_read_count() const { return account_read_count_; }
  std::size_t get_pending_commit_count() const { return pending_commit_count_; }

  // The probability that a request is delayed for seconds, sent twice or lost, or its reply lost.
  void set_fault_probability(double probability) { fault_probability_ = probability; }
  // Each later request takes effect after this further time.
  void set_request_delay(Duration delay) { request_delay_ = delay; }
  // The next transaction that writes an account's record takes effect after this further time.
  void delay_next_account_write(Duration delay) { account_write_delay_ = delay; }
  bool has_sent_delayed_write() const { return account_write_delay_ == Duration::zero(); }
  // As etcd at its quota: reads succeed, and writes fail with an unknown outcome.
  void set_full(bool is_full) { is_full_ = is_full; }
  bool has_fault() const { return has_lost_data_ || is_full_ || fault_probability_ > 0; }

  // Runs when a client's transaction has replaced an account's record.
  std::function<void(const std::string& host, const cluster::AccountRecord& before,
                     const cluster::AccountRecord& after)>
      on_account_write;

 private:
  friend class DirectoryClient;

  // Runs `operation` at the service, unless the request is lost. Returns whether a reply arrives.
  bool deliver_request(const std::string& host, const std::function<void()>& operation);

  Result<cluster::DirectoryOutcome> apply_transaction(
      const std::string& host, const cluster::DirectoryTransaction& transaction);

  Scheduler& scheduler_;
  Fabric& fabric_;
  cluster::MemoryDirectory contents_;
  cluster::MemoryDirectory lost_contents_;
  bool has_lost_data_ = false;
  double fault_probability_ = 0;
  Duration request_delay_{};
  Duration account_write_delay_{};
  bool is_full_ = false;
  std::size_t request_count_ = 0;
  std::size_t account_read_count_ = 0;
  std::size_t pending_commit_count_ = 0;
};

}  // namespace tenantdb::simulator
