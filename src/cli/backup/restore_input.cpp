#include "cli/backup/restore_input.h"

#include <fmt/format.h>

#include <algorithm>

#include "changelog/record_splitter.h"
#include "server/history/restore_point.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kReadBytes = 1 << 20;

Sequence get_last_sequence(const BackupChain& chain) {
  return std::max(chain.get_head().sequence, chain.snapshots.back().head.sequence);
}

bool is_at_or_before(const BackupFile& snapshot, const RestoreTarget& target) {
  return (!target.time || snapshot.time <= *target.time) &&
         (!target.sequence || to_number(snapshot.head.sequence) <= *target.sequence);
}

// A sequence refers to the latest account of the name.
Result<const BackupChain*> find_chain(const BackupIndex& index, const RestoreTarget& target) {
  std::vector<std::string> ranges;
  for (auto chain = index.chains.rbegin(); chain != index.chains.rend(); ++chain) {
    if (target.sequence && chain->account_id != index.chains.back().account_id) {
      continue;
    }
    const BackupFile& first = chain->snapshots.front();
    const std::uint64_t last_sequence = to_number(get_last_sequence(*chain));
    if (is_at_or_before(first, target) && target.time <= chain->end_time &&
        target.sequence <= last_sequence) {
      return &*chain;
    }
    ranges.push_back(fmt::format("{} to {} (sequences {} to {})", server::format_time(first.time),
                                 server::format_time(chain->end_time),
                                 to_number(first.head.sequence), last_sequence));
  }
  return make_error(ErrorCode::kInvalidArgument, "the backup covers only {}",
                    fmt::join(ranges, " and "));
}

// Reads a chain's changes after one of its snapshots, and checks that they continue it.
class ChangeScan {
 public:
  ChangeScan(const std::string& directory, const BackupChain& chain, const BackupFile& snapshot)
      : directory_(directory),
        chain_(chain),
        start_(snapshot.head.sequence),
        head_(snapshot.head) {}

  // Returns where the visited records are. Call it once.
  Result<Attachment> visit_records(Sequence last, changelog::RecordVisitor visitor) {
    Attachment ranges;
    for (const BackupFile& file : chain_.changes) {
      if (file.head.sequence <= start_ || head_.sequence >= last) {
        continue;
      }
      FileRange& range = ranges.emplace_back(FileRange{directory_ + "/" + file.name});
      if (const Result<void> result = scan_file(range, std::min(last, file.head.sequence), visitor);
          !result) {
        return make_error(result.error().code, "{}: {}", range.path, result.error().message);
      }
    }
    return ranges;
  }

 private:
  Result<void> scan_file(FileRange& range, Sequence last, changelog::RecordVisitor visitor) {
    TDB_ASSIGN(const auto file, get_posix_file_system().open_file(range.path, {}));
    std::string buffer(kChangesFormatLine.size(), '\0');
    TDB_ASSIGN(range.offset, file->read_at(0, buffer));
    if (buffer != kChangesFormatLine) {
      return Error{ErrorCode::kCorruption, "the file has an unknown format"};
    }
    const auto add_record = [&](const changelog::Record& record) -> Result<void> {
      const changelog::RecordHeader& header = record.header;
      range.offset += header.sequence <= start_ ? header.size : 0;
      if (header.sequence <= start_ || header.sequence > last) {
        return {};
      }
      if (header.previous_hash != head_.hash) {
        return make_error(ErrorCode::kCorruption, "sequence={} does not continue the backup",
                          to_number(header.sequence));
      }
      head_ = {header.is_last_part() ? header.sequence : head_.sequence, header.hash};
      range.size += header.size;
      return visitor(record);
    };
    buffer.resize(kReadBytes);
    changelog::RecordSplitter splitter;
    for (std::uint64_t offset = range.offset; head_.sequence < last; offset += kReadBytes) {
      TDB_ASSIGN(const std::size_t byte_count, file->read_at(offset, buffer));
      if (byte_count == 0) {
        return make_error(ErrorCode::kCorruption, "the file ends before sequence={}",
                          to_number(last));
      }
      // Damage after the last record that is needed does not prevent the restore.
      const Result<void> result = splitter.add_bytes({buffer.data(), byte_count}, add_record);
      TDB_TRY(result.has_error(ErrorCode::kCorruption) && head_.sequence == last ? Result<void>()
                                                                                 : result);
    }
    return {};
  }

  const std::string& directory_;
  const BackupChain& chain_;
  const Sequence start_;
  changelog::Head head_;  // The last complete commit, and the last record's hash.
};

Result<Sequence> find_sequence_at(const std::string& directory, const BackupChain& chain,
                                  const BackupFile& snapshot, Sequence last, WallTime time) {
  server::RestorePointSearch search(time, {snapshot.head.sequence, snapshot.time});
  TDB_TRY(ChangeScan(directory, chain, snapshot).visit_records(last, [&](const auto& record) {
    return search.add_record(record);
  }));
  return search.finish_search(chain.end_time);
}

}  // namespace

Result<SnapshotFile> open_backup(const std::string& directory, const BackupIndex& index,
                                 const RestoreTarget& target) {
  TDB_ASSIGN(const BackupChain* chain, find_chain(index, target));
  const auto next_snapshot = std::ranges::find_if_not(
      chain->snapshots, [&](const BackupFile& file) { return is_at_or_before(file, target); });
  const BackupFile& snapshot = *std::prev(next_snapshot);
  Sequence last = next_snapshot == chain->snapshots.end() ? get_last_sequence(*chain)
                                                          : next_snapshot->head.sequence;
  if (target.time) {
    TDB_ASSIGN(last, find_sequence_at(directory, *chain, snapshot, last, *target.time));
  } else if (target.sequence) {
    last = Sequence{*target.sequence};
  }
  TDB_ASSIGN(SnapshotFile input, open_snapshot_file(directory + "/" + snapshot.name));
  TDB_ASSIGN(const Attachment changes,
             ChangeScan(directory, *chain, snapshot).visit_records(last, [](const auto&) {
               return Result<void>();
             }));
  input.attachment.insert(input.attachment.end(), changes.begin(), changes.end());
  input.last_attached_sequence = to_number(last);
  return input;
}

}  // namespace tenantdb::cli
