#include "cluster/etcd/directory.h"

#include <algorithm>

#include "base/ids.h"
#include "cluster/etcd/access_control.h"
#include "cluster/etcd/api.pb.h"
#include "cluster/etcd/delay_estimator.h"
#include "cluster/etcd/methods.h"
#include "cluster/etcd/read_coalescer.h"
#include "cluster/etcd/restore_detection.h"

namespace tenantdb::cluster::etcd {
namespace {

namespace protobuf = google::protobuf;

constexpr Duration kWarmInterval = 15s;
constexpr Duration kWarmTimeout = 2s;
// A request may wait for a few others of its process before it is sent.
constexpr int kTimeoutLatencyFactor = 8;

Error make_malformed_error(Delivery delivery) {
  return {delivery == Delivery::kRead ? ErrorCode::kUnavailable : ErrorCode::kOutcomeUnknown,
          "directory unavailable: malformed response from etcd"};
}

DirectoryEntry convert_entry(const KeyValue& entry) {
  return {entry.key(), entry.value(), Revision{entry.mod_revision()}};
}

// Pairs the single-key reads in `operations` with their results.
Result<std::vector<DirectoryEntry>> collect_entries(
    const protobuf::RepeatedPtrField<RequestOp>& operations, const TxnResponse& response,
    Delivery delivery) {
  if (response.responses_size() != operations.size()) {
    return make_malformed_error(delivery);
  }
  std::vector<DirectoryEntry> entries;
  for (int index = 0; index < operations.size(); ++index) {
    const RangeResponse& range = response.responses(index).response_range();
    entries.push_back(range.kvs().empty() ? DirectoryEntry{operations[index].request_range().key()}
                                          : convert_entry(range.kvs(0)));
    entries.back().read_revision = Revision{response.header().revision()};
  }
  return entries;
}

TxnRequest encode_transaction(const DirectoryTransaction& transaction) {
  TxnRequest request;
  for (const auto& condition : transaction.conditions) {
    Compare& compare = *request.add_compare();
    compare.set_key(condition.key);
    if (condition.value.empty()) {
      compare.set_target(Compare::MOD);
      compare.set_mod_revision(to_number(condition.revision));
    } else {
      compare.set_target(Compare::VALUE);
      compare.set_value(condition.value);
    }
    request.add_failure()->mutable_request_range()->set_key(condition.key);
  }
  for (const auto& write : transaction.writes) {
    if (write.value) {
      PutRequest& put = *request.add_success()->mutable_request_put();
      put.set_key(write.key);
      put.set_value(*write.value);
    } else {
      request.add_success()->mutable_request_delete_range()->set_key(write.key);
    }
  }
  return request;
}

class EtcdDirectory final : public Store {
 public:
  EtcdDirectory(Runtime& runtime, Connector connector, const DirectoryOptions& options)
      : runtime_(runtime),
        member_count_(options.endpoints.size()),
        follower_offset_(1 +
                         runtime.generate_random() % std::max<std::size_t>(member_count_ - 1, 1)),
        client_(runtime, std::move(connector), options.endpoints),
        reads_(runtime, std::bind_front(&EtcdDirectory::read_entries, this)),
        tasks_(runtime) {
    for (std::size_t index = 0; options.keep_warm && index < options.endpoints.size(); ++index) {
      tasks_.spawn(
          "etcd status", [this, index] { keep_member_warm(index); }, Placement::kControlLoop);
    }
  }

  ~EtcdDirectory() override {
    stopped_.set();
    client_.stop();
  }

  bool probe_member(std::size_t member_index, TimePoint deadline) override {
    return is_healthy(read_status(member_index, deadline));
  }

  std::size_t count_unavailable_members() const override { return unavailable_member_count_; }

  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) override {
    return merge_read(keys, deadline, Priority::kNormal);
  }

