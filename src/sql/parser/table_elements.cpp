// Columns, keys, constraints and table options.

#include <algorithm>
#include "sql/error.h"
#include "sql/parser/grammar.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql::grammar {
namespace {

using Change = ast::TableChange;
using IndexType = ast::IndexDefinition::Type;

const ast::Expression* parse_parenthesized_expression(TokenStream& tokens) {
  tokens.expect("(");
  const ast::Expression* expression = parse_expression(tokens);
  tokens.expect(")");
  return expression;
}

// After CHECK. Returns null for MySQL's NOT ENFORCED, which constrains nothing.
const ast::Expression* parse_check(TokenStream& tokens) {
  const ast::Expression* condition = parse_parenthesized_expression(tokens);
  if (tokens.accept("NOT", "ENFORCED")) {
    return nullptr;
  }
  tokens.accept("ENFORCED");
  return condition;
}

ast::KeyPart parse_key_part(TokenStream& tokens) {
  ast::KeyPart part;
  if (tokens.is_at("(")) {
    part.expression = parse_parenthesized_expression(tokens);
  } else if (part.column_name = tokens.read_identifier(); tokens.accept("(")) {
    part.prefix_length = tokens.read_length();
    tokens.expect(")");
  }
  part.is_descending = !tokens.accept("ASC") && tokens.accept("DESC");
  return part;
}

ast::ReferentialAction parse_referential_action(TokenStream& tokens) {
  if (tokens.accept("CASCADE")) {
    return ast::ReferentialAction::kCascade;
  }
  if (tokens.accept("SET", "NULL")) {
    return ast::ReferentialAction::kSetNull;
  }
  if (tokens.accept("NO", "ACTION")) {
    return ast::ReferentialAction::kNoAction;
  }
  // MariaDB treats SET DEFAULT as RESTRICT.
  if (!tokens.accept("SET", "DEFAULT")) {
    tokens.expect("RESTRICT");
  }
  return ast::ReferentialAction::kRestrict;
}

void parse_references(TokenStream& tokens, ast::ForeignKeyDefinition& foreign_key) {
  tokens.expect("REFERENCES");
  foreign_key.parent = tokens.read_table_name();
  if (tokens.is_at("(")) {
    foreign_key.parent_column_names = tokens.read_identifier_list();
  }
  if (tokens.accept("MATCH")) {
    tokens.expect_any({"SIMPLE", "FULL", "PARTIAL"});  // MariaDB treats all as SIMPLE.
  }
  while (true) {
    if (tokens.accept("ON", "DELETE")) {
      foreign_key.on_delete = parse_referential_action(tokens);
    } else if (tokens.accept("ON", "UPDATE")) {
      foreign_key.on_update = parse_referential_action(tokens);
    } else {
      return;
    }
  }
}

std::string_view parse_optional_name(TokenStream& tokens) {
  return tokens.is_at_identifier() ? tokens.read_identifier() : std::string_view();
}

// Parses a column's attributes, and collects the keys that they declare.
class ColumnParser {
 public:
  ColumnParser(TokenStream& tokens, ast::ColumnDefinition& column)
      : tokens_(tokens), column_(column) {}

  const TableChanges& get_keys() const { return keys_; }

  void parse_type_and_attributes() {
    if (tokens_.accept("SERIAL")) {
      column_.type = {.name = ast::TypeName::kBigInt, .is_unsigned = true};
      make_serial();
    } else {
      column_.type = parse_column_type(tokens_);
    }
    while (try_parse_value_attribute() || try_parse_key_attribute() || try_parse_annotation()) {
    }
  }

 private:
  void add_index(IndexType type) {
    for (const Change& key : keys_) {
      if (key.index != nullptr && key.index->type == type) {
        return;
      }
    }
    auto& index = tokens_.create<ast::IndexDefinition>();
    const ast::KeyPart part{column_.name};
    index.type = type;
    index.parts = tokens_.copy_list(&part, 1);
    keys_.push_back({.type = Change::Type::kAddIndex, .index = &index});
  }

  void make_serial() {
    column_.is_nullable = false;
    column_.is_auto_increment = true;
    add_index(IndexType::kUnique);
  }

