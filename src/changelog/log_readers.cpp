#include "changelog/log_readers.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "base/coding.h"
#include "base/probe.h"
#include "base/task.h"
#include "changelog/staged_readers.h"

namespace tenantdb::changelog {
namespace {

constexpr std::size_t kMaxReadBytes = std::size_t{256} << 10;
// A merged reader divides this among its databases.
constexpr std::size_t kMergeBufferBytes = std::size_t{8} << 20;

constexpr std::uint64_t kRecordsPerYield = 64;

// The reading functions of a LogSet, for a segment file that belongs to none yet.
struct SegmentSource {
  Result<void> read_bytes(DatabaseId /*database*/, LogOffset offset, std::size_t max_bytes,
                          std::string& output) const {
    TDB_ASSIGN(const auto file, file_system.open_file(path, {}));
    const std::size_t old_size = output.size();
    output.resize(old_size + max_bytes);
    TDB_ASSIGN(const std::size_t byte_count,
               file->read_at(offset, std::span(output).subspan(old_size)));
    output.resize(old_size + byte_count);
    return {};
  }
  std::string describe_location(DatabaseId /*database*/, LogOffset offset) const {
    return fmt::format("path={} offset={}", path, offset);
  }

  FileSystem& file_system;
  const std::string& path;
};

// The same for the first `size` bytes of a file that may be absent from the page cache.
struct BackgroundSegmentSource : SegmentSource {
  Result<void> read_bytes(DatabaseId /*database*/, LogOffset offset, std::size_t max_bytes,
                          std::string& output) const {
    const std::size_t old_size = output.size();
    output.resize(old_size + std::min<std::uint64_t>(max_bytes, size - offset));
    TDB_ASSIGN(const std::size_t byte_count,
               file_system.read_in_background(file, offset, std::span(output).subspan(old_size)));
    output.resize(old_size + byte_count);
    return {};
  }

  File& file;
  std::uint64_t size;
};

// Steps through one database's log, published or not.
template <typename Source>
class Cursor {
 public:
  Cursor(const Source& logs, DatabaseId database, LogOffset offset, std::size_t read_bytes)
      : logs_(logs), database_(database), read_bytes_(read_bytes), buffer_offset_(offset) {}

  // nullopt at the log's end. Valid until the next read_next().
  const std::optional<Record>& get_record() const { return record_; }

  Result<void> read_next() {
    record_.reset();
    TDB_TRY(fill_buffer(kRecordHeaderBytes));
    if (get_unread_bytes().empty()) {
      return {};
    }
    const auto header = ByteReader(get_unread_bytes()).template read_fixed<RecordHeader>();
    TDB_TRY(fill_buffer(std::min<std::size_t>(header.size, kMaxRecordBytes)));

    std::string_view input = get_unread_bytes();
    const Result<Record> record = parse_record(input);
    if (record.has_error(ErrorCode::kCorruption)) {
      return make_damage_error(record.error().message);
    }
    TDB_TRY(record);
    if (header.database != database_ || (previous_ && !follows_in_log(header, *previous_))) {
      return make_damage_error(fmt::format("unexpected record: database_id={} position={}",
                                           to_number(header.database), to_number(header.position)));
    }
    consumed_bytes_ += header.size;
    previous_ = header;
    record_ = *record;
    return {};
  }

 private:
  std::string_view get_unread_bytes() const {
    return std::string_view(buffer_).substr(consumed_bytes_);
  }

  // Reads until `byte_count` bytes are unread or the log ends.
  Result<void> fill_buffer(std::size_t byte_count) {
    while (get_unread_bytes().size() < byte_count) {
      buffer_.erase(0, consumed_bytes_);
      buffer_offset_ += std::exchange(consumed_bytes_, 0);
      const std::size_t old_size = buffer_.size();
      TDB_TRY(logs_.read_bytes(database_, buffer_offset_ + old_size,
                               std::max(read_bytes_, byte_count - old_size), buffer_));
      if (buffer_.size() == old_size) {
        break;
      }
    }
    return {};
  }

  Error make_damage_error(std::string_view reason) const {
    return make_error(ErrorCode::kCorruption, "a change log is damaged: {}: {}",
                      logs_.describe_location(database_, buffer_offset_ + consumed_bytes_), reason);
  }

