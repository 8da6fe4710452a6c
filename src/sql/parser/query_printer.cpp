#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "sql/error.h"
#include "sql/parser/tree_printer.h"

namespace tenantdb::sql {
namespace {

// A longer column name would make the text unusable in a dump for another server.
constexpr std::size_t kMaxImplicitAliasBytes = 64;

// The name of a derived table's column comes from the expression's text, which printing changes.
std::string_view get_alias(const ast::SelectItem& item) {
  if (item.alias) {
    return *item.alias;
  }
  const auto* literal = item.expression->try_as<ast::Literal>();
  const std::string_view text = item.expression->text;
  const bool is_named_by_value = item.expression->kind == ast::ExpressionKind::kColumn ||
                                 item.expression->kind == ast::ExpressionKind::kStar ||
                                 (literal != nullptr && literal->type == ast::LiteralType::kString);
  return is_named_by_value || text.size() > kMaxImplicitAliasBytes || !is_ascii(text) ? "" : text;
}

// Whether all operators of `query` outside parentheses are UNION with this quantifier.
bool is_union_run(const ast::Query& query, bool is_distinct) {
  const auto* operation = query.try_as<ast::SetOperation>();
  return operation == nullptr ||
         (operation->type == ast::SetOperation::Type::kUnion &&
          operation->is_distinct == is_distinct && is_union_run(*operation->left, is_distinct));
}

}  // namespace

void TreePrinter::write_names(ast::List<std::string_view> names) {
  text_ += '(';
  write_list(names, ",", [this](std::string_view name) { text_ += quote_identifier(name); });
  text_ += ')';
}

void TreePrinter::write_qualifier(const ast::TableName& table) {
  if (!table.database.empty() && table.database != options_.own_database) {
    text_ += quote_identifier(table.database) + '.';
  }
  if (!table.name.empty()) {
    text_ += quote_identifier(table.name) + '.';
  }
}

void TreePrinter::write_order(std::string_view keywords, ast::List<ast::OrderItem> items) {
  text_ += items.empty() ? "" : keywords;
  write_list(items, ",", [this](const ast::OrderItem& item) {
    write_expression(*item.expression);
    text_ += item.is_descending ? " desc" : "";
  });
}

void TreePrinter::write_limit(const ast::Limit& limit) {
  if (limit.row_count == nullptr) {
    return;
  }
  text_ += " limit ";
  if (limit.offset != nullptr) {
    write_expression(*limit.offset);
    text_ += ',';
  }
  write_expression(*limit.row_count);
}

void TreePrinter::write_select_items(const ast::Select& select, bool is_outermost,
                                     std::span<const std::string> column_names) {
  std::size_t column_index = 0;
  const auto write_item = [&](const ast::SelectItem& item) {
    write_expression(*item.expression);
    const std::string_view alias =
        column_index < column_names.size() ? column_names[column_index++] : get_alias(item);
    if (alias.find('\0') != std::string_view::npos) {
      throw_error(ErrorNumber::kWrongColumnName, "A column name cannot contain a NUL byte");
    }
    if (!alias.empty() && item.expression->kind != ast::ExpressionKind::kStar) {
      text_ += " AS " + quote_identifier(alias);
    }
  };
  write_list(select.items, ",", [&](const ast::SelectItem& item) {
    const auto* star = item.expression->try_as<ast::Star>();
    if (star == nullptr || !is_outermost || !options_.expand_star) {
      return write_item(item);
    }
    write_list(options_.expand_star(select, *star), ",", [&write_item](const ast::Column& column) {
      write_item({&column, {}});
    });
  });
}

void TreePrinter::write_select(const ast::Select& select, bool is_outermost,
                               std::span<const std::string> column_names) {
  text_ += select.is_distinct ? "select distinct " : "select ";
  text_ += select.is_straight_join ? "straight_join " : "";
  write_select_items(select, is_outermost, column_names);
  if (select.from != nullptr) {
    text_ += " from ";
    write_table(*select.from);
  }
  if (select.where != nullptr) {
    text_ += " where ";
    write_expression(*select.where);
  }
  write_order(" group by ", select.group_by);
  text_ += select.has_rollup ? " with rollup" : "";
  if (select.having != nullptr) {
    text_ += " having ";
    write_expression(*select.having);
  }
  text_ += select.windows.empty() ? "" : " window ";
  write_list(select.windows, ",", [this](const ast::NamedWindow& window) {
    text_ += quote_identifier(window.name) + " as ";
    write_window(*window.window);
  });
}

void TreePrinter::write_set_operation(const ast::SetOperation& operation, bool is_outermost,
                                      std::span<const std::string> column_names) {
  static constexpr std::array kKeywords{" union ", " intersect ", " except "};
  const auto write_operand = [&](const ast::Query& operand, bool is_left) {
    const auto* inner = operand.try_as<ast::SetOperation>();
    const bool continues_run = inner != nullptr && inner->type == operation.type &&
                               (is_left || is_union_run(*inner, operation.is_distinct));
    const bool needs_parentheses = operand.has_clauses() || (inner != nullptr && !continues_run);
    text_ += needs_parentheses ? "(" : "";
    write_query(operand, is_outermost, is_left ? column_names : std::span<const std::string>());
    text_ += needs_parentheses ? ")" : "";
  };
  write_operand(*operation.left, true);
  text_ += kKeywords[static_cast<std::size_t>(operation.type)];
  text_ += operation.is_distinct ? "" : "all ";
  write_operand(*operation.right, false);
}

void TreePrinter::write_query(const ast::Query& query, bool is_outermost,
                              std::span<const std::string> column_names) {
  const std::size_t outer_name_count = common_table_names_.size();
  if (!query.common_tables.empty()) {
    text_ += query.is_recursive ? "with recursive " : "with ";
    write_list(query.common_tables, ", ", [this](const ast::CommonTable& table) {
      common_table_names_.push_back(table.name);
      text_ += quote_identifier(table.name);
      if (!table.column_names.empty()) {
        write_names(table.column_names);
      }
      text_ += " as (";
      write_query(*table.query);
      text_ += ')';
    });
    text_ += ' ';
  }
  const auto* select = query.try_as<ast::Select>();
  if (select != nullptr) {
    write_select(*select, is_outermost, column_names);
  } else if (const auto* operation = query.try_as<ast::SetOperation>()) {
    write_set_operation(*operation, is_outermost, column_names);
  } else if (const auto* nested = query.try_as<ast::NestedQuery>()) {
    text_ += '(';
    write_query(*nested->query, is_outermost, column_names);
    text_ += ')';
  } else {
    text_ += "values ";
    write_list(query.as<ast::Values>().rows, ",",
               [this](ast::ExpressionList row) { write_expressions(row); });
  }
  write_order(" order by ", query.order_by);
  write_limit(query.limit);
  if (select != nullptr && select->lock.mode != ast::RowLock::kNone) {
    const ast::LockClause& lock = select->lock;
    text_ += lock.mode == ast::RowLock::kShared ? " lock in share mode" : " for update";
    text_ += lock.skips_locked_rows ? " skip locked" : "";
    text_ += lock.timeout_seconds ? fmt::format(" wait {}", *lock.timeout_seconds) : "";
  }
  common_table_names_.resize(outer_name_count);
}

void TreePrinter::write_named_table(const ast::NamedTable& table) {
  static constexpr std::array kHintTypes{"USE", "FORCE", "IGNORE"};
  static constexpr std::array kHintScopes{"", "FOR JOIN ", "FOR ORDER BY ", "FOR GROUP BY "};
  std::string_view database = table.name.database;
  if (database.empty() && std::ranges::count(common_table_names_, table.name.name) == 0) {
    database = options_.default_database;
  }
  write_qualifier({database, {}});
  text_ += quote_identifier(table.name.name);
  if (!table.alias.empty()) {
    text_ += ' ' + quote_identifier(table.alias);
  }
  for (const ast::IndexHint& hint : table.index_hints) {
    text_ += fmt::format(" {} INDEX {}", kHintTypes[static_cast<std::size_t>(hint.type)],
                         kHintScopes[static_cast<std::size_t>(hint.scope)]);
    write_names(hint.index_names);
  }
}

void TreePrinter::write_join(const ast::Join& join) {
  static constexpr std::array kKeywords{" join ", " left join ", " right join "};
  text_ += '(';
  write_table(*join.left);
  text_ += join.is_natural ? " natural" : "";
  text_ += join.is_straight ? " straight_join " : kKeywords[static_cast<std::size_t>(join.type)];
  write_table(*join.right);
  if (join.condition != nullptr) {
    text_ += " on(";
    write_expression(*join.condition);
    text_ += ')';
  } else if (!join.using_columns.empty()) {
    text_ += " using";
    write_names(join.using_columns);
  }
  text_ += ')';
}

void TreePrinter::write_table(const ast::TableReference& table) {
  if (const auto* named = table.try_as<ast::NamedTable>()) {
    return write_named_table(*named);
  }
  if (const auto* join = table.try_as<ast::Join>()) {
    return write_join(*join);
  }
  const auto& derived = table.as<ast::DerivedTable>();
  text_ += '(';
  write_query(*derived.query);
  text_ += ") " + quote_identifier(derived.alias);
  if (!derived.column_names.empty()) {
    write_names(derived.column_names);
  }
}

std::string print_query(const ast::Query& query, std::span<const std::string> column_names,
                        const PrintOptions& options) {
  TreePrinter printer(options);
  printer.write_query(query, true, column_names);
  return printer.take_text();
}

}  // namespace tenantdb::sql
