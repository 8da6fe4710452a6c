#include <absl/strings/str_split.h>

#include <boost/json/serialize.hpp>

#include "archive/archiver.h"
#include "archive/commit_batch.h"
#include "archive/placement.h"
#include "archive/restore.h"
#include "archive/restore_plan_codec.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"
#include "server/history/archived_credentials.h"
#include "server/history/commit_feed.h"
#include "server/history/lost_accounts.h"
#include "server/history/operations.h"
#include "server/history/restore_point.h"
#include "server/units.h"
#include "sql/inspect/restored_defaults.h"
#include "sql/inspect/restored_events.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kRestoreConcurrency = 8;
constexpr std::size_t kCheckConcurrency = 64;
constexpr std::size_t kPlanOutputBytes = std::size_t{1} << 20;

Result<void> create_archived_account(const ServerParts& server, const Request& request,
                                     archive::Repository& repository, const std::string& name,
                                     const archive::ArchivedAccount& source, changelog::Head target,
                                     WallTime time) {
  cluster::AccountSeed seed{.fill = [&](txn::Account& copy) {
    return archive::fill_copy(repository, source, target.sequence, server.store, copy,
                              [&] { return request.check_connected(); });
  }};
  if (source.base) {
    seed.snapshot_head = source.base->head;
  }
  if (name != archive::remove_drop_suffix(name)) {
    seed.drop_time = source.base ? source.base->upload_time : source.name_time;
  }
  TDB_ASSIGN(seed.copy_count, archive::read_copy_count(repository, source.placement_key));
  const auto initialize = [&](const std::shared_ptr<txn::Account>& account) -> Result<void> {
    TDB_ASSIGN(const auto transactions, account->get_transactions());
    TDB_ASSIGN(const txn::AccountContents contents, account->get_contents());
    TDB_ASSIGN(
        const sql::CredentialChanges later,
        read_later_credentials(server, request, repository, source, target.sequence, *account));
    TDB_TRY(sql::begin_successor_account(
        *transactions,
        {source.id, archive::remove_drop_suffix(name), target.sequence, contents.time}, later));
    // The chain can end with the fragments of a transaction that never committed.
    if (target == source.chain.end ||
        (!source.chain.links.empty() && source.chain.links.back().extent.last_time <= time)) {
      return {};
    }
    TDB_TRY(sql::remove_refused_defaults(*account));
    return sql::skip_past_event_times(*account, server.runtime.get_wall_time());
  };
  TDB_TRY(server.node.create_account(name, initialize, server.runtime.now() + 24h, seed));
  return {};
}

// A purge cannot tell a customer's erasure from the end of a restore that is to be repeated, so it
// keeps the lost account. Only a successor that has committed nothing counts as such a restore.
Result<void> check_successors(const ServerParts& server, archive::Repository& repository,
                              const std::string& name, const archive::ArchivedAccount& source) {
  if (source.successor_state == archive::SuccessorState::kRetained ||
      (source.successor_state == archive::SuccessorState::kPurgedUnused &&
       is_own_archive(server, repository))) {
    return {};
  }
  return make_error(ErrorCode::kFailedPrecondition,
                    "the account that replaced it after its loss has been purged; `account drop {} "
                    "--purge` in the archive's cluster erases this earlier history too; to restore "
                    "it with its earlier passwords instead, delete the objects {}superseded-*",
                    cluster::make_dropped_name(archive::remove_drop_suffix(name), source.id),
                    archive::get_account_prefix(source.id));
}

json::object make_report_row(const std::string& name, const std::string& server,
                             changelog::Head target, std::string_view state) {
  return {{"name", name},
          {"server", server},
          {"sequence", to_number(target.sequence)},
          {"state", state}};
}

