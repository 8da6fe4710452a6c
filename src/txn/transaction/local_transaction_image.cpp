// What lets a session's named locks and temporary tables outlast the failure of their server.

#include "base/probe.h"
#include "txn/transaction/effects.h"
#include "txn/transaction/local_transaction.h"
#include "txn/transaction/transfer.pb.h"
#include "txn/transaction/transfer_format.h"

namespace tenantdb::txn {

Result<void> LocalTransaction::log_lock_losses() {
  if (const LockLosses losses = shared_.lock_losses.get_losses(); !losses.is_empty()) {
    TDB_PROBE("txn.lock_losses_logged");
    TDB_ASSIGN(const Gate::Entry entry, shared_.gate.enter());
    TDB_TRY(shared_.counters.store_receipt(encode_receipt({}, std::nullopt, losses)));
    shared_.lock_losses.remove_losses(losses);
  }
  // Another transaction's commit may have taken the losses, and not be durable yet.
  add_dependency(get_latest_sequence());
  return {};
}

Result<std::string> LocalTransaction::export_image(std::uint64_t max_bytes) {
  if (writes_.get_mark() > max_bytes) {
    return make_error(ErrorCode::kResourceExhausted, "the write set is too large: max_bytes={}",
                      max_bytes);
  }
  carried::Image image;
  TDB_ASSIGN(const Effects effects, load_effects());
  WriteSetCursor cursor;
  cursor.reset(writes_.get_view(), Effects::get_temporary_range(), Direction::kForward);
  while (true) {
    TDB_ASSIGN(const bool has_change, cursor.next());
    if (!has_change) {
      break;
    }
    if (const KeyChange& change = cursor.get_change(); change.after && effects.is_needed(change)) {
      carried::Image::Row& row = *image.add_rows();
      row.set_space_id(to_number(change.get_space().id));
      *row.mutable_key() = change.get_key();
      *row.mutable_value() = *change.after;
    }
  }
  temporary_counters_.export_values([&image] { return image.add_counters(); });
  for (const auto& [name, count] : named_lock_counts_) {
    carried::State::NamedLock& lock = *image.add_named_locks();
    lock.set_name(name);
    lock.set_count(count);
  }
  return image.SerializeAsString();
}

Result<void> LocalTransaction::import_image(std::string_view image, std::uint64_t holder_tag) {
  carried::Image input;
  if (!input.ParseFromArray(image.data(), static_cast<int>(image.size()))) {
    return make_malformed_transfer_error();
  }
  for (const carried::Image::Row& row : input.rows()) {
    TDB_TRY(put({kTemporaryDatabase, SpaceId{row.space_id()}}, row.key(), {}, row.value()));
  }
  for (const carried::State::NamedLock& lock : input.named_locks()) {
    // A move may have carried a lock that its repeated statement did not acquire again.
    if (lock.count() > 0) {
      TDB_TRY(acquire_named_lock(lock.name(), holder_tag, Duration::zero()));
      TDB_ASSIGN(const Gate::Entry entry, begin_change());
      named_lock_counts_[lock.name()] = lock.count();
    }
  }
  TDB_ASSIGN(const Gate::Entry entry, begin_change());
  for (const carried::Counter& counter : input.counters()) {
    temporary_counters_.import_value(counter);
  }
  return {};
}

}  // namespace tenantdb::txn
