#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/time.h"
#include "sql/catalog/table_engine.h"
#include "sql/executor/statement_context.h"
#include "sql/expression/factory.h"
#include "sql/functions/locale.h"

namespace tenantdb::sql {

class SessionContext;
struct VariableDefinition;

enum class IsolationLevel : std::uint8_t {
  kReadUncommitted,
  kReadCommitted,
  kRepeatableRead,
  kSerializable,
};

// A session's system variables, in the form in which statements use them.
struct SystemVariables {
  SqlMode sql_mode;
  TimeZone time_zone;
  TableEngine default_engine = TableEngine::kInnoDb;
  std::optional<TableEngine> temporary_engine;
  Charset client_charset = Charset::kUtf8mb4;
  const Collation* connection_collation = &get_default_collation(Charset::kUtf8mb4);
  const Collation* result_collation = connection_collation;  // Null for NULL.
  const Collation* server_collation = connection_collation;
  const Collation* database_collation = nullptr;  // Null unless assigned since the last USE.
  const Locale* time_locale = &get_default_locale();
  const Locale* message_locale = time_locale;  // Every locale has the English messages.
  IsolationLevel isolation = IsolationLevel::kRepeatableRead;
  bool is_read_only = false;
  bool is_autocommit = true;
  bool checks_foreign_keys = true;
  bool enforces_checks = true;
  bool quotes_all_identifiers = true;
  bool runs_triggers = true;
  bool records_notes = true;
  bool tracks_database = true;
  std::string tracked_variables =
      "autocommit,character_set_client,character_set_connection,character_set_results,time_zone";
  std::uint64_t auto_increment_increment = 1;
  std::uint64_t auto_increment_offset = 1;
  std::uint64_t select_limit = UINT64_MAX;
  std::uint64_t division_scale_increment = 4;
  std::uint64_t group_concat_max_length = 1 << 20;
  std::uint64_t max_recursive_iterations = 1000;
  std::uint64_t max_recursion_depth = 0;  // Of a procedure.
  std::uint64_t row_lock_timeout_seconds = 50;
  std::uint64_t table_lock_timeout_seconds = 86'400;
  std::uint64_t wait_timeout_seconds = 0;         // 0 selects the server's.
  std::uint64_t write_timeout_seconds = 0;        // 0 selects the server's.
  std::uint64_t interactive_timeout_seconds = 0;  // Likewise.
  Duration max_statement_time{};
  Duration fixed_time{};  // @@timestamp, since 1970; 0 selects the clock.

  // What was assigned, in order and as text. Assigning it again reproduces the members above.
  std::vector<std::pair<const VariableDefinition*, std::string>> assignments;
};

// Values pass through this interface as text; a boolean is "ON" or "OFF".
struct VariableDefinition {
  enum class Kind : std::uint8_t { kBoolean, kUnsigned, kSeconds, kString };
  enum class Access : std::uint8_t {
    kSession,
    kReadOnly,
    kDefaultOnly,  // Another value would select a feature that is not supported.
  };

  std::string_view name;
  Kind kind = Kind::kString;
  Access access = Access::kSession;
  // The initial value of a variable that has neither a member nor `read`.
  std::string_view initial_value;
  bool SystemVariables::*flag = nullptr;
  std::uint64_t SystemVariables::*number = nullptr;
  std::uint64_t minimum = 0;
  std::uint64_t maximum = UINT64_MAX;
  bool is_nullable = false;  // The empty text stands for NULL.
  std::string (*read)(const SystemVariables&, SessionContext&) = nullptr;
  void (*write)(SystemVariables&, std::string_view) = nullptr;
};

// mysqldump writes these two whenever its source keeps a binary log with GTIDs. SET ignores them.
inline bool is_replication_setting(std::string_view name) {
  return name == "gtid_purged" || name == "sql_log_bin";
}

// The rest throws SqlError.

std::span<const VariableDefinition> list_variable_definitions();
// `name` is in lower case.
const VariableDefinition& get_variable_definition(std::string_view name);

std::optional<std::string> read_variable(SessionContext& context,
                                         const VariableDefinition& definition,
                                         const SystemVariables& variables);
// The global value is the account's default.
std::optional<std::string> read_variable(SessionContext& context,
                                         const VariableDefinition& definition,
                                         ast::VariableScope scope);
TypedValue to_typed_value(const VariableDefinition& definition,
                          const std::optional<std::string>& text, Arena& arena);
// Checks the type, and clamps a number to the variable's range with a warning.
std::string to_variable_text(SessionContext& context, const VariableDefinition& definition,
                             const TypedValue& value);
void assign_variable(SystemVariables& variables, const VariableDefinition& definition,
                     std::string text);

// Applies CHARACTER SET and COLLATE clauses, either of which may be empty.
const Collation& resolve_collation(std::string_view charset_name, std::string_view collation_name,
                                   const Collation& inherited);

}  // namespace tenantdb::sql
