#pragma once

#include <cstdint>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "sql/catalog/definitions.h"
#include "sql/parser/ast.h"

namespace tenantdb::sql {

class SessionContext;

// A new definition, and how it relates to the one from which it was derived.
struct TableDraft {
  TableDefinition definition;
  // For each column, its index in the original definition; absent for an added one.
  std::vector<std::optional<std::uint32_t>> source_columns;
  // This many foreign keys, at the end of the list, are new.
  std::size_t added_foreign_key_count = 0;
  // A check or a generated column is new, so that every row has to be evaluated.
  bool has_new_expressions = false;
  // The original columns whose generating expression changes, other than by renaming its inputs.
  std::set<std::uint32_t> regenerated_columns;
};

// Applies the clauses of CREATE TABLE or ALTER TABLE to a definition, without touching the catalog.
// As in MySQL, the clauses form a set: drops come first, then columns, then keys. Methods throw
// SqlError.
class TableEditor {
 public:
  // For CREATE TABLE, `original` has only a name and a collation.
  TableEditor(SessionContext& context, std::string_view database_name,
              const TableDefinition& original);

  // Call these once each, in this order. The second is for CREATE TABLE ... SELECT only.
  void apply_column_changes(const ast::TableOptions& options, ast::List<ast::TableChange> changes);
  void merge_query_columns(std::vector<ColumnDefinition> columns);
  TableDraft apply_key_changes(ast::List<ast::TableChange> changes);

 private:
  // table_editor.cpp
  void apply_options(const ast::TableOptions& options);
  void apply_removal(const ast::TableChange& change);
  void drop_column(const ast::TableChange& change);
  void add_column(const ast::TableChange& change);
  void change_column(const ast::TableChange& change);
  void erase_column(std::uint32_t index);
  void insert_column(std::size_t position, const ast::TableChange& change,
                     std::optional<std::uint32_t> source);
  std::optional<std::uint32_t> find_column_to_change(const ast::TableChange& change);
  std::optional<std::uint32_t> find_current_column(
      std::optional<std::uint32_t> original_index) const;
  void rename_in_expressions();
  void update_expression_rules();
  // Returns `text` with the current names of the original columns.
  std::string rename_columns(const std::string& text) const;
  // Whether a name in `text`, an original expression, now means another column or another type.
  bool has_changed_input(const std::string& text) const;
  void apply_character_set(const ast::CharacterSetClause& clause);
  void validate_columns() const;
  void report_missing(const ast::TableChange& change, std::string_view kind);

  // table_editor_keys.cpp
  void remap_keys();
  void add_index(const ast::TableChange& change);
  void rename_index(const ast::TableChange& change);
  void add_foreign_key(const ast::TableChange& change);
  void add_check(const ast::TableChange& change);
  std::uint32_t get_key_column(std::string_view name) const;
  std::string choose_foreign_key_name() const;

  // table_editor_expression_indexes.cpp
  std::uint32_t add_index_expression(const ast::Expression& expression, IndexKind kind);
  void update_index_expressions();

  SessionContext& context_;
  std::string database_name_;
  const TableDefinition& original_;
  // Its keys refer to the original's columns until remap_keys().
  TableDraft draft_;
  TableDefinition& definition_ = draft_.definition;
  // The original columns whose definitions the statement has replaced.
  std::vector<bool> is_redefined_;
  bool declares_collation_ = false;
};

}  // namespace tenantdb::sql
