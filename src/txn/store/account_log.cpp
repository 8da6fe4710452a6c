#include "txn/store/account_log.h"

#include <algorithm>

#include "base/coding.h"
#include "base/probe.h"
#include "base/wake_batch.h"

namespace tenantdb::txn {
namespace {

// A former owner's last commits wait for its own sync, unless that has lasted this long. Their
// clients can then reconnect to the new owner.
constexpr Duration kHungWriteDelay = 5s;
constexpr Duration kHungWritePollInterval = 100ms;
// Applied records stay in memory up to this size, for streams that lag.
constexpr std::uint64_t kMaxRetainedBytes = std::uint64_t{4} << 20;
// The limit instead, while all copies together exceed their budget.
constexpr std::uint64_t kMinRetainedBytes = std::uint64_t{64} << 10;

// A standby receives a few commits at a time. Replaying many together costs less CPU for each.
constexpr std::uint64_t kReplayBatchBytes = std::uint64_t{32} << 10;
constexpr Duration kMaxReplayDelay = 40ms;
// Deadlines are multiples of this, so that many accounts share a wake-up.
constexpr Duration kReplayTimerStep = 5ms;
// A wait for replay announces a cutover or a failover, which should find little left to apply.
constexpr Duration kEagerReplayTime = 250ms;

template <typename T>
std::string_view view_bytes(const T& value) {
  return {reinterpret_cast<const char*>(&value), sizeof value};
}

}  // namespace

struct AccountLog::Committer {
  enum class Action : std::uint8_t { kCheckAgain, kApply, kReturn };

  void wake(Action next_action) {
    action = next_action;
    event.set();
  }

  Sequence sequence{};
  Action action = Action::kCheckAgain;
  Event event;
};

// Holds the lock, and defers the system calls of wake-ups until it is released.
class TDB_GUARD_TYPE AccountLog::Guard {
 public:
  explicit Guard(SpinLock& lock) TDB_ACQUIRE(lock) : guard_(lock) {}
  ~Guard() TDB_RELEASE() {}