// Returns the account's row of the report. If another server owns it, the row only names that one.
OperationResult restore_archived_account(const ServerParts& server, const Request& request,
                                         archive::Repository& repository, const std::string& name,
                                         const archive::RestorePlan& plan, WallTime time) {
  const archive::ArchivedAccount& planned = plan.accounts.at(name);
  const auto get_record = [&](const std::string& account_name) {
    return cluster::Registry(*server.directory)
        .get_account(account_name, server.runtime.now() + kOperationTimeout);
  };
  const auto existing = get_record(name);
  if (!existing.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(existing);
  }
  if (existing.ok() && existing->owner.server != server.name) {
    return json::object{{"owner", existing->owner.server}};
  }
  TDB_TRY(request.check_connected());
  // The --to-time that one account needs must not undo the later drop or undrop of another.
  TDB_ASSIGN(const auto renamed, find_renamed_live_account(server, planned.id));
  if (renamed && renamed->name != name) {
    return make_report_row(renamed->name, renamed->owner.server, planned.chain.end,
                           "already_restored");
  }
  if (!planned.later_dropped_name.empty()) {
    const auto dropped = get_record(planned.later_dropped_name);
    if (!dropped.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(dropped);
      return make_report_row(dropped->name, dropped->owner.server, planned.chain.end,
                             "already_restored");
    }
  }
  TDB_TRY(check_successors(server, repository, name, planned));
  TDB_ASSIGN(changelog::Head target, archive::find_restore_target(repository, planned, time));
  if (existing.ok()) {
    TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
    if (auto history = open_history(server, copy); !check_history_continues(history, target).ok()) {
      return make_error(ErrorCode::kAlreadyExists,
                        "the cluster has an account of this name without the archived sequence={}",
                        to_number(target.sequence));
    }
  } else {
    archive::ArchivedAccount source = planned;
    Result<void> result =
        create_archived_account(server, request, repository, name, source, target, time);
    // The log has been read already, so the damage is in the snapshot.
    while (archive::is_object_lost(result) && source.choose_earlier_base()) {
      TDB_ASSIGN(target, archive::find_restore_target(repository, source, time));
      result = create_archived_account(server, request, repository, name, source, target, time);
    }
    TDB_TRY(result);
  }
  // A login that another account holds must not keep the lost account restorable.
  const Result<void> claim = claim_logins(server, name, server.runtime.now() + kOperationTimeout);
  TDB_TRY(supersede_lost_accounts(server, repository, plan, name));
  TDB_TRY(claim);
  return make_report_row(name, server.name, target,
                         existing.ok()                               ? "already_restored"
                         : name != archive::remove_drop_suffix(name) ? "restored_as_dropped"
                                                                     : "restored");
}

bool is_read_failure(const OperationResult& result) {
  return result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kAborted);
}

// Whether `new_plan` has the account `name` of `old_plan`, without one of its packs or segments.
bool has_replaced_extent(const archive::RestorePlan& old_plan, const archive::RestorePlan& new_plan,
                         const std::string& name) {
  const auto old_entry = old_plan.accounts.find(name);
  const auto new_entry = new_plan.accounts.find(name);
  return old_entry != old_plan.accounts.end() && new_entry != new_plan.accounts.end() &&
         old_entry->second.id == new_entry->second.id &&
         !std::ranges::includes(new_entry->second.collect_extent_keys(),
                                old_entry->second.collect_extent_keys());
}

Result<WallTime> parse_target_time(const ServerParts& server, const Request& request) {
  const auto text = find_text(request.get_parameters(), "to_time");
  if (!text) {
    return WallTime::max();
  }
  TDB_ASSIGN(const WallTime time, parse_time(*text));
  if (time > server.runtime.get_wall_time()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "cannot restore to time={}: it is in the future; check the UTC offset",
                      format_time(time));
  }
  return time;
}

Result<std::unique_ptr<archive::Repository>> open_source_archive(const ServerParts& server,
                                                                 const Request& request) {
  archive::ObjectStoreOptions options = server.archive_options->store;
  options.url = get_text(request.get_parameters(), "url");
  return archive::Repository::open(server.runtime, server.file_system, options,
                                   server.archive_options->encryption_key_file);
}

// The attachment has some accounts' lines of the output of plan_archive_restore().
Result<archive::RestorePlan> read_attached_plan(Request& request, archive::Repository& repository) {
  std::string attachment;
  for (bool has_ended = false; !has_ended;) {
    TDB_ASSIGN(const std::string part, request.read_attachment_part());
    attachment += part;
    has_ended = part.empty();
  }
  archive::RestorePlan plan;
  for (const auto line : absl::StrSplit(attachment, '\n', absl::SkipEmpty())) {
    TDB_ASSIGN(const json::object entry, parse_object(std::string(line)));
    TDB_TRY(archive::decode_plan_entry(repository, get_text(entry, "name"), get_text(entry, "plan"),
                                       plan));
    yield_if_due();
  }
  return plan;
}

// Describes the accounts that `plan` omits although they may have existed at its time.
Result<std::vector<std::string>> list_plan_problems(const ServerParts& server,
                                                    const Request& request,
                                                    archive::Repository& repository,
                                                    const archive::RestorePlan& plan) {
  std::vector<std::string> problems;
  TDB_ASSIGN(const auto discarded, list_discarded_restores(server, repository, plan));
  std::ranges::transform(plan.errors, std::back_inserter(problems), &Error::message);
  std::ranges::transform(discarded, std::back_inserter(problems), &Error::message);
  std::vector<Result<void>> checks(plan.later_accounts.size());
  run_in_parallel(server.runtime, checks.size(), kCheckConcurrency, [&](std::size_t index) {
    checks[index] =
        check_original_is_archived(server, request, repository, plan, plan.later_accounts[index]);
  });
  for (std::size_t index = 0; index < checks.size(); ++index) {
    if (!checks[index].ok()) {
      problems.push_back(fmt::format("account={}: {}", plan.later_accounts[index].name,
                                     checks[index].error().message));
    }
  }
  return problems;
}

}  // namespace

