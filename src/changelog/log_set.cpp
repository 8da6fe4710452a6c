#include "changelog/log_set.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

#include "base/probe.h"
#include "changelog/block_writer.h"

namespace tenantdb::changelog {
namespace {

// This many files are written before any of them is synced, so that they share a journal commit.
constexpr std::size_t kMaxOpenFiles = 32;
// The manifest stores the time of the removed commits as an empty log of this database, which every
// version 2 reader accepts. The log's last sequence says for which removal the time is valid.
constexpr DatabaseId kRemovedTimeLog{0xffff'fffe};

bool is_partly_archived(DatabaseId database, const DatabaseLog& log, SequenceRange archived) {
  if (database == kFragmentStubLog || log.get_segments().empty()) {
    return false;
  }
  const Segment& segment = log.get_segments().front();
  return segment.first_sequence > archived.after && segment.first_sequence < archived.through &&
         segment.last_sequence > archived.through;
}

}  // namespace

std::string get_segment_name(DatabaseId database, LogPosition first_position) {
  return fmt::format("{}-{}.log", to_number(database), to_number(first_position));
}

Result<std::unique_ptr<LogSet>> LogSet::open(Runtime& runtime, FileSystem& file_system,
                                             std::string directory, SegmentLimits limits,
                                             std::string_view manifest) {
  auto logs = std::make_unique<LogSet>(runtime, file_system, std::move(directory), limits);
  if (!manifest.empty()) {
    const std::lock_guard guard(logs->mutex_);
    TDB_TRY(logs->decode_manifest(manifest));
    logs->recount_totals();
  }
  return logs;
}

LogSet::LogSet(Runtime& runtime, FileSystem& file_system, std::string directory,
               SegmentLimits limits)
    : runtime_(runtime),
      file_system_(file_system),
      directory_(std::move(directory)),
      limits_(limits),
      missing_files_(runtime),
      fragments_(runtime, file_system, directory_, missing_files_) {}

LogSet::~LogSet() {
  set_pending_file_count(0);
}

void LogSet::report_files_to(InodeCounters& counters) {
  const std::lock_guard guard(mutex_);
  inode_counters_ = &counters;
  counters.pending += pending_file_count_;
}

void LogSet::set_pending_file_count(std::int64_t count) {
  if (inode_counters_ != nullptr) {
    inode_counters_->pending += count - pending_file_count_;
  }
  pending_file_count_ = count;
}

// A measurement during the flush must not count the file twice, nor one before it not at all.
void LogSet::record_file_creation() {
  const std::lock_guard guard(mutex_);
  if (inode_counters_ != nullptr && pending_file_count_ > 0) {
    --inode_counters_->available;
    set_pending_file_count(pending_file_count_ - 1);
  }
}

Result<void> LogSet::decode_manifest(std::string_view manifest) {
  ByteReader reader(manifest);
  removed_sequence_ = Sequence{reader.read_varint()};
  while (!reader.empty()) {
    const auto database = static_cast<DatabaseId>(reader.read_varint());
    logs_[database] = DatabaseLog::decode(reader);
    if (database == kFragmentStubLog) {
      fragments_.decode_manifest(reader);
    }
  }
  if (const auto entry = logs_.extract(kRemovedTimeLog); removed_sequence_ > Sequence{0}) {
    removed_time_ =
        entry && entry.mapped().get_last_index().sequence == removed_sequence_
            ? WallTime(WallTime::duration(to_number(entry.mapped().get_last_position())))
            : WallTime::max();
  }
  if (!reader.ok()) {
    return make_error(ErrorCode::kCorruption, "malformed change log manifest: directory={}",
                      directory_);
  }
  return {};
}

std::string LogSet::get_path(DatabaseId database, const Segment& segment) const {
  return directory_ + "/" + get_segment_name(database, segment.first_position);
}

void LogSet::append(std::string_view records) {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = 0;
  while (!records.empty()) {
    Record record = take_record(records);
    DatabaseLog& log = logs_[record.header.database];
    if (record.header.get_index() > log.get_last_index()) {
      const std::size_t segment_count = log.get_segments().size();
      std::string stub;
      if (record.header.is_fragment()) {
        fragments_.add_fragment(record);
        stub = make_fragment_stub(record);
        record.bytes = stub;
      } else if (record.header.is_staged()) {
        fragments_.add_commit(record);
      }
      log.append(record, append_limits_);
      if (log.get_segments().size() != segment_count) {
        ++segment_count_;
        set_pending_file_count(pending_file_count_ + 1);
      }
      byte_count += record.bytes.size();
    }
  }
  unsynced_bytes_ += byte_count;
}

std::uint64_t LogSet::get_bytes_after(Sequence sequence) const {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = fragments_.get_bytes_after(sequence);
  for (const auto& [database, log] : logs_) {
    byte_count += log.get_end() - log.seek_sequence(get_successor(sequence));
  }
  return byte_count;
}

LogTotals LogSet::get_totals() const {
  const std::lock_guard guard(mutex_);
  LogTotals totals{.byte_count =
                       fragments_.get_uncommitted_bytes() + fragments_.get_released_bytes()};
  for (const auto& [database, log] : logs_) {
    if (!log.get_segments().empty()) {
      const std::uint64_t byte_count = get_log_bytes(database, log);
      totals.byte_count += byte_count;
      totals.largest_byte_count = std::max(totals.largest_byte_count, byte_count);
      totals.oldest_time = std::min(totals.oldest_time, log.get_segments().front().last_time);
    }
  }
  return totals;
}

LogExtent LogSet::get_extent(DatabaseId database) const {
  const std::lock_guard guard(mutex_);
  const auto entry = logs_.find(database);
  if (entry == logs_.end()) {
    return {};
  }
  const DatabaseLog& log = entry->second;
  return {log.get_oldest_position(), get_log_bytes(database, log), log.get_last_position()};
}

std::vector<SegmentFile> LogSet::list_files() const {
  const std::lock_guard guard(mutex_);
  std::vector<SegmentFile> files = fragments_.list_files();
  for (const auto& [database, log] : logs_) {
    const LogOffset synced_end = log.get_synced_end();
    for (const Segment& segment : log.get_segments()) {
      if (segment.offset < synced_end) {
        files.push_back({get_segment_name(database, segment.first_position),
                         std::min(segment.get_end(), synced_end) - segment.offset});
      }
    }
  }
  return files;
}

Sequence LogSet::get_removed_sequence() const {
  const std::lock_guard guard(mutex_);
  return removed_sequence_;
}

Sequence LogSet::get_start_sequence() const {
  const std::lock_guard guard(mutex_);
  Sequence start = removed_sequence_;
  for (const auto& [database, log] : logs_) {
    if (!log.get_segments().empty()) {
      start = std::min(start, Sequence{to_number(log.get_segments().front().first_sequence) - 1});
    }
  }
  return start;
}

Result<std::unique_ptr<LogSet>> LogSet::open_manifest(std::string_view manifest) const {
  return open(runtime_, file_system_, directory_, limits_, manifest);
}

std::vector<SegmentFile> LogSet::list_archived_files(SequenceRange range) const {
  std::unique_lock lock(mutex_);
  const std::string manifest = encode_manifest();
  lock.unlock();
  return open_manifest(manifest).value()->remove_archived_files(range);
}

std::vector<SegmentFile> LogSet::list_partly_archived_files(SequenceRange archived) const {
  std::vector<SegmentFile> files;
  const std::lock_guard guard(mutex_);
  for (const auto& [database, log] : logs_) {
    if (is_partly_archived(database, log, archived)) {
      const Segment& segment = log.get_segments().front();
      files.push_back({get_segment_name(database, segment.first_position), segment.size});
    }
  }
  return files;
}

std::vector<SegmentFile> LogSet::list_absent_files(std::vector<SegmentFile> files) const {
  absl::flat_hash_set<std::string> listed_names;
  for (SegmentFile& file : list_files()) {
    listed_names.insert(std::move(file.name));
  }
  std::erase_if(files, [&](const SegmentFile& file) { return listed_names.contains(file.name); });
  return files;
}

std::vector<SegmentFile> LogSet::remove_archived_files(SequenceRange range) {
  std::vector<SegmentFile> files = list_files();
  publish(std::max(get_published_sequence(), range.through));
  apply_retention({.archived = range, .pinned_after = range.through});
  return list_absent_files(std::move(files));
}

bool LogSet::cut_segment(SequenceRange archived, const RecordHeader& first, std::uint64_t size) {
  const std::lock_guard guard(mutex_);
  const auto entry = logs_.find(first.database);
  if (entry == logs_.end() || !is_partly_archived(first.database, entry->second, archived)) {
    return false;
  }
  DatabaseLog& log = entry->second;
  if (const Segment& segment = log.get_segments().front();
      first.sequence <= segment.first_sequence || first.sequence > archived.through ||
      size >= segment.size) {
    return false;
  }
  log.cut_first_segment(first, size);
  fragments_.release_commits(first.database, first.sequence);
  // The commit of `first` counts as removed, since the time of the one before it is unknown.
  if (first.sequence > removed_sequence_) {
    removed_sequence_ = first.sequence;
    removed_time_ = first.time;
  }
  may_have_unlisted_files_ = true;
  return true;
}

WallTime LogSet::get_removed_time() const {
  const std::lock_guard guard(mutex_);
  return removed_time_;
}

void LogSet::record_commit_time(Sequence sequence, WallTime time) {
  const std::lock_guard guard(mutex_);
  if (sequence == removed_sequence_ && removed_time_ == WallTime::max()) {
    removed_time_ = time;
  }
}

Sequence LogSet::seal_segments() {
  const std::lock_guard guard(mutex_);
  Sequence last{};
  for (const auto& [database, log] : logs_) {
    last = std::max(last, log.get_last_index().sequence);
  }
  append_limits_.sealed_through = std::max(append_limits_.sealed_through, last);
  return last;
}

RemovedHistory LogSet::apply_retention(const RetentionPolicy& policy) {
  std::unique_lock lock(mutex_);
  const Sequence last_removable =
      std::min({policy.pinned_after, policy.find_current_pin().value_or(policy.pinned_after),
                get_published_sequence()});
  const auto is_removable = [&](const Segment& segment) {
    return segment.last_sequence <= last_removable;
  };
  const auto exceeds_limit = [&](DatabaseId database, const DatabaseLog& log) TDB_REQUIRES(mutex_) {
    const std::uint64_t byte_count = get_log_bytes(database, log);
    const Segment& first = log.get_segments().front();
    return byte_count > policy.max_database_bytes ||
           first.last_sequence <= expired_through_[database] ||
           (first.first_sequence > policy.archived.after &&
            first.last_sequence <= policy.archived.through) ||
           (first.last_sequence <= policy.recent_after &&
            (byte_count > policy.target_database_bytes || first.last_time < policy.oldest_time));
  };

  std::uint64_t total_bytes = fragments_.get_released_bytes();
  RemovedHistory removed;
  std::vector<std::pair<Sequence, DatabaseId>> candidates;
  for (auto& [database, log] : logs_) {
    total_bytes += get_log_bytes(database, log);
    const std::vector<Segment>& segments = log.get_segments();
    while (!segments.empty() && is_removable(segments.front()) && exceeds_limit(database, log)) {
      expire_first_segment(database, policy.recent_after, removed);
    }
    for (std::size_t index = 0; index < segments.size() && is_removable(segments[index]); ++index) {
      candidates.emplace_back(segments[index].last_sequence, database);
    }
  }
  std::ranges::sort(candidates);
  for (auto candidate = candidates.begin();
       candidate != candidates.end() && total_bytes - removed.byte_count > policy.max_total_bytes;
       ++candidate) {
    expire_first_segment(candidate->second, policy.recent_after, removed);
  }
  recount_totals();
  lock.unlock();
  if (removed.byte_count > 0 && missing_files_.get_byte_count() > 0) {
    missing_files_.retain_files(list_history_files());
  }
  return removed;
}

void LogSet::expire_first_segment(DatabaseId database, Sequence recent_after,
                                  RemovedHistory& removed) {
  TDB_PROBE("changelog.segment_expired");
  DatabaseLog& log = logs_.at(database);
  const Segment& segment = log.get_segments().front();
  const std::uint64_t byte_count =
      segment.size + fragments_.release_commits(database, segment.last_sequence);
  if (segment.last_sequence > removed_sequence_) {
    removed_time_ = segment.last_time;
  }
  removed_sequence_ = std::max(removed_sequence_, segment.last_sequence);
  removed.byte_count += byte_count;
  removed.recent_byte_count += segment.last_sequence > recent_after ? byte_count : 0;
  may_have_unlisted_files_ = true;
  log.remove_first_segment();
}

bool LogSet::release_abandoned_fragments() {
  const bool has_released = fragments_.release_abandoned();
  may_have_unlisted_files_ |= has_released;
  return has_released;
}

std::uint64_t LogSet::get_log_bytes(DatabaseId database, const DatabaseLog& log) const {
  return log.get_end() - log.get_start() + fragments_.get_database_bytes(database);
}

void LogSet::recount_totals() {
  std::uint64_t byte_count = 0;
  std::uint64_t segment_count = 0;
  std::int64_t pending_file_count = 0;
  for (const auto& [database, log] : logs_) {
    const std::vector<Segment>& segments = log.get_segments();
    byte_count += log.get_end() - log.get_synced_end();
    segment_count += segments.size();
    pending_file_count += segments.end() - std::ranges::lower_bound(segments, log.get_synced_end(),
                                                                    {}, &Segment::offset);
  }
  segment_count_ = segment_count;
  set_pending_file_count(pending_file_count);
  unsynced_bytes_ = byte_count;
}

std::string LogSet::encode_manifest() const {
  std::string manifest;
  append_varint(manifest, to_number(removed_sequence_));
  if (removed_sequence_ > Sequence{0}) {
    append_varint(manifest, to_number(kRemovedTimeLog));
    DatabaseLog({removed_sequence_, 0},
                static_cast<LogPosition>(removed_time_.time_since_epoch().count()))
        .encode(manifest);
  }
  for (const auto& [database, log] : logs_) {
    append_varint(manifest, to_number(database));
    log.encode(manifest);
  }
  // The stubs' log is the last one, and exists if there has been any fragment.
  fragments_.encode_manifest(manifest);
  return manifest;
}

LogFlush LogSet::begin_flush() {
  const std::lock_guard guard(mutex_);
  LogFlush flush{encode_manifest()};
  for (auto& [database, log] : logs_) {
    LogOffset segment_end = 0;
    for (const Block& block : log.freeze_blocks()) {
      if (block.offset >= segment_end) {
        flush.writes.push_back({database, log.find_segment(block.offset), {}});
        segment_end = flush.writes.back().segment.get_end();
      }
      flush.writes.back().blocks.push_back(block);
    }
  }
  return flush;
}

Result<void> LogSet::write_flush(LogFlush flush) {
  TDB_TRY(fragments_.sync_files());
  {
    // An earlier flush may have been running when this one began.
    const std::lock_guard guard(mutex_);
    for (LogFlush::Write& write : flush.writes) {
      const LogOffset synced_end = logs_[write.database].get_synced_end();
      std::erase_if(write.blocks, [&](const Block& block) { return block.offset < synced_end; });
    }
  }
  std::erase_if(flush.writes, [](const LogFlush::Write& write) { return write.blocks.empty(); });
  if (flush.writes.empty()) {
    return {};
  }
  TDB_TRY(runtime_.run_blocking([&] { return write_segments(flush); }));
  const std::lock_guard guard(mutex_);
  for (const LogFlush::Write& write : flush.writes) {
    logs_[write.database].mark_synced(write.segment.get_end());
  }
  recount_totals();
  return {};
}

Result<void> LogSet::write_segments(const LogFlush& flush) {
  const bool creates_file = std::ranges::any_of(flush.writes, [](const LogFlush::Write& write) {
    return write.blocks.front().offset == write.segment.offset;
  });
  if (creates_file) {
    TDB_TRY(file_system_.create_directory(directory_));
  }
  std::vector<std::unique_ptr<File>> files;
  for (const LogFlush::Write& write : flush.writes) {
    TDB_ASSIGN(files.emplace_back(), file_system_.open_file(get_path(write.database, write.segment),
                                                            {.mode = OpenMode::kOpenOrCreate,
                                                             .priority = IoPriority::kFlush}));
    if (write.blocks.front().offset == write.segment.offset) {
      record_file_creation();
    }
    TDB_TRY(write_blocks(*files.back(), write.segment.offset, write.blocks));
    if (files.size() == kMaxOpenFiles || &write == &flush.writes.back()) {
      for (const std::unique_ptr<File>& file : files) {
        TDB_TRY(file->sync());
      }
      files.clear();
    }
  }
  return creates_file ? sync_log_directory(file_system_, directory_) : Result<void>();
}

Result<void> LogSet::remove_unlisted_files(
    absl::FunctionRef<Result<void>(const std::string& path)> remove_file) {
  if (!may_have_unlisted_files_) {
    return {};
  }
  const std::lock_guard fragment_guard(fragments_.get_write_mutex());
  absl::flat_hash_set<std::string> listed_names;
  for (SegmentFile& file : list_files()) {
    listed_names.insert(std::move(file.name));
  }
  const Result<void> result = runtime_.run_blocking([&]() -> Result<void> {
    TDB_ASSIGN(const auto names, file_system_.list_directory(directory_));
    for (const std::string& name : names) {
      if (!listed_names.contains(name)) {
        TDB_TRY(remove_file(directory_ + "/" + name));
      }
    }
    return {};
  });
  may_have_unlisted_files_ = !result.ok() && !result.has_error(ErrorCode::kNotFound);
  return may_have_unlisted_files_ ? result : Result<void>();
}

Result<void> LogSet::find_missing_files() {
  TDB_ASSIGN(const std::vector<std::string> names,
             runtime_.run_blocking([&]() -> Result<std::vector<std::string>> {
               TDB_TRY(file_system_.create_directory(directory_));
               return file_system_.list_directory(directory_);
             }));
  for (const HistoryFile& file : list_history_files()) {
    if (file.last_sequence <= limits_.sealed_through &&
        !std::ranges::binary_search(names, file.name)) {
      missing_files_.add_file(file);
    }
  }
  return {};
}

void LogSet::expire_file(const HistoryFile& file) {
  const std::vector<DatabaseId> databases = file.range.staging
                                                ? fragments_.list_databases(*file.range.staging)
                                                : std::vector{file.range.database};
  const std::lock_guard guard(mutex_);
  for (const DatabaseId database : databases) {
    Sequence& sequence = expired_through_[database];
    sequence = std::max(sequence, file.last_sequence);
  }
}

std::vector<HistoryFile> LogSet::list_history_files() const {
  const std::lock_guard guard(mutex_);
  std::vector<HistoryFile> files = fragments_.list_committed_files();
  for (const auto& [database, log] : logs_) {
    for (const Segment& segment : log.get_segments()) {
      files.push_back({get_segment_name(database, segment.first_position),
                       {.database = database, .offset = segment.offset, .size = segment.size},
                       segment.first_position,
                       segment.last_sequence});
    }
  }
  return files;
}

Result<std::string> LogSet::read_range(const HistoryRange& range) const {
  const Error absence_error{ErrorCode::kFailedPrecondition,
                            "the copy has not received that history: directory=" + directory_};
  std::string name;
  std::unique_lock lock(mutex_);
  if (range.staging) {
    if (to_number(*range.staging) > to_number(get_published_sequence()) ||
        fragments_.find_uncommitted(*range.staging)) {
      return absence_error;
    }
    if (fragments_.list_databases(*range.staging).empty()) {
      return make_error(ErrorCode::kNotFound, "retention has removed the fragments: staging_id={}",
                        to_number(*range.staging));
    }
    name = get_fragment_file_name(*range.staging);
  } else {
    const auto entry = logs_.find(range.database);
    if (entry == logs_.end() || range.offset >= entry->second.get_end()) {
      return absence_error;
    }
    if (range.offset < entry->second.get_start()) {
      return make_removed_error(range.database, entry->second);
    }
    name =
        get_segment_name(range.database, entry->second.find_segment(range.offset).first_position);
  }
  lock.unlock();
  if (missing_files_.contains_file(name)) {
    return absence_error;
  }
  if (range.staging) {
    return fragments_.read_bytes(*range.staging, range.offset, range.size);
  }
  std::string bytes;
  TDB_TRY(read_bytes(range.database, range.offset, range.size, bytes, /*is_background=*/true));
  return bytes;
}

Error LogSet::make_removed_error(DatabaseId database, const DatabaseLog& log) const {
  return make_error(ErrorCode::kNotFound,
                    "retention has removed the change log position: database_id={} "
                    "oldest_position={}",
                    to_number(database), to_number(log.get_oldest_position()));
}

Result<LogOffset> LogSet::seek_position(DatabaseId database, LogPosition position) const {
  const std::lock_guard guard(mutex_);
  const auto entry = logs_.find(database);
  if (entry == logs_.end()) {
    return LogOffset{0};
  }
  if (std::max(position, LogPosition{1}) < entry->second.get_oldest_position()) {
    return make_removed_error(database, entry->second);
  }
  return entry->second.seek_position(position);
}

Result<std::vector<std::pair<DatabaseId, LogOffset>>> LogSet::seek_after(Sequence sequence) const {
  const std::lock_guard guard(mutex_);
  if (sequence < removed_sequence_) {
    return make_error(ErrorCode::kNotFound,
                      "retention has removed the commit: sequence={} oldest_sequence={}",
                      to_number(sequence) + 1, to_number(removed_sequence_) + 1);
  }
  std::vector<std::pair<DatabaseId, LogOffset>> offsets;
  for (const auto& [database, log] : logs_) {
    if (log.get_last_index().sequence > sequence) {
      offsets.emplace_back(database, log.seek_sequence(get_successor(sequence)));
    }
  }
  return offsets;
}

Result<void> LogSet::read_bytes(DatabaseId database, LogOffset offset, std::size_t max_bytes,
                                std::string& output, bool is_background) const {
  std::unique_lock lock(mutex_);
  const auto entry = logs_.find(database);
  if (entry == logs_.end() || offset >= entry->second.get_end()) {
    return {};
  }
  const DatabaseLog& log = entry->second;
  if (offset < log.get_start()) {
    return make_removed_error(database, log);
  }
  if (offset >= log.get_synced_end()) {
    output.append(log.get_unsynced_bytes(offset).substr(0, max_bytes));
    return {};
  }
  const Segment segment = log.find_segment(offset);
  const std::size_t byte_count =
      std::min<std::size_t>(max_bytes, std::min(segment.get_end(), log.get_synced_end()) - offset);
  lock.unlock();

  TDB_TRY(missing_files_.wait_for_file(get_segment_name(database, segment.first_position)));
  const std::size_t old_size = output.size();
  const Result<std::size_t> result = runtime_.run_blocking([&]() -> Result<std::size_t> {
    TDB_ASSIGN(auto file,
               file_system_.open_file(get_path(database, segment), {.reads_ahead = false}));
    output.resize(old_size + byte_count);
    const std::span<char> buffer = std::span(output).subspan(old_size);
    return is_background ? file_system_.read_in_background(*file, offset - segment.offset, buffer)
                         : file->read_at(offset - segment.offset, buffer);
  });
  if (result.ok() && *result == byte_count) {
    return {};
  }
  output.resize(old_size);
  if (!result.ok() && !result.has_error(ErrorCode::kNotFound)) {
    return result.error();
  }
  lock.lock();
  if (const DatabaseLog& current_log = logs_.at(database); offset < current_log.get_start()) {
    return make_removed_error(database, current_log);
  }
  return make_error(ErrorCode::kCorruption,
                    "a change log segment is missing or truncated: path={} offset={}",
                    get_path(database, segment), offset - segment.offset);
}

std::string LogSet::describe_location(DatabaseId database, LogOffset offset) const {
  const std::lock_guard guard(mutex_);
  const DatabaseLog& log = logs_.at(database);
  if (offset < log.get_start() || offset >= log.get_end()) {
    return fmt::format("directory={} database_id={}", directory_, to_number(database));
  }
  const Segment& segment = log.find_segment(offset);
  return fmt::format("path={} offset={}", get_path(database, segment), offset - segment.offset);
}

}  // namespace tenantdb::changelog
