#include "txn/transaction/counters.h"

#include <algorithm>
#include <limits>
#include <mutex>
#include <vector>

#include "base/probe.h"
#include "txn/reservation_row.h"
#include "txn/transaction/shared_state.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

// A counter's first reservation is exact. Later ones grow while they are used up within
// kReservationInterval, so a crash skips a few values of a quiet table, and a busy table rarely
// waits for a reservation.
constexpr std::uint64_t kMinReservationSize = 8;
constexpr std::uint64_t kMaxReservationSize = 65'536;
constexpr std::uint64_t kReservationGrowthFactor = 8;
constexpr Duration kReservationInterval = 10s;
constexpr std::uint64_t kMinReservationsPerColumnRange = 64;

std::uint64_t add_saturating(std::uint64_t value, std::uint64_t count) {
  return value + std::min(count, std::numeric_limits<std::uint64_t>::max() - value);
}

}  // namespace

Result<Counters::Counter> Counters::load_counter(Space space) {
  if (shared_ == nullptr) {
    return Counter();
  }
  TDB_ASSIGN(const std::uint64_t reserved_value,
             read_reservation(shared_->engine.get_latest(), space));
  return Counter{.value = std::max(shared_->pipeline.get_stored_counter(space), reserved_value),
                 .reserved_value = reserved_value,
                 .instance = to_number(shared_->allocate_transaction_id())};
}

Counters::Counter Counters::get_counter(Space space) {
  const std::lock_guard guard(lock_);
  return counters_[space];
}

std::uint64_t Counters::get_instance(Space space) {
  const std::lock_guard guard(lock_);
  const auto entry = counters_.find(space);
  return entry == counters_.end() ? 0 : entry->second.instance;
}

Result<std::uint64_t> Counters::advance(Space space, std::uint64_t minimum, std::uint64_t count) {
  TDB_ASSIGN(const CounterRange values, take_values(space, minimum, count));
  return values.previous_value;
}

Result<CounterRange> Counters::take_values(Space space, std::uint64_t minimum,
                                           std::uint64_t count) {
  std::unique_lock lock(lock_);
  auto entry = counters_.find(space);
  if (entry == counters_.end()) {
    lock.unlock();
    TDB_ASSIGN(const Counter loaded, load_counter(space));
    lock.lock();
    entry = counters_.try_emplace(space, loaded).first;
  }
  const std::uint64_t value = std::max(entry->second.value, minimum);
  entry->second.value = add_saturating(value, count);
  return CounterRange{space, value, count, entry->second.instance};
}

void Counters::forget(Space space) {
  const std::lock_guard guard(lock_);
  if (Counter& counter = counters_[space]; counter.reserved_value != 0) {
    counter.value = 0;  // Makes release_reservations() remove the row.
  } else {
    counters_.erase(space);
  }
}

Result<Sequence> Counters::reserve_values(const CounterRange& values, std::uint64_t max_value) {
  const std::uint64_t last_value = add_saturating(values.previous_value, values.count);
  if (const Counter counter = get_counter(values.space); counter.reserved_value >= last_value) {
    return counter.reservation_sequence;
  }
  const std::lock_guard reservation_guard(reservation_mutex_);
  const Counter previous = get_counter(values.space);
  if (previous.reserved_value >= last_value) {
    return previous.reservation_sequence;
  }
  TDB_PROBE("txn.counter_reserved");
  const TimePoint now = shared_->write_sets.runtime.now();
  const std::uint64_t size =
      std::min(previous.reservation_size, max_value / kMinReservationsPerColumnRange);
  const CounterValue reservation{values.space, add_saturating(previous.value, size)};
  TDB_ASSIGN(const std::optional<Sequence> stored, store_reservations({&reservation, 1}));
  const Sequence sequence = stored.value_or(shared_->engine.get_latest().get_sequence());
  const bool is_busy = now - previous.reservation_time < kReservationInterval;

  const std::lock_guard guard(lock_);
  Counter& counter = counters_[values.space];
  counter = {counter.value,
             reservation.value,
             sequence,
             std::clamp(size * (is_busy ? kReservationGrowthFactor : 1), kMinReservationSize,
                        kMaxReservationSize),
             now,
             counter.instance};
  return sequence;
}

Result<bool> Counters::release_reservations() {
  const std::lock_guard reservation_guard(reservation_mutex_);
  std::vector<CounterValue> reservations;
  {
    const std::lock_guard guard(lock_);
    for (const auto& [space, counter] : counters_) {
      if (counter.reserved_value != 0) {
        reservations.push_back({space});
      }
    }
  }
  for (auto& [space, reserved_value] : reservations) {
    const std::uint64_t stored_value = shared_->pipeline.get_stored_counter(space);
    const std::lock_guard guard(lock_);
    Counter& counter = counters_[space];
    counter.reserved_value = std::min(counter.reserved_value, counter.value);
    if (counter.reserved_value <= stored_value) {
      counter.reserved_value = 0;
    }
    reserved_value = counter.reserved_value;
  }
  TDB_ASSIGN(const std::optional<Sequence> stored, store_reservations(reservations));
  return stored.has_value();
}

Result<std::optional<Sequence>> Counters::store_reservations(
    std::span<const CounterValue> reservations) {
  struct Row {
    std::string key;
    std::optional<std::string> before;
    std::optional<std::string> after;
  };
  std::vector<Row> rows;
  for (const auto& [space, value] : reservations) {
    TDB_ASSIGN(const std::uint64_t old_value,
               read_reservation(shared_->engine.get_latest(), space));
    if (value != old_value) {
      rows.push_back(
          {make_reservation_key(space), encode_reservation(old_value), encode_reservation(value)});
    }
  }
  if (rows.empty()) {
    return std::nullopt;
  }
  const auto visit_changes = [&](ChangeVisitor visitor) -> Result<void> {
    for (const Row& row : rows) {
      TDB_TRY(visitor({row.key, row.before, row.after}));
    }
    return {};
  };
  const std::size_t row_bytes = rows.front().key.size() + 2 * sizeof(std::uint64_t);
  TDB_ASSIGN(const Sequence sequence,
             shared_->pipeline.sequence_commit({.id = shared_->allocate_transaction_id(),
                                                .visit_changes = visit_changes,
                                                .byte_count = rows.size() * row_bytes,
                                                .on_sequenced = [](Sequence) {}}));
  return std::optional(sequence);
}

void Counters::export_values(absl::FunctionRef<transfer::Counter*()> add_counter) {
  const std::lock_guard guard(lock_);
  for (const auto& [space, counter] : counters_) {
    transfer::Counter& output = *add_counter();
    output.set_space(pack_space(space));
    output.set_value(counter.value);
    output.set_instance(counter.instance);
    output.set_reserved_value(counter.reserved_value);
    output.set_reservation_sequence(to_number(counter.reservation_sequence));
    output.set_reservation_size(counter.reservation_size);
  }
}

void Counters::import_value(const transfer::Counter& counter) {
  const std::lock_guard guard(lock_);
  counters_[unpack_space(counter.space())] = {counter.value(),
                                              counter.reserved_value(),
                                              Sequence{counter.reservation_sequence()},
                                              counter.reservation_size(),
                                              {},
                                              counter.instance()};
}

}  // namespace tenantdb::txn
