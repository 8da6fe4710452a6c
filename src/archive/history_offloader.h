#pragma once

#include <map>

#include "archive/chain.h"
#include "archive/options.h"
#include "base/task_group.h"
#include "cluster/replication/history_archive.h"
#include "net/rpc.h"
#include "txn/store.h"

namespace tenantdb::archive {

// Decides which history new copies omit, and trims that of this server's copies. Both need two
// servers to have found the commits in the archive; see P7 in journal/archive.md. Thread-safe.
class HistoryOffloader final : public cluster::HistoryArchive {
 public:
  // Call it before `rpc` listens, and stop `rpc` before the destruction.
  HistoryOffloader(Repository& repository, txn::Store& store, net::RpcNode& rpc,
                   ArchiveOptions options, const std::string& server);
  // Waits for running requests to the archive.
  ~HistoryOffloader() { request_stop(); }

  void request_stop() { stopped_.set(); }

  SequenceRange find_omittable_range(txn::CopyKey key, const std::string& peer_address,
                                     absl::FunctionRef<bool()> is_cancelled) override;
  // For txn::StoreOptions. Fails after 2 s.
  Result<std::vector<txn::ArchivedReceipt>> read_receipts(txn::CopyKey key, SequenceRange range);
  Result<std::shared_ptr<txn::Account>> restore_copy(
      txn::CopyKey key, const std::string& metadata, const std::vector<std::string>& servers,
      Sequence min_sequence, const std::function<Result<void>()>& check_cancelled) override;
  Result<Sequence> find_restorable_sequence(txn::Account& copy,
                                            const std::vector<std::string>& servers,
                                            Sequence min_sequence) override;
  Result<cluster::ArchivedState> find_state(AccountId account,
                                            const std::vector<std::string>& servers,
                                            cluster::ArchiveEnd end) override;
  Result<void> extend_copy(txn::Account& copy, const std::vector<std::string>& servers,
                           const Head& target, bool keeps_tail) override;
  Result<Head> find_head(txn::Account& copy, Sequence sequence) override;

 private:
  // As find_latest_state(), with a timeout.
  Result<Chain> find_latest_chain(AccountId account, const std::vector<std::string>& servers,
                                  Sequence min_sequence);
  // The commits of `chain` after `start` continue a copy's log.
  struct Extension {
    Chain chain;
    Sequence start{};
  };
  Result<Extension> find_extension(txn::Account& copy, const std::vector<std::string>& servers,
                                   const Head& target, bool keeps_tail);
  // Commits of a copy that this server has found in segments.
  struct FoundRange {
    SequenceRange range;
    Head head;  // Of the last of those segments, which may end after `range`.
    Timeline timeline{};
    std::vector<Confirmation> confirmations;
  };

  // When to look at a copy again whose history has not changed.
  struct TrimSchedule {
    Sequence applied{};
    TimePoint time;
    Duration delay{};
  };

  // Runs `lookup` on a task that may outlive the call. Fails at once while an earlier one is
  // overdue.
  template <typename T>
  Result<T> run_lookup(std::function<Result<T>()> lookup, TimePoint deadline,
                       absl::FunctionRef<bool()> is_cancelled);
  // Considers the segments whose commits are at least `min_age` old.
  Result<FoundRange> find_range(txn::Account& account, Duration min_age);
  Result<SequenceRange> find_shared_range(txn::Account& account, const std::string& peer_address,
                                          TimePoint deadline);
  Result<std::string> serve_range_query(std::string_view request);
  void trim_copies();
  Result<void> trim_copy(txn::Account& account);

  Repository& repository_;
  Runtime& runtime_;
  txn::Store& store_;
  net::RpcNode& rpc_;
  const ArchiveOptions options_;
  const std::uint64_t server_hash_;
  std::map<txn::CopyKey, TrimSchedule> trim_schedules_;  // Only the trimming task uses it.
  // These bound the tasks that a hung archive holds.
  std::atomic<int> overdue_count_ = 0;
  std::atomic<int> query_count_ = 0;
  std::atomic<int> reading_lookup_count_ =
      0;  // Those of find_state() that have listed the account.
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace tenantdb::archive
