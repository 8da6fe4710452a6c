#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <memory>

#include "base/result.h"
#include "base/sync.h"

namespace tenantdb::txn {

Error make_not_owner_error();

// Lets a fence stop all changes to transactions' state. Thread-safe.
class Gate {
 public:
  struct Leave {
    void operator()(Gate* gate) const { gate->leave(); }
  };
  // While an Entry exists, fence() does not return. Hold it only for bounded work.
  using Entry = std::unique_ptr<Gate, Leave>;

  // Both suspend while the gate is fenced, and fail with kNotOwner once it is closed.
  Result<void> pass() { return state_ == State::kOpen ? Result<void>() : wait_until_open(); }
  Result<Entry> enter();
  // Returns null unless the gate is open.
  Entry try_enter();

  // Fails with kTimeout, and reopens, if an Entry outlasts `deadline`.
  Result<void> fence(TimePoint deadline);
  void unfence();
  void close();
  bool is_fenced() const { return state_ == State::kFenced; }
  bool is_closed() const { return state_ == State::kClosed; }

 private:
  enum class State : std::uint8_t { kOpen, kFenced, kClosed };

  Result<void> wait_until_open();
  void leave();

  // enter() writes the count and then reads the state; fence() does the opposite. Both are
  // sequentially consistent, so at least one of them sees the other.
  std::atomic<State> state_ = State::kOpen;
  alignas(64) std::atomic<std::size_t> entry_count_ = 0;
  Mutex mutex_;
  ConditionVariable state_changed_;
  ConditionVariable drained_;
};

}  // namespace tenantdb::txn
