#include "binlog/reader.h"

#include "binlog/commit_translator.h"

namespace tenantdb::binlog {
namespace {

constexpr std::size_t kReadBytes = 256 << 10;
// Only release 24c602a wrote commits of this size without staging them.
constexpr std::size_t kMaxUnstagedCommitBytes = std::size_t{512} << 20;
// A client that reconnects within a file makes the server translate it from its start.
constexpr std::uint64_t kMaxFileBytes = 16 << 20;
// After a rotation, the client's position equals that of SHOW MASTER STATUS.
constexpr Duration kMaxFileAge = 1s;
constexpr Duration kClientTimeout = 30s;
constexpr Duration kCheckInterval = 100ms;
// Lets the commits of a busy account accumulate, so that the task does not wake for each.
constexpr Duration kAccumulationDelay = 2ms;

// Returns the size of the records of the first sequence, or 0 if they are incomplete.
std::size_t measure_commit(std::string_view records) {
  for (std::string_view rest = records; !rest.empty();) {
    if (changelog::take_record(rest).header.is_last_part()) {
      return records.size() - rest.size();
    }
  }
  return 0;
}

Error make_offset_error(const Cursor& cursor) {
  return make_error(ErrorCode::kInvalidArgument,
                    "no event starts at the position: file={} offset={}",
                    cursor.get_file().format_file_name(), cursor.offset);
}

}  // namespace

Reader::Reader(Dependencies dependencies, const Cursor& start)
    : dependencies_(std::move(dependencies)),
      taken_cursor_(start),
      cursor_(start),
      translated_offset_(start.commit_end_offset),
      file_start_time_(dependencies_.runtime.now()),
      batch_{.cursor = start},
      last_read_time_(file_start_time_),
      tasks_(dependencies_.runtime) {
  const auto run_task = [this] {
    Result<void> outcome = translate_history();
    const std::lock_guard guard(mutex_);
    outcome_ = std::move(outcome);
    changed_.notify_all();
  };
  tasks_.spawn("binlog-reader", run_task, Placement::kBulkLoop);
}

Reader::~Reader() {
  std::unique_lock lock(mutex_);
  is_stopping_ = true;
  changed_.notify_all();
  lock.unlock();
  tasks_.join();
}

Result<Reader::Batch> Reader::read_batch(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  last_read_time_ = dependencies_.runtime.now();
  while (batch_.events.empty() && !outcome_ && changed_.wait_until(lock, deadline)) {
  }
  Batch batch = std::exchange(batch_, {.cursor = batch_.cursor});
  batch_bytes_ = 0;
  changed_.notify_all();
  taken_cursor_ = batch.cursor;
  batch.is_last = outcome_ && outcome_->ok();
  batch.needs_reader = outcome_ && outcome_->has_error(ErrorCode::kCancelled);
  if (outcome_ && !batch.is_last && !batch.needs_reader && batch.events.empty()) {
    return outcome_->error();
  }
  return batch;
}

Result<void> Reader::translate_history() {
  txn::Account& account = *dependencies_.account;
  archive::AccountHistory history(dependencies_.repository, account, dependencies_.pack_servers);
  // A position can be that of a commit which is visible, but not yet in the change logs.
  TDB_TRY(account.wait_until_applied(cursor_.commit, dependencies_.runtime.now() + kClientTimeout));
  TDB_ASSIGN(const auto stream, history.open_stream(cursor_.commit));
  CommitTranslator translator(history, cursor_.source);
  const TimePoint start_time = dependencies_.runtime.now();
  std::string buffer;
  std::string_view records;
  while (cursor_.commit < cursor_.last_commit) {
    if (const std::size_t byte_count = measure_commit(records)) {
      TDB_TRY(translator.translate_commit(
          records.substr(0, byte_count),
          [this](const Event& event) { return add_commit_event(event); }));
      records.remove_prefix(byte_count);
      cursor_.commit = get_successor(cursor_.commit);
      cursor_.commit_end_offset = translated_offset_;
      TDB_TRY(publish_events({}));
      TDB_TRY(rotate_if_due());
      continue;
    }
    // The stream's pin would let a reader that falls behind fill the disk.
    if (records.empty() && dependencies_.runtime.now() - start_time > kClientTimeout &&
        account.get_statistics().pinned_excess_bytes > 0) {
      return Error{ErrorCode::kCancelled, "the reader delays retention"};
    }
    if (records.size() > kMaxUnstagedCommitBytes) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "a commit of an earlier release is too large: sequence={}",
                        to_number(cursor_.commit) + 1);
    }
    buffer.erase(0, buffer.size() - records.size());
    TDB_ASSIGN(const std::size_t byte_count, stream->read_records(buffer, kReadBytes));
    records = buffer;
    if (byte_count == 0) {
      TDB_TRY(wait_for_commits());
    }
  }
  return translated_offset_ < cursor_.offset ? make_offset_error(cursor_) : Result<void>();
}

