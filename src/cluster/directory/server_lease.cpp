#include "cluster/directory/server_lease.h"

#include <absl/strings/str_split.h>

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "base/task_group.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

constexpr char kRelayMethod[] = "cluster.v1.incarnation";
// The request is "SERVER/INCARNATION", and the answer that server's highest announced incarnation.
constexpr char kAnnouncementMethod[] = "cluster.v1.announce_incarnation";
constexpr std::size_t kPeerCount = 4;
constexpr Duration kPollInterval = 200ms;
// Above the interval of the registration's own reads, so a healthy cluster sends nothing.
constexpr Duration kRenewalAge = kServerLeaseDuration / 2;
// Requests overlap, since each takes `kReadTimeout` during an outage, and a pause can use only what
// is left of the lease.
constexpr Duration kRenewalInterval = 2 * kPollInterval;
constexpr Duration kReadTimeout = 1s;
constexpr Duration kRelayTimeout = kReadTimeout + 500ms;
// The margin covers any plausible clock drift.
constexpr Duration kExpiryDelay = kServerLeaseDuration + kServerLeaseDuration / 16;

// A delay between the two reads makes the result too low, never too high.
Duration measure_suspended_duration(const Runtime& runtime) {
  const TimePoint boot_time = runtime.get_boot_time();
  return boot_time - runtime.now();
}

// The incarnation as of the latest registration. The process's own may come from an empty
// directory, and remains below its predecessor's after the rebuild.
Incarnation get_announced_incarnation(const DirectoryWriter& writer) {
  return make_incarnation(writer.get_latest_key_revision());
}

// Returns 0 without an answer, as from a server of release 0.4.0.
Incarnation announce_incarnation(net::RpcNode& rpc, const std::string& peer_address,
                                 const std::string& server, Incarnation incarnation,
                                 TimePoint now) {
  const Result<std::string> answer =
      rpc.call(peer_address, net::Lane::kControl, kAnnouncementMethod,
               fmt::format("{}/{}", server, encode_incarnation(incarnation)), now + kRelayTimeout);
  return answer.ok() ? decode_incarnation({.value = *answer}) : Incarnation{};
}

}  // namespace

ServerLease::ServerLease(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                         net::RpcNode& rpc, std::string server, bool is_required)
    : runtime_(runtime),
      directory_(directory),
      writer_(writer),
      rpc_(rpc),
      server_(std::move(server)),
      is_required_(is_required),
      suspended_duration_(measure_suspended_duration(runtime)) {
  rpc.register_call_handler(kRelayMethod, std::bind_front(&ServerLease::relay_incarnation, this));
  rpc.register_call_handler(kAnnouncementMethod,
                            std::bind_front(&ServerLease::record_incarnation, this));
}

TimePoint ServerLease::get_renewal_time() const {
  const TimePoint time = std::max(writer_.get_verification_time(), extension_time_.load());
  return time < resume_time_.load() ? TimePoint::min() : time;
}

bool ServerLease::is_held() const {
  // This includes a suspension that detect_suspension() has not seen yet.
  const TimePoint now = runtime_.get_boot_time() - suspended_duration_.load();
  return !writer_.is_replaced() && now < get_renewal_time() + kServerLeaseDuration;
}

void ServerLease::require_confirmation() {
  resume_time_ = runtime_.now();
}

void ServerLease::detect_suspension() {
  if (const Duration duration = measure_suspended_duration(runtime_);
      duration > suspended_duration_.load() + kPollInterval) {
    require_confirmation();
    suspended_duration_ = duration;
  }
}

void ServerLease::start_renewals(TaskGroup& tasks, Event& stopped) {
  if (!is_started_.exchange(true)) {
    tasks.spawn("server lease", [this, &stopped] { run_renewals(stopped); });
  }
}

void ServerLease::run_renewals(Event& stopped) {
  TaskGroup renewals(runtime_);
  TimePoint next_renewal_time = TimePoint::min();
  for (bool was_held = true; !stopped.wait_until(runtime_.now() + kPollInterval);) {
    detect_suspension();
    const TimePoint now = runtime_.now();
    const TimePoint verification_time = writer_.get_verification_time();
    if (now >= std::min(verification_time, get_renewal_time()) + kRenewalAge) {
      if (now >= next_renewal_time) {
        next_renewal_time = now + kRenewalInterval;
        renewals.spawn("lease renewal",
                       [this, addresses = peer_addresses_] { renew_lease(addresses); });
      }
    } else if (now >= refresh_time_ && now < verification_time + kReadTimeout) {
      refresh_peers();
    }
    if (std::exchange(was_held, is_held()) && !is_held()) {
      TDB_PROBE("cluster.lease_expired");
      log_error(
          "accounts with one copy wait until etcd confirms that no clone has replaced this "
          "process: "
          "server={}",
          server_);
    }
  }
}