  const Source& logs_;
  const DatabaseId database_;
  const std::size_t read_bytes_;
  LogOffset buffer_offset_;
  std::string buffer_;
  std::size_t consumed_bytes_ = 0;
  std::optional<Record> record_;
  std::optional<RecordHeader> previous_;
};

using LogCursor = Cursor<LogSet>;

class DatabaseReader final : public Reader {
 public:
  DatabaseReader(std::shared_ptr<const LogSet> logs, DatabaseId database, LogOffset offset,
                 LogPosition first)
      : logs_(std::move(logs)), cursor_(*logs_, database, offset, kMaxReadBytes), first_(first) {}

  Result<std::optional<Record>> read_next() override {
    // Read before the log's end is, so that all parts of a published commit are found.
    const Sequence published = logs_->get_published_sequence();
    while (!is_record_pending_) {
      TDB_TRY(cursor_.read_next());
      if (!cursor_.get_record().has_value()) {
        return std::nullopt;
      }
      is_record_pending_ = cursor_.get_record()->header.position >= first_;
    }
    if (cursor_.get_record()->header.sequence > published) {
      return std::nullopt;
    }
    is_record_pending_ = false;
    return cursor_.get_record();
  }

 private:
  const std::shared_ptr<const LogSet> logs_;
  LogCursor cursor_;
  const LogPosition first_;
  bool is_record_pending_ = false;  // The cursor's record has not been returned yet.
};

// Merges in rounds, each through the commit that was published when it began.
class MergedReader final : public Reader {
 public:
  MergedReader(std::shared_ptr<const LogSet> logs, Sequence after)
      : logs_(std::move(logs)), next_index_(RecordIndex::get_first_after(after)) {}

  Result<std::optional<Record>> read_next() override {
    Result<std::optional<Record>> record = merge_next();
    if (!record.ok()) {
      round_end_ = Sequence{0};  // The next call seeks again.
    }
    if (++record_count_ % kRecordsPerYield == 0) {
      yield_if_due();
    }
    return record;
  }

 private:
  static bool is_later(const std::unique_ptr<LogCursor>& left,
                       const std::unique_ptr<LogCursor>& right) {
    return left->get_record()->header.get_index() > right->get_record()->header.get_index();
  }

  Result<std::optional<Record>> merge_next() {
    if (next_index_.sequence <= round_end_) {
      std::ranges::pop_heap(heap_, is_later);
      TDB_TRY(advance_last_cursor());
    } else if (next_index_.sequence <= logs_->get_published_sequence()) {
      TDB_TRY(begin_round());
    } else {
      return std::nullopt;
    }
    if (heap_.empty() || heap_.front()->get_record()->header.get_index() != next_index_) {
      return make_error(ErrorCode::kCorruption,
                        "the change logs lack a record: sequence={} part={}",
                        to_number(next_index_.sequence), next_index_.part);
    }
    next_index_ = heap_.front()->get_record()->header.get_next_index();
    return heap_.front()->get_record();
  }

  Result<void> begin_round() {
    round_end_ = logs_->get_published_sequence();
    TDB_ASSIGN(const auto offsets,
               logs_->seek_after(Sequence{to_number(next_index_.sequence) - 1}));
    const std::size_t read_bytes =
        std::clamp(kMergeBufferBytes / (offsets.size() + 1), kBlockBytes, kMaxReadBytes);
    heap_.clear();
    for (const auto& [database, offset] : offsets) {
      heap_.push_back(std::make_unique<LogCursor>(*logs_, database, offset, read_bytes));
      TDB_TRY(advance_last_cursor());
    }
    return {};
  }

  // Moves the cursor at the back to its first record not yet returned, and restores the heap.
  Result<void> advance_last_cursor() {
    LogCursor& cursor = *heap_.back();
    do {
      TDB_TRY(cursor.read_next());
    } while (cursor.get_record() && cursor.get_record()->header.get_index() < next_index_);
    if (cursor.get_record().has_value()) {
      std::ranges::push_heap(heap_, is_later);
    } else {
      heap_.pop_back();
    }
    return {};
  }

  const std::shared_ptr<const LogSet> logs_;
  RecordIndex next_index_;
  Sequence round_end_{};
  std::uint64_t record_count_ = 0;
  std::vector<std::unique_ptr<LogCursor>> heap_;  // Its front holds the last record returned.
};

// Steps through the segment files of one database. Blocks.
class FileCursor {
 public:
  FileCursor(FileSystem& file_system, const std::string& directory, DatabaseId database)
      : file_system_(file_system), directory_(directory), database_(database) {}

  void add_segment(LogPosition first_position) { unread_segments_.insert(first_position); }

