#include "simulator/workload/clients.h"

#include <algorithm>

#include "base/log.h"
#include "base/probe.h"
#include "simulator/simulation.h"
#include "simulator/workload/session.h"

namespace tenantdb::simulator {
namespace {

constexpr Duration kMaxStall = 2s;
constexpr Duration kProbeInterval = 25ms;
constexpr Duration kSampleInterval = 10ms;
constexpr int kMaxBurstCount = 2;
constexpr int kRecoverySessionCount = 10;  // For each account.
constexpr std::uint64_t kMaxRecordsPerRead = 20;

bool can_cause_error(Fault fault, ErrorCode code) {
  switch (code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kAborted:
    case ErrorCode::kLockTimeout:
      return fault != Fault::kDrain;
    case ErrorCode::kFailedPrecondition:  // The login is not in the directory.
      return fault == Fault::kDirectoryLoss;
    case ErrorCode::kNoSpace:
      return fault == Fault::kDiskFull;
    case ErrorCode::kIoError:
      return fault == Fault::kDiskErrors;
    case ErrorCode::kCorruption:
      return fault == Fault::kBitFlip;
    default:
      return false;
  }
}

Result<void> commit_nothing(const std::shared_ptr<txn::Account>& /*account*/) {
  return {};
}

// Gives the archive something to erase.
Result<void> commit_first_key(const std::shared_ptr<txn::Account>& account) {
  TDB_ASSIGN(const auto transactions, account->get_transactions());
  const auto transaction = transactions->begin();
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(
      transaction->lock_space({kSystemDatabase, txn::kCatalogSpace}, txn::SpaceLockMode::kUpdate));
  TDB_TRY(transaction->write({kSystemDatabase, txn::kCatalogSpace}, "key", std::nullopt, "value"));
  TDB_TRY(transaction->commit());
  return {};
}

}  // namespace

void Clients::start(TimePoint end) {
  tasks_.spawn("arrivals", [this, end] {
    while (world_.root.now() < end) {
      // Each account is half as busy as the one before it.
      const std::size_t rank = std::countr_one(world_.random.draw());
      SimulatedAccount& account = world_.accounts[std::min(rank, world_.accounts.size() - 1)];
      start_session(account, draw_program(world_.random, fmt::format("t{}", ++program_count_)));
      world_.root.sleep_for(
          Duration(world_.random.draw_below(2 * world_.scenario.transaction_interval.count())));
    }
  });
  tasks_.spawn("log_reader", [this, end] {
    while (world_.root.now() < end) {
      world_.pick_machine().call("log_reader", [this](Server& server) { read_change_log(server); });
      world_.root.sleep_for(world_.random.draw_duration(5ms, 500ms));
    }
  });
  tasks_.spawn("reachability", [this, end] {
    for (; world_.root.now() < end; world_.root.sleep_for(kSampleInterval)) {
      world_.reachability.sample_machines();
    }
  });
  tasks_.spawn("operator", [this, end] { create_and_drop_accounts(end); });
  if (world_.scenario.has_object_store && world_.scenario.has_retention) {
    tasks_.spawn("eraser", [this, end] { erase_archived_history(end); });
  }
  for (SimulatedAccount& account : world_.accounts) {
    if (world_.scenario.has_isolated_faults) {
      tasks_.spawn("write_probe", [this, &account, end] { probe_writes(account, end); });
    }
  }
}

void Clients::join() {
  tasks_.join();
  while (std::ranges::any_of(world_.machines, &Machine::has_running_calls)) {
    world_.root.sleep_for(10ms);
  }
}

void Clients::check_recovery() {
  faults_.clear();
  for (int count = 0; count < kRecoverySessionCount; ++count) {
    for (SimulatedAccount& account : world_.accounts) {
      start_session(account, draw_program(world_.random, fmt::format("t{}", ++program_count_)));
    }
    world_.root.sleep_for(world_.scenario.transaction_interval);
  }
  join();
}

void Clients::probe_writes(SimulatedAccount& account, TimePoint end) {
  TimePoint last_success = world_.root.now();
  TaskGroup probes(world_.root);
  for (; world_.root.now() < end; world_.root.sleep_for(kProbeInterval)) {
    TDB_CHECK(world_.root.now() - last_success <= kMaxStall,
              "P3: writes do not resume after a single fault: account={}", account.name);
    probes.spawn("client", [&] {
      const std::string tag = fmt::format("t{}", ++program_count_);
      if (run_session(world_, account, make_burst_program(world_.random, tag)).ok()) {
        last_success = world_.root.now();
      }
    });
  }
}

// Outcomes may be unknown, but in the end the account must be gone, with all its copies. Without a
// purge, none may get a tombstone within its grace period.
void Clients::create_and_drop_accounts(TimePoint end) {
  const std::string name = "transient";
  std::map<AccountId, TimePoint> earliest_expiry_times;
  while (true) {
    world_.root.sleep_for(world_.random.draw_duration(50ms, 3s));
    const cluster::Registry registry = world_.get_registry();
    for (const auto& [id, time] : earliest_expiry_times) {
      const Result<bool> is_purged = registry.has_tombstone(id, kNoDeadline);
      TDB_CHECK(!is_purged.ok() || !*is_purged || world_.root.now() >= time,
                "an account was purged within its grace period: account_id={:016x}", to_number(id));
    }
    const Result<cluster::AccountRecord> record = registry.get_account(name, kNoDeadline);
    const auto dropped = registry.list_dropped_accounts(name, kNoDeadline);
    const bool has_dropped = dropped.ok() && !dropped->empty();
    if (has_dropped && world_.root.now() < end && world_.random.draw_chance(0.5)) {
      const cluster::AccountRecord& last = dropped->front();
      world_.get_machine(last.owner.server).call("undrop_account", [&](Server& server) {
        if (server.node->undrop_account(last.id, name, server.process.now() + 1s)) {
          TDB_PROBE("simulator.account_undropped");
        }
      });
    } else if (record.ok()) {
      const bool purges = world_.root.now() >= end || world_.random.draw_chance(0.3);
      TimePoint& expiry_time =
          earliest_expiry_times
              .emplace(record->id, world_.root.now() + world_.scenario.cluster.drop_grace_period)
              .first->second;
      expiry_time = purges ? TimePoint::min() : expiry_time;
      world_.get_machine(record->owner.server).call("drop_account", [&](Server& server) {
        const TimePoint deadline = server.process.now() + 1s;
        const Result<void> status = purges ? server.node->purge_account(name, deadline)
                                           : server.node->drop_account(record->id, deadline);
        log_info("drop account: purges={} result={}", purges,
                 status.ok() ? "done" : status.error().message);
      });
    } else if (world_.root.now() < end) {
      world_.pick_machine().call("create_account", [&](Server& server) {
        std::ignore = server.node->create_account(
            name, world_.scenario.has_object_store ? commit_first_key : commit_nothing,
            server.process.now() + 1s);
      });
    } else if (!has_dropped && world_.directory.get_pending_commit_count() == 0 &&
               !world_.directory.has_lost_data()) {
      return;
    }
  }
}

void Clients::erase_archived_history(TimePoint end) {
  for (world_.root.sleep_for(world_.random.draw_duration(1s, 20s)); world_.root.now() < end;
       world_.root.sleep_for(world_.random.draw_duration(1s, 5s))) {
    const SimulatedAccount& account = world_.random.pick(world_.accounts);
    world_.pick_machine().call("erase_history", [&](Server& server) {
      const TimePoint deadline = server.process.now() + 1s;
      const auto check_deadline = [&] {
        return server.process.now() < deadline ? Result<void>() : Error{ErrorCode::kTimeout};
      };
      if (server.archiver->erase_history(account.id, check_deadline)) {
        TDB_PROBE("archive.history_erased");
      }
    });
  }
}

void Clients::start_burst() {
  if (++burst_count_ <= kMaxBurstCount) {
    for (std::size_t count = world_.scenario.burst_size; count > 0; --count) {
      start_session(world_.accounts.front(),
                    make_burst_program(world_.random, fmt::format("t{}", ++program_count_)));
    }
  }
}

void Clients::start_session(SimulatedAccount& account, Program program) {
  tasks_.spawn("client", [this, &account, program = std::move(program)] {
    const TimePoint start = world_.root.now();
    const Result<void> status = run_session(world_, account, program);
    const Duration stall = world_.root.now() - start -
                           program.think_time * static_cast<int>(program.statements.size());
    check_outcome(status, stall);
  });
}

void Clients::check_outcome(const Result<void>& status, Duration stall) const {
  if (!status.ok()) {
    log_debug("transaction failed: {}", status.error().message);
  }
  TDB_CHECK(!faults_.empty() || stall <= kMaxStall, "{}: seconds={}", kStallMessage,
            to_seconds(stall));
  const auto explains_error = [&](Fault fault) {
    return can_cause_error(fault, status.error().code);
  };
  const bool lacks_history =
      world_.scenario.has_retention && status.has_error(ErrorCode::kAborted) &&
      status.error().message.find("retention has removed the commit") != std::string::npos;
  TDB_CHECK(status.ok() || status.has_error(ErrorCode::kDeadlock) || lacks_history ||
                std::ranges::any_of(faults_, explains_error),
            "no fault explains a client's error: code={}: {}", to_number(status.error().code),
            status.error().message);
}

// Reads the end of one change log, on a copy in any role.
void Clients::read_change_log(Server& server) {
  auto copies = server.store->list_copies();
  if (copies.empty()) {
    return;
  }
  const std::shared_ptr<txn::Account> copy = world_.random.pick(copies);
  const Result<txn::AccountContents> contents = copy->get_contents();
  if (!contents.ok() || contents->databases.empty()) {
    return;
  }
  const txn::DatabaseStatus& database = world_.random.pick(contents->databases);
  const auto reader = copy->open_log(database.id, database.position);
  const auto account =
      std::ranges::find(world_.accounts, copy->get_key().account, &SimulatedAccount::id);
  if (account == world_.accounts.end()) {
    return;
  }
  const auto status = server.node->get_copy_status(account->name);
  const bool needs_recovery = status.ok() && status->record.needs_recovery;
  for (std::uint64_t count = 0; reader.ok() && count < kMaxRecordsPerRead; ++count) {
    const auto record = (*reader)->read_next();
    TDB_CHECK(!record.has_error(ErrorCode::kCorruption) || copy->get_quarantine_reason(), "{}",
              record.error().message);
    if (!record.ok()) {
      return;
    }
    if (!*record) {
      server.process.sleep_for(1ms);
    } else {
      const changelog::RecordHeader& header = (*record)->header;
      account->history.seen_records.push_back({header.sequence, header.hash,
                                               server.process.get_name(), header.transaction_id,
                                               needs_recovery});
    }
  }
}

}  // namespace tenantdb::simulator
