#include "importer/destination/program_check.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>
#include <regex>

#include "importer/source/definition_charset.h"
#include "sql/binder/scope.h"
#include "sql/expression/factory.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/show/information_schema.h"

namespace tenantdb::importer {
namespace {

namespace ast = sql::ast;

const ast::Program& parse_body(const StoredObject& object, sql::Arena& arena) {
  const sql::Dialect dialect =
      sql::make_dialect(sql::parse_sql_mode(object.sql_mode), get_client_charset(object));
  const auto& statement =
      sql::parse_statement(object.definition, dialect, arena).as<ast::DefineProgram>();
  return sql::parse_program(
      {statement.program_kind, statement.parameters, statement.body.value_or("")}, dialect, arena);
}

bool has_default_charset(const ast::VariableDeclaration& variable) {
  using enum ast::TypeName;
  constexpr ast::TypeName kStringTypes[] = {kChar,       kVarChar,  kTinyText, kText,
                                            kMediumText, kLongText, kEnum,     kSet};
  return variable.anchor == nullptr && variable.type.character_set.empty() &&
         variable.type.collation.empty() &&
         std::ranges::count(kStringTypes, variable.type.name) > 0;
}

ObjectName qualify_name(const StoredObject& object, const ast::TableName& table) {
  return {table.database.empty() ? object.name.database : std::string(table.database),
          std::string(table.name)};
}

// A program also sees the temporary tables of its callers, and of the programs that it has called.
std::set<ObjectName> list_temporary_tables(const SourceAccount& account) {
  std::set<ObjectName> names;
  for (const StoredObject& object : account.objects) {
    if (object.kind == "VIEW" || !absl::StrContains(object.definition, "seq_")) {
      continue;
    }
    try {
      sql::Arena arena;
      for (const ast::Instruction& instruction : parse_body(object, arena).instructions) {
        if (const ast::Statement* statement = instruction.statement;
            statement != nullptr && statement->kind == ast::StatementKind::kCreateTable &&
            statement->as<ast::CreateTable>().is_temporary) {
          names.insert(qualify_name(object, statement->as<ast::CreateTable>().name));
        }
      }
    } catch (const sql::SqlError&) {
      continue;  // check_program_bodies() reports it.
    }
  }
  return names;
}

class BodyCheck {
 public:
  BodyCheck(SourceAccount& account, const StoredObject& object,
            const std::set<ObjectName>& temporary_tables)
      : account_(account),
        object_(object),
        temporary_tables_(temporary_tables),
        description_(absl::AsciiStrToLower(object.kind) + ' ' + object.name.to_quoted()) {}

  void check_program(const ast::Program& program) {
    for (const ast::TableUse& table : program.tables) {
      check_database(table.name.database);
      if (!table.is_common_table) {
        check_sequence_table(table.name);
      }
      if (sql::is_information_schema(table.name.database)) {
        sql::get_information_table(table.name.name);  // It throws for a table that tenantdb lacks.
      }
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
    if (object_.is_disabled_by_fence) {
      check_event_collation(program);
    }
  }

 private:
  // The fence's ALTER EVENT replaces the stored collation with the database's current one, and the
  // import's login cannot restore it.
  void check_event_collation(const ast::Program& program) {
    const Database& database =
        *std::ranges::find(account_.schema.databases, object_.name.database, &Database::name);
    if (object_.database_collation == database.collation) {
      return;
    }
    // The whole text is searched, since a string may become dynamic SQL.
    const std::string text = absl::AsciiStrToLower(object_.definition);
    for (const std::string_view variable : {"collation_database", "character_set_database"}) {
      if (text.find(variable) != std::string::npos) {
        account_.findings.add_blocker(
            "{} reads @@{}, and disabling it at the source would change its database collation "
            "from {} to {}; write the value into its body, or create it again",
            description_, variable, object_.database_collation, database.collation);
      }
    }
    if (std::ranges::any_of(program.variables, has_default_charset)) {
      account_.findings.add_blocker(
          "the string variables of {} have the collation {}, which disabling it at the source "
          "would "
          "change to {}; declare them with CHARACTER SET and COLLATE",
          description_, object_.database_collation, database.collation);
    }
  }

  // MariaDB's Sequence engine provides these tables in every database.
  void check_sequence_table(const ast::TableName& table) {
    static const std::regex kPattern(R"(seq_\d{1,20}_to_\d{1,20}(_step_\d{1,20})?)");
    const ObjectName name = qualify_name(object_, table);
    if (std::regex_match(name.name, kPattern) && !account_.schema.tables.contains(name) &&
        !temporary_tables_.contains(name) && !std::exchange(has_sequence_table_, true)) {
      account_.findings.add_blocker(
          "{} reads the table {} of the Sequence engine, which is not supported; use a recursive "
          "common table expression",
          description_, name.name);
    }
  }

  void check_database(std::string_view name) {
    if (!name.empty() && !sql::is_information_schema(name) &&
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
  const std::set<ObjectName>& temporary_tables_;
  const std::string description_;
  std::set<std::string> reported_databases_;
  std::set<std::string> reported_functions_;
  bool has_sequence_table_ = false;
};

}  // namespace

void check_program_bodies(SourceAccount& account) {
  const std::set<ObjectName> temporary_tables = list_temporary_tables(account);
  for (const StoredObject& object : account.objects) {
    if (object.kind == "VIEW") {
      continue;
    }
    try {
      sql::Arena arena;
      BodyCheck(account, object, temporary_tables).check_program(parse_body(object, arena));
    } catch (const sql::SqlError& error) {
      account.findings.add_blocker("cannot check the body of {}: {}", object.name.to_quoted(),
                                   error.what());
    }
  }
}

}  // namespace tenantdb::importer
