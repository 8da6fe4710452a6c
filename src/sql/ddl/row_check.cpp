#include "sql/ddl/row_check.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>

#include "sql/ddl/stored_expressions.h"
#include "sql/executor/standalone_editor.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

struct WrongRows {
  std::uint64_t row_count = 0;
  std::string first_key;  // Empty if the table has no primary key.

  void add_row(const TableWriter& writer, std::span<const Value> row) {
    if (row_count++ == 0 && writer.table().definition->has_primary_key())
      first_key = writer.format_key(0, row);
  }

  std::string describe_rows() const {
    return fmt::format(
        "{} row(s){}", row_count,
        first_key.empty() ? "" : fmt::format(", first at primary key '{}'", first_key));
  }
};

}  // namespace

std::vector<TableDefect> find_row_defects(const Table& table, SpaceScanner scan,
                                          const StatementContext& context) {
  Table verifiable = table;
  verifiable.definition = intern_definition(keep_verifiable_expressions(*table.definition));
  const std::vector<ColumnDefinition>& columns = verifiable.definition->columns;
  if (verifiable.definition->checks.empty() &&
      std::ranges::none_of(columns, [](const ColumnDefinition& column) {
        return column.is_generated() || !column.check_expression.empty();
      })) {
    return {};
  }

  TableResolver resolver(context, {});
  StandaloneEditor standalone(verifiable, context, resolver);
  RowEditor& editor = standalone.get_editor();
  std::map<std::string, WrongRows> stale_columns;
  std::map<std::string, WrongRows> violated_checks;
  scan_rows(table, scan, [&](std::string_view, std::span<const Value> row) {
    const RowScope scope(standalone.get_execution());
    editor.begin_row();
    std::ranges::copy(row, editor.row().begin());
    editor.recompute_generated_columns();
    for (std::size_t index = 0; index < row.size(); ++index) {
      if (!are_identical(row[index], editor.row()[index]))
        stale_columns[columns[index].name].add_row(editor.writer(), row);
    }
    if (const CheckRule* check = editor.find_violated_check())
      violated_checks[check->name].add_row(editor.writer(), row);
  });

  std::vector<TableDefect> defects;
  defects.reserve(stale_columns.size() + violated_checks.size());
  for (const auto& [name, rows] : stale_columns) {
    defects.push_back(
        {fmt::format("Generated column '{}' is stale in {}", name, rows.describe_rows()), true});
  }
  for (const auto& [name, rows] : violated_checks) {
    defects.push_back({fmt::format("CONSTRAINT `{}` fails for {}; update or delete them", name,
                                   rows.describe_rows())});
  }
  return defects;
}

}  // namespace tenantdb::sql
