// Indexes and constraints.

#include <algorithm>
#include <charconv>

#include "sql/catalog/definition_size.h"
#include "sql/ddl/columns.h"
#include "sql/ddl/foreign_keys.h"
#include "sql/ddl/indexes.h"
#include "sql/ddl/names.h"
#include "sql/ddl/stored_expressions.h"
#include "sql/ddl/table_editor.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {
namespace {

using Change = ast::TableChange;

constexpr std::size_t kMaxIndexCommentLength = 1024;

static_assert(static_cast<int>(ast::IndexDefinition::Type::kFulltext) ==
              static_cast<int>(IndexKind::kFulltext));
static_assert(static_cast<int>(ast::ReferentialAction::kSetNull) ==
              static_cast<int>(ReferentialAction::kSetNull));

template <typename Element>
bool has_named(const std::vector<Element>& elements, std::string_view name) {
  return std::ranges::any_of(
      elements, [name](const Element& element) { return are_names_equal(element.name, name); });
}

void validate_index_name(std::string_view name) {
  validate_name(name, "index", ErrorNumber::kWrongIndexName);
  if (are_names_equal(name, "PRIMARY")) {
    throw_error(ErrorNumber::kWrongIndexName, "Incorrect index name '{}'", name);
  }
}

void validate_prefix(const ast::KeyPart& part, const Type& type, bool is_spatial) {
  if (part.prefix_length == 0) {
    throw_error(ErrorNumber::kKeyPartZero, "Key part '{}' length cannot be 0", part.column_name);
  }
  if (part.prefix_length && (is_spatial || !type.is_string() || type.is_uuid() ||
                             (!type.is_large_object() && *part.prefix_length > type.length))) {
    throw_error(ErrorNumber::kWrongPrefixKey,
                "Incorrect prefix key; the used key part isn't a string, or the used length is "
                "longer than the key part");
  }
}

[[noreturn]] void throw_missing_key_column(std::string_view name) {
  throw_error(ErrorNumber::kKeyColumnMissing, "Key column '{}' doesn't exist in table", name);
}

}  // namespace

// A dropped column leaves its indexes, unless that would make a unique one stricter. A column that
// is added under its name takes its position in them.
void TableEditor::remap_keys() {
  for (IndexDefinition& index : definition_.indexes) {
    std::vector<KeyPart> parts;
    std::string_view dropped_name;
    for (const KeyPart& part : index.parts) {
      const std::string& name = original_.columns[part.column_index].name;
      std::optional<std::uint32_t> column = find_current_column(part.column_index);
      if (const auto namesake = definition_.find_column(name);
          !column && namesake && !draft_.source_columns[*namesake]) {
        column = namesake;
      }
      if (column) {
        parts.push_back({*column, part.prefix_length, part.is_descending});
      } else {
        dropped_name = name;
      }
    }
    if (index.is_unique() && !parts.empty() && !dropped_name.empty()) {
      throw_missing_key_column(dropped_name);
    }
    index.parts = std::move(parts);
  }
  std::erase_if(definition_.indexes,
                [](const IndexDefinition& index) { return index.parts.empty(); });
  for (ForeignKeyDefinition& foreign_key : definition_.foreign_keys) {
    for (std::uint32_t& column : foreign_key.column_indexes) {
      const std::optional<std::uint32_t> current = find_current_column(column);
      if (!current) {
        throw_error(ErrorNumber::kForeignKeyColumnDrop,
                    "Cannot drop column '{}': needed in a foreign key constraint '{}'",
                    original_.columns[column].name, foreign_key.name);
      }
      column = *current;
    }
  }
}

std::uint32_t TableEditor::get_key_column(std::string_view name) const {
  const std::optional<std::uint32_t> index = definition_.find_column(name);
  if (!index) {
    throw_missing_key_column(name);
  }
  return *index;
}

