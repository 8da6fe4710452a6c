#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/error.h"
#include "sql/recovery_machine.h"
#include "sql/session.h"
#include "sql/session/system_variables.h"

// The state of a session that outlives a statement, and its encoding for another server.
namespace tenantdb::sql {

namespace exported {
class Diagnostics;
class Progress;
class Settings;
class UserVariable;
}  // namespace exported

// The key for the name of a user variable, a prepared statement or a savepoint.
std::string fold_name(std::string_view name);

struct UserVariable {
  OwnedValue value;
  ExpressionType type;
};

// An entry of LOCK TABLES.
struct TableLock {
  QualifiedName table;
  // The name under which statements may use the table; empty for a table inside a locked view.
  std::string alias;
  bool is_write = false;
};

struct SessionSettings {
  std::string database;
  SystemVariables variables;
  // Both by fold_name().
  std::map<std::string, UserVariable, std::less<>> user_variables;
  std::map<std::string, PreparedStatement, std::less<>> prepared_statements;
  std::vector<TablePtr> temporary_tables;
  std::vector<TableLock> table_locks;
  std::map<std::uint64_t, std::string> call_blobs;  // See CallState.
};

// The result of ROW_COUNT().
struct AffectedRows {
  std::int64_t get_count() const { return returned_call_count.value_or(statement_count); }

  std::int64_t statement_count = 0;  // -1 after a result set or an error.
  // The total of a nested CALL that has just returned. It is separate, because the hash of a call's
  // state must equal that of release 0.4.0.
  std::optional<std::int64_t> returned_call_count;
};

struct RowCounts {
  std::uint64_t last_insert_id = 0;
  std::uint64_t found_rows = 0;
  AffectedRows affected_rows;
  // The sum over the statements of a CALL, with those of its functions but not of triggers.
  std::uint64_t call_affected_rows = 0;
};

// How long a CALL has run.
struct CallDuration {
  Duration total{};
  Duration account_limit_part{};  // What counts against the account's time limit.
};

struct SuspendedCall {
  std::string state;  // See CallState.
  CallDuration duration;
  bool has_committed = false;
  // If set, these replace the exported settings other than their blobs, which are much larger.
  std::optional<std::string> newer_settings;
  std::vector<std::uint64_t> initial_affected_rows;  // Of each activation.
  // What the session reports meanwhile, so that the blobs are not exported again. Not encoded.
  std::optional<std::uint64_t> settings_version;
  // Set if `state` holds blobs: the encoding without them, which a replay repeats. Not encoded.
  std::optional<std::string> canonical_state;
};

struct SessionProgress {
  RowCounts counts;
  // Of the last statement that used a table or raised a condition.
  Diagnostics diagnostics;
  RecoveryMachine recovery;
  std::optional<SuspendedCall> call;
  std::set<const VariableDefinition*> unreported_variables;  // See session_tracking.h.
};

void encode_settings(const SessionSettings& settings, exported::Settings& output);
void encode_settings_without_blobs(const SessionSettings& settings, exported::Settings& output);
// Replaces those that `output` has.
void encode_temporary_tables(std::span<const TablePtr> tables, exported::Settings& output);
void encode_authentication(const Authentication& authentication, exported::Settings& output);
void encode_progress(const SessionProgress& progress, exported::Progress& output);
void encode_diagnostics(const Diagnostics& diagnostics, exported::Diagnostics& output);
void encode_user_variable(const std::string& name, const UserVariable& variable,
                          exported::UserVariable& output);

// These throw SqlError if the input is malformed. `settings` must be those of a new session.
void decode_settings(const exported::Settings& input, SessionSettings& settings);
Authentication decode_authentication(const exported::Settings& input);
SessionProgress decode_progress(const exported::Progress& input);
Diagnostics decode_diagnostics(const exported::Diagnostics& input);
UserVariable decode_user_variable(const exported::UserVariable& input);

template <typename Message>
Message parse_exported(std::string_view bytes) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    throw_error(ErrorNumber::kWrongArguments, "Malformed session state: type={}",
                message.GetTypeName());
  }
  return message;
}

}  // namespace tenantdb::sql
