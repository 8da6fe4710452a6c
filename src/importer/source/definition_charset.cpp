#include "importer/source/definition_charset.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include "sql/parser/lexer.h"
#include "sql/parser/printer.h"

namespace tenantdb::importer {
namespace {

Result<std::string_view> find_utf8_part(Connection& source, const StoredObject& object) {
  std::string_view text = object.definition;
  if (object.kind == "TRIGGER") {
    return text.substr(0,
                       text.find(object.destination_definer) + object.destination_definer.size());
  }
  const bool is_event = object.kind == "EVENT";
  TDB_ASSIGN(const auto rows,
             source.query_rows(fmt::format(
                 "SELECT body, {} WHERE db = {} AND name = {}{}",
                 is_event ? "'' FROM mysql.event" : "param_list FROM mysql.proc",
                 sql::quote_string(object.name.database), sql::quote_string(object.name.name),
                 is_event ? "" : " AND type = " + sql::quote_string(object.kind))));
  if (!rows.empty() && text.ends_with(rows[0][0])) {
    text.remove_suffix(rows[0][0].size());
    const std::string prefix_end = is_event ? "" : '(' + rows[0][1] + ')';
    if (const std::size_t offset = text.find(prefix_end); offset != std::string_view::npos) {
      return text.substr(offset + prefix_end.size());
    }
  }
  return make_error(ErrorCode::kNotFound, "the definition of {} has changed",
                    object.name.to_quoted());
}

// RENAME TABLE writes the new name into a trigger's definition in UTF-8.
Result<void> encode_renamed_table(Connection& source, StoredObject& trigger) {
  TDB_ASSIGN(const auto rows,
             source.query_rows(fmt::format(
                 "SELECT event_object_table FROM information_schema.triggers "
                 "WHERE event_object_schema = {} AND BINARY trigger_name = {}",
                 sql::quote_string(trigger.name.database), sql::quote_string(trigger.name.name))));
  for (const Row& row : rows) {
    const std::string clause = "ON " + sql::quote_identifier(row[0]);
    const std::optional<std::string> encoded = encode_text(clause, get_client_charset(trigger));
    if (const std::size_t offset = trigger.definition.find(clause);
        encoded && offset != std::string::npos) {
      trigger.definition.replace(offset, clause.size(), *encoded);
    }
  }
  return {};
}

}  // namespace

// The trial refuses a character set that tenantdb lacks.
sql::Charset get_client_charset(const StoredObject& object) {
  return sql::find_charset(object.client_charset).value_or(sql::Charset::kUtf8mb4);
}

sql::Charset get_definer_charset(const StoredObject& object) {
  return object.kind == "EVENT" || object.kind == "TRIGGER" ? sql::Charset::kUtf8mb4
                                                            : get_client_charset(object);
}

std::optional<std::string> encode_text(std::string_view text, sql::Charset charset) {
  if (sql::is_utf8(charset) || charset == sql::Charset::kBinary) {
    return std::string(text);
  }
  std::string output;
  while (!text.empty()) {
    const sql::DecodedCharacter character = sql::decode_character(text, sql::Charset::kUtf8mb4);
    if (absl::ascii_isascii(text[0])) {
      output += text[0];  // A backslash must remain an escape character, also in sjis.
    } else if (!character.is_valid ||
               !sql::append_character(output, character.code_point, charset)) {
      return std::nullopt;
    }
    text.remove_prefix(character.length);
  }
  return output;
}

Result<void> encode_definition(Connection& source, StoredObject& object, Findings& findings) {
  const sql::Charset charset = get_client_charset(object);
  if (object.kind == "VIEW" || sql::is_utf8(charset) || sql::is_ascii(object.definition)) {
    return {};
  }
  TDB_ASSIGN(const std::string_view part, find_utf8_part(source, object));
  if (const std::optional<std::string> encoded = encode_text(part, charset)) {
    object.definition.replace(part.data() - object.definition.data(), part.size(), *encoded);
  } else {
    findings.add_blocker(
        "the definer or the comment of {} {} has a character that its character_set_client={} "
        "lacks; create it again over a utf8mb4 connection",
        absl::AsciiStrToLower(object.kind), object.name.to_quoted(), object.client_charset);
  }
  return object.kind == "TRIGGER" ? encode_renamed_table(source, object) : Result<void>();
}

Result<void> unescape_comment(Connection& source, StoredObject& object) {
  if (object.kind == "TRIGGER" || !absl::StrContains(object.sql_mode, "NO_BACKSLASH_ESCAPES")) {
    return {};
  }
  TDB_ASSIGN(const std::string_view header, find_utf8_part(source, object));
  constexpr sql::Dialect kDialect{.ansi_quotes = true};
  sql::Lexer lexer(header, kDialect);
  for (sql::Token token = lexer.read_token(); token.type > sql::TokenType::kInvalid;
       token = lexer.read_token()) {
    if (token.matches("COMMENT")) {
      const sql::Token comment = lexer.read_token();
      if (!comment.text.starts_with('\'')) {
        continue;  // An unquoted name.
      }
      sql::Arena arena;
      const std::string text = absl::StrReplaceAll(
          std::string(sql::decode_token(comment, kDialect, arena)), {{"'", "''"}});
      object.definition.replace(comment.text.data() - object.definition.data(), comment.text.size(),
                                "'" + text + "'");
      break;
    }
  }
  return {};
}

}  // namespace tenantdb::importer
