#include "cluster/directory/successor_cache.h"

namespace tenantdb::cluster {
namespace {

// From the start of a read. A healthy directory answers within it.
constexpr Duration kMaxReadWait = 30ms;
// The servers of a new cluster register at about the same time, so the first intervals are short.
constexpr Duration kMinRefreshInterval = 2s;
constexpr Duration kMaxRefreshInterval = 120s;

}  // namespace

SuccessorCache::SuccessorCache(Runtime& runtime, Directory& directory, AddressBook& addresses,
                               std::string server, const ClusterOptions& options)
    : runtime_(runtime),
      registry_(directory),
      addresses_(addresses),
      server_(std::move(server)),
      options_(options),
      listing_(std::make_shared<Listing>()),
      tasks_(runtime) {}

Result<std::shared_ptr<const SuccessorCache::Listing>> SuccessorCache::get_listing(
    Duration max_age) {
  std::unique_lock lock(mutex_);
  if (const std::uint64_t count = read_count_; start_read(max_age)) {
    read_ended_.wait(lock, [&]() TDB_REQUIRES(mutex_) { return read_count_ != count; });
  }
  TDB_TRY(read_result_);
  return listing_;
}

std::shared_ptr<const SuccessorCache::Listing> SuccessorCache::get_any_listing(Duration max_age) {
  std::unique_lock lock(mutex_);
  if (const std::uint64_t count = read_count_; start_read(max_age)) {
    read_ended_.wait_until(lock,
                           listing_->servers.empty() ? kNoDeadline : start_time_ + kMaxReadWait,
                           [&]() TDB_REQUIRES(mutex_) { return read_count_ != count; });
  }
  return listing_;
}

std::size_t SuccessorCache::get_server_count() {
  const std::lock_guard guard(mutex_);
  return listing_->servers.size();
}

void SuccessorCache::run_refreshes(Event& stopped) {
  for (Duration interval = kMinRefreshInterval; !stopped.wait_until(
           runtime_.now() + interval / 2 + Duration(runtime_.generate_random() % interval.count()));
       interval = std::min(4 * interval, kMaxRefreshInterval)) {
    const std::lock_guard guard(mutex_);
    start_read(interval / 2);
  }
}

bool SuccessorCache::start_read(Duration max_age) {
  if (runtime_.now() < end_time_ + max_age) {
    return false;
  }
  if (!std::exchange(is_reading_, true)) {
    start_time_ = runtime_.now();
    tasks_.spawn(
        "successor read", [this] { read_registrations(); }, Placement::kRoleLoop);
  }
  return true;
}

void SuccessorCache::read_registrations() {
  auto servers =
      registry_.list_ring_successors(server_, options_.get_successor_count(), make_deadline());
  std::unique_lock lock(mutex_);
  if (servers.ok()) {
    correct_update_times(*servers);
    listing_ = std::make_shared<Listing>(Listing{std::move(*servers), runtime_.get_wall_time()});
    read_result_ = {};
  } else {
    read_result_ = servers.error();
  }
  is_reading_ = false;
  ++read_count_;
  end_time_ = runtime_.now();
  read_ended_.notify_all();
  if (servers.ok()) {
    const std::shared_ptr<const Listing> listing = listing_;
    lock.unlock();
    read_addresses(*listing);
  }
}

void SuccessorCache::correct_update_times(std::vector<ServerRecord>& servers) {
  const std::map<std::string, ObservedUpdate> previous_updates = std::exchange(updates_, {});
  for (ServerRecord& server : servers) {
    ObservedUpdate& update = updates_[server.identity.name] = {server.update_time, start_time_};
    if (const auto entry = previous_updates.find(server.identity.name);
        entry != previous_updates.end()) {
      const ObservedUpdate& previous = entry->second;
      update.min_change_time = previous.update_time != server.update_time
                                   ? previous.read_time
                                   : previous.min_change_time;
    }
    if (update.min_change_time) {
      const auto max_age =
          std::chrono::ceil<WallTime::duration>(runtime_.now() - *update.min_change_time);
      server.update_time = std::max(server.update_time, runtime_.get_wall_time() - max_age);
    }
  }
}

void SuccessorCache::read_addresses(const Listing& listing) {
  std::vector<std::string> servers;
  for (const ServerRecord& server : listing.servers) {
    const ServerIdentity& identity = server.identity;
    if (!addresses_.is_verified(identity.name) ||
        addresses_.find_address(identity.name) != identity.peer_address) {
      servers.push_back(identity.name);
    }
  }
  // After a failure, each link reads its own.
  std::ignore = addresses_.refresh_addresses(servers, make_deadline());
}

TimePoint SuccessorCache::make_deadline() const {
  return runtime_.now() + registry_.get_timeout(options_.directory_timeout);
}

}  // namespace tenantdb::cluster