 private:
  const WakeBatch batch_;
  const std::lock_guard<SpinLock> guard_;
};

AccountLog::AccountLog(StoreContext& context, CopyImage image, Applier& applier)
    : context_(context),
      key_(image.key),
      applier_(applier),
      end_(image.end),
      progress_{.sequenced = image.end.head,
                .durable = image.end.head.sequence,
                .applied = image.storage.flushed.sequence},
      applied_hash_(image.storage.flushed.hash),
      tail_start_(image.storage.flushed.sequence),
      decided_(std::max(image.decided, progress_.applied)),
      entry_number_(image.entry_number),
      is_awaiting_snapshot_(image.is_awaiting_snapshot),
      metadata_(std::move(image.metadata)) {
  for (Chunk& chunk : image.chunks) {
    queue_.push(std::move(chunk));
  }
  queue_.mark_applied(RecordIndex::get_first_after(progress_.applied));
  trim_queue();
  progress_.committed = std::min(progress_.durable, decided_);
  progress_.sequenced_bytes = queue_.get_unapplied_bytes();
}

Progress AccountLog::get_progress() const {
  const std::lock_guard guard(lock_);
  return progress_;
}

LogEnd AccountLog::get_end() const {
  const std::lock_guard guard(lock_);
  return end_;
}

Head AccountLog::get_applied_head() const {
  const std::lock_guard guard(lock_);
  return {progress_.applied, applied_hash_};
}

std::uint64_t AccountLog::get_owner_commit_count() const {
  const std::lock_guard guard(lock_);
  return owner_commit_count_;
}

AccountLog::Capture AccountLog::capture_image(Sequence flushed) {
  const std::lock_guard guard(lock_);
  set_flushed(flushed);
  const Sequence start = tail_start_.value_or(progress_.applied);
  return {.image = {.key = key_,
                    .entry_number = entry_number_,
                    .metadata = metadata_,
                    .is_awaiting_snapshot = is_awaiting_snapshot_,
                    .end = end_,
                    .decided = decided_,
                    .chunks = queue_.get_chunks(RecordIndex::get_first_after(start))},
          .start = start,
          .applied = progress_.applied,
          .discard_count = discard_count_};
}

void AccountLog::set_flushed(Sequence flushed) {
  if (tail_start_ ? flushed > *tail_start_
                  : flushed >= progress_.applied ||
                        queue_.contains(RecordIndex::get_first_after(flushed))) {
    tail_start_ = flushed;
    trim_queue();
  }
}

void AccountLog::mark_flushed(Sequence flushed) {
  const std::lock_guard guard(lock_);
  set_flushed(flushed);
}

void AccountLog::begin_deferral(Sequence flushed) {
  const std::lock_guard guard(lock_);
  set_flushed(flushed);
  TDB_CHECK(tail_start_.has_value() || is_deleted_, "flushed_sequence={} applied_sequence={}",
            to_number(flushed), to_number(progress_.applied));
  is_deferring_ = true;
}

void AccountLog::end_deferral() {
  const std::lock_guard guard(lock_);
  is_deferring_ = false;
}

bool AccountLog::try_defer() {
  if (!is_deferring_ ||
      queue_.get_applied_bytes() + queue_.get_unapplied_bytes() > context_.get_max_tail_bytes() ||
      !queue_.can_defer_unapplied()) {
    return false;
  }
  const Sequence committed = progress_.committed;
  const std::optional<std::uint64_t> hash =
      committed == end_.head.sequence
          ? end_.head.hash
          : queue_.find_previous_hash(RecordIndex::get_first_after(committed));
  if (hash.has_value()) {
    TDB_PROBE("store.commits_deferred");
    set_applied({committed, *hash}, 0);
  }
  return hash.has_value();
}

std::uint64_t AccountLog::get_entry_number() const {
  const std::lock_guard guard(lock_);
  return entry_number_;
}

void AccountLog::write_entry(EntryType type, std::string_view body) {
  const EntryHeader header{type, key_.account, key_.copy, ++entry_number_, decided_};
  const bool has_records = type == EntryType::kRecords;
  // No other disk could show that such a commit is missing from a damaged last group.
  const bool is_on_one_disk =
      has_records && term_ != nullptr && !requires_acknowledgement_ && is_last_full_copy_;
  context_.wal.append(view_bytes(header), body, has_records ? this : nullptr,
                      to_number(end_.head.sequence), /*syncs_end_mark=*/is_on_one_disk);
}

Result<void> AccountLog::append(std::string records, const LogEnd& new_end, const Term* term) {
  Chunk chunk = Chunk::from_records(std::move(records), new_end.get_next_index());
  const Guard guard(lock_);
  if (term != term_.get()) {
    return make_error(term != nullptr ? ErrorCode::kNotOwner : ErrorCode::kFailedPrecondition,
                      "this server {} the account's owner: account_id={:x}",
                      term != nullptr ? "is no longer" : "is", to_number(key_.account));
  }
  TDB_TRY(health_);
  TDB_CHECK(chunk.first == end_.get_next_index(), "sequence={} last_sequence={}",
            to_number(chunk.first.sequence), to_number(end_.head.sequence));
  if (term != nullptr) {
    if (!load_fixed<changelog::RecordHeader>(chunk.bytes->data()).is_fragment()) {
      owner_commit_count_ += to_number(new_end.head.sequence) - to_number(end_.head.sequence);
    }
    if (!requires_acknowledgement_) {
      decided_ = new_end.head.sequence;
    }
  }
  end_ = new_end;
  progress_.sequenced = end_.head;
  progress_.sequenced_bytes += chunk.size;
  write_entry(EntryType::kRecords, *chunk.bytes);
  queue_.push(std::move(chunk));
  charge_queue();
  if (queue_.get_unapplied_bytes() >= kReplayBatchBytes) {
    batch_waiter_.wake_one();
  }
  publish_progress();
  return {};
}

void AccountLog::on_durable(std::uint64_t token) {
  const std::lock_guard guard(lock_);
  progress_.durable = Sequence{token};
  publish_progress();
}

void AccountLog::truncate_to(Head head) {
  end_.rewind_to(head);
  queue_.truncate(end_.get_next_index());
  queue_.mark_applied(RecordIndex::get_first_after(progress_.applied));
  trim_queue();
  ++discard_count_;
  progress_.sequenced = head;
  progress_.durable = std::min(progress_.durable, head.sequence);
  progress_.sequenced_bytes = progress_.applied_bytes + queue_.get_unapplied_bytes();
  publish_progress();
}

// This needs no entry: in recovery too, a commit's first part replaces an incomplete commit.
void AccountLog::discard_incomplete_commit() {
  const Guard guard(lock_);
  if (end_.part_count > 0) {
    TDB_PROBE("store.incomplete_commit_discarded");
    truncate_to(end_.head);
  }
}

Result<void> AccountLog::discard_after(Head head) {
  // No notification may arrive later for a sequence that is about to be reused.
  TDB_TRY(context_.wal.sync());
  {
    const Guard guard(lock_);
    TDB_TRY(health_);
    if (head.sequence < decided_ || term_ != nullptr) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "cannot discard commits: after_sequence={} committed_sequence={} "
                        "is_owner={}",
                        to_number(head.sequence), to_number(decided_), term_ != nullptr);
    }
    TDB_PROBE("store.in_doubt_discarded");
    ++rewind_count_;
    truncate_to(head);
    write_entry(EntryType::kDiscard, view_bytes(head));
  }
  return context_.wal.sync();
}

