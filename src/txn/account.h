#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "changelog/reader.h"
#include "changelog/record.h"
#include "engine/snapshot.h"
#include "txn/ownership_confirmer.h"
#include "txn/replication_window.h"
#include "txn/transaction_manager.h"

namespace tenantdb::changelog {
struct HistoryRange;
}  // namespace tenantdb::changelog

namespace tenantdb::txn {

using changelog::Checksum;
using changelog::Head;
using changelog::SequenceRange;

class HistoryBackfill;

struct CopyKey {
  AccountId account{};
  CopyId copy{};

  auto operator<=>(const CopyKey&) const = default;

  template <typename Hash>
  friend Hash AbslHashValue(Hash hash, const CopyKey& key) {
    return Hash::combine(std::move(hash), key.account, key.copy);
  }
};

// sequenced >= durable >= committed >= applied. All count complete commits, and fragments
// (changelog/fragment.h).
struct Progress {
  Head sequenced;        // The end of this copy's log.
  Sequence durable{};    // Synced on this server.
  Sequence committed{};  // Durable and known to be final. Later commits are in doubt.
  Sequence applied{};    // Visible in the data and in the change logs.
  // Totals of record bytes since the store was opened, for rates and lag.
  std::uint64_t sequenced_bytes = 0;
  std::uint64_t applied_bytes = 0;
};

class ProgressObserver {
 public:
  // Called after records were added, also parts of an incomplete commit, and after any member of
  // `progress` has changed. Runs on any task, under the account's spin lock: set a flag and wake a
  // task; never suspend or call the account.
  virtual void on_progress(const Progress& progress) = 0;

 protected:
  ~ProgressObserver() = default;
};

// An account's records in order, from the change logs and then from memory, as one byte stream. It
// pins the history that it has not read yet. Used by one task at a time.
class CommitStream {
 public:
  virtual ~CommitStream() = default;

  // Appends whole records to `output` until it has added `max_bytes` or more, and returns the
  // number of bytes added: 0 at the current end. A call may end inside a commit. Suspends only
  // while it lags so far that it reads from disk. kNotFound: the history has been removed.
  // kAborted: the copy has discarded records since the stream was opened.
  virtual Result<std::size_t> read_records(std::string& output, std::size_t max_bytes) = 0;
  // The last commit that has been read completely.
  virtual Sequence get_sequence() const = 0;
};

enum class StreamEnd : std::uint8_t {
  kSequenced,  // For replicas: includes records that are not yet durable or committed.
  kApplied,    // On a quarantined copy, which applies nothing more: all that is durable.
};

// Keeps the commits after a sequence from retention, until destroyed. Not durable.
class RetentionPin {
 public:
  virtual ~RetentionPin() = default;
  virtual void advance(Sequence sequence) = 0;
};

struct DatabaseStatus {
  DatabaseId id{};
  LogPosition position{};
  Checksum checksum;
  LogPosition oldest_position{};  // The oldest that is retained; position + 1 if none is.
  std::uint64_t data_bytes = 0;   // Keys and values, uncompressed.
  std::uint64_t log_bytes = 0;
  bool is_dropped = false;
};

// The state after one commit.
struct AccountContents {
  Head head;
  WallTime time;
  std::vector<DatabaseStatus> databases;  // Ascending by identifier.
  // Of the latest commit that retention has removed; WallTime::max() if that is unknown.
  WallTime removed_time = WallTime::max();
};

// Which commits a copy's own files hold, and which of them it can do without.
struct HistoryBounds {
  Sequence start{};    // It holds no commit up to this one.
  Sequence removed{};  // It holds every commit after this one.
  // Open transactions and the other copies may need the commits after this one without delay.
  Sequence needed_after{};
  // It has held the commits up to this one for StoreOptions::log_min_age.
  Sequence aged_through{};
};

// Supplies the writes of staged commits.
class RecordExpander {
 public:
  // Visits an applied record of a CommitStream as Account::open_log() returns it: a staged commit's
  // record is followed by parts with its writes.
  virtual Result<void> visit_expanded(const changelog::Record& record,
                                      changelog::RecordVisitor visitor) = 0;

