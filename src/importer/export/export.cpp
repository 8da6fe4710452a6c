#include "importer/export/export.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "importer/destination/definitions.h"
#include "importer/export/definitions.h"
#include "importer/export/logins.h"
#include "importer/row_text.h"
#include "importer/signal_shield.h"
#include "importer/source/server_check.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using Clock = std::chrono::steady_clock;

// A destination that needs longer under the fence loses its connections, and tenantdb serves again.
constexpr Duration kFenceTimeout = 2s;
// The destination stores what the source has, whatever its checks and defaults would say. Its own
// binlog would otherwise repeat a BINLOG statement's whole text for each of its events.
constexpr std::string_view kWriterSettings =
    "SET check_constraint_checks = 0, innodb_strict_mode = 0, explicit_defaults_for_timestamp = 1, "
    "binlog_annotate_row_events = 0";

class Export {
 public:
  Export(const ExportOptions& options, AccountAdmin& admin, ProgressListener& progress)
      : options_(options),
        progress_(progress),
        target_(admin, options.account_name, options.tenantdb_authority_file),
        record_(target_.get_record()),
        outgoing_(record_.outgoing) {}

  Result<TransferReport> run_with_retries() {
    TDB_TRY(load_record());
    // An address that is wrong from the start is not retried.
    TDB_TRY(outgoing_.phase == ExportPhase::kNone ? connect_to_destination() : Result<void>());
    if (const Result<void> result = retry_attempts([this] { return run_attempt(); }, round_count_,
                                                   options_.retry_timeout, progress_);
        !result) {
      return make_error(result.error().code, "{}. {}", result.error().message, describe_service());
    }
    return TransferReport{record_, totals_, warnings_};
  }

