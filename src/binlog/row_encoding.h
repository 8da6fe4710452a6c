#pragma once

#include <span>
#include <string>

#include "sql/catalog/definitions.h"

// Columns and rows in the form of MariaDB's row events.
namespace tenantdb::binlog {

// The part of a table map that follows the names: count, types, metadata and nullability.
void append_column_descriptions(std::string& output, const sql::TableDefinition& definition);
// The column count, and for each image of a row the bitmap that selects all columns.
void append_column_selection(std::string& output, std::size_t column_count, int image_count);
void append_row_image(std::string& output, const sql::TableDefinition& definition,
                      std::span<const sql::Value> row);

}  // namespace tenantdb::binlog
