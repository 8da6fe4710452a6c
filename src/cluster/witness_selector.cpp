#include "cluster/witness_selector.h"

#include <algorithm>

#include "base/probe.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kMinBackoff = 1s;
constexpr Duration kMaxBackoff = 16s;
constexpr Duration kPollInterval = 2ms;
// Commits wait while a new witness receives its log, so it inherits only a short one.
constexpr std::uint64_t kMaxInheritedBytes = std::uint64_t{16} << 20;
// In each interval, all new witnesses inherit what a link carries in kInheritanceTime.
constexpr Duration kInheritanceInterval = 2s;
constexpr Duration kInheritanceTime = 400ms;
constexpr std::uint64_t kMinBytesPerInterval = std::uint64_t{4} << 20;

}  // namespace

Result<WitnessChoice> WitnessSelector::choose_witness(txn::Account& copy,
                                                      const action::ChooseWitness& request) {
  WitnessChoice choice;
  TDB_ASSIGN(choice.server, choose_server(request));
  // The second test saves reading the log.
  if (!choice.server || (request.deferred_start && !admit_inherited_log(*choice.server, 0))) {
    return WitnessChoice{.is_inheritance_deferred = request.deferred_start.has_value()};
  }
  const std::uint64_t max_bytes =
      std::min(kMaxInheritedBytes, context_.options.max_witness_bytes / 2);
  std::uint64_t total_bytes = 0;
  choice.start = find_earliest_start(copy, request.earlier_starts, [&](std::size_t byte_count) {
    total_bytes += byte_count;
    return request.requires_inheritance ||
           (total_bytes <= max_bytes &&
            (!request.commits_alone || admit_inherited_bytes(byte_count)));
  });
  if (request.requires_inheritance && !choice.start) {
    TDB_PROBE("cluster.gap_unreadable");
    return WitnessChoice{.has_unreadable_gap = true};
  }
  if (request.deferred_start && !(choice.start && choice.start < request.deferred_start)) {
    return WitnessChoice{};
  }
  if (request.may_defer_inheritance && choice.start &&
      !admit_inherited_log(*choice.server, total_bytes)) {
    TDB_PROBE("cluster.inheritance_deferred");
    return WitnessChoice{.server = request.deferred_start ? std::nullopt : choice.server,
                         .is_inheritance_deferred = true};
  }
  return choice;
}

Result<std::optional<std::string>> WitnessSelector::choose_server(
    const action::ChooseWitness& request) {
  const bool is_urgent = !request.commits_alone;
  forget_restarted_servers();
  const std::vector<std::string> excluded_servers = list_excluded_servers(request);
  std::vector<std::string> avoided_servers = context_.list_unfit_peers();
  std::ranges::copy(list_servers_in_backoff(), std::back_inserter(avoided_servers));
  std::ranges::copy(excluded_servers, std::back_inserter(avoided_servers));
  if (auto server =
          choose_reachable_server(peers_.list_witness_peers(avoided_servers), is_urgent)) {
    return server;
  }
  // Any second disk is better than none: a slow one, one in this zone, one that failed earlier, one
  // whose registration is out of date, or one whose drain waits for this account anyway.
  TDB_ASSIGN(
      std::vector<ServerRecord> servers,
      peers_.list_all_witness_servers(is_urgent, request.log_servers, request.full_log_server));
  std::erase_if(servers, [&](const ServerRecord& server) {
    return std::ranges::count(excluded_servers, server.identity.name) != 0;
  });
  // A link also fails if the directory does not answer, which says nothing about its server.
  std::vector<std::string> unresolved_servers;
  for (const ServerRecord& server : servers) {
    if (!context_.addresses.is_verified(server.identity.name)) {
      unresolved_servers.push_back(server.identity.name);
    }
  }
  TDB_TRY(
      context_.addresses.refresh_addresses(unresolved_servers, context_.directory.make_deadline()));
  std::optional<std::string> server = choose_reachable_server(servers, is_urgent);
  if (server) {
    TDB_PROBE("cluster.witness_of_last_resort");
  }
  return server;
}

// These only keep an account from stalling on the same servers again and again.
std::vector<std::string> WitnessSelector::list_excluded_servers(
    const action::ChooseWitness& request) {
  std::vector<std::string> servers = list_servers_in_backoff();
  if (!request.commits_alone) {
    servers = request.tried_servers;
    const std::lock_guard guard(mutex_);
    std::erase_if(servers, [&](const std::string& server)
                               TDB_REQUIRES(mutex_) { return !backoffs_.contains(server); });
  }
  servers.push_back(request.failed_server);
  servers.push_back(request.leaving_server);
  return servers;
}