  // Returns the first record at or after `index`, if there is one.
  Result<std::optional<Record>> seek_record(RecordIndex index) {
    while (!cursor_ || !cursor_->get_record() ||
           cursor_->get_record()->header.get_index() < index) {
      const Result<void> result = cursor_ ? cursor_->read_next() : Result<void>();
      if (cursor_ && cursor_->get_record()) {
        continue;
      }
      cursor_.reset();
      TDB_TRY(result);  // The next call continues with the next segment.
      if (unread_segments_.empty()) {
        return std::nullopt;
      }
      path_ = directory_ + "/" + get_segment_name(database_, *unread_segments_.begin());
      unread_segments_.erase(unread_segments_.begin());
      cursor_.emplace(source_, database_, 0, kMaxReadBytes / 16);
    }
    return cursor_->get_record();
  }

 private:
  FileSystem& file_system_;
  const std::string& directory_;
  const DatabaseId database_;
  std::set<LogPosition> unread_segments_;
  std::string path_;
  const SegmentSource source_{file_system_, path_};
  std::optional<Cursor<SegmentSource>> cursor_;
};

class DirectoryReader final : public Reader {
 public:
  DirectoryReader(Runtime& runtime, FileSystem& file_system, std::string directory,
                  const std::vector<std::string>& names, Sequence after, Sequence last)
      : runtime_(runtime),
        file_system_(file_system),
        directory_(std::move(directory)),
        last_(last),
        next_index_(RecordIndex::get_first_after(after)) {
    for (const std::string& name : names) {
      const std::vector<std::string> fields = absl::StrSplit(name, absl::ByAnyChar("-."));
      std::uint32_t database = 0;
      std::uint64_t position = 0;
      if (fields.size() == 3 && absl::SimpleAtoi(fields[0], &database) &&
          absl::SimpleAtoi(fields[1], &position)) {
        cursors_.try_emplace(DatabaseId{database}, file_system, directory_, DatabaseId{database})
            .first->second.add_segment(LogPosition{position});
      }
    }
  }

  Result<std::optional<Record>> read_next() override {
    if (next_index_.sequence > last_) {
      return std::nullopt;
    }
    TDB_ASSIGN(const Record record, runtime_.run_blocking([this] { return find_next(); }));
    next_index_ = record.header.get_next_index();
    return record;
  }

 private:
  // Damage matters only if it hides the next record: a file may end in a torn, later commit.
  Result<Record> find_next() {
    for (auto& [database, cursor] : cursors_) {
      Result<std::optional<Record>> record = cursor.seek_record(next_index_);
      for (; !record.ok(); record = cursor.seek_record(next_index_)) {
        last_damage_ = ": " + record.error().message;
      }
      if (*record && (*record)->header.get_index() == next_index_) {
        return (*record)->header.is_fragment() ? read_payload(**record) : **record;
      }
    }
    return make_error(ErrorCode::kCorruption,
                      "the change logs lack a record: sequence={} part={}{}",
                      to_number(next_index_.sequence), next_index_.part, last_damage_);
  }

  // An abandoned transaction has only stubs. The commit of any other one fails without payloads.
  Record read_payload(const Record& stub) {
    const FragmentHeader header = get_fragment_header(stub.bytes);
    fragment_ = read_fragment_from_file(
        file_system_, directory_ + "/" + get_fragment_file_name(header.staging), header.offset);
    std::string_view bytes = fragment_.ok() ? *fragment_ : stub.bytes;
    return take_record(bytes);
  }

