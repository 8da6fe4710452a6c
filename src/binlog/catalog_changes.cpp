#include "binlog/catalog_changes.h"

#include <fmt/format.h>

#include <algorithm>

#include "base/task.h"
#include "sql/access/logins.h"
#include "sql/catalog/stored_form.h"
#include "sql/inspect/counter_history.h"
#include "sql/parser/printer.h"
#include "sql/show/program_text.h"
#include "sql/show/show_create.h"
#include "sql/storage_error.h"

namespace tenantdb::binlog {
namespace {

using changelog::Mutation;
using sql::quote_identifier;
using sql::ReplicationMethod;
using sql::Table;

constexpr std::string_view kCreateKeyword = "CREATE";

bool is_base_table(const std::optional<Table>& table) {
  return table && table->definition->kind == sql::TableKind::kBase;
}

bool is_view(const std::optional<Table>& table) {
  return table && table->definition->kind == sql::TableKind::kView;
}

// Whether the change affects at most the table's triggers.
bool keeps_table(const std::optional<Table>& before, const std::optional<Table>& after) {
  return is_base_table(before) && is_base_table(after) && before->row_space == after->row_space &&
         before->definition == after->definition;
}

std::size_t count_kept_triggers(const Table& before, const Table& after) {
  const auto is_equal = [](const auto& left, const auto& right) {
    return sql::encode_program(*left) == sql::encode_program(*right);
  };
  return std::ranges::mismatch(before.triggers, after.triggers, is_equal).in1 -
         before.triggers.begin();
}

// MariaDB then creates those indexes itself, and so lets a later one replace them. It names each
// after its constraint or, if that has a generated name, after its first column.
Table omit_implicit_indexes(Table table) {
  sql::TableDefinition definition = *table.definition;
  std::size_t generated_name_count = 0;
  for (sql::ForeignKeyDefinition& key : definition.foreign_keys) {
    if (key.name == fmt::format("{}_ibfk_{}", definition.name, generated_name_count + 1)) {
      ++generated_name_count;
      key.name.clear();
    }
    const std::string& index_name =
        key.name.empty() ? definition.columns[key.column_indexes.front()].name : key.name;
    std::erase_if(definition.indexes, [&](const sql::IndexDefinition& index) {
      return index.is_implicit && index.name == index_name &&
             std::ranges::equal(index.parts, key.column_indexes, {}, &sql::KeyPart::column_index);
    });
  }
  table.definition = std::make_shared<const sql::TableDefinition>(std::move(definition));
  return table;
}

std::string allow_replacement(std::string create_statement) {
  return create_statement.insert(kCreateKeyword.size(), " OR REPLACE");
}

}  // namespace

// Removals precede creations, and each object follows those that it may need.
class CatalogChanges::StatementBuilder {
 public:
  StatementBuilder(const CatalogChanges& changes, const Names& names, std::int64_t commit_time)
      : changes_(changes), names_(names), commit_time_(commit_time) {}

  std::vector<SchemaStatement> build_statements() && {
    for (const auto& [before, after] : changes_.databases_) {
      change_database(before, after);
    }
    for (const auto& [before, after] : changes_.tables_) {
      if (before && !changes_.dropped_databases_.contains(before->database)) {
        remove_table(*before, after);
      }
    }
    std::vector<const Table*> views;
    for (const auto& [before, after] : changes_.tables_) {
      if (is_base_table(after)) {
        create_table(before, *after);
      } else if (after) {
        views.push_back(&*after);
      }
    }
    for (const ProgramChange& change : changes_.programs_) {
      if (!changes_.dropped_databases_.contains(change.database)) {
        change_program(change);
      }
    }
    create_views(views);
    return std::move(statements_);
  }

 private:
  SchemaStatement& add_statement(std::string database_name, std::string text) {
    yield_if_due();
    const std::uint16_t collation_id = sql::get_default_collation(sql::Charset::kUtf8mb4).id;
    return statements_.emplace_back(SchemaStatement{{.text = std::move(text),
                                                     .database = std::move(database_name),
                                                     .client_collation_id = collation_id,
                                                     .connection_collation_id = collation_id,
                                                     .server_collation_id = collation_id,
                                                     .time_zone = "SYSTEM",
                                                     .start_time = commit_time_}});
  }
  SchemaStatement& add_statement(DatabaseId database, std::string text) {
    return add_statement(names_.get_database_name(database), std::move(text));
  }

