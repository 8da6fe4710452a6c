// ALTER TABLE, CREATE INDEX and DROP INDEX.

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using Change = ast::TableChange;

void parse_addition(TokenStream& tokens, TableChanges& changes) {
  tokens.reject_any({"PARTITION"});
  if (tokens.is_at("SYSTEM", "VERSIONING")) {
    throw_not_supported("ADD SYSTEM VERSIONING");
  }
  if (try_parse_constraint(tokens, changes)) {
    return;
  }
  tokens.accept("COLUMN");
  const Change change{.type = Change::Type::kAddColumn,
                      .is_conditional = accept_if_not_exists(tokens)};
  if (!tokens.accept("(")) {
    parse_column_definition(tokens, change, changes);
    return;
  }
  do {
    if (!try_parse_constraint(tokens, changes)) {
      parse_column_definition(tokens, change, changes);
    }
  } while (tokens.accept(","));
  tokens.expect(")");
}

Change parse_removal(TokenStream& tokens) {
  tokens.reject_any({"PARTITION"});
  if (tokens.accept("PRIMARY", "KEY")) {
    return {.type = Change::Type::kDropIndex, .name = "PRIMARY"};
  }
  Change change{.type = Change::Type::kDropColumn};
  if (tokens.accept_any({"INDEX", "KEY"})) {
    change.type = Change::Type::kDropIndex;
  } else if (tokens.accept("FOREIGN", "KEY")) {
    change.type = Change::Type::kDropForeignKey;
  } else if (tokens.accept_any({"CONSTRAINT", "CHECK"})) {
    change.type = Change::Type::kDropConstraint;
  } else {
    tokens.accept("COLUMN");
  }
  change.is_conditional = accept_if_exists(tokens);
  change.name = read_column_name(tokens);
  tokens.accept_any({"RESTRICT", "CASCADE"});
  return change;
}

void parse_column_change(TokenStream& tokens, bool renames, TableChanges& changes) {
  tokens.accept("COLUMN");
  Change change{.type = Change::Type::kChangeColumn, .is_conditional = accept_if_exists(tokens)};
  if (renames) {
    change.name = read_column_name(tokens);
  }
  const std::size_t index = changes.size();
  parse_column_definition(tokens, change, changes);
  if (!renames) {
    changes[index].name = changes[index].column->name;
  }
}

Change parse_default_change(TokenStream& tokens) {
  tokens.reject_any({"INDEX", "KEY", "CHECK", "CONSTRAINT"}, "ALTER TABLE ... ALTER ");
  tokens.accept("COLUMN");
  Change change{.type = Change::Type::kSetDefault, .is_conditional = accept_if_exists(tokens)};
  change.name = read_column_name(tokens);
  if (!tokens.accept("DROP", "DEFAULT")) {
    tokens.expect("SET", "DEFAULT");
    change.default_value = parse_default_value(tokens);
  }
  return change;
}

void parse_renaming(TokenStream& tokens, ast::AlterTable& alter, TableChanges& changes) {
  const bool is_column = tokens.accept("COLUMN");
  if (!is_column && !tokens.accept_any({"INDEX", "KEY"})) {
    tokens.accept_any({"TO", "AS", "="});
    alter.new_name = tokens.read_table_name();
    return;
  }
  Change change{.type = is_column ? Change::Type::kRenameColumn : Change::Type::kRenameIndex,
                .is_conditional = accept_if_exists(tokens)};
  change.name = tokens.read_identifier();
  tokens.expect("TO");
  change.new_name = tokens.read_identifier();
  changes.push_back(change);
}

bool try_parse_execution_option(TokenStream& tokens, ast::AlterTable& alter) {
  if (tokens.accept("ALGORITHM")) {
    tokens.accept("=");
    alter.requires_instant = tokens.is_at("INSTANT");
    alter.requires_copy = tokens.is_at("COPY");
    tokens.expect_any({"DEFAULT", "INSTANT", "NOCOPY", "INPLACE", "COPY"});
    return true;
  }
  if (tokens.accept("LOCK")) {
    tokens.accept("=");
    alter.requires_no_lock = tokens.is_at("NONE");
    alter.requires_lock = tokens.is_at_any({"SHARED", "EXCLUSIVE"});
    tokens.expect_any({"DEFAULT", "NONE", "SHARED", "EXCLUSIVE"});
    return true;
  }
  return false;
}

