#pragma once

#include <string>
#include <vector>

#include "base/result.h"
#include "txn/commit_pipeline.h"
#include "txn/transaction/write_set.h"

namespace tenantdb::txn {

// A transaction's drops and annotations. Its write set holds them as keys in reserved spaces, so
// that savepoints, spilling and moves treat them like any other write.
struct Effects {
  static Result<void> add_dropped_space(WriteSet& writes, Space space);
  static Result<void> add_dropped_database(WriteSet& writes, DatabaseId database);
  static Result<void> set_annotation(WriteSet& writes, DatabaseId database, std::string_view bytes);
  static Result<Effects> load(const WriteSet& writes);
  // The engine keys of committable data: below the temporary database and the reserved spaces.
  static KeyRange get_data_range();
  static KeyRange get_temporary_range();

  bool is_dropped(DatabaseId database) const;
  bool is_dropped(Space space) const;
  // Whether a later read or the commit may need `change`.
  bool is_needed(const KeyChange& change) const;
  // Visits the needed changes in the data range, in key order.
  Result<void> visit_changes(WriteSet::View writes, ChangeVisitor visitor) const;
  // Removes the drops that CommitRequest does not allow.
  void remove_redundant_drops();

  std::vector<Space> dropped_spaces;
  std::vector<DatabaseId> dropped_databases;
  std::vector<Annotation> annotations;
};

}  // namespace tenantdb::txn
