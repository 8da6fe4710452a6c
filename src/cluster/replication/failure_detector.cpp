#include "cluster/replication/failure_detector.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/record_codec.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kPollInterval = 5ms;
constexpr Duration kMaxProbeInterval = 1s;
// One lost packet delays a handshake beyond the probe's timeout, so a probe opens several
// connections.
constexpr std::size_t kMaxProbeConnectionCount = 5;
constexpr Duration kProbeConnectionInterval = 30ms;
// A handshake takes milliseconds of CPU time at both ends, which delays heartbeats and so causes
// further probes. These bound all probes of a process.
constexpr Duration kMeanHandshakeInterval = 250ms;
constexpr int kMaxHandshakeBurst = 20;
// Probes end this long after the last query.
constexpr Duration kQueryTimeout = 300ms;

}  // namespace

FailureDetector::FailureDetector(ReplicationContext& context, Listener listener)
    : context_(context), listener_(std::move(listener)) {
  context.rpc.register_call_handler(
      kProbeMethod, [this](std::string_view server) -> Result<std::string> {
        if (!is_running_ || server != context_.identity.name) {
          return make_error(ErrorCode::kUnavailable, "the server is not running: server={}",
                            server);
        }
        TDB_TRY(context_.check_progress());
        return std::string();
      });
}

void FailureDetector::stop() {
  const std::lock_guard guard(lock_);
  is_running_ = false;
  stopped_.set();
  probe_requested_.notify_all();
}

FailureDetector::Peer& FailureDetector::get_peer(const std::string& server) {
  const TimePoint now = context_.runtime.now();
  return peers_.try_emplace(server, Peer{now, now}).first->second;
}

void FailureDetector::record_contact(const std::string& server, bool has_backlog) {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(lock_);
  Peer& peer = get_peer(server);
  if (now - std::exchange(peer.contact_time, now) >= context_.options.standby_timeout) {
    peer.first_contact_time = now;
  }
  if (has_backlog) {
    peer.backlog_time = now;
  }
  peer.verdict = Verdict::kUnknown;
}

std::vector<std::string> FailureDetector::list_peers_since(TimePoint time) {
  std::vector<std::string> servers;
  const std::lock_guard guard(lock_);
  for (const auto& [server, peer] : peers_) {
    if (peer.contact_time > time) {
      servers.push_back(server);
    }
  }
  return servers;
}

void FailureDetector::record_disconnection(const std::string& server) {
  const std::lock_guard guard(lock_);
  get_peer(server).is_probe_requested = true;
  probe_requested_.notify_all();
}

void FailureDetector::record_blocked_port(const std::string& server) {
  {
    const std::lock_guard guard(lock_);
    get_peer(server).verdict = Verdict::kRefused;
  }
  listener_.on_peer_lost();
}

bool FailureDetector::is_peer_lost(const std::string& server, CopyRole role) {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(lock_);
  Peer& peer = get_peer(server);
  peer.query_time = now;
  if (!stopped_.is_set() && !std::exchange(peer.is_probing, true)) {
    context_.tasks.spawn(
        "peer probe", [this, server, &peer] { run_probes(server, peer); }, Placement::kControlLoop);
  }
  const Duration margin =
      role == CopyRole::kOwner ? context_.options.get_takeover_margin() : Duration::zero();
  return peer.verdict == Verdict::kRefused ||
         (peer.verdict == Verdict::kSilent && now >= peer.verdict_time + margin);
}

bool FailureDetector::has_peer_failed(const std::string& server, CopyRole role,
                                      TimePoint disconnection_time, Demand demand) {
  const bool is_lost = is_peer_lost(server, role);
  const ClusterOptions& options = context_.options;
  const Duration delay = demand.is_idle ? options.get_idle_failure_delay() : Duration::zero();
  const Duration timeout = delay + options.get_feed_timeout() +
                           (role == CopyRole::kOwner ? options.lease_duration : Duration::zero());
  const std::lock_guard guard(lock_);
  const Peer& peer = get_peer(server);
  if (is_lost && (!demand.is_idle || peer.verdict == Verdict::kRefused ||
                  context_.runtime.now() >=
                      peer.contact_time + delay +
                          (role == CopyRole::kOwner ? options.lease_duration : Duration::zero()))) {
    return true;
  }
  return peer.contact_time - std::max({peer.first_contact_time, disconnection_time,
                                       std::min(peer.backlog_time, demand.start_time)}) >=
         timeout;
}

void FailureDetector::run_probes(const std::string& server, Peer& peer) {
  Runtime& runtime = context_.runtime;
  const ClusterOptions& options = context_.options;
  Duration retry_delay = options.heartbeat_interval;
  std::unique_lock lock(lock_);
  const auto wait_for_request = [&](TimePoint deadline) {
    probe_requested_.wait_until(lock, deadline, [&] {
      return stopped_.is_set() || (peer.is_probe_requested && peer.verdict == Verdict::kUnknown);
    });
  };
  while (!stopped_.is_set() && runtime.now() < peer.query_time + kQueryTimeout) {
    const TimePoint start_time = runtime.now();
    const TimePoint contact_time = peer.contact_time;
    const TimePoint suspicion_time = contact_time + options.get_suspicion_timeout();
    const bool is_requested = std::exchange(peer.is_probe_requested, false);
    if (!is_requested && start_time < suspicion_time) {
      wait_for_request(suspicion_time);
      continue;
    }
    lock.unlock();
    const Verdict verdict = probe_peer(server, contact_time, is_requested);
    if (verdict == Verdict::kAnswered) {
      record_contact(server);
    }
    lock.lock();
    // A heartbeat disproves silence. A refusal stands, since the heartbeat may have been queued.
    const bool is_lost = verdict == Verdict::kRefused ||
                         (verdict == Verdict::kSilent && peer.contact_time == contact_time);
    const bool is_new =
        std::exchange(peer.verdict, is_lost ? verdict : Verdict::kUnknown) != verdict;
    if (is_new) {
      peer.verdict_time = runtime.now();
    }
    lock.unlock();
    if (is_lost && is_new) {
      TDB_PROBE("cluster.peer_lost");
      log_warning("lost a peer: server={} probe={} silence_ms={:.0f}", server,
                  verdict == Verdict::kRefused ? "refused" : "unanswered",
                  to_milliseconds(runtime.now() - contact_time));
      if (verdict == Verdict::kSilent) {
        context_.peer_classifier.record_silence(server, runtime.now());
      }
      listener_.on_peer_lost();
    }
    retry_delay =
        is_lost ? std::min(kMaxProbeInterval, 2 * retry_delay) : options.heartbeat_interval;
    lock.lock();
    wait_for_request(start_time + retry_delay);
  }
  peer.is_probing = false;
  peer.verdict = Verdict::kUnknown;
}

