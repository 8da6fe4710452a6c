#pragma once

#include <absl/functional/function_ref.h>

#include <atomic>
#include <cstdint>
#include <functional>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "base/sync.h"
#include "base/task_group.h"
#include "cluster/etcd/admission_control.h"
#include "net/http/grpc_connection.h"

namespace tenantdb::cluster::etcd {

enum class Delivery : std::uint8_t {
  kRead,            // May be repeated, and has no outcome to lose.
  kRepeatedWrite,   // May be repeated, because its conditions guard it.
  kAtMostOnceWrite  // Is not sent again once a member may have received it.
};

// Returns the serialized response to one call on a particular connection.
using ConnectionCall =
    absl::FunctionRef<Result<std::string>(const char* method, const std::string& message)>;

// A test that a connection must have passed before it carries a request. A restart of etcd ends
// every connection, so the result holds for the process that receives the request.
struct ConnectionCheck {
  std::string name;  // A connection remembers the checks that it has passed.
  std::function<Result<void>(ConnectionCall)> run;  // May outlive the request.
};

struct Request {
  const char* method = nullptr;
  std::string message;
  Priority priority = Priority::kNormal;
  // An error of etcd whose text contains this is an answer, and that text is the response. etcd's
  // own client, too, tells errors apart by their text.
  const char* expected_error = nullptr;
  std::vector<ConnectionCheck> connection_checks;
  bool prefers_follower = false;  // See Client::prefer_follower().
};

using Connector = std::function<Result<std::unique_ptr<net::GrpcConnection>>(
    const std::string& address, TimePoint deadline)>;

// Sends requests to an etcd cluster over one connection to each member, so that a rise of the
// latency causes no handshakes and no repeated ConnectionChecks. Thread-safe.
//
// A member that is paused, or that forwarded a proposal to a leader that has died, stays silent for
// seconds. So a request without a prompt answer is sent to the next member as well, and the first
// answer wins. Later requests start with the member that gave it.
class Client {
 public:
  Client(Runtime& runtime, Connector connector, const std::vector<std::string>& endpoints);
  ~Client();

  // Returns the serialized response. A write that may have reached a member fails with
  // kOutcomeUnknown.
  Result<std::string> send_request(const Request& request, Delivery delivery, TimePoint deadline);
  // As a read, but from one member only.
  Result<std::string> send_to_member(std::size_t member_index, const Request& request,
                                     TimePoint deadline);
  // Runs those of `checks` that the member's connection has not passed.
  Result<void> check_member(std::size_t member_index, const std::vector<ConnectionCheck>& checks,
                            TimePoint deadline);
  void prefer_member(std::size_t member_index) { preferred_index_ = member_index; }
  // For the requests that ask for it. They relieve the leader, but take one more hop.
  void prefer_follower(std::size_t member_index) { follower_index_ = member_index; }
  std::uint64_t get_opened_connection_count() const { return opened_connection_count_; }
  Duration get_latency() const { return admission_.get_latency(); }
  // Fails running and later requests.
  void stop();

 private:
  struct Connection {
    std::unique_ptr<net::GrpcConnection> grpc;
    std::set<std::string> passed_checks;  // Guarded by `mutex_`.
  };
  struct Member {
    std::string address;
    std::shared_ptr<Connection> connection;  // Guarded by `mutex_`.
    bool is_connecting = false;              // Guarded by `mutex_`.
    // Whether an attempt is running that may outlive its call.
    std::atomic<bool> has_probe = false;
  };
  struct Call;

  Result<std::string> run_call(const Request& request, Delivery delivery, TimePoint deadline);
  void start_attempt(const std::shared_ptr<Call>& call, std::size_t member_index);
  Result<std::shared_ptr<Connection>> acquire_connection(Member& member, TimePoint deadline);
  void release_connection(const Connection& connection);
  Result<void> run_checks(const Member& member, Connection& connection,
                          const std::vector<ConnectionCheck>& checks, TimePoint deadline);
  // Errors are kOutcomeUnknown if the member may have acted on the request.
  Result<std::string> run_attempt(Member& member, const Request& request, TimePoint send_deadline,
                                  TimePoint answer_deadline);

  Runtime& runtime_;
  const Connector connector_;
  std::vector<Member> members_;
  AdmissionControl admission_;
  std::atomic<std::size_t> preferred_index_;
  std::atomic<std::size_t> follower_index_;
  std::atomic<std::uint64_t> opened_connection_count_ = 0;
  Mutex mutex_;
  ConditionVariable connections_changed_;
  // One element for each running attempt.
  std::vector<net::GrpcConnection*> busy_connections_ TDB_GUARDED_BY(mutex_);
  bool is_stopped_ TDB_GUARDED_BY(mutex_) = false;
  TaskGroup attempts_;
};

}  // namespace tenantdb::cluster::etcd
