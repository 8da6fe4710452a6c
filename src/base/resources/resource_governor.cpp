#include "base/resources/resource_governor.h"

#include <algorithm>
#include <cmath>

#include "base/heap_trimmer.h"
#include "base/log.h"
#include "base/resources/process_memory.h"
#include "base/resources/session_meter.h"

namespace tenantdb {
namespace {

constexpr Duration kBusyCheckInterval = 10ms;
constexpr Duration kIdleCheckInterval = 100ms;
// An account is small while it uses at most this part of the budget.
constexpr std::int64_t kSmallAccountDivisor = 32;
// Freed pages could fill the last quarter of a lower limit between two checks.
constexpr std::int64_t kSmallProcessBytes = std::int64_t{4} << 30;
constexpr Duration kRateInterval = 200ms;
constexpr Duration kRateTimeConstant = 3s;
constexpr Duration kUnusedAccountLifetime = 30s;
// Statements are only a part of the loops' work, so the loops are busy well before these fill them.
constexpr double kBusyCpuFraction = 0.35;
// However many accounts are active, each may use this fraction of the CPUs at full priority.
constexpr double kMinCpuShare = 0.125;

// Divides each of the `retired` blocks among those of `sessions` that pin it. Returns the sum.
std::int64_t divide_pinned_memory(const SessionEvictor::AccountSessions& sessions,
                                  const PinnableMemory::ByteCounts& retired) {
  std::vector<std::pair<SessionMeter*, PinnableMemory::Id>> pins;
  absl::flat_hash_map<PinnableMemory::Id, std::size_t> pin_counts;
  for (SessionMeter* const session : sessions) {
    for (std::size_t index = 0; index < PinTable::kCapacity; ++index) {
      const PinnedIds ids = session->get_pins().get_pin(index);
      for (const PinnableMemory::Id id : {ids.first, ids.second}) {
        if (id != 0 && retired.contains(id)) {
          pins.emplace_back(session, id);
          ++pin_counts[id];
        }
      }
    }
  }
  std::int64_t total_bytes = 0;
  auto pin = pins.begin();
  for (SessionMeter* const session : sessions) {
    std::int64_t byte_count = 0;
    for (; pin != pins.end() && pin->first == session; ++pin) {
      byte_count += static_cast<std::int64_t>(retired.at(pin->second) / pin_counts[pin->second]);
    }
    session->set_pinned_bytes(byte_count);
    total_bytes += byte_count;
  }
  return total_bytes;
}

}  // namespace

ResourceGovernor::ResourceGovernor(std::size_t cpu_count, std::uint64_t max_process_bytes)
    : cpu_count_(static_cast<double>(cpu_count)),
      max_process_bytes_(
          static_cast<std::int64_t>(std::min<std::uint64_t>(max_process_bytes, INT64_MAX))),
      memory_budget_(max_process_bytes_ / 2),
      workers_(cpu_count, max_process_bytes),
      monitor_([this] { run_monitor(); }) {
  MemoryCharge::set_page_release_bytes(max_process_bytes_ < kSmallProcessBytes ? 0
                                                                               : kPageReleaseBytes);
}

ResourceGovernor::~ResourceGovernor() {
  is_stopping_.set();
  monitor_.join();
  const std::lock_guard guard(mutex_);
  for (const auto& [name, account] : accounts_) {
    if (account.pinned_charge != nullptr) {
      account.pinned_charge->add_bytes(-account.pinned_charge->get_bytes());
    }
  }
}

UsageReport ResourceGovernor::get_usage(const std::string& account_name) const {
  const std::lock_guard guard(mutex_);
  const auto entry = accounts_.find(account_name);
  if (entry == accounts_.end()) {
    return {};
  }
  UsageReport report = entry->second.rates;
  report.memory_bytes = entry->second.usage->memory_bytes;
  return report;
}

ResourceStatistics ResourceGovernor::get_statistics() const {
  return {MemoryCharge::get_process_bytes(), MemoryCharge::get_peak_process_bytes(), memory_budget_,
          eviction_count_, workers_.get_thread_count()};
}

std::shared_ptr<AccountUsage> ResourceGovernor::open_account(const std::string& name) {
  const std::lock_guard guard(mutex_);
  Account& account = accounts_[name];
  if (account.usage == nullptr) {
    account.usage = std::make_shared<AccountUsage>(name);
  }
  account.last_use_time = std::chrono::steady_clock::now();
  return account.usage;
}

void ResourceGovernor::add_session(SessionMeter& session) {
  const std::lock_guard guard(mutex_);
  accounts_.at(session.get_account()->name).sessions.insert(&session);
}

void ResourceGovernor::remove_session(SessionMeter& session) {
  const std::lock_guard guard(mutex_);
  accounts_.at(session.get_account()->name).sessions.erase(&session);
  evictor_.remove_session(session);
}

bool ResourceGovernor::is_small_account(const AccountUsage& account,
                                        std::int64_t added_bytes) const {
  return account.memory_bytes + added_bytes <= memory_budget_ / kSmallAccountDivisor;
}

bool ResourceGovernor::has_memory_for(const AccountUsage& account, std::int64_t byte_count) const {
  const std::int64_t budget = memory_budget_;
  const bool is_small = is_small_account(account, byte_count);
  return MemoryCharge::get_process_bytes() + byte_count <= budget + (is_small ? budget / 4 : 0);
}

// An account that is not being evicted may exceed the budget by a sixteenth.
bool ResourceGovernor::must_delay_small_request(const AccountUsage& account,
                                                std::int64_t byte_count) const {
  const std::int64_t budget = memory_budget_;
  return !lacks_victims_ && !has_memory_for(account, byte_count) &&
         (account.victim_count > 0 ||
          MemoryCharge::get_process_bytes() + byte_count > budget + budget / 16);
}

// A lost update is harmless, since the callers repeat their requests.
void ResourceGovernor::request_memory(std::int64_t byte_count) {
  if (byte_count > requested_bytes_) {
    requested_bytes_ = byte_count;
  }
}

void ResourceGovernor::run_monitor() {
  set_up_thread("governor", ThreadKind::kBackground);
  TimePoint now = std::chrono::steady_clock::now();
  TimePoint rate_time = now;
  TimePoint pin_scan_time = now;
  for (Duration delay = 0s; !is_stopping_.wait_until(now + delay);) {
    // The scan visits every session, so it is frequent only near the budget.
    if (now - pin_scan_time >= kIdleCheckInterval ||
        MemoryCharge::get_process_bytes() + requested_bytes_ > memory_budget_ / 2) {
      charge_pinned_memory();
      pin_scan_time = now;
    }
    update_memory_budget();
    MemoryCharge::set_budget_bytes(memory_budget_);
    now = std::chrono::steady_clock::now();
    const std::int64_t required_bytes =
        MemoryCharge::get_process_bytes() + requested_bytes_.exchange(0);
    evict_sessions(now, required_bytes - memory_budget_);
    if (now - rate_time >= kRateInterval) {
      update_rates(now, now - std::exchange(rate_time, now));
    }
    // A burst of requests can exceed a small limit within kIdleCheckInterval.
    const bool is_busy = max_process_bytes_ < kSmallProcessBytes ||
                         required_bytes > memory_budget_ / 4 || workers_.get_thread_count() > 0;
    delay = is_busy ? kBusyCheckInterval : kIdleCheckInterval;
  }
}

// The last quarter of the limit is for what requests allocate between two preemption points.
void ResourceGovernor::update_memory_budget() {
  const std::int64_t target_bytes = max_process_bytes_ / 4 * 3;
  // Sessions can take their whole budget before the next check, without reusing any free page.
  const std::int64_t unused_bytes = memory_budget_ - MemoryCharge::get_process_bytes();
  if (read_resident_bytes() > std::min(target_bytes, max_process_bytes_ / 8 * 7 - unused_bytes)) {
    HeapTrimmer::release_free_pages();
  }
  if (read_resident_bytes() <= target_bytes) {
    memory_budget_ = std::min(memory_budget_ + max_process_bytes_ / 64, max_process_bytes_ / 2);
    return;
  }
  const std::int64_t other_bytes = read_resident_bytes() - MemoryCharge::get_process_bytes();
  memory_budget_ =
      std::clamp(target_bytes - other_bytes, max_process_bytes_ / 8, max_process_bytes_ / 2);
}

void ResourceGovernor::charge_pinned_memory() {
  const PinnableMemory::ByteCounts retired = PinnableMemory::list_retired();
  if (retired.empty() && !has_pinned_charges_) {
    return;
  }
  has_pinned_charges_ = false;
  const std::lock_guard guard(mutex_);
  for (auto& [name, account] : accounts_) {
    const std::int64_t byte_count = divide_pinned_memory(account.sessions, retired);
    if (byte_count != 0 && account.pinned_charge == nullptr) {
      account.pinned_charge = std::make_unique<MemoryCharge>(account.usage);
    }
    if (account.pinned_charge != nullptr) {
      account.pinned_charge->add_bytes(byte_count - account.pinned_charge->get_bytes());
    }
    if (byte_count == 0) {
      account.pinned_charge.reset();
    }
    has_pinned_charges_ |= byte_count != 0;
  }
}

void ResourceGovernor::evict_sessions(TimePoint now, std::int64_t excess_bytes) {
  std::vector<SessionEvictor::Eviction> evictions;
  {
    const std::lock_guard guard(mutex_);
    if (const std::int64_t pending_bytes = evictor_.update_victims(now);
        excess_bytes > pending_bytes) {
      std::vector<const SessionEvictor::AccountSessions*> accounts;
      for (const auto& [name, account] : accounts_) {
        accounts.push_back(&account.sessions);
      }
      evictions = evictor_.evict_sessions(accounts, excess_bytes - pending_bytes,
                                          memory_budget_ / kSmallAccountDivisor, now);
    }
    lacks_victims_ = excess_bytes > 0 && !evictor_.has_victims();
  }
  eviction_count_ += evictions.size();
  for (const auto& [account, session_bytes, fails_request] : evictions) {
    log_warning("limits.server_memory is reached, {}: account={} session_bytes={} account_bytes={}",
                fails_request ? "failing a statement" : "closing a session", account->name,
                session_bytes, account->memory_bytes.load());
  }
}

void ResourceGovernor::update_rates(TimePoint now, Duration interval) {
  const double weight = 1 - std::exp(-to_seconds(interval) / to_seconds(kRateTimeConstant));
  const auto update_rate = [&](double& rate, std::atomic<std::uint64_t>& total, double unit) {
    const double latest_rate = static_cast<double>(total.exchange(0)) * unit / to_seconds(interval);
    rate += weight * (latest_rate - rate);
    return latest_rate;
  };
  const std::lock_guard guard(mutex_);
  for (auto& [name, account] : accounts_) {
    account.latest_cpu_count =
        update_rate(account.rates.cpu_count, account.usage->cpu_nanoseconds, to_seconds(1ns));
    update_rate(account.rates.read_bytes_per_second, account.usage->read_bytes, 1);
    update_rate(account.rates.written_bytes_per_second, account.usage->written_bytes, 1);
    if (account.usage.use_count() > 1) {
      account.last_use_time = now;
    }
  }
  absl::erase_if(accounts_, [&](const auto& entry) {
    return now - entry.second.last_use_time > kUnusedAccountLifetime;
  });
  update_cpu_shares();
}

// A marked account still gets all the time that the others leave, so it stays marked while it has
// more work than its share, and no longer.
void ResourceGovernor::update_cpu_shares() {
  double used_cpu_count = 0;
  double active_count = 0;
  for (const auto& [name, account] : accounts_) {
    used_cpu_count += account.latest_cpu_count;
    active_count += account.latest_cpu_count > 0 ? 1 : 0;
  }
  const bool is_contended = active_count > 1 && used_cpu_count > kBusyCpuFraction * cpu_count_;
  const double share =
      std::max(kMinCpuShare * cpu_count_, used_cpu_count / std::max(1.0, active_count));
  for (const auto& [name, account] : accounts_) {
    if (const bool exceeds_share = is_contended && account.latest_cpu_count > share;
        account.usage->exceeds_cpu_share != exceeds_share) {
      account.usage->exceeds_cpu_share = exceeds_share;
    }
  }
}

}  // namespace tenantdb
