#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "txn/ownership_confirmer.h"
#include "txn/replication_window.h"
#include "txn/space.h"
#include "txn/transaction.h"

namespace tenantdb::txn {

// The net change of one key. `before` and `after` differ; nullopt means absent.
struct KeyChange {
  std::string_view engine_key;  // See txn/space.h.
  std::optional<std::string_view> before;
  std::optional<std::string_view> after;

  Space get_space() const { return get_key_space(engine_key); }
  std::string_view get_key() const { return engine_key.substr(kSpacePrefixBytes); }
};

using ChangeVisitor = absl::FunctionRef<Result<void>(const KeyChange&)>;
using ReceiptVisitor = absl::FunctionRef<Result<void>(Sequence, std::string_view receipt)>;

struct CounterValue {
  Space space;
  std::uint64_t value = 0;  // The stored counter becomes at least this.
};

struct Annotation {
  DatabaseId database{};
  std::string bytes;
};

class Gate;

// A transaction's changes after CommitPipeline::stage_changes().
class StagedChanges {
 public:
  // Abandons them unless their commit has been sequenced. That passes the gate, and may suspend.
  virtual ~StagedChanges() = default;
};

// What a transaction commits. It has a change, a drop or an annotation, or it raises a counter. No
// change, counter or dropped space lies in a dropped space or database. All spans are sorted.
struct CommitRequest {
  TransactionId id{};
  // Visits the changes in key order, so grouped by database; may be called repeatedly. Unless
  // `is_spilled`, it never suspends, and the views stay valid during sequence_commit().
  absl::FunctionRef<Result<void>(ChangeVisitor)> visit_changes;
  // The changes do not fit in memory. The transaction keeps its locks until it is applied.
  bool is_spilled = false;
  std::uint64_t byte_count = 0;  // An upper bound of the changes' keys and images.
  std::span<const Space> dropped_spaces;
  std::span<const DatabaseId> dropped_databases;
  std::span<const CounterValue> counters;
  std::span<const Annotation> annotations;
  std::string_view receipt;  // Opaque bytes for CommitPipeline::visit_receipts(), or empty.
  // The pipeline calls this with the commit's sequence, in sequence order, before the commit can be
  // published. It never suspends.
  absl::FunctionRef<void(Sequence)> on_sequenced;
  std::uint64_t max_data_bytes = UINT64_MAX;  // See CommitLimits.
  std::uint64_t dropped_bytes = 0;            // Of the keys and values in `dropped_spaces`.
  StagedChanges* staged = nullptr;            // The result of stage_changes() for this request.
  // For a small commit that deletions depend on. It is admitted whenever they are.
  bool uses_deletion_margin = false;
  bool uses_disk_allowance = false;  // See CommitLimits.
};

// What transactions need from the layer that orders, logs and applies an account's commits.
class CommitPipeline {
 public:
  // Fails with kNotOwner unless this server believes that it owns the account. Called for every
  // statement. Suspends while the standby is disconnected.
  virtual Result<void> wait_until_connected() = 0;
  // Fails with kNotOwner unless this server is proven to have owned the account when the call
  // began. Costs a round trip to the standby.
  virtual Result<void> confirm_ownership() = 0;
  // See OwnershipConfirmer for these two. The second is null if no other copy can take over.
  virtual bool confirm_term() { return confirm_ownership().ok(); }
  virtual OwnershipConfirmer* get_confirmer() { return nullptr; }
  // Fails with kResourceExhausted while the commit `sequence` needs a second disk, and may lack it.
  virtual Result<void> check_replication(Sequence /*sequence*/) const { return {}; }
  // Waits for the account's quota and the server's capacity, before a commit of `byte_count` bytes.
  // A fence does not wait for it.
  virtual Result<void> admit_commit(std::uint64_t byte_count,
                                    std::uint64_t max_commits_per_second) = 0;
  // Makes a large transaction's changes durable on all copies, without any effect, while other
  // commits go on. Returns null for a transaction that needs no staging. A fence of `gate` waits
  // only for one fragment. The request's receipt may be set afterwards.
  virtual Result<std::unique_ptr<StagedChanges>> stage_changes(const CommitRequest& request,
                                                               Gate& gate) = 0;
  // See ReplicationWindow::reserve_bytes(). A fence does not wait for it.
  virtual std::unique_ptr<ReplicationWindow::Reservation> reserve_replication(
      std::uint64_t /*byte_count*/) {
    return nullptr;
  }
  // Prepares and sequences the commit, after which locking reads see it. After an error it has not
  // been sequenced. A fence waits for this call.
  virtual Result<Sequence> sequence_commit(const CommitRequest& request) = 0;
  // Returns once the commit is durable and published in the engine, or with kOutcomeUnknown.
  virtual Result<void> wait_until_applied(Sequence sequence) = 0;
  // Delays the writer of an applied commit of `byte_count` bytes while a move limits the write
  // rate. The caller must have released its locks, or the delays of one row's writers would add up.
  // If `blocks_others` returns true, its session holds further locks, and the delay is deferred.
  // The time since the commit's `start_time` counts towards the longest delay.
  virtual void throttle_writer(std::uint64_t byte_count, TimePoint start_time,
                               absl::FunctionRef<bool()> blocks_others) = 0;
  // Call it before a session without locks takes one that outlasts its commits.
  virtual void wait_for_deferred_delay() = 0;

  virtual SpaceStatistics get_space_statistics(Space space) = 0;
  // The counter as of the last applied commit.
  virtual std::uint64_t get_stored_counter(Space space) = 0;
  // Visits, from the change logs, the changes of the applied commits in (`after`, `through`], those
  // of each key in commit order, and the engine key prefix of each dropped space or database. Fails
  // with kNotFound if neither they nor the archive supply one. Requires: `through` is published.
  virtual Result<void> visit_history(Sequence after, Sequence through, ChangeVisitor visit_change,
                                     absl::FunctionRef<void(std::string_view)> visit_drop) = 0;
  // As visit_history(), for the commits' receipts. It waits until `through` is applied.
  virtual Result<void> visit_receipts(Sequence after, Sequence through, ReceiptVisitor visitor) = 0;
  // A read of the engine's files has failed. May close the manager, and suspend.
  virtual void report_read_error(const Error& error) = 0;

 protected:
  ~CommitPipeline() = default;
};

}  // namespace tenantdb::txn
