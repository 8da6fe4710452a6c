#include "sql/executor/foreign_keys.h"

#include <algorithm>

#include "sql/catalog/foreign_key_index.h"
#include "sql/catalog/long_keys.h"
#include "sql/executor/foreign_key_values.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/standalone_editor.h"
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
           const Value old_value = old_row[column];
           const Value new_value = new_row[column];
           // The two zeros have one key.
           return old_value.kind() == ValueKind::kDouble && !new_value.is_null()
                      ? old_value.as_double() != new_value.as_double()
                      : !are_identical(old_value, new_value);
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

// Returns the index at whose change InnoDB checks a foreign key on `columns`, or null.
const IndexDefinition* find_first_written_index(const TableDefinition& definition,
                                                const ColumnList& columns) {
  const IndexDefinition* first = nullptr;
  for (std::uint32_t position = 0; position < definition.indexes.size(); ++position) {
    const IndexDefinition& index = definition.indexes[position];
    if ((first == nullptr || index.write_position < first->write_position) &&
        !is_long_unique_key(definition, index) &&
        match_foreign_key_index(definition, position, columns))
      first = &index;
  }
  return first;
}

// False if an index is null, or if the order is unknown.
bool is_written_before(const IndexDefinition* first, const IndexDefinition* second) {
  return first != nullptr && second != nullptr && first != second &&
         (first->kind == IndexKind::kPrimary || first->write_position < second->write_position);
}

// If both write positions are unknown, the order is certain where definition and creation agree.
bool precedes_without_positions(const Table& table, const IndexDefinition* first,
                                const IndexDefinition* second) {
  const IndexDefinition* const indexes = table.definition->indexes.data();
  return first != nullptr && second != nullptr && first->write_position == second->write_position &&
         first < second &&
         table.index_spaces[first - indexes] < table.index_spaces[second - indexes];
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

[[noreturn]] void throw_no_referenced_row(const Table& child,
                                          const ForeignKeyDefinition& foreign_key) {
  throw_error(ErrorNumber::kNoReferencedRow,
              "Cannot add or update a child row: a foreign key constraint fails ({})",
              describe_constraint(child, foreign_key));
}

void check_cascade_depth(std::size_t depth) {
  if (depth >= kMaxCascadeDepth) {
    throw_error(ErrorNumber::kCascadeTooDeep,
                "Foreign key cascade delete/update exceeds max depth of {}", kMaxCascadeDepth);
  }
}

}  // namespace

// One constraint, seen from this table towards the other.
struct ForeignKeyEnforcer::Link {
  const ForeignKeyEnforcer& enforcer;
  const ForeignKeyDefinition* foreign_key = nullptr;
  ColumnList own_columns;
  const Table* other = nullptr;
  std::optional<ForeignKeyIndex> other_index;
  std::unique_ptr<StandaloneEditor> child_editor;  // Created when a cascade reaches the child.
  // Orders the links to children: by the referenced index's write position, which can be unknown,
  // its position in the definition, and the key's name.
  std::tuple<std::uint32_t, std::ptrdiff_t, std::string> sort_key;

  // Returns nullopt if the other table's columns cannot hold the row's values.
  std::optional<std::string> make_key(std::span<const ForeignKeyIndex::Part> parts,
                                      std::span<const Value> row) const {
    std::string key;
    for (const auto& [part, value_index] : parts) {
      const std::uint32_t column = own_columns[value_index];
      const Type& own_type = enforcer.table_.definition->columns[column].type;
      const Type& type = other->definition->columns[part.column_index].type;
      const std::optional<Value> value =
          are_types_compatible(own_type, type)
              ? row[column]
              : convert_foreign_key_value(row[column], own_type, type, enforcer.execution_);
      if (!value) return std::nullopt;
      append_key_part(key, *value, type, part);
    }
    return key;
  }

  // Locks the other table's index entries that correspond to `row`, and calls `visit` with the key
  // of each one's row until it returns false. Returns whether it did.
  bool visit_other_rows(txn::Transaction& transaction, std::span<const Value> row,
                        txn::LockMode lock, absl::FunctionRef<bool(std::string_view)> visit) const {
    const IndexDefinition& index = other->definition->indexes[other_index->index];
    const auto index_key = make_key(other_index->index_parts, row);
    const auto row_key_prefix = make_key(other_index->primary_parts, row);
    if (!index_key || !row_key_prefix) return false;
    // Only the keys of an index that is not unique end with the row's key.
    const std::string key = *index_key + (index.is_unique() ? "" : *row_key_prefix);
    const std::string end = txn::get_prefix_end(key);
    const auto cursor = transaction.open_cursor(
        other->get_index_space(other_index->index), {key, end}, txn::Direction::kForward,
        {.lock = lock, .always_locks_gaps = lock == txn::LockMode::kExclusive});
    while (get_or_throw(cursor->next())) {
      const std::string_view row_key =
          index.kind == IndexKind::kPrimary ? cursor->key() : get_entry_row_key(cursor->value());
      if (row_key.starts_with(*row_key_prefix) && !visit(row_key)) return true;
    }
    return false;
  }

