#include "importer/import.h"

#include <algorithm>

#include "importer/destination/definitions.h"
#include "importer/source/account.h"
#include "importer/switchover.h"

namespace tenantdb::importer {
namespace {

Result<void> replace_logins(ImportTarget& target, Connection& destination,
                            const std::vector<Login>& logins) {
  std::vector<std::string>& created = target.get_record().created_logins;
  for (const std::string& name : std::exchange(created, {})) {
    if (std::ranges::count(logins, name, &Login::quoted_name) == 0) {
      TDB_TRY(destination.execute("DROP USER IF EXISTS " + name));
    }
  }
  std::ranges::transform(logins, std::back_inserter(created), &Login::quoted_name);
  TDB_TRY(target.store_record(Phase::kCopying));
  for (const Login& login : logins) {
    TDB_TRY(create_login(make_runner(destination), login));
  }
  return {};
}

class Import {
 public:
  Import(SourceChecker& checker, const ImportOptions& options, AccountAdmin& admin,
         ProgressListener& progress)
      : checker_(checker),
        options_(options),
        databases_(options.scope.databases),
        admin_(admin),
        progress_(progress),
        target_(admin, options.scope.name, options.tenantdb_authority_file),
        record_(target_.get_record()) {}

  Result<TransferReport> run_with_retries() {
    // An address that is wrong from the start is not retried.
    TDB_TRY(load_record());
    if (record_.revision == 0 || record_.phase == Phase::kCompleted) {
      TDB_TRY(Connection::open(options_.source, kSourceSettings));
    }
    if (const Result<void> result = retry_attempts([this] { return run_attempt(); }, round_count_,
                                                   options_.retry_timeout, progress_);
        !result) {
      return make_error(result.error().code, "{}. {}", result.error().message, describe_service());
    }
    if (options_.allows_rollback && record_.phase == Phase::kCompleted &&
        record_.rollback.start_position.empty()) {
      warnings_.emplace_back("the account has switched without --reverse-replication");
    }
    return make_report();
  }

  Result<TransferReport> cancel() {
    TDB_TRY(connect_to_source());
    const bool has_record = record_.revision != 0;
    const bool may_have_served =
        record_.phase >= Phase::kSwitched && record_.phase != Phase::kCancelled;
    if ((!has_record || may_have_served) && !options_.accepts_data_loss) {
      return make_error(
          ErrorCode::kFailedPrecondition,
          "account={} has no import that is before its switch, so the source may lack "
          "later writes; confirm with --accept-data-loss",
          options_.scope.name);
    }
    // A fence that this import has not made may belong to another import of the same databases.
    if (record_.phase < Phase::kSwitched) {
      record_.switch_position.clear();
    }
    if (record_.phase == Phase::kCopying) {
      record_.fenced_logins.clear();
    }
    if (has_record) {
      TDB_TRY(target_.store_record(Phase::kCancelled));
      TDB_TRY(admin_.call_owner("account/suspend", {}));
    } else {
      record_.phase = Phase::kCancelled;
      warnings_.emplace_back(
          "without the import's record, logins stay locked and events disabled at the source");
    }
    if (!std::exchange(record_.switch_position, {}).empty() || !has_record) {
      TDB_TRY(unseal_databases(control_, databases_));
      TDB_TRY(change_events(control_, record_.event_enabling_statements));
    }
    TDB_TRY(set_logins_locked(control_, std::exchange(record_.fenced_logins, {}), false));
    TDB_TRY(has_record ? target_.store_record(Phase::kCancelled) : Result<void>());
    return make_report();
  }

 private:
  TransferReport make_report() const { return {record_, totals_, warnings_}; }

  std::string_view describe_service() const {
    switch (record_.phase) {
      case Phase::kCopying:
        return "The source is unchanged.";
      case Phase::kFencing:
      case Phase::kSwitched:
        return "The account may be without service until this command is repeated.";
      case Phase::kCancelled:
        return "The destination is suspended.";
      default:
        return "The account is served by tenantdb.";
    }
  }

