#include "sql/inspect/counter_history.h"

#include <algorithm>

#include "sql/catalog/annotation.h"
#include "sql/catalog/stored_form.h"
#include "sql/inspect/catch_errors.h"
#include "txn/reservation_row.h"

namespace tenantdb::sql {
namespace {

using TablesByBinding = std::map<std::size_t, const Table*>;

bool has_same_column_names(const TableDefinition& left, const TableDefinition& right) {
  const auto get_name = [](const auto& column) -> const std::string& { return column.name; };
  return std::ranges::equal(left.columns, right.columns, {}, get_name, get_name);
}

// The bindings that may have got the rows of `removed` from the same commit. The change logs do not
// pair the tables of a rename across databases, or of a restore.
std::vector<std::size_t> find_successors(const Table& removed,
                                         const TablesByBinding& added_tables) {
  std::vector<std::size_t> indexes;
  std::vector<std::size_t> local_indexes;
  std::optional<std::size_t> replacement_index;
  for (const auto& [index, added] : added_tables) {
    const bool is_local = removed.database == added->database;
    const bool has_same_name = removed.definition->name == added->definition->name;
    if (has_same_name && is_local) {
      replacement_index = index;
    } else if (has_same_column_names(*removed.definition, *added->definition)) {
      if (has_same_name) {
        return {index};
      }
      (is_local ? local_indexes : indexes).push_back(index);
    }
  }
  std::ranges::copy(replacement_index ? std::vector{*replacement_index} : local_indexes,
                    std::back_inserter(indexes));
  return indexes;
}

}  // namespace

Result<void> CounterHistory::add_record(const changelog::Record& record) {
  using Kind = changelog::Mutation::Kind;
  const DatabaseId database = record.header.database;
  return record.visit_mutations([&](const changelog::Mutation& mutation) {
    return catch_errors([&] {
      if (mutation.kind == Kind::kRaiseCounter) {
        std::uint64_t& counter = counters_[{database, mutation.space}];
        counter = std::max(counter, mutation.counter);
      } else if (mutation.kind == Kind::kWrite && mutation.space == txn::kCatalogSpace) {
        add_catalog_write(database, mutation);
      } else if (mutation.kind == Kind::kWrite && database == kSystemDatabase &&
                 mutation.space == txn::kReservationSpace) {
        add_reservation_write(mutation);
      } else if (mutation.kind == Kind::kAnnotation) {
        const Result<CommitAnnotation> annotation = decode_annotation(mutation.annotation);
        is_restore_ |=
            annotation.ok() && annotation->statement.starts_with(kRestoreStatementPrefix);
      } else if (mutation.kind == Kind::kDropDatabase) {
        removed_spaces_.insert({database, txn::kCatalogSpace});
        database_drops_.emplace(database, bindings_.size());
      }
    });
  });
}

void CounterHistory::add_catalog_write(DatabaseId database, const changelog::Mutation& mutation) {
  for (const auto& [image, tables] :
       {std::pair(mutation.before, &old_tables_), std::pair(mutation.after, &new_tables_)}) {
    if (image && database == kSystemDatabase && mutation.key.starts_with(kDatabaseKeyPrefix)) {
      const Database decoded = decode_database(*image);
      first_database_ids_.emplace(decoded.name, decoded.id);
      database_names_.emplace(decoded.id, decoded.name);
    } else if (image && database != kSystemDatabase && mutation.key.starts_with(kTableKeyPrefix)) {
      tables->push_back(decode_table(*image, {.id = database}));
    }
  }
}

// A live table's reservation is removed only once its stored counter covers it.
void CounterHistory::add_reservation_write(const changelog::Mutation& mutation) {
  const txn::Space space = txn::get_key_space(mutation.key);
  const bool is_removed = removed_spaces_.contains(space) ||
                          removed_spaces_.contains({space.database, txn::kCatalogSpace});
  reservations_[space] =
      txn::decode_reservation(is_removed && !mutation.after ? mutation.before : mutation.after);
}

CounterHistory::TableName CounterHistory::get_name(const Table& table) const {
  const auto name = database_names_.find(table.database);
  return {name == database_names_.end() ? table.database : first_database_ids_.at(name->second),
          table.definition->name};
}

std::size_t CounterHistory::add_binding(const Table& table) {
  const std::size_t index = bindings_.size();
  bindings_.push_back({table.get_row_space(), table.definition});
  const TableName name = get_name(table);
  if (!first_bindings_.emplace(name, index).second) {
    bindings_[last_bindings_.at(name)].next_index = index;
  }
  last_bindings_[name] = index;
  return index;
}

// A restored name that these commits have not ended is from before them, and so is its rename.
void CounterHistory::link_to_dropped_tables(const Table& restored, std::size_t index) {
  if (!is_restore_ || replaced_names_.contains(get_name(restored))) {
    return;
  }
  unknown_name_restorations_.push_back(index);
  for (const Table& dropped : dropped_tables_) {
    if (has_same_column_names(*dropped.definition, *restored.definition)) {
      successors_[dropped.get_row_space()].push_back(index);
    }
  }
}

void CounterHistory::finish_commit() {
  std::map<txn::Space, const Table*> removed_tables;
  for (const Table& table : old_tables_) {
    removed_tables[table.get_row_space()] = &table;
    replaced_names_.insert(get_name(table));
  }
  TablesByBinding added_tables;
  for (const Table& table : new_tables_) {
    const std::size_t index = add_binding(table);
    successors_[table.get_row_space()] = {index};
    if (removed_tables.erase(table.get_row_space()) == 0) {
      added_tables[index] = &table;
      link_to_dropped_tables(table, index);
    }
  }
  // One ALTER TABLE can both copy and rename its table.
  const bool is_one_table = removed_tables.size() == 1 && added_tables.size() == 1;
  for (const auto& [space, removed] : removed_tables) {
    removed_spaces_.insert(space);
    const auto candidates = is_one_table ? std::vector{added_tables.begin()->first}
                                         : find_successors(*removed, added_tables);
    std::ranges::copy(candidates, std::back_inserter(successors_[space]));
    if (candidates.empty()) {
      dropped_tables_.push_back(*removed);
    }
  }
  is_restore_ = false;
  old_tables_.clear();
  new_tables_.clear();
}

std::uint64_t CounterHistory::get_counter(txn::Space space) const {
  const auto counter = counters_.find(space);
  return counter == counters_.end() ? 0 : counter->second;
}

std::optional<std::uint64_t> CounterHistory::find_reservation(txn::Space space) const {
  const auto reservation = reservations_.find(space);
  return reservation == reservations_.end() ? std::nullopt : std::optional(reservation->second);
}

std::set<txn::Space> CounterHistory::list_row_spaces(const Table& table) const {
  std::set<txn::Space> spaces;
  std::set<std::size_t> indexes;
  const auto visit_space = [&](txn::Space space, const TableDefinition& definition) {
    spaces.insert(space);
    // DROP DATABASE lists no tables, so link_to_dropped_tables() has not seen its ones.
    if (const auto drop = database_drops_.find(space.database); drop != database_drops_.end()) {
      for (const std::size_t index : unknown_name_restorations_) {
        if (index >= drop->second &&
            has_same_column_names(definition, *bindings_[index].definition)) {
          indexes.insert(index);
        }
      }
    }
    if (const auto found = successors_.find(space); found != successors_.end()) {
      indexes.insert(found->second.begin(), found->second.end());
    }
  };
  visit_space(table.get_row_space(), *table.definition);
  if (const auto first = first_bindings_.find(get_name(table)); first != first_bindings_.end()) {
    indexes.insert(first->second);
  }
  // No binding leads to an earlier one, so the iteration reaches each inserted index.
  for (const std::size_t index : indexes) {
    visit_space(bindings_[index].space, *bindings_[index].definition);
    if (bindings_[index].next_index != 0) {
      indexes.insert(bindings_[index].next_index);
    }
  }
  return spaces;
}

}  // namespace tenantdb::sql