  bool try_parse_value_attribute() {
    if (tokens_.accept("NOT", "NULL")) {
      column_.is_nullable = false;
    } else if (tokens_.accept("NULL")) {
      column_.is_nullable = true;
    } else if (tokens_.accept("DEFAULT")) {
      column_.default_value = parse_default_value(tokens_);
    } else if (tokens_.accept("ON", "UPDATE")) {
      if (!tokens_.is_at_any({"CURRENT_TIMESTAMP", "NOW", "LOCALTIME", "LOCALTIMESTAMP"})) {
        tokens_.throw_syntax_error();
      }
      column_.on_update = parse_primary(tokens_);
    } else if (tokens_.accept("AUTO_INCREMENT")) {
      column_.is_auto_increment = true;
      column_.is_nullable = false;
    } else if (tokens_.accept("SERIAL", "DEFAULT", "VALUE")) {
      make_serial();
    } else if (tokens_.accept("COLLATE")) {
      column_.type.collation = tokens_.read_name();
    } else if (tokens_.accept("GENERATED", "ALWAYS", "AS") || tokens_.accept("AS")) {
      tokens_.reject_any({"ROW"}, "GENERATED ALWAYS AS ");
      column_.generated_value = parse_parenthesized_expression(tokens_);
      column_.is_stored =
          !tokens_.accept("VIRTUAL") && tokens_.accept_any({"STORED", "PERSISTENT"});
    } else {
      return false;
    }
    return true;
  }

  bool try_parse_key_attribute() {
    const bool is_constraint = tokens_.accept("CONSTRAINT");
    const std::string_view name = is_constraint ? parse_optional_name(tokens_) : "";
    if (tokens_.accept("PRIMARY", "KEY") || tokens_.accept("KEY")) {
      add_index(IndexType::kPrimary);
    } else if (tokens_.accept("UNIQUE")) {
      tokens_.accept("KEY");
      add_index(IndexType::kUnique);
    } else if (tokens_.accept("CHECK")) {
      column_.check = parse_check(tokens_);
    } else if (tokens_.is_at("REFERENCES")) {
      auto& foreign_key = tokens_.create<ast::ForeignKeyDefinition>();
      foreign_key.name = name;
      foreign_key.column_names = tokens_.copy_list(&column_.name, 1);
      parse_references(tokens_, foreign_key);
      keys_.push_back({.type = Change::Type::kAddForeignKey, .foreign_key = &foreign_key});
    } else if (is_constraint) {
      tokens_.throw_syntax_error();
    } else {
      return false;
    }
    return true;
  }

  bool try_parse_annotation() {
    tokens_.reject_any({"SRID"}, "column attribute ");
    if (tokens_.accept("COMPRESSED")) {
      tokens_.accept("=", "ZLIB");
      if (accept_character_set_keyword(tokens_)) {
        column_.type.character_set = tokens_.read_name();
      }
      return true;
    }
    if (tokens_.accept("INVISIBLE")) {
      column_.is_invisible = true;
      return true;
    }
    if (tokens_.accept("COMMENT")) {
      column_.comment = tokens_.read_string();
      return true;
    }
    return tokens_.accept("VISIBLE");
  }