void TableEditor::add_index(const Change& change) {
  const ast::IndexDefinition& syntax = *change.index;
  const bool is_spatial = syntax.type == ast::IndexDefinition::Type::kSpatial;
  IndexDefinition index{
      .name = std::string(syntax.name),
      .kind = is_spatial ? IndexKind::kPlain : static_cast<IndexKind>(syntax.type),
      .is_spatial = is_spatial,
      .is_declared_btree = syntax.is_declared_btree};
  for (const ast::KeyPart& part : syntax.parts) {
    const std::uint32_t column = part.expression != nullptr
                                     ? add_index_expression(*part.expression, index.kind)
                                     : get_key_column(part.column_name);
    validate_prefix(part, definition_.columns[column].type, is_spatial);
    index.parts.push_back({column, part.prefix_length.value_or(0), part.is_descending});
  }
  if (index.kind == IndexKind::kPrimary) {
    index.name = "PRIMARY";
  } else if (!index.name.empty()) {
    validate_index_name(index.name);
  } else {
    const std::string column_name =
        syntax.parts.front().expression != nullptr
            ? "functional_index"
            : definition_.columns[index.parts.front().column_index].name;
    const bool is_skipped = change.is_conditional && definition_.find_index(column_name);
    if (!is_skipped) {
      // An index that this one replaces leaves its name to it.
      definition_.indexes.push_back(index);
      remove_redundant_indexes(definition_.indexes);
      definition_.indexes.pop_back();
    }
    index.name = is_skipped ? column_name : choose_index_name(definition_, column_name);
  }
  if (change.is_conditional && definition_.find_index(index.name)) {
    return context_.add_note(ErrorNumber::kDuplicateKeyName,
                             fmt::format("Duplicate key name '{}'", index.name));
  }
  validate_comment(syntax.comment, index.name, kMaxIndexCommentLength);
  index.comment = syntax.comment;
  definition_.indexes.push_back(std::move(index));
}

void TableEditor::rename_index(const Change& change) {
  const std::optional<std::uint32_t> index = definition_.find_index(change.name);
  if (!index) {
    return context_.report_failure(
        change.is_conditional, ErrorNumber::kNoSuchKey,
        fmt::format("Key '{}' doesn't exist in table '{}'", change.name, original_.name));
  }
  validate_index_name(change.name);
  validate_index_name(change.new_name);
  definition_.indexes[*index].name = change.new_name;
  definition_.indexes[*index].is_implicit = false;
}

std::string TableEditor::choose_foreign_key_name() const {
  const std::string prefix = get_foreign_key_name_prefix(definition_.name);
  std::uint32_t last_number = 0;
  for (const TableDefinition* table : {&original_, &std::as_const(definition_)}) {
    for (const ForeignKeyDefinition& foreign_key : table->foreign_keys) {
      const std::string& name = foreign_key.name;
      std::uint32_t number = 0;
      if (name.starts_with(prefix)) {
        std::from_chars(name.data() + prefix.size(), name.data() + name.size(), number);
      }
      last_number = std::max(last_number, number);
    }
  }
  return prefix + std::to_string(std::uint64_t{last_number} + 1);
}

