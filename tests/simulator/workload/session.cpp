#include "simulator/workload/session.h"

#include "base/log.h"
#include "base/probe.h"
#include "txn/cutover_guard.h"

namespace tenantdb::simulator {
namespace {

constexpr Duration kRoutingTimeout = 3s;
constexpr Duration kLockTimeout = 3s;

struct ReadReply {
  Reads reads;
  std::string process;
  bool needs_confirmation = false;
  std::string ticket;
};

class Session : public std::enable_shared_from_this<Session> {
 public:
  Session(World& world, SimulatedAccount& account, const Program& program)
      : world_(world), account_(account), history_(account.history), program_(program) {
    program_.options.session_id =
        txn::SessionId{static_cast<std::uint64_t>(history_.advance_clock())};
  }

  Result<void> run() {
    if (world_.random.draw_chance(0.3)) {
      return run_through_gateway(*world_.gateway->router, nullptr);
    }
    Result<void> status = Error{ErrorCode::kUnavailable, "gateway is down"};
    world_.pick_machine().call("gateway", [&](Server& gateway) {
      status = run_through_gateway(gateway.node->get_router(), &gateway);
    });
    return status;
  }

 private:
  // `gateway` is the server that `router` belongs to, if any.
  Result<void> run_through_gateway(cluster::Router& router, Server* gateway) {
    Process& process = gateway != nullptr ? gateway->process : world_.root;
    const auto get_deadline = [&] { return process.now() + kRoutingTimeout; };
    TDB_ASSIGN(const auto routes,
               router.resolve_login(account_.name, cluster::LoginLookup::kCached, get_deadline()));
    TDB_ASSIGN(auto route, routes->get_route(get_deadline()));
    for (TimePoint deadline = get_deadline();;) {
      const std::size_t statement_index = next_statement_;
      watermark_ = routes->get_watermark();
      Result<void> status;
      if (route->local_account) {
        status = run_on_owner(*gateway, *route->local_account);
      } else if (program_.is_read_only && program_.options.is_single_statement) {
        status = forward_read(process,
                              gateway != nullptr ? *gateway->confirmer : world_.gateway->confirmer,
                              *routes, *route);
      } else {
        status = forward_to_owner(route->server, std::bind_front(&Session::run_on_owner, this));
      }
      routes->raise_watermark(watermark_);
      if (!status.has_error(ErrorCode::kNotOwner)) {
        return status;
      }
      if (next_statement_ > statement_index) {
        deadline = get_deadline();
      }
      TDB_ASSIGN(route, routes->get_next_route(*route, deadline));
    }
  }

  // As mysql::RemoteBackend and mysql::ConfirmedReply: the gateway confirms in parallel.
  Result<void> forward_read(Process& process, cluster::ParallelConfirmer& confirmer,
                            cluster::AccountRoute& routes, const cluster::Route& route) {
    const Tick start = history_.advance_clock();
    std::optional<cluster::ParallelConfirmer::Confirmation> confirmation;
    if (auto ticket = routes.get_ticket(); ticket && ticket->owner == route.server) {
      confirmation.emplace(confirmer, std::move(ticket), route.peer_address);
    }
    // The request may arrive before the queries, or long after their answers.
    process.sleep_for(world_.random.draw_duration(1us, 20ms));
    const auto reply = std::make_shared<ReadReply>();
    const txn::TicketId ticket_id = confirmation ? confirmation->get_ticket_id() : txn::TicketId{};
    TDB_TRY(forward_to_owner(route.server, [=, this](Server& owner, txn::Account& account) {
      return run_read(owner, account, ticket_id, *reply);
    }));
    if (reply->needs_confirmation) {
      if (!confirmation->wait_for_proof(process.now() + kRoutingTimeout).ok()) {
        TDB_PROBE("workload.reply_withdrawn");
        return Error{ErrorCode::kNotOwner, "the reply is not confirmed"};
      }
      TDB_PROBE("workload.read_confirmed_by_gateway");
    }
    routes.set_ticket(confirmer.import_ticket(reply->ticket));
    history_.observations.push_back(
        {reply->reads, reply->process, start, history_.advance_clock()});
    return {};
  }

