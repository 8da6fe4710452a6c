#include "server/gateway/saved_routes.h"

#include <absl/container/flat_hash_set.h>

#include "base/file_system.h"
#include "base/hash.h"
#include "base/log.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::server {
namespace {

constexpr Duration kCheckInterval = 1s;
// Without a new login. A route that is out of date leads to the new owner through the old one.
constexpr Duration kSaveInterval = 60s;
constexpr Duration kQueryTimeout = 1s;
// Routes that only earlier processes have used are dropped beyond it.
constexpr int kMaxRouteCount = 100'000;

}  // namespace

SavedRoutes::SavedRoutes(Runtime& runtime, cluster::RouteTable& routes, net::RpcNode& rpc,
                         std::string path, std::vector<std::string> server_addresses)
    : runtime_(runtime),
      routes_(routes),
      rpc_(rpc),
      path_(std::move(path)),
      server_addresses_(std::move(server_addresses)) {
  if (const Result<std::string> bytes = read_file(get_posix_file_system(), path_);
      bytes.ok() && !earlier_routes_.ParseFromString(*bytes)) {
    log_warning("ignoring unreadable saved routes: path={}", path_);
    earlier_routes_.Clear();
  }
  for (const cluster::wire::SavedRoute& route : earlier_routes_.routes()) {
    for (const std::string& login : route.logins()) {
      earlier_routes_by_login_.emplace(login, &route);
    }
  }
  routes_.set_login_fallback(std::bind_front(&SavedRoutes::find_login, this));
  tasks_.spawn(
      "route saver", [this] { run_saver(); }, Placement::kBulkLoop);
}

SavedRoutes::~SavedRoutes() {
  stop_saving();
}

void SavedRoutes::stop_saving() {
  stopped_.set();
  tasks_.join();
}

void SavedRoutes::run_saver() {
  std::size_t login_count = 0;
  TimePoint save_time = runtime_.now() + kSaveInterval;
  while (!stopped_.wait_until(runtime_.now() + kCheckInterval)) {
    const std::size_t previous_count = std::exchange(login_count, routes_.count_cached_logins());
    if (login_count != previous_count || runtime_.now() >= save_time) {
      save_routes();
      save_time = runtime_.now() + kSaveInterval;
    }
  }
}

void SavedRoutes::save_routes() {
  const std::lock_guard guard(mutex_);
  if (path_.empty() || stopped_.is_set()) {
    return;
  }
  cluster::wire::SavedRoutes saved;
  absl::flat_hash_set<std::string> saved_logins;
  for (auto& [account_id, logins] : routes_.list_cached_logins()) {
    saved_logins.insert(logins.begin(), logins.end());
    if (Result<cluster::wire::SavedRoute> route = routes_.export_route(account_id)) {
      std::ranges::sort(logins);
      route->mutable_logins()->Assign(logins.begin(), logins.end());
      // A rebuild of the directory may outdate the watermark, which could then stop the account.
      route->clear_watermark_epoch();
      route->clear_watermark_sequence();
      *saved.add_routes() = std::move(*route);
    }
    yield_if_due();
  }
  for (cluster::wire::SavedRoute route : earlier_routes_.routes()) {
    auto& logins = *route.mutable_logins();
    logins.erase(
        std::remove_if(logins.begin(), logins.end(),
                       [&](const std::string& login) { return saved_logins.contains(login); }),
        logins.end());
    if (!logins.empty() && saved.routes_size() < kMaxRouteCount) {
      *saved.add_routes() = std::move(route);
    }
    yield_if_due();
  }
  const std::string bytes = saved.SerializeAsString();
  if (bytes.empty() || compute_hash64(bytes) == saved_hash_) {
    return;
  }
  const Result<void> result =
      runtime_.run_blocking([&] { return replace_file(get_posix_file_system(), path_, bytes); });
  if (result) {
    saved_hash_ = compute_hash64(bytes);
  } else if (!std::exchange(has_logged_error_, true)) {
    log_warning("cannot save the routes for a start without etcd: {}", result.error().message);
  }
}

std::optional<AccountId> SavedRoutes::find_login(const std::string& login) {
  // A server that knows the login has the newer route.
  std::optional<cluster::wire::SavedRoute> route = ask_servers(login);
  if (const auto entry = earlier_routes_by_login_.find(login);
      !route && entry != earlier_routes_by_login_.end()) {
    route = *entry->second;
  }
  if (!route) {
    return std::nullopt;
  }
  const auto entry = routes_.import_route(*route);
  return entry.ok() ? std::optional((*entry)->get_account_id()) : std::nullopt;
}

std::optional<cluster::wire::SavedRoute> SavedRoutes::ask_servers(const std::string& login) {
  const TimePoint deadline = runtime_.now() + kQueryTimeout;
  std::vector<Result<std::string>> answers(server_addresses_.size(), std::string());
  run_in_parallel(runtime_, answers.size(), answers.size(), [&](std::size_t index) {
    answers[index] = rpc_.call(server_addresses_[index], net::Lane::kSession,
                               cluster::kLoginQueryMethod, login, deadline);
  });
  std::optional<cluster::wire::SavedRoute> newest;
  for (const Result<std::string>& answer : answers) {
    if (cluster::wire::SavedRoute route;
        answer.ok() && route.mutable_event()->ParseFromString(*answer) &&
        (!newest || route.event().record().revision() > newest->event().record().revision())) {
      newest = std::move(route);
    }
  }
  return newest;
}

}  // namespace tenantdb::server
