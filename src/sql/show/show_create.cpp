#include "sql/show/show_create.h"

#include <absl/strings/escaping.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "sql/catalog/long_keys.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/session/session_context.h"
#include "sql/storage_error.h"
#include "sql/types/format.h"

namespace tenantdb::sql {
namespace {

// Parentheses are needed unless the expression is a function call.
std::string format_default_expression(const std::string& text) {
  Arena arena;
  const ast::Expression& expression = parse_expression(text, arena);
  const auto* call = expression.try_as<ast::Call>();
  const bool is_function = call != nullptr && text.starts_with(std::string(call->name) + '(');
  return is_function ? text : '(' + text + ')';
}

std::string format_default_value(const ColumnDefinition& column, const TimeZone& time_zone,
                                 bool quotes_strings) {
  const Type& type = column.type;
  const Value value = column.default_value.get();
  if (type.id == TypeId::kBit) {
    return fmt::format("b'{:b}'", value.as_unsigned());
  }
  std::string text = format_value(value, ExpressionType(type), time_zone);
  if (type.is_numeric()) {
    return text;
  }
  Arena arena;
  const ConvertedText converted =
      convert_charset(text, type.get_charset(), Charset::kUtf8mb4, arena);
  // Quoted text would be converted to the table's character set when a BLOB's definition is loaded.
  const bool is_blob = type.is_large_object() && type.get_charset() == Charset::kBinary;
  if (converted.error_offset || (is_blob && !is_ascii(text))) {
    return "0x" + absl::BytesToHexString(text);
  }
  return quotes_strings || type.is_large_object() ? quote_string(converted.text)
                                                  : std::string(converted.text);
}

class TableFormatter {
 public:
  TableFormatter(const Table& table, const TableFormat& format)
      : format_(format), table_(table), definition_(*table.definition), mode_(format.sql_mode) {}

  std::string format_table() const {
    std::vector<std::string> lines;
    for (const ColumnDefinition& column : definition_.columns) {
      lines.push_back(format_column(column));
    }
    for (const IndexDefinition& index : definition_.indexes) {
      lines.push_back(format_index(index));
    }
    std::vector<ForeignKeyDefinition> foreign_keys = definition_.foreign_keys;
    std::ranges::sort(foreign_keys, {}, &ForeignKeyDefinition::name);
    for (const ForeignKeyDefinition& foreign_key : foreign_keys) {
      lines.push_back(format_foreign_key(foreign_key));
    }
    for (const CheckDefinition& check : definition_.checks) {
      lines.push_back(
          fmt::format("CONSTRAINT {} CHECK ({})", quote_identifier(check.name), check.expression));
    }
    const bool has_options = !mode_.has(SqlMode::kNoTableOptions) && !mode_.has(SqlMode::kAnsi);
    return fmt::format("CREATE {}TABLE {} (\n  {}\n){}", table_.is_temporary() ? "TEMPORARY " : "",
                       quote_identifier(definition_.name), fmt::join(lines, ",\n  "),
                       has_options ? format_options() : "");
  }

 private:
  std::string format_value_attributes(const ColumnDefinition& column) const {
    const std::string_view visibility = column.is_invisible ? " INVISIBLE" : "";
    if (column.is_generated()) {
      return fmt::format(" GENERATED ALWAYS AS ({}) {}{}", column.generated_expression,
                         column.is_declared_stored ? "STORED" : "VIRTUAL", visibility);
    }
    const Type& type = column.type;
    std::string text = !type.is_nullable               ? " NOT NULL"
                       : type.id == TypeId::kTimestamp ? " NULL"
                                                       : "";
    text += visibility;
    const std::optional<std::string> value = format_default(column, format_.time_zone);
    if (value || (type.is_nullable && !column.is_auto_increment)) {
      text += " DEFAULT " + value.value_or("NULL");
    }
    if (mode_.has(SqlMode::kNoFieldOptions)) return text;
    if (column.updates_to_current_timestamp) {
      text += " ON UPDATE " + format_current_timestamp(type);
    }
    return text + (column.is_auto_increment ? " AUTO_INCREMENT" : "");
  }

