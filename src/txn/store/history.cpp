#include "txn/store/history.h"

#include <limits>

#include "base/probe.h"
#include "changelog/log_readers.h"
#include "changelog/staged_readers.h"
#include "txn/store/queue_reader.h"

namespace tenantdb::txn {
namespace {

constexpr Sequence kNoLimit{std::numeric_limits<std::uint64_t>::max()};
// A reader of the change logs checks this often whether it has reached the queue.
constexpr std::size_t kLogRunBytes = std::size_t{256} << 10;

// Replication does without history that cannot be fetched, as if retention had removed it.
template <typename T>
Result<T> treat_unavailable_as_removed(Result<T> result) {
  if (result.has_error(ErrorCode::kUnavailable)) {
    return Error{ErrorCode::kNotFound, result.error().message};
  }
  return result;
}

bool is_quarantined(const AccountLog& log) {
  return log.check_health().has_error(ErrorCode::kCorruption);
}

class HistoryPin final : public RetentionPin {
 public:
  HistoryPin(const History& history, Sequence after, bool is_stream)
      : history_(history), pin_{after, is_stream} {
    history_.log.add_pin(pin_);
  }
  ~HistoryPin() override { history_.log.remove_pin(pin_); }

  void advance(Sequence sequence) override { history_.log.move_pin(pin_, sequence); }

 private:
  const History history_;
  AccountLog::Pin pin_;
};

// Prefers the queue, and falls back to the change logs for records that have left it.
class HistoryReader {
 public:
  HistoryReader(const History& history, Sequence after, bool reads_quarantined_copy = false)
      : context_(history.context),
        log_(history.log),
        reads_quarantined_copy_(reads_quarantined_copy),
        storage_manager_(history.storage_manager),
        queue_(history.context, history.log, RecordIndex::get_first_after(after)) {}

  Sequence get_last_complete() const {
    return Sequence{to_number(queue_.get_next_index().sequence) - 1};
  }

  // From the change logs, it may also return applied records after the commit `last`.
  Result<std::optional<changelog::Record>> read_next(Sequence last) {
    while (true) {
      if (log_run_bytes_ == 0) {
        Result<std::optional<changelog::Record>> record = queue_.read_next(last);
        if (record.ok() || !(record.has_error(ErrorCode::kNotFound) || can_read_logs_instead())) {
          logs_ = nullptr;
          return record;
        }
        TDB_TRY(begin_log_run());
      }
      TDB_ASSIGN(const std::optional<changelog::Record> record,
                 storage_manager_.report_log_damage(logs_->read_next()));
      if (!record.has_value()) {
        if (std::exchange(log_run_bytes_, 0) == kLogRunBytes) {
          return make_error(ErrorCode::kCorruption, "the history has a gap: sequence={}",
                            to_number(queue_.get_next_index().sequence));
        }
      } else if (record->header.get_index() >= queue_.get_next_index()) {
        const Result<changelog::Record> complete = storage_manager_.report_log_damage(
            log_set_ != nullptr ? changelog::attach_payload(*log_set_, *record, fragment_)
                                : *record);
        if (!complete.ok()) {
          log_run_bytes_ = 0;  // The next call seeks to this record again.
          logs_ = nullptr;
          return complete.error();
        }
        log_run_bytes_ -= std::min(log_run_bytes_, complete->bytes.size());
        queue_.skip_to(record->header.get_next_index());
        return *complete;
      }
    }
  }

 private:
  // An open storage has the applied records of an unreadable shared file.
  bool can_read_logs_instead() const {
    return queue_.get_next_index().sequence <= log_.get_progress().applied &&
           log_.check_health().ok();
  }

  Result<void> begin_log_run() {
    if (logs_ == nullptr) {
      TDB_PROBE("store.stream_reads_change_logs");
      TDB_ASSIGN(logs_, open_logs());
    }
    log_run_bytes_ = kLogRunBytes;
    return {};
  }

  Result<std::unique_ptr<changelog::Reader>> open_logs() {
    std::shared_ptr<AccountStorage> storage = storage_manager_.get_if_open();
    if (!reads_quarantined_copy_ || !is_quarantined(log_)) {
      TDB_ASSIGN(storage, storage_manager_.open_temporarily());
    }
    log_set_ = storage != nullptr ? &storage->get_logs() : nullptr;
    if (storage != nullptr) {
      return changelog::open_merged_reader(storage->share_logs(), get_last_complete());
    }
    // The logs' manifest is in the damaged engine.
    return changelog::open_directory_reader(
        context_.runtime, context_.file_system,
        fmt::format("{}/{}", storage_manager_.get_directory(), kLogDirectory), get_last_complete(),
        storage_manager_.get_summary().flushed.sequence);
  }