  TokenStream& tokens_;
  ast::ColumnDefinition& column_;
  TableChanges keys_;
};

// After FOREIGN KEY.
Change parse_foreign_key(TokenStream& tokens, std::string_view name) {
  auto& foreign_key = tokens.create<ast::ForeignKeyDefinition>();
  const bool is_conditional = accept_if_not_exists(tokens);
  foreign_key.name = name;
  foreign_key.index_name = parse_optional_name(tokens);
  foreign_key.column_names = tokens.read_identifier_list();
  parse_references(tokens, foreign_key);
  return {.type = Change::Type::kAddForeignKey,
          .is_conditional = is_conditional,
          .foreign_key = &foreign_key};
}

std::optional<IndexType> try_parse_index_type(TokenStream& tokens) {
  if (tokens.accept("PRIMARY", "KEY")) {
    return IndexType::kPrimary;
  }
  const IndexType type = tokens.accept("UNIQUE")     ? IndexType::kUnique
                         : tokens.accept("FULLTEXT") ? IndexType::kFulltext
                         : tokens.accept("SPATIAL")  ? IndexType::kSpatial
                                                     : IndexType::kPlain;
  const bool has_keyword = tokens.accept_any({"KEY", "INDEX"});
  return has_keyword || type != IndexType::kPlain ? std::optional(type) : std::nullopt;
}

void skip_option_value(TokenStream& tokens) {
  tokens.accept("=");
  if (tokens.get_token().type == TokenType::kInteger) {
    tokens.advance();
  } else {
    tokens.read_name();
  }
}

bool is_any_name(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(
      names, [name](std::string_view other) { return ascii::equals_ignoring_case(name, other); });
}

// SHOW CREATE TABLE quotes the names of the options that an engine defines.
bool accept_option_name(TokenStream& tokens, std::initializer_list<std::string_view> names) {
  const Token& token = tokens.get_token();
  if (token.type == TokenType::kQuotedIdentifier &&
      is_any_name(token.text.substr(1, token.text.size() - 2), names)) {
    tokens.advance();
    return true;
  }
  return tokens.accept_any(names);
}

}  // namespace

bool accept_disabled_encryption(TokenStream& tokens) {
  if (!tokens.accept("DEFAULT", "ENCRYPTION") &&
      !accept_option_name(tokens, {"ENCRYPTED", "ENCRYPTION"})) {
    return false;
  }
  tokens.accept("=");
  if (!is_any_name(tokens.read_name(), {"N", "NO", "DEFAULT"})) {
    throw_not_supported("encrypted tables");
  }
  return true;
}

std::string_view read_column_name(TokenStream& tokens) {
  const std::string_view name = tokens.read_table_name().name;
  return tokens.accept(".") ? tokens.read_identifier() : name;
}

bool accept_if_exists(TokenStream& tokens) {
  return tokens.accept("IF", "EXISTS");
}

bool accept_if_not_exists(TokenStream& tokens) {
  return tokens.accept("IF", "NOT", "EXISTS");
}

const ast::Expression* parse_default_value(TokenStream& tokens) {
  const TokenStream::Level level(tokens);
  const char* const start = tokens.get_position();
  if (tokens.accept("-")) {
    return make_call(tokens, start, "negate", {parse_primary(tokens)});
  }
  tokens.accept("+");
  return parse_primary(tokens);
}

void parse_column_definition(TokenStream& tokens, Change change, TableChanges& changes) {
  auto& column = tokens.create<ast::ColumnDefinition>();
  column.name = read_column_name(tokens);
  ColumnParser parser(tokens, column);
  parser.parse_type_and_attributes();
  change.column = &column;
  change.is_first = tokens.accept("FIRST");
  if (!change.is_first && tokens.accept("AFTER")) {
    change.after_column = tokens.read_identifier();
  }
  changes.push_back(change);
  for (Change key : parser.get_keys()) {
    key.is_conditional = change.is_conditional;
    changes.push_back(key);
  }
}

// Every index is ordered; as in InnoDB, USING HASH is only a hint.
void parse_index_algorithm(TokenStream& tokens, ast::IndexDefinition& index) {
  if (tokens.accept_any({"USING", "TYPE"})) {
    tokens.reject_any({"RTREE"}, "index type ");
    index.is_declared_btree = tokens.is_at("BTREE");
    tokens.expect_any({"BTREE", "HASH"});
  }
}

void parse_index_body(TokenStream& tokens, ast::IndexDefinition& index) {
  tokens.expect("(");
  index.parts = tokens.read_list(parse_key_part);
  tokens.expect(")");
  while (true) {
    parse_index_algorithm(tokens, index);
    if (tokens.is_at("WITH", "PARSER")) {
      throw_not_supported("FULLTEXT parsers");
    }
    if (tokens.accept("COMMENT")) {
      index.comment = tokens.read_string();
    } else if (tokens.accept("KEY_BLOCK_SIZE")) {
      skip_option_value(tokens);
    } else if (!tokens.accept_any({"VISIBLE", "INVISIBLE", "IGNORED"}) &&
               !tokens.accept("NOT", "IGNORED")) {
      return;
    }
  }
}