  bool is_self_reference() const {
    return other->get_row_space() == enforcer.table_.get_row_space();
  }

  // Whether a row of this table and one of the other have equal values in the key's columns.
  bool links_rows(std::span<const Value> own_row, const ColumnList& other_columns,
                  std::span<const Value> other_row) const {
    return std::ranges::equal(
        own_columns, other_columns, [&](std::uint32_t own_column, std::uint32_t other_column) {
          const Type& type = enforcer.table_.definition->columns[own_column].type;
          return are_types_compatible(type, other->definition->columns[other_column].type) &&
                 compare_values(own_row[own_column], other_row[other_column], type.collation) == 0;
        });
  }

  const IndexDefinition* find_own_index() const {
    return find_first_written_index(*enforcer.table_.definition, own_columns);
  }

  // Whether InnoDB still finds `row` itself, or a row whose change has cascaded to it, as its
  // child. It runs an index's cascades before it changes the row's later indexes.
  bool has_pending_child(std::span<const Value> row) const {
    const ColumnList& child_columns = foreign_key->column_indexes;
    for (const ForeignKeyEnforcer* source = &enforcer; source != nullptr;
         source = source->cascade_.parent) {
      const Table& child = source->table_;
      if (child.get_row_space() != other->get_row_space() ||
          !links_rows(row, child_columns, source->old_row_))
        continue;
      const IndexDefinition* current = source->current_link_->find_own_index();
      const IndexDefinition* referencing =
          find_first_written_index(*child.definition, child_columns);
      if (is_written_before(current, referencing) ||
          precedes_without_positions(child, current, referencing))
        return true;
    }
    return false;
  }

  // Whether `new_row` references itself, and InnoDB checks that before it writes the referenced
  // index.
  bool is_own_unindexed_parent(std::span<const Value> old_row,
                               std::span<const Value> new_row) const {
    if (has_null(own_columns, new_row) || !is_self_reference()) return false;
    const TableDefinition& definition = *other->definition;
    const ColumnList parent_columns = find_parent_columns(*foreign_key, definition);
    return links_rows(new_row, parent_columns, new_row) &&
           (old_row.empty() || !links_rows(new_row, parent_columns, old_row)) &&
           (find_own_index() == find_first_written_index(definition, parent_columns) ||
            is_written_before(find_own_index(),
                              find_first_written_index(definition, parent_columns)));
  }

  // Whether a unique check of the inserted `row` has just locked the key that it references. A
  // replay of a skipped row omits that lock, and must not take another one in its place.
  bool is_own_checked_parent(std::span<const Value> row) const {
    return is_self_reference() && is_unique_lookup() &&
           links_rows(row, find_parent_columns(*foreign_key, *other->definition), row) &&
           !is_own_unindexed_parent({}, row);
  }

  bool is_unique_lookup() const {
    const IndexDefinition& index = other->definition->indexes[other_index->index];
    return index.is_unique() && index.parts.size() == own_columns.size();
  }

  // The shared lock keeps the other row from being deleted until the transaction ends.
  bool has_other_row(txn::Transaction& transaction, std::span<const Value> row) const {
    if (!is_unique_lookup()) {
      return visit_other_rows(transaction, row, txn::LockMode::kShared,
                              [](std::string_view) { return false; });
    }
    std::string buffer;
    const auto key = make_key(other_index->index_parts, row);
    return key && get_or_throw(transaction.get(other->get_index_space(other_index->index), *key,
                                               buffer, {.lock = txn::LockMode::kShared}))
                      .has_value();
  }
};

ForeignKeyEnforcer::ForeignKeyEnforcer(const Table& table, Execution& execution,
                                       const Cascade& cascade)
    : table_(table), execution_(execution), cascade_(cascade) {}

ForeignKeyEnforcer::~ForeignKeyEnforcer() = default;