 protected:
  ~RecordExpander() = default;
};

struct SnapshotFile {
  std::string name;  // Relative to the snapshot's directory, such as "log/3-1-7.log".
  // Only these bytes belong to the snapshot; a change log segment may be longer on disk.
  std::uint64_t size = 0;
  std::uint64_t offset = 0;  // Above 0 only in a snapshot that omits history.
};

// The engine files and retained change logs as of one commit, as hard links in a directory that
// the destructor removes. Every file carries checksums of its own, which installation checks. The
// snapshot pins the history after it.
class FileSnapshot {
 public:
  virtual ~FileSnapshot() = default;

  virtual const AccountContents& get_contents() const = 0;
  virtual const std::vector<SnapshotFile>& get_files() const = 0;
  virtual const std::string& get_directory() const = 0;
  virtual void unpin_history() = 0;
};

enum class SnapshotScope : std::uint8_t {
  kWithHistory,
  kForCatchUp,  // The same, but it ends at the last flush if the disk has no room for another.
  kTablesOnly,  // And the fragments of uncommitted transactions.
};

struct OwnerOptions {
  Epoch epoch{};
  // If true, commits wait for acknowledge(), those in doubt included. If false, every complete
  // commit that the copy holds is committed.
  bool requires_acknowledgement = false;
  std::shared_ptr<OwnershipConfirmer> confirmer;          // nullptr if no other copy can take over.
  std::shared_ptr<ReplicationWindow> replication_window;  // May be nullptr.
  // From TransactionManager::export_transactions() on the previous owner.
  std::string_view carried_transactions;
  Duration carried_age{};  // The time since they arrived.
};

// What protects an owner's commits. The default is for an owner whose commits wait for a standby.
struct Redundancy {
  bool is_last_full_copy = false;  // See StoreOptions::keeps_last_copy_serving.
  bool refuses_commits = false;    // No second disk is available, and the configuration needs one.
  // The commits through this one may lack that disk, so no session may learn that they succeeded.
  Sequence unreplicated{};

  bool operator==(const Redundancy&) const = default;
};

struct AccountStatistics {
  bool is_open = false;
  std::uint64_t commit_count = 0;     // Sequenced here as owner, since the store was opened.
  std::uint64_t data_bytes = 0;       // Keys and values, uncompressed.
  std::uint64_t engine_bytes = 0;     // On disk.
  std::uint64_t unflushed_bytes = 0;  // At least what a flush would add to `engine_bytes`.
  std::uint64_t log_bytes = 0;
  std::uint64_t unapplied_bytes = 0;
  // An upper bound of the change log bytes after the oldest pin or stream.
  std::uint64_t pinned_bytes = 0;
  // Those of them that retention could otherwise remove.
  std::uint64_t pinned_excess_bytes = 0;
  TransactionStatistics transactions;
};

// Damage that leaves a copy in service, because another copy may have it too or may be worse.
struct ToleratedDamage {
  Error error;
  // The tables could not be read, or differ from their checksums although their files are valid.
  // Otherwise only the change logs are damaged.
  bool affects_tables = false;
};

// One copy of an account on this server. It starts as a replica, also after a restart. Its engine
// and change logs open on demand and close when idle; functions that open them say so. Thread-safe.
// After deletion or Store::stop(), functions fail with kNotOwner. It must not outlive its Store.
class Account : public RecordExpander {
 public:
  virtual ~Account() = default;

  virtual CopyKey get_key() const = 0;
  virtual Progress get_progress() const = 0;
  virtual AccountStatistics get_statistics() const = 0;
  // No call is running or follows once remove_observer() has returned.
  virtual void add_observer(ProgressObserver& observer) = 0;
  virtual void remove_observer(ProgressObserver& observer) = 0;
  // Both fail with kTimeout, or with the error that keeps the copy from advancing.
  virtual Result<void> wait_until_durable(Sequence sequence, TimePoint deadline) = 0;
  virtual Result<void> wait_until_applied(Sequence sequence, TimePoint deadline) = 0;

