#include "importer/destination/program_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

#include "sql/binder/scope.h"
#include "sql/expression/factory.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

namespace ast = sql::ast;

const ast::Program& parse_body(const StoredObject& object, sql::Arena& arena) {
  const sql::Dialect dialect =
      sql::make_dialect(sql::parse_sql_mode(object.sql_mode),
                        sql::find_charset(object.client_charset).value_or(sql::Charset::kUtf8mb4));
  const auto& statement =
      sql::parse_statement(object.definition, dialect, arena).as<ast::DefineProgram>();
  return sql::parse_program(
      {statement.program_kind, statement.parameters, statement.body.value_or("")}, dialect, arena);
}

class BodyCheck {
 public:
  BodyCheck(SourceAccount& account, const StoredObject& object)
      : account_(account),
        object_(object),
        description_(absl::AsciiStrToLower(object.kind) + ' ' + object.name.to_quoted()) {}

  void check_program(const ast::Program& program) {
    for (const ast::TableUse& table : program.tables) {
      check_database(table.name.database);
    }
    for (const ast::Instruction& instruction : program.instructions) {
      check_database(instruction.procedure.database);
    }
    for (const ast::VariableDeclaration& variable : program.variables) {
      check_database(variable.anchor != nullptr ? variable.anchor->table.database : "");
    }
    for (const ast::Call* call : program.function_calls) {
      if (const std::string_view database = call->database.value_or(""); !database.empty()) {
        check_database(database);
      } else {
        check_function(*call);
      }
    }
  }

 private:
  void check_database(std::string_view name) {
    if (!name.empty() && !absl::EqualsIgnoreCase(std::string(name), "information_schema") &&
        std::ranges::count(account_.schema.databases, name, &Database::name) == 0 &&
        reported_databases_.emplace(name).second) {
      account_.findings.add_blocker("{} uses database {}, which is outside the account",
                                    description_, sql::quote_identifier(name));
    }
  }

  void check_function(const ast::Call& call) {
    const std::string name = absl::AsciiStrToLower(std::string(call.name));
    const auto is_called = [&](const StoredObject& function) {
      return function.kind == "FUNCTION" && function.name.database == object_.name.database &&
             absl::EqualsIgnoreCase(function.name.name, name);
    };
    // These prefixes are those of families that have supported members.
    const bool is_supported =
        !sql::is_unsupported_function(name) || name.starts_with("st_") || name.starts_with("mbr");
    const bool exists =
        sql::is_stored_call(call) ? std::ranges::any_of(account_.objects, is_called) : is_supported;
    if (exists || !reported_functions_.insert(name).second) {
      return;
    }
    if (sql::is_unsupported_function(name)) {
      account_.findings.add_blocker("{} calls the unsupported function {}", description_, name);
    } else {
      account_.findings.add_warning(
          "{} calls the function {}, which neither tenantdb nor the "
          "account has",
          description_, name);
    }
  }

  SourceAccount& account_;
  const StoredObject& object_;
  const std::string description_;
  std::set<std::string> reported_databases_;
  std::set<std::string> reported_functions_;
};

}  // namespace

void check_program_bodies(SourceAccount& account) {
  for (const StoredObject& object : account.objects) {
    if (object.kind == "VIEW") {
      continue;
    }
    try {
      sql::Arena arena;
      BodyCheck(account, object).check_program(parse_body(object, arena));
    } catch (const sql::SqlError& error) {
      account.findings.add_blocker("cannot check the body of {}: {}", object.name.to_quoted(),
                                   error.what());
    }
  }
}

}  // namespace tenantdb::importer
