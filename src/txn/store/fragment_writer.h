#pragma once

#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "base/sync.h"
#include "changelog/fragment_store.h"
#include "txn/commit_pipeline.h"
#include "txn/store/commit_builder.h"
#include "txn/store/fragment_window.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// A staged transaction is written to a fragment file and to engine files.
inline constexpr std::uint64_t kStagingAmplification = 2;

// Stages one transaction: encodes its writes as parts, and cuts those into fragments of bounded
// size. Used by one task at a time.
class FragmentWriter final : public StagedChanges {
 public:
  // The account's log in one term.
  class Log {
   public:
    // Throttles the writer before a fragment. May suspend for long.
    virtual Result<void> admit_fragment(std::size_t byte_count) = 0;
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

  FragmentWriter(StoreContext& context, Log& log, Gate& gate)
      : context_(context), log_(log), gate_(gate) {}
  ~FragmentWriter() override;

  Result<void> add_batch(ChangeSource visit_changes, std::uint64_t byte_count) override;
  std::string export_state() const override;
  // Continues from export_state(), unless it does not describe the end of a file in `fragments`.
  bool import_state(std::string_view state, const changelog::FragmentStore& fragments);
  // Returns once all fragments are applied. `reservation` shrinks by the size of each.
  Result<void> add_final_batch(const CommitRequest& request, CommitSummary summary,
                               std::unique_ptr<DiskReservation> reservation);
  // Holds `mutex` until this object is destroyed.
  void lock_until_end(Mutex& mutex) { lock_ = std::unique_lock(mutex); }
  void mark_committed() { is_committed_ = true; }

  // Requires: a fragment has been written.
  changelog::StagingId get_id() const { return *staging_; }
  const CommitSummary& get_summary() const { return summary_; }
  // After the final batch, it has each database of the summary.
  const StagedWritesByDatabase& get_writes() const { return writes_; }

 private:
  using BatchStart = changelog::FragmentHeader::BatchStart;

  Result<void> write_batch(ChangeSource visit_changes, BatchStart start);
  Result<void> add_change(const KeyChange& change);
  void begin_part(DatabaseId database);
  Result<void> end_part(bool is_last);
  Result<void> write_fragment(changelog::FragmentHeader::Kind kind, std::string_view payload);
  Result<void> wait_for_window();

  StoreContext& context_;
  Log& log_;
  Gate& gate_;
  // export_state() has these three.
  std::optional<changelog::StagingId> staging_;
  std::uint64_t offset_ = 0;
  StagedWritesByDatabase writes_;

  FragmentWindow window_;
  Sequence last_sequence_{};
  BatchStart batch_start_ = BatchStart::kNone;  // Of the next fragment.
  std::unique_ptr<DiskReservation> reservation_;
  std::string part_;
  // Of the last write in `part_`, and null if it has none. They point into `writes_`.
  StagedWritesByDatabase::value_type* part_database_ = nullptr;
  changelog::SpaceChange* part_space_ = nullptr;

  CommitSummary summary_;
  bool is_committed_ = false;
  std::unique_lock<Mutex> lock_;
};

}  // namespace tenantdb::txn
