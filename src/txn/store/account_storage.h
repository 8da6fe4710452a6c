#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/sync.h"
#include "changelog/log_set.h"
#include "engine/engine.h"
#include "txn/account.h"
#include "txn/store/account_state.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/file_preparer.h"
#include "txn/store/history_sources_file.h"
#include "txn/store/participant.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// The last position in each change log segment that needs no further check, by file name.
using VerifiedSegments = std::map<std::string, LogPosition, std::less<>>;

inline constexpr std::string_view kEngineDirectory = "engine";
inline constexpr std::string_view kLogDirectory = "log";

using changelog::RecordVisitor;

// The open files of one copy: its engine, its change logs and the state that ties them together.
// A flush syncs the change logs first, and then stores their lengths and the state atomically with
// the engine's data. So the files always open at one commit, from which redo starts. Thread-safe.
class AccountStorage : public std::enable_shared_from_this<AccountStorage> {
 public:
  struct DatabaseHead {
    LogPosition position{};
    Checksum checksum;
  };

  struct LinkedFiles {
    AccountContents contents;
    std::vector<SnapshotFile> files;
  };

  // `flushed` is known to be durable. The files may be further, but after a process was killed that
  // may be so only in the page cache. Suspends, as does the destructor.
  static Result<std::shared_ptr<AccountStorage>> open(StoreContext& context, std::string directory,
                                                      Head flushed);
  // As open(), for files that must end at exactly `head`.
  static Result<std::shared_ptr<AccountStorage>> open_snapshot(StoreContext& context,
                                                               std::string directory, Head head);
  AccountStorage(StoreContext& context, std::string directory,
                 std::unique_ptr<engine::Engine> engine, std::unique_ptr<changelog::LogSet> logs,
                 AccountState state, Head flushed, Head snapshot_head);

  engine::Engine& get_engine() { return *engine_; }
  changelog::LogSet& get_logs() { return *logs_; }
  const changelog::LogSet& get_logs() const { return *logs_; }
  // Of the HistorySources at the time of opening, if there were any.
  Head get_snapshot_head() const { return snapshot_head_; }
  // The result keeps this object open.
  std::shared_ptr<const changelog::LogSet> share_logs() const;

  // Two-phase commit, across all participants. The caller orders stage() and rollback() among
  // themselves, and the three kinds of commit among themselves.

  Result<void> prepare(const CommitSummary& summary, std::uint64_t data_quota);
  void stage(std::string_view records);
  // Applies whole commits. After kCorruption nothing more is applied or flushed.
  Result<Head> commit(std::string_view records);
  // Both apply one commit, whose engine files complete_ingestion() must then ingest. They may be
  // repeated after an error. The first suspends only for work that prepare_staged() has not done.
  Result<Head> commit_staged(std::string_view records);
  Result<Head> commit_bulk(absl::FunctionRef<Result<void>(RecordVisitor)> visit_parts);
  void rollback();

  // Staged transactions. These suspend.

  FilePreparer& get_preparer() { return preparer_; }
  Result<void> sync_fragments() { return logs_->get_fragments().sync_files(); }
  // Does all work of commit_staged() that grows with the transaction. Requires: all of its
  // fragments are applied.
  Result<void> prepare_staged(changelog::StagingId staging);
  // Flushes through the last staged or bulk commit, unless that has been done.
  Result<void> complete_ingestion();

  // As of the applied commit.

  LogEnd get_end() const;
  DatabaseHead get_database_head(DatabaseId database) const;
  SpaceState get_space(Space space) const;
  AccountContents get_contents() const;
  StorageSummary get_summary() const;
  bool has_schedule() const { return schedule_key_count_ != 0; }
  // Names the copy in StoreContext::on_schedule_change().
  void set_key(CopyKey key) { key_ = key; }
  // Memory that a flush would release.
  std::uint64_t get_unflushed_bytes() const;
  Sequence get_flushed_sequence() const { return flushed_sequence_; }
  bool is_flushed() const { return flushed_sequence_ == logs_->get_published_sequence(); }

  // These suspend.

