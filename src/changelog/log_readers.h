#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "changelog/log_set.h"
#include "changelog/reader.h"

// Readers check every record's hash and order, and see published commits only.
namespace tenantdb::changelog {

Result<std::unique_ptr<Reader>> open_database_reader(std::shared_ptr<const LogSet> logs,
                                                     DatabaseId database, LogPosition first);
// All databases' records in the account's order, from the commit after `after`.
std::unique_ptr<Reader> open_merged_reader(std::shared_ptr<const LogSet> logs, Sequence after);
// Visits the records of the published commits in (`after`, `through`].
Result<void> visit_merged(std::shared_ptr<const LogSet> logs, Sequence after, Sequence through,
                          RecordVisitor visitor);

// Checks a segment file by itself, and returns the position of its last record. Blocks.
Result<LogPosition> verify_segment_file(FileSystem& file_system, const std::string& directory,
                                        const std::string& name);

}  // namespace tenantdb::changelog
