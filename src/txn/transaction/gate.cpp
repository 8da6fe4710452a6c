#include "txn/transaction/gate.h"

#include <mutex>

#include "base/probe.h"

namespace tenantdb::txn {

Error make_not_owner_error() {
  return {ErrorCode::kNotOwner, "this server no longer owns the account"};
}

Result<void> Gate::wait_until_open() {
  TDB_PROBE("txn.held_at_gate");
  std::unique_lock lock(mutex_);
  state_changed_.wait(lock, [&] { return !is_fenced(); });
  return is_closed() ? make_not_owner_error() : Result<void>();
}

Gate::Entry Gate::try_enter() {
  ++entry_count_;
  Entry entry(this);
  return state_ == State::kOpen ? std::move(entry) : nullptr;
}

Result<Gate::Entry> Gate::enter() {
  while (true) {
    if (Entry entry = try_enter()) [[likely]] {
      return entry;
    }
    TDB_TRY(wait_until_open());
  }
}

void Gate::leave() {
  if (--entry_count_ == 0 && is_fenced()) {
    const std::lock_guard guard(mutex_);
    drained_.notify_all();
  }
}

Result<void> Gate::fence(TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!is_closed()) {
    state_ = State::kFenced;
  }
  const bool is_drained =
      drained_.wait_until(lock, deadline, [&] { return entry_count_ == 0 || is_closed(); });
  if (is_closed()) {
    return make_not_owner_error();
  }
  if (!is_drained) {
    TDB_PROBE("txn.fence_timed_out");
    state_ = State::kOpen;
    state_changed_.notify_all();
    return make_error(ErrorCode::kTimeout, "a large write or commit is in progress: call_count={}",
                      entry_count_.load());
  }
  return {};
}

void Gate::unfence() {
  const std::lock_guard guard(mutex_);
  if (is_fenced()) {
    state_ = State::kOpen;
    state_changed_.notify_all();
  }
}

void Gate::close() {
  const std::lock_guard guard(mutex_);
  state_ = State::kClosed;
  state_changed_.notify_all();
  drained_.notify_all();
}

}  // namespace tenantdb::txn
