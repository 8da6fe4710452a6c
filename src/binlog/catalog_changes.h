#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "binlog/events.h"
#include "changelog/record.h"

namespace tenantdb::binlog {

// Collects what one commit does to the catalogs, and derives the statements that do the same on a
// MariaDB server. Methods throw SqlError.
class CatalogChanges {
 public:
  // What only the account can tell.
  struct Names {
    absl::FunctionRef<std::string(DatabaseId)> get_database_name;
    absl::FunctionRef<std::string()> get_main_definer;
  };

  // Ignores the rows of tables.
  void add_mutation(DatabaseId database, const changelog::Mutation& mutation);

  // These follow the commit's last mutation.

  // `commit_time` is in microseconds since 1970.
  std::vector<SchemaStatement> make_statements(const Names& names, std::int64_t commit_time) const;
  // Whether the statements already have the effect of the commit's writes to `space`.
  bool covers_rows(txn::Space space) const;

 private:
  class StatementBuilder;

  template <typename Entry>
  struct Change {
    std::optional<Entry> before;
    std::optional<Entry> after;
  };
  struct ProgramChange : Change<sql::ProgramDefinitionPtr> {
    DatabaseId database{};
  };

  void add_annotation(std::string_view bytes);
  void add_entry(DatabaseId database, const changelog::Mutation& mutation);
  bool may_have_moved_rows() const;

  sql::ReplicationMethod method_ = sql::ReplicationMethod::kUnknown;
  std::optional<sql::ReplicatedStatement> statement_;
  std::vector<Change<sql::Database>> databases_;
  std::vector<Change<sql::Table>> tables_;
  std::vector<ProgramChange> programs_;
  std::map<txn::Space, std::uint64_t> counters_;
  std::set<DatabaseId> dropped_databases_;
  std::set<txn::Space> dropped_row_spaces_;
};

}  // namespace tenantdb::binlog