  StoreContext& context_;
  const AccountLog& log_;
  const bool reads_quarantined_copy_;
  StorageManager& storage_manager_;
  QueueReader queue_;
  std::unique_ptr<changelog::Reader> logs_;
  const changelog::LogSet* log_set_ = nullptr;  // `logs_` keeps it alive.
  std::shared_ptr<const std::string> fragment_;
  std::size_t log_run_bytes_ = 0;  // To read from `logs_` before the queue is tried again.
};

Result<Sequence> get_stream_limit(const AccountLog& log, StreamEnd end) {
  if (end == StreamEnd::kApplied && is_quarantined(log)) {
    return log.get_progress().durable;
  }
  TDB_TRY(log.check_health());
  return end == StreamEnd::kApplied ? log.get_progress().applied : kNoLimit;
}

class HistoryStream final : public CommitStream {
 public:
  HistoryStream(const History& history, Sequence after, StreamEnd end)
      : log_(history.log),
        end_(end),
        discard_count_(log_.get_discard_count()),
        pin_(history, after, true),
        reader_(history, after, end == StreamEnd::kApplied) {}

  Result<std::size_t> read_records(std::string& output, std::size_t max_bytes) override {
    if (end_ == StreamEnd::kApplied) {
      pin_.advance(get_sequence());
    }
    const std::size_t old_size = output.size();
    const Result<void> result = copy_records(output, max_bytes);
    // Checked last, so that records from before and after a discard are never returned together.
    if (end_ == StreamEnd::kSequenced && log_.get_discard_count() != discard_count_) {
      output.resize(old_size);
      return make_error(ErrorCode::kAborted, "the log's end has been discarded: sequence={}",
                        to_number(get_sequence()));
    }
    if (output.size() == old_size) {
      // After some records, the next call repeats the error.
      TDB_TRY(end_ == StreamEnd::kSequenced ? treat_unavailable_as_removed(result) : result);
      return std::size_t{0};
    }
    // Applied commits stay pinned until the next call, since the caller reads their fragment files.
    if (end_ == StreamEnd::kSequenced) {
      pin_.advance(get_sequence());
    }
    return output.size() - old_size;
  }

  Sequence get_sequence() const override { return reader_.get_last_complete(); }

 private:
  Result<void> copy_records(std::string& output, std::size_t max_bytes) {
    TDB_ASSIGN(const Sequence last, get_stream_limit(log_, end_));
    for (const std::size_t old_size = output.size(); output.size() - old_size < max_bytes;) {
      TDB_ASSIGN(const std::optional<changelog::Record> record, reader_.read_next(last));
      if (!record.has_value()) {
        break;
      }
      output.append(record->bytes);
    }
    return {};
  }

  AccountLog& log_;
  const StreamEnd end_;
  const std::uint64_t discard_count_;
  HistoryPin pin_;
  HistoryReader reader_;
};

class DamageReportingReader final : public changelog::Reader {
 public:
  DamageReportingReader(History history, std::unique_ptr<changelog::Reader> reader)
      : history_(std::move(history)), reader_(std::move(reader)) {}

  Result<std::optional<changelog::Record>> read_next() override {
    return history_.storage_manager.report_log_damage(reader_->read_next());
  }

 private:
  const History history_;
  const std::unique_ptr<changelog::Reader> reader_;
};

class LinkedSnapshot final : public FileSnapshot {
 public:
  LinkedSnapshot(ScratchSpace::Path directory, AccountStorage::LinkedFiles linked,
                 std::unique_ptr<RetentionPin> pin)
      : directory_(std::move(directory)), linked_(std::move(linked)), pin_(std::move(pin)) {}

  const AccountContents& get_contents() const override { return linked_.contents; }
  const std::vector<SnapshotFile>& get_files() const override { return linked_.files; }
  const std::string& get_directory() const override { return *directory_; }
  void unpin_history() override { pin_.reset(); }

