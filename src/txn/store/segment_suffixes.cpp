#include "txn/store/segment_suffixes.h"

#include <set>

#include "base/probe.h"
#include "changelog/log_readers.h"
#include "txn/store/account_storage.h"

namespace tenantdb::txn {
namespace {

// The search reads the segments, and a move counts that time as a lack of progress.
constexpr Duration kSearchTimeout = 2s;

std::string get_log_path(std::string_view name) {
  return fmt::format("{}/{}", kLogDirectory, name);
}

// Returns nullopt if no commit precedes the suffix. Blocks.
Result<std::optional<SnapshotFile>> link_suffix(FileSystem& file_system,
                                                const std::string& log_directory,
                                                const changelog::SegmentFile& segment,
                                                SequenceRange omitted, changelog::LogSet& logs) {
  TDB_ASSIGN(const changelog::CommitStart start,
             changelog::find_last_commit(file_system, log_directory, segment, omitted.through));
  if (start.file_offset == 0) {
    return std::nullopt;
  }
  const std::string name =
      changelog::get_segment_name(start.header.database, start.header.position);
  TDB_TRY(file_system.link_file(log_directory + "/" + segment.name, log_directory + "/" + name));
  const std::uint64_t size = segment.size - start.file_offset;
  if (!logs.cut_segment(omitted, start.header, size)) {
    return std::nullopt;
  }
  return SnapshotFile{get_log_path(name), size, start.file_offset};
}

}  // namespace

void link_segment_suffixes(StoreContext& context, const std::string& directory,
                           SequenceRange omitted, changelog::LogSet& logs,
                           std::vector<SnapshotFile>& files) {
  const std::string log_directory = fmt::format("{}/{}", directory, kLogDirectory);
  const TimePoint deadline = context.runtime.now() + kSearchTimeout;
  std::vector<changelog::SegmentFile> whole_files = logs.list_files();
  context.runtime.run_blocking([&] {
    for (const changelog::SegmentFile& segment : logs.list_partly_archived_files(omitted)) {
      if (context.runtime.now() >= deadline) {
        return;
      }
      if (const auto suffix =
              link_suffix(context.file_system, log_directory, segment, omitted, logs);
          suffix.ok() && suffix->has_value()) {
        files.push_back(**suffix);
      }
    }
  });
  // These include the fragments of staged commits that precede a suffix.
  std::set<std::string> absent_names;
  for (const changelog::SegmentFile& file : logs.list_absent_files(std::move(whole_files))) {
    absent_names.insert(get_log_path(file.name));
  }
  std::erase_if(files, [&](const SnapshotFile& file) { return absent_names.contains(file.name); });
}

Result<bool> adopt_segment_suffixes(StoreContext& context, const std::string& directory,
                                    SequenceRange omitted, changelog::LogSet& logs) {
  if (logs.list_partly_archived_files(omitted).empty()) {
    return false;
  }
  const std::string log_directory = fmt::format("{}/{}", directory, kLogDirectory);
  FileSystem& file_system = context.file_system;
  return context.runtime.run_blocking([&]() -> Result<bool> {
    TDB_ASSIGN(const std::vector<std::string> names, file_system.list_directory(log_directory));
    std::vector<changelog::SegmentFile> segments;
    for (const std::string& name : names) {
      if (!name.ends_with(changelog::kFragmentFileSuffix)) {
        segments.push_back({name});
      }
    }
    bool has_cut = false;
    for (const changelog::SegmentFile& file : logs.list_absent_files(std::move(segments))) {
      TDB_ASSIGN(const changelog::RecordHeader first,
                 changelog::read_first_header(file_system, log_directory, file.name));
      TDB_ASSIGN(const FileStatus status, file_system.get_status(log_directory + "/" + file.name));
      // Otherwise the installation finds that the segment is missing.
      if (logs.cut_segment(omitted, first, status.size)) {
        TDB_PROBE("store.segment_suffix_adopted");
        has_cut = true;
      }
    }
    return has_cut;
  });
}

}  // namespace tenantdb::txn