// As in InnoDB, DISABLE KEYS and ENABLE KEYS have no effect.
bool accept_storage_hint(TokenStream& tokens) {
  return tokens.accept("DISABLE", "KEYS") || tokens.accept("ENABLE", "KEYS");
}

void parse_alteration(TokenStream& tokens, ast::AlterTable& alter, TableChanges& changes) {
  tokens.reject_any(
      {"ORDER", "DISCARD", "IMPORT", "REMOVE", "REORGANIZE", "COALESCE", "EXCHANGE", "TRUNCATE"},
      "ALTER TABLE ... ");
  if (tokens.accept("ADD")) {
    parse_addition(tokens, changes);
  } else if (tokens.accept("DROP")) {
    changes.push_back(parse_removal(tokens));
  } else if (tokens.accept("CHANGE")) {
    parse_column_change(tokens, true, changes);
  } else if (tokens.accept("MODIFY")) {
    parse_column_change(tokens, false, changes);
  } else if (tokens.accept("ALTER")) {
    changes.push_back(parse_default_change(tokens));
  } else if (tokens.accept("RENAME")) {
    parse_renaming(tokens, alter, changes);
  } else if (tokens.accept("CONVERT", "TO")) {
    Change change{.type = Change::Type::kConvertCharacterSet};
    while (try_parse_character_set_option(tokens, change.character_set)) {
    }
    changes.push_back(change);
  } else if (tokens.accept("FORCE")) {
    alter.forces_rebuild = true;
  } else if (!try_parse_execution_option(tokens, alter) && !accept_storage_hint(tokens)) {
    if (!try_parse_table_option(tokens, alter.options)) {
      tokens.throw_syntax_error();
    }
    while (try_parse_table_option(tokens, alter.options)) {
    }
  }
}

void parse_execution_options(TokenStream& tokens, ast::AlterTable& alter) {
  while (try_parse_execution_option(tokens, alter)) {
  }
}

}  // namespace

ast::Statement& parse_alter_table(TokenStream& tokens, bool is_ignore) {
  auto& alter = tokens.create<ast::AlterTable>();
  alter.is_ignore = is_ignore;
  alter.if_exists = accept_if_exists(tokens);
  alter.name = tokens.read_table_name();
  tokens.reject_any({"WAIT", "NOWAIT"}, "DDL with ");
  TableChanges changes;
  if (!tokens.is_at_end()) {
    do {
      parse_alteration(tokens, alter, changes);
    } while (tokens.accept(","));
  }
  alter.changes = tokens.copy_list(changes);
  return alter;
}

ast::Statement& parse_create_index(TokenStream& tokens, bool or_replace) {
  auto& alter = tokens.create<ast::AlterTable>();
  alter.is_index_statement = true;
  auto& index = tokens.create<ast::IndexDefinition>();
  if (tokens.accept("UNIQUE")) {
    index.type = ast::IndexDefinition::Type::kUnique;
  } else if (tokens.accept("FULLTEXT")) {
    index.type = ast::IndexDefinition::Type::kFulltext;
  } else if (tokens.accept("SPATIAL")) {
    index.type = ast::IndexDefinition::Type::kSpatial;
  }
  tokens.expect("INDEX");
  const bool is_conditional = accept_if_not_exists(tokens);
  index.name = tokens.read_identifier();
  parse_index_algorithm(tokens, index);
  tokens.expect("ON");
  alter.name = tokens.read_table_name();
  parse_index_body(tokens, index);
  parse_execution_options(tokens, alter);
  TableChanges changes;
  if (or_replace) {
    changes.push_back(
        {.type = Change::Type::kDropIndex, .is_conditional = true, .name = index.name});
  }
  changes.push_back(
      {.type = Change::Type::kAddIndex, .is_conditional = is_conditional, .index = &index});
  alter.changes = tokens.copy_list(changes);
  return alter;
}

ast::Statement& parse_drop_index(TokenStream& tokens) {
  auto& alter = tokens.create<ast::AlterTable>();
  alter.is_index_statement = true;
  Change change{.type = Change::Type::kDropIndex, .is_conditional = accept_if_exists(tokens)};
  change.name = tokens.read_identifier();
  tokens.expect("ON");
  alter.name = tokens.read_table_name();
  parse_execution_options(tokens, alter);
  alter.changes = tokens.copy_list(&change, 1);
  return alter;
}

}  // namespace tenantdb::sql::grammar