  Result<std::vector<DirectoryEntry>> get_urgent_entries(const std::vector<std::string>& keys,
                                                         TimePoint deadline) override {
    return merge_read(keys, deadline, Priority::kUrgent);
  }

  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint deadline) override {
    // To etcd, an empty end selects one key, and a limit of 0 selects all.
    if (begin_key >= end_key || limit == 0) {
      return DirectoryPage{};
    }
    RangeRequest request;
    request.set_key(begin_key);
    request.set_range_end(end_key);
    request.set_limit(static_cast<std::int64_t>(limit));
    RangeResponse response;
    TDB_TRY(send_request(
        {.method = kRangeMethod, .message = request.SerializeAsString(), .prefers_follower = true},
        response, Delivery::kRead, deadline));
    DirectoryPage page{.has_more = response.more(),
                       .read_revision = Revision{response.header().revision()}};
    for (const KeyValue& entry : response.kvs()) {
      page.entries.push_back(convert_entry(entry));
    }
    return page;
  }

  Result<DirectoryOutcome> commit(const DirectoryTransaction& transaction,
                                  TimePoint deadline) override {
    const Delivery delivery =
        transaction.conditions.empty() ? Delivery::kAtMostOnceWrite : Delivery::kRepeatedWrite;
    const TxnRequest request = encode_transaction(transaction);
    TxnResponse response;
    remember_checks(transaction);
    const TimePoint start_time = runtime_.now();
    const auto is_restored = std::make_shared<std::atomic<bool>>(false);
    const Result<void> result = send_request(
        {.method = kTransactionMethod,
         .message = request.SerializeAsString(),
         .priority = transaction.priority,
         .connection_checks = {make_restore_check(transaction.restore_check_key, is_restored),
                               make_term_check(transaction.term_condition, term_)}},
        response, delivery, deadline);
    // etcd answers a transaction without writes from memory.
    if (!transaction.writes.empty()) {
      delays_.record_latency(runtime_.now(), runtime_.now() - start_time);
    }
    if (*is_restored) {
      return DirectoryOutcome{.is_store_restored = true};
    }
    TDB_TRY(result);
    DirectoryOutcome outcome{.applied = response.succeeded()};
    if (outcome.applied) {
      outcome.revision = Revision{response.header().revision()};
    } else {
      TDB_ASSIGN(outcome.current_entries, collect_entries(request.failure(), response, delivery));
    }
    return outcome;
  }

  std::uint64_t get_term() const override { return term_; }

  Duration get_timeout(Duration minimum) const override {
    return std::max(minimum, kTimeoutLatencyFactor * client_.get_latency());
  }

  Duration get_queueing_delay() const override { return delays_.get_queueing_delay(); }

  Result<void> enable_access_control(TimePoint deadline) override {
    const std::uint64_t connection_count = client_.get_opened_connection_count();
    if (connection_count == 0 || connection_count != protected_connection_count_) {
      TDB_TRY(etcd::enable_access_control(client_, deadline));
      protected_connection_count_ = connection_count;
    }
    return {};
  }

 private:
  Result<std::vector<DirectoryEntry>> merge_read(const std::vector<std::string>& keys,
                                                 TimePoint deadline, Priority priority) {
    // Two large reads cannot share a request, and small ones should not queue behind them.
    return keys.size() > kMaxStoreOperations / 2 ? read_entries(keys, deadline, priority)
                                                 : reads_.get_entries(keys, deadline, priority);
  }

  // Outside the window whatever `priority` is, because only a few of these run at a time.
  Result<std::vector<DirectoryEntry>> read_entries(const std::vector<std::string>& keys,
                                                   TimePoint deadline, Priority priority) {
    TxnRequest request;
    for (const std::string& key : keys) {
      request.add_success()->mutable_request_range()->set_key(key);
    }
    TxnResponse response;
    TDB_TRY(send_request({.method = kTransactionMethod,
                          .message = request.SerializeAsString(),
                          .priority = Priority::kUrgent,
                          .prefers_follower = priority == Priority::kNormal},
                         response, Delivery::kRead, deadline));
    term_ = response.header().raft_term();
    return collect_entries(request.success(), response, Delivery::kRead);
  }

