#include "server/balancing/balancer.h"

#include <algorithm>
#include <set>

#include "base/resources/resource_governor.h"
#include "server/balancing/balancing.pb.h"
#include "server/support/support_logs.h"

namespace tenantdb::server {
namespace {

constexpr char kSettingKey[] = "settings/balancing";
constexpr char kUsageMethod[] = "balancing.v1.usage";
constexpr char kReservationMethod[] = "balancing.v1.reservation";
constexpr Duration kRequestTimeout = 2s;
// These count rounds. An overload must last this long, also after each batch of moves.
constexpr int kMinOverloadRoundCount = 3;
// A reservation lasts until the rates, which are means over some seconds, show the account.
constexpr int kReservationRoundCount = 2;
// An account that has arrived, or whose move has failed, stays for this long.
constexpr int kRestRoundCount = 12;
constexpr std::size_t kMaxReservationCount = 16;
// Besides the peers, an overloaded server asks this many servers of its standbys.
constexpr std::size_t kMaxStandbyServerCount = 32;

void encode_amounts(const Amounts& amounts, google::protobuf::RepeatedField<double>& field) {
  field.Assign(amounts.values.begin(), amounts.values.end());
}

// A later release may append resources.
Amounts decode_amounts(const google::protobuf::RepeatedField<double>& field) {
  Amounts amounts;
  std::copy_n(field.begin(), std::min<std::size_t>(field.size(), amounts.values.size()),
              amounts.values.begin());
  return amounts;
}

}  // namespace

Result<bool> read_automatic_balancing(cluster::Directory& directory, TimePoint deadline) {
  TDB_ASSIGN(const auto entries, directory.get_entries({kSettingKey}, deadline));
  return entries.front().value == "on";
}

Result<void> write_automatic_balancing(cluster::Directory& directory, bool is_enabled,
                                       TimePoint deadline) {
  TDB_TRY(directory.commit({.writes = {{kSettingKey, is_enabled ? "on" : "off"}}}, deadline));
  return {};
}

Balancer::Balancer(const ServerParts& server, net::RpcNode& rpc, cluster::Labels labels,
                   Duration interval)
    : server_(server),
      rpc_(rpc),
      labels_(std::move(labels)),
      interval_(interval),
      tasks_(server.runtime) {
  rpc.register_call_handler(kUsageMethod, std::bind_front(&Balancer::answer_usage_query, this));
  rpc.register_call_handler(kReservationMethod,
                            std::bind_front(&Balancer::answer_reservation, this));
}

void Balancer::start() {
  has_started_ = true;
  tasks_.spawn(
      "balancer", [this] { run_rounds(); }, Placement::kBulkLoop);
}

void Balancer::stop() {
  stopped_.set();
  tasks_.join();
}

void Balancer::run_rounds() {
  Runtime& runtime = server_.runtime;
  // The jitter keeps servers that have started together from choosing a destination together.
  while (!stopped_.wait_until(runtime.now() + interval_ * 9 / 10 +
                              Duration(runtime.generate_random() % (interval_ / 5).count()))) {
    const Result<bool> is_enabled =
        read_automatic_balancing(*server_.directory, runtime.now() + kRequestTimeout);
    if (follow_moves() || !is_enabled.ok() || !*is_enabled) {
      overload_round_counts_ = {};
    } else {
      run_round();
    }
  }
}

void Balancer::run_round() {
  std::unique_lock lock(mutex_);
  const ServerUsage usage = measure_usage();
  lock.unlock();
  const auto peers = server_.node.list_peers();
  if (!usage.accepts_accounts || !peers.ok()) {
    return;
  }
  std::vector<std::string> names;
  for (const cluster::ServerRecord& peer : *peers) {
    names.push_back(peer.identity.name);
  }
  std::vector<ServerUsage> others = ask_servers(names);
  std::vector<Resource> due_resources;
  for (const Resource resource : kResources) {
    int& round_count = overload_round_counts_[static_cast<std::size_t>(resource)];
    const bool is_relief_running = relieved_resource_ == resource;
    round_count = is_overloaded(usage, others, resource, is_relief_running) ? round_count + 1 : 0;
    if (is_relief_running && (round_count == 0 || round_count >= kMinOverloadRoundCount)) {
      relieved_resource_.reset();  // A further move sets it again.
    }
    if (round_count >= kMinOverloadRoundCount) {
      round_count = 0;
      due_resources.push_back(resource);
    }
  }
  if (due_resources.empty()) {
    return;
  }
  const std::vector<MovableAccount> accounts = list_movable_accounts();
  std::set<std::string> standby_servers;
  for (const MovableAccount& account : accounts) {
    for (const std::string& standby : account.standbys) {
      if (standby_servers.size() < kMaxStandbyServerCount &&
          std::ranges::count(names, standby) == 0) {
        standby_servers.insert(standby);
      }
    }
  }
  std::ranges::move(ask_servers({standby_servers.begin(), standby_servers.end()}),
                    std::back_inserter(others));
  for (const Resource resource : due_resources) {
    for (const BalancingMove& move : moves_.empty() ? plan_relief(usage, others, accounts, resource)
                                                    : std::vector<BalancingMove>()) {
      start_move(move);
    }
  }
}

bool Balancer::follow_moves() {
  if (moves_.empty()) {
    return false;
  }
  const std::vector<cluster::MoveStatus> running_moves = server_.node.list_moves();
  std::erase_if(moves_, [&](const BalancingMove& move) {
    return std::ranges::count(running_moves, move.account, &cluster::MoveStatus::account_name) == 0;
  });
  for (const BalancingMove& move : moves_) {
    std::ignore = send_reservation(move, /*is_renewal=*/true);  // The move goes on without it.
  }
  return !moves_.empty();
}

void Balancer::start_move(const BalancingMove& move) {
  if (stopped_.is_set() || !send_reservation(move, /*is_renewal=*/false)) {
    return;
  }
  relieved_resource_ = move.resource;
  attempt_times_[move.account] = server_.runtime.now();
  const auto status = server_.node.start_move(move.account, move.destination,
                                              server_.runtime.now() + kRequestTimeout);
  server_.logs->record_change({.operator_name = "balancer",
                               .operation = "move/start",
                               .parameters = {{"account", move.account},
                                              {"destination", move.destination},
                                              {"reason", move.reason}},
                               .result = status.ok() ? Result<void>() : status.error()});
  moves_.push_back(move);  // After a timeout it may have started all the same.
}

Result<void> Balancer::send_reservation(const BalancingMove& move, bool is_renewal) {
  wire::Reservation reservation;
  reservation.set_account(move.account);
  encode_amounts(move.amounts, *reservation.mutable_amounts());
  reservation.set_resource(static_cast<std::uint32_t>(move.resource));
  if (!is_renewal) {
    reservation.set_max_amount(move.max_destination_amount);
  }
  TDB_TRY(call_server(move.destination, kReservationMethod, reservation.SerializeAsString()));
  return {};
}

std::vector<ServerUsage> Balancer::ask_servers(const std::vector<std::string>& servers) {
  std::vector<Result<std::string>> answers(servers.size(), std::string());
  run_in_parallel(
      server_.runtime, servers.size(), servers.size(),
      [&](std::size_t index) { answers[index] = call_server(servers[index], kUsageMethod, ""); },
      Placement::kBulkLoop);
  std::vector<ServerUsage> usages;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    if (wire::ServerUsage usage; answers[index].ok() && usage.ParseFromString(*answers[index])) {
      usages.push_back({servers[index],
                        decode_amounts(usage.amounts()),
                        decode_amounts(usage.capacities()),
                        usage.accepts_accounts(),
                        {usage.labels().begin(), usage.labels().end()}});
    }
  }
  return usages;
}

