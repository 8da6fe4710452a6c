#include "txn/transaction/replacement_record.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/probe.h"
#include "txn/transaction/replacement_record.pb.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {
namespace {

constexpr Space kRecordSpace{kSystemDatabase, kReplacementSpace};
constexpr std::string_view kFormatVersion = "1";
// Reservations also expire or are cancelled, and a commit may fail on a full disk.
constexpr Duration kPollInterval = std::chrono::milliseconds(50);

std::string make_record_key() {
  std::string key;
  append_engine_key(key, kRecordSpace, kFormatVersion);
  return key;
}

std::string encode_state(const ReplacementState& state) {
  stored::ReplacementState message;
  for (const LockReservation& reservation : state.reservations) {
    stored::ReplacementState::Reservation& entry = *message.add_reservations();
    entry.set_space(pack_space(reservation.space));
    entry.set_session_id(to_number(reservation.session_id));
    entry.set_mode(static_cast<std::uint32_t>(reservation.mode));
  }
  for (const SessionId session_id : state.expired_sessions) {
    message.add_expired_sessions(to_number(session_id));
  }
  return message.SerializeAsString();
}

Result<ReplacementState> decode_state(const std::string& value) {
  stored::ReplacementState message;
  if (!message.ParseFromString(value)) {
    return make_error(ErrorCode::kCorruption,
                      "the record of table replacements is malformed: byte_count={}", value.size());
  }
  ReplacementState state;
  for (const stored::ReplacementState::Reservation& entry : message.reservations()) {
    state.reservations.push_back(
        {unpack_space(entry.space()), SessionId{entry.session_id()},
         std::min(static_cast<SpaceLockMode>(entry.mode()), SpaceLockMode::kExclusive)});
  }
  for (const std::uint64_t session_id : message.expired_sessions()) {
    state.expired_sessions.push_back(SessionId{session_id});
  }
  return state;
}

Transaction::OptionalValue to_row_image(std::string_view value) {
  return value.empty() ? Transaction::OptionalValue() : value;
}

}  // namespace

Result<void> ReplacementRecord::load_state() {
  const std::lock_guard guard(load_mutex_);
  if (!is_loaded_ && shared_.pipeline.get_space_statistics(kRecordSpace).key_count != 0) {
    TDB_PROBE("txn.replacements_loaded");
    const engine::Snapshot latest = shared_.engine.get_latest();
    std::string buffer;
    TDB_ASSIGN(const auto lookup, latest.get(make_record_key(), buffer));
    stored_value_ = lookup.value.value_or("");
    TDB_ASSIGN(ReplacementState state, decode_state(stored_value_));
    shared_.locks.import_replacements(std::move(state));
    schedule_update();
  }
  is_loaded_ = true;
  return {};
}

void ReplacementRecord::schedule_update() {
  {
    const std::lock_guard guard(lock_);
    is_update_due_ = true;
    if (std::exchange(has_task_, true)) {
      update_due_.notify_one();
      return;
    }
  }
  shared_.spawn_background_task([this] { run_updates(); });
}

void ReplacementRecord::run_updates() {
  std::unique_lock lock(lock_);
  for (bool has_reservations = false; std::exchange(is_update_due_, false) || has_reservations;) {
    lock.unlock();
    const Result<bool> result = store_state();
    has_reservations = result.ok() && *result;
    lock.lock();
    if (has_reservations && !is_update_due_) {
      update_due_.wait_until(lock, shared_.write_sets.runtime.now() + kPollInterval);
    }
  }
  has_task_ = false;
}

Result<bool> ReplacementRecord::store_state() {
  TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());
  const ReplacementState state = shared_.locks.export_replacements();
  if (std::string value = encode_state(state); value != stored_value_) {
    const std::string key = make_record_key();
    const auto visit_change = [&](ChangeVisitor visitor) {
      return visitor({key, to_row_image(stored_value_), to_row_image(value)});
    };
    if (shared_.pipeline
            .sequence_commit({.id = shared_.allocate_transaction_id(),
                              .visit_changes = visit_change,
                              .byte_count = key.size() + stored_value_.size() + value.size(),
                              .on_sequenced = [](Sequence) {},
                              .uses_deletion_margin = true})
            .ok()) {
      stored_value_ = std::move(value);
    }
  }
  return !state.reservations.empty();
}

}  // namespace tenantdb::txn
