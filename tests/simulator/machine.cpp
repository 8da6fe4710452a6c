#include "simulator/machine.h"

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::simulator {

Machine::Machine(std::string name, const Scenario& scenario, Scheduler& scheduler, Fabric& fabric,
                 DirectoryService& directory, ObjectService* objects)
    : name_(std::move(name)),
      scenario_(scenario),
      scheduler_(scheduler),
      fabric_(fabric),
      directory_(directory),
      objects_(objects) {
  replace_disk(std::make_unique<Disk>(scheduler, scenario.disk));
}

std::unique_ptr<Disk> Machine::replace_disk(std::unique_ptr<Disk> disk) {
  TDB_CHECK(!is_running(), "machine={}", name_);
  disk_.swap(disk);
  disk_->on_change = [this] { count_action(Action::kDiskChange); };
  return disk;
}

bool Machine::is_healthy() const {
  return is_ready_ && !server_->process.is_paused() && !disk_->has_fault() && !has_duplicate;
}

std::vector<std::shared_ptr<txn::Account>> Machine::list_copies(AccountId account) const {
  if (!is_listening_) {
    return {};
  }
  std::vector<std::shared_ptr<txn::Account>> copies = server_->store->list_copies();
  std::erase_if(copies, [&](const auto& copy) { return copy->get_key().account != account; });
  return copies;
}

bool Machine::may_hold_commit(AccountId account, Sequence sequence, TimePoint time) const {
  return has_ended_since(time) || std::ranges::any_of(list_copies(account), [&](const auto& copy) {
           return copy->get_progress().durable >= sequence;
         });
}

bool Machine::call(const char* name, const std::function<void(Server&)>& function) {
  return is_ready_ && call_while_listening(name, function);
}

bool Machine::call_while_listening(const char* name, const std::function<void(Server&)>& function) {
  if (!is_listening_) {
    return false;
  }
  Server& server = *server_;
  ++call_count_;
  return server.process.call(name, [&] {
    function(server);
    --call_count_;
  });
}

void Machine::start() {
  if (is_running() || is_decommissioned_) {
    return;
  }
  ++start_count_;
  Process& process = scheduler_.create_process(get_process_name());
  process.on_failure = [this](std::string_view reason) { handle_failure(reason); };
  fabric_.announce_host(name_);
  call_count_ = 0;
  server_ = new Server{
      process, make_file_system(*disk_),
      fabric_.create_network(name_, [this] { count_action(Action::kNetworkSend); }),
      directory_.create_client(name_, [this] { count_action(Action::kDirectoryCommit); })};
  process.spawn(Placement::kOwnThread, "start", [this, &server = *server_] {
    log_info("starting");
    if (const Result<void> status = open_server(server); !status.ok()) {
      TDB_CHECK(!status.has_error(ErrorCode::kCorruption), "{}", status.error().message);
      // Without a deadline, only a replacement of the process ends the wait for its records.
      const bool was_replaced = status.error().message.starts_with("could not confirm a record");
      if (has_duplicate && (status.has_error(ErrorCode::kFailedPrecondition) || was_replaced)) {
        TDB_PROBE("fault.duplicate_refused");
        exit_process(status.error().message);
      }
      handle_failure(status.error().message);
    }
    log_info("ready");
    is_ready_ = true;
  });
}

Result<void> Machine::open_server(Server& server) {
  TDB_ASSIGN(server.store, txn::Store::open(server.process, *server.file_system, scenario_.store));
  for (const auto& copy : server.store->list_copies()) {
    if (scenario_.has_archive_pins) {
      server.pins.emplace_back(copy, copy->pin_history(Sequence{}));
    }
  }
  const std::string lock_id = fmt::format("{}:{}", name_, boot_count_);
  const cluster::ServerIdentity identity{
      .name = server_name_,
      .zone = zone_,
      .peer_address = advertised_host_ + ":1",
      .data_directory = scenario_.store.directory,
      .lock_id = scenario_.cluster.copy_count == 1 ? lock_id : "",
      .account_lock_id = lock_id};
  server.rpc = std::make_unique<net::RpcNode>(server.process, *server.network);
  server.checked_directory =
      std::make_unique<cluster::CheckedDirectory>(server.process, *server.directory);
  cluster::ClusterOptions options = scenario_.cluster;
  if (scenario_.has_object_store) {
    server.repository = std::make_unique<archive::Repository>(
        server.process,
        objects_->create_client(name_, [this] { count_action(Action::kArchiveRequest); }),
        archive::BlockCodec());
    server.offloader = std::make_unique<archive::HistoryOffloader>(
        *server.repository, *server.store, *server.rpc, scenario_.archive, server_name_);
    options.history_archive = server.offloader.get();
  }
  server.node = std::make_unique<cluster::Node>(server.process, *server.file_system,
                                                *server.checked_directory, *server.rpc,
                                                *server.store, identity, options);
  server.confirmer = std::make_unique<cluster::ParallelConfirmer>(
      server.process, *server.rpc, server.node->get_local_feed_finder());
  server.node->set_replacement_handler([this] {
    if (has_duplicate) {
      exit_process("the server was replaced");
    }
  });
  TDB_TRY(server.rpc->listen(name_ + ":1"));
  is_listening_ = true;
  TDB_TRY(server.node->start(kNoDeadline));
  if (scenario_.has_object_store) {
    server.archiver = std::make_unique<archive::Archiver>(
        archive::Archiver::Dependencies{*server.repository, *server.store, *server.node,
                                        *server.checked_directory},
        scenario_.archive, server_name_, scenario_.store.directory);
  }
  return {};
}

void Machine::handle_failure(std::string_view reason) {
  TDB_CHECK(scenario_.has_fault(Fault::kDiskErrors) || scenario_.has_fault(Fault::kDiskFull),
            "server failed although its disk works: {}", reason);
  TDB_PROBE("fault.server_exited");
  exit_process(reason);
}

void Machine::exit_process(std::string_view reason) {
  log_info("exiting: {}", reason);
  kill(scheduler_.get_random().draw_duration(20ms, 1s));
}

void Machine::stop(bool hands_over_accounts) {
  if (hands_over_accounts) {
    call("hand_over", [](Server& server) {
      std::ignore = server.node->hand_over_accounts(server.process.now() + 2s);
    });
  }
  Server* const stopping = server_;
  bool is_stopper = false;
  const bool has_returned = call("stop", [&](Server& server) {
    if (!std::exchange(is_ready_, false)) {
      return;  // A concurrent call is stopping it.
    }
    is_stopper = true;
    close_listener();
    log_info("stopping");
    if (scenario_.has_object_store) {
      server.archiver->request_stop();
      server.offloader->request_stop();
    }
    server.node->stop();
    server.rpc->stop();
    server.store->stop();
    while (call_count_ > 1) {
      server.process.sleep_for(10ms);
    }
    server.pins.clear();
    server.confirmer.reset();
    server.archiver.reset();
    server.node.reset();
    server.offloader.reset();
    server.rpc.reset();
    server.store.reset();
  });
  if (!has_returned || !is_stopper) {
    return;
  }
  // A joined task may not have returned from its function's wrapper yet.
  scheduler_.get_root().sleep_for(1ms);
  if (server_ == stopping) {
    TDB_CHECK(server_->process.get_task_count() == 0, "tasks remain after stop: count={}",
              server_->process.get_task_count());
    kill(std::nullopt);
  }
}

void Machine::kill(std::optional<Duration> downtime) {
  end_process(/*loses_power=*/false, downtime);
}

void Machine::cut_power(std::optional<Duration> downtime) {
  ++boot_count_;
  end_process(/*loses_power=*/true, downtime);
}

void Machine::decommission() {
  is_decommissioned_ = true;
  cut_power(std::nullopt);
}

void Machine::close_listener() {
  is_listening_ = false;
  end_time_ = scheduler_.get_root().now();
  if (on_listener_closed) {
    on_listener_closed();
  }
}

void Machine::end_process(bool loses_power, std::optional<Duration> downtime) {
  log_info("{}: machine={}", loses_power ? "power loss" : "process ended", name_);
  if (is_running() && !is_ready_ && server_->process.get_task_count() > 0) {
    TDB_PROBE("fault.crash_before_ready");
  }
  if (is_running() && call_count_ >= 1000) {
    TDB_PROBE("fault.crash_with_1000_transactions");
  }
  Server* const server = std::exchange(server_, nullptr);
  is_ready_ = false;
  close_listener();
  loses_power ? disk_->lose_power() : disk_->close_all_files();
  fabric_.disconnect_host(name_, /*is_silent=*/loses_power);
  if (downtime) {
    Process& root = scheduler_.get_root();
    root.spawn(Placement::kAnyLoop, "restart", [this, &root, downtime, count = start_count_] {
      root.sleep_for(*downtime);
      if (start_count_ == count) {
        start();
      }
    });
  }
  if (server != nullptr) {
    server->process.kill();
  }
}

void Machine::pause(Duration duration, bool stops_clocks) {
  if (!is_running()) {
    return;
  }
  log_info("pause: machine={} seconds={:.3f} stops_clocks={}", name_, to_seconds(duration),
           stops_clocks);
  Process& root = scheduler_.get_root();
  server_->process.pause(stops_clocks);
  root.spawn(Placement::kAnyLoop, "resume", [&root, &process = server_->process, duration] {
    root.sleep_for(duration);
    process.resume();
  });
}

void Machine::suspend(Duration duration) {
  pause(duration, /*stops_clocks=*/true);
  server_->process.add_suspended_duration(duration);
}

void Machine::set_trigger(Action action, std::uint64_t count, std::function<void()> fault) {
  trigger_ = {action, count, std::move(fault)};
}

void Machine::count_action(Action action) {
  if (trigger_ && trigger_->action == action && --trigger_->remaining_count == 0) {
    std::exchange(trigger_, std::nullopt)->fault();
  }
}

}  // namespace tenantdb::simulator