 private:
  const ScratchSpace::Path directory_;
  const AccountStorage::LinkedFiles linked_;
  std::unique_ptr<RetentionPin> pin_;
};

Error make_beyond_end_error(Sequence sequence, Head end) {
  return make_error(ErrorCode::kNotFound, "the log ends earlier: sequence={} last_sequence={}",
                    to_number(sequence), to_number(end.sequence));
}

}  // namespace

Result<Head> find_head(const History& history, Sequence sequence) {
  const Head end = history.log.get_end().head;
  for (const Head head : {end, history.log.get_applied_head(), Head{}}) {
    if (head.sequence == sequence) {
      return head;
    }
  }
  // The previous standby of an idle account attaches at this commit, right after a move.
  if (const auto storage = history.storage_manager.get_if_open();
      storage != nullptr && storage->get_snapshot_head().sequence == sequence) {
    return storage->get_snapshot_head();
  }
  HistoryReader reader(history, Sequence{to_number(sequence) - 1});
  while (true) {
    TDB_ASSIGN(const std::optional<changelog::Record> record,
               treat_unavailable_as_removed(reader.read_next(sequence)));
    if (!record.has_value()) {
      return make_beyond_end_error(sequence, end);
    }
    if (record->header.is_last_part()) {
      return Head{sequence, record->header.hash};
    }
  }
}

Result<std::unique_ptr<CommitStream>> open_stream(const History& history, Sequence after,
                                                  StreamEnd end) {
  auto stream = std::make_unique<HistoryStream>(history, after, end);
  TDB_TRY(get_stream_limit(history.log, end));
  const Progress progress = history.log.get_progress();
  if (after > progress.sequenced.sequence) {
    return make_beyond_end_error(after, progress.sequenced);
  }
  if (after < progress.applied && !is_quarantined(history.log) &&
      !history.log.is_queued(RecordIndex::get_first_after(after))) {
    TDB_ASSIGN(const auto storage, history.storage_manager.open_temporarily());
    TDB_TRY(storage->get_logs().seek_after(after));
  }
  return stream;
}

Result<std::unique_ptr<changelog::Reader>> open_log(const History& history, DatabaseId database,
                                                    LogPosition first) {
  TDB_ASSIGN(const auto storage, history.storage_manager.open_temporarily());
  TDB_ASSIGN(auto reader, changelog::open_database_reader(storage->share_logs(), database, first));
  return std::make_unique<DamageReportingReader>(history, std::move(reader));
}

Result<void> visit_expanded(const History& history, const changelog::Record& record,
                            RecordVisitor visitor) {
  TDB_ASSIGN(const auto storage, history.storage_manager.open());
  Result<void> visited;
  Result<void> result = changelog::visit_expanded(
      storage->get_logs().get_fragments(), record,
      [&](const changelog::Record& part) { return visited = visitor(part); });
  return visited.ok() ? history.storage_manager.report_log_damage(result) : result;
}

std::unique_ptr<RetentionPin> pin_history(const History& history, Sequence after) {
  return std::make_unique<HistoryPin>(history, after, false);
}

Result<HistoryBounds> get_history_bounds(const History& history) {
  TDB_ASSIGN(const auto storage, history.storage_manager.open_temporarily());
  // A former standby attaches at the last commit, whose hash is in its record.
  const std::uint64_t applied = to_number(history.log.get_applied_head().sequence);
  return HistoryBounds{
      .start = storage->get_logs().get_start_sequence(),
      .removed = storage->get_logs().get_removed_sequence(),
      .needed_after = Sequence{applied - std::min<std::uint64_t>(applied, 1)},
      .aged_through = history.storage_manager.get_retention().compute_policy().recent_after};
}

Result<std::uint64_t> count_archived_bytes(const History& history, SequenceRange archived) {
  TDB_ASSIGN(const auto storage, history.storage_manager.open());
  std::uint64_t byte_count = 0;
  for (const changelog::SegmentFile& file : storage->get_logs().list_archived_files(archived)) {
    byte_count += file.size;
  }
  return byte_count;
}

Result<void> trim_history(const History& history, SequenceRange archived) {
  TDB_ASSIGN(const auto storage, history.storage_manager.open());
  if (storage->get_summary().flushed.sequence < archived.through) {
    TDB_TRY(history.storage_manager.flush());  // Retention removes only flushed commits.
  }
  return history.storage_manager.report_table_damage(storage->flush(
      {.archived = archived, .pinned_after = archived.through, .find_current_pin = [&] {
         return history.log.get_pinned_sequence();
       }}));
}

Result<std::unique_ptr<FileSnapshot>> create_snapshot(const History& history, SnapshotScope scope,
                                                      SequenceRange omitted) {
  // A move away is the remedy for a full disk, and needs a flush and new directories.
  TDB_TRY(history.context.runtime.run_blocking(
      [&] { return history.context.snapshot_reserve.release_if_disk_is_full(); }));
  TDB_ASSIGN(const auto storage, history.storage_manager.open_temporarily());
  TDB_TRY(history.storage_manager.restore_segment_sizes(*storage));
  auto pin = pin_history(history, scope == SnapshotScope::kForCatchUp
                                      ? storage->get_flushed_sequence()
                                      : history.log.get_applied_head().sequence);
  ScratchSpace& scratch = history.context.scratch;
  const std::string directory = scratch.generate_path();
  Result<AccountStorage::LinkedFiles> linked =
      history.storage_manager.report_table_damage(storage->link_files(directory, scope, omitted));
  if (!linked.ok()) {
    scratch.queue_removal(directory);
    return linked.error();
  }
  std::uint64_t byte_count = 0;
  for (const SnapshotFile& file : linked->files) {
    byte_count += file.size;
  }
  pin->advance(linked->contents.head.sequence);
  return std::make_unique<LinkedSnapshot>(scratch.adopt_path(directory, byte_count),
                                          std::move(*linked), std::move(pin));
}

}  // namespace tenantdb::txn
