#pragma once

#include <memory>
#include <string>

#include "base/ids.h"
#include "base/result.h"
#include "changelog/log_set.h"
#include "changelog/reader.h"

// Readers check every record's hash and order, and see published commits only.
namespace tenantdb::changelog {

// Returns staged commits with their writes, as a StagedCommitReader does.
Result<std::unique_ptr<Reader>> open_database_reader(const std::shared_ptr<const LogSet>& logs,
                                                     DatabaseId database, LogPosition first);
// Returns the records as they are stored.
Result<std::unique_ptr<Reader>> open_segment_reader(std::shared_ptr<const LogSet> logs,
                                                    DatabaseId database, LogPosition first);
// All stored records and fragment stubs in the account's order, from the commit after `after`.
std::unique_ptr<Reader> open_merged_reader(std::shared_ptr<const LogSet> logs, Sequence after);
// The same, with the fragments' payloads, from only the files in `directory`, for logs whose
// manifest may be lost. Requires: the files are durable through the commit `last`. Suspends.
Result<std::unique_ptr<Reader>> open_directory_reader(Runtime& runtime, FileSystem& file_system,
                                                      const std::string& directory, Sequence after,
                                                      Sequence last);
// Visits the records of the published commits in (`after`, `through`].
Result<void> visit_merged(std::shared_ptr<const LogSet> logs, Sequence after, Sequence through,
                          RecordVisitor visitor);
// Returns a record of a merged reader in the form that another copy needs: a stub becomes its
// fragment, unless the transaction is abandoned. `buffer` then holds the bytes. Suspends.
Result<Record> attach_payload(const LogSet& logs, const Record& record,
                              std::shared_ptr<const std::string>& buffer);

struct CommitStart {
  std::uint64_t file_offset = 0;
  RecordHeader header;  // Of the commit's first record in that file.
};

// Returns the header of the first record in the segment file `name`, whose hash is not checked.
// Blocks.
Result<RecordHeader> read_first_header(FileSystem& file_system, const std::string& directory,
                                       const std::string& name);
// Finds the last commit up to `through` in `segment`, or else its first one. Blocks.
Result<CommitStart> find_last_commit(FileSystem& file_system, const std::string& directory,
                                     const SegmentFile& segment, Sequence through);
// Checks a segment file by itself, and returns the position of its last record; for a fragment
// file, that is 0. Blocks.
Result<LogPosition> verify_segment_file(FileSystem& file_system, const std::string& directory,
                                        const std::string& name);

}  // namespace tenantdb::changelog