std::optional<std::string> WitnessSelector::choose_reachable_server(
    const std::vector<ServerRecord>& servers, bool is_urgent) {
  Runtime& runtime = context_.runtime;
  const TimePoint start_time = runtime.now();
  std::vector<std::shared_ptr<OutgoingLink>> links;
  std::vector<bool> is_awaited;
  for (const ServerRecord& server : servers) {
    links.push_back(links_.open_link(server.identity.name));
    is_awaited.push_back(!was_recently_silent(server.identity.name, is_urgent));
  }
  // A link to a silent server fails by itself, after twice `standby_timeout`.
  for (;; runtime.sleep_for(kPollInterval)) {
    std::vector<ServerRecord> reachable_servers;
    bool must_wait = false;
    for (std::size_t index = 0; index < links.size(); ++index) {
      if (links[index]->peer_incarnation != Incarnation{} && !links[index]->has_failed()) {
        reachable_servers.push_back(servers[index]);
      }
      // The failure of an earlier attempt does not show that the server is still down.
      const bool is_outdated = is_urgent && links[index]->open_time < start_time;
      if (is_outdated && links[index]->has_failed()) {
        links[index] = links_.open_link(servers[index].identity.name);
      }
      must_wait |= is_awaited[index] && (is_outdated || !links[index]->has_failed());
    }
    if (!reachable_servers.empty()) {
      const std::uint64_t random = runtime.generate_random();
      return cluster::choose_server(reachable_servers, runtime.get_wall_time(), random)
          .value_or(reachable_servers[random % reachable_servers.size()].identity.name);
    }
    if (!must_wait || runtime.now() >= start_time + context_.options.get_feed_timeout()) {
      break;
    }
  }
  // Thousands of accounts may follow, which share this wait.
  const TimePoint now = runtime.now();
  const TimePoint end_time = now + std::min(now - start_time, context_.options.standby_timeout);
  const std::lock_guard guard(mutex_);
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (is_awaited[index]) {
      TimePoint& time = silence_end_times_[{servers[index].identity.name, is_urgent}];
      time = std::max(time, end_time);
    }
  }
  return std::nullopt;
}

bool WitnessSelector::was_recently_silent(const std::string& server, bool is_urgent) {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  std::erase_if(silence_end_times_, [&](const auto& entry) { return entry.second <= now; });
  return silence_end_times_.contains({server, is_urgent});
}

void WitnessSelector::update_inheritance_interval() {
  if (const TimePoint now = context_.runtime.now(); now >= inheritance_reset_time_) {
    inheritance_reset_time_ = now + kInheritanceInterval;
    inherited_bytes_ = 0;
  }
}

bool WitnessSelector::admit_inherited_bytes(std::size_t byte_count) {
  const std::lock_guard guard(mutex_);
  update_inheritance_interval();
  inherited_bytes_ += byte_count;
  return inherited_bytes_ <= kMinBytesPerInterval;
}

bool WitnessSelector::admit_inherited_log(const std::string& server, std::uint64_t byte_count) {
  const double link_rate = links_.open_link(server)->window->estimate_bytes_per_second();
  const std::uint64_t max_bytes = std::max(
      kMinBytesPerInterval, static_cast<std::uint64_t>(link_rate * to_seconds(kInheritanceTime)));
  const std::lock_guard guard(mutex_);
  update_inheritance_interval();
  if (inherited_bytes_ > 0 && inherited_bytes_ + byte_count > max_bytes) {
    return false;
  }
  inherited_bytes_ += byte_count;
  return true;
}

void WitnessSelector::record_failure(const std::string& server, bool is_failed_attempt) {
  const Incarnation incarnation = links_.open_link(server)->peer_incarnation;
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  // All accounts that had a member there report the same failure.
  if (Backoff& backoff = backoffs_[server]; now >= backoff.end_time) {
    backoff.duration = is_failed_attempt
                           ? std::clamp(2 * backoff.duration, kMinBackoff, kMaxBackoff)
                           : kMinBackoff;
    backoff.end_time = now + backoff.duration;
    backoff.incarnation = incarnation;
  }
}

void WitnessSelector::forget_restarted_servers() {
  const std::lock_guard guard(mutex_);
  std::erase_if(backoffs_, [this](const auto& entry) {
    const Incarnation failed_incarnation = entry.second.incarnation;
    return failed_incarnation != Incarnation{} &&
           links_.open_link(entry.first)->peer_incarnation > failed_incarnation;
  });
}

std::vector<std::string> WitnessSelector::list_servers_in_backoff() {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(mutex_);
  std::erase_if(backoffs_,
                [&](const auto& entry) { return entry.second.end_time + kMaxBackoff < now; });
  std::vector<std::string> servers;
  for (const auto& [server, backoff] : backoffs_) {
    if (now < backoff.end_time) {
      servers.push_back(server);
    }
  }
  return servers;
}

}  // namespace tenantdb::cluster