  Runtime& runtime_;
  FileSystem& file_system_;
  const std::string directory_;
  const Sequence last_;
  RecordIndex next_index_;
  std::map<DatabaseId, FileCursor> cursors_;
  Result<std::string> fragment_ = std::string();
  std::string last_damage_;
};

}  // namespace

Result<std::unique_ptr<Reader>> open_database_reader(const std::shared_ptr<const LogSet>& logs,
                                                     DatabaseId database, LogPosition first) {
  TDB_ASSIGN(auto stored, open_segment_reader(logs, database, first));
  return expand_staged_commits(std::move(stored), logs->get_fragments());
}

Result<Record> attach_payload(const LogSet& logs, const Record& record,
                              std::shared_ptr<const std::string>& buffer) {
  if (!record.header.is_fragment()) {
    return record;
  }
  const FragmentHeader header = get_fragment_header(record.bytes);
  auto fragment = logs.get_fragments().read_fragment(header.staging, header.offset);
  // A fragment that retention has not removed is missing only if it is abandoned.
  if (fragment.has_error(ErrorCode::kNotFound) &&
      record.header.sequence > logs.get_removed_sequence()) {
    TDB_PROBE("changelog.stub_sent");
    return record;
  }
  TDB_ASSIGN(buffer, std::move(fragment));
  std::string_view bytes = *buffer;
  return take_record(bytes);
}

Result<std::unique_ptr<Reader>> open_segment_reader(std::shared_ptr<const LogSet> logs,
                                                    DatabaseId database, LogPosition first) {
  TDB_ASSIGN(const LogOffset offset, logs->seek_position(database, first));
  return std::make_unique<DatabaseReader>(std::move(logs), database, offset, first);
}

std::unique_ptr<Reader> open_merged_reader(std::shared_ptr<const LogSet> logs, Sequence after) {
  return std::make_unique<MergedReader>(std::move(logs), after);
}

Result<std::unique_ptr<Reader>> open_directory_reader(Runtime& runtime, FileSystem& file_system,
                                                      const std::string& directory, Sequence after,
                                                      Sequence last) {
  TDB_ASSIGN(const std::vector<std::string> names,
             runtime.run_blocking([&] { return file_system.list_directory(directory); }));
  return std::make_unique<DirectoryReader>(runtime, file_system, directory, names, after, last);
}

Result<void> visit_merged(std::shared_ptr<const LogSet> logs, Sequence after, Sequence through,
                          RecordVisitor visitor) {
  MergedReader reader(std::move(logs), after);
  for (RecordIndex next = RecordIndex::get_first_after(after); next.sequence <= through;) {
    TDB_ASSIGN(const std::optional<Record> record, reader.read_next());
    if (!record.has_value()) {
      return make_error(ErrorCode::kNotFound, "the commit is not in the change logs: sequence={}",
                        to_number(next.sequence));
    }
    TDB_TRY(visitor(*record));
    next = record->header.get_next_index();
  }
  return {};
}

Result<RecordHeader> read_first_header(FileSystem& file_system, const std::string& directory,
                                       const std::string& name) {
  const std::string path = directory + "/" + name;
  const SegmentSource source{file_system, path};
  std::string first_bytes;
  TDB_TRY(source.read_bytes({}, 0, kRecordHeaderBytes, first_bytes));
  const auto first = ByteReader(first_bytes).read_fixed<RecordHeader>();
  if (name != get_segment_name(first.database, first.position)) {
    return make_error(ErrorCode::kCorruption,
                      "a change log segment starts with another record: path={} position={}", path,
                      to_number(first.position));
  }
  return first;
}

Result<CommitStart> find_last_commit(FileSystem& file_system, const std::string& directory,
                                     const SegmentFile& segment, Sequence through) {
  CommitStart start;
  TDB_ASSIGN(start.header, read_first_header(file_system, directory, segment.name));
  const std::string path = directory + "/" + segment.name;
  TDB_ASSIGN(const auto file, file_system.open_file(path, {.reads_ahead = false}));
  const BackgroundSegmentSource source{{file_system, path}, *file, segment.size};
  Cursor cursor(source, start.header.database, 0, kMaxReadBytes);
  for (std::uint64_t offset = 0;; offset += cursor.get_record()->header.size) {
    TDB_TRY(cursor.read_next());
    const std::optional<Record>& record = cursor.get_record();
    if (!record.has_value() || record->header.sequence > through) {
      return start;
    }
    if (record->header.sequence != start.header.sequence) {
      start = {offset, record->header};
    }
  }
}

Result<LogPosition> verify_segment_file(FileSystem& file_system, const std::string& directory,
                                        const std::string& name) {
  const std::string path = directory + "/" + name;
  if (name.ends_with(kFragmentFileSuffix)) {
    TDB_ASSIGN(const FileStatus status, file_system.get_status(path));
    TDB_TRY(verify_fragment_file(file_system, path, status.size));
    return LogPosition{0};
  }
  TDB_ASSIGN(const RecordHeader first, read_first_header(file_system, directory, name));
  const SegmentSource source{file_system, path};
  Cursor cursor(source, first.database, 0, kMaxReadBytes);
  for (LogPosition last = first.position;; last = cursor.get_record()->header.position) {
    TDB_TRY(cursor.read_next());
    if (!cursor.get_record().has_value()) {
      return last;
    }
  }
}

}  // namespace tenantdb::changelog
