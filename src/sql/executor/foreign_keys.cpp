#include "sql/executor/foreign_keys.h"

#include <algorithm>

#include "sql/parser/printer.h"
#include "sql/storage_error.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxCascadeDepth = 15;

using ColumnList = std::vector<std::uint32_t>;

bool has_changed(const ColumnList& columns, std::span<const Value> old_row,
                 std::span<const Value> new_row) {
  return new_row.empty() || std::ranges::any_of(columns, [&](std::uint32_t column) {
           return !are_identical(old_row[column], new_row[column]);
         });
}

// A referenced column is always in an index, so other updates need not lock the children.
bool may_affect_children(const Table& table, std::span<const Value> old_row,
                         std::span<const Value> new_row) {
  return new_row.empty() ||
         std::ranges::any_of(table.definition->indexes, [&](const IndexDefinition& index) {
           return TableWriter::has_changed(index, old_row, new_row);
         });
}

bool has_null(const ColumnList& columns, std::span<const Value> row) {
  return std::ranges::any_of(columns, [&](std::uint32_t column) { return row[column].is_null(); });
}

// Empty unless the parent has every referenced column.
ColumnList find_parent_columns(const ForeignKeyDefinition& foreign_key,
                               const TableDefinition& parent) {
  ColumnList columns;
  for (const std::string& name : foreign_key.parent_columns) {
    const std::optional<std::uint32_t> column = parent.find_column(name);
    if (!column) return {};
    columns.push_back(*column);
  }
  return columns;
}

std::optional<std::uint32_t> find_leading_index(const TableDefinition& definition,
                                                const ColumnList& columns) {
  for (std::uint32_t position = 0; position < definition.indexes.size(); ++position) {
    const IndexDefinition& index = definition.indexes[position];
    if (index.kind != IndexKind::kFulltext && !columns.empty() &&
        index.parts.size() >= columns.size() &&
        std::equal(columns.begin(), columns.end(), index.parts.begin(),
                   [](std::uint32_t column, const KeyPart& part) {
                     return part.column_index == column && part.prefix_length == 0;
                   })) {
      return position;
    }
  }
  return std::nullopt;
}

std::string describe_constraint(const Table& child, const ForeignKeyDefinition& foreign_key) {
  std::string child_columns;
  std::string parent_columns;
  for (std::size_t index = 0; index < foreign_key.column_indexes.size(); ++index) {
    const char* separator = index == 0 ? "" : ", ";
    const std::string& name = child.definition->columns[foreign_key.column_indexes[index]].name;
    child_columns += separator + quote_identifier(name);
    parent_columns += separator + quote_identifier(foreign_key.parent_columns[index]);
  }
  return fmt::format("{}.{}, CONSTRAINT {} FOREIGN KEY ({}) REFERENCES {} ({})",
                     quote_identifier(child.database_name),
                     quote_identifier(child.definition->name), quote_identifier(foreign_key.name),
                     child_columns, quote_identifier(foreign_key.parent_table), parent_columns);
}

[[noreturn]] void throw_row_is_referenced(const Table& child,
                                          const ForeignKeyDefinition& foreign_key) {
  throw_error(ErrorNumber::kRowIsReferenced,
              "Cannot delete or update a parent row: a foreign key constraint fails ({})",
              describe_constraint(child, foreign_key));
}

}  // namespace

// One constraint, seen from this table towards the other.
struct ForeignKeyEnforcer::Link {
  const ForeignKeyDefinition* foreign_key = nullptr;
  ColumnList own_columns;
  const Table* other = nullptr;
  std::optional<std::uint32_t> other_index;
  // For a child, once a cascade reaches it.
  std::unique_ptr<TableWriter> writer;
  std::unique_ptr<ForeignKeyEnforcer> enforcer;
  RowDecoder decoder;

  // The prefix of the other table's index keys that correspond to `row`.
  std::string make_key_prefix(std::span<const Value> row) const {
    const TableDefinition& definition = *other->definition;
    std::string key;
    for (std::size_t position = 0; position < own_columns.size(); ++position) {
      const KeyPart& part = definition.indexes[*other_index].parts[position];
      append_key_part(key, row[own_columns[position]], definition.columns[part.column_index].type,
                      part);
    }
    return key;
  }
};

ForeignKeyEnforcer::ForeignKeyEnforcer(const Table& table, Execution& execution,
                                       std::size_t cascade_depth)
    : table_(table), execution_(execution), cascade_depth_(cascade_depth) {}