  Result<void> run_read(Server& server, txn::Account& account, txn::TicketId ticket_id,
                        ReadReply& reply) {
    TDB_ASSIGN(const auto manager, account.get_transactions());
    TDB_TRY(manager->get_cutover_guard().get_outer_gate().pass());
    txn::OwnershipConfirmer& confirmer = *manager->get_confirmer();
    reply.needs_confirmation =
        ticket_id != txn::TicketId{} && ticket_id == confirmer.get_ticket_id();
    const auto transaction = manager->begin(program_.options);
    TDB_TRY(transaction->begin_statement({.is_confirmed_by_caller = true}));
    StatementContext context{*transaction, {}};
    TDB_TRY(program_.statements.front()(context));
    TDB_TRY(transaction->commit());
    if (!reply.needs_confirmation && !manager->confirm_term()) {
      return Error{ErrorCode::kNotOwner, "the reply is withdrawn"};
    }
    reply.reads = std::move(context.snapshot_reads);
    reply.process = server.process.get_name();
    reply.ticket = confirmer.export_ticket();
    return {};
  }

  Result<void> forward_to_owner(const std::string& name,
                                std::function<Result<void>(Server&, txn::Account&)> run) {
    Machine& machine = world_.pick_machine(name);  // A router may have either address of a name.
    if (!machine.is_ready()) {
      return Error{ErrorCode::kNotOwner, "owner is down"};
    }
    Result<void> status = Error{ErrorCode::kUnavailable, "connection to the owner was lost"};
    // The owner's task goes on if the gateway dies.
    machine.call("session", [&, run, self = shared_from_this()](Server& owner) {
      const auto account = owner.node->get_router().get_local_account(
          account_.id, owner.process.now() + kRoutingTimeout);
      status = account.ok() ? run(owner, **account) : account.error();
    });
    return status;
  }

  Result<void> run_on_owner(Server& server, txn::Account& account) {
    TDB_ASSIGN(const auto manager, account.get_transactions());
    manager_ = manager.get();
    const Epoch owner_epoch = account.get_first_owner_epoch();
    // No seed loses a commit, so this must never stop an account.
    TDB_TRY(server.node->get_router().check_watermark(account_.id, watermark_));
    TDB_ASSIGN(const auto transaction,
               carried_id_ ? manager->resume(program_.options.session_id, *carried_id_)
                           : manager->begin(program_.options));
    const Result<void> status = run_transaction(server, *transaction);
    if (status.ok()) {
      watermark_ = {owner_epoch, manager->get_visible_sequence()};
    }
    if (!status.ok() && !status.has_error(ErrorCode::kNotOwner) && !has_tried_commit_) {
      failure_ = status;
    }
    if (!failure_.ok()) {
      // The rollback, too, must reach the new owner, or the locks would stay until a timeout.
      TDB_TRY(transaction->rollback());
      return failure_;
    }
    return status;
  }

  Result<void> run_transaction(Server& server, txn::Transaction& transaction) {
    TDB_TRY(failure_);
    const bool is_single = program_.options.is_single_statement;
    for (; next_statement_ < program_.statements.size(); ++next_statement_) {
      const Tick start = history_.advance_clock();
      TDB_TRY(transaction.begin_statement({.lock_timeout = kLockTimeout}));
      if (!is_single) {
        carried_id_ = transaction.get_id();
      }
      StatementContext context{transaction, changes_};
      const std::uint64_t write_mark = transaction.get_write_mark();
      TDB_TRY(program_.statements[next_statement_](context));
      const bool has_written = transaction.get_write_mark() != write_mark;
      TDB_TRY(is_single ? commit(server, transaction, context.changes)
                        : transaction.end_statement());
      record_reads(server, context, start);
      if (is_single || !has_written) {
        record_confirmed_reads();
      }
      changes_ = std::move(context.changes);
      if (is_single) {
        return {};
      }
      server.process.sleep_for(program_.think_time);
    }
    TDB_TRY(program_.rolls_back ? transaction.rollback() : commit(server, transaction, changes_));
    record_confirmed_reads();
    return {};
  }

