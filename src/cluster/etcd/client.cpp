#include "cluster/etcd/client.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <optional>

#include "base/ids.h"
#include "base/sync.h"

namespace tenantdb::cluster::etcd {
namespace {

// A handshake outlives its request: abandoning it would make an overloaded etcd start it again.
constexpr Duration kConnectTimeout = 2s;
// Just above etcd's own request timeout.
constexpr Duration kAttemptTimeout = 8s;
// The first attempt may fail only because its connection was stale.
constexpr std::size_t kFailedAttemptsPerMember = 2;

Result<std::string> call_member(net::GrpcConnection& connection, const std::string& address,
                                const Request& request, TimePoint deadline) {
  Result<net::GrpcResponse> response = connection.call(request.method, request.message, deadline);
  if (!response) {
    return make_error(ErrorCode::kOutcomeUnknown, "{}", response.error().message);
  }
  const bool is_expected_error =
      request.expected_error != nullptr &&
      response->message.find(request.expected_error) != std::string::npos;
  if (response->status != net::GrpcStatus::kOk && !is_expected_error) {
    // Other errors, such as a timeout or an exceeded quota, can follow an applied proposal.
    return make_error(
        response->status == net::GrpcStatus::kInvalidArgument ? ErrorCode::kInvalidArgument
                                                              : ErrorCode::kOutcomeUnknown,
        "endpoint={} grpc_status={}: {}", address, to_number(response->status), response->message);
  }
  return std::move(response->message);
}

}  // namespace

struct Client::Call {
  Request request;
  TimePoint deadline;
  std::size_t first_index = 0;  // Of the member that receives the first attempt.

