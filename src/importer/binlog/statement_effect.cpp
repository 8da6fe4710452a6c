#include "importer/binlog/statement_effect.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <initializer_list>

#include "sql/parser/lexer.h"

namespace tenantdb::importer {
namespace {

using Kind = StatementEffect::Kind;
using sql::Token;
using sql::TokenType;

// Has at least two elements, and ends with a token that matches nothing.
std::vector<Token> read_tokens(const StatementEvent& statement) {
  std::vector<Token> tokens;
  sql::Lexer lexer(statement.text, statement.dialect);
  do {
    tokens.push_back(lexer.read_token());
  } while (tokens.back().type != TokenType::kEnd && tokens.back().type != TokenType::kInvalid);
  tokens.emplace_back();
  return tokens;
}

bool matches_any(const Token& token, std::initializer_list<std::string_view> keywords) {
  return std::ranges::any_of(keywords, [&](auto keyword) { return token.matches(keyword); });
}

// Identifiers are in the client's character set, so any two that are not ASCII may be equal.
bool may_contain(const std::set<std::string>& identifiers, const std::string& name) {
  const auto is_ascii = [](const std::string& text) {
    return std::ranges::all_of(text, absl::ascii_isascii);
  };
  return is_ascii(name) ? identifiers.contains(name) : !std::ranges::all_of(identifiers, is_ascii);
}

bool is_name(const Token& token) {
  return token.type >= TokenType::kWord && token.type <= TokenType::kQuotedIdentifier;
}

std::set<ObjectName> collect_qualified_names(const StatementEvent& statement,
                                             const std::vector<Token>& tokens) {
  std::set<ObjectName> names;
  sql::Arena arena;
  for (std::size_t index = 0; index + 2 < tokens.size(); ++index) {
    const bool is_first_part =
        index < 2 || !tokens[index - 1].matches(".") || !is_name(tokens[index - 2]);
    if (is_first_part && is_name(tokens[index]) && tokens[index + 1].matches(".")) {
      const Token& next = tokens[index + 2];
      const std::string_view second_part = is_name(next)
                                               ? sql::decode_token(next, statement.dialect, arena)
                                           : next.matches("*") ? next.text
                                                               : "";
      names.insert({std::string(sql::decode_token(tokens[index], statement.dialect, arena)),
                    std::string(second_part)});
    }
  }
  return names;
}

// A statement about a database is logged with that database as its default.
std::set<std::string> collect_qualifiers(const StatementEvent& statement,
                                         const std::vector<Token>& tokens) {
  std::set<std::string> qualifiers{std::string(statement.default_database)};
  for (const ObjectName& name : collect_qualified_names(statement, tokens)) {
    qualifiers.insert(name.database);
  }
  return qualifiers;
}

// The effect if the statement concerns the account.
Kind classify_tokens(const std::vector<Token>& tokens) {
  const Token& verb = tokens[0];
  // ANALYZE UPDATE, for example, runs its statement.
  if (matches_any(verb, {"BEGIN", "COMMIT", "RELEASE", "GRANT", "REVOKE", "FLUSH", "OPTIMIZE"}) ||
      (verb.matches("ANALYZE") && matches_any(tokens[1], {"TABLE", "TABLES"})) ||
      (verb.matches("SET") && matches_any(tokens[1], {"PASSWORD", "DEFAULT"}))) {
    return Kind::kNone;
  }
  if (matches_any(verb, {"SAVEPOINT", "ROLLBACK"})) {
    return verb.matches("SAVEPOINT") ? Kind::kSavepoint : Kind::kRollback;
  }
  if (verb.matches("XA")) {
    return tokens[1].matches("END")      ? Kind::kXaEnd
           : tokens[1].matches("COMMIT") ? Kind::kXaCommit
                                         : Kind::kNone;
  }
  if (matches_any(verb, {"TRUNCATE", "REPAIR"})) {
    return Kind::kNamedTables;
  }
  if (!matches_any(verb, {"CREATE", "ALTER", "DROP", "RENAME"})) {
    return Kind::kAnyTable;
  }
  // In row format, the query of CREATE TABLE is not logged. Its functions can write to any table.
  const bool has_query = std::ranges::any_of(tokens, [](const Token& token) {
    return matches_any(token, {"SELECT", "VALUES"});
  });
  for (const Token& token : tokens) {
    if (verb.matches("CREATE") && has_query && matches_any(token, {"TEMPORARY", "TABLE"})) {
      return Kind::kAnyTable;
    }
    if (matches_any(token, {"TEMPORARY", "USER", "ROLE", "SERVER"})) {
      return Kind::kNone;
    }
    if (matches_any(token, {"TABLE", "TABLES", "INDEX", "SEQUENCE"})) {
      return Kind::kNamedTables;
    }
    if (matches_any(token,
                    {"DEFINER", "VIEW", "TRIGGER", "PROCEDURE", "FUNCTION", "EVENT", "PACKAGE"})) {
      return Kind::kObjects;
    }
    if (matches_any(token, {"DATABASE", "SCHEMA"})) {
      return verb.matches("DROP") || tokens[1].matches("OR") ? Kind::kAnyTable : Kind::kObjects;
    }
  }
  return Kind::kAnyTable;
}

StatementEffect classify_in_dialect(const StatementEvent& statement,
                                    std::span<const std::string> databases) {
  const std::vector<Token> tokens = read_tokens(statement);
  StatementEffect effect{classify_tokens(tokens),
                         absl::AsciiStrToUpper(std::string(tokens[0].text))};
  if (effect.kind == Kind::kXaEnd || effect.kind == Kind::kXaCommit) {
    effect.xa_id.assign(tokens[1].text.end(), statement.text.end());
  }
  sql::Arena arena;
  const std::size_t name_index = tokens[1].matches("TO") ? 2 : 1;
  if ((effect.kind == Kind::kSavepoint || effect.kind == Kind::kRollback) &&
      tokens[name_index].type != TokenType::kEnd) {
    effect.savepoint_name = absl::AsciiStrToLower(
        std::string(sql::decode_token(tokens[name_index], statement.dialect, arena)));
  }
  if (effect.kind < Kind::kObjects) {
    return effect;
  }
  bool is_after_target = false;
  for (std::size_t index = 0; index + 1 < tokens.size(); ++index) {
    const Token& token = tokens[index];
    // CREATE changes only the table that it names first.
    is_after_target |= tokens[0].matches("CREATE") && matches_any(token, {"(", "LIKE"});
    if (token.type == TokenType::kInvalid) {
      effect.kind = Kind::kAnyTable;
    } else if (is_name(token) && !tokens[index + 1].matches(".") && !is_after_target) {
      effect.identifiers.emplace(sql::decode_token(token, statement.dialect, arena));
    }
  }
  std::set<std::string> qualifiers = collect_qualifiers(statement, tokens);
  const auto is_named = [&](const std::string& name) { return may_contain(qualifiers, name); };
  if (std::ranges::any_of(databases, is_named)) {
    return effect;
  }
  const bool is_write = effect.kind == Kind::kAnyTable && !tokens[0].matches("DROP");
  return {.verb = effect.verb,
          .other_databases = is_write ? std::move(qualifiers) : std::set<std::string>()};
}

}  // namespace

bool StatementEffect::may_change(const ObjectName& table) const {
  return kind == Kind::kAnyTable ||
         (kind == Kind::kNamedTables && may_contain(identifiers, table.name));
}

std::set<ObjectName> list_qualified_names(const StatementEvent& statement) {
  return collect_qualified_names(statement, read_tokens(statement));
}

StatementEffect classify_statement(const StatementEvent& statement,
                                   std::span<const std::string> databases) {
  StatementEffect effect = classify_in_dialect(statement, databases);
  if (statement.dialect.ansi_quotes || statement.text.find('"') == std::string_view::npos) {
    return effect;
  }
  // A prepared statement is logged with the sql_mode of its execution, not of its preparation.
  StatementEvent variant = statement;
  variant.dialect.ansi_quotes = true;
  const std::vector<Token> tokens = read_tokens(variant);
  if (std::ranges::count(tokens, TokenType::kInvalid, &Token::type) > 0) {
    return effect;
  }
  StatementEffect other = classify_in_dialect(variant, databases);
  effect.kind = std::max(effect.kind, other.kind);
  effect.identifiers.merge(other.identifiers);
  effect.other_databases.merge(other.other_databases);
  if (effect.kind != Kind::kNone) {
    effect.other_databases.clear();
  }
  return effect;
}

}  // namespace tenantdb::importer