  Result<void> commit(Server& server, txn::Transaction& transaction, const Changes& changes) {
    if (changes == Changes()) {
      return transaction.commit();
    }
    CommitAttempt& attempt = history_.commits[transaction.get_id()];
    attempt = {changes, Outcome::kUnknown, server.process.get_name(), history_.advance_clock()};
    const TimePoint start_time = world_.root.now();
    const bool was_alone = may_commit_alone();
    const Result<void> status = transaction.commit();
    has_tried_commit_ = !status.has_error(ErrorCode::kNotOwner);
    attempt.end = history_.advance_clock();
    if (status.ok()) {
      TDB_PROBE("workload.commit_acknowledged");
      attempt.outcome = Outcome::kAcknowledged;
      if (world_.scenario.cluster.copy_count > 1) {
        world_.commit_holders.record_acknowledgement(account_.id, manager_->get_visible_sequence());
        check_second_disk(server, manager_->get_visible_sequence(), start_time, was_alone);
      }
    } else if (!status.has_error(ErrorCode::kOutcomeUnknown)) {
      attempt.outcome = Outcome::kRolledBack;
    }
    return status;
  }

  // Until a rebuild has reached all servers, World::get_record() shows the lost directory.
  bool may_commit_alone() {
    const auto served = cluster::Registry(world_.directory.get_served_contents())
                            .get_account(account_.name, kNoDeadline);
    return (served.ok() && served->commits_alone) || world_.get_record(account_).commits_alone;
  }

  // P6, for the commit that `owner` has just acknowledged.
  void check_second_disk(Server& owner, Sequence sequence, TimePoint start_time, bool was_alone) {
    const auto holder_count = std::ranges::count_if(world_.machines, [&](const Machine& machine) {
      // An owner that is stopping still commits, but no longer lets its store be inspected.
      return machine.may_hold_commit(account_.id, sequence, start_time) ||
             (owner.process.get_name().starts_with(machine.get_name() + "#") &&
              std::ranges::any_of(owner.store->list_copies(), [&](const auto& copy) {
                return copy->get_key().account == account_.id &&
                       copy->get_progress().durable >= sequence;
              }));
    });
    if (holder_count >= 2) {
      return;
    }
    TDB_PROBE("workload.commit_on_one_disk");
    TDB_CHECK(was_alone || may_commit_alone(),
              "P6: a commit is on one disk, which the record does not allow: account={} process={}",
              account_.name, owner.process.get_name());
    world_.reachability.check_commit_alone(world_.get_record(account_), owner.process.get_name(),
                                           start_time);
  }

  void record_confirmed_reads() {
    std::ranges::move(std::exchange(provisional_reads_, {}),
                      std::back_inserter(history_.observations));
  }

  void record_reads(Server& server, const StatementContext& context, Tick start) {
    const std::string& process = server.process.get_name();
    const Tick end = history_.advance_clock();
    log_debug("statement ended: account={} index={} start_tick={} end_tick={}", account_.name,
              next_statement_, start, end);
    for (const Reads& reads : context.locking_reads) {
      provisional_reads_.push_back({reads, process, start, end});
    }
    if (snapshot_ == nullptr && !context.snapshot_reads.empty()) {
      snapshot_ = &history_.observations.emplace_back(Observation{{}, process, start, end});
    }
    for (const auto& [key, value] : context.snapshot_reads) {
      TDB_CHECK(snapshot_->values.emplace(key, value).first->second == value,
                "snapshot has changed: first_process={} process={}", snapshot_->process, process);
    }
  }

  World& world_;
  SimulatedAccount& account_;
  History& history_;
  Program program_;
  std::size_t next_statement_ = 0;
  std::optional<TransactionId> carried_id_;
  cluster::CommitWatermark watermark_;
  txn::TransactionManager* manager_ = nullptr;  // Of the running call of run_on_owner().
  Changes changes_;
  // The locking reads of writes, which count once a later read or the transaction has ended.
  std::vector<Observation> provisional_reads_;
  Observation* snapshot_ = nullptr;
  Result<void> failure_;  // Of a statement; the transaction then has to roll back.
  bool has_tried_commit_ = false;
};

}  // namespace

Result<void> run_session(World& world, SimulatedAccount& account, const Program& program) {
  return std::make_shared<Session>(world, account, program)->run();
}

}  // namespace tenantdb::simulator