void ForeignKeyEnforcer::enforce(std::span<const Value> old_row, std::span<const Value> new_row,
                                 std::string_view new_row_key) {
  if (!old_row.empty() && may_affect_children(table_, old_row, new_row)) {
    if (!child_links_) open_child_links();
    is_update_ = !new_row.empty();
    old_row_ = old_row;
    for (const std::unique_ptr<Link>& link : *child_links_) {
      current_link_ = link.get();
      enforce_on_children(*link, old_row, new_row);
    }
  }
  if (new_row.empty()) return;
  for (const ForeignKeyDefinition& foreign_key : table_.definition->foreign_keys) {
    if (!needs_parent_check(foreign_key, old_row, new_row)) continue;
    Link& link = get_parent_link(foreign_key, nullptr);
    check_parent(link, new_row);
    if (link.is_own_unindexed_parent(old_row, new_row) &&
        !link.visit_other_rows(execution_.get_transaction(table_), new_row, txn::LockMode::kShared,
                               [&](std::string_view row_key) { return row_key == new_row_key; }))
      throw_no_referenced_row(table_, foreign_key);
  }
}

bool ForeignKeyEnforcer::needs_parent_check(const ForeignKeyDefinition& foreign_key,
                                            std::span<const Value> old_row,
                                            std::span<const Value> new_row) const {
  // As in InnoDB, a row with a new primary key is checked like a new row.
  const TableDefinition& definition = *table_.definition;
  const bool is_new =
      old_row.empty() || (definition.has_primary_key() &&
                          TableWriter::has_changed(definition.indexes.front(), old_row, new_row));
  return &foreign_key != cascade_.foreign_key &&
         (is_new || has_changed(foreign_key.column_indexes, old_row, new_row));
}

void ForeignKeyEnforcer::lock_parents(std::uint32_t index, std::span<const Value> old_row,
                                      std::span<const Value> new_row) {
  const std::uint32_t first_column = table_.definition->indexes[index].parts.front().column_index;
  for (const ForeignKeyDefinition& foreign_key : table_.definition->foreign_keys) {
    if (foreign_key.column_indexes.front() != first_column ||
        has_null(foreign_key.column_indexes, new_row) ||
        !needs_parent_check(foreign_key, old_row, new_row))
      continue;
    const Link& link = get_parent_link(foreign_key, nullptr);
    if (link.other_index && !(old_row.empty() && link.is_own_checked_parent(new_row)))
      link.has_other_row(execution_.get_transaction(*link.other), new_row);
  }
}

void ForeignKeyEnforcer::check_parent(const ForeignKeyDefinition& foreign_key, const Table& parent,
                                      std::span<const Value> row) {
  check_parent(get_parent_link(foreign_key, &parent), row);
}

const Table* ForeignKeyEnforcer::open_table(std::string_view database, std::string_view name) {
  return lock_base_table(database, name, txn::SpaceLockMode::kIntentionShared,
                         execution_.get_transaction(table_), execution_.resolver());
}

ForeignKeyEnforcer::Link& ForeignKeyEnforcer::get_parent_link(
    const ForeignKeyDefinition& foreign_key, const Table* known_parent) {
  for (const std::unique_ptr<Link>& link : parent_links_) {
    if (link->foreign_key == &foreign_key) return *link;
  }
  const std::string& database =
      foreign_key.parent_database.empty() ? table_.database_name : foreign_key.parent_database;
  const Table* parent =
      known_parent != nullptr ? known_parent : open_table(database, foreign_key.parent_table);
  Link link{*this, &foreign_key, foreign_key.column_indexes, parent};
  if (parent != nullptr) {
    link.other_index = find_foreign_key_index(
        *parent->definition, find_parent_columns(foreign_key, *parent->definition));
  }
  return *parent_links_.emplace_back(std::make_unique<Link>(std::move(link)));
}

void ForeignKeyEnforcer::check_parent(Link& link, std::span<const Value> row) {
  if (has_null(link.own_columns, row)) return;
  if (link.other_index && link.has_other_row(execution_.get_transaction(*link.other), row)) return;
  throw_no_referenced_row(table_, *link.foreign_key);
}

// A child can be renamed until it is locked, so the list of names is read again after any DDL.
std::vector<const Table*> ForeignKeyEnforcer::open_child_tables() {
  std::vector<const Table*> children;
  if (table_.child_tables.empty()) return children;
  TableResolver& resolver = execution_.resolver();
  for (CatalogCache* catalog = nullptr; catalog != &resolver.get_cache();) {
    catalog = &resolver.get_cache();
    children.clear();
    // The statement's lock keeps this table in the catalog.
    const Table& parent = *catalog->find_table(table_.database_name, table_.definition->name);
    for (const QualifiedName& name : parent.child_tables) {
      if (const Table* child = open_table(name.database, name.name)) children.push_back(child);
    }
  }
  return children;
}

