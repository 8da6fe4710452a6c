#include "txn/transaction/transaction_exporter.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/probe.h"
#include "base/task.h"
#include "txn/transaction/transfer_format.h"

namespace tenantdb::txn {
namespace {

// Ahead of the fence, this bounds the time for which a capture holds the lock table.
constexpr std::uint64_t kMaxAdvanceLockBytes = std::uint64_t{32} << 10;
// About 3 ms of pause. Each fence that finds more doubles it, up to `max_export_bytes`.
constexpr std::uint64_t kInitialMaxFencedBytes = std::uint64_t{512} << 10;
// Small transactions are not throttled, so they may change as fast as passes send them.
constexpr int kMaxPassCount = 16;

void append_update(std::string& output, const transfer::Update& update) {
  append_fixed(output, static_cast<std::uint32_t>(update.ByteSizeLong()));
  update.AppendToString(&output);
}

}  // namespace

TransactionExporter::TransactionExporter(SharedState& shared, ParkedTransactions& parked)
    : shared_(shared),
      parked_(parked),
      limits_(shared.write_sets.limits),
      stream_id_(shared.write_sets.runtime.generate_random()),
      max_fenced_bytes_(std::min(kInitialMaxFencedBytes, limits_.max_export_bytes)) {}

AdvanceExport TransactionExporter::export_ahead() {
  if (!pass_) {
    begin_pass();
  }
  remove_ended_transactions();
  bool has_pass_ended = false;
  while (unsent_bytes_.size() < AdvanceExport::kMaxBytes && !has_pass_ended) {
    if (deltas_.empty()) {
      has_pass_ended = !serialize_history_piece(pass_->lock_history) && !capture_next_delta();
    } else {
      serialize_piece();
    }
    yield_if_due();
  }
  const std::size_t byte_count = std::min(unsent_bytes_.size(), AdvanceExport::kMaxBytes);
  transfer::Export output;
  output.set_is_complete(has_pass_ended && end_pass());
  AdvanceExport result{serialize_export(output, byte_count), output.is_complete()};
  unsent_bytes_.erase(0, byte_count);
  stream_offset_ += byte_count;
  if (result.is_complete) {
    shared_.export_throttle.end_limit();
  } else {
    shared_.export_throttle.record_export(byte_count);
  }
  return result;
}

void TransactionExporter::begin_pass() {
  LockHistory lock_history = shared_.locks.copy_history();
  const std::lock_guard guard(shared_.registry_lock);
  pass_ = {.last_id = shared_.registered_transactions.empty()
                          ? TransactionId{}
                          : shared_.registered_transactions.rbegin()->first,
           .start_offset = stream_offset_,
           .lock_history = std::move(lock_history)};
}

bool TransactionExporter::end_pass() {
  const std::uint64_t byte_count = stream_offset_ + unsent_bytes_.size() - pass_->start_offset;
  pass_.reset();
  const bool is_shrinking = pass_count_ == 0 || byte_count < previous_pass_bytes_ / 4 * 3;
  // One long pass proves nothing, since each spill sends a memtable's writes again.
  const bool is_last =
      byte_count <= (is_shrinking ? AdvanceExport::kMaxBytes : max_fenced_bytes_) ||
      pass_count_ == kMaxPassCount;
  previous_pass_bytes_ = byte_count;
  pass_count_ = is_last ? 0 : pass_count_ + 1;
  return is_last;
}

bool TransactionExporter::capture_next_delta() {
  // Sessions need the lock to begin and to commit, so it is held for one capture at a time.
  const std::lock_guard guard(shared_.registry_lock);
  const auto entry = shared_.registered_transactions.lower_bound(pass_->next_id);
  if (entry == shared_.registered_transactions.end() || entry->first > pass_->last_id) {
    return false;
  }
  const TransactionDelta* const delta =
      capture_delta(*entry->second, {.max_lock_bytes = kMaxAdvanceLockBytes});
  // Each release of a named lock restarts the export of the others, which must not prolong a pass.
  const bool needs_another_capture =
      delta != nullptr && !delta->has_all_locks &&
      (delta->update.has_options() || !delta->update.locks().replaces_all());
  pass_->next_id = needs_another_capture ? entry->first : get_successor(entry->first);
  return true;
}

const TransactionDelta* TransactionExporter::capture_delta(LocalTransaction& transaction,
                                                           CaptureOptions options) {
  const auto [position, is_first] = positions_.try_emplace(transaction.get_id());
  options.is_first = is_first;
  if (transaction.capture_delta(options, position->second, deltas_.emplace_back())) {
    return &deltas_.back();
  }
  deltas_.pop_back();
  if (is_first) {
    positions_.erase(position);
  }
  return nullptr;
}

void TransactionExporter::serialize_piece() {
  TransactionDelta& delta = deltas_.front();
  const TransactionId id{delta.update.id()};
  if (const Result<void> result = delta.writes.export_piece(delta.update); !result.ok()) {
    log_warning("a move cannot carry a transaction: id={:016x}: {}", to_number(id),
                result.error().message);
    unreadable_ids_.insert(id);
    return remove_transaction(id);
  }
  append_update(unsent_bytes_, delta.update);
  if (delta.writes.is_empty()) {
    deltas_.pop_front();
  } else {
    delta.update.Clear();
    delta.update.set_id(to_number(id));
  }
}

bool TransactionExporter::serialize_history_piece(const LockHistory& history) {
  transfer::Update update;
  if (!history.export_piece(next_history_index_, *update.mutable_lock_history())) {
    return false;
  }
  update.set_has_ended(true);
  append_update(unsent_bytes_, update);
  return true;
}

void TransactionExporter::remove_ended_transactions() {
  std::vector<TransactionId> ended_ids;
  {
    const std::lock_guard guard(shared_.registry_lock);
    for (const auto& [id, position] : positions_) {
      if (!shared_.registered_transactions.contains(id)) {
        ended_ids.push_back(id);
      }
    }
  }
  for (const TransactionId id : ended_ids) {
    remove_transaction(id);
  }
}

void TransactionExporter::remove_transaction(TransactionId id) {
  positions_.erase(id);
  std::erase_if(deltas_, [id](const auto& delta) { return delta.update.id() == to_number(id); });
  transfer::Update update;
  update.set_id(to_number(id));
  update.set_has_ended(true);
  append_update(unsent_bytes_, update);
}

Result<std::string> TransactionExporter::export_transactions(Sequence catalog_version, bool force) {
  if (!force && shared_.large_commit_count > 0) {
    return Error{ErrorCode::kResourceExhausted, "a large transaction is committing"};
  }
  transfer::Export output;
  Result<void> result;
  parked_.visit_deadlines([&](ParkedTransactions::DeadlineLookup find_deadline) {
    result = capture_fenced(find_deadline, force, output);
  });
  TDB_TRY(result);
  while (!deltas_.empty()) {
    serialize_piece();
    yield_if_due();
  }
  for (const LockHistory history = shared_.locks.copy_history();
       serialize_history_piece(history);) {
    yield_if_due();
  }
  output.set_catalog_version(to_number(catalog_version));
  shared_.counters.export_values([&] { return output.add_counters(); });
  for (const LockReservation& reservation : shared_.locks.export_reservations()) {
    transfer::Export::LockReservation& entry = *output.add_lock_reservations();
    entry.set_space(pack_space(reservation.space));
    entry.set_session_id(to_number(reservation.session_id));
    entry.set_mode(static_cast<std::uint32_t>(reservation.mode));
    entry.set_timeout_nanoseconds((reservation.deadline - shared_.write_sets.runtime.now()) / 1ns);
  }
  shared_.replay_validator.export_evidence(output);
  return serialize_export(output, unsent_bytes_.size());
}

Result<void> TransactionExporter::capture_fenced(ParkedTransactions::DeadlineLookup find_deadline,
                                                 bool force, transfer::Export& output) {
  absl::btree_map<TransactionId, std::uint64_t> queued_bytes;
  for (const TransactionDelta& delta : deltas_) {
    queued_bytes[TransactionId{delta.update.id()}] += delta.get_byte_count();
  }
  std::uint64_t available_bytes = force ? limits_.max_export_bytes : max_fenced_bytes_;
  const auto try_capture = [&](LocalTransaction& transaction) {
    const TransactionDelta* const delta =
        capture_delta(transaction, {.is_fenced = true, .max_lock_bytes = available_bytes});
    const auto queued = queued_bytes.find(transaction.get_id());
    const std::uint64_t byte_count = (queued == queued_bytes.end() ? 0 : queued->second) +
                                     (delta == nullptr ? 0 : delta->get_byte_count());
    if (byte_count > available_bytes || (delta != nullptr && !delta->has_all_locks)) {
      return false;
    }
    available_bytes -= byte_count;
    return true;
  };

  const TimePoint now = shared_.write_sets.runtime.now();
  const std::lock_guard guard(shared_.registry_lock);
  for (const auto& [id, transaction] : shared_.registered_transactions) {
    const bool is_readable = !unreadable_ids_.contains(id);
    if (is_readable && try_capture(*transaction)) {
      // A transaction without a session keeps its deadline, or moves would extend it without end.
      const std::optional<TimePoint> deadline = find_deadline(transaction->get_session_id());
      transfer::Export::OpenTransaction& entry = *output.add_open_transactions();
      entry.set_id(to_number(id));
      entry.set_resume_timeout_nanoseconds(
          (deadline ? std::max(*deadline - now, Duration::zero()) : limits_.resume_timeout) / 1ns);
    } else if (is_readable && !force) {
      TDB_PROBE("txn.too_large_to_export");
      max_fenced_bytes_ = std::min(2 * max_fenced_bytes_, limits_.max_export_bytes);
      return make_error(ErrorCode::kResourceExhausted,
                        "an open transaction has changed too much since the last probe: id={:016x}",
                        to_number(id));
    } else {
      remove_transaction(id);
      output.add_uncarried_transaction_ids(to_number(id));
      output.add_lost_transaction_ids(to_number(id));
      output.add_aborted_transaction_ids(to_number(id));
    }
  }
  return {};
}

std::string TransactionExporter::serialize_export(transfer::Export& output,
                                                  std::size_t byte_count) const {
  output.set_stream_id(stream_id_);
  output.set_stream_offset(stream_offset_);
  output.set_stream_bytes(unsent_bytes_.data(), byte_count);
  output.set_format_version(kTransferFormatVersion);
  return output.SerializeAsString();
}

}  // namespace tenantdb::txn