void AccountLog::write_creation() {
  const Guard guard(lock_);
  std::string body;
  append_fixed<std::uint8_t>(body, is_awaiting_snapshot_ ? 1 : 0);
  append_fixed(body, end_.head);
  write_entry(EntryType::kCreation, body.append(metadata_));
}

Result<void> AccountLog::write_metadata(std::string_view metadata) {
  const Guard guard(lock_);
  if (is_closed_) {
    return health_;
  }
  metadata_ = metadata;
  write_entry(EntryType::kMetadata, metadata);
  return {};
}

std::string AccountLog::get_metadata() const {
  const std::lock_guard guard(lock_);
  return metadata_;
}

Result<void> AccountLog::write_installation() {
  const Guard guard(lock_);
  TDB_TRY(health_);
  is_awaiting_snapshot_ = false;
  write_entry(EntryType::kInstallation, {});
  publish_progress();
  return {};
}

bool AccountLog::is_awaiting_snapshot() const {
  const std::lock_guard guard(lock_);
  return is_awaiting_snapshot_;
}

void AccountLog::write_deletion() {
  const Guard guard(lock_);
  is_closed_ = true;
  is_deleted_ = true;
  fail_locked(make_error(ErrorCode::kNotOwner, "the account has left this server: account_id={:x}",
                         to_number(key_.account)));
  write_entry(EntryType::kDeletion, {});
}

bool AccountLog::is_deleted() const {
  const std::lock_guard guard(lock_);
  return is_deleted_;
}

Result<std::shared_ptr<Term>> AccountLog::begin_term(bool requires_acknowledgement) {
  const Guard guard(lock_);
  TDB_TRY(health_);
  if (term_ != nullptr || is_awaiting_snapshot_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the copy cannot become the owner: is_owner={} is_awaiting_snapshot={}",
                      term_ != nullptr, is_awaiting_snapshot_);
  }
  term_ = std::make_shared<Term>();
  end_batch_wait();
  requires_acknowledgement_ = requires_acknowledgement;
  if (!requires_acknowledgement) {
    decided_ = end_.head.sequence;
    publish_progress();
  }
  return term_;
}

