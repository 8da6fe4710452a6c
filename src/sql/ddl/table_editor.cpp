// Table options, drops and columns.

#include "sql/ddl/table_editor.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <set>

#include "sql/ddl/columns.h"
#include "sql/ddl/names.h"
#include "sql/ddl/stored_expressions.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {
namespace {

using Change = ast::TableChange;

constexpr std::size_t kMaxColumnCount = 1017;
constexpr std::size_t kMaxChangeCount = 2048;
constexpr std::uint64_t kMaxRowBytes = 65'535;
constexpr std::size_t kMaxTableCommentLength = 2048;

bool is_any_of(std::string_view name, std::initializer_list<std::string_view> names) {
  return std::ranges::any_of(
      names, [name](std::string_view other) { return are_names_equal(other, name); });
}

template <typename Element>
bool erase_named(std::vector<Element>& elements, std::string_view name) {
  return std::erase_if(elements, [name](const Element& element) {
           return are_names_equal(element.name, name);
         }) != 0;
}

// Disregards the checks that the type JSON implies.
bool has_expressions(const TableDefinition& definition) {
  return !definition.checks.empty() ||
         std::ranges::any_of(definition.columns, [](const ColumnDefinition& column) {
           return column.is_generated() || !column.default_expression.empty() ||
                  (!column.check_expression.empty() &&
                   column.check_expression != make_json_check(column.name));
         });
}

}  // namespace

TableEditor::TableEditor(SessionContext& context, std::string_view database_name,
                         const TableDefinition& original)
    : context_(context),
      database_name_(database_name),
      original_(original),
      draft_{original},
      is_redefined_(original.columns.size()) {
  for (std::uint32_t index = 0; index < original.columns.size(); ++index) {
    draft_.source_columns.emplace_back(index);
  }
}

void TableEditor::apply_options(const ast::TableOptions& options) {
  if (!options.engine.empty()) {
    definition_.engine = get_engine(options.engine);
  }
  if (is_any_of(options.row_format,
                {"DYNAMIC", "COMPACT", "COMPRESSED", "REDUNDANT", "FIXED", "PAGE"})) {
    definition_.row_format = absl::AsciiStrToUpper(std::string(options.row_format));
  } else if (is_any_of(options.row_format, {"DEFAULT"})) {
    definition_.row_format.clear();
  } else if (!options.row_format.empty()) {
    throw_not_supported(fmt::format("ROW_FORMAT={}", options.row_format));
  }
  // MariaDB could not load an InnoDB table with another engine's row format.
  if (definition_.engine == TableEngine::kInnoDb &&
      is_any_of(definition_.row_format, {"FIXED", "PAGE"})) {
    definition_.row_format.clear();
  }
  if (options.comment) {
    validate_comment(*options.comment, definition_.name, kMaxTableCommentLength);
    definition_.comment = *options.comment;
  }
  apply_character_set(options.defaults);
}

void TableEditor::apply_character_set(const ast::CharacterSetClause& clause) {
  declares_collation_ |= !clause.character_set.empty() || !clause.collation.empty();
  const Database* database = clause.has_default_character_set
                                 ? context_.get_catalog().find_database(database_name_)
                                 : nullptr;
  definition_.collation = &resolve_character_set_clause(
      clause, *definition_.collation, *(database ? database->collation : definition_.collation));
}

void TableEditor::report_missing(const Change& change, std::string_view kind) {
  context_.report_failure(
      change.is_conditional, ErrorNumber::kCannotDropColumnOrKey,
      fmt::format("Can't DROP {} `{}`; check that it exists", kind, change.name));
}

void TableEditor::erase_column(std::uint32_t index) {
  definition_.columns.erase(definition_.columns.begin() + index);
  draft_.source_columns.erase(draft_.source_columns.begin() + index);
}

void TableEditor::drop_column(const Change& change) {
  const std::optional<std::uint32_t> index = definition_.find_column(change.name);
  if (!index) {
    return report_missing(change, "COLUMN");
  }
  const std::set<std::uint32_t> only_this_column{*draft_.source_columns[*index]};
  std::erase_if(definition_.checks, [&](const CheckDefinition& check) {
    return list_used_columns(check.expression, original_) == only_this_column;
  });
  erase_column(*index);
}

void TableEditor::apply_removal(const Change& change) {
  if (change.type == Change::Type::kDropColumn) {
    drop_column(change);
  } else if (change.type == Change::Type::kDropIndex) {
    if (!erase_named(definition_.indexes, change.name)) {
      report_missing(change, "INDEX");
    }
  } else if (change.type == Change::Type::kDropForeignKey) {
    if (!erase_named(definition_.foreign_keys, change.name)) {
      report_missing(change, "FOREIGN KEY");
    }
  } else if (change.type == Change::Type::kDropConstraint &&
             !erase_named(definition_.checks, change.name) &&
             !erase_named(definition_.foreign_keys, change.name)) {
    const std::optional<std::uint32_t> index = definition_.find_index(change.name);
    if (index && definition_.indexes[*index].is_unique()) {
      erase_named(definition_.indexes, change.name);
    } else {
      report_missing(change, "CONSTRAINT");
    }
  }
}

