#pragma once

#include <absl/container/btree_map.h>
#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>

#include "base/sync.h"
#include "txn/commit_pipeline.h"

namespace tenantdb::txn {

namespace transfer {
class Counter;
}
struct SharedState;

// The current values of spaces' counters, which run ahead of the stored ones. Thread-safe.
//
// A value that a client sees before its transaction commits must never be issued again. It is
// therefore covered by a reservation: a row in kReservationSpace, which has a commit of its own and
// so appears in no customer's change log. After a crash, a counter continues from its reservation.
class Counters {
 public:
  // Without `shared`, all counters start at 0 and none can be reserved.
  explicit Counters(SharedState* shared) : shared_(shared) {}

  // Raises the counter to `minimum` and then adds `count`, saturating. Returns the value between.
  // Suspends and can fail only at the first use of a space.
  Result<std::uint64_t> advance(Space space, std::uint64_t minimum, std::uint64_t count);
  // As advance(), but returns the values that it has added.
  Result<CounterRange> take_values(Space space, std::uint64_t minimum, std::uint64_t count);
  // Identifies the counter in memory, also across moves. While it is unchanged, no value has been
  // taken twice. It is 0 before the first use.
  std::uint64_t get_instance(Space space);
  Result<std::uint64_t> get_value(Space space) { return advance(space, 0, 0); }
  // For a dropped space, or one whose uncommitted values nobody has seen.
  void forget(Space space);

  // The next two require an entry of the Gate, and do not wait for their commits.

  // Returns the commit that reserves `values`. A new reservation extends beyond them by at most
  // 1/64 of `max_value`.
  Result<Sequence> reserve_values(const CounterRange& values, std::uint64_t max_value);
  // Lowers each reservation to its counter, so that the account reopens without gaps. Returns
  // whether that took a commit.
  Result<bool> release_reservations();

  void export_values(absl::FunctionRef<transfer::Counter*()> add_counter);
  void import_value(const transfer::Counter& counter);

 private:
  struct Counter {
    std::uint64_t value = 0;
    std::uint64_t reserved_value = 0;  // At most the stored reservation; 0 if there is none.
    Sequence reservation_sequence{};
    std::uint64_t reservation_size = 0;  // How far the next reservation extends ahead.
    TimePoint reservation_time;
    std::uint64_t instance = 0;
  };

  Result<Counter> load_counter(Space space);
  Counter get_counter(Space space);
  // A value of 0 removes a reservation. Returns nullopt if all are stored already.
  Result<std::optional<Sequence>> store_reservations(std::span<const CounterValue> reservations)
      TDB_REQUIRES(reservation_mutex_);

  SharedState* const shared_;
  Mutex reservation_mutex_;  // Taken before `lock_`.
  SpinLock lock_;
  absl::btree_map<Space, Counter> counters_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::txn
