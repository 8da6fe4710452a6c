#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

#include "sql/executor/execution.h"

// A transaction writes the newest version of a row, but its plain reads see its snapshot plus its
// own writes. If another transaction has changed that row since the snapshot, the snapshot's index
// entries for it are stale: nothing in the write set removes them. Writers record such rows in the
// transaction, and readers replace their entries.
namespace tenantdb::sql {

// Call before writing a row. `newest_bytes` is the version that is about to be replaced.
void record_if_stale(txn::Transaction& transaction, const Table& table, std::string_view row_key,
                     txn::Transaction::OptionalValue newest_bytes, std::string& buffer);

// Call before writing the entry of row `row_key` in a unique index. In the snapshot, `entry_key`
// may belong to another row, whose entry the write would hide.
void record_hidden_entry(txn::Transaction& transaction, const Table& table, std::uint32_t index,
                         std::string_view entry_key, std::string_view row_key);

// Returns a cursor on a secondary index that must serve all reads of it with these options, or null
// if the transaction's own cursors and lookups are right. Call reset() before next().
std::unique_ptr<txn::Cursor> open_corrected_cursor(const Table& table, std::uint32_t index,
                                                   txn::ReadOptions options, Execution& execution);

// Opens a cursor on any index of the table, corrected if need be.
std::unique_ptr<txn::Cursor> open_index_cursor(const Table& table, std::uint32_t index,
                                               txn::KeyRange range, txn::ReadOptions options,
                                               Execution& execution);

}  // namespace tenantdb::sql
