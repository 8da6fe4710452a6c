#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/catalog/definitions.h"

// The keys and values of the catalog spaces; docs/queries.md gives the formats. Decoders throw
// error 1030 for malformed bytes or an unknown format version.
namespace tenantdb::sql {

// In the system database: the name follows.
inline constexpr std::string_view kDatabaseKeyPrefix = "d";
// In each other database: the name follows.
inline constexpr std::string_view kTableKeyPrefix = "t";
// In each other database: a row space and a version follow.
inline constexpr std::string_view kTableVersionKeyPrefix = "v";
// Its value is the last Sequence whose changes may need a version that has been removed.
inline constexpr std::string_view kPrunedSequenceKey = "w";
// In each other database: a row space follows.
inline constexpr std::string_view kPendingSpacesKeyPrefix = "p";
// In each other database: procedures, functions and events, under make_program_key().
inline constexpr std::string_view kProgramKeyPrefix = "f";
// In each other database: a trigger's name follows, and the value is the name of its table.
inline constexpr std::string_view kTriggerKeyPrefix = "g";
// In every database: the references to parent tables, described below.
inline constexpr std::string_view kChildKeyPrefix = "r";

// Its counter numbers the rows of all of a database's tables that have no primary key.
inline constexpr SpaceId kRowIdCounterSpace{1};
// The definitions of about 20,000 tables. They go into a dropped database's last change log record.
inline constexpr std::size_t kMaxDroppedDefinitionBytes = std::size_t{16} << 20;

// The key of one retained version of a table, whose value is as for the current version. Versions
// of one row space sort in order, after make_table_versions_prefix().
std::string make_pending_spaces_key(SpaceId row_space);
std::string make_table_version_key(SpaceId row_space, std::uint32_t version);
std::string make_table_versions_prefix(SpaceId row_space);

// In the parent's database, one key with an empty value for each table that references it.
std::string make_child_tables_prefix(std::string_view parent_table);
std::string make_child_table_key(std::string_view parent_table, const QualifiedName& child);
QualifiedName decode_child_table_key(std::string_view key);
// While the parent's database does not exist, those keys follow this prefix in the system database.
std::string make_missing_database_prefix(std::string_view database);

std::string encode_database(const Database& database);
Database decode_database(std::string_view bytes);

// Omits the database and the child tables. The decoded definition is interned.
std::string encode_table(const Table& table);
Table decode_table(std::string_view bytes, const Database& database);

std::string make_program_prefix(ProgramKind kind);
std::string make_program_key(ProgramKind kind, std::string_view name);
std::string encode_program(const ProgramDefinition& program);
ProgramDefinitionPtr decode_program(std::string_view bytes);

}  // namespace tenantdb::sql