void AccountLog::end_term(TimePoint decision_deadline) {
  const Guard guard(lock_);
  if (term_ != nullptr) {
    term_->decision_deadline = decision_deadline;
  }
  end_term_locked();
}

void AccountLog::end_term_locked() {
  if (const std::shared_ptr<Term> term = std::exchange(term_, nullptr)) {
    term->last_decided = decided_;
    term->rewind_count = rewind_count_;
    term->is_active = false;
  }
  for (; !committers_.empty(); committers_.pop_front()) {
    committers_.front()->wake(Committer::Action::kCheckAgain);
  }
  progress_waiters_.wake_all();
  end_batch_wait();
}

Sequence AccountLog::set_acknowledgement_required(bool is_required) {
  const Guard guard(lock_);
  requires_acknowledgement_ = is_required;
  if (!is_required && term_ != nullptr) {
    decided_ = end_.head.sequence;
    publish_progress();
  }
  return end_.head.sequence;
}

bool AccountLog::is_owner_with_standby() const {
  const std::lock_guard guard(lock_);
  return term_ != nullptr && requires_acknowledgement_ && !get_redundancy().is_last_full_copy;
}

void AccountLog::decide_through(Sequence sequence, bool as_owner) {
  const Guard guard(lock_);
  sequence = std::min(sequence, end_.head.sequence);
  if (sequence > decided_ && as_owner == (term_ != nullptr)) {
    decided_ = sequence;
    if (progress_.durable > progress_.committed) {
      publish_progress();
    }
  }
}

void AccountLog::publish_progress() {
  progress_.committed = std::min(progress_.durable, decided_);
  if (!is_applying_ && progress_.applied < progress_.committed && !is_awaiting_snapshot_ &&
      health_.ok() && !try_defer()) {
    is_applying_ = true;
    if (committers_.empty()) {
      applier_.apply_in_background();
    } else {
      committers_.front()->wake(Committer::Action::kApply);
      committers_.pop_front();
    }
  }
  for (ProgressObserver* observer : observers_) {
    observer->on_progress(progress_);
  }
  progress_waiters_.wake_all();
}

Result<void> AccountLog::wait_for_commit(Sequence sequence, const Term& term) {
  while (true) {
    Committer committer{.sequence = sequence};
    {
      const std::lock_guard guard(lock_);
      // After its term, a discarded sequence may have been given to another commit.
      const bool is_in_log = term.rewind_count == rewind_count_;
      const bool is_in_doubt =
          !term.is_active && sequence > (is_in_log ? decided_ : term.last_decided);
      if (is_in_doubt && is_in_log && health_.ok() &&
          context_.runtime.now() < term.decision_deadline) {
        progress_waiters_.wait(lock_, term.decision_deadline);
        continue;
      }
      if (!is_in_doubt && sequence <= progress_.applied) {
        return {};
      }
      if (is_in_doubt || !health_.ok()) {
        TDB_PROBE("store.commit_outcome_unknown");
        return make_error(
            ErrorCode::kOutcomeUnknown, "the commit's outcome is unknown: sequence={}: {}",
            to_number(sequence),
            health_.ok() ? "the account's owner has changed" : health_.error().message);
      }
      if (!term.is_active && sequence > progress_.durable) {
        if (context_.wal.get_write_delay() > kHungWriteDelay) {
          return make_error(ErrorCode::kOutcomeUnknown,
                            "the commit's outcome is unknown: sequence={}: the disk hangs",
                            to_number(sequence));
        }
        progress_waiters_.wait(lock_, context_.runtime.now() + kHungWritePollInterval);
        continue;
      }
      const auto earlier =
          std::find_if(committers_.rbegin(), committers_.rend(),
                       [&](Committer* other) { return other->sequence <= sequence; });
      committers_.insert(earlier.base(), &committer);
    }
    committer.event.wait();
    if (committer.action == Committer::Action::kReturn) {
      return {};
    }
    if (committer.action == Committer::Action::kApply) {
      applier_.apply_inline();
    }
  }
}

