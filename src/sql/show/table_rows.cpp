#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>

#include "sql/catalog/foreign_key_index.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/views.h"
#include "sql/show/information_rows.h"
#include "sql/show/show_create.h"

namespace tenantdb::sql {
namespace {

struct TableSizes {
  std::uint64_t row_count = 0;
  std::uint64_t data_bytes = 0;
  std::uint64_t index_bytes = 0;

  std::uint64_t get_average_row_bytes() const {
    return row_count != 0 ? data_bytes / row_count : 0;
  }
};

TableSizes get_sizes(SessionContext& context, const Table& table) {
  txn::Transaction& transaction = context.get_catalog_transaction();
  const txn::SpaceStatistics rows = transaction.get_space_statistics(table.get_row_space());
  TableSizes sizes{rows.key_count, rows.byte_count};
  for (const SpaceId space : table.index_spaces) {
    if (space != table.row_space) {
      sizes.index_bytes += transaction.get_space_statistics({table.database, space}).byte_count;
    }
  }
  const auto [row_count, data_bytes, index_bytes] = sizes;
  StatementRecord& inputs = context.get_inputs();
  return {inputs.record_count(row_count), inputs.record_count(data_bytes),
          inputs.record_count(index_bytes)};
}

Cell get_creation_time(SessionContext& context, const Table& table) {
  return Cell(Value::from_datetime(context.get_variables().time_zone.to_local(
      from_unix_microseconds(table.creation_time * kMicrosecondsPerSecond))));
}

bool serves_as_primary_key(const TableDefinition& definition, const IndexDefinition& index) {
  return &index == &definition.indexes.front() && definition.has_clustered_index();
}

std::string_view get_key_label(const TableDefinition& definition, std::uint32_t column) {
  std::string_view label;
  for (const IndexDefinition& index : definition.indexes) {
    if (serves_as_primary_key(definition, index) &&
        std::ranges::count(index.parts, column, &KeyPart::column_index) != 0) {
      return "PRI";
    }
    if (index.parts.front().column_index == column && label != "UNI") {
      label = index.is_unique() && index.parts.size() == 1 ? "UNI" : "MUL";
    }
  }
  return label;
}

std::string describe_value_source(const ColumnDefinition& column) {
  if (column.is_generated()) {
    return column.is_declared_stored ? "STORED GENERATED" : "VIRTUAL GENERATED";
  }
  if (column.updates_to_current_timestamp) {
    return "on update " + format_current_timestamp(column.type);
  }
  return column.is_auto_increment ? "auto_increment" : "";
}

std::string get_extra(const ColumnDefinition& column) {
  const std::string source = describe_value_source(column);
  return source + (!column.is_invisible ? "" : source.empty() ? "INVISIBLE" : ", INVISIBLE");
}

std::optional<std::uint64_t> get_numeric_precision(const Type& type) {
  constexpr std::uint64_t kIntegerDigits[] = {3, 5, 7, 10, 19};
  if (type.is_integer()) {
    const bool has_extra_digit =
        type.is_unsigned && (type.id == TypeId::kBigInt || type.id == TypeId::kMediumInt);
    return kIntegerDigits[static_cast<int>(type.id) - static_cast<int>(TypeId::kTinyInt)] +
           (has_extra_digit ? 1 : 0);
  }
  return type.is_numeric() && type.id != TypeId::kYear ? std::optional<std::uint64_t>(type.length)
                                                       : std::nullopt;
}

// In characters and in bytes.
std::pair<Cell, Cell> get_maximum_lengths(const Type& type) {
  if (!type.has_collation() || type.is_uuid() || type.is_geometry()) {
    return {};
  }
  const std::uint64_t length = type.get_display_length();
  return {length,
          type.is_large_object() ? length : length * get_max_character_bytes(type.get_charset())};
}

std::string format_column_privileges(SessionContext& context, const Table& table) {
  const Privileges privileges =
      context.get_session_login().get_login().get_privileges(table.database_name) &
      (kSelectPrivilege | kInsertPrivilege | kUpdatePrivilege | kReferencesPrivilege);
  return absl::AsciiStrToLower(fmt::to_string(fmt::join(list_privilege_names(privileges), ",")));
}

Cell find_referenced_index_name(SessionContext& context, const QualifiedName& parent_name,
                                const ForeignKeyDefinition& foreign_key) {
  const Table* parent = context.get_catalog().find_table(parent_name.database, parent_name.name);
  if (parent == nullptr) return {};
  const TableDefinition& definition = *parent->definition;
  const auto match =
      find_foreign_key_index(definition, find_parent_columns(foreign_key, definition));
  return match ? Cell(definition.indexes[match->index].name) : Cell();
}

template <typename Visit>
void visit_checks(const TableDefinition& definition, Visit visit) {
  for (const ColumnDefinition& column : definition.columns) {
    if (!column.check_expression.empty()) {
      visit(column.name, "Column", column.check_expression);
    }
  }
  for (const CheckDefinition& check : definition.checks) {
    visit(check.name, "Table", check.expression);
  }
}

// Returns the declared row format, or else the one that the declared engine would choose.
std::string get_row_format(const TableDefinition& definition) {
  if (!definition.row_format.empty()) {
    return definition.row_format.front() + absl::AsciiStrToLower(definition.row_format.substr(1));
  }
  if (definition.engine == TableEngine::kAria) return "Page";
  if (definition.engine == TableEngine::kMemory) return "Fixed";
  const bool has_variable_length =
      std::ranges::any_of(definition.columns, [](const ColumnDefinition& column) {
        return column.type.id == TypeId::kVarchar || column.type.is_large_object();
      });
  return definition.engine == TableEngine::kInnoDb || has_variable_length ? "Dynamic" : "Fixed";
}

}  // namespace

void add_table_rows(const RowOutput& output, const Table& table) {
  const TableDefinition& definition = *table.definition;
  if (definition.kind != TableKind::kBase) {
    const bool is_view = definition.kind == TableKind::kView;
    return output.add_row({kCatalogName,
                           table.database_name,
                           definition.name,
                           is_view ? "VIEW" : "SYSTEM VIEW",
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           {},
                           is_view ? "VIEW" : "",
                           {},
                           {}});
  }
  const TableSizes sizes = get_sizes(output.context, table);
  output.add_row({kCatalogName,
                  table.database_name,
                  definition.name,
                  "BASE TABLE",
                  get_engine_name(definition.engine),
                  10,
                  get_row_format(definition),
                  sizes.row_count,
                  sizes.get_average_row_bytes(),
                  sizes.data_bytes,
                  0,
                  sizes.index_bytes,
                  0,
                  find_next_auto_increment(output.context, table),
                  get_creation_time(output.context, table),
                  {},
                  {},
                  definition.collation->name,
                  {},
                  definition.row_format.empty() ? "" : "row_format=" + definition.row_format,
                  definition.comment,
                  0,
                  "N"});
}

void add_partition_rows(const RowOutput& output, const Table& table) {
  if (table.definition->kind == TableKind::kBase) {
    const TableSizes sizes = get_sizes(output.context, table);
    output.add_row({kCatalogName,
                    table.database_name,
                    table.definition->name,
                    {},
                    {},
                    {},
                    {},
                    {},
                    {},
                    {},
                    {},
                    {},
                    sizes.row_count,
                    sizes.get_average_row_bytes(),
                    sizes.data_bytes,
                    {},
                    sizes.index_bytes,
                    0,
                    get_creation_time(output.context, table),
                    {},
                    {},
                    {},
                    "",
                    "",
                    {}});
  }
}

void add_view_rows(const RowOutput& output, const Table& table) {
  if (table.definition->kind != TableKind::kView) {
    return;
  }
  const ViewDefinition& view = table.definition->view;
  const bool shows_text =
      (output.context.get_session_login().get_login().get_privileges(table.database_name) &
       kShowViewPrivilege) != 0;
  output.add_row(
      {kCatalogName, table.database_name, table.definition->name, shows_text ? view.query_text : "",
       kCheckOptionNames[static_cast<std::size_t>(view.check_option)],
       is_view_updatable(view) ? "YES" : "NO", get_definer_name(output.context, view.definer),
       view.has_invoker_rights ? "INVOKER" : "DEFINER", "utf8mb4",
       table.definition->collation->name, view.get_algorithm_name()});
}

TypeCells describe_type(const Type& type) {
  const bool is_text = type.get_charset() != Charset::kBinary && !type.is_uuid();
  const bool has_scale = type.is_integer() || type.id == TypeId::kDecimal ||
                         (type.is_floating() && type.scale != kFloatingScale);
  const std::pair<Cell, Cell> lengths = get_maximum_lengths(type);
  return {get_type_name(type),
          lengths.first,
          lengths.second,
          get_numeric_precision(type),
          has_scale ? Cell(type.scale) : Cell(),
          type.is_temporal() && type.id != TypeId::kDate ? Cell(type.scale) : Cell(),
          is_text ? Cell(get_charset_name(type.get_charset())) : Cell(),
          is_text ? Cell(type.collation->name) : Cell(),
          format_type(type)};
}

void add_column_rows(const RowOutput& output, const Table& stored_table) {
  const Table table = stored_table.definition->kind == TableKind::kView
                          ? refresh_view_columns(output.context, stored_table)
                          : stored_table;
  const TableDefinition& definition = *table.definition;
  const std::string privileges = format_column_privileges(output.context, table);
  for (std::uint32_t index = 0; index < definition.columns.size(); ++index) {
    const ColumnDefinition& column = definition.columns[index];
    if (column.is_index_expression()) {
      continue;
    }
    const Type& type = column.type;
    std::optional<std::string> default_text =
        format_default(column, output.context.get_variables().time_zone, !output.is_for_show);
    if (!default_text && type.is_nullable && !output.is_for_show) {
      default_text = "NULL";
    }
    std::vector<Cell> row{kCatalogName,
                          table.database_name,
                          definition.name,
                          column.name,
                          index + 1,
                          default_text,
                          type.is_nullable ? "YES" : "NO"};
    std::ranges::move(describe_type(type), std::back_inserter(row));
    row.insert(row.end(), {get_key_label(definition, index), get_extra(column), privileges,
                           column.comment, column.is_generated() ? "ALWAYS" : "NEVER",
                           column.is_generated() ? Cell(column.generated_expression) : Cell()});
    output.consume(row);
  }
}

// The cardinality is known only for the whole of a unique key.
void add_index_rows(const RowOutput& output, const Table& table) {
  const TableDefinition& definition = *table.definition;
  for (const IndexDefinition& index : definition.indexes) {
    const bool is_fulltext = index.kind == IndexKind::kFulltext;
    for (std::size_t position = 1; position <= index.parts.size(); ++position) {
      const KeyPart& part = index.parts[position - 1];
      const ColumnDefinition& column = definition.columns[part.column_index];
      const bool has_cardinality =
          index.is_unique() && position == index.parts.size() && !table.is_temporary();
      output.add_row({kCatalogName,
                      table.database_name,
                      definition.name,
                      !index.is_unique(),
                      table.database_name,
                      index.name,
                      position,
                      column.name,
                      is_fulltext ? Cell() : Cell(part.is_descending ? "D" : "A"),
                      has_cardinality ? Cell(get_sizes(output.context, table).row_count) : Cell(),
                      part.prefix_length != 0 ? Cell(part.prefix_length) : Cell(),
                      {},
                      column.type.is_nullable ? "YES" : "",
                      is_fulltext        ? "FULLTEXT"
                      : index.is_spatial ? "SPATIAL"
                                         : "BTREE",
                      "",
                      index.comment,
                      "NO"});
    }
  }
}

void add_constraint_rows(const RowOutput& output, const Table& table) {
  const TableDefinition& definition = *table.definition;
  const auto add_constraint = [&](const std::string& name, const char* type) {
    output.add_row(
        {kCatalogName, table.database_name, name, table.database_name, definition.name, type});
  };
  for (const IndexDefinition& index : definition.indexes) {
    if (index.is_unique()) {
      add_constraint(index.name, index.kind == IndexKind::kPrimary ? "PRIMARY KEY" : "UNIQUE");
    }
  }
  visit_checks(definition, [&](const std::string& name, const char*, const std::string&) {
    add_constraint(name, "CHECK");
  });
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    add_constraint(foreign_key.name, "FOREIGN KEY");
  }
}