  // Applies `retention`, and makes the applied commits durable. It may be repeated after an error.
  Result<void> flush(changelog::RetentionPolicy retention);
  // Flushes if the change logs' durable manifest may list files that retention has removed.
  Result<void> flush_retention();
  // Flushes, and links the files into the new directory `output_directory`.
  Result<LinkedFiles> link_files(const std::string& output_directory, SnapshotScope scope,
                                 SequenceRange omitted);
  // Makes a received snapshot's manifest agree with the files that link_files() has returned for
  // `omitted`. It may be repeated after an error or a crash.
  Result<void> remove_omitted_history(SequenceRange omitted);
  // Extends missing and truncated change log segments with zeros, which readers report as damage.
  // Returns an error that names one such segment.
  Result<std::optional<Error>> restore_segment_sizes();
  // Compares the state with a scan of the tables.
  Result<AccountContents> verify_checksums();
  Result<void> verify_logs(const VerifiedSegments& verified = {});

 private:
  // The state at one commit, to be made durable.
  struct CapturedFlush {
    Head head;
    changelog::LogFlush logs;
    std::string metadata;
    std::uint64_t live_bytes = 0;
  };

  using FileBuilder = std::function<Result<std::unique_ptr<engine::PreparedFiles>>()>;

  struct Ingestion {
    CapturedFlush flush;
    std::unique_ptr<engine::PreparedFiles> files;  // Replaced under `flush_mutex_`.
    FileBuilder rebuild_files;                     // Empty for a bulk commit.
  };

  std::shared_ptr<Ingestion> get_ingestion() const;

  Result<void> flush_locked(AccountContents* contents = nullptr) TDB_REQUIRES(flush_mutex_);
  bool has_space_for_flush() const;
  // As of the last flush, like `contents`.
  Result<std::unique_ptr<changelog::LogSet>> open_flushed_logs(AccountContents* contents = nullptr)
      TDB_REQUIRES(flush_mutex_);
  Result<void> complete_ingestion_locked() TDB_REQUIRES(flush_mutex_);
  Result<void> rebuild_missing_files(Ingestion& ingestion) TDB_REQUIRES(flush_mutex_);
  Result<void> write_flush(const CapturedFlush& flush) TDB_REQUIRES(flush_mutex_);
  Result<void> write_logs(changelog::LogFlush log_flush) TDB_REQUIRES(flush_mutex_);
  void remove_unlisted_files() TDB_REQUIRES(flush_mutex_);

  Result<void> apply_to_state(std::string_view records) TDB_REQUIRES(mutex_);
  // `files` may be null.
  Head publish_state(std::string_view records, std::unique_ptr<engine::PreparedFiles> files,
                     FileBuilder rebuild_files = {}) TDB_REQUIRES(mutex_);
  CapturedFlush capture_flush() TDB_REQUIRES(mutex_);
  AccountContents get_contents_locked() const TDB_REQUIRES(mutex_);

  StoreContext& context_;
  const std::string directory_;
  const Head snapshot_head_;
  const std::unique_ptr<engine::Engine> engine_;
  const std::unique_ptr<changelog::LogSet> logs_;
  FilePreparer preparer_;
  ChangeLogParticipant log_participant_;
  EngineParticipant engine_participant_;
  // The change logs commit first, so that they hold every commit that a snapshot can see.
  const std::array<Participant*, 2> participants_{&log_participant_, &engine_participant_};
  std::atomic<std::uint64_t> data_bytes_;
  std::atomic<std::uint64_t> schedule_key_count_;
  std::uint64_t schedule_version_;  // Of `state_`, as of the last publication.
  CopyKey key_;
  std::atomic<Sequence> flushed_sequence_;

  Mutex flush_mutex_;  // Taken before `mutex_`.
  bool is_directory_durable_ TDB_GUARDED_BY(flush_mutex_);
  bool has_unflushed_retention_ TDB_GUARDED_BY(flush_mutex_) = false;

  mutable Mutex mutex_;  // Never held across I/O.
  AccountState state_ TDB_GUARDED_BY(mutex_);
  Head flushed_head_ TDB_GUARDED_BY(mutex_);
  Result<void> health_ TDB_GUARDED_BY(mutex_);
  // The next flush, if it is set.
  std::shared_ptr<Ingestion> ingestion_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::txn