void AccountLog::wait_for_batch() {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(lock_);
  if (term_ == nullptr && now >= eager_until_ && queue_.get_unapplied_bytes() < kReplayBatchBytes) {
    batch_waiter_.wait(lock_, now + kMaxReplayDelay - now.time_since_epoch() % kReplayTimerStep);
  }
}

void AccountLog::end_batch_wait() {
  eager_until_ = context_.runtime.now() + kEagerReplayTime;
  batch_waiter_.wake_one();
}

void AccountLog::mark_applied(Head head, std::uint64_t byte_count) {
  const Guard guard(lock_);
  set_applied(head, byte_count);
  // The open storage has these records, and stays open until it has flushed them.
  if (tail_start_ && queue_.get_applied_bytes() > context_.get_max_tail_bytes()) {
    tail_start_.reset();
    trim_queue();
  }
  publish_progress();
}

void AccountLog::set_applied(Head head, std::uint64_t byte_count) {
  progress_.applied = head.sequence;
  applied_hash_ = head.hash;
  decided_ = std::max(decided_, head.sequence);
  queue_.mark_applied(RecordIndex::get_first_after(head.sequence));
  progress_.applied_bytes = std::max(progress_.applied_bytes + byte_count,
                                     progress_.sequenced_bytes - queue_.get_unapplied_bytes());
  trim_queue();
  for (; !committers_.empty() && committers_.front()->sequence <= head.sequence;
       committers_.pop_front()) {
    committers_.front()->wake(Committer::Action::kReturn);
  }
}

void AccountLog::finish_applying() {
  const Guard guard(lock_);
  is_applying_ = false;
  if (progress_.applied < progress_.committed) {
    publish_progress();
  }
}

void AccountLog::add_observer(ProgressObserver& observer) {
  const std::lock_guard guard(lock_);
  observers_.push_back(&observer);
}

void AccountLog::remove_observer(ProgressObserver& observer) {
  const std::lock_guard guard(lock_);
  std::erase(observers_, &observer);
}

Result<void> AccountLog::wait_for_progress(Sequence Progress::*watermark, Sequence sequence,
                                           TimePoint deadline, const Term* term) {
  const std::lock_guard guard(lock_);
  if (watermark == &Progress::applied) {
    end_batch_wait();
  }
  for (bool is_woken = true; progress_.*watermark < sequence;
       is_woken = progress_waiters_.wait(lock_, deadline)) {
    TDB_TRY(health_);
    if (term != nullptr && !term->is_active) {
      return make_error(ErrorCode::kNotOwner,
                        "this server is no longer the account's owner: account_id={:x}",
                        to_number(key_.account));
    }
    if (!is_woken) {
      return make_error(ErrorCode::kTimeout,
                        "timed out waiting for a commit: sequence={} current_sequence={}",
                        to_number(sequence), to_number(progress_.*watermark));
    }
  }
  return {};
}

void AccountLog::add_pin(Pin& pin) {
  const std::lock_guard guard(lock_);
  pins_.push_back(&pin);
}

void AccountLog::move_pin(Pin& pin, Sequence after) {
  const std::lock_guard guard(lock_);
  pin.after = std::max(pin.after, after);
  trim_queue();
}

void AccountLog::remove_pin(Pin& pin) {
  const std::lock_guard guard(lock_);
  std::erase(pins_, &pin);
  trim_queue();
}

std::optional<Sequence> AccountLog::get_pinned_sequence() const {
  const std::lock_guard guard(lock_);
  if (pins_.empty()) {
    return std::nullopt;
  }
  return std::ranges::min(pins_, {}, &Pin::after)->after;
}

RecordIndex AccountLog::get_first_kept() const {
  return RecordIndex::get_first_after(tail_start_.value_or(progress_.applied));
}