bool FailureDetector::has_contact_since(const std::string& server, TimePoint time) {
  const std::lock_guard guard(lock_);
  return get_peer(server).contact_time > time;
}

net::Lane FailureDetector::choose_probe_lane() {
  const TimePoint now = context_.runtime.now();
  const std::lock_guard guard(lock_);
  if (handshake_time_ > now + kMaxHandshakeBurst * kMeanHandshakeInterval) {
    TDB_PROBE("cluster.probe_without_handshake");
    return net::Lane::kControl;
  }
  handshake_time_ = std::max(handshake_time_, now) + kMeanHandshakeInterval;
  TDB_PROBE("cluster.probe_with_handshake");
  return net::Lane::kProbe;
}

FailureDetector::Verdict FailureDetector::probe_peer(const std::string& server,
                                                     TimePoint contact_time, bool is_requested) {
  Runtime& runtime = context_.runtime;
  const ClusterOptions& options = context_.options;
  if (!context_.directory.read_keys({}, Priority::kUrgent).ok()) {
    listener_.on_isolation();
    return Verdict::kUnknown;
  }
  const auto address =
      context_.addresses.resolve_address(server, context_.directory.make_deadline());
  if (!address.ok()) {
    // Only a removal is evidence. The lookup also fails if the directory is slow.
    const auto registration = context_.directory.read_entry(make_server_key(server));
    return registration.ok() && registration->revision == kAbsent ? Verdict::kRefused
                                                                  : Verdict::kUnknown;
  }
  std::vector<std::pair<net::Lane, std::unique_ptr<net::RpcStream>>> streams;
  bool has_lost_shared_connection = false;
  TimePoint connection_time = runtime.now();
  // The timeout is counted in short waits, so that a pause of this process uses up only one.
  const Duration silence = std::min(runtime.now() - contact_time, options.get_suspicion_timeout());
  for (Duration remaining = options.standby_timeout - silence; remaining > Duration::zero();) {
    const TimePoint wait_time = runtime.now();
    if (has_contact_since(server, contact_time) && !is_requested) {
      return Verdict::kUnknown;
    }
    if (streams.size() < kMaxProbeConnectionCount && wait_time >= connection_time) {
      connection_time = wait_time + kProbeConnectionInterval;
      const net::Lane lane = choose_probe_lane();
      streams.emplace_back(lane, context_.rpc.open_stream(*address, lane, kProbeMethod));
      std::ignore = streams.back().second->send(server);  // The same error ends receive().
    }
    for (const auto& [lane, stream] : streams) {
      const Result<std::string> reply = stream->receive(wait_time + kPollInterval);
      if (stopped_.is_set()) {
        return Verdict::kUnknown;
      }
      if (reply.ok()) {
        return Verdict::kAnswered;
      }
      if (reply.has_error(ErrorCode::kTimeout)) {
        continue;
      }
      // This server may itself have reset the shared connection. Only its successor can be refused.
      if (lane == net::Lane::kProbe || std::exchange(has_lost_shared_connection, true)) {
        return Verdict::kRefused;
      }
      streams.clear();
      connection_time = wait_time;
      break;
    }
    remaining -= std::min(runtime.now() - wait_time, 2 * kPollInterval);
  }
  return Verdict::kSilent;
}

HeartbeatMonitor::HeartbeatMonitor(ReplicationContext& context, FailureDetector& detector,
                                   std::string server, CopyRole role)
    : context_(context),
      detector_(detector),
      server_(std::move(server)),
      role_(role),
      check_time_(context.runtime.now()) {}

void HeartbeatMonitor::record_heartbeat(bool has_peer_backlog) {
  check_time_ = context_.runtime.now();
  silence_ = {};
  has_heartbeat_ = true;
  detector_.record_contact(server_, has_peer_backlog || context_.has_backlog());
}

Result<TimePoint> HeartbeatMonitor::check_silence() {
  const ClusterOptions& options = context_.options;
  const TimePoint now = context_.runtime.now();
  const Duration suspicion_timeout = options.get_suspicion_timeout();
  silence_ += std::min(now - std::exchange(check_time_, now), suspicion_timeout);
  if (silence_ < suspicion_timeout) {
    return now + suspicion_timeout - silence_;
  }
  // Without a verdict the link ends all the same, so that new connections replace its own.
  if (silence_ >=
          2 * (role_ == CopyRole::kOwner ? options.lease_duration : options.standby_timeout) ||
      (has_heartbeat_ && detector_.is_peer_lost(server_, role_))) {
    return make_error(ErrorCode::kTimeout, "no heartbeat: server={} silence_ms={:.0f}", server_,
                      to_milliseconds(silence_));
  }
  return now + kPollInterval;
}

}  // namespace tenantdb::cluster
