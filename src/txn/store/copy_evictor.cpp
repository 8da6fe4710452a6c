#include "txn/store/copy_evictor.h"

#include <algorithm>

#include "base/probe.h"

namespace tenantdb::txn {
namespace {

constexpr Duration kMinScanInterval = 100ms;
constexpr Duration kMaxScanInterval = 4s;
// While copies that are in use exceed a budget.
constexpr Duration kRetryInterval = 500ms;
constexpr int kScansPerIdleTimeout = 8;
// After this idle time, a crash leaves no gap in the account's counters.
constexpr Duration kReservationIdleTime = 30s;
// Eviction frees this fraction of a budget beyond the excess, so that scans stay rare.
constexpr std::uint64_t kSlackDivisor = 16;
// When the process is short of descriptors, the open copies give up this fraction of theirs.
constexpr std::uint64_t kShortageDivisor = 4;

}  // namespace

void CopyEvictor::record_open(CopyKey key) {
  std::unique_lock lock(lock_);
  opened_keys_.push_back(key);
  const bool is_scan_due = opened_keys_.size() >= scan_key_count_;
  lock.unlock();
  if (is_scan_due) {
    request_scan();
  }
}

void CopyEvictor::run() {
  const Duration interval = std::clamp(context_.options.idle_timeout / kScansPerIdleTimeout,
                                       kMinScanInterval, kMaxScanInterval);
  while (!context_.is_stopping) {
    scan_copies();
    const Duration delay = std::exchange(has_new_unused_copy_, false) ? kMinScanInterval
                           : is_over_budget_ ? std::min(interval, kRetryInterval)
                                             : interval;
    scan_requested_.wait_until(context_.runtime.now() + delay);
    scan_requested_.reset();
  }
  entries_.clear();
}

void CopyEvictor::scan_copies() {
  add_opened_copies();
  const TimePoint now = context_.runtime.now();
  for (auto entry = entries_.begin(); entry != entries_.end() && !context_.is_stopping;) {
    yield_if_due();
    entry = update_entry(entry->second, now) ? std::next(entry) : entries_.erase(entry);
  }
  const std::size_t key_count = enforce_budgets();
  CopyTable::Copies copies;
  for (const auto& [key, entry] : entries_) {
    copies.push_back(entry.copy);
  }
  auto open_copies = std::make_shared<const CopyTable::Copies>(std::move(copies));
  const std::lock_guard guard(lock_);
  scan_key_count_ = key_count;
  open_copies_.swap(open_copies);
}

CopyTable::Copies CopyEvictor::list_copies() const {
  std::unique_lock lock(lock_);
  const std::shared_ptr<const CopyTable::Copies> copies = open_copies_;
  lock.unlock();
  return copies != nullptr ? *copies : CopyTable::Copies();
}

void CopyEvictor::add_opened_copies() {
  std::unique_lock lock(lock_);
  const std::vector<CopyKey> keys = std::exchange(opened_keys_, {});
  lock.unlock();
  for (const CopyKey key : keys) {
    if (std::shared_ptr<AccountCopy> copy = copies_.find(key)) {
      entries_[key] = {std::move(copy), context_.runtime.now()};
    }
  }
}

bool CopyEvictor::update_entry(Entry& entry, TimePoint now) {
  AccountCopy& copy = *entry.copy;
  copy.check_background_work();
  if (copy.take_usage()) {
    entry.use_time = now;
    entry.has_been_used = true;
    entry.has_released_reservations = false;
  } else if (!entry.has_been_used && now - entry.use_time < kMinScanInterval) {
    has_new_unused_copy_ = true;  // Its reader usually makes several calls.
  } else if (!entry.has_been_used) {
    const Result<bool> is_closed = copy.try_close_storage(/*must_flush=*/false);
    entry.has_been_used = !is_closed.ok();  // Checkpoints report the error.
    if (is_closed.ok() && *is_closed) {
      TDB_PROBE("store.unused_account_closed");
    }
  } else if (now - entry.use_time >= context_.options.idle_timeout) {
    const Result<bool> is_closed = copy.try_close_storage(/*must_flush=*/true);
    if (!is_closed.ok()) {
      entry.use_time = now;  // Checkpoints report the error.
    } else if (*is_closed) {
      TDB_PROBE("store.idle_account_closed");
    }
  } else if (now - entry.use_time >= kReservationIdleTime && !entry.has_released_reservations) {
    entry.has_released_reservations = copy.try_release_idle_reservations();
  }
  const std::optional<OpenCost> cost = copy.estimate_open_cost();
  entry.cost = cost.value_or(OpenCost{});
  return cost.has_value();
}

std::size_t CopyEvictor::enforce_budgets() {
  OpenCost total;
  for (const auto& [key, entry] : entries_) {
    total.memory_bytes += entry.cost.memory_bytes;
    total.descriptor_count += entry.cost.descriptor_count;
  }
  OpenCost budget{context_.options.open_memory_bytes, context_.options.open_descriptor_count};
  if (context_.file_system.measure_descriptor_reserve() < 1) {
    budget.descriptor_count =
        std::min(budget.descriptor_count,
                 total.descriptor_count - total.descriptor_count / kShortageDivisor);
  }
  const auto exceeds = [&](OpenCost limit) {
    return total.memory_bytes > limit.memory_bytes ||
           total.descriptor_count > limit.descriptor_count;
  };
  if (exceeds(budget)) {
    const OpenCost target{budget.memory_bytes - budget.memory_bytes / kSlackDivisor,
                          budget.descriptor_count - budget.descriptor_count / kSlackDivisor};
    std::vector<std::pair<TimePoint, CopyKey>> candidates;
    for (const auto& [key, entry] : entries_) {
      candidates.emplace_back(entry.use_time, key);
    }
    std::ranges::sort(candidates);
    for (auto candidate = candidates.begin();
         candidate != candidates.end() && exceeds(target) && !context_.is_stopping; ++candidate) {
      yield_if_due();
      const Entry& entry = entries_.at(candidate->second);
      if (const Result<bool> is_closed = entry.copy->try_close_storage(/*must_flush=*/false);
          is_closed.ok() && *is_closed) {
        TDB_PROBE("store.account_evicted");
        ++eviction_count_;
        total.memory_bytes -= entry.cost.memory_bytes;
        total.descriptor_count -= entry.cost.descriptor_count;
        entries_.erase(candidate->second);
      }
    }
  }
  is_over_budget_ = exceeds(budget);
  const auto count_fitting = [&](std::uint64_t OpenCost::*resource) -> std::size_t {
    const std::uint64_t mean = total.*resource / std::max<std::size_t>(entries_.size(), 1) + 1;
    return (budget.*resource - std::min(budget.*resource, total.*resource)) / mean;
  };
  // The mean of few copies predicts little, so their number at most doubles between scans.
  return std::clamp<std::size_t>(
      std::min(count_fitting(&OpenCost::memory_bytes), count_fitting(&OpenCost::descriptor_count)),
      entries_.size() / (2 * kSlackDivisor) + 1, entries_.size() + 1);
}

}  // namespace tenantdb::txn
