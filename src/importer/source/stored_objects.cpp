#include "importer/source/stored_objects.h"

#include <absl/strings/ascii.h>
#include <algorithm>

#include "importer/source/definers.h"
#include "importer/source/definition_charset.h"
#include "importer/source/events.h"
#include "importer/source/logins.h"
#include "sql/parser/lexer.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

using sql::quote_string;

// The catalogs compare database names without regard to letter case, hence BINARY.
constexpr std::string_view kObjectQueries =
    "SELECT routine_type, routine_schema, routine_name FROM information_schema.routines "
    "WHERE routine_schema = {0} AND BINARY routine_schema = {0};"
    "SELECT 'VIEW', table_schema, table_name FROM information_schema.tables "
    "WHERE table_schema = {0} AND table_type = 'VIEW';"
    "SELECT 'TRIGGER', trigger_schema, trigger_name FROM information_schema.triggers "
    "WHERE event_object_schema = {0} ORDER BY action_order;"
    "SELECT 'EVENT', event_schema, event_name FROM information_schema.events "
    "WHERE event_schema = {0} AND BINARY event_schema = {0}";

constexpr std::string_view kInvalidViewError = "1356";

// SHOW CREATE quotes names with double quotes if the object's sql_mode has ANSI_QUOTES.
constexpr sql::Dialect kHeaderDialect{.ansi_quotes = true};

// Returns a lexer that continues after the first `keyword`, or at the end.
sql::Lexer skip_past(std::string_view text, std::string_view keyword,
                     sql::Dialect dialect = kHeaderDialect) {
  sql::Lexer lexer(text, dialect);
  sql::Token token;
  do {
    token = lexer.read_token();
  } while (token.type > sql::TokenType::kInvalid && !token.matches(keyword));
  return lexer;
}

void replace_part(std::string& text, std::string_view part, std::string_view replacement) {
  text.replace(part.data() - text.data(), part.size(), replacement);
}

void add_warning_once(Findings& findings, std::string warning) {
  if (std::ranges::count(findings.warnings, warning) == 0) {
    findings.warnings.push_back(std::move(warning));
  }
}

// sql::resolve_definer() takes these names at any host for the creator, which is the main login.
bool is_main_login_alias(std::string_view name, std::string_view main_login) {
  return name == "root" || name == main_login;
}

void assign_definer(StoredObject& object, std::string_view main_login,
                    const std::set<std::string>& imported_logins, const DefinerResolver& definers,
                    Findings& findings) {
  sql::Dialect dialect = kHeaderDialect;
  dialect.charset = get_definer_charset(object);
  sql::Lexer lexer = skip_past(object.definition, "DEFINER", dialect);
  if (!lexer.read_token().matches("=")) {
    return;
  }
  const sql::Token user = lexer.read_token();
  const sql::Token next = lexer.read_token();
  const bool has_host = next.type == sql::TokenType::kUserVariable;  // A role has none.
  const std::string_view definer(user.text.begin(), (has_host ? next : user).text.end());
  sql::Arena arena;
  const auto decode_name = [&](const sql::Token& token) {
    return std::string(sql::convert_code_page_to_utf8(sql::decode_token(token, dialect, arena),
                                                      dialect.charset, arena));
  };
  const std::string name = decode_name(user);
  object.definer_name = name;
  const std::string host = has_host ? decode_name(next) : "";
  object.source_definer = has_host ? quote_login(name, host) : sql::quote_identifier(name);
  const std::optional<std::string> matching_host = definers.find_login_host(name, host);
  if (!matching_host) {
    // A definer that is missing at the source must not gain the main login's privileges.
    object.destination_definer = is_main_login_alias(name, main_login)
                                     ? quote_login(name + " (missing)", host)
                                     : object.source_definer;
    add_warning_once(findings,
                     fmt::format("the definer {} does not exist at the source; its views, routines "
                                 "and triggers get their caller's privileges",
                                 object.source_definer));
  } else if (imported_logins.contains(name)) {
    // The destination finds a definer only by its exact host.
    object.destination_definer =
        *matching_host == host ? object.source_definer : quote_login(name, *matching_host);
  } else {
    object.destination_definer = "CURRENT_USER";
    add_warning_once(findings,
                     fmt::format("the main login replaces the definer {}, which is not imported",
                                 object.source_definer));
  }
  const std::optional<std::string> encoded =
      encode_text(object.destination_definer, dialect.charset);
  replace_part(object.definition, definer, encoded.value_or(object.destination_definer));
}

// A view that names a missing table or column cannot be created, at the source either.
Result<bool> is_valid_view(Connection& source, const ObjectName& name) {
  TDB_ASSIGN(const auto columns,
             source.query_rows(fmt::format("SELECT 1 FROM information_schema.columns "
                                           "WHERE table_schema = {} AND table_name = {}",
                                           quote_string(name.database), quote_string(name.name))));
  if (!columns.empty()) {
    return true;
  }
  // The columns are also hidden if the view calls a function that this login cannot execute.
  // SHOW CREATE VIEW ignores that error.
  TDB_TRY(source.execute("SHOW CREATE VIEW " + name.to_quoted()));
  TDB_ASSIGN(const auto warnings, source.query_rows("SHOW WARNINGS"));
  return std::ranges::none_of(warnings, [](const Row& row) { return row[1] == kInvalidViewError; });
}