Result<std::string> Balancer::call_server(const std::string& server, const char* method,
                                          std::string_view request) {
  const TimePoint deadline = server_.runtime.now() + kRequestTimeout;
  TDB_ASSIGN(const std::string address, server_.node.resolve_peer_address(server, deadline));
  return rpc_.call(address, net::Lane::kBulk, method, request, deadline);
}

std::vector<MovableAccount> Balancer::list_movable_accounts() {
  std::erase_if(attempt_times_, [this](const auto& entry) {
    return entry.second + kRestRoundCount * interval_ < server_.runtime.now();
  });
  std::unique_lock lock(mutex_);
  const std::map<std::string, Arrival> arrivals = arrivals_;
  lock.unlock();
  std::vector<MovableAccount> accounts;
  for (const cluster::CopyStatus& copy : server_.node.list_copies()) {
    const cluster::AccountRecord& record = copy.record;
    // An account that is being repaired is left alone.
    const auto stored_copy = copy.serving && !record.move && record.candidates.empty() &&
                                     !record.witness && !copy.is_damaged && !copy.lacks_history &&
                                     !arrivals.contains(record.name) &&
                                     !attempt_times_.contains(record.name)
                                 ? find_stored_copy(server_, record)
                                 : nullptr;
    if (stored_copy != nullptr) {
      const txn::AccountStatistics statistics = stored_copy->get_statistics();
      MovableAccount& account = accounts.emplace_back(MovableAccount{
          .name = record.name,
          .amounts = {{static_cast<double>(statistics.engine_bytes + statistics.log_bytes),
                       server_.governor->get_usage(record.name).cpu_count,
                       static_cast<double>(copy.commits_per_second), 1}},
          .required_labels = record.required_labels});
      for (const cluster::CopyLocation& standby : record.standbys) {
        account.standbys.push_back(standby.server);
      }
    }
    yield_if_due();
  }
  return accounts;
}