  // Opaque bytes of the cluster layer. set_metadata() waits for one WAL sync, which concurrent
  // calls share.
  virtual std::string get_metadata() const = 0;
  virtual Result<void> set_metadata(std::string_view metadata) = 0;

  // The owner's side.

  // The entry point for sessions, and for a fence. Opens the account and waits until inherited
  // commits are applied; otherwise it costs a spin lock. The account stays open while the result or
  // one of its transactions is held, so call it for each transaction. kNotOwner on a replica,
  // and on an owner that has a standby and cannot read its own files.
  virtual Result<std::shared_ptr<TransactionManager>> get_transactions() = 0;

  virtual bool is_owner() const = 0;
  // Whether any database may have a key in kScheduleSpace. Does not open the account.
  virtual bool has_schedule() const = 0;
  // Call it before an orderly stop; see TransactionManager::release_counter_reservations().
  virtual void release_counter_reservations() = 0;
  // That of the last become_owner().
  virtual Epoch get_first_owner_epoch() const = 0;
  // Discards an incomplete last commit. Opens the account only for carried transactions, and then
  // first waits for all commits to be applied. Requires: a replica.
  virtual Result<void> become_owner(const OwnerOptions& options) = 0;
  // Closes the TransactionManager. Commits complete if they were acknowledged, or if
  // commit_through() covers them before `decision_deadline`; the others report kOutcomeUnknown and
  // stay in doubt. Nothing is sequenced after it returns.
  virtual void become_replica(TimePoint decision_deadline = TimePoint::min()) = 0;
  // For later commits' records.
  virtual void set_epoch(Epoch epoch) = 0;
  // Turning it on affects the commits after the returned sequence, so publish a standby only once
  // it is durable through that one. Turning it off commits everything that waits.
  virtual Sequence set_acknowledgement_required(bool is_required) = 0;
  virtual void set_redundancy(Redundancy redundancy) = 0;
  // The standby holds the commits through `sequence` durably. Never suspends.
  virtual void acknowledge(Sequence sequence) = 0;
  // Delays commits so that they average at most this many record bytes; 0 removes the limit.
  virtual void set_write_rate_limit(std::uint64_t bytes_per_second) = 0;

  // Samples the working set for another copy's repeat_reads(). Neither opens the account.
  virtual void start_recording_reads() = 0;
  virtual std::string stop_recording_reads() = 0;
  // The same for the rows in the row cache, whenever they were read. Suspends.
  virtual std::string list_cached_reads() = 0;

  // The replica's side.

  // Loads what those reads need into the caches, until `deadline`.
  virtual Result<void> repeat_reads(std::string_view reads, TimePoint deadline) = 0;

  // Checks `records`, which are any number of whole records from a CommitStream, and adds them to
  // the WAL without waiting for the sync. They must continue the log, or restart its incomplete
  // last commit; otherwise kFailedPrecondition. Damage is kCorruption, a full disk kNoSpace. Never
  // waits for replay: what is not applied overflows to disk.
  virtual Result<void> append_records(std::string_view records) = 0;
  // The same for records whose owner obeys Store::update_backpressure(), and waits for their
  // acknowledgement. They do not wait for a checkpoint that only lags.
  virtual Result<void> append_link_records(std::string_view records) = 0;
  // Passes on the owner's Progress::committed; it is capped at this copy's sequenced commit. Replay
  // follows in the background. Never suspends.
  virtual void commit_through(Sequence sequence) = 0;
  // Prepares for a switch to this copy: opens it, warms its caches, and imports the result of
  // TransactionManager::export_ahead(). become_owner() completes that, if it follows within 10 s.
  // Requires: all that the owner had published at the export is applied.
  virtual Result<void> prepare_ownership(std::string_view exported_ahead) = 0;
  // Durably removes the commits after `sequence`. kFailedPrecondition if one is committed.
  virtual Result<void> discard_after(Sequence sequence) = 0;

  // History.

