#include "sql/ddl/index_write_order.h"

#include <algorithm>

#include "sql/catalog/long_keys.h"
#include "sql/ddl/innodb_algorithm.h"

namespace tenantdb::sql {
namespace {

class WriteOrderUpdate {
 public:
  WriteOrderUpdate(const TableDefinition& original, TableDraft& draft)
      : original_(original), draft_(draft), definition_(draft.definition) {}

  bool columns_require_rebuild() const {
    std::vector<std::optional<std::uint32_t>> old_layout;
    for (std::uint32_t index = 0; index < original_.columns.size(); ++index) {
      if (!is_virtual(original_.columns[index])) old_layout.emplace_back(index);
    }
    std::vector<std::optional<std::uint32_t>> layout;
    for (std::size_t index = 0; index < definition_.columns.size(); ++index) {
      const ColumnDefinition& column = definition_.columns[index];
      const std::optional<std::uint32_t> source = draft_.source_columns[index];
      if (!is_virtual(column)) layout.push_back(source);
      if (source ? original_.columns[*source].type.is_nullable != column.type.is_nullable
                 : column.is_auto_increment) {
        return true;
      }
    }
    return layout != old_layout &&
           (has_fulltext_index(original_) || original_.row_format == "COMPRESSED" ||
            std::ranges::any_of(definition_.indexes,
                                [this](const IndexDefinition& index) { return is_built(index); }));
  }

  bool indexes_require_rebuild() const {
    return original_.has_clustered_index() != definition_.has_clustered_index() ||
           (definition_.has_clustered_index() && (is_built(definition_.indexes.front()) ||
                                                  definition_.indexes.front().write_position !=
                                                      original_.indexes.front().write_position)) ||
           (has_fulltext_index(definition_) && !has_fulltext_index(original_)) ||
           std::ranges::any_of(definition_.indexes, [this](const IndexDefinition& index) {
             return is_long_unique_key(definition_, index) && builds_unique_index();
           });
  }

  void append_built_indexes() {
    std::vector<IndexDefinition*> indexes;
    for (IndexDefinition& index : definition_.indexes) {
      if (is_built(index)) index.write_position = IndexDefinition::kNewWritePosition;
      if (index.write_position != IndexDefinition::kUnknownWritePosition) indexes.push_back(&index);
    }
    std::ranges::stable_sort(indexes, {}, &IndexDefinition::write_position);
    std::uint32_t position = 0;
    for (IndexDefinition* index : indexes) index->write_position = ++position;
  }

 private:
  static bool is_virtual(const ColumnDefinition& column) {
    return column.is_generated() && !column.is_declared_stored;
  }

  static bool has_fulltext_index(const TableDefinition& definition) {
    return std::ranges::count(definition.indexes, IndexKind::kFulltext, &IndexDefinition::kind) !=
           0;
  }

  bool builds_unique_index() const {
    return std::ranges::any_of(definition_.indexes, [this](const IndexDefinition& index) {
      return index.is_unique() && is_built(index);
    });
  }

  // Whether the index is new, or a column of it gets another collation.
  bool is_built(const IndexDefinition& index) const {
    return index.write_position == IndexDefinition::kNewWritePosition ||
           std::ranges::any_of(index.parts, [this](const KeyPart& part) {
             const std::optional<std::uint32_t> source = draft_.source_columns[part.column_index];
             return !source || original_.columns[*source].type.collation !=
                                   definition_.columns[part.column_index].type.collation;
           });
  }

  const TableDefinition& original_;
  const TableDraft& draft_;
  TableDefinition& definition_;
};

}  // namespace

void reset_write_positions(TableDefinition& definition) {
  std::uint32_t position = 0;
  for (IndexDefinition& index : definition.indexes) index.write_position = ++position;
}

bool has_initial_write_positions(const TableDefinition& definition) {
  std::uint32_t position = 0;
  return std::ranges::all_of(definition.indexes, [&position](const IndexDefinition& index) {
    return index.write_position == ++position;
  });
}

void update_write_positions(const TableDefinition& original, const ast::AlterTable& statement,
                            bool checks_foreign_keys, TableDraft& draft) {
  WriteOrderUpdate update(original, draft);
  if (requests_rebuild(statement) || draft.definition.engine != TableEngine::kInnoDb ||
      is_copied_in_mariadb(original, statement, checks_foreign_keys, draft) ||
      update.columns_require_rebuild() || update.indexes_require_rebuild()) {
    reset_write_positions(draft.definition);
  } else {
    update.append_built_indexes();
  }
}

}  // namespace tenantdb::sql
