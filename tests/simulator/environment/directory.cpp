#include "simulator/environment/directory.h"

#include <algorithm>
#include <optional>

#include "base/probe.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::simulator {

using cluster::DirectoryEntry;
using cluster::DirectoryOutcome;
using cluster::DirectoryPage;

class DirectoryClient final : public cluster::Directory {
 public:
  DirectoryClient(DirectoryService& service, std::string host, std::function<void()> on_commit)
      : service_(service), host_(std::move(host)), on_commit_(std::move(on_commit)) {}

  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) override {
    service_.account_read_count_ += std::ranges::count_if(
        keys, [](const std::string& key) { return key.starts_with(cluster::kAccountPrefix); });
    return send_request<std::vector<DirectoryEntry>>(
        false, deadline, [=](Directory& contents) { return contents.get_entries(keys, {}); });
  }

  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint deadline) override {
    return send_request<DirectoryPage>(false, deadline, [=](Directory& contents) {
      return contents.get_range(begin_key, end_key, limit, {});
    });
  }

  Result<DirectoryOutcome> commit(const cluster::DirectoryTransaction& transaction,
                                  TimePoint deadline) override {
    if (service_.is_full_) {
      return Error{ErrorCode::kOutcomeUnknown, "database space exceeded"};
    }
    const bool writes_account = std::ranges::any_of(transaction.writes, [](const auto& write) {
      return write.key.starts_with(cluster::kAccountPrefix);
    });
    const Duration delay = writes_account ? std::exchange(service_.account_write_delay_, {}) : 0s;
    return send_request<DirectoryOutcome>(
        true, deadline,
        [&service = service_, host = host_, transaction, delay](Directory& /*contents*/) {
          if (delay > 0s) {
            service.scheduler_.get_root().sleep_for(delay);
          }
          return service.apply_transaction(host, transaction);
        });
  }

 private:
  template <typename T>
  Result<T> send_request(bool is_commit, TimePoint deadline,
                         std::function<Result<T>(Directory&)> operation) {
    struct Reply {
      std::optional<Result<T>> result;
      Event arrived;
    };
    const auto reply = std::make_shared<Reply>();
    ++service_.request_count_;
    service_.pending_commit_count_ += is_commit;
    service_.scheduler_.get_root().spawn(
        Placement::kAnyLoop, "directory_request",
        [&service = service_, host = host_, is_commit, operation, reply] {
          if (service.deliver_request(host,
                                      [&] { reply->result = operation(service.contents_); })) {
            reply->arrived.set();
          }
          service.pending_commit_count_ -= is_commit;
        });
    if (is_commit) {
      on_commit_();
    }
    if (!reply->arrived.wait_until(deadline)) {
      return Error{is_commit ? ErrorCode::kOutcomeUnknown : ErrorCode::kTimeout,
                   "directory request timed out"};
    }
    return std::move(*reply->result);
  }

  DirectoryService& service_;
  const std::string host_;
  const std::function<void()> on_commit_;
};

std::unique_ptr<cluster::Directory> DirectoryService::create_client(
    std::string host, std::function<void()> on_commit) {
  return std::make_unique<DirectoryClient>(*this, std::move(host), std::move(on_commit));
}

void DirectoryService::begin_data_loss(cluster::MemoryDirectory& backup) {
  lost_contents_.copy_from(contents_);
  contents_.copy_from(backup);
  has_lost_data_ = true;
}

Result<DirectoryOutcome> DirectoryService::apply_transaction(
    const std::string& host, const cluster::DirectoryTransaction& transaction) {
  std::vector<std::pair<cluster::AccountRecord, cluster::AccountRecord>> changes;
  for (const auto& [key, value] : transaction.writes) {
    if (on_account_write && value && key.starts_with(cluster::kAccountPrefix)) {
      const DirectoryEntry entry = contents_.get_entries({key}, {}).value().front();
      const auto before = cluster::decode_account(entry);
      const auto after = cluster::decode_account({key, *value, entry.revision});
      if (before.ok() && after.ok() && before->id == after->id) {
        changes.emplace_back(*before, *after);
      }
    }
  }
  Result<DirectoryOutcome> outcome = contents_.commit(transaction, {});
  if (outcome.ok() && outcome->applied) {
    for (const auto& [before, after] : changes) {
      on_account_write(host, before, after);
    }
  }
  return outcome;
}

bool DirectoryService::deliver_request(const std::string& host,
                                       const std::function<void()>& operation) {
  Process& root = scheduler_.get_root();
  Random& random = scheduler_.get_random();
  const bool is_cut_off = fabric_.is_blocked(host, kDirectoryHost);
  root.sleep_for(fabric_.draw_latency() + random.draw_duration(100us, 3ms) + request_delay_);
  if (is_cut_off || random.draw_chance(fault_probability_)) {
    if (random.draw_chance(0.3)) {
      return false;
    }
    TDB_PROBE("directory.request_delayed");
    root.sleep_for(random.draw_duration(100ms, 5s));
    if (fabric_.is_blocked(host, kDirectoryHost)) {
      return false;
    }
  }
  operation();
  if (random.draw_chance(fault_probability_ / 2)) {
    TDB_PROBE("directory.request_resent");
    root.sleep_for(random.draw_duration(1ms, 300ms));
    operation();
  }
  root.sleep_for(fabric_.draw_latency());
  if (fabric_.is_blocked(kDirectoryHost, host) || random.draw_chance(fault_probability_ / 2)) {
    TDB_PROBE("directory.reply_lost");
    return false;
  }
  return true;
}

}  // namespace tenantdb::simulator
