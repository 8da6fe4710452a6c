#pragma once

#include <absl/functional/function_ref.h>

#include <span>
#include <string_view>
#include <vector>

#include "sql/show/result_table.h"

// Every function may throw SqlError.
namespace tenantdb::sql {

inline constexpr std::string_view kInformationSchema = "information_schema";

inline bool is_information_schema(std::string_view database) {
  return database.size() == kInformationSchema.size() &&
         are_names_equal(database, kInformationSchema);
}

using CellConsumer = absl::FunctionRef<void(std::span<const Cell>)>;

Table make_virtual_table(std::string_view name, std::vector<ColumnDefinition> columns);
// Ignores letter case. The result lives as long as the process.
const Table& get_information_table(std::string_view name);
// Produces the rows that the session may see.
void scan_information_table(SessionContext& context, const Table& table,
                            std::span<const VirtualTableFilter> filters, CellConsumer consume);

}  // namespace tenantdb::sql