  // Returns this copy's head as of `sequence`, or kNotFound if it is beyond the log's end or no
  // longer retained. Opens the account only for a sequence below the applied one.
  virtual Result<Head> find_head(Sequence sequence) = 0;
  // Starts with the commit after `after`. Opens the account only while it reads change logs.
  virtual Result<std::unique_ptr<CommitStream>> open_stream(Sequence after, StreamEnd end) = 0;
  // One database's change log, from `first` on. Keeps the account open.
  virtual Result<std::unique_ptr<changelog::Reader>> open_log(DatabaseId database,
                                                              LogPosition first) = 0;
  virtual std::unique_ptr<RetentionPin> pin_history(Sequence after) = 0;
  // These three open the account. Of each database, the last two cover the oldest segments that lie
  // within `archived`. Pinned ones are not removed.
  virtual Result<HistoryBounds> get_history_bounds() = 0;
  virtual Result<std::uint64_t> count_archived_bytes(SequenceRange archived) = 0;
  virtual Result<void> trim_history(SequenceRange archived) = 0;
  // As of the applied commit. Both open the account.
  virtual Result<AccountContents> get_contents() = 0;
  virtual Result<engine::Snapshot> get_snapshot() = 0;
  // As get_contents(), after it has checked all files and compared every space's checksum with a
  // full scan. Commits continue meanwhile. Damage is reported as by any other read.
  // Success clears get_tolerated_damage().
  virtual Result<AccountContents> verify_contents() = 0;
  // Rewrites the table files without the rows that the applied commits up to `through` have deleted
  // or replaced. Commits continue meanwhile.
  virtual Result<void> compact_tables(Sequence through,
                                      absl::FunctionRef<Result<void>()> check_cancelled) = 0;

  // Snapshots.

  // Flushes and links; commits continue meanwhile. It lacks the files that trim_history() would
  // remove for `omitted`, and other files may lack the records in that range. install_snapshot()
  // then needs the same range.
  virtual Result<std::unique_ptr<FileSnapshot>> create_snapshot(
      SnapshotScope scope = SnapshotScope::kWithHistory, SequenceRange omitted = {}) = 0;
  // Whether the copy was created for a snapshot that has not been installed.
  virtual bool is_awaiting_snapshot() const = 0;
  // Opens or creates a file of the awaited snapshot, for the caller to write and sync.
  // kInvalidArgument for a name that no snapshot has.
  virtual Result<std::unique_ptr<File>> open_snapshot_file(std::string_view name) = 0;
  // Does install_snapshot()'s work for one such file in advance, while it is in the page cache.
  // Requires: the file is complete, and is not written during or after this call without being
  // opened again.
  virtual void verify_snapshot_file(std::string_view name) = 0;
  // Makes the names of those files durable, for a transfer that is to resume after a power loss.
  virtual Result<void> sync_snapshot_directories() = 0;
  // Checks the head and every checksum in the received files, makes them durable as the copy's
  // contents, and starts replay. With `tolerates_log_damage`, the change logs may be damaged.
  // A SnapshotScope::kTablesOnly needs `history_sources`, which are opaque and not empty. Reads of
  // its history then wait for a HistoryBackfill.
  virtual Result<void> install_snapshot(bool tolerates_log_damage = false,
                                        std::string_view history_sources = {},
                                        SequenceRange omitted = {}) = 0;
  // Empty once the history is complete. Reads a file, but does not open the account.
  virtual Result<std::string> read_history_sources() = 0;
  virtual Result<std::unique_ptr<HistoryBackfill>> open_backfill() = 0;
  // For another copy's backfill; see LogSet::read_range(). Opens the account.
  virtual Result<std::string> read_history_range(const changelog::HistoryRange& range) = 0;

  // Damage.

  // Stops serving and replay until the copy is deleted, also across restarts. Its files and its
  // unapplied commits are kept.
  virtual void quarantine(Error reason) = 0;
  virtual std::optional<Error> get_quarantine_reason() const = 0;
  virtual std::optional<ToleratedDamage> get_tolerated_damage() const = 0;
  // When the installation or verify_contents() last found the tables intact, in this process.
  virtual std::optional<TimePoint> get_verification_time() const = 0;
  // Removes every change log segment that is neither pinned nor still being written. Waits up to
  // 5 s for pins to be released.
  virtual Result<void> discard_history() = 0;
};

}  // namespace tenantdb::txn
