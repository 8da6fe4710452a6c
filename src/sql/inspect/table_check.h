#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

// Checks of one table's stored contents, in constant memory. They throw SqlError.
namespace tenantdb::sql {

using EntryVisitor = absl::FunctionRef<void(std::string_view key, std::string_view value)>;
// Visits every entry of a space. All calls must see the same snapshot.
using SpaceScanner = absl::FunctionRef<void(txn::Space, EntryVisitor)>;

void scan_rows(const Table& table, SpaceScanner scan,
               absl::FunctionRef<void(std::string_view key, std::span<const Value> row)> visit);
// Returns the name of an index that does not hold exactly the entries that the rows imply.
std::optional<std::string> find_inconsistent_index(const Table& table, SpaceScanner scan);
// Depends on the rows' values, but not on their order or on the table's history.
std::uint32_t compute_table_checksum(const Table& table, SpaceScanner scan);

}  // namespace tenantdb::sql
