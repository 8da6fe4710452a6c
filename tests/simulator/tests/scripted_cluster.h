#pragma once

#include <cstddef>
#include <deque>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "base/task_group.h"
#include "cluster/directory/registry.h"
#include "simulator/gateway.h"
#include "simulator/machine.h"

namespace tenantdb::simulator {

// Production settings on fast hardware.
Scenario make_scripted_scenario(std::size_t server_count, int copy_count);

// Simulated servers "s0", "s1", ... and a gateway, for tests that script their faults and assert on
// virtual time.
class ScriptedCluster {
 public:
  // Runs `script` once all servers are ready.
  static void run(const Scenario& scenario, const std::function<void(ScriptedCluster&)>& script,
                  std::uint64_t seed = 1);

  Machine& get_machine(const std::string& name);
  cluster::AccountRecord get_record(const std::string& account);
  // Runs `function` on the server's node. kUnavailable if the server dies first.
  template <typename Function>
  auto call_node(const std::string& server, Function function) {
    decltype(function(std::declval<cluster::Node&>(), TimePoint())) result =
        Error{ErrorCode::kUnavailable, "the server is down"};
    get_machine(server).call("script", [&](Server& process) {
      result = function(*process.node, process.process.now() + 100s);
    });
    return result;
  }

  // Creates the account with `byte_count` bytes of incompressible values.
  void create_account(const std::string& account, const std::string& server,
                      std::size_t byte_count = 0);
  Result<cluster::MoveStatus> start_move(const std::string& account,
                                         const std::string& destination);
  Result<cluster::MoveStatus> move_account(const std::string& account,
                                           const std::string& destination);
  // Through the gateway.
  Result<void> run_transaction(const std::string& account,
                               const std::function<Result<void>(txn::Transaction&)>& statement);
  Result<void> insert_key(const std::string& account, const std::string& key,
                          std::size_t value_bytes = 8);
  // On the server's own copy, without any routing.
  Result<void> insert_key_locally(const std::string& server, AccountId id, const std::string& key);
  std::size_t count_missing_keys(const std::string& account, const std::vector<std::string>& keys);
  std::size_t count_stored_copies(const std::string& server);
  std::string generate_bytes(std::size_t byte_count);

  // Cuts `host` off from all other servers and the directory, but not from the gateway.
  void isolate_host(const std::string& host);
  void cut_off_directory();
  // Returns whether `predicate` came to hold within `timeout`.
  bool wait_until(const std::function<bool()>& predicate, Duration timeout = 30s);
  // Whether the account has its owner, its standby if it is due one, and nothing else.
  bool is_converged(const std::string& account);

  Scheduler scheduler;
  Process& root;
  const Scenario scenario;
  Fabric fabric;
  DirectoryService directory;
  ObjectService objects{scheduler};
  std::deque<Machine> machines;
  cluster::Router* gateway = nullptr;

 private:
  ScriptedCluster(const Scenario& scenario, std::uint64_t seed);
};

// Inserts new keys at a fixed rate, without waiting for earlier ones, and records the outcomes.
class Writer {
 public:
  Writer(ScriptedCluster& cluster, std::string account, Duration interval = 5ms,
         std::size_t value_bytes = 8);
  ~Writer() { stop(); }

  // Waits for the running inserts.
  void stop();
  // The longest time without an acknowledgement, up to now or stop().
  Duration get_longest_stall() const;
  std::size_t get_error_count() const { return error_count_; }
  // Of the acknowledged ones.
  std::size_t count_missing_keys() { return cluster_.count_missing_keys(account_, keys_); }

 private:
  ScriptedCluster& cluster_;
  const std::string account_;
  std::vector<std::string> keys_;
  std::size_t error_count_ = 0;
  TimePoint acknowledgement_time_;
  Duration longest_stall_{};
  bool is_stopped_ = false;
  TaskGroup tasks_;
};

}  // namespace tenantdb::simulator
