#pragma once

#include <memory>
#include <string>

#include "archive/account_history.h"
#include "sql/inspect.h"

// The names and table definitions that old commits need, also those of dropped databases.
namespace tenantdb::binlog {

struct DatabaseDecoder {
  std::string database_name;
  std::unique_ptr<sql::ChangeDecoder> changes;
  Sequence last_sequence{};  // It knows the table versions of the commits up to this one.
};

Result<txn::DatabaseStatus> get_database_status(txn::Account& account, DatabaseId database);
// Reads the annotation of the commit that dropped `database`. kNotFound once retention has removed
// it.
Result<sql::DroppedDatabase> read_dropped_database(archive::AccountHistory& history,
                                                   const txn::DatabaseStatus& database);
Result<std::string> find_database_name(archive::AccountHistory& history, DatabaseId database);
// For the applied record `first`, and the later ones of its database.
Result<DatabaseDecoder> open_decoder(archive::AccountHistory& history,
                                     const changelog::RecordHeader& first);

}  // namespace tenantdb::binlog
