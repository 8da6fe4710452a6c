// The clauses that define, change and select partitions.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using Change = ast::PartitionChange;
using Method = PartitionMethod;

ast::List<std::string_view> parse_names(TokenStream& tokens) {
  return tokens.read_list([](TokenStream& stream) { return stream.read_identifier(); });
}

ast::List<std::string_view> parse_names_or_all(TokenStream& tokens) {
  return tokens.accept("ALL") ? ast::List<std::string_view>() : parse_names(tokens);
}

ast::PartitionFunction parse_function(TokenStream& tokens, std::string_view count_keyword) {
  ast::PartitionFunction function{.is_linear = tokens.accept("LINEAR")};
  tokens.reject_any({"SYSTEM_TIME"}, "PARTITION BY ");
  const bool allows_values = !function.is_linear && count_keyword == "PARTITIONS";
  function.method = allows_values && tokens.is_at("RANGE")  ? Method::kRange
                    : allows_values && tokens.is_at("LIST") ? Method::kList
                    : tokens.is_at("KEY")                   ? Method::kKey
                                                            : Method::kHash;
  tokens.expect(kPartitionMethodNames[static_cast<std::size_t>(function.method)]);
  if (function.method == Method::kKey) {
    if (tokens.accept("ALGORITHM", "=") && tokens.read_unsigned() != 2)
      throw_not_supported("this ALGORITHM of PARTITION BY KEY");
    if (!tokens.accept("(", ")")) function.columns = tokens.read_identifier_list();
  } else if (function.method != Method::kHash && tokens.accept("COLUMNS")) {
    function.columns = tokens.read_identifier_list();
  } else {
    tokens.expect("(");
    function.expression = parse_expression(tokens);
    tokens.expect(")");
  }
  if (tokens.accept(count_keyword)) function.count = tokens.read_length();
  return function;
}

ast::ExpressionList parse_tuple(TokenStream& tokens) {
  tokens.expect("(");
  const ast::ExpressionList values = tokens.read_list([](TokenStream& stream) {
    return stream.accept("MAXVALUE") ? nullptr : parse_expression(stream);
  });
  tokens.expect(")");
  return values;
}

// After VALUES IN.
ast::List<ast::ExpressionList> parse_list_values(TokenStream& tokens) {
  if (tokens.accept("(", "DEFAULT", ")")) return {};
  tokens.expect("(");
  const auto tuples = tokens.read_list([](TokenStream& stream) {
    const ast::Expression* const value = parse_expression(stream);
    const auto* row = value->try_as<ast::Row>();
    return row != nullptr ? row->elements : stream.copy_list(&value, 1);
  });
  tokens.expect(")");
  return tuples;
}

// Returns the comment. The other options place MariaDB's files, and leave no trace.
std::string_view parse_options(TokenStream& tokens) {
  std::string_view comment;
  while (true) {
    const bool is_comment = tokens.is_at("COMMENT");
    if (!tokens.accept_any(
            {"COMMENT", "ENGINE", "MAX_ROWS", "MIN_ROWS", "NODEGROUP", "TABLESPACE"}) &&
        !tokens.accept("STORAGE", "ENGINE") && !tokens.accept("DATA", "DIRECTORY") &&
        !tokens.accept("INDEX", "DIRECTORY"))
      return comment;
    tokens.accept("=");
    if (is_comment) {
      comment = tokens.read_string();
    } else if (tokens.is_at_end()) {
      tokens.throw_syntax_error();
    } else {
      tokens.advance();
    }
  }
}

ast::PartitionDefinition parse_definition(TokenStream& tokens) {
  tokens.accept("PARTITION");
  ast::PartitionDefinition definition{tokens.read_identifier()};
  if (tokens.accept("VALUES", "LESS", "THAN")) {
    const ast::Expression* const max_value = nullptr;
    const ast::ExpressionList bound =
        tokens.accept("MAXVALUE") ? tokens.copy_list(&max_value, 1) : parse_tuple(tokens);
    definition.values_method = Method::kRange;
    definition.tuples = tokens.copy_list(&bound, 1);
  } else if (tokens.accept("VALUES", "IN")) {
    definition.values_method = Method::kList;
    definition.tuples = parse_list_values(tokens);
  } else if (tokens.accept("DEFAULT")) {
    definition.values_method = Method::kList;
  }
  definition.comment = parse_options(tokens);
  if (tokens.accept("(")) {
    definition.subpartition_names = tokens.read_list([](TokenStream& stream) {
      stream.expect("SUBPARTITION");
      const std::string_view name = stream.read_name();
      parse_options(stream);
      return name;
    });
    tokens.expect(")");
  }
  return definition;
}

