#include <absl/cleanup/cleanup.h>

#include "archive/archiver.h"
#include "base/task_group.h"
#include "server/history/operations.h"

namespace tenantdb::server {
namespace {

constexpr Duration kUploadTimeout = 20s;
constexpr Duration kApplyTimeout = 20s;
constexpr Duration kPinInterval = 100ms;

bool has_unreadable_history(txn::Account& account) {
  const auto damage = account.get_tolerated_damage();
  const Result<std::string> missing_file_sources = account.read_history_sources();
  return (damage && !damage->affects_tables) ||
         (missing_file_sources.ok() && !missing_file_sources->empty());
}

// Keeps the commits that the archive lacks, since a gap would cut off all earlier history.
Result<void> discard_archived_history(const ServerParts& server, txn::Account& account) {
  const auto upload_commits = [&](Duration timeout) {
    return server.archiver->wait_until_archived(
        account.get_key().account, account.get_progress().applied, server.runtime.now() + timeout);
  };
  const Sequence applied = account.get_progress().applied;
  Sequence archived = upload_commits(kUploadTimeout);
  if (archived < applied && has_unreadable_history(account)) {
    return account.discard_history();  // The remedy for damage must not depend on the archive.
  }
  const auto pin = account.pin_history(archived);
  Event finished;
  TaskGroup uploader(server.runtime);
  const absl::Cleanup stop_uploader = [&] { finished.set(); };
  uploader.spawn("discard-upload", [&] {
    while (!finished.wait_until(server.runtime.now() + kPinInterval)) {
      archived = std::max(archived, upload_commits(kPinInterval));
      pin->advance(archived);
    }
  });
  return account.discard_history();
}

// The standby may be the next owner, so it keeps the commits that the owner has yet to archive.
Result<void> erase_standby_history(const ServerParts& server, const json::object& parameters,
                                   txn::Account& account) {
  TDB_TRY(account.wait_until_applied(Sequence{get_number(parameters, "erased_sequence")},
                                     server.runtime.now() + kApplyTimeout));
  const std::optional<std::uint64_t> archived = find_number(parameters, "archived_sequence");
  const auto pin = archived ? account.pin_history(Sequence{*archived}) : nullptr;
  return account.discard_history();
}

// Until the next checkpoint, a recovery would read the discarded commits from the WAL and the
// shared files. The other accounts' small tails need no flush.
Result<void> make_discard_durable(const ServerParts& server) {
  return server.store.run_checkpoint(/*flush_deadline=*/server.runtime.now());
}

}  // namespace

OperationResult discard_change_logs(const ServerParts& server, Request& request) {
  const json::object& parameters = request.get_parameters();
  const std::string account_name = get_text(parameters, "account");
  const bool is_standby = get_flag(parameters, "is_standby");
  TDB_ASSIGN(const LocalCopy copy, is_standby ? get_local_copy(server, account_name)
                                              : get_owned_copy(server, account_name));
  if (!is_standby) {
    TDB_TRY(server.archiver != nullptr ? discard_archived_history(server, *copy.account)
                                       : copy.account->discard_history());
    TDB_TRY(make_discard_durable(server));
    // The wait for readers can outlast a move. The command then repeats this on the new owner.
    TDB_TRY(get_owned_copy(server, account_name));
  } else if (get_flag(parameters, "is_erasure")) {
    TDB_TRY(erase_standby_history(server, parameters, *copy.account));
    TDB_TRY(make_discard_durable(server));
    // As the next owner, it would upload its table files.
    TDB_TRY(copy.account->compact_tables(Sequence{get_number(parameters, "erased_sequence")},
                                         [&] { return request.check_connected(); }));
  } else if (const auto damage = copy.account->get_tolerated_damage();
             damage && !damage->affects_tables) {
    TDB_TRY(copy.account->discard_history());
    TDB_TRY(make_discard_durable(server));
  }
  json::object response{{"retained_bytes", copy.account->get_statistics().log_bytes}};
  if (const auto erased = find_number(parameters, "erased_sequence")) {
    TDB_ASSIGN(const txn::HistoryBounds bounds, copy.account->get_history_bounds());
    response["has_erased_commits"] = bounds.start < Sequence{*erased};
    if (!is_standby && server.archiver != nullptr) {
      response["archived_sequence"] =
          to_number(server.archiver->get_archived_sequence(copy.status.record.id));
    }
  }
  return response;
}

}  // namespace tenantdb::server