ForeignKeyEnforcer::~ForeignKeyEnforcer() = default;

void ForeignKeyEnforcer::enforce(std::span<const Value> old_row, std::span<const Value> new_row) {
  if (!old_row.empty() && may_affect_children(table_, old_row, new_row)) {
    if (!child_links_) open_child_links();
    for (const std::unique_ptr<Link>& link : *child_links_) {
      enforce_on_children(*link, old_row, new_row);
    }
  }
  if (new_row.empty()) return;
  // As in InnoDB, a row with a new primary key is checked like a new row.
  const TableDefinition& definition = *table_.definition;
  const bool is_new =
      old_row.empty() || (definition.has_primary_key() &&
                          TableWriter::has_changed(definition.indexes.front(), old_row, new_row));
  for (const ForeignKeyDefinition& foreign_key : definition.foreign_keys) {
    if (&foreign_key != cascading_key_ &&
        (is_new || has_changed(foreign_key.column_indexes, old_row, new_row))) {
      check_parent(get_parent_link(foreign_key, nullptr), new_row);
    }
  }
}

void ForeignKeyEnforcer::check_parent(const ForeignKeyDefinition& foreign_key, const Table& parent,
                                      std::span<const Value> row) {
  check_parent(get_parent_link(foreign_key, &parent), row);
}

const Table* ForeignKeyEnforcer::open_table(std::string_view database, std::string_view name,
                                            txn::SpaceLockMode mode) {
  TableResolver& resolver = execution_.resolver();
  while (true) {
    const Table* table = resolver.get_cache().find_table(database, name);
    if (table != nullptr && table->definition->kind != TableKind::kBase) table = nullptr;
    if (table != nullptr) {
      get_or_throw(execution_.get_transaction(*table).lock_space(table->get_row_space(), mode));
    }
    if (resolver.is_current()) return table;
    resolver.refresh();
  }
}

ForeignKeyEnforcer::Link& ForeignKeyEnforcer::get_parent_link(
    const ForeignKeyDefinition& foreign_key, const Table* known_parent) {
  for (const std::unique_ptr<Link>& link : parent_links_) {
    if (link->foreign_key == &foreign_key) return *link;
  }
  const std::string& database =
      foreign_key.parent_database.empty() ? table_.database_name : foreign_key.parent_database;
  const Table* parent = known_parent != nullptr ? known_parent
                                                : open_table(database, foreign_key.parent_table,
                                                             txn::SpaceLockMode::kIntentionShared);
  Link link{&foreign_key, foreign_key.column_indexes, parent};
  if (parent != nullptr) {
    link.other_index = find_leading_index(*parent->definition,
                                          find_parent_columns(foreign_key, *parent->definition));
  }
  return *parent_links_.emplace_back(std::make_unique<Link>(std::move(link)));
}

// The shared lock keeps the parent from being deleted until this transaction ends.
void ForeignKeyEnforcer::check_parent(Link& link, std::span<const Value> row) {
  if (has_null(link.own_columns, row)) return;
  if (link.other_index) {
    constexpr txn::ReadOptions kSharedRead{.lock = txn::LockMode::kShared};
    txn::Transaction& transaction = execution_.get_transaction(*link.other);
    const IndexDefinition& index = link.other->definition->indexes[*link.other_index];
    const txn::Space space = link.other->get_index_space(*link.other_index);
    const std::string key = link.make_key_prefix(row);
    if (index.is_unique() && index.parts.size() == link.own_columns.size()) {
      std::string buffer;
      if (get_or_throw(transaction.get(space, key, buffer, kSharedRead))) return;
    } else {
      const std::string end = txn::get_prefix_end(key);
      if (get_or_throw(
              transaction.open_cursor(space, {key, end}, txn::Direction::kForward, kSharedRead)
                  ->next())) {
        return;
      }
    }
  }
  throw_error(ErrorNumber::kNoReferencedRow,
              "Cannot add or update a child row: a foreign key constraint fails ({})",
              describe_constraint(table_, *link.foreign_key));
}