void ForeignKeyEnforcer::open_child_links() {
  std::vector<std::unique_ptr<Link>> links;
  for (const Table* child : open_child_tables()) {
    for (const ForeignKeyDefinition& foreign_key : child->definition->foreign_keys) {
      const std::string& database =
          foreign_key.parent_database.empty() ? child->database_name : foreign_key.parent_database;
      if (database != table_.database_name || foreign_key.parent_table != table_.definition->name) {
        continue;
      }
      Link link{*this, &foreign_key, find_parent_columns(foreign_key, *table_.definition), child,
                find_foreign_key_index(*child->definition, foreign_key.column_indexes)};
      if (link.own_columns.empty()) continue;
      const IndexDefinition* index = link.find_own_index();
      link.sort_key = {index != nullptr ? index->write_position : 0,
                       index != nullptr ? index - table_.definition->indexes.data() : 0,
                       child->database_name + '/' + foreign_key.name};
      links.push_back(std::make_unique<Link>(std::move(link)));
    }
  }
  // InnoDB's order, which decides whether a cascade removes a child before another key restricts on
  // it.
  std::ranges::stable_sort(
      links, {}, [](const std::unique_ptr<Link>& link) -> const auto& { return link->sort_key; });
  child_links_ = std::move(links);
}

bool ForeignKeyEnforcer::is_updating_table(const Table& table) const {
  return (is_update_ && table.get_row_space() == table_.get_row_space()) ||
         (cascade_.parent != nullptr && cascade_.parent->is_updating_table(table));
}

void ForeignKeyEnforcer::enforce_on_children(Link& link, std::span<const Value> old_row,
                                             std::span<const Value> new_row) {
  if (has_null(link.own_columns, old_row) || !has_changed(link.own_columns, old_row, new_row))
    return;
  const Table& child = *link.other;
  const ReferentialAction action =
      new_row.empty() ? link.foreign_key->on_delete : link.foreign_key->on_update;
  // As in InnoDB, an update does not cascade into a table that it came from.
  const bool is_restricted = action == ReferentialAction::kRestrict ||
                             action == ReferentialAction::kNoAction || is_updating_table(child);
  txn::Transaction& transaction = execution_.get_transaction(child);
  // As in InnoDB, a child whose index has been dropped is assumed to reference every row.
  if (!link.other_index || (is_restricted && (link.has_pending_child(old_row) ||
                                              link.has_other_row(transaction, old_row)))) {
    throw_row_is_referenced(child, *link.foreign_key);
  }
  if (is_restricted) return;
  if (link.has_pending_child(old_row)) check_cascade_depth(cascade_.depth + 1);
  link.visit_other_rows(transaction, old_row, txn::LockMode::kExclusive,
                        [&](std::string_view row_key) {
                          change_child(link, row_key, action, new_row);
                          return true;
                        });
}

void ForeignKeyEnforcer::change_child(Link& link, std::string_view row_key,
                                      ReferentialAction action, std::span<const Value> new_row) {
  const Table& child = *link.other;
  const std::vector<ColumnDefinition>& columns = child.definition->columns;
  if (!link.child_editor) {
    check_cascade_depth(cascade_.depth + 1);
    link.child_editor = std::make_unique<StandaloneEditor>(
        child, execution_.statement(), execution_.resolver(),
        Cascade{link.foreign_key, cascade_.depth + 1, cascade_.moved_rows, this});
  }
  RowEditor& editor = link.child_editor->get_editor();
  const RowScope scope(link.child_editor->get_execution());
  execution_.poll();
  const std::optional<StoredRow> stored = editor.read_row(row_key);
  if (!stored) return;  // Another cascade has deleted it.
  editor.begin_row();
  if (action == ReferentialAction::kCascade && new_row.empty()) {
    editor.delete_row(*stored);
    return;
  }

  const std::span<Value> row = editor.row();
  std::ranges::copy(stored->values, row.begin());
  for (std::size_t position = 0; position < link.own_columns.size(); ++position) {
    const std::uint32_t column = link.foreign_key->column_indexes[position];
    const Type& type = columns[column].type;
    const std::uint32_t own_column = link.own_columns[position];
    const std::optional<Value> value =
        action == ReferentialAction::kCascade && !new_row[own_column].is_null()
            ? convert_foreign_key_value(new_row[own_column],
                                        table_.definition->columns[own_column].type, type,
                                        link.child_editor->get_execution())
            : Value();
    if (!value || (value->is_null() && !type.is_nullable) || columns[column].is_generated()) {
      throw_row_is_referenced(child, *link.foreign_key);
    }
    row[column] = *value;
  }
  editor.replace_row(*stored);
}

}  // namespace tenantdb::sql