Result<void> Reader::add_commit_event(const Event& event) {
  const bool is_new = translated_offset_ >= cursor_.offset;
  translated_offset_ += event.get_size();
  if (!is_new) {
    return translated_offset_ > cursor_.offset ? make_offset_error(cursor_) : check_running();
  }
  cursor_.offset = translated_offset_;
  return publish_events({encode_event(event, cursor_.source.server_id, cursor_.offset)});
}

// Requires: the translation is between two commits.
Result<void> Reader::rotate_if_due() {
  const TimePoint now = dependencies_.runtime.now();
  if (cursor_.commit == cursor_.file_start || translated_offset_ < cursor_.offset ||
      (cursor_.offset < kMaxFileBytes && now - file_start_time_ < kMaxFileAge &&
       cursor_.commit != cursor_.last_commit)) {
    return {};
  }
  const auto timestamp =
      static_cast<std::uint32_t>(dependencies_.runtime.get_wall_time().time_since_epoch() / 1s);
  cursor_.file_start = cursor_.commit;
  const Event rotation = make_rotate_event(cursor_.get_file(), sql::kBinlogStartOffset, timestamp);
  const std::uint64_t end_offset = cursor_.offset + rotation.get_size();
  cursor_.offset = cursor_.commit_end_offset = translated_offset_ = sql::kBinlogStartOffset;
  file_start_time_ = now;
  const std::uint32_t server_id = cursor_.source.server_id;
  return publish_events({encode_event(rotation, server_id, end_offset),
                         encode_event(make_format_event(timestamp), server_id, 0)});
}

Result<void> Reader::wait_for_commits() {
  txn::Account& account = *dependencies_.account;
  // A client cannot have received more than has been committed.
  if (translated_offset_ < cursor_.offset && cursor_.commit >= account.get_progress().committed) {
    return make_offset_error(cursor_);
  }
  TDB_TRY(rotate_if_due());
  TDB_TRY(check_running());
  const Result<void> waited = account.wait_until_applied(
      get_successor(cursor_.commit), dependencies_.runtime.now() + kCheckInterval);
  if (waited.ok()) {
    dependencies_.runtime.sleep_for(kAccumulationDelay);
  }
  return waited.has_error(ErrorCode::kTimeout) ? Result<void>() : waited;
}

Result<void> Reader::publish_events(std::vector<std::string> events) {
  std::unique_lock lock(mutex_);
  if (batch_.events.empty() && !events.empty()) {
    changed_.notify_all();
  }
  for (std::string& event : events) {
    batch_bytes_ += event.size();
    batch_.events.push_back(std::move(event));
  }
  batch_.cursor = cursor_;
  while (batch_bytes_ >= kBatchBytes) {
    changed_.wait_until(lock, dependencies_.runtime.now() + kCheckInterval);
    lock.unlock();
    TDB_TRY(check_running());
    lock.lock();
  }
  return is_stopping_ ? Error{ErrorCode::kCancelled} : Result<void>();
}

Result<void> Reader::check_running() {
  if (!dependencies_.account->is_owner()) {
    return Error{ErrorCode::kNotOwner, "the account has moved"};
  }
  const std::lock_guard guard(mutex_);
  if (is_stopping_ || dependencies_.runtime.now() - last_read_time_ > kClientTimeout) {
    return Error{ErrorCode::kCancelled};
  }
  return {};
}

}  // namespace tenantdb::binlog