std::optional<std::uint32_t> TableEditor::find_current_column(
    std::optional<std::uint32_t> original_index) const {
  const auto match = std::ranges::find(draft_.source_columns, original_index);
  if (!original_index || match == draft_.source_columns.end()) {
    return std::nullopt;
  }
  return static_cast<std::uint32_t>(match - draft_.source_columns.begin());
}

// Original names come first, so that one statement can swap two of them.
std::optional<std::uint32_t> TableEditor::find_column_to_change(const Change& change) {
  std::optional<std::uint32_t> index = find_current_column(original_.find_column(change.name));
  index = index ? index : definition_.find_column(change.name);
  if (!index) {
    context_.report_failure(
        change.is_conditional, ErrorNumber::kUnknownColumn,
        fmt::format("Unknown column '{}' in '{}'", change.name, original_.name));
  }
  return index;
}

void TableEditor::insert_column(std::size_t position, const Change& change,
                                std::optional<std::uint32_t> source) {
  if (change.is_first) {
    position = 0;
  } else if (!change.after_column.empty()) {
    const std::optional<std::uint32_t> previous = definition_.find_column(change.after_column);
    if (!previous) {
      throw_error(ErrorNumber::kUnknownColumn, "Unknown column '{}' in '{}'", change.after_column,
                  original_.name);
    }
    position = *previous + 1;
  }
  const auto offset = static_cast<std::ptrdiff_t>(position);
  definition_.columns.insert(definition_.columns.begin() + offset,
                             make_column(context_, *change.column, *definition_.collation));
  draft_.source_columns.insert(draft_.source_columns.begin() + offset, source);
}

void TableEditor::add_column(const Change& change) {
  if (change.is_conditional && definition_.find_column(change.column->name)) {
    return context_.add_note(ErrorNumber::kDuplicateColumnName,
                             fmt::format("Duplicate column name '{}'", change.column->name));
  }
  insert_column(definition_.columns.size(), change, std::nullopt);
}

void TableEditor::change_column(const Change& change) {
  const std::optional<std::uint32_t> index = find_column_to_change(change);
  if (!index) {
    return;
  }
  if (change.type == Change::Type::kRenameColumn) {
    validate_name(change.new_name, "column", ErrorNumber::kWrongColumnName);
    definition_.columns[*index].name = change.new_name;
    return;
  }
  if (change.type == Change::Type::kSetDefault) {
    return set_default(context_, definition_.columns[*index], change.default_value,
                       *definition_.collation);
  }
  const std::optional<std::uint32_t> source = draft_.source_columns[*index];
  if (source) {
    is_redefined_[*source] = true;
  }
  erase_column(*index);
  insert_column(*index, change, source);
}

std::string TableEditor::rename_columns(const std::string& text) const {
  const auto get_current_name = [this](const ast::Column& column) {
    const std::optional<std::uint32_t> index =
        find_current_column(original_.find_column(column.name));
    return index ? definition_.columns[*index].name : std::string(column.name);
  };
  Arena arena;
  return text.empty()
             ? text
             : print_expression(parse_expression(text, arena), {.map_column = get_current_name});
}

bool TableEditor::has_changed_input(const std::string& text) const {
  return std::ranges::any_of(list_used_columns(text, original_), [this](std::uint32_t input) {
    const std::optional<std::uint32_t> index = find_current_column(input);
    if (!index) return true;
    const Type& old_type = original_.columns[input].type;
    const Type& type = definition_.columns[*index].type;
    // A longer string type has the same values, whereas a number's width can show in a result.
    return !type.is_string() &&
           (!have_same_definition(old_type, type) || old_type.is_zerofill != type.is_zerofill ||
            old_type.length != type.length);
  });
}

void TableEditor::rename_in_expressions() {
  for (CheckDefinition& check : definition_.checks) {
    draft_.has_new_expressions |= has_changed_input(check.expression);
    check.expression = rename_columns(check.expression);
  }
  for (std::size_t index = 0; index < definition_.columns.size(); ++index) {
    ColumnDefinition& column = definition_.columns[index];
    const std::optional<std::uint32_t> source = draft_.source_columns[index];
    const ColumnDefinition old_column = source ? original_.columns[*source] : ColumnDefinition();
    const std::string old_check = rename_columns(old_column.check_expression);
    const std::string old_generated = rename_columns(old_column.generated_expression);
    if (source && !is_redefined_[*source]) {
      column.check_expression = old_check;
      column.generated_expression = old_generated;
      if (column.default_expression == old_column.default_expression) {
        column.default_expression = rename_columns(column.default_expression);
      }
    }
    draft_.has_new_expressions |=
        (column.is_generated() && has_changed_input(old_column.generated_expression)) ||
        (!column.check_expression.empty() && has_changed_input(old_column.check_expression));
    if (source && column.generated_expression != old_generated) {
      draft_.regenerated_columns.insert(*source);
    }
    // As in MariaDB, the implicit check of a new JSON column does not apply to its implicit
    // default.
    const bool is_unfilled_json = !source && column.default_kind == DefaultKind::kNone &&
                                  column.check_expression == make_json_check(column.name);
    draft_.has_new_expressions |=
        (!column.check_expression.empty() && column.check_expression != old_check &&
         !is_unfilled_json) ||
        (column.is_generated() && column.generated_expression != old_generated);
  }
}

