#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "sql/catalog/definitions.h"

// The rules for a table's indexes. Every function throws SqlError.
namespace tenantdb::sql {

class SessionContext;

// Returns an index that starts with the whole columns, in this order, or null.
const IndexDefinition* find_index_on(const TableDefinition& definition,
                                     std::span<const std::uint32_t> column_indexes);
// Whether InnoDB would order the rows by the first index: a primary key, or a unique key on whole
// NOT NULL columns.
bool has_clustered_index(const TableDefinition& definition);
// `base`, or else `base`_2, `base`_3 and so on.
std::string choose_index_name(const TableDefinition& definition, const std::string& base);

// MariaDB's order: by kind, and unique keys on whole NOT NULL columns before the others.
void sort_indexes(TableDefinition& definition);
// Validates the indexes, adjusts their prefixes to the columns' types, removes the implicit ones
// that another makes redundant, makes the primary key's columns NOT NULL, and sorts them if one is
// new or `has_lost_clustered_index`.
void normalize_indexes(SessionContext& context, TableDefinition& definition,
                       bool has_lost_clustered_index);

// Removes each index of a foreign key that another index can replace.
void remove_redundant_indexes(std::vector<IndexDefinition>& indexes);

}  // namespace tenantdb::sql
