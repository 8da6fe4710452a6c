#pragma once

#include <map>
#include <memory>
#include <string>
#include <vector>

#include "cluster/directory/local_records.h"
#include "cluster/replication/stored_witness.h"

namespace tenantdb::cluster {

// The witnesses on this server. They have no controller and no task of their own. Thread-safe.
class WitnessService {
 public:
  // Registers the RPC handler.
  WitnessService(ReplicationContext& context, LocalRecords& local_records);

  // Call it once the server has joined the cluster, before any feed can attach.
  void start();
  // Opens the feed that `attach` asks for, on `link`. Never suspends. Requires: `record` names the
  // witness that `attach` addresses.
  void handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                     AccountRecord record, wire::Attach attach);
  // Deletes the logs that no record names any more, and passes other witnesses without a feed to
  // `handle_detached`. Call it about once a second.
  void review_witnesses(
      absl::FunctionRef<void(const std::shared_ptr<StoredWitness>&)> handle_detached);
  // As StoredWitness::find_current_record(), or nullopt for an unknown `key`.
  std::optional<AccountRecord> find_current_record(txn::CopyKey key) const;
  // The accounts with a log here that has commits which an operator's recovery has left out.
  std::vector<std::string> list_diverged_accounts() const;
  Result<void> discard_diverged_logs(const std::string& name);
  std::size_t get_witness_count() const;
  std::size_t count_needed_logs() const;  // All but those of list_diverged_accounts().

 private:
  using WitnessList = std::vector<std::pair<txn::CopyKey, std::shared_ptr<StoredWitness>>>;

  // A witness's methods can suspend, so they must not be called under `mutex_`.
  WitnessList list_witnesses() const;
  std::shared_ptr<StoredWitness> open_witness(const AccountRecord& record) TDB_REQUIRES(mutex_);
  Result<void> serve_request(net::RpcStream& stream);
  Result<void> serve_full_copy(const wire::WitnessRequest& request, const AccountRecord& record,
                               net::RpcStream& stream);
  std::uint64_t count_log_bytes(AccountId account) const;
  std::uint64_t count_log_bytes(txn::CopyKey key) const;
  void update_budget();
  // ClusterOptions::max_witness_bytes, or less while the logs take more than the disk has left.
  std::uint64_t get_max_log_bytes() const;
  // Beyond that size, an account's logs grow only into the disk space that a new copy could take.
  bool has_spare_disk_space() const;
  Result<void> check_log_size(AccountId account) const;
  void reject_oversized_logs();

  ReplicationContext& context_;
  LocalRecords& local_records_;
  mutable ThreadMutex mutex_;
  std::map<txn::CopyKey, std::shared_ptr<StoredWitness>> witnesses_ TDB_GUARDED_BY(mutex_);
  bool is_started_ TDB_GUARDED_BY(mutex_) = false;
  // Every fence of a record from this revision on is in `witnesses_`.
  Revision min_trusted_revision_ TDB_GUARDED_BY(mutex_) = kAbsent;
  const std::shared_ptr<WitnessBudget> budget_ = std::make_shared<WitnessBudget>();
  TaskPool attach_tasks_;
};

}  // namespace tenantdb::cluster
