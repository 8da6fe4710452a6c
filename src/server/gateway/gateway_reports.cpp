#include "server/gateway/gateway_reports.h"

#include <unistd.h>

#include <array>
#include <boost/json/serialize.hpp>
#include <climits>

namespace tenantdb::server {
namespace {

constexpr char kReportMethod[] = "gateway.v1.report";
constexpr Duration kReportInterval = 10s;
constexpr Duration kReportTimeout = 300ms;
constexpr Duration kSilenceTimeout = 3 * kReportInterval;
// A silent gateway is listed for this long.
constexpr Duration kEntryLifetime = 1h;
constexpr std::size_t kReceiverCount = 3;
constexpr std::size_t kMaxReportBytes = 4 << 10;
constexpr std::size_t kMaxEntryCount = 20'000;

std::string get_host_name() {
  std::array<char, HOST_NAME_MAX + 1> name{};
  gethostname(name.data(), name.size() - 1);
  return name.data();
}

// Also for a member that is missing or has another type.
std::string format_member(const json::object& report, std::string_view key) {
  const json::value* value = report.if_contains(key);
  return value == nullptr     ? ""
         : value->is_string() ? std::string(value->get_string())
                              : json::serialize(*value);
}

}  // namespace

GatewayTable::GatewayTable(Runtime& runtime, net::RpcNode& rpc) : runtime_(runtime) {
  for (const net::PeerRole caller : {net::PeerRole::kServer, net::PeerRole::kGateway}) {
    rpc.register_call_handler(kReportMethod, std::bind_front(&GatewayTable::add_report, this),
                              caller);
  }
}

// A process takes the entry of its predecessor at the same address. One that has been replaced, and
// still serves some connections, has an entry of its own.
Result<std::string> GatewayTable::add_report(std::string_view text) {
  if (text.size() > kMaxReportBytes) {
    return make_error(ErrorCode::kInvalidArgument, "the report is too long: byte_count={}",
                      text.size());
  }
  TDB_ASSIGN(json::object report, parse_object(text));
  const std::string state = format_member(report, "state");
  const std::string pid = format_member(report, "pid");
  const std::string id =
      fmt::format("{}/{}/{}", format_member(report, "host"), format_member(report, "name"),
                  format_member(report, "sql_address"));
  const std::string process_id = fmt::format("{}/{}", id, pid);
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(mutex_);
  if (now >= expiry_time_) {
    expiry_time_ = now + kReportInterval;
    std::erase_if(entries_,
                  [&](const auto& entry) { return entry.second.time + kEntryLifetime < now; });
  }
  if (const auto entry = entries_.find(id);
      entry != entries_.end() && format_member(entry->second.report, "pid") == pid) {
    entries_.erase(entry);
  }
  entries_.erase(process_id);
  if (state != "stopped" && entries_.size() < kMaxEntryCount) {
    entries_[state == "replaced" ? process_id : id] = {std::move(report), now};
  }
  return std::string();
}

json::array GatewayTable::list_gateways() const {
  json::array rows;
  const std::lock_guard guard(mutex_);
  for (const auto& [id, entry] : entries_) {
    json::object row = entry.report;
    const Duration age = runtime_.now() - entry.time;
    row["id"] = id;
    row["age_seconds"] = to_seconds(age);
    if (age > kSilenceTimeout) {
      row["state"] = "silent";
    }
    rows.push_back(std::move(row));
  }
  return rows;
}

GatewayReporter::GatewayReporter(Runtime& runtime, net::RpcNode& rpc, cluster::Registry registry,
                                 std::vector<std::string> server_addresses,
                                 std::function<json::object()> describe_gateway)
    : runtime_(runtime),
      rpc_(rpc),
      registry_(registry),
      has_fixed_servers_(!server_addresses.empty()),
      server_addresses_(std::move(server_addresses)) {
  server_addresses_.resize(std::min(server_addresses_.size(), kReceiverCount));
  tasks_.spawn(
      "gateway reports",
      [this, describe_gateway = std::move(describe_gateway)] {
        // The first reports follow each other sooner, since the servers may be starting too.
        Duration interval = kReportTimeout;
        do {
          send_report(describe_gateway());
          interval = std::min(2 * interval, kReportInterval);
        } while (!stopped_.wait_until(runtime_.now() + interval));
        json::object report = describe_gateway();
        report["state"] = "stopped";
        send_report(std::move(report));
      },
      Placement::kBulkLoop);
}

GatewayReporter::~GatewayReporter() {
  stopped_.set();
}

void GatewayReporter::send_report(json::object report) {
  report["host"] = get_host_name();
  report["pid"] = getpid();
  if (!has_fixed_servers_ && !stopped_.is_set()) {
    if (const auto servers = registry_.list_ring_successors(get_host_name(), kReceiverCount,
                                                            runtime_.now() + kReportTimeout)) {
      server_addresses_.clear();
      for (const cluster::ServerRecord& server : *servers) {
        server_addresses_.push_back(server.identity.peer_address);
      }
    }
  }
  const std::string text = json::serialize(report);
  const TimePoint deadline = runtime_.now() + kReportTimeout;
  run_in_parallel(runtime_, server_addresses_.size(), kReceiverCount, [&](std::size_t index) {
    // The next report makes up for a lost one.
    std::ignore =
        rpc_.call(server_addresses_[index], net::Lane::kControl, kReportMethod, text, deadline);
  });
}

}  // namespace tenantdb::server