  Result<void> load_record() {
    TDB_TRY(target_.load_record());
    if (record_.outgoing.phase != ExportPhase::kNone) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "account={} has an export or a rollback; to import it again, complete that "
                        "and drop the account",
                        options_.scope.name);
    }
    if (record_.revision != 0 && record_.databases != databases_) {
      return make_error(ErrorCode::kAlreadyExists,
                        "account={} has an import of other databases: {}", options_.scope.name,
                        fmt::join(record_.databases, " "));
    }
    return {};
  }

  // Excludes other imports of the same databases, and then loads the record.
  Result<void> connect_to_source() {
    control_ = {};
    TDB_ASSIGN(control_, Connection::open(options_.source, kSourceSettings));
    TDB_ASSIGN(const std::string identity, claim_databases(control_, databases_));
    TDB_TRY(load_record());
    if (record_.revision != 0 && record_.source_identity != identity) {
      return make_error(ErrorCode::kAlreadyExists,
                        "account={} has an import from another server: expected={} actual={}",
                        options_.scope.name, record_.source_identity, identity);
    }
    record_.source_identity = identity;
    record_.databases = databases_;
    return {};
  }

  // Follows the table at `Phase`. Restoring service on one side comes before all else.
  Result<void> run_attempt() {
    TDB_TRY(load_record());
    if (record_.phase == Phase::kSealing) {
      switch_command_.start_process();
    }
    if (record_.phase != Phase::kSwitched) {
      TDB_TRY(connect_to_source());
    }
    switch (record_.phase) {
      case Phase::kFencing:
        // The new revision voids a commit of kSwitched that is still in flight.
        TDB_TRY(target_.store_record(Phase::kFencing));
        TDB_TRY(set_logins_locked(control_, record_.fenced_logins, false));
        TDB_TRY(target_.store_record(Phase::kCopying));
        return copy_and_switch();
      case Phase::kCopying:
        return copy_and_switch();
      case Phase::kSwitched: {
        progress_.begin_phase("opening", 0);
        TDB_ASSIGN(ConnectionPool destination, target_.take_over_account(1));
        TDB_TRY(open_destination(target_, destination.front()));
        return run_attempt();
      }
      case Phase::kSealing:
        return seal_source(nullptr);
      case Phase::kCompleted: {
        TDB_ASSIGN(const bool is_sealed, are_databases_sealed(control_, databases_));
        if (is_sealed) {
          return {};
        }
        TDB_TRY(target_.store_record(Phase::kSealing));
        return seal_source(nullptr);
      }
      case Phase::kCancelled:
        break;
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "the import of account={} was cancelled; drop the account to start again",
                      options_.scope.name);
  }

  Result<void> check_account() {
    progress_.begin_phase("checking", 0);
    TDB_ASSIGN(Findings all, checker_.check_server(control_));
    TDB_ASSIGN(const GrantTables grants, GrantTables::read(control_));
    TDB_ASSIGN(const AccountCheck check,
               checker_.check_account(control_, grants, options_.scope, &admin_));
    const Findings& own = check.findings;
    all.blockers.insert(all.blockers.end(), own.blockers.begin(), own.blockers.end());
    all.warnings.insert(all.warnings.end(), own.warnings.begin(), own.warnings.end());
    warnings_ = all.warnings;
    return all.require_no_blockers();
  }

  Result<void> copy_and_switch() {
    TDB_TRY(check_account());
    if (record_.revision == 0) {
      TDB_TRY(target_.prepare_account(options_.scope.login_namespace));
    }
    ImportContext context{options_.source, databases_, progress_};
    TDB_ASSIGN(context.destination, target_.take_over_account(options_.connection_count));
    TDB_ASSIGN(context.source,
               open_pool(options_.source, kSourceSettings, options_.connection_count));
    TDB_ASSIGN(context.state, CopyState::load(context.destination.front(), kStateDatabase));
    while (round_count_ < kMaxRoundCount) {
      ++round_count_;
      TableLock lock(databases_);
      TDB_ASSIGN(const bool is_done, run_round(context, lock));
      if (is_done) {
        return options_.stops_before_switch ? Result<void>() : seal_source(&lock);
      }
    }
    return make_round_limit_error();
  }