  template <typename Response>
  Result<void> send_request(const Request& request, Response& response, Delivery delivery,
                            TimePoint deadline) {
    TDB_ASSIGN(const std::string body, client_.send_request(request, delivery, deadline));
    if (!response.ParseFromString(body)) {
      return make_malformed_error(delivery);
    }
    return {};
  }

  void remember_checks(const DirectoryTransaction& transaction) {
    const std::lock_guard guard(checks_mutex_);
    restore_check_key_ = transaction.restore_check_key;
    if (transaction.term_condition) {
      term_condition_ = transaction.term_condition;
    }
  }

  std::vector<ConnectionCheck> make_latest_checks() {
    const std::lock_guard guard(checks_mutex_);
    return {make_restore_check(restore_check_key_, std::make_shared<std::atomic<bool>>(false)),
            make_term_check(term_condition_, term_)};
  }

  // Each process has its own follower, so the fleet's reads spread over all of them.
  void update_preferences(std::size_t member_index, const StatusResponse& status) {
    if (status.leader() == status.header().member_id()) {
      leader_index_ = member_index;
      client_.prefer_member(member_index);
    } else if (status.leader() != 0 &&
               member_index == (leader_index_ + follower_offset_) % member_count_) {
      client_.prefer_follower(member_index);
    }
  }

  std::optional<StatusResponse> read_status(std::size_t member_index, TimePoint deadline) {
    const Result<std::string> body =
        client_.send_to_member(member_index, {kStatusMethod}, deadline);
    StatusResponse status;
    return body && status.ParseFromString(*body) ? std::optional(status) : std::nullopt;
  }

  static bool is_healthy(const std::optional<StatusResponse>& status) {
    return status && status->leader() != 0 && status->errors().empty();
  }

  void keep_member_warm(std::size_t member_index) {
    bool was_available = true;
    do {
      const auto status = read_status(member_index, runtime_.now() + kWarmTimeout);
      if (status) {
        update_preferences(member_index, *status);
        // A write repeats a check that fails here, and acts on the result.
        std::ignore =
            client_.check_member(member_index, make_latest_checks(), runtime_.now() + kWarmTimeout);
      }
      if (const bool is_available = is_healthy(status);
          std::exchange(was_available, is_available) != is_available) {
        is_available ? --unavailable_member_count_ : ++unavailable_member_count_;
      }
    } while (!stopped_.wait_until(runtime_.now() + draw_warm_interval()));
  }

  // Random, so that processes which started together do not stay in phase.
  Duration draw_warm_interval() {
    return kWarmInterval / 2 + Duration(runtime_.generate_random() % kWarmInterval.count());
  }

  Runtime& runtime_;
  const std::size_t member_count_;
  const std::size_t follower_offset_;
  std::atomic<std::size_t> leader_index_ = 0;
  std::atomic<std::size_t> unavailable_member_count_ = 0;
  std::atomic<std::uint64_t> term_ = 0;
  DelayEstimator delays_;
  ThreadMutex checks_mutex_;
  // Of the latest writes. The next ones will probably need the same ConnectionChecks.
  std::string restore_check_key_ TDB_GUARDED_BY(checks_mutex_);
  std::optional<TermCondition> term_condition_ TDB_GUARDED_BY(checks_mutex_);
  Client client_;
  std::atomic<std::uint64_t> protected_connection_count_ = 0;
  ReadCoalescer reads_;
  Event stopped_;
  TaskGroup tasks_;
};

}  // namespace

std::unique_ptr<Store> make_directory(Runtime& runtime, net::Network& network,
                                      const DirectoryOptions& options) {
  return make_directory(runtime, std::bind_front(net::open_grpc_connection, std::ref(network)),
                        options);
}

std::unique_ptr<Store> make_directory(Runtime& runtime, Connector connector,
                                      const DirectoryOptions& options) {
  return std::make_unique<EtcdDirectory>(runtime, std::move(connector), options);
}

}  // namespace tenantdb::cluster::etcd