// A table with expressions changes their rules only when it gets a collation. Its rows are then
// evaluated again, if their results may differ.
void TableEditor::update_expression_rules() {
  const bool is_legacy = original_.has_legacy_expressions && has_expressions(original_);
  const bool changes_rules =
      definition_.collation != original_.collation || (is_legacy && declares_collation_);
  definition_.has_legacy_expressions = is_legacy && !changes_rules;
  // The value never changes while stored quotients may depend on it.
  definition_.division_scale_increment =
      !has_division(definition_) ? TableDefinition::kDefaultDivisionScaleIncrement
      : has_division(original_)
          ? original_.division_scale_increment
          : static_cast<int>(context_.get_variables().division_scale_increment);
  const auto is_affected = [is_legacy](const ColumnDefinition& column) {
    return (is_legacy && column.is_generated()) ||
           may_depend_on_table_collation(column.check_expression) ||
           (!column.is_index_expression() &&
            may_depend_on_table_collation(column.generated_expression));
  };
  draft_.has_new_expressions |=
      changes_rules && (std::ranges::any_of(definition_.columns, is_affected) ||
                        std::ranges::any_of(definition_.checks, may_depend_on_table_collation,
                                            &CheckDefinition::expression));
}

void TableEditor::apply_column_changes(const ast::TableOptions& options,
                                       ast::List<Change> changes) {
  if (changes.size() > kMaxChangeCount) {
    throw_error(ErrorNumber::kTooManyColumns, "Too many columns and keys; max {} allowed",
                kMaxChangeCount);
  }
  apply_options(options);
  const auto conversion =
      std::ranges::find(changes, Change::Type::kConvertCharacterSet, &Change::type);
  if (conversion != changes.end()) {
    apply_character_set(conversion->character_set);
  }
  for (const Change& change : changes) {
    apply_removal(change);
  }
  for (const Change& change : changes) {
    if (change.type == Change::Type::kAddColumn) {
      add_column(change);
    } else if (change.type <= Change::Type::kSetDefault) {
      change_column(change);
    }
  }
  if (conversion != changes.end()) {
    for (ColumnDefinition& column : definition_.columns) {
      convert_column(context_, column, *definition_.collation);
    }
  }
  rename_in_expressions();
}

// Columns that are only declared come first. A declared column that the query has too takes the
// query's position.
void TableEditor::merge_query_columns(std::vector<ColumnDefinition> columns) {
  for (ColumnDefinition& column : columns) {
    if (const std::optional<std::uint32_t> index = definition_.find_column(column.name)) {
      column = std::move(definition_.columns[*index]);
      erase_column(*index);
    }
  }
  std::ranges::move(columns, std::back_inserter(definition_.columns));
  draft_.source_columns.resize(definition_.columns.size());
}

void TableEditor::validate_columns() const {
  if (definition_.columns.empty() && original_.columns.empty()) {
    throw_error(ErrorNumber::kTableMustHaveColumns, "A table must have at least 1 column");
  }
  if (definition_.columns.empty()) {
    throw_error(ErrorNumber::kCannotRemoveAllColumns,
                "You can't delete all columns with ALTER TABLE; use DROP TABLE instead");
  }
  if (std::ranges::all_of(definition_.columns, &ColumnDefinition::is_invisible)) {
    throw_error(ErrorNumber::kTableMustHaveColumns, "A table must have at least 1 visible column");
  }
  if (definition_.columns.size() > kMaxColumnCount) {
    throw_error(ErrorNumber::kTooManyColumns, "Too many columns; max {} allowed", kMaxColumnCount);
  }
  std::uint64_t row_bytes = 0;
  for (const ColumnDefinition& column : definition_.columns) {
    if (&definition_.columns[*definition_.find_column(column.name)] != &column) {
      throw_error(ErrorNumber::kDuplicateColumnName, "Duplicate column name '{}'", column.name);
    }
    if (definition_.engine == TableEngine::kMemory && column.type.is_large_object()) {
      throw_error(ErrorNumber::kEngineLacksBlobs,
                  "Storage engine MEMORY doesn't support BLOB/TEXT columns");
    }
    row_bytes += get_stored_size(column.type);
  }
  if (row_bytes > kMaxRowBytes) {
    throw_error(ErrorNumber::kRowTooLarge,
                "Row size too large. The maximum row size, not counting BLOBs, is {}. You have to "
                "change some columns to TEXT or BLOBs",
                kMaxRowBytes);
  }
}

}  // namespace tenantdb::sql
