#include "importer/import.h"

#include <cstdlib>
#include <future>
#include <thread>

#include "base/hash.h"
#include "importer/check.h"
#include "importer/source/account.h"
#include "importer/switchover.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kMaxRoundCount = 8;
constexpr Duration kRetryInterval = 100ms;

// Whether a lost connection, a failover or concurrent DDL can have caused `error`.
bool is_transient(const Error& error) {
  switch (error.code) {
    case ErrorCode::kUnavailable:
    case ErrorCode::kTimeout:
    case ErrorCode::kNotOwner:
    case ErrorCode::kCancelled:
    case ErrorCode::kOutcomeUnknown:
    case ErrorCode::kAborted:
    case ErrorCode::kLockTimeout:
    case ErrorCode::kNotFound:
      return true;
    default:
      return false;
  }
}

class Import {
 public:
  Import(Runtime& runtime, const ImportOptions& options, AccountAdmin& admin,
         ProgressListener& progress)
      : runtime_(runtime),
        options_(options),
        databases_(options.scope.databases),
        admin_(admin),
        progress_(progress),
        target_(admin, options.scope.name, options.destination_authority_file),
        record_(target_.get_record()) {}

  Result<ImportReport> run_with_retries() {
    // An address that is wrong from the start is not retried.
    TDB_TRY(load_record());
    if (record_.revision == 0 || record_.phase == Phase::kCompleted) {
      TDB_TRY(Connection::open(options_.source, kSourceSettings));
    }
    std::string last_message;
    int last_round_count = -1;
    for (TimePoint deadline;; std::this_thread::sleep_for(kRetryInterval)) {
      const Result<void> result = run_attempt();
      if (result) {
        return make_report();
      }
      if (std::exchange(last_round_count, round_count_) != round_count_) {
        deadline = Clock::now() + options_.retry_timeout;
      }
      const Error& error = result.error();
      if (!is_transient(error) || Clock::now() >= deadline) {
        return make_error(error.code, "{}. {}", error.message, describe_service());
      }
      if (std::exchange(last_message, error.message) != error.message) {
        progress_.report_retry(error.message);
      }
    }
  }

