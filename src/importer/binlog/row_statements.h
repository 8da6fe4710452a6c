#pragma once

#include <string>

#include "importer/binlog/row_decoder.h"

// Writes the statements that repeat a row event at the destination. Each matches one row.
namespace tenantdb::importer {

// Appends "(…)" for a statement that starts with format_insert_prefix().
void append_insert_values(std::string& output, const Table& table, const RowImage& row);
void append_update(std::string& output, const Table& table, const RowImage& before,
                   const RowImage& after);
// Changes nothing, and matches the row only if its STORED columns have the values of `row`.
void append_generated_check(std::string& output, const Table& table, const RowImage& row);
void append_delete(std::string& output, const Table& table, const RowImage& row);

}  // namespace tenantdb::importer
