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
  AccountStorage(StoreContext& context, std::string directory,
                 std::unique_ptr<engine::Engine> engine, std::unique_ptr<changelog::LogSet> logs,
                 AccountState state, Head flushed);

  engine::Engine& get_engine() { return *engine_; }
  const changelog::LogSet& get_logs() const { return *logs_; }
  // The result keeps this object open.
  std::shared_ptr<const changelog::LogSet> share_logs() const;

  // Two-phase commit, across all participants. The caller orders stage() and rollback() among
  // themselves, and commit() and commit_bulk() among themselves.

  Result<void> prepare(const CommitSummary& summary, std::uint64_t data_quota);
  void stage(std::string_view records);
  // Applies whole commits. After kCorruption nothing more is applied or flushed.
  Result<Head> commit(std::string_view records);
  // Applies and flushes one commit in bounded memory; `visit_parts` is called twice. It may be
  // repeated after an error. Suspends.
  Result<Head> commit_bulk(absl::FunctionRef<Result<void>(RecordVisitor)> visit_parts);
  void rollback();

  // As of the applied commit.

  LogEnd get_end() const;
  DatabaseHead get_database_head(DatabaseId database) const;
  SpaceState get_space(Space space) const;
  AccountContents get_contents() const;
  StorageSummary get_summary() const;
  // Memory that a flush would release.
  std::uint64_t get_unflushed_bytes() const;
  bool is_flushed() const { return flushed_sequence_ == logs_->get_published_sequence(); }

  // These suspend.

  // Applies `retention`, and makes the applied commits durable. It may be repeated after an error.
  Result<void> flush(changelog::RetentionPolicy retention);
  // Flushes, and links all files into the new directory `output_directory`.
  Result<LinkedFiles> link_files(const std::string& output_directory);
  // Extends missing and truncated change log segments with zeros, which readers report as damage.
  // Returns an error that names one such segment.
  Result<std::optional<Error>> restore_segment_sizes();
  // Compares the state with a scan of the tables.
  Result<AccountContents> verify_checksums();
  Result<void> verify_logs(const VerifiedSegments& verified = {});

 private:
  // These require `flush_mutex_`.
  Result<void> flush_locked(AccountContents* contents = nullptr);
  Result<void> write_flush(const changelog::LogFlush& log_flush);
  void finish_flush(Head head);

  // Requires: `mutex_`.
  AccountContents get_contents_locked() const;

  StoreContext& context_;
  const std::string directory_;
  const std::unique_ptr<engine::Engine> engine_;
  const std::unique_ptr<changelog::LogSet> logs_;
  ChangeLogParticipant log_participant_;
  EngineParticipant engine_participant_;
  // The change logs commit first, so that they hold every commit that a snapshot can see.
  const std::array<Participant*, 2> participants_{&log_participant_, &engine_participant_};
  std::atomic<std::uint64_t> data_bytes_;
  std::atomic<Sequence> flushed_sequence_;

  Mutex flush_mutex_;  // Taken before `mutex_`.
  // Guarded by `flush_mutex_`.
  bool is_directory_durable_;
  bool has_unflushed_retention_ = false;

  mutable Mutex mutex_;  // Never held across I/O.
  // Guarded by `mutex_`.
  AccountState state_;
  Head flushed_head_;
  Result<void> health_;
};

}  // namespace tenantdb::txn