  Result<ImportReport> cancel() {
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
      record_.event_enabling_statements.clear();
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
    }
    TDB_TRY(change_events(control_, std::exchange(record_.event_enabling_statements, {})));
    TDB_TRY(set_logins_locked(control_, std::exchange(record_.fenced_logins, {}), false));
    if (has_record) {
      TDB_TRY(target_.store_record(Phase::kCancelled));
      TDB_TRY(report_unrecorded_seal());
    }
    return make_report();
  }

 private:
  // The seal is that of another import, or a restore has reverted the record to before the switch.
  Result<void> report_unrecorded_seal() {
    TDB_ASSIGN(const bool is_sealed, has_fence(control_, databases_, {}));
    if (is_sealed) {
      warnings_.emplace_back(
          "the source has a seal that this import's record lacks; unless another import of these "
          "databases has made it, drop the account and repeat with --accept-data-loss");
    }
    return {};
  }

  ImportReport make_report() const { return {record_, totals_, warnings_}; }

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
    if (record_.revision != 0 && record_.databases != databases_) {
      return make_error(ErrorCode::kAlreadyExists,
                        "account={} has an import of other databases: {}", options_.scope.name,
                        fmt::join(record_.databases, " "));
    }
    return {};
  }

  std::string format_source_address() const {
    return fmt::format("{}:{}", options_.source.host, options_.source.port);
  }

  // Excludes other imports of the same databases, and then loads the record.
  Result<void> connect_to_source() {
    control_ = {};
    TDB_ASSIGN(control_, Connection::open(options_.source, kSourceSettings));
    for (const std::string& database : databases_) {
      const std::string name = fmt::format("'tenantdb_import_{:016x}'", compute_hash64(database));
      TDB_ASSIGN(const Row lock, control_.query_row(fmt::format(
                                     "SELECT GET_LOCK({0}, 2), IS_USED_LOCK({0})", name)));
      if (lock[0] != "1") {
        return make_error(ErrorCode::kAlreadyExists,
                          "another import of database={} is running; if its machine is gone, run "
                          "KILL {} at the source",
                          database, lock[1]);
      }
    }
    TDB_ASSIGN(const Row identity, control_.query_row("SELECT CONCAT(@@hostname, ':', @@datadir)"));
    TDB_TRY(load_record());
    is_other_source_ = record_.revision != 0 && record_.source_identity != identity[0];
    if (is_other_source_) {
      return make_error(ErrorCode::kAlreadyExists,
                        "account={} has an import from another server: expected={} actual={}",
                        options_.scope.name, record_.source_identity, identity[0]);
    }
    record_.source_identity = identity[0];
    record_.source_address = format_source_address();
    record_.databases = databases_;
    return {};
  }

  // Follows the table at `Phase`. Restoring service on one side comes before all else.
  Result<void> run_attempt() {
    TDB_TRY(load_record());
    if (record_.phase != Phase::kSwitched) {
      const Result<void> connected = connect_to_source();
      // The application need not wait for a source that is down or that a dead command has locked.
      if (!connected && !is_other_source_ && record_.phase == Phase::kSealing &&
          record_.source_address == format_source_address()) {
        start_switch_command();
      }
      TDB_TRY(connected);
    }
    switch (record_.phase) {
      case Phase::kFencing:
        // The new revision voids a commit of kSwitched that is still in flight.
        TDB_TRY(target_.store_record(Phase::kFencing));
        TDB_TRY(unfence_source(target_, control_));
        return copy_and_switch();
      case Phase::kCopying:
        return copy_and_switch();
      case Phase::kSwitched: {
        progress_.begin_phase("opening", 0);
        TDB_ASSIGN(ConnectionPool destination, target_.take_over_account(1));
        TDB_ASSIGN(const auto warnings, open_destination(target_, destination.front()));
        warnings_.insert(warnings_.end(), warnings.begin(), warnings.end());
        return run_attempt();
      }
      case Phase::kSealing:
        TDB_TRY(record_.fenced_logins.empty() ? Result<void>() : require_fence());
        return seal_source(nullptr);
      case Phase::kCompleted: {
        TDB_ASSIGN(const bool is_sealed, are_databases_sealed(control_, databases_));
        if (is_sealed) {
          return {};
        }
        TDB_TRY(require_fence());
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

  // Servers from one template have equal identities, but only one has been fenced by this import.
  Result<void> require_fence() {
    TDB_ASSIGN(const bool is_fenced, has_fence(control_, databases_, record_.fenced_logins));
    if (is_fenced || options_.accepts_data_loss) {
      return {};
    }
    return make_error(ErrorCode::kAlreadyExists,
                      "account={} has an import from another server: this one has neither its "
                      "locked logins nor its seal. Choose another account name or, if this is the "
                      "same server, seal it again with --accept-data-loss",
                      options_.scope.name);
  }

  Result<void> check_account() {
    TDB_ASSIGN(ServerCheck check, check_source(runtime_, options_, &admin_, progress_));
    const Findings& own = check.accounts.front().findings;
    Findings& all = check.findings;
    all.blockers.insert(all.blockers.end(), own.blockers.begin(), own.blockers.end());
    all.warnings.insert(all.warnings.end(), own.warnings.begin(), own.warnings.end());
    warnings_ = all.warnings;
    return all.require_no_blockers();
  }

  Result<void> copy_and_switch() {
    TDB_TRY(check_account());
    if (record_.revision == 0) {
      TDB_TRY(target_.prepare_account());
    }
    ImportContext context{options_.source, databases_, progress_};
    TDB_ASSIGN(context.destination, target_.take_over_account(options_.connection_count));
    TDB_ASSIGN(context.source,
               open_pool(options_.source, kSourceSettings, options_.connection_count));
    TDB_ASSIGN(context.state, CopyState::load(context.destination.front()));
    while (round_count_ < kMaxRoundCount) {
      ++round_count_;
      TableLock lock(databases_);
      TDB_ASSIGN(const bool is_done,
                 run_round(options_, context, target_, control_, lock, totals_));
      if (is_done) {
        return options_.stops_before_switch ? Result<void>() : seal_source(&lock);
      }
    }
    return make_error(ErrorCode::kFailedPrecondition,
                      "the copy was outdated or interrupted {} times, for the reasons above",
                      kMaxRoundCount);
  }

  // The command runs beside the sealing, and its output must not mix with the result.
  void start_switch_command() {
    if (!options_.switch_command.empty() && !switch_command_status_.valid()) {
      switch_command_status_ = std::async(std::launch::async, [this] {
        return std::system(("unset MYSQL_PWD; exec >&2; " + options_.switch_command).c_str());
      });
    }
  }

  Result<void> seal_source(TableLock* lock) {
    progress_.begin_phase("sealing", 0);
    start_switch_command();
    TDB_TRY(change_events(control_, record_.event_disabling_statements));
    TDB_TRY(lock != nullptr ? lock->check_sealing() : seal_without_lock());
    if (const int status = switch_command_status_.valid() ? switch_command_status_.get() : 0;
        status != 0) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the --on-switch command failed: exit_code={}", WEXITSTATUS(status));
    }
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
    const auto writes =
        find_late_writes(options_.source, control_, databases_, start, record_.switch_time);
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

  Runtime& runtime_;
  const ImportOptions& options_;
  const std::vector<std::string>& databases_;
  AccountAdmin& admin_;
  ProgressListener& progress_;
  ImportTarget target_;
  ImportRecord& record_;
  Connection control_;
  std::shared_future<int> switch_command_status_;
  bool is_other_source_ = false;
  int round_count_ = 0;
  CopyTotals totals_;
  std::vector<std::string> warnings_;
};

}  // namespace

Result<ImportReport> run_import(Runtime& runtime, const ImportOptions& options, AccountAdmin& admin,
                                ProgressListener& progress) {
  return Import(runtime, options, admin, progress).run_with_retries();
}

Result<ImportReport> cancel_import(Runtime& runtime, const ImportOptions& options,
                                   AccountAdmin& admin, ProgressListener& progress) {
  return Import(runtime, options, admin, progress).cancel();
}

}  // namespace tenantdb::importer