  Result<TransferReport> cancel() {
    TDB_TRY(load_record());
    TDB_TRY(connect_and_end_fence());
    if (outgoing_.phase != ExportPhase::kCopying) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "account={} has no export or rollback that is before its switch",
                        options_.account_name);
    }
    if (outgoing_.is_rollback) {
      TDB_TRY(seal_databases(control_, list_owned_databases()));
      record_.rollback.owned = outgoing_.owned;
    } else {
      TDB_TRY(drop_databases_except({}));
      TDB_ASSIGN(const auto logins, list_server_logins(control_, outgoing_.owned.logins));
      for (const std::string& login : logins) {
        TDB_TRY(control_.execute("DROP USER " + login));
      }
      TDB_TRY(drop_state());
    }
    TDB_TRY(target_.end_export(ExportPhase::kNone));
    return TransferReport{record_};
  }

 private:
  std::string_view describe_service() const {
    return !may_be_fenced_ ? "The account is served by tenantdb."
           : has_opened_destination_
               ? "The account is served by the destination."
               : "The account may be without service until this command is repeated.";
  }

  std::vector<std::string> list_owned_databases() const {
    return {outgoing_.owned.databases.begin(), outgoing_.owned.databases.end()};
  }

  Result<void> load_record() {
    TDB_TRY(target_.load_record());
    may_be_fenced_ = outgoing_.phase >= ExportPhase::kFenced;
    const auto refuse = [this](std::string_view reason) {
      return make_error(ErrorCode::kFailedPrecondition, "account={} {}", options_.account_name,
                        reason);
    };
    if (!target_.has_account()) {
      return refuse("does not exist");
    }
    if (record_.revision != 0 && record_.phase != Phase::kCompleted) {
      return refuse("has an import that is not complete; repeat that command first");
    }
    if (options_.is_rollback && record_.rollback.start_position.empty()) {
      return refuse("was not imported with --reverse-replication; use `export`");
    }
    if (outgoing_.phase != ExportPhase::kNone && outgoing_.is_rollback != options_.is_rollback) {
      return refuse(outgoing_.is_rollback ? "has a rollback; repeat or cancel that"
                                          : "has an export; repeat or cancel that");
    }
    if (outgoing_.phase == ExportPhase::kNone) {
      outgoing_.is_rollback = options_.is_rollback;
      outgoing_.owned = options_.is_rollback ? record_.rollback.owned : OwnedNames();
      outgoing_.destination_identity = options_.is_rollback ? record_.source_identity : "";
    }
    return {};
  }

  Endpoint make_destination_endpoint() const {
    Endpoint endpoint = options_.destination;
    const RollbackRecord& rollback = record_.rollback;
    if (options_.is_rollback && endpoint.host.empty()) {
      endpoint.host = rollback.host;
      endpoint.port = rollback.port;
      endpoint.user = rollback.user;
    }
    if (options_.is_rollback && !options_.has_tls_mode) {
      endpoint.tls_mode = rollback.tls_mode;
      endpoint.authority_file = rollback.authority_file;
    }
    return endpoint;
  }

  // Excludes other commands for the same account, and then loads the record.
  Result<void> connect_to_destination() {
    control_ = {};
    const Endpoint endpoint = make_destination_endpoint();
    if (endpoint.tls_mode == TlsMode::kRequired) {
      TDB_TRY(Connection::check_tls_support(endpoint));
    }
    TDB_ASSIGN(control_, Connection::open(endpoint, kSourceSettings));
    TDB_TRY(check_export_destination(control_));
    std::vector<std::string> claimed_names = list_owned_databases();
    claimed_names.push_back(fmt::format("{}{}", kExportStatePrefix, options_.account_name));
    TDB_ASSIGN(const std::string identity, claim_databases(control_, claimed_names));
    TDB_TRY(load_record());
    if (!outgoing_.destination_identity.empty() && outgoing_.destination_identity != identity) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "account={} has its copy on another server: expected={} actual={}",
                        options_.account_name, outgoing_.destination_identity, identity);
    }
    outgoing_.destination_identity = identity;
    return {};
  }

  // Restoring service comes before all else, and does not depend on the destination.
  Result<void> connect_and_end_fence() {
    Result<void> connected = connect_to_destination();
    if (outgoing_.phase == ExportPhase::kFenced &&
        !connected.has_error(ErrorCode::kAlreadyExists)) {
      TDB_TRY(end_fence());
    }
    return connected;
  }

  Result<void> end_fence() {
    TDB_TRY(target_.store_export_phase(ExportPhase::kCopying));
    may_be_fenced_ = false;
    return {};
  }

  // Follows the table at `ExportPhase`.
  Result<void> run_attempt() {
    TDB_TRY(load_record());
    if (outgoing_.phase == ExportPhase::kCompleted) {
      return {};
    }
    TDB_TRY(connect_and_end_fence());
    if (outgoing_.phase >= ExportPhase::kSwitched) {
      return open_destination();
    }
    if (outgoing_.is_rollback) {
      TDB_TRY(wait_for_sealing(control_, record_.databases));
    }
    ImportContext context{.progress = progress_};
    TDB_ASSIGN(context.source_endpoint, target_.begin_export());
    TDB_TRY(connect_to_source(context));
    TDB_ASSIGN(context.destination, open_pool(make_destination_endpoint(),
                                              fmt::format("{}; {}; {}", kSourceSettings,
                                                          kWriterSettings, kDestinationSettings),
                                              options_.connection_count));
    while (round_count_ < kMaxRoundCount) {
      ++round_count_;
      TDB_ASSIGN(const bool is_done, run_round(context));
      if (is_done) {
        return {};
      }
    }
    return make_round_limit_error();
  }

  Result<void> connect_to_source(ImportContext& context) const {
    ConnectionPool& pool = context.source = ConnectionPool(options_.connection_count);
    return run_on_workers(
        pool.size(), pool.size(), [&](std::size_t, std::size_t index) -> Result<void> {
          TDB_ASSIGN(pool[index], Connection::open(context.source_endpoint, kReaderSettings));
          return {};
        });
  }

  // Returns false if a change at the source calls for another round.
  Result<bool> run_round(ImportContext& context) {
    progress_.begin_phase("defining", 0);
    TDB_ASSIGN(const BinlogPosition schema_position, read_end_position(context.source.front()));
    TDB_TRY(target_.store_export_phase(ExportPhase::kCopying));  // It returns the logins.
    const std::vector<sql::Login> logins = target_.get_logins();
    TDB_ASSIGN(const ExportedAccount account,
               read_exported_account(context.source.front(), control_, logins, outgoing_.owned));
    warnings_ = account.findings.warnings;
    TDB_TRY(account.findings.require_no_blockers("exported"));
    context.databases = account.databases;
    TDB_TRY(claim_names(account, schema_position));
    TDB_TRY(replace_logins(logins, account));
    TDB_TRY(load_state(context, account.schema));

    const bool keeps_seal = outgoing_.is_rollback && options_.stops_before_switch;
    Round round(context, account.schema, schema_position);
    TDB_TRY(round.copy_and_compare(totals_, keeps_seal));
    if (Result<bool> is_complete = round.catch_up(); !is_complete || !*is_complete) {
      return is_complete;
    }
    TDB_TRY(round.create_objects(account.objects));
    if (options_.stops_before_switch) {
      TDB_TRY(keeps_seal ? seal_databases(control_, account.databases) : Result<void>());
      return true;
    }
    // This leaves few counters and few log writes for the pause.
    TDB_TRY(round.copy_counters(nullptr));
    TDB_TRY(sync_destination(context));
    if (Result<bool> is_complete = round.catch_up(); !is_complete || !*is_complete) {
      return is_complete;
    }
    return switch_sides(context, round, account, logins);
  }

  Result<void> claim_names(const ExportedAccount& account, const BinlogPosition& position) {
    TDB_TRY(claim_databases(control_, account.databases));
    TDB_TRY(drop_databases_except(account.databases));
    outgoing_.owned.databases = {account.databases.begin(), account.databases.end()};
    outgoing_.owned.logins.insert(account.login_names.begin(), account.login_names.end());
    // Unlike its name, an account's domain is not reused.
    outgoing_.state_database =
        fmt::format("{}{}", kExportStatePrefix,
                    sql::BinlogPosition::parse_file_name(position.file).value().source.domain_id);
    return target_.store_export_phase(ExportPhase::kCopying);
  }

  Result<void> drop_databases_except(std::span<const std::string> kept_names) {
    for (const std::string& name : outgoing_.owned.databases) {
      if (std::ranges::count(kept_names, name) == 0) {
        TDB_TRY(
            control_.execute("SET STATEMENT foreign_key_checks = 0 FOR DROP DATABASE IF EXISTS " +
                             sql::quote_identifier(name)));
      }
    }
    return {};
  }

  Result<void> drop_state() {
    return outgoing_.state_database.empty()
               ? Result<void>()
               : control_.execute("DROP DATABASE IF EXISTS " + outgoing_.state_database);
  }

  GrantScope make_grant_scope(const ExportedAccount& account) const {
    static const std::set<std::string> kNoPatterns;
    return {account.databases,
            outgoing_.is_rollback ? record_.rollback.grant_patterns : kNoPatterns};
  }

  // Every login of the account is locked afterwards, also one that tenantdb no longer has.
  Result<void> replace_logins(std::vector<sql::Login> logins, const ExportedAccount& account) {
    TDB_ASSIGN(const auto existing_logins, list_server_logins(control_, outgoing_.owned.logins));
    TDB_TRY(set_logins_locked(control_, existing_logins, true));
    for (const std::string& name : account.login_names) {
      TDB_TRY(revoke_database_grants(control_, name));
    }
    TDB_TRY(add_main_login_hosts(control_, logins));
    outgoing_.unlocked_logins.clear();
    for (const Login& login : translate_logins(logins, make_grant_scope(account))) {
      TDB_TRY(control_.execute(login.definition));
      if (!login.is_locked) {
        outgoing_.unlocked_logins.push_back(login.quoted_name);
      }
    }
    return close_sessions(control_, outgoing_.owned.logins, SessionSelection::kAll);
  }

  // A rollback starts with the old server's tables as copies from the import's switch. DDL since
  // then is in the binlog, and the comparison finds any other difference.
  Result<void> load_state(ImportContext& context, const Schema& schema) {
    Connection& destination = context.destination.front();
    if (context.state.get_applied_position().file.empty()) {
      TDB_ASSIGN(context.state, CopyState::load(destination, outgoing_.state_database));
    }
    TDB_ASSIGN(const auto existing_names, list_tables(destination, context.databases));
    const std::set<ObjectName> existing(existing_names.begin(), existing_names.end());
    if (outgoing_.is_rollback && context.state.get_applied_position().file.empty()) {
      TDB_ASSIGN(const auto start, BinlogPosition::parse(record_.rollback.start_position));
      CopiedTables tables;
      for (const auto& [name, table] : schema.tables) {
        tables[name] = {table.definition_hash, start, {{kLowestKey, start}}};
      }
      TDB_TRY(destination.execute("BEGIN"));
      TDB_TRY(tables.empty() ? Result<void>() : context.state.add_tables(destination, tables));
      TDB_TRY(context.state.commit_position(destination, start));
    }
    return context.state.remove_tables(
        destination, schema, [&](const Table& table) { return !existing.contains(table.name); });
  }

  // The destination's own commits need not be durable.
  static Result<void> sync_destination(ImportContext& context) {
    return context.destination.front().execute("FLUSH NO_WRITE_TO_BINLOG ENGINE LOGS");
  }

  Result<bool> switch_sides(ImportContext& context, Round& round, const ExportedAccount& account,
                            std::span<const sql::Login> logins) {
    progress_.begin_phase("switching", 0);
    outgoing_.event_enabling_statements.clear();
    for (const StoredObject& event : account.objects) {
      if (event.is_enabled_event) {
        outgoing_.event_enabling_statements.push_back(
            format_event_change(event.destination_definer, event, "ENABLE"));
      }
    }
    const SignalShield shield;
    pause_start_ = Clock::now();
    may_be_fenced_ = true;
    TDB_TRY(target_.fence_account());
    Result<bool> is_complete = finish_copy(context, round, account);
    const GrantScope scope = make_grant_scope(account);
    if (is_complete && *is_complete &&
        translate_logins(logins, scope) != translate_logins(target_.get_logins(), scope)) {
      progress_.report_retry("the account's logins have changed at the source");
      is_complete = false;
    }
    if (!is_complete || !*is_complete) {
      TDB_TRY(end_fence());
      return is_complete;
    }
    // After a failure of this commit its outcome is unknown, so neither side may open.
    TDB_TRY(target_.store_export_phase(ExportPhase::kSwitched));
    TDB_TRY(open_destination());
    return true;
  }

  // Requires: the account is fenced. Returns whether the destination durably has all of it.
  Result<bool> finish_copy(ImportContext& context, Round& round, const ExportedAccount& account) {
    std::promise<void> completion;
    const auto watchdog = std::async(std::launch::async, [&, end = completion.get_future()] {
      if (end.wait_for(kFenceTimeout) == std::future_status::timeout) {
        std::ranges::for_each(context.destination, &Connection::interrupt);
      }
    });
    const absl::Cleanup stop_watchdog = [&completion] { completion.set_value(); };
    round.close_stream();
    TDB_TRY(connect_to_source(context));
    TDB_TRY(round.apply_whole_binlog());
    TDB_ASSIGN(const auto databases, list_account_databases(context.source.front()));
    if (!round.is_complete() || databases != account.databases) {
      return false;
    }
    TDB_TRY(round.copy_counters(nullptr));
    TDB_TRY(sync_destination(context));
    return true;
  }

  Result<void> open_destination() {
    progress_.begin_phase("opening", 0);
    TDB_TRY(set_logins_locked(control_, outgoing_.unlocked_logins, false));
    has_opened_destination_ = true;
    if (pause_start_) {
      outgoing_.write_pause_ms = to_milliseconds(Clock::now() - *pause_start_);
    }
    switch_command_.start_process();
    TDB_TRY(change_events(control_, outgoing_.event_enabling_statements));
    TDB_TRY(drop_state());
    TDB_TRY(switch_command_.wait_for_exit());
    return target_.end_export(ExportPhase::kCompleted);
  }

  const ExportOptions& options_;
  ProgressListener& progress_;
  ImportTarget target_;
  ImportRecord& record_;
  ExportRecord& outgoing_;
  // At the destination. It holds the named locks, so only it may change logins.
  Connection control_;
  SwitchCommand switch_command_{options_.switch_command, options_.account_name};
  std::optional<TimePoint> pause_start_;
  bool may_be_fenced_ = false;
  bool has_opened_destination_ = false;
  int round_count_ = 0;
  CopyTotals totals_;
  std::vector<std::string> warnings_;
};

}  // namespace

Result<TransferReport> run_export(const ExportOptions& options, AccountAdmin& admin,
                                  ProgressListener& progress) {
  return Export(options, admin, progress).run_with_retries();
}

Result<TransferReport> cancel_export(const ExportOptions& options, AccountAdmin& admin,
                                     ProgressListener& progress) {
  return Export(options, admin, progress).cancel();
}

}  // namespace tenantdb::importer