void TableEditor::add_foreign_key(const Change& change) {
  const ast::ForeignKeyDefinition& syntax = *change.foreign_key;
  const std::string_view name = syntax.name.empty() ? syntax.index_name : syntax.name;
  if (!name.empty()) {
    validate_index_name(name);
  }
  if (supports_foreign_keys(definition_.engine) && has_named(definition_.foreign_keys, name)) {
    return context_.report_failure(
        change.is_conditional, ErrorNumber::kCannotCreateTable,
        fmt::format("Can't create table `{}`.`{}` (errno: 121 \"Duplicate foreign key name '{}'\")",
                    database_name_, definition_.name, name));
  }
  ForeignKeyDefinition foreign_key{
      .name = name.empty() ? choose_foreign_key_name() : std::string(name),
      .parent_database =
          std::string(syntax.parent.database != database_name_ ? syntax.parent.database : ""),
      .parent_table = std::string(syntax.parent.name),
      .parent_columns = {syntax.parent_column_names.begin(), syntax.parent_column_names.end()},
      .on_delete = static_cast<ReferentialAction>(syntax.on_delete),
      .on_update = static_cast<ReferentialAction>(syntax.on_update)};
  IndexDefinition index{.is_implicit = true};
  for (const std::string_view column_name : syntax.column_names) {
    foreign_key.column_indexes.push_back(get_key_column(column_name));
    index.parts.push_back({foreign_key.column_indexes.back()});
  }
  // As in MariaDB, the latest key on these columns names their index.
  std::erase_if(definition_.indexes, [&index](const IndexDefinition& other) {
    return other.is_implicit &&
           std::ranges::mismatch(other.parts, index.parts).in1 == other.parts.end();
  });
  if (find_index_on(definition_, foreign_key.column_indexes) == nullptr) {
    index.name = choose_index_name(definition_,
                                   std::string(name.empty() ? syntax.column_names.front() : name));
    definition_.indexes.push_back(std::move(index));
  }
  definition_.foreign_keys.push_back(std::move(foreign_key));
  ++draft_.added_foreign_key_count;
}

void TableEditor::add_check(const Change& change) {
  std::string name(change.check->name);
  if (change.check->condition == nullptr) {
    return context_.add_note(
        ErrorNumber::kNotSupported,
        fmt::format("CHECK constraint '{}' is NOT ENFORCED and is not kept", name));
  }
  if (has_named(definition_.checks, name)) {
    return context_.report_failure(change.is_conditional, ErrorNumber::kDuplicateConstraintName,
                                   fmt::format("Duplicate CHECK constraint name '{}'", name));
  }
  for (int number = 1; name.empty() || has_named(definition_.checks, name); ++number) {
    name = fmt::format("CONSTRAINT_{}", number);
  }
  validate_name(name, "constraint", ErrorNumber::kWrongIndexName);
  definition_.checks.push_back({name, print_table_expression(context_, *change.check->condition)});
  draft_.has_new_expressions = true;
}

TableDraft TableEditor::apply_key_changes(ast::List<Change> changes) {
  validate_columns();
  remap_keys();
  for (const Change& change : changes) {
    if (change.type == Change::Type::kRenameIndex) {
      rename_index(change);
    }
  }
  for (const Change& change : changes) {
    if (change.type == Change::Type::kAddIndex) {
      add_index(change);
    } else if (change.type == Change::Type::kAddForeignKey) {
      add_foreign_key(change);
    } else if (change.type == Change::Type::kAddCheck) {
      add_check(change);
    }
  }
  // A dump must load even if its source allowed such a table. Cascades then enforce the checks.
  if (context_.get_variables().checks_foreign_keys &&
      (draft_.has_new_expressions || draft_.added_foreign_key_count != 0)) {
    validate_cascaded_columns(definition_);
  }
  // Other engines keep only the index of a foreign key.
  if (!supports_foreign_keys(definition_.engine)) {
    definition_.foreign_keys.resize(definition_.foreign_keys.size() -
                                    std::exchange(draft_.added_foreign_key_count, 0));
  }
  update_expression_rules();
  update_index_expressions();
  // An alteration may keep outdated values, which readers recompute only while the flag is absent.
  definition_.requires_current_expressions =
      has_corrected_expressions(definition_) && list_outdated_virtual_columns(original_).empty();
  normalize_indexes(context_, definition_,
                    original_.has_clustered_index() && !definition_.has_clustered_index());
  validate_volatile_columns(definition_, original_);
  validate_evaluation_order(definition_, original_);
  context_.get_executor().validate_expressions(definition_, context_.make_statement_context());
  check_definition_bytes(estimate_definition_bytes(definition_),
                         estimate_definition_bytes(original_));
  return std::move(draft_);
}

}  // namespace tenantdb::sql
