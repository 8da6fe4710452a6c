#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/grammar.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {

// The implementation of printer.h.
class TreePrinter {
 public:
  explicit TreePrinter(const PrintOptions& options) : options_(options) {}

  std::string take_text() { return std::move(text_); }

  // Adds parentheses if the expression binds more loosely than `minimum`.
  void write_expression(const ast::Expression& expression,
                        grammar::Precedence minimum = grammar::Precedence::kOr);
  void write_query(const ast::Query& query, std::span<const std::string> column_names = {});
  // If the written text has ambiguous aliases, or common tables that hide a table, chooses other
  // names for them, clears the text and returns true.
  bool rename_conflicting_tables();

 private:
  template <typename Items, typename WriteItem>
  void write_list(const Items& items, std::string_view separator, WriteItem write_item) {
    std::string_view next_separator;
    for (const auto& item : items) {
      text_.append(std::exchange(next_separator, separator));
      write_item(item);
    }
  }

  // expression_printer.cpp
  void write_node(const ast::Expression& expression);
  void write_expressions(ast::ExpressionList expressions);
  void write_literal(const ast::Literal& literal);
  void write_string(std::string_view value, std::string_view character_set);
  void write_column(const ast::Column& column);
  void write_call(const ast::Call& call);
  bool try_write_operator(const ast::Call& call);
  bool try_write_predicate(const ast::Call& call, bool is_negated);
  bool try_write_keyword_call(const ast::Call& call);
  void write_case(const ast::Call& call);
  void write_cast(const ast::Cast& cast);
  void write_subquery(const ast::Subquery& subquery);
  void write_window(const ast::Window& window);

  // query_printer.cpp
  void write_names(ast::List<std::string_view> names);
  void write_qualifier(const ast::TableName& table);
  void write_alias(const ast::TableReference& table);
  void write_resolved_column(const ResolvedNames::Column& column);
  void write_common_table_name(const ast::CommonTable& table);
  void write_order(std::string_view keywords, ast::List<ast::OrderItem> items);
  void write_limit(const ast::Limit& limit);
  void write_select_items(const ast::Select& select, std::span<const std::string> column_names);
  void write_select(const ast::Select& select, std::span<const std::string> column_names);
  void write_set_operation(const ast::SetOperation& operation,
                           std::span<const std::string> column_names);
  void write_values(const ast::Values& values);
  void write_table(const ast::TableReference& table);
  void write_named_table(const ast::NamedTable& table);
  void write_join(const ast::Join& join);

  const PrintOptions& options_;
  std::string text_;
  std::vector<const ast::CommonTable*> common_tables_;  // Those in scope.
  // A new name is empty until rename_conflicting_tables().
  std::map<const ast::CommonTable*, std::string> new_common_table_names_;
  std::map<const ast::TableReference*, std::string> new_aliases_;
  std::vector<std::string*> new_names_;       // The values of both maps, in the order of the text.
  const ast::Query* exists_query_ = nullptr;  // The operand of the latest EXISTS.
};

}  // namespace tenantdb::sql