void ServerLease::refresh_peers() {
  const auto servers =
      Registry(directory_).list_ring_successors(server_, kPeerCount, runtime_.now() + kReadTimeout);
  if (!servers.ok()) {
    return;
  }
  peer_addresses_.clear();
  for (const ServerRecord& server : *servers) {
    peer_addresses_.push_back(server.identity.peer_address);
  }
  refresh_time_ = runtime_.now() + (peer_addresses_.empty() ? kRenewalAge : 60s);
}

void ServerLease::renew_lease(const std::vector<std::string>& peer_addresses) {
  const TimePoint start_time = runtime_.now();
  // This process takes part like a peer, so a server without peers extends its own lease.
  std::vector<Result<std::string>> answers(peer_addresses.size() + 1, std::string());
  TaskGroup requests(runtime_);
  for (std::size_t index = 0; index < peer_addresses.size(); ++index) {
    requests.spawn("lease request", [&, index] {
      answers[index + 1] = rpc_.call(peer_addresses[index], net::Lane::kControl, kRelayMethod,
                                     server_, start_time + kRelayTimeout);
    });
    requests.spawn("successor check", [&, index] { check_for_successor(peer_addresses[index]); });
  }
  answers.front() = relay_incarnation(server_);
  requests.join();

  const std::string incarnation = encode_incarnation(writer_.get_incarnation());
  bool is_confirmed = false;
  std::size_t silent_count = 0;
  for (const Result<std::string>& answer : answers) {
    if (!answer.ok()) {
      const bool is_unreachable =
          answer.has_error(ErrorCode::kTimeout) || answer.has_error(ErrorCode::kUnavailable);
      silent_count += is_unreachable && !net::is_connection_refused(answer.error()) ? 1 : 0;
    } else if (*answer == incarnation) {
      is_confirmed = true;
    } else if (!answer->empty()) {
      return;
    }
  }
  const bool is_isolated = silent_count > 0 && silent_count == peer_addresses.size();
  if (is_confirmed || (!is_isolated && is_held())) {
    TDB_PROBE("cluster.lease_extended");
    for (TimePoint time = extension_time_;
         time < start_time && !extension_time_.compare_exchange_weak(time, start_time);) {
    }
  }
}

// Returns an empty string if the directory does not answer.
Result<std::string> ServerLease::relay_incarnation(std::string_view server) {
  const auto entries = directory_.get_entries({make_incarnation_key(std::string(server))},
                                              runtime_.now() + kReadTimeout);
  return entries.ok() ? entries->front().value : "";
}

// A pause of all clocks may have hidden the lease's expiry, which an extension must not undo.
void ServerLease::check_for_successor(const std::string& peer_address) {
  const Incarnation own = get_announced_incarnation(writer_);
  const Incarnation highest =
      announce_incarnation(rpc_, peer_address, server_, own, runtime_.now());
  const std::lock_guard guard(mutex_);
  // Once for each, since the directory may have lost that successor.
  if (Incarnation& known = incarnations_[server_]; highest > std::max(own, known)) {
    TDB_PROBE("cluster.peer_reported_successor");
    known = highest;
    require_confirmation();
  }
}

Result<std::string> ServerLease::record_incarnation(std::string_view request) {
  const std::pair<std::string, std::string> fields = absl::StrSplit(std::string(request), '/');
  const std::lock_guard guard(mutex_);
  Incarnation& highest = incarnations_[fields.first];
  highest = std::max(highest, decode_incarnation({.value = fields.second}));
  return encode_incarnation(highest);
}

Result<void> wait_for_lease_expiry(Runtime& runtime, Directory& directory, DirectoryWriter& writer,
                                   net::RpcNode& rpc, const std::string& server, Event& stopped) {
  // During an outage of the directory, this keeps the retries out of the log.
  TDB_TRY(writer.read_entry(make_server_key(server)));
  log_info(
      "accounts with one copy wait for the lease of the previous process, which may be running on "
      "a cloned machine: server={} seconds={:.1f}",
      server, to_seconds(kExpiryDelay));
  TDB_ASSIGN(const auto peers,
             Registry(directory).list_ring_successors(server, kPeerCount, writer.make_deadline()));
  TaskGroup announcements(runtime);
  for (const ServerRecord& peer : peers) {
    announcements.spawn("incarnation announcement", [&] {
      announce_incarnation(rpc, peer.identity.peer_address, server,
                           get_announced_incarnation(writer), runtime.now());
    });
  }
  for (const TimePoint end_time = runtime.now() + kExpiryDelay; runtime.now() < end_time;) {
    if (stopped.wait_until(runtime.now() + kPollInterval)) {
      return Error{ErrorCode::kCancelled, "the server is stopping"};
    }
    TDB_TRY(writer.read_entry(make_server_key(server)));
  }
  TDB_PROBE("cluster.lease_awaited");
  return {};
}

}  // namespace tenantdb::cluster