ast::List<ast::PartitionDefinition> parse_definitions(TokenStream& tokens) {
  tokens.expect("(");
  const auto definitions = tokens.read_list(parse_definition);
  tokens.expect(")");
  return definitions;
}

// Consumes `verb` PARTITION, and the options that only concern MariaDB's binary log.
bool accept_partition_verb(TokenStream& tokens, std::string_view verb) {
  if (!tokens.accept(verb, "PARTITION")) return false;
  tokens.accept_any({"NO_WRITE_TO_BINLOG", "LOCAL"});
  return true;
}

}  // namespace

ast::List<std::string_view> parse_partition_selection(TokenStream& tokens) {
  return tokens.is_at("PARTITION", "(") && tokens.accept("PARTITION")
             ? tokens.read_identifier_list()
             : ast::List<std::string_view>();
}

const ast::PartitionChange* try_parse_partitioning(TokenStream& tokens) {
  const bool is_removal = tokens.accept("REMOVE", "PARTITIONING");
  if (!is_removal && !tokens.accept("PARTITION", "BY")) return nullptr;
  auto& change = tokens.create<Change>();
  if (is_removal) {
    change.type = Change::Type::kRemove;
    return &change;
  }
  change.function = parse_function(tokens, "PARTITIONS");
  if (tokens.accept("SUBPARTITION", "BY"))
    change.subfunction = parse_function(tokens, "SUBPARTITIONS");
  if (tokens.is_at("(") && !tokens.is_at("(", "SELECT"))
    change.definitions = parse_definitions(tokens);
  return &change;
}

const ast::PartitionChange* try_parse_partition_change(TokenStream& tokens) {
  using enum Change::Type;
  if (tokens.is_at("CONVERT", "PARTITION") || tokens.is_at("CONVERT", "TABLE"))
    throw_not_supported("CONVERT PARTITION and CONVERT TABLE");
  Change change;
  if (accept_partition_verb(tokens, "ADD")) {
    change = {kAdd, accept_if_not_exists(tokens)};
    if (tokens.accept("PARTITIONS")) {
      change.function.count = tokens.read_length();
    } else {
      change.definitions = parse_definitions(tokens);
    }
  } else if (accept_partition_verb(tokens, "DROP")) {
    change = {
        .type = kDrop, .is_conditional = accept_if_exists(tokens), .names = parse_names(tokens)};
  } else if (accept_partition_verb(tokens, "TRUNCATE")) {
    change = {.type = kTruncate, .names = parse_names_or_all(tokens)};
  } else if (accept_partition_verb(tokens, "REBUILD")) {
    change = {.type = kRebuild, .names = parse_names_or_all(tokens)};
  } else if (accept_partition_verb(tokens, "COALESCE")) {
    change = {.type = kCoalesce, .function = {.count = tokens.read_length()}};
  } else if (accept_partition_verb(tokens, "REORGANIZE")) {
    change = {.type = kReorganize, .names = parse_names(tokens)};
    tokens.expect("INTO");
    change.definitions = parse_definitions(tokens);
  } else if (accept_partition_verb(tokens, "EXCHANGE")) {
    const std::string_view name = tokens.read_identifier();
    tokens.expect("WITH", "TABLE");
    change = {.type = kExchange,
              .names = tokens.copy_list(&name, 1),
              .other_table = tokens.read_table_name()};
  } else {
    return nullptr;
  }
  return &(tokens.create<Change>() = change);
}

ast::Statement* try_parse_partition_maintenance(TokenStream& tokens, const ast::TableName& table) {
  using enum ast::MaintainTable::Operation;
  for (const auto& [verb, operation] : {std::pair("ANALYZE", kAnalyze),
                                        {"CHECK", kCheck},
                                        {"OPTIMIZE", kOptimize},
                                        {"REPAIR", kRepair}}) {
    if (!accept_partition_verb(tokens, verb)) continue;
    auto& maintenance = tokens.create<ast::MaintainTable>();
    maintenance.operation = operation;
    maintenance.names = tokens.copy_list(&table, 1);
    maintenance.partition_names = parse_names_or_all(tokens);
    return &maintenance;
  }
  return nullptr;
}

}  // namespace tenantdb::sql::grammar
