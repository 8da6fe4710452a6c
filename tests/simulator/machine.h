#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "archive/archiver.h"
#include "archive/history_offloader.h"
#include "cluster/node.h"
#include "simulator/environment/directory.h"
#include "simulator/environment/disk.h"
#include "simulator/environment/network.h"
#include "simulator/environment/object_store.h"
#include "simulator/scenario.h"
#include "txn/store.h"

namespace tenantdb::simulator {

// The production components of one server process, without SQL.
struct Server {
  Process& process;
  std::unique_ptr<FileSystem> file_system;
  std::unique_ptr<net::Network> network;
  std::unique_ptr<cluster::Directory> directory;
  std::unique_ptr<cluster::CheckedDirectory> checked_directory;
  std::unique_ptr<txn::Store> store;
  std::unique_ptr<net::RpcNode> rpc;
  std::unique_ptr<cluster::Node> node;
  // These three need Scenario::has_object_store.
  std::unique_ptr<archive::Repository> repository;
  std::unique_ptr<archive::HistoryOffloader> offloader;
  std::unique_ptr<archive::Archiver> archiver;
  std::unique_ptr<cluster::ParallelConfirmer> confirmer;
  // Under Scenario::has_archive_pins, these keep the commits that have not been archived.
  std::vector<std::pair<std::shared_ptr<txn::Account>, std::unique_ptr<txn::RetentionPin>>> pins;
};

// What a server does that a fault can be timed by.
enum class Action : std::uint8_t { kDiskChange, kNetworkSend, kDirectoryCommit, kArchiveRequest };

// A host with a disk, on which one server process at a time runs.
class Machine {
 public:
  // Scenario::has_object_store needs `objects`.
  Machine(std::string name, const Scenario& scenario, Scheduler& scheduler, Fabric& fabric,
          DirectoryService& directory, ObjectService* objects = nullptr);

  const std::string& get_name() const { return name_; }
  // The name under which later processes register, in place of the host's.
  void set_server_name(std::string name) { server_name_ = std::move(name); }
  const std::string& get_server_name() const { return server_name_; }
  void set_advertised_host(std::string host) { advertised_host_ = std::move(host); }
  void set_zone(std::string zone) { zone_ = std::move(zone); }
  const std::string& get_zone() const { return zone_; }
  Disk& get_disk() { return *disk_; }
  bool is_running() const { return server_ != nullptr; }
  bool is_ready() const { return is_ready_; }
  bool is_decommissioned() const { return is_decommissioned_; }
  bool has_running_calls() const { return is_running() && call_count_ > 0; }

  // Whether it is ready and not paused, has a working disk, and is alone with its server name.
  bool is_healthy() const;
  // Of the running or the latest process.
  std::string get_process_name() const { return fmt::format("{}#{}", name_, start_count_); }
  bool has_ended_since(TimePoint time) const { return end_time_ >= time; }

  // The account's copies and witnesses' logs. Empty unless a process listens.
  std::vector<std::shared_ptr<txn::Account>> list_copies(AccountId account) const;
  // Whether one of them holds `sequence` durably. Also true if a process has ended after `time`,
  // since that may have acknowledged it.
  bool may_hold_commit(AccountId account, Sequence sequence, TimePoint time) const;

  // Runs `function` as a task of the server. Returns false if the server is not ready or dies.
  bool call(const char* name, const std::function<void(Server&)>& function);
  // The same, but also while the server waits for the directory.
  bool call_while_listening(const char* name, const std::function<void(Server&)>& function);

  // Starts a process unless one is running, and returns at once.
  void start();
  // Stops the server in the order that production does, and checks that no task remains.
  void stop(bool hands_over_accounts);
  // The machine starts a new process after `downtime`, if one is given. These do not return to a
  // task of the server.
  void kill(std::optional<Duration> downtime);
  void cut_power(std::optional<Duration> downtime);
  // Cuts the power for good.
  void decommission();
  void pause(Duration duration, bool stops_clocks = false);
  // A pause that stops the clocks, and that the operating system knows of.
  void suspend(Duration duration);
  // Returns the previous disk. Requires: no process is running.
  std::unique_ptr<Disk> replace_disk(std::unique_ptr<Disk> disk);

  // Runs `fault` at the `count`-th next `action` of this or a later process. Replaces the last one.
  void set_trigger(Action action, std::uint64_t count, std::function<void()> fault);
  void clear_trigger() { trigger_.reset(); }

  // Another machine has the same server name, so a process may be refused or replaced.
  bool has_duplicate = false;
  std::function<void()> on_listener_closed;

 private:
  struct Trigger {
    Action action;
    std::uint64_t remaining_count;
    std::function<void()> fault;
  };

  Result<void> open_server(Server& server);
  void handle_failure(std::string_view reason);
  // A supervisor starts the next one.
  void exit_process(std::string_view reason);
  void close_listener();
  void end_process(bool loses_power, std::optional<Duration> downtime);
  void count_action(Action action);

  const std::string name_;
  std::string server_name_ = name_;
  std::string advertised_host_ = name_;
  std::string zone_;
  const Scenario& scenario_;
  Scheduler& scheduler_;
  Fabric& fabric_;
  DirectoryService& directory_;
  ObjectService* const objects_;
  std::unique_ptr<Disk> disk_;
  Server* server_ = nullptr;  // Leaked when its process is killed.
  bool is_listening_ = false;
  bool is_ready_ = false;
  bool is_decommissioned_ = false;
  TimePoint end_time_ = TimePoint::min();  // Of the latest process that has ended.
  int start_count_ = 0;
  int boot_count_ = 0;
  std::size_t call_count_ = 0;  // Of the current server.
  std::optional<Trigger> trigger_;
};

}  // namespace tenantdb::simulator