  std::string format_column(const ColumnDefinition& column) const {
    const Type& type = column.type;
    std::string text = quote_identifier(column.name) + ' ' + format_type(type);
    const bool implies_collation =
        type.is_uuid() || (type.is_string() && type.get_charset() == Charset::kBinary);
    if (type.collation != nullptr && type.collation != definition_.collation &&
        !implies_collation) {
      text += fmt::format(" CHARACTER SET {} COLLATE {}", get_charset_name(type.get_charset()),
                          type.collation->name);
    }
    text += format_value_attributes(column);
    text += column.comment.empty() ? "" : " COMMENT " + quote_string(column.comment);
    return text +
           (column.check_expression.empty() ? "" : " CHECK (" + column.check_expression + ')');
  }

  std::string format_index(const IndexDefinition& index) const {
    constexpr std::array kKeywords{"PRIMARY KEY", "UNIQUE KEY ", "KEY ", "FULLTEXT KEY "};
    const bool is_hashed = is_long_unique_key(definition_, index);
    std::vector<std::string> parts;
    for (const KeyPart& part : index.parts) {
      parts.push_back(quote_identifier(definition_.columns[part.column_index].name) +
                      (part.prefix_length != 0 && !index.is_spatial
                           ? fmt::format("({})", part.prefix_length)
                           : "") +
                      (part.is_descending && !is_hashed ? " DESC" : ""));
    }
    std::string options;
    if ((mode_.flags & (SqlMode::kNoKeyOptions | SqlMode::kNoFieldOptions | SqlMode::kAnsi)) == 0) {
      options += is_hashed ? " USING HASH" : index.is_declared_btree ? " USING BTREE" : "";
      options += index.comment.empty() ? "" : " COMMENT " + quote_string(index.comment);
    }
    return fmt::format(
        "{}{} ({}){}",
        index.is_spatial ? "SPATIAL KEY " : kKeywords[static_cast<std::size_t>(index.kind)],
        index.kind == IndexKind::kPrimary ? "" : quote_identifier(index.name),
        fmt::join(parts, ","), options);
  }

  std::string format_foreign_key(const ForeignKeyDefinition& foreign_key) const {
    std::vector<std::string> columns;
    std::vector<std::string> parent_columns;
    for (std::size_t part = 0; part < foreign_key.column_indexes.size(); ++part) {
      columns.push_back(
          quote_identifier(definition_.columns[foreign_key.column_indexes[part]].name));
      parent_columns.push_back(quote_identifier(foreign_key.parent_columns[part]));
    }
    const auto format_action = [](std::string_view event, ReferentialAction action) {
      return action == ReferentialAction::kRestrict
                 ? ""
                 : fmt::format(" ON {} {}", event, get_action_name(action));
    };
    return fmt::format("CONSTRAINT {} FOREIGN KEY ({}) REFERENCES {}{} ({}){}{}",
                       quote_identifier(foreign_key.name), fmt::join(columns, ", "),
                       foreign_key.parent_database.empty()
                           ? ""
                           : quote_identifier(foreign_key.parent_database) + '.',
                       quote_identifier(foreign_key.parent_table), fmt::join(parent_columns, ", "),
                       format_action("DELETE", foreign_key.on_delete),
                       format_action("UPDATE", foreign_key.on_update));
  }

  std::string format_options() const {
    std::string text = fmt::format(" ENGINE={}", get_engine_name(definition_.engine));
    if (const auto next_value = format_.next_auto_increment; next_value > 1) {
      text += fmt::format(" AUTO_INCREMENT={}", *next_value);
    }
    const Collation& collation = *definition_.collation;
    text += fmt::format(" DEFAULT CHARSET={}", get_charset_name(collation.charset));
    text += collation.charset == Charset::kBinary ? "" : fmt::format(" COLLATE={}", collation.name);
    text += definition_.engine == TableEngine::kAria ? " PAGE_CHECKSUM=1" : "";
    text += definition_.row_format.empty() ? "" : " ROW_FORMAT=" + definition_.row_format;
    return text +
           (definition_.comment.empty() ? "" : " COMMENT=" + quote_string(definition_.comment));
  }

