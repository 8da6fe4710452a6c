#include "simulator/workload/final_state.h"

#include "archive/account_history.h"
#include "changelog/fragment.h"
#include "simulator/workload/archive.h"
#include "simulator/workload/programs.h"
#include "txn/replay.h"

namespace tenantdb::simulator {
namespace {

using changelog::Record;

// Builds the account's log from each database's own, as a subscriber to them would.
Result<std::vector<LoggedCommit>> read_change_logs(archive::AccountHistory& history,
                                                   const txn::AccountContents& contents) {
  std::vector<LoggedCommit> log(to_number(contents.head.sequence));
  for (const txn::DatabaseStatus& database : contents.databases) {
    TDB_ASSIGN(const auto reader, history.open_log(database.id, LogPosition{1}));
    while (true) {
      TDB_ASSIGN(const std::optional<Record> record, reader->read_next());
      if (!record) {
        break;
      }
      TDB_TRY(add_record(*record, log.at(to_number(record->header.sequence) - 1)));
    }
  }
  TDB_ASSIGN(const auto stream, history.open_stream(Sequence{}));
  for (std::size_t byte_count = 1; byte_count > 0;) {
    std::string records;
    TDB_ASSIGN(byte_count, stream->read_records(records, 1 << 20));
    for (std::string_view rest = records; !rest.empty();) {
      if (const changelog::RecordHeader header = changelog::take_record(rest).header;
          header.is_fragment()) {
        LoggedCommit& commit = log.at(to_number(header.sequence) - 1);
        commit.is_fragment = commit.positions.empty();
      }
    }
  }
  return log;
}

// P7: only segments may stand in for the copy's own files.
archive::AccountHistory open_history(Server& server, txn::Account& copy) {
  archive::AccountHistory history(server.repository.get(), copy, /*pack_servers=*/{});
  history.ignore_packs();
  return history;
}

Result<void> replay_history(Server& server, txn::Account& copy, txn::Head expected) {
  archive::AccountHistory history = open_history(server, copy);
  const auto pin = copy.pin_history(Sequence{});
  TDB_ASSIGN(const auto replay, server.store->open_replay(history, ""));
  TDB_ASSIGN(const auto stream, history.open_stream(Sequence{}));
  for (std::size_t byte_count = 1; byte_count > 0;) {
    std::string records;
    TDB_ASSIGN(byte_count, stream->read_records(records, 1 << 20));
    TDB_TRY(replay->apply_records(records));
  }
  TDB_ASSIGN(const txn::AccountContents replayed, replay->verify_contents());
  if (replayed.head != expected) {
    return make_error(ErrorCode::kCorruption, "P2: replay ends elsewhere: sequence={} expected={}",
                      to_number(replayed.head.sequence), to_number(expected.sequence));
  }
  return {};
}

Result<void> read_owner(Server& server, txn::Account& copy, bool reads_logs, FinalState& state,
                        txn::Head& head) {
  TDB_ASSIGN(const auto manager, copy.get_transactions());
  // Opening the account abandons what earlier owners were staging.
  TDB_TRY(copy.wait_until_applied(copy.get_progress().sequenced.sequence, kNoDeadline));
  const auto transaction = manager->begin();
  TDB_TRY(transaction->begin_statement({}));
  TDB_ASSIGN(state.contents, read_contents(*transaction));
  TDB_ASSIGN(const txn::AccountContents contents, copy.verify_contents());
  if (reads_logs) {
    archive::AccountHistory history = open_history(server, copy);
    TDB_ASSIGN(state.log, read_change_logs(history, contents));
  }
  head = contents.head;
  return {};
}

Result<void> check_standby(Server& server, txn::Account& copy, txn::Head expected) {
  TDB_TRY(copy.wait_until_applied(expected.sequence, server.process.now() + 10s));
  TDB_ASSIGN(const txn::AccountContents contents, copy.verify_contents());
  if (contents.head != expected) {
    return make_error(ErrorCode::kCorruption, "P2: standby differs: sequence={} expected={}",
                      to_number(contents.head.sequence), to_number(expected.sequence));
  }
  return {};
}

Result<void> call_on_copy(World& world, AccountId id, const cluster::CopyLocation& location,
                          const std::function<Result<void>(Server&, txn::Account&)>& function) {
  Result<void> status = make_error(ErrorCode::kNotFound, "no copy: server={}", location.server);
  world.get_machine(location.server).call("final_check", [&](Server& server) {
    if (const auto copy = server.store->find_copy({id, location.copy_id})) {
      status = function(server, *copy);
    }
  });
  return status;
}

}  // namespace

Result<FinalState> read_final_state(World& world, SimulatedAccount& account) {
  const cluster::AccountRecord record = world.get_record(account);
  FinalState state;
  txn::Head head;
  TDB_TRY(call_on_copy(world, account.id, record.owner, [&](Server& server, txn::Account& copy) {
    return read_owner(server, copy, !world.scenario.has_retention, state, head);
  }));
  for (const cluster::CopyLocation& standby : record.standbys) {
    TDB_TRY(call_on_copy(world, account.id, standby, [&](Server& server, txn::Account& copy) {
      return check_standby(server, copy, head);
    }));
  }
  if (world.scenario.has_retention) {
    world.get_machine(record.owner.server)
        .call("archive", std::bind_front(update_archives, std::ref(world)));
    state.log = account.archive;
    const auto find_next_commit = [&](Server&, txn::Account& copy) -> Result<void> {
      TDB_TRY(copy.open_stream(Sequence{state.log.size()}, txn::StreamEnd::kApplied));
      return {};
    };
    if (!world.scenario.has_archive_pins && state.log.size() < to_number(head.sequence) &&
        call_on_copy(world, account.id, record.owner, find_next_commit)
            .has_error(ErrorCode::kNotFound)) {
      state.has_whole_log = false;
      return state;
    }
    if (state.log.size() != to_number(head.sequence)) {
      return make_error(ErrorCode::kCorruption,
                        "P2: the archive ends elsewhere: sequence={} expected={}", state.log.size(),
                        to_number(head.sequence));
    }
    return state;
  }
  TDB_TRY(call_on_copy(
      world, account.id, record.get_first_standby().value_or(record.owner),
      [&](Server& server, txn::Account& copy) { return replay_history(server, copy, head); }));
  return state;
}

}  // namespace tenantdb::simulator