  Mutex mutex;
  ConditionVariable changed;
  std::size_t started_count TDB_GUARDED_BY(mutex) = 0;
  std::size_t failed_count TDB_GUARDED_BY(mutex) = 0;
  bool may_have_applied TDB_GUARDED_BY(mutex) = false;  // By a failed attempt.
  std::optional<Error> last_error TDB_GUARDED_BY(mutex);
  std::optional<std::string> response TDB_GUARDED_BY(mutex);
};

Client::Client(Runtime& runtime, Connector connector, const std::vector<std::string>& endpoints)
    : runtime_(runtime),
      connector_(std::move(connector)),
      members_(endpoints.size()),
      admission_(runtime),
      attempts_(runtime) {
  TDB_CHECK(!endpoints.empty(), "no etcd endpoints");
  for (std::size_t index = 0; index < endpoints.size(); ++index) {
    members_[index].address = endpoints[index];
  }
  follower_index_ = preferred_index_ = runtime.generate_random() % endpoints.size();
}

Client::~Client() {
  stop();
}

void Client::stop() {
  const std::lock_guard lock(mutex_);
  is_stopped_ = true;
  connections_changed_.notify_all();
  for (net::GrpcConnection* connection : busy_connections_) {
    connection->shut_down();
  }
}

Result<std::string> Client::send_request(const Request& request, Delivery delivery,
                                         TimePoint deadline) {
  if (!admission_.admit_request(request.priority, deadline)) {
    return make_error(ErrorCode::kUnavailable,
                      "directory unavailable: earlier requests are waiting for etcd: "
                      "latency_ms={:.0f}",
                      to_milliseconds(get_latency()));
  }
  Result<std::string> response = run_call(request, delivery, deadline);
  admission_.finish_request(request.priority, response.ok());
  return response;
}

Result<std::string> Client::run_call(const Request& request, Delivery delivery,
                                     TimePoint deadline) {
  const auto call = std::make_shared<Call>();
  call->request = request;
  call->deadline = deadline;
  call->first_index = request.prefers_follower ? follower_index_ : preferred_index_;
  const bool may_repeat = delivery != Delivery::kAtMostOnceWrite;
  Duration resend_delay = admission_.draw_resend_delay();

  std::unique_lock lock(call->mutex);
  while (!call->response && runtime_.now() < deadline) {
    const std::size_t failed_count = call->failed_count;
    const bool is_pending = call->started_count > failed_count;
    const bool may_start = failed_count < kFailedAttemptsPerMember * members_.size() &&
                           (may_repeat || !call->may_have_applied) &&
                           (!is_pending || (may_repeat && members_.size() > 1));
    if (may_start) {
      start_attempt(call, (call->first_index + call->started_count++) % members_.size());
    } else if (!is_pending) {
      break;
    }
    const auto has_attempt_ended = [&]() TDB_REQUIRES(call->mutex) {
      return call->response || call->failed_count > failed_count;
    };
    if (!call->changed.wait_until(lock, std::min(deadline, runtime_.now() + resend_delay),
                                  has_attempt_ended)) {
      resend_delay += resend_delay / 4;
    }
  }
  if (call->response) {
    return std::move(*call->response);
  }
  const bool is_pending = call->started_count > call->failed_count;
  ErrorCode code = is_pending ? ErrorCode::kTimeout : ErrorCode::kUnavailable;
  if (delivery != Delivery::kRead && (is_pending || call->may_have_applied)) {
    code = ErrorCode::kOutcomeUnknown;
  }
  return make_error(code, "directory unavailable: {}",
                    call->last_error ? call->last_error->message : "etcd did not answer in time");
}

Result<std::string> Client::send_to_member(std::size_t member_index, const Request& request,
                                           TimePoint deadline) {
  return run_attempt(members_.at(member_index), request, deadline, deadline);
}

Result<void> Client::check_member(std::size_t member_index,
                                  const std::vector<ConnectionCheck>& checks, TimePoint deadline) {
  Member& member = members_.at(member_index);
  TDB_ASSIGN(const std::shared_ptr<Connection> connection, acquire_connection(member, deadline));
  const absl::Cleanup release = [&] { release_connection(*connection); };
  return run_checks(member, *connection, checks, deadline);
}

// Attempts run on the control loop, so that a busy event loop does not delay a cutover.
void Client::start_attempt(const std::shared_ptr<Call>& call, std::size_t member_index) {
  attempts_.spawn(
      "etcd request",
      [this, call, member_index] {
        Member& member = members_[member_index];
        // One attempt for each member awaits its answer beyond the call's deadline. Otherwise a
        // latency above the callers' timeouts could never be measured.
        const bool is_probe = !member.has_probe.exchange(true);
        const TimePoint start_time = runtime_.now();
        const TimePoint deadline = std::min(call->deadline, start_time + kAttemptTimeout);
        Result<std::string> result = run_attempt(
            member, call->request, deadline, is_probe ? start_time + kAttemptTimeout : deadline);
        if (is_probe) {
          member.has_probe = false;
        }
        const std::lock_guard lock(call->mutex);
        if (!result) {
          ++call->failed_count;
          call->may_have_applied |= result.has_error(ErrorCode::kOutcomeUnknown);
          call->last_error = result.error();
        } else if (!call->response) {
          call->response = std::move(*result);
          for (std::atomic<std::size_t>* index : {&preferred_index_, &follower_index_}) {
            std::size_t expected_index = call->first_index;
            index->compare_exchange_strong(expected_index, member_index);
          }
          admission_.record_latency(runtime_.now() - start_time);
        }
        call->changed.notify_one();
      },
      Placement::kControlLoop);
}

Result<std::string> Client::run_attempt(Member& member, const Request& request,
                                        TimePoint send_deadline, TimePoint answer_deadline) {
  TDB_ASSIGN(const std::shared_ptr<Connection> connection,
             acquire_connection(member, send_deadline));
  const absl::Cleanup release = [&] { release_connection(*connection); };
  TDB_TRY(run_checks(member, *connection, request.connection_checks, answer_deadline));
  if (runtime_.now() >= send_deadline) {
    return make_error(ErrorCode::kTimeout, "timed out while connecting: endpoint={}",
                      member.address);
  }
  return call_member(*connection->grpc, member.address, request, answer_deadline);
}

Result<void> Client::run_checks(const Member& member, Connection& connection,
                                const std::vector<ConnectionCheck>& checks, TimePoint deadline) {
  for (const ConnectionCheck& check : checks) {
    if (const std::lock_guard lock(mutex_);
        !check.run || connection.passed_checks.contains(check.name)) {
      continue;
    }
    const Result<void> result = check.run([&](const char* method, const std::string& message) {
      return call_member(*connection.grpc, member.address, {method, message}, deadline);
    });
    if (!result.ok()) {
      return Error{ErrorCode::kUnavailable, result.error().message};
    }
    const std::lock_guard lock(mutex_);
    connection.passed_checks.insert(check.name);
  }
  return {};
}

// One handshake at a time for each member bounds the load that a whole fleet adds to a slow etcd.
Result<std::shared_ptr<Client::Connection>> Client::acquire_connection(Member& member,
                                                                       TimePoint deadline) {
  std::unique_lock lock(mutex_);
  if (!connections_changed_.wait_until(lock, deadline, [&]() TDB_REQUIRES(mutex_) {
        return is_stopped_ || !member.is_connecting;
      })) {
    return make_error(ErrorCode::kTimeout, "timed out while connecting: endpoint={}",
                      member.address);
  }
  if (!is_stopped_ && !(member.connection && member.connection->grpc->is_reusable())) {
    member.connection.reset();
    member.is_connecting = true;
    lock.unlock();
    auto opened = connector_(member.address, runtime_.now() + kConnectTimeout);
    lock.lock();
    member.is_connecting = false;
    connections_changed_.notify_all();
    TDB_TRY(opened);
    member.connection = std::make_shared<Connection>(Connection{std::move(*opened)});
    ++opened_connection_count_;
  }
  if (is_stopped_) {
    return make_error(ErrorCode::kCancelled, "the etcd client has stopped");
  }
  busy_connections_.push_back(member.connection->grpc.get());
  return member.connection;
}

void Client::release_connection(const Connection& connection) {
  const std::lock_guard lock(mutex_);
  busy_connections_.erase(std::ranges::find(busy_connections_, connection.grpc.get()));
}

}  // namespace tenantdb::cluster::etcd