void add_key_column_rows(const RowOutput& output, const Table& table) {
  const TableDefinition& definition = *table.definition;
  const std::string& database = table.database_name;
  for (const IndexDefinition& index : definition.indexes) {
    for (std::size_t part = 0; index.is_unique() && part < index.parts.size(); ++part) {
      output.add_row({kCatalogName,
                      database,
                      index.name,
                      kCatalogName,
                      database,
                      definition.name,
                      definition.columns[index.parts[part].column_index].name,
                      part + 1,
                      {},
                      {},
                      {},
                      {}});
    }
  }
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    const QualifiedName parent = get_parent_name(database, foreign_key);
    for (std::size_t part = 0; part < foreign_key.column_indexes.size(); ++part) {
      output.add_row({kCatalogName, database, foreign_key.name, kCatalogName, database,
                      definition.name, definition.columns[foreign_key.column_indexes[part]].name,
                      part + 1, part + 1, parent.database, parent.name,
                      foreign_key.parent_columns[part]});
    }
  }
}

void add_foreign_key_rows(const RowOutput& output, const Table& table) {
  for (const ForeignKeyDefinition& foreign_key : table.definition->foreign_keys) {
    const QualifiedName parent = get_parent_name(table.database_name, foreign_key);
    output.add_row({kCatalogName, table.database_name, foreign_key.name, kCatalogName,
                    parent.database,
                    find_referenced_index_name(output.context, parent, foreign_key), "NONE",
                    get_action_name(foreign_key.on_update), get_action_name(foreign_key.on_delete),
                    table.definition->name, parent.name});
  }
}

void add_check_rows(const RowOutput& output, const Table& table) {
  visit_checks(*table.definition,
               [&](const std::string& name, const char* level, const std::string& expression) {
                 output.add_row({kCatalogName, table.database_name, table.definition->name, name,
                                 level, expression});
               });
}

}  // namespace tenantdb::sql
