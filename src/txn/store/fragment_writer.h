#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/sync.h"
#include "changelog/fragment.h"
#include "txn/commit_pipeline.h"
#include "txn/store.h"
#include "txn/store/commit_builder.h"
#include "txn/store/fragment_window.h"

namespace tenantdb::txn {

// Stages one transaction: encodes its writes as parts, and cuts those into fragments of bounded
// size. Used by one task at a time.
class FragmentWriter final : public StagedChanges {
 public:
  // The account's log in one term.
  class Log {
   public:
    // Waits until the WAL has capacity for a fragment. May suspend for long.
    virtual Result<void> admit_fragment(std::size_t byte_count) = 0;
    // See CommitPipeline.
    virtual std::unique_ptr<ReplicationWindow::Reservation> reserve_replication(
        std::uint64_t byte_count) = 0;
    // Sequences a record of changelog::build_fragment(). With `is_first`, its sequence becomes its
    // staging identifier.
    virtual Result<Sequence> sequence_fragment(std::string fragment, bool is_first) = 0;
    // Returns once it is applied, or with kNotOwner: a fragment has no effect, whatever its
    // outcome.
    virtual Result<void> wait_for_fragment(Sequence sequence) = 0;
    virtual Sequence get_applied_sequence() const = 0;

   protected:
    ~Log() = default;
  };

  struct Parameters {
    Runtime& runtime;
    Log& log;
    Gate& gate;
    std::size_t max_payload_bytes;
    CommitSummary summary;
    std::unique_ptr<DiskReservation> reservation;  // Shrinks by the size of each fragment.
  };

  explicit FragmentWriter(Parameters parameters) : parameters_(std::move(parameters)) {}
  ~FragmentWriter() override;

  // Returns once all fragments are applied.
  Result<changelog::StagingId> write_changes(const CommitRequest& request);
  // Holds `mutex` until this object is destroyed.
  void lock_until_end(Mutex& mutex) { lock_ = std::unique_lock(mutex); }
  void mark_committed() { is_committed_ = true; }

  const CommitSummary& get_summary() const { return parameters_.summary; }
  // For each database of the summary.
  const StagedWritesByDatabase& get_writes() const { return writes_; }

 private:
  Result<void> add_change(const KeyChange& change);
  Result<void> end_part(bool is_last);
  Result<void> write_fragment(changelog::FragmentHeader::Kind kind, std::string_view payload);
  Result<void> wait_for_window();

  const Parameters parameters_;
  FragmentWindow window_;
  std::optional<changelog::StagingId> staging_;
  Sequence last_sequence_{};
  std::uint64_t offset_ = 0;
  StagedWritesByDatabase writes_;
  std::string part_;
  changelog::RecordHeader part_header_;
  bool is_committed_ = false;
  std::unique_lock<Mutex> lock_;
};

}  // namespace tenantdb::txn
