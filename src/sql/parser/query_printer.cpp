#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "sql/catalog/definitions.h"
#include "sql/error.h"
#include "sql/parser/tree_printer.h"
#include "sql/stack_check.h"
#include "sql/types/ascii.h"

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

// Replaces a name that came from an expression's text and that MariaDB refuses in a view.
std::string make_storable_name(const std::string& name) {
  const bool is_valid = !name.empty() && name.back() != ' ' && name.find('\0') == name.npos &&
                        get_prefix(name, kMaxImplicitAliasBytes, Charset::kUtf8mb4) == name;
  return is_valid ? name : fmt::format("Name_exp_{:x}", compute_hash64(name));
}

// Whether nothing in the query itself reads its select list.
bool has_only_unused_item(const ast::Select& select) {
  return select.items.size() == 1 && !select.is_distinct && select.group_by.empty() &&
         select.having == nullptr && select.order_by.empty();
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

void TreePrinter::write_alias(const ast::TableReference& table) {
  if (options_.resolved_names != nullptr &&
      options_.resolved_names->ambiguous_tables.contains(&table)) {
    const auto [entry, is_new] = new_aliases_.try_emplace(&table);
    if (is_new) new_names_.push_back(&entry->second);
    text_ += quote_identifier(entry->second);
  } else if (const auto* named = table.try_as<ast::NamedTable>()) {
    text_ += quote_identifier(named->alias.empty() ? named->name.name : named->alias);
  } else {
    text_ += quote_identifier(table.as<ast::DerivedTable>().alias);
  }
}

void TreePrinter::write_resolved_column(const ResolvedNames::Column& column) {
  if (column.table != nullptr) {
    write_alias(*column.table);
    text_ += '.';
  }
  text_ += quote_identifier(make_storable_name(column.name));
}

void TreePrinter::write_common_table_name(const ast::CommonTable& table) {
  const auto renamed = new_common_table_names_.find(&table);
  text_ +=
      quote_identifier(renamed == new_common_table_names_.end() ? table.name : renamed->second);
}

bool TreePrinter::rename_conflicting_tables() {
  if (new_names_.empty()) return false;
  const std::string text = ascii::to_lower(std::exchange(text_, {}));
  const std::string prefix = text.find("`alias_") == text.npos
                                 ? "alias_"
                                 : fmt::format("alias_{:x}_", compute_hash64(text));
  for (std::size_t index = 0; index < new_names_.size(); ++index) {
    *new_names_[index] = prefix + std::to_string(index + 1);
  }
  return true;
}

void TreePrinter::write_order(std::string_view keywords, ast::List<ast::OrderItem> items) {
  text_ += items.empty() ? "" : keywords;
  write_list(items, ",", [this](const ast::OrderItem& item) {
    const ResolvedNames* names = options_.resolved_names;
    if (names != nullptr && names->key_positions.contains(item.expression)) {
      text_ += std::to_string(names->key_positions.at(item.expression));
    } else if (const auto* literal = item.expression->try_as<ast::Literal>();
               literal != nullptr && literal->type == ast::LiteralType::kBoolean) {
      text_ += literal->value == "1" ? "true" : "false";  // An integer would be a position.
    } else {
      write_expression(*item.expression);
    }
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

void TreePrinter::write_select_items(const ast::Select& select,
                                     std::span<const std::string> column_names) {
  const ResolvedNames* names = options_.resolved_names;
  const bool keeps_star = &select == exists_query_ && has_only_unused_item(select);
  std::size_t column_index = 0;
  const auto write_item_name = [&](std::string_view name) {
    if (column_index < column_names.size()) name = column_names[column_index++];
    if (name.find('\0') != std::string_view::npos) {
      throw_error(ErrorNumber::kWrongColumnName, "A column name cannot contain a NUL byte");
    }
    if (!name.empty()) text_ += " AS " + quote_identifier(name);
  };
  write_list(select.items, ",", [&](const ast::SelectItem& item) {
    const auto* star = item.expression->try_as<ast::Star>();
    if (names != nullptr && names->stars.contains(star)) {
      if (keeps_star) return text_.push_back('*');  // Its table may have another alias.

      return write_list(names->stars.at(star), ",", [&](const ResolvedNames::Column& column) {
        write_resolved_column(column);
        write_item_name(make_storable_name(column.name));
      });
    }
    write_expression(*item.expression);
    if (names != nullptr && names->item_names.contains(item.expression)) {
      write_item_name(make_storable_name(names->item_names.at(item.expression)));
    } else if (star == nullptr) {
      write_item_name(get_alias(item));
    }
  });
}

void TreePrinter::write_select(const ast::Select& select,
                               std::span<const std::string> column_names) {
  text_ += select.is_distinct ? "select distinct " : "select ";
  text_ += select.is_straight_join ? "straight_join " : "";
  write_select_items(select, column_names);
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

void TreePrinter::write_set_operation(const ast::SetOperation& operation,
                                      std::span<const std::string> column_names) {
  static constexpr std::array kKeywords{" union ", " intersect ", " except "};
  const auto write_operand = [&](const ast::Query& operand, bool is_left) {
    const bool needs_parentheses =
        operand.has_clauses() ||
        (operand.kind == ast::QueryKind::kSetOperation && operand.is_grouped_operand);
    text_ += needs_parentheses ? "(" : "";
    write_query(operand, is_left ? column_names : std::span<const std::string>());
    text_ += needs_parentheses ? ")" : "";
  };
  write_operand(*operation.left, true);
  text_ += kKeywords[static_cast<std::size_t>(operation.type)];
  text_ += operation.is_distinct ? "" : "all ";
  write_operand(*operation.right, false);
}

void TreePrinter::write_values(const ast::Values& values) {
  const auto write_rows = [&] {
    text_ += "values ";
    write_list(values.rows, ",", [this](ast::ExpressionList row) { write_expressions(row); });
  };
  const ResolvedNames* names = options_.resolved_names;
  const ast::ExpressionList first_row = values.rows.front();
  if (names == nullptr || first_row.empty() || !names->item_names.contains(first_row.front())) {
    return write_rows();
  }
  // The first row's text, which printing changes, names the columns.
  text_ += "select * from (with `value_rows`(";
  write_list(first_row, ",", [&](const ast::Expression* value) {
    text_ += quote_identifier(make_storable_name(names->item_names.at(value)));
  });
  text_ += ") as (";
  write_rows();
  text_ += ") select * from `value_rows`) `value_rows`";
}

void TreePrinter::write_query(const ast::Query& query, std::span<const std::string> column_names) {
  check_stack();
  const std::size_t outer_name_count = common_tables_.size();
  if (!query.common_tables.empty()) {
    text_ += query.is_recursive ? "with recursive " : "with ";
    write_list(query.common_tables, ", ", [&](const ast::CommonTable& table) {
      if (query.is_recursive) common_tables_.push_back(&table);
      write_common_table_name(table);
      if (!table.column_names.empty()) {
        write_names(table.column_names);
      }
      text_ += " as (";
      write_query(*table.query);
      text_ += ')';
      if (!query.is_recursive) common_tables_.push_back(&table);
    });
    text_ += ' ';
  }
  const auto* select = query.try_as<ast::Select>();
  if (select != nullptr) {
    write_select(*select, column_names);
  } else if (const auto* operation = query.try_as<ast::SetOperation>()) {
    write_set_operation(*operation, column_names);
  } else if (const auto* nested = query.try_as<ast::NestedQuery>()) {
    text_ += '(';
    write_query(*nested->query, column_names);
    text_ += ')';
  } else {
    write_values(query.as<ast::Values>());
  }
  write_order(" order by ", query.order_by);
  write_limit(query.limit);
  if (select != nullptr && select->lock.mode != ast::RowLock::kNone) {
    const ast::LockClause& lock = select->lock;
    text_ += lock.mode == ast::RowLock::kShared ? " lock in share mode" : " for update";
    text_ += lock.skips_locked_rows ? " skip locked" : "";
    text_ += lock.timeout_seconds ? fmt::format(" wait {}", *lock.timeout_seconds) : "";
  }
  common_tables_.resize(outer_name_count);
}

void TreePrinter::write_named_table(const ast::NamedTable& table) {
  static constexpr std::array kHintTypes{"USE", "FORCE", "IGNORE"};
  static constexpr std::array kHintScopes{"", "FOR JOIN ", "FOR ORDER BY ", "FOR GROUP BY "};
  const auto has_name = [&](const ast::CommonTable* candidate) {
    return are_names_equal(candidate->name, table.name.name);
  };
  const auto common_table = std::find_if(common_tables_.rbegin(), common_tables_.rend(), has_name);
  const std::string name = quote_identifier(table.name.name);
  if (table.name.database.empty() && common_table != common_tables_.rend()) {
    write_common_table_name(**common_table);
  } else {
    const std::string_view database =
        table.name.database.empty() ? options_.default_database : table.name.database;
    write_qualifier({database, {}});
    text_ += name;
    for (const ast::CommonTable* candidate : common_tables_) {
      if (database != options_.own_database || !has_name(candidate)) continue;
      const auto [entry, is_new] = new_common_table_names_.try_emplace(candidate);
      if (is_new) new_names_.push_back(&entry->second);
    }
  }
  const ResolvedNames* names = options_.resolved_names;
  if (!table.alias.empty() || !text_.ends_with(name) ||
      (names != nullptr && names->ambiguous_tables.contains(&table))) {
    text_ += ' ';
    write_alias(table);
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
  const ResolvedNames* names = options_.resolved_names;
  const bool is_resolved = names != nullptr && names->join_columns.contains(&join);
  text_ += join.is_natural && !is_resolved ? " natural" : "";
  text_ += join.is_straight ? " straight_join " : kKeywords[static_cast<std::size_t>(join.type)];
  write_table(*join.right);
  if (is_resolved) {
    const auto& pairs = names->join_columns.at(&join);
    text_ += pairs.empty() ? " on(1" : " on(";
    write_list(pairs, " and ", [this](const auto& pair) {
      write_resolved_column(pair.first);
      text_ += " = ";
      write_resolved_column(pair.second);
    });
    text_ += ')';
  } else if (join.condition != nullptr) {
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
  check_stack();
  if (const auto* named = table.try_as<ast::NamedTable>()) {
    return write_named_table(*named);
  }
  if (const auto* join = table.try_as<ast::Join>()) {
    return write_join(*join);
  }
  const auto& derived = table.as<ast::DerivedTable>();
  text_ += '(';
  write_query(*derived.query);
  text_ += ") ";
  write_alias(derived);
  if (!derived.column_names.empty()) {
    write_names(derived.column_names);
  }
}

std::string print_query(const ast::Query& query, std::span<const std::string> column_names,
                        const PrintOptions& options) {
  TreePrinter printer(options);
  printer.write_query(query, column_names);
  if (printer.rename_conflicting_tables()) printer.write_query(query, column_names);
  return printer.take_text();
}

}  // namespace tenantdb::sql