OperationResult get_archive_status(const ServerParts& server, Request& /*request*/) {
  if (server.archiver == nullptr) {
    return Error{ErrorCode::kFailedPrecondition, "archive.url is not set"};
  }
  server.archiver->review_erasures();
  const archive::ArchiveStatus status = server.archiver->get_status();
  json::array accounts;
  json::array problems;
  if (!status.problem.empty()) {
    problems.emplace_back(fmt::format("server={}: {}", server.name, status.problem));
  }
  for (const auto& [name, lag, problem] : status.accounts) {
    accounts.push_back({{"name", name}, {"server", server.name}, {"lag_seconds", to_seconds(lag)}});
    if (!problem.empty()) {
      problems.emplace_back(fmt::format("account={}: {}", name, problem));
    }
  }
  json::array erasures;
  for (const auto& [erasure, is_done] : status.erasures) {
    erasures.push_back({{"key", erasure.get_key()},
                        {"account_id", fmt::format("{:016x}", to_number(erasure.account))},
                        {"is_done", is_done}});
  }
  return json::object{{"accounts", std::move(accounts)},
                      {"problems", std::move(problems)},
                      {"erasures", std::move(erasures)},
                      {"cluster_id", server.archive->get_cluster_id()}};
}

OperationResult erase_archived_history(const ServerParts& server, Request& request) {
  if (server.archiver == nullptr) {
    return Error{ErrorCode::kFailedPrecondition, "archive.url is not set"};
  }
  const std::string name = get_text(request.get_parameters(), "account");
  TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server, name));
  const auto check_cancelled = [&]() -> Result<void> {
    TDB_TRY(get_owned_copy(server, name));
    return request.check_connected();
  };
  TDB_TRY(server.archiver->erase_history(copy.status.record.id, check_cancelled));
  TDB_TRY(erase_lost_accounts(server, *copy.account, check_cancelled));
  return json::object{{"erased_sequence", to_number(copy.account->get_progress().applied)}};
}

// Streams a JSON line for each problem and each account. The attachment has the accounts that could
// not be read, if any. Then only those are returned whose packs or segments have been replaced.
OperationResult plan_archive_restore(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const WallTime time, parse_target_time(server, request));
  TDB_ASSIGN(const auto repository, open_source_archive(server, request));
  TDB_ASSIGN(const archive::RestorePlan failed_plan, read_attached_plan(request, *repository));
  TDB_ASSIGN(const archive::RestorePlan plan, archive::plan_restore(*repository, time));
  if (!plan.accounts.empty()) {
    // The archive supplies the accounts that an emptied directory has lost.
    TDB_TRY(cluster::Registry(*server.directory)
                .initialize_directory(server.runtime.now() + kOperationTimeout));
  }
  std::string output;
  if (failed_plan.accounts.empty()) {
    TDB_ASSIGN(const auto problems, list_plan_problems(server, request, *repository, plan));
    for (const std::string& problem : problems) {
      output += json::serialize(json::object{{"problem", problem}}) + '\n';
    }
  }
  for (const auto& [name, account] : plan.accounts) {
    if (failed_plan.accounts.empty() || has_replaced_extent(failed_plan, plan, name)) {
      const json::object entry{{"name", name},
                               {"plan", archive::encode_plan_entry(*repository, plan, name)}};
      output += json::serialize(entry) + '\n';
    }
    if (output.size() >= kPlanOutputBytes) {
      TDB_TRY(request.write_output(std::exchange(output, {})));
    }
    yield_if_due();
  }
  TDB_TRY(request.write_output(output + '\n'));
  return json::object();
}

OperationResult restore_from_archive(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const WallTime time, parse_target_time(server, request));
  TDB_ASSIGN(const auto repository, open_source_archive(server, request));
  // The attachment is read first, or its sender would not receive the check's error.
  const Result<archive::RestorePlan> plan = read_attached_plan(request, *repository);
  TDB_TRY(archive::check_archive_access(*repository));
  TDB_TRY(plan);
  std::vector<std::string> names;
  names.reserve(plan->accounts.size());
  for (const auto& [name, source] : plan->accounts) {
    names.push_back(name);
  }
  std::vector<OperationResult> results(names.size(), json::object());
  run_in_parallel(server.runtime, names.size(), kRestoreConcurrency, [&](std::size_t index) {
    results[index] =
        restore_archived_account(server, request, *repository, names[index], *plan, time);
  });
  json::object accounts;  // By planned name. The row of a renamed account has its current one.
  for (std::size_t index = 0; index < names.size(); ++index) {
    accounts[names[index]] =
        results[index].ok() ? std::move(*results[index])
                            : json::object{{"error", results[index].error().message},
                                           {"is_read_failure", is_read_failure(results[index])}};
  }
  return json::object{{"accounts", std::move(accounts)}};
}

}  // namespace tenantdb::server