void ForeignKeyEnforcer::open_child_links() {
  std::vector<std::unique_ptr<Link>> links;
  for (const QualifiedName& name : table_.child_tables) {
    const Table* child = open_table(name.database, name.name, txn::SpaceLockMode::kIntentionShared);
    if (child == nullptr) continue;
    for (const ForeignKeyDefinition& foreign_key : child->definition->foreign_keys) {
      const std::string& database =
          foreign_key.parent_database.empty() ? name.database : foreign_key.parent_database;
      if (database != table_.database_name || foreign_key.parent_table != table_.definition->name) {
        continue;
      }
      Link link{&foreign_key, find_parent_columns(foreign_key, *table_.definition), child,
                find_leading_index(*child->definition, foreign_key.column_indexes)};
      if (link.own_columns.empty() || !link.other_index) continue;
      links.push_back(std::make_unique<Link>(std::move(link)));
    }
  }
  child_links_ = std::move(links);
}

void ForeignKeyEnforcer::enforce_on_children(Link& link, std::span<const Value> old_row,
                                             std::span<const Value> new_row) {
  if (has_null(link.own_columns, old_row) || !has_changed(link.own_columns, old_row, new_row))
    return;
  const Table& child = *link.other;
  const ReferentialAction action =
      new_row.empty() ? link.foreign_key->on_delete : link.foreign_key->on_update;
  // As in InnoDB, an update does not cascade into the table that it came from.
  const bool is_restricted = action == ReferentialAction::kRestrict ||
                             action == ReferentialAction::kNoAction ||
                             (!new_row.empty() && child.get_row_space() == table_.get_row_space());
  const bool is_row_space =
      child.definition->indexes[*link.other_index].kind == IndexKind::kPrimary;
  const std::string key = link.make_key_prefix(old_row);
  const std::string end = txn::get_prefix_end(key);
  const auto cursor = execution_.get_transaction(child).open_cursor(
      child.get_index_space(*link.other_index), {key, end}, txn::Direction::kForward,
      {.lock = is_restricted ? txn::LockMode::kShared : txn::LockMode::kExclusive});
  while (get_or_throw(cursor->next())) {
    if (is_restricted) throw_row_is_referenced(child, *link.foreign_key);
    change_child(link, is_row_space ? cursor->key() : get_entry_row_key(cursor->value()), action,
                 new_row);
  }
}

void ForeignKeyEnforcer::change_child(Link& link, std::string_view row_key,
                                      ReferentialAction action, std::span<const Value> new_row) {
  const Table& child = *link.other;
  const std::vector<ColumnDefinition>& columns = child.definition->columns;
  if (!link.writer) {
    if (cascade_depth_ + 1 >= kMaxCascadeDepth) {
      throw_error(ErrorNumber::kCascadeTooDeep,
                  "Foreign key cascade delete/update exceeds max depth of {}", kMaxCascadeDepth);
    }
    link.writer = std::make_unique<TableWriter>(child, execution_);
    link.enforcer = std::make_unique<ForeignKeyEnforcer>(child, execution_, cascade_depth_ + 1);
    link.enforcer->cascading_key_ = link.foreign_key;
    link.decoder = RowDecoder::for_rows(*child.definition, std::vector<bool>(columns.size(), true));
  }
  const RowScope scope(execution_);
  execution_.poll();
  const std::optional<StoredRow> stored = link.writer->read_row(row_key, link.decoder);
  if (!stored) return;  // Another cascade has deleted it.
  if (action == ReferentialAction::kCascade && new_row.empty()) {
    link.writer->delete_row(*stored);
    link.enforcer->enforce(stored->values, {});
    return;
  }

  const std::span<Value> row = execution_.arena->create_array<Value>(columns.size());
  std::ranges::copy(stored->values, row.begin());
  for (std::size_t position = 0; position < link.own_columns.size(); ++position) {
    const std::uint32_t column = link.foreign_key->column_indexes[position];
    const Type& type = columns[column].type;
    const Value value =
        action == ReferentialAction::kCascade ? new_row[link.own_columns[position]] : Value();
    const bool is_too_long = value.kind() == ValueKind::kString && !type.is_large_object() &&
                             count_characters(value.as_string(), type.get_charset()) > type.length;
    if (is_too_long || (value.is_null() && !type.is_nullable)) {
      throw_row_is_referenced(child, *link.foreign_key);
    }
    row[column] = value;
  }
  if (const auto conflict = link.writer->update_row(*stored, row)) {
    throw link.writer->make_duplicate_error(*conflict, row);
  }
  link.enforcer->enforce(stored->values, row);
}

}  // namespace tenantdb::sql