void AccountLog::trim_queue() {
  Sequence last_unneeded = progress_.applied;
  for (const Pin* pin : pins_) {
    if (pin->is_stream) {
      last_unneeded = std::min(last_unneeded, pin->after);
    }
  }
  const bool is_over_budget =
      queue_.get_applied_bytes() > kMinRetainedBytes && context_.applied_budget.is_exceeded();
  queue_.trim(RecordIndex::get_first_after(last_unneeded),
              is_over_budget ? kMinRetainedBytes : kMaxRetainedBytes, get_first_kept());
  charge_queue();
}

// The tail does not count, since it must stay and checkpoints bound it.
void AccountLog::charge_queue() {
  const std::uint64_t applied_bytes = queue_.get_applied_bytes();
  const std::uint64_t tail_bytes = tail_start_ ? context_.get_max_tail_bytes() : 0;
  unapplied_charge_.set_bytes(queue_.get_unapplied_memory_bytes());
  applied_charge_.set_bytes(applied_bytes - std::min(applied_bytes, tail_bytes));
}

bool AccountLog::copy_chunks(RecordIndex first, Sequence last, ChunkList& output) const {
  const std::lock_guard guard(lock_);
  const RecordIndex end =
      last <= end_.head.sequence ? RecordIndex::get_first_after(last) : end_.get_next_index();
  return first >= end || queue_.copy_chunks(first, end, output);
}

bool AccountLog::is_queued(RecordIndex index) const {
  const std::lock_guard guard(lock_);
  return queue_.contains(index);
}

std::uint64_t AccountLog::get_unapplied_bytes() const {
  const std::lock_guard guard(lock_);
  return queue_.get_unapplied_bytes();
}

std::uint64_t AccountLog::get_queue_memory_bytes() const {
  const std::lock_guard guard(lock_);
  return queue_.get_unapplied_memory_bytes();
}

Result<void> AccountLog::spill_queue(std::uint64_t max_memory_bytes) {
  const std::lock_guard spill_guard(spill_mutex_);
  std::unique_lock lock(lock_);
  if (queue_.get_unapplied_memory_bytes() <= max_memory_bytes) {
    return {};
  }
  const std::uint64_t discard_count = discard_count_;
  std::vector<Chunk> chunks = queue_.get_chunks(RecordIndex::get_first_after(progress_.applied));
  lock.unlock();

  const auto last_on_disk = std::find_if(chunks.rbegin(), chunks.rend(),
                                         [](const Chunk& chunk) { return chunk.bytes == nullptr; });
  chunks.erase(chunks.begin(), last_on_disk.base());
  if (chunks.empty()) {
    return {};
  }
  TDB_ASSIGN(const std::vector<Chunk> backlog, context_.runtime.run_blocking([&] {
    return write_backlog_file(context_.file_system, context_.scratch, chunks);
  }));
  const std::lock_guard guard(lock_);
  if (discard_count == discard_count_) {
    for (const Chunk& chunk : backlog) {
      queue_.replace_chunks(chunk, get_first_kept());
    }
    charge_queue();
  }
  return {};
}

void AccountLog::replace_chunks(const Capture& capture, const Chunk& replacement) {
  const std::lock_guard guard(lock_);
  if (capture.discard_count == discard_count_) {
    queue_.replace_chunks(replacement, get_first_kept());
    charge_queue();
  }
}

bool AccountLog::fail(Error reason) {
  const Guard guard(lock_);
  if (!health_.ok()) {
    return false;
  }
  fail_locked(std::move(reason));
  return true;
}

void AccountLog::close(Error reason) {
  const Guard guard(lock_);
  is_closed_ = true;
  fail_locked(std::move(reason));
}

void AccountLog::fail_locked(Error reason) {
  health_ = std::move(reason);
  end_term_locked();
}

Result<void> AccountLog::check_health() const {
  const std::lock_guard guard(lock_);
  return health_;
}

}  // namespace tenantdb::txn