  std::string resolve_definer(const std::string& definer) const {
    return definer == sql::kMainDefiner ? names_.get_main_definer() : definer;
  }

  void change_database(const std::optional<sql::Database>& before,
                       const std::optional<sql::Database>& after) {
    const std::string& name = (before ? before : after)->name;
    const bool is_kept = before && after && before->id == after->id;
    if (before && !is_kept) {
      add_statement(name, "DROP DATABASE " + quote_identifier(name)).names_database = true;
    }
    if (after) {
      add_statement(name, fmt::format("{} DATABASE {} CHARACTER SET {} COLLATE `{}`",
                                      is_kept ? "ALTER" : "CREATE", quote_identifier(name),
                                      sql::get_charset_name(after->collation->charset),
                                      after->collation->name))
          .names_database = true;
    }
  }

  void remove_table(const Table& before, const std::optional<Table>& after) {
    if (keeps_table(before, after)) {
      for (const auto& trigger :
           std::span(before.triggers).subspan(count_kept_triggers(before, *after))) {
        add_statement(before.database, "DROP TRIGGER IF EXISTS " + quote_identifier(trigger->name));
      }
    } else if (!is_view(before) || !is_view(after)) {
      add_statement(before.database,
                    fmt::format("DROP {} IF EXISTS {}", is_view(before) ? "VIEW" : "TABLE",
                                quote_identifier(before.definition->name)));
    }
  }

  void create_table(const std::optional<Table>& before, const Table& after) {
    const bool is_kept = keeps_table(before, after);
    if (!is_kept) {
      sql::TableFormat format{.sql_mode = {0}};
      if (const auto counter = changes_.counters_.find(after.get_row_space());
          counter != changes_.counters_.end() && after.definition->find_auto_increment_column()) {
        format.next_auto_increment = std::min(counter->second, UINT64_MAX - 1) + 1;
      }
      // A default may be a date that only this mode accepts.
      add_statement(after.database, sql::format_create_table(omit_implicit_indexes(after), format))
          .sql_mode = sql::SqlMode::kAllowInvalidDates;
    }
    for (const auto& trigger :
         std::span(after.triggers).subspan(is_kept ? count_kept_triggers(*before, after) : 0)) {
      create_program(after.database, *trigger, after.definition->name);
    }
  }

  void change_program(const ProgramChange& change) {
    if (change.after) {
      return create_program(change.database, **change.after);
    }
    const sql::ProgramDefinition& program = **change.before;
    add_statement(
        change.database,
        fmt::format("DROP {} IF EXISTS {}", sql::get_keyword(sql::kProgramKeywords, program.kind),
                    quote_identifier(program.name)));
  }

  void create_program(DatabaseId database, const sql::ProgramDefinition& program,
                      std::string_view table_name = {}) {
    SchemaStatement& statement =
        add_statement(database, allow_replacement(sql::format_create_program(
                                    program, resolve_definer(program.definer), table_name)));
    statement.sql_mode = program.sql_mode.flags;
    statement.client_collation_id = sql::get_default_collation(program.client_charset).id;
    statement.connection_collation_id = program.connection_collation->id;
    statement.database_collation_id = program.database_collation->id;
    if (program.kind == sql::ProgramKind::kEvent) {
      statement.time_zone = program.schedule.time_zone;
    }
  }