  // Returns false if a change at the source calls for another round. After a switch, `lock` is
  // sealing the source.
  Result<bool> run_round(ImportContext& context, TableLock& lock) {
    Connection& destination = context.destination.front();
    progress_.begin_phase("defining", 0);
    TDB_ASSIGN(const BinlogPosition schema_position, read_snapshot_position(control_));
    TDB_ASSIGN(const GrantTables grants, GrantTables::read(control_));
    TDB_ASSIGN(const SourceAccount account,
               read_account(control_, grants, options_.scope, options_.max_locked_bytes));
    TDB_TRY(account.findings.require_no_blockers());
    TDB_TRY(replace_logins(target_, destination, account.logins.other_logins));
    Round round(context, account.schema, schema_position);
    TDB_TRY(round.copy_and_compare(totals_));
    if (Result<bool> is_complete = round.catch_up(); !is_complete || !*is_complete) {
      return is_complete;
    }
    TDB_TRY(destination.execute(checker_.get_defaults_statement()));  // Events need the time zone.
    TDB_TRY(round.create_objects(account.objects));
    return options_.stops_before_switch
               ? true
               : Switchover({context, round, target_, control_, options_, account}).run(lock);
  }

  Result<void> seal_source(TableLock* lock) {
    progress_.begin_phase("sealing", 0);
    switch_command_.start_process();
    TDB_TRY(change_events(control_, record_.event_disabling_statements));
    TDB_TRY(lock != nullptr ? lock->check_sealing() : seal_without_lock());
    TDB_TRY(switch_command_.wait_for_exit());
    return target_.store_record(Phase::kCompleted);
  }

  Result<void> seal_without_lock() {
    TDB_TRY(set_logins_locked(control_, record_.fenced_logins, true));
    TDB_TRY(seal_databases(control_, databases_));
    Result<void> checked = check_for_late_writes();
    if (checked || is_transient(checked.error())) {
      return checked;
    }
    if (!options_.accepts_data_loss) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "{}; transfer what is needed, and then repeat with --accept-data-loss",
                        checked.error().message);
    }
    warnings_.push_back(checked.error().message);
    return {};
  }

  // If the table lock ended before the seal was complete, an administrator's login can have
  // written.
  Result<void> check_for_late_writes() {
    TDB_ASSIGN(const BinlogPosition start, BinlogPosition::parse(record_.switch_position));
    const auto writes = find_late_writes(options_.source, control_, databases_, start);
    if (!writes) {
      return make_error(writes.error().code, "cannot check the source for late writes: {}",
                        writes.error().message);
    }
    if (writes->empty()) {
      return {};
    }
    return make_error(
        ErrorCode::kFailedPrecondition,
        "the source took writes after the switch at binlog position={}, which tenantdb "
        "lacks: {}",
        record_.switch_position, fmt::join(*writes, ", "));
  }

  SourceChecker& checker_;
  const ImportOptions& options_;
  const std::vector<std::string>& databases_;
  AccountAdmin& admin_;
  ProgressListener& progress_;
  ImportTarget target_;
  ImportRecord& record_;
  Connection control_;
  SwitchCommand switch_command_{options_.switch_command, options_.scope.name};
  int round_count_ = 0;
  CopyTotals totals_;
  std::vector<std::string> warnings_;
};

}  // namespace

Result<TransferReport> run_import(SourceChecker& checker, const ImportOptions& options,
                                  AccountAdmin& admin, ProgressListener& progress) {
  return Import(checker, options, admin, progress).run_with_retries();
}

Result<TransferReport> cancel_import(SourceChecker& checker, const ImportOptions& options,
                                     AccountAdmin& admin, ProgressListener& progress) {
  return Import(checker, options, admin, progress).cancel();
}

}  // namespace tenantdb::importer