  const TableFormat& format_;
  const Table& table_;
  const TableDefinition& definition_;
  const SqlMode mode_;
};

// Empty if the aliases in the view's query are the names of its columns.
std::string format_view_columns(const TableDefinition& view) {
  Arena arena;
  const ast::Query* query = &parse_query(view.view.query_text, arena);
  while (const auto* operation = query->try_as<ast::SetOperation>()) query = operation->left;
  const auto* select = query->try_as<ast::Select>();
  const auto has_name = [](const ast::SelectItem& item, const ColumnDefinition& column) {
    return item.alias == column.name;
  };
  if (select != nullptr && std::ranges::equal(select->items, view.columns, has_name)) return "";
  std::string text;
  for (const ColumnDefinition& column : view.columns) {
    text += (text.empty() ? " (" : ",") + quote_identifier(column.name);
  }
  return text + ")";
}

}  // namespace

std::string format_create_table(const Table& table, const TableFormat& format) {
  return TableFormatter(table, format).format_table();
}

std::string format_create_table(SessionContext& context, const Table& table) {
  return format_create_table(table, {context.get_sql_mode(), context.get_variables().time_zone,
                                     find_next_auto_increment(context, table)});
}

std::string get_definer_name(SessionContext& context, std::string_view definer) {
  const Login* login = find_cached_definer(context.get_catalog(), definer);
  return login != nullptr ? login->get_qualified_name() : std::string(definer);
}

std::string format_definer_clause(std::string_view definer_name) {
  const std::size_t separator = definer_name.rfind('@');
  return fmt::format("DEFINER={}@{}", quote_identifier(definer_name.substr(0, separator)),
                     quote_identifier(definer_name.substr(separator + 1)));
}

std::string format_create_view(SessionContext& context, const Table& view) {
  return format_create_view(view, get_definer_name(context, view.definition->view.definer),
                            context.get_sql_mode());
}

std::string format_create_view(const Table& view, std::string_view definer_name, SqlMode mode) {
  const ViewDefinition& definition = view.definition->view;
  const std::string check_clause =
      definition.check_option == CheckOption::kNone
          ? ""
          : fmt::format(" WITH {} CHECK OPTION",
                        kCheckOptionNames[static_cast<std::size_t>(definition.check_option)]);
  const std::string options = fmt::format(
      "ALGORITHM={} {} SQL SECURITY {} ", definition.get_algorithm_name(),
      format_definer_clause(definer_name), definition.has_invoker_rights ? "INVOKER" : "DEFINER");
  return fmt::format(
      "CREATE {}VIEW {} AS {}{}", mode.has(SqlMode::kAnsi) ? "" : options,
      quote_identifier(view.definition->name) + format_view_columns(*view.definition),
      definition.query_text, check_clause);
}

std::string format_create_database(const Database& database, bool if_not_exists) {
  return fmt::format("CREATE DATABASE {}{} /*!40100 DEFAULT CHARACTER SET {} COLLATE {} */",
                     if_not_exists ? "/*!32312 IF NOT EXISTS*/ " : "",
                     quote_identifier(database.name), get_charset_name(database.collation->charset),
                     database.collation->name);
}

std::optional<std::string> format_default(const ColumnDefinition& column, const TimeZone& time_zone,
                                          bool quotes_strings) {
  switch (column.default_kind) {
    case DefaultKind::kValue:
      return format_default_value(column, time_zone, quotes_strings);
    case DefaultKind::kCurrentTimestamp:
      return format_current_timestamp(column.type);
    case DefaultKind::kExpression:
      return format_default_expression(column.default_expression);
    case DefaultKind::kNone:
      break;
  }
  return std::nullopt;
}

std::string format_current_timestamp(const Type& type) {
  return type.scale == 0 ? "current_timestamp()" : fmt::format("current_timestamp({})", type.scale);
}

std::string_view get_action_name(ReferentialAction action) {
  constexpr std::array kNames{"RESTRICT", "NO ACTION", "CASCADE", "SET NULL"};
  return kNames[static_cast<std::size_t>(action)];
}

std::optional<std::uint64_t> find_next_auto_increment(SessionContext& context, const Table& table) {
  if (table.definition->kind != TableKind::kBase ||
      !table.definition->find_auto_increment_column()) {
    return std::nullopt;
  }
  if (table.definition->find_numbering_index()) {
    return 1;
  }
  txn::Transaction& transaction = table.is_temporary()
                                      ? context.get_transactions().get_session_transaction()
                                      : context.get_catalog_transaction();
  const std::uint64_t counter = get_or_throw(transaction.get_counter(table.get_row_space()));
  return std::min(context.get_inputs().record_count(counter), UINT64_MAX - 1) + 1;
}

}  // namespace tenantdb::sql
