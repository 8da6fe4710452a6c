#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "engine/snapshot.h"
#include "sql/catalog/annotation.h"
#include "sql/sql_mode.h"
#include "txn/transaction_manager.h"

// Access to an account's SQL-level contents without a session. No function throws. Those that take
// a TransactionManager run their own transaction, and can fail with its errors, such as kNotOwner.
namespace tenantdb::sql {

// SHA1(SHA1(password)), as mysql_native_password stores it; nullopt for an empty password.
using PasswordHash = std::optional<std::array<unsigned char, 20>>;

PasswordHash hash_password(std::string_view password);

// The server's settings for the default variables of the accounts that it creates.
struct NewAccountDefaults {
  std::string time_zone = "SYSTEM";
  std::string sql_mode = format_sql_mode({});
  // Either may be empty, as in CREATE DATABASE.
  std::string character_set;
  std::string collation;
};

// Fails with kInvalidArgument if SET would refuse a value.
Result<void> check_account_defaults(const NewAccountDefaults& defaults);

// Commits the default variables and the main login, which has every privilege.
Result<void> initialize_account(txn::TransactionManager& transactions, std::string_view login_name,
                                const PasswordHash& password_hash,
                                const NewAccountDefaults& defaults = {});

// The conditions under which a login may connect.
struct Credentials {
  PasswordHash password_hash;
  bool requires_tls = false;
  bool is_locked = false;
  bool is_password_expired = false;
  std::chrono::days password_lifetime{0};  // Zero is unlimited.
  WallTime password_change_time;

  void replace_password(const PasswordHash& hash, WallTime now) {
    password_hash = hash;
    is_password_expired = false;
    password_change_time = now;
  }
  bool has_password_expired(WallTime now) const {
    return is_password_expired ||
           (password_lifetime.count() != 0 && now - password_change_time >= password_lifetime);
  }
};

Result<std::vector<std::string>> list_login_names(const engine::Snapshot& snapshot);

// A random secret that initialize_account() stores, and that no login can read. Cached.
Result<std::string> get_session_key(txn::TransactionManager& transactions);

// An absent limit is the server's default (SqlOptions). Zero allows nothing, and the maximum of a
// field's type means no limit.
struct AccountLimits {
  std::optional<std::uint64_t> max_connections;
  std::optional<Duration> max_statement_time;
  std::optional<std::uint64_t> max_query_memory_bytes;
  std::optional<std::uint64_t> max_storage_bytes;
  std::optional<std::uint64_t> max_commits_per_second;
};

// Cached.
Result<AccountLimits> get_account_limits(txn::TransactionManager& transactions);
// Reads, changes and writes the limits in one transaction.
Result<void> change_account_limits(txn::TransactionManager& transactions,
                                   absl::FunctionRef<void(AccountLimits&)> change);

struct DatabaseName {
  DatabaseId id{};
  std::string name;
};

// Ordered by name, without the system database.
Result<std::vector<DatabaseName>> list_databases(const engine::Snapshot& snapshot);

struct PendingTable {
  std::string database_name;
  std::string name;
};

// The tables for which a running or an interrupted schema change has created spaces.
Result<std::vector<PendingTable>> list_pending_tables(const engine::Snapshot& snapshot);
// Drops those spaces. Fails without a wait if the schema change is still running.
Result<void> drop_pending_spaces(txn::TransactionManager& transactions, const PendingTable& table);

struct Table;

struct RowChange {
  // Column names and values in MySQL's text form, as UTF-8. A binary value is "0x" and hexadecimal
  // digits, and a TIMESTAMP is in UTC.
  using Image = std::vector<std::pair<std::string, std::optional<std::string>>>;

  std::string table;
  std::optional<Image> before;  // Absent for an insert.
  std::optional<Image> after;   // Absent for a delete.
};

// Decodes one database's change log. Table definitions are retained after ALTER and DROP, so any
// snapshot at or after a record can decode it.
class ChangeDecoder {
 public:
  static std::unique_ptr<ChangeDecoder> create(engine::Snapshot snapshot, DatabaseId database);
  // For a dropped database, from the annotation of its last commit.
  static Result<std::unique_ptr<ChangeDecoder>> create(const DroppedDatabase& dropped,
                                                       DatabaseId database);
  virtual ~ChangeDecoder() = default;

  // Whether the catalog may have dropped table versions that the commit `sequence` needs. If so,
  // first pass the catalog images of that commit and all later ones to add_catalog_image().
  virtual Result<bool> needs_catalog_images(Sequence sequence) = 0;
  virtual Result<void> add_catalog_image(std::string_view key, std::string_view value) = 0;
  // Loads all table versions, so that the snapshot need not be kept.
  virtual Result<void> release_snapshot() = 0;

  // The version of the table whose rows `space` held at the commit `sequence`, or null. It is valid
  // until the next image is added.
  virtual Result<const Table*> find_table(Sequence sequence, SpaceId space) = 0;
  // Returns nullopt for a mutation that is not a table's row, such as an index entry. The images
  // have the columns that the table had at the commit `sequence`.
  virtual Result<std::optional<RowChange>> decode_mutation(
      Sequence sequence, SpaceId space, std::optional<std::string_view> before,
      std::optional<std::string_view> after) = 0;
};

// Checks that every index of the database holds exactly the entries that its table's rows imply.
// A mismatch is kCorruption, and names the table and the index.
Result<void> check_indexes(const engine::Snapshot& snapshot, DatabaseId database);

}  // namespace tenantdb::sql