  // Views may use each other, so several first get a query that needs no table.
  void create_views(std::span<const Table* const> views) {
    for (const Table* view : views.first(views.size() > 1 ? views.size() : 0)) {
      std::vector<std::string> items;
      for (const sql::ColumnDefinition& column : view->definition->columns) {
        items.push_back("1 AS " + quote_identifier(column.name));
      }
      add_statement(
          view->database,
          fmt::format("CREATE OR REPLACE {} VIEW {} AS SELECT {}",
                      sql::format_definer_clause(resolve_definer(view->definition->view.definer)),
                      quote_identifier(view->definition->name), fmt::join(items, ", ")));
    }
    for (const Table* view : views) {
      const std::string definer = resolve_definer(view->definition->view.definer);
      add_statement(view->database, allow_replacement(sql::format_create_view(*view, definer, {})))
          .connection_collation_id = view->definition->collation->id;
    }
  }

  const CatalogChanges& changes_;
  const Names& names_;
  const std::int64_t commit_time_;
  std::vector<SchemaStatement> statements_;
};

void CatalogChanges::add_mutation(DatabaseId database, const Mutation& mutation) {
  if (mutation.kind == Mutation::Kind::kAnnotation) {
    add_annotation(mutation.annotation);
  } else if (mutation.kind == Mutation::Kind::kRaiseCounter) {
    counters_[{database, mutation.space}] = mutation.counter;
  } else if (mutation.kind == Mutation::Kind::kWrite && mutation.space == txn::kCatalogSpace &&
             mutation.before != mutation.after) {
    add_entry(database, mutation);
  }
}

void CatalogChanges::add_annotation(std::string_view bytes) {
  sql::CommitAnnotation annotation = sql::get_or_throw(sql::decode_annotation(bytes));
  method_ = std::max(method_, annotation.statement.starts_with(sql::kRestoreStatementPrefix)
                                  ? ReplicationMethod::kDefinitions
                                  : annotation.replication_method);
  if (annotation.replicated_statement) {
    statement_ = std::move(annotation.replicated_statement);
  }
}

void CatalogChanges::add_entry(DatabaseId database, const Mutation& mutation) {
  const auto decode_images = [&mutation]<typename Entry>(Change<Entry>& change, auto decode) {
    change.before = mutation.before ? std::optional(decode(*mutation.before)) : std::nullopt;
    change.after = mutation.after ? std::optional(decode(*mutation.after)) : std::nullopt;
  };
  if (database == kSystemDatabase) {
    if (mutation.key.starts_with(sql::kDatabaseKeyPrefix)) {
      auto& change = databases_.emplace_back();
      decode_images(change, sql::decode_database);
      if (change.before && (!change.after || change.after->id != change.before->id)) {
        dropped_databases_.insert(change.before->id);
      }
    }
  } else if (mutation.key.starts_with(sql::kTableKeyPrefix)) {
    auto& change = tables_.emplace_back();
    decode_images(change, [database](std::string_view bytes) {
      return sql::decode_table(bytes, {.id = database});
    });
    if (is_base_table(change.before) && !keeps_table(change.before, change.after)) {
      dropped_row_spaces_.insert(change.before->get_row_space());
    }
  } else if (mutation.key.starts_with(sql::kProgramKeyPrefix)) {
    programs_.emplace_back().database = database;
    decode_images(programs_.back(), sql::decode_program);
  }
}

bool CatalogChanges::may_have_moved_rows() const {
  return !dropped_row_spaces_.empty() &&
         std::ranges::any_of(tables_, is_base_table, &Change<Table>::after);
}

std::vector<SchemaStatement> CatalogChanges::make_statements(const Names& names,
                                                             std::int64_t commit_time) const {
  if (method_ == ReplicationMethod::kStatement) {
    return statement_ ? std::vector<SchemaStatement>{{*statement_}}
                      : std::vector<SchemaStatement>();
  }
  if (method_ == ReplicationMethod::kUnknown && may_have_moved_rows()) {
    sql::throw_storage_error(
        Error{ErrorCode::kFailedPrecondition,
              "a release without a binlog has altered a table; start from a newer dump"});
  }
  return StatementBuilder(*this, names, commit_time).build_statements();
}

bool CatalogChanges::covers_rows(txn::Space space) const {
  return method_ == ReplicationMethod::kStatement || dropped_row_spaces_.contains(space) ||
         dropped_databases_.contains(space.database);
}

}  // namespace tenantdb::binlog