bool try_parse_constraint(TokenStream& tokens, TableChanges& changes) {
  if (tokens.is_at("PERIOD", "FOR")) {
    throw_not_supported("PERIOD FOR");
  }
  const bool is_constraint = tokens.accept("CONSTRAINT");
  const bool is_conditional = is_constraint && accept_if_not_exists(tokens);
  const std::string_view name = is_constraint ? parse_optional_name(tokens) : "";
  if (tokens.accept("CHECK")) {
    auto& check = tokens.create<ast::CheckDefinition>();
    check = {name, parse_check(tokens)};
    changes.push_back({.type = Change::Type::kAddCheck, .check = &check});
  } else if (tokens.accept("FOREIGN", "KEY")) {
    changes.push_back(parse_foreign_key(tokens, name));
  } else if (const std::optional<IndexType> type = try_parse_index_type(tokens)) {
    auto& index = tokens.create<ast::IndexDefinition>();
    changes.push_back({.type = Change::Type::kAddIndex,
                       .is_conditional = accept_if_not_exists(tokens),
                       .index = &index});
    index.type = *type;
    index.name = tokens.is_at_identifier() ? tokens.read_identifier() : name;
    parse_index_algorithm(tokens, index);
    parse_index_body(tokens, index);
  } else if (is_constraint) {
    tokens.throw_syntax_error();
  } else {
    return false;
  }
  changes.back().is_conditional |= is_conditional;
  return true;
}

bool try_parse_character_set_option(TokenStream& tokens, ast::CharacterSetClause& clause) {
  const bool has_default = tokens.accept("DEFAULT");
  const bool is_collation = tokens.accept("COLLATE");
  if (is_collation || accept_character_set_keyword(tokens)) {
    tokens.accept("=");
    std::string_view& name = is_collation ? clause.collation : clause.character_set;
    bool& is_default =
        is_collation ? clause.has_default_collation : clause.has_default_character_set;
    is_default = tokens.accept("DEFAULT");
    name = is_default ? std::string_view() : tokens.read_name();
    return true;
  }
  if (has_default) {
    tokens.throw_syntax_error();
  }
  return false;
}

bool try_parse_table_option(TokenStream& tokens, ast::TableOptions& options) {
  if (tokens.is_at("WITH", "SYSTEM", "VERSIONING")) {
    throw_not_supported("WITH SYSTEM VERSIONING");
  }
  tokens.reject_any({"PARTITION", "UNION", "CONNECTION", "SEQUENCE"}, "table option ");
  const auto accept_option = [&tokens](std::string_view name) {
    return tokens.accept(name, "=") || tokens.accept(name);
  };
  if (accept_option("ENGINE")) {
    options.engine = tokens.read_name();
  } else if (accept_option("AUTO_INCREMENT")) {
    options.auto_increment = tokens.read_unsigned();
  } else if (accept_option("COMMENT")) {
    options.comment = tokens.read_string();
  } else if (accept_option("ROW_FORMAT")) {
    options.row_format = tokens.read_name();
  } else if (tokens.accept("DATA", "DIRECTORY") || tokens.accept("INDEX", "DIRECTORY") ||
             accept_option_name(tokens, {"AUTOEXTEND_SIZE",
                                         "AVG_ROW_LENGTH",
                                         "CHECKSUM",
                                         "COMPRESSION",
                                         "DELAY_KEY_WRITE",
                                         "INSERT_METHOD",
                                         "KEY_BLOCK_SIZE",
                                         "MAX_ROWS",
                                         "MIN_ROWS",
                                         "PACK_KEYS",
                                         "PAGE_CHECKSUM",
                                         "PAGE_COMPRESSED",
                                         "PAGE_COMPRESSION_LEVEL",
                                         "STATS_AUTO_RECALC",
                                         "STATS_PERSISTENT",
                                         "STATS_SAMPLE_PAGES",
                                         "STORAGE",
                                         "TABLE_CHECKSUM",
                                         "TABLESPACE",
                                         "TRANSACTIONAL"})) {
    skip_option_value(tokens);
  } else {
    return accept_disabled_encryption(tokens) ||
           try_parse_character_set_option(tokens, options.defaults);
  }
  return true;
}

}  // namespace tenantdb::sql::grammar