Result<void> read_definition(Connection& source, StoredObject& object, Findings& findings) {
  TDB_ASSIGN(const Row row, source.query_row(fmt::format("SHOW CREATE {} {}", object.kind,
                                                         object.name.to_quoted())));
  // The columns are the name, the sql_mode except for a view, an event's time zone, the definition,
  // its character set, its collation and, except for a view, the database's collation.
  const bool is_view = object.kind == "VIEW";
  const bool is_event = object.kind == "EVENT";
  const std::size_t index = is_view ? 1 : is_event ? 3 : 2;
  object.definition = row.at(index);
  object.sql_mode = is_view ? "" : row[1];
  object.client_charset = row.at(index + 1);
  object.connection_collation = row.at(index + 2);
  object.database_collation = is_view ? "" : row.at(index + 3);
  // The account's default zone stands for the source's system zone; see read_session_defaults().
  const bool has_system_zone = is_event && row[2] == "SYSTEM";
  const std::string zone = is_event && !has_system_zone ? quote_string(row[2]) : "DEFAULT";
  if (has_system_zone) {
    TDB_ASSIGN(const Row global_zone, source.query_row("SELECT @@global.time_zone"));
    if (global_zone.at(0) != "SYSTEM") {
      findings.add_blocker(
          "event {} has the time zone SYSTEM, unlike the server; create it with a named zone or an "
          "offset",
          object.name.to_quoted());
    }
  }
  object.settings = fmt::format(
      "SET sql_mode = {}, time_zone = {}, character_set_client = {}, collation_connection = {}",
      quote_string(object.sql_mode), zone, quote_string(object.client_charset),
      quote_string(object.connection_collation));
  if (is_event) {
    if (const sql::Token status = skip_past(object.definition, "PRESERVE").read_token();
        status.matches("ENABLE")) {
      replace_part(object.definition, status.text, "DISABLE");
    }
    // Otherwise CREATE EVENT would store nothing once the last time has passed.
    const sql::Token negation = skip_past(object.definition, "COMPLETION").read_token();
    object.is_dropped_on_completion = negation.matches("NOT");
    if (object.is_dropped_on_completion) {
      replace_part(object.definition, negation.text, "");
    }
  }
  return {};
}

void assign_event_status(StoredObject& event, const EventState& state, Findings& findings) {
  event.is_disabled_by_fence = state.is_enabled;
  event.is_enabled_event = state.is_enabled && !state.is_dormant;
  if (state.is_enabled && state.is_dormant) {
    findings.add_warning(
        "event {} is imported disabled: it does not run at the source, where event_scheduler is "
        "not ON, or its definer does not exist or lacks the EVENT privilege",
        event.name.to_quoted());
  }
}

}  // namespace

Result<std::vector<StoredObject>> list_stored_objects(Connection& connection,
                                                      std::span<const std::string> databases) {
  TDB_ASSIGN(const auto rows, query_each_database(connection, kObjectQueries, databases));
  std::vector<StoredObject> objects;
  for (const Row& row : rows) {
    objects.push_back({row[0], {row[1], row[2]}});
  }
  return objects;
}

Result<std::vector<StoredObject>> read_stored_objects(Connection& source,
                                                      std::span<const std::string> databases,
                                                      std::string_view main_login,
                                                      const std::set<std::string>& imported_logins,
                                                      Findings& findings) {
  TDB_ASSIGN(std::vector<StoredObject> listed, list_stored_objects(source, databases));
  TDB_ASSIGN(EventStates event_states, read_event_states(source, databases));
  TDB_ASSIGN(const DefinerResolver definers, DefinerResolver::read(source));
  std::vector<StoredObject> objects;
  std::set<std::string> fenced_databases;
  for (StoredObject& object : listed) {
    if (object.is_fence_trigger()) {
      fenced_databases.insert(object.name.database);
      continue;
    }
    if (object.kind == "VIEW") {
      TDB_ASSIGN(const bool is_valid, is_valid_view(source, object.name));
      if (!is_valid) {
        findings.add_warning("view {} is invalid at the source, and is not imported",
                             object.name.to_quoted());
        continue;
      }
    }
    TDB_TRY(read_definition(source, object, findings));
    assign_definer(object, main_login, imported_logins, definers, findings);
    TDB_TRY(unescape_comment(source, object));
    TDB_TRY(encode_definition(source, object, findings));
    if (object.kind == "EVENT") {
      assign_event_status(object, event_states[object.name], findings);
    }
    objects.push_back(std::move(object));
  }
  for (const std::string& database : fenced_databases) {
    findings.add_blocker("database {} has already been imported; `import --cancel` unfences it",
                         sql::quote_identifier(database));
  }
  return objects;
}

bool contains_name(std::string_view text, std::string_view name) {
  const auto is_name_byte = [text](std::size_t index) {
    return index < text.size() && (absl::ascii_isalnum(text[index]) || text[index] == '_');
  };
  for (std::size_t offset = text.find(name); offset != std::string_view::npos;
       offset = text.find(name, offset + 1)) {
    if ((offset == 0 || !is_name_byte(offset - 1)) && !is_name_byte(offset + name.size())) {
      return true;
    }
  }
  return false;
}

}  // namespace tenantdb::importer