ServerUsage Balancer::measure_usage() {
  const cluster::ServerLoad load = server_.node.get_load();
  const txn::StoreStatistics disk = server_.store.get_disk_statistics();
  const auto total_bytes = static_cast<double>(std::max<std::uint64_t>(1, disk.disk_total_bytes));
  const auto loop_count = static_cast<double>(server_.runtime.get_loop_count());
  ServerUsage usage{
      .name = server_.name,
      .amounts = {{total_bytes - static_cast<double>(disk.disk_spare_bytes),
                   server_.governor->get_used_cpu_count(),
                   static_cast<double>(load.commits_per_second),
                   static_cast<double>(load.owner_count)}},
      .capacities = {{total_bytes, loop_count, loop_count, 1}},
      .accepts_accounts = has_started_ && !stopped_.is_set() && server_.node.accepts_accounts(),
      .labels = labels_};
  const TimePoint now = server_.runtime.now();
  std::erase_if(arrivals_, [&](const auto& entry) {
    return entry.second.time + kRestRoundCount * interval_ < now;
  });
  for (const auto& [account, arrival] : arrivals_) {
    if (now < arrival.time + kReservationRoundCount * interval_) {
      for (const Resource resource : kResources) {
        usage.amounts[resource] += arrival.amounts[resource];
      }
    }
  }
  return usage;
}

Result<std::string> Balancer::answer_usage_query(std::string_view /*request*/) {
  const std::lock_guard guard(mutex_);
  const ServerUsage usage = measure_usage();
  wire::ServerUsage answer;
  encode_amounts(usage.amounts, *answer.mutable_amounts());
  encode_amounts(usage.capacities, *answer.mutable_capacities());
  answer.set_accepts_accounts(usage.accepts_accounts);
  answer.mutable_labels()->Assign(labels_.begin(), labels_.end());
  return answer.SerializeAsString();
}

// Several overloaded servers may have seen the same idle one, which decides between them here.
Result<std::string> Balancer::answer_reservation(std::string_view request) {
  wire::Reservation reservation;
  if (!reservation.ParseFromArray(request.data(), static_cast<int>(request.size())) ||
      reservation.resource() >= kResources.size()) {
    return Error{ErrorCode::kInvalidArgument, "malformed reservation"};
  }
  const TimePoint now = server_.runtime.now();
  const std::lock_guard guard(mutex_);
  const ServerUsage usage = measure_usage();
  const std::size_t reservation_count = std::ranges::count_if(arrivals_, [&](const auto& entry) {
    return now < entry.second.time + kReservationRoundCount * interval_;
  });
  if (reservation.has_max_amount() &&
      (!usage.accepts_accounts || reservation_count >= kMaxReservationCount ||
       usage.amounts[kResources[reservation.resource()]] > reservation.max_amount())) {
    return make_error(ErrorCode::kResourceExhausted, "no room for the account: server={}",
                      server_.name);
  }
  arrivals_[reservation.account()] = {decode_amounts(reservation.amounts()), now};
  return std::string();
}

}  // namespace tenantdb::server
