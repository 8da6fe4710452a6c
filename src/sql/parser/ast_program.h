#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/error.h"
#include "sql/parser/ast_ddl.h"
#include "sql/program_attributes.h"

// Stored programs. The parser translates a body into a flat list of instructions, so that the
// position of a running program is one number, which can move to another server.
namespace tenantdb::sql::ast {

struct VariableDeclaration {
  enum class Role : std::uint8_t { kLocal, kIn, kOut, kInOut, kNewColumn, kOldColumn, kMarker };

  Role role = Role::kLocal;
  std::string_view name;
  DataType type;
  const Column* anchor = nullptr;  // TYPE OF table.column replaces `type`.
  bool is_assigned = false;        // It is set only for kNewColumn.
  bool is_read = false;            // It is set only in a trigger.
};

// In the order of DiagnosticsItem.
inline constexpr auto kDiagnosticsItemKeywords = std::to_array<std::string_view>(
    {"RETURNED_SQLSTATE", "CLASS_ORIGIN", "SUBCLASS_ORIGIN", "CONSTRAINT_CATALOG",
     "CONSTRAINT_SCHEMA", "CONSTRAINT_NAME", "CATALOG_NAME", "SCHEMA_NAME", "TABLE_NAME",
     "COLUMN_NAME", "CURSOR_NAME", "MESSAGE_TEXT", "MYSQL_ERRNO", "NUMBER", "ROW_COUNT"});

// The comments name the members of Instruction that an operation uses.
enum class Operation : std::uint8_t {
  kStatement,       // `statement`
  kSelectInto,      // `statement` without its INTO clause, `targets`
  kAssign,          // One of `expressions`, or none for NULL, goes to all `targets`.
  kJump,            // `destination`
  kJumpUnless,      // One of `expressions`, `destination`
  kSwitch,          // One of `expressions` is an index into `branches`, or NULL.
  kCall,            // `procedure`, `expressions`
  kReturn,          // One of `expressions`
  kEndHandler,      // It ends the innermost active handler.
  kDeclareCursor,   // `cursor`
  kOpenCursor,      // `cursor`, `statement`
  kFetch,           // `cursor`, `targets`
  kCloseCursor,     // `cursor`
  kSignal,          // `sql_state`, and one of `expressions` for each of `items`
  kResignal,        // As kSignal, but `sql_state` may be empty.
  kGetDiagnostics,  // One of `targets` for each of `items`; `expressions` may select a condition.
};

struct Instruction {
  Operation operation = Operation::kStatement;
  const Statement* statement = nullptr;
  ExpressionList expressions;
  List<VariableTarget> targets;
  std::uint32_t destination = 0;
  List<std::uint32_t> branches;
  std::uint32_t cursor = 0;
  TableName procedure;
  std::string_view sql_state;
  List<DiagnosticsItem> items;
  std::uint32_t continuation = 0;  // A CONTINUE handler returns to this instruction.
  bool may_send_rows = false;
};

struct HandlerCondition {
  // An earlier type takes precedence over a later one, except among the last three.
  enum class Type : std::uint8_t { kErrorNumber, kSqlState, kWarning, kNotFound, kException };

  Type type = Type::kException;
  std::uint32_t error_number = 0;
  std::string_view sql_state;

  bool operator==(const HandlerCondition&) const = default;
};

struct Handler {
  List<HandlerCondition> conditions;
  bool is_exit = false;
  std::uint32_t start = 0;  // The first instruction of its own code.
  // It applies to the instructions in [scope_begin, scope_end), where its block ends.
  std::uint32_t scope_begin = 0;
  std::uint32_t scope_end = 0;
};

struct TableUse {
  TableName name;
  bool is_written = false;
  bool is_common_table = false;  // It is in the scope of a WITH clause that defines its name.
};

struct Program {
  List<VariableDeclaration> variables;  // Parameters or markers come first.
  std::uint32_t parameter_count = 0;
  std::uint32_t cursor_count = 0;
  List<Instruction> instructions;
  List<Handler> handlers;  // Those of an inner block precede those of the blocks around it.
  List<const Call*> function_calls;
  List<TableUse> tables;            // Those that its queries and data changes name.
  bool has_side_effects = false;    // Apart from those of `function_calls`.
  bool has_user_variables = false;  // In its expressions.
  // Functions and triggers, and the procedures that they call, may have none of these.
  bool has_result_sets = false;
  bool has_commits = false;
  bool has_dynamic_sql = false;
  bool has_savepoints = false;
  bool has_account_commands = false;  // KILL and SET GLOBAL, which no rollback undoes.
};

// A statement that runs as an anonymous program. The parser only checks its text.
struct AnonymousProgram : NodeOf<Statement, StatementKind::kAnonymousProgram> {};

struct EventSchedule {
  const Expression* start = nullptr;     // AT or STARTS.
  const Expression* interval = nullptr;  // Null for AT.
  std::string_view interval_unit;
  const Expression* end = nullptr;
};

// CREATE and ALTER of a stored program. ALTER keeps each attribute that is absent.
struct DefineProgram : NodeOf<Statement, StatementKind::kDefineProgram> {
  ProgramKind program_kind = ProgramKind::kProcedure;
  bool is_alter = false;
  bool or_replace = false;
  bool if_not_exists = false;
  TableName name;
  UserName definer;
  std::string_view parameters;  // As written, without the parentheses.
  std::optional<std::string_view> body;
  std::optional<std::string_view> comment;

  // Procedures and functions.
  DataType return_type;
  std::optional<bool> is_deterministic;
  std::optional<bool> has_invoker_rights;
  std::optional<DataAccess> data_access;

  // Triggers.
  TableName table;
  TriggerTiming timing = TriggerTiming::kBefore;
  TriggerEvent event = TriggerEvent::kInsert;
  std::string_view adjacent_trigger;  // FOLLOWS or PRECEDES names it.
  bool precedes = false;

  // Events.
  std::optional<EventSchedule> schedule;
  std::optional<bool> is_preserved;
  std::optional<EventStatus> status;
  TableName new_name;
};

struct DropProgram : NodeOf<Statement, StatementKind::kDropProgram> {
  std::optional<ProgramKind> program_kind;  // Absent for a sequence, which cannot exist.
  TableName name;
  bool if_exists = false;
};

}  // namespace tenantdb::sql::ast
