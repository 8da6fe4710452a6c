#include "sql/parser/normalizer.h"

#include <utility>

#include "sql/parser/lexer.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxKeyBytes = 8192;
constexpr std::size_t kMaxLiteralCount = 512;

bool starts_write(const Token& token) {
  return token.matches("UPDATE") || token.matches("INSERT") || token.matches("DELETE") ||
         token.matches("REPLACE");
}

bool starts_query(const Token& token) {
  return token.matches("SELECT") || token.matches("WITH") || token.matches("(");
}

// The plain name of `name`, if it follows a keyword that a table can follow; otherwise empty.
std::string_view get_qualifier(const Token& keyword, const Token& name) {
  const bool is_quoted = name.type == TokenType::kQuotedIdentifier;
  if ((!is_quoted && name.type != TokenType::kQualifiedWord) || name.has_escapes ||
      !is_ascii(name.text) ||
      !(keyword.matches("FROM") || keyword.matches("INTO") || keyword.matches("UPDATE") ||
        keyword.matches("JOIN"))) {
    return {};
  }
  return is_quoted ? name.text.substr(1, name.text.size() - 2) : name.text;
}

}  // namespace

bool normalize_statement(std::string_view text, Dialect dialect, Arena& arena,
                         NormalizedStatement& output) {
  Lexer lexer(text, dialect);
  Token token = lexer.read_token();
  if (!starts_write(token) && !starts_query(token)) {
    return false;
  }
  output.key.clear();
  output.literals.clear();
  output.parameter_count = 0;
  output.database = {};
  Token previous;
  Token before_previous;
  const char* const start = token.text.data();
  const char* copied_end = start;
  const char* end = start;
  for (; token.type != TokenType::kEnd && !token.matches(";"); token = lexer.read_token()) {
    if (token.type == TokenType::kInvalid ||
        output.key.size() + (token.text.data() - copied_end) > kMaxKeyBytes) {
      return false;
    }
    end = token.text.data() + token.text.size();
    if (token.is_plain_literal()) {
      if (output.literals.size() == kMaxLiteralCount) {
        return false;
      }
      // A backslash and a digit is an invalid token, so no statement can imitate a marker.
      const ast::LiteralType type = token.get_literal_type();
      output.key.append(copied_end, token.text.data() - copied_end);
      output.key.push_back('\\');
      output.key.push_back(static_cast<char>('0' + static_cast<int>(type)));
      output.literals.push_back({type, decode_token(token, dialect, arena), token.text});
      copied_end = end;
    } else if (token.matches("?")) {
      ++output.parameter_count;
    } else if (token.matches(".")) {
      const std::string_view name = get_qualifier(before_previous, previous);
      if (!name.empty() && (output.database.empty() || output.database == name)) {
        output.database = name;
        output.key.append(copied_end, previous.text.data() - copied_end).append("\\9");
        copied_end = previous.text.data() + previous.text.size();
      }
    }
    before_previous = std::exchange(previous, token);
  }
  output.key.append(copied_end, end - copied_end);
  if (!output.database.empty() && output.key.find(output.database) != std::string::npos) {
    // The name may also be a table's or an alias, so the key stays specific to it.
    output.key.append("\\8").append(std::exchange(output.database, {}));
  }
  // An executable comment may open before the first token, or close after the last one.
  output.text = {text.data(), token.text.data()};
  output.remaining_text = lexer.get_remaining_text();
  return output.key.size() <= kMaxKeyBytes;
}

}  // namespace tenantdb::sql
