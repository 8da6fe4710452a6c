#include "server/history/lost_accounts.h"

#include "archive/archiver.h"
#include "archive/commit_batch.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"
#include "server/history/archived_credentials.h"
#include "sql/inspect/restore_origin.h"

namespace tenantdb::server {
namespace {

constexpr Duration kUploadTimeout = 60s;

}  // namespace

Result<std::optional<cluster::AccountRecord>> find_renamed_live_account(const ServerParts& server,
                                                                        AccountId id) {
  const TimePoint deadline = server.runtime.now() + kOperationTimeout;
  TDB_ASSIGN(const auto entries,
             server.directory->get_entries({cluster::make_name_key(id)}, deadline));
  if (entries.front().revision == cluster::kAbsent) {
    return std::nullopt;
  }
  TDB_ASSIGN(cluster::AccountRecord record,
             cluster::Registry(*server.directory).get_account(entries.front().value, deadline));
  return record.drop ? std::nullopt : std::optional(std::move(record));
}

bool is_own_archive(const ServerParts& server, archive::Repository& repository) {
  return server.archiver != nullptr &&
         repository.check_marker(server.archive->get_cluster_id()).ok();
}

// In the cluster's own archive, a lost account would keep its name, and return once its successor
// is dropped. The marker follows the successor's upload, so that one of them is always restorable.
// Once that upload has ended, the plan selects the successor, so every holder of `name` is checked.
Result<void> supersede_lost_accounts(const ServerParts& server, archive::Repository& repository,
                                     const archive::RestorePlan& plan, const std::string& name) {
  const auto holders = plan.name_holders.find(name);
  if (holders == plan.name_holders.end() || !is_own_archive(server, repository)) {
    return {};
  }
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
  const AccountId id = copy.status.record.id;
  const Sequence sequence = copy.account->get_progress().applied;
  for (const AccountId holder : holders->second) {
    TDB_ASSIGN(const bool is_ancestor,
               holder == id ? false : sql::is_restored_from(*copy.account, holder, Sequence{0}));
    if (!is_ancestor) {
      continue;
    }
    if (server.archiver->wait_until_archived(id, sequence, server.runtime.now() + kUploadTimeout) <
        sequence) {
      return Error{ErrorCode::kUnavailable,
                   "it is restored but not yet archived; repeat the command"};
    }
    TDB_ASSIGN(const auto listing, server.archive->list_checked_account(holder));
    if (!listing.is_purged && listing.find_supersession(id) == nullptr) {
      TDB_TRY(server.archive->put_marker(
          archive::Supersession{server.runtime.get_wall_time(), id}.get_key(holder)));
    }
  }
  return {};
}

// Such a drop can also be that of an idle customer, so only the operator may undo it.
Result<std::vector<Error>> list_discarded_restores(const ServerParts& server,
                                                   archive::Repository& repository,
                                                   const archive::RestorePlan& plan) {
  const auto has_account = [&](const std::string& name) -> Result<bool> {
    const auto record = cluster::Registry(*server.directory)
                            .get_account(name, server.runtime.now() + kOperationTimeout);
    if (!record.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(record);
    }
    return record.ok();
  };
  std::vector<Error> errors;
  for (const auto& [id, name, last_time, has_used_successor] : plan.superseded_accounts) {
    if (has_used_successor || plan.accounts.contains(name)) {
      continue;
    }
    const std::string lost_name = cluster::make_dropped_name(name, id);
    TDB_ASSIGN(const bool has_lost_account, has_account(lost_name));
    TDB_ASSIGN(const bool is_name_used, has_account(name));
    if (has_lost_account && !is_name_used && is_own_archive(server, repository)) {
      errors.push_back(make_error(
          ErrorCode::kFailedPrecondition,
          "account={}: the result of its restore was dropped without a commit; the lost account's "
          "last commits can be restored with {}; otherwise run `account drop {} --purge`",
          name, archive::format_time_option(last_time), lost_name));
    }
  }
  return errors;
}

Result<void> check_original_is_archived(const ServerParts& server, const Request& request,
                                        archive::Repository& repository,
                                        const archive::RestorePlan& plan,
                                        const archive::LaterAccount& account) {
  TDB_ASSIGN(const auto origin, read_archived_origin(server, request, repository, account.chain));
  if (!origin.ancestors().empty()) {
    // An erasure deletes the account's former names together with the restore's commit.
    const bool has_unknown_names =
        account.chain.floor > Sequence{origin.ancestors().rbegin()->last_shared_sequence()};
    // `restore --all` has no request identifier, and keeps the name.
    const bool is_replacement = origin.request_id() == 0 || has_unknown_names ||
                                account.unused_names.contains(origin.original_name());
    const auto is_covered = [&plan](const auto& ancestor) {
      return plan.covered_accounts.contains(AccountId{ancestor.account_id()});
    };
    if (!is_replacement || std::ranges::any_of(origin.ancestors(), is_covered)) {
      return {};
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "a restore created it after the target time, and this archive lacks its "
                    "original; use the original's archive, or restore its earliest state with {}",
                    archive::format_time_option(account.creation_time));
}

Result<void> erase_lost_accounts(const ServerParts& server, txn::Account& successor,
                                 const archive::CancellationCheck& check_cancelled) {
  archive::Repository& repository = *server.archive;
  TDB_ASSIGN(const sql::stored::RestoreOrigin origin, sql::read_restore_origin(successor));
  const AccountId id = successor.get_key().account;
  std::vector<AccountId> lineage{id};  // Newest first.
  for (auto entry = origin.ancestors().rbegin(); entry != origin.ancestors().rend(); ++entry) {
    const AccountId ancestor{entry->account_id()};
    TDB_ASSIGN(const auto listing, repository.list_checked_account(ancestor));
    const bool is_superseded = std::ranges::any_of(
        lineage, [&](AccountId later) { return listing.find_supersession(later) != nullptr; });
    TDB_ASSIGN(const auto live_record, find_renamed_live_account(server, ancestor));
    if (is_superseded && !live_record) {
      lineage.push_back(ancestor);
    }
  }
  // Oldest first, so that a repetition still finds the others.
  for (; lineage.size() > 1; lineage.pop_back()) {
    TDB_TRY(check_cancelled());
    TDB_TRY(server.archiver->purge_account(lineage.back()));
  }
  return {};
}

std::optional<UnusedRestore> find_unused_restore(const ServerParts& server, const LocalCopy& copy) {
  if (server.archiver == nullptr) {
    return std::nullopt;
  }
  const auto origin = sql::read_restore_origin(*copy.account);
  if (!origin.ok() || origin->ancestors().empty()) {
    return std::nullopt;
  }
  const auto& parent = *origin->ancestors().rbegin();
  UnusedRestore restore{.sequence = Sequence{parent.last_shared_sequence() + 1}};
  const std::string parent_name = cluster::make_dropped_name(
      archive::remove_drop_suffix(copy.status.record.name), AccountId{parent.account_id()});
  if (copy.account->get_progress().sequenced.sequence != restore.sequence ||
      !cluster::Registry(*server.directory)
           .get_account(parent_name, server.runtime.now() + kOperationTimeout)) {
    return std::nullopt;
  }
  for (const auto& ancestor : origin->ancestors()) {
    restore.ancestors.push_back(AccountId{ancestor.account_id()});
  }
  return restore;
}

Result<void> release_lost_accounts(const ServerParts& server, const LocalCopy& copy,
                                   const UnusedRestore& restore) {
  if (copy.account->get_progress().sequenced.sequence != restore.sequence) {
    return {};
  }
  for (const AccountId ancestor : restore.ancestors) {
    TDB_ASSIGN(const auto listing, server.archive->list_checked_account(ancestor));
    if (const archive::Supersession* marker = listing.find_supersession(copy.status.record.id)) {
      TDB_TRY(server.archive->put_marker(archive::Supersession{marker->time}.get_key(ancestor)));
      TDB_TRY(server.archive->delete_object(marker->get_key(ancestor)));
    }
  }
  return {};
}

}  // namespace tenantdb::server
