#include "txn/store/recovery.h"

#include <algorithm>
#include <utility>

#include "base/probe.h"

namespace tenantdb::txn {
namespace {

// Chunks grow between these sizes, so that no record is copied twice.
constexpr std::size_t kMinChunkBytes = 4000;
constexpr std::size_t kMaxChunkBytes = 256'000;

}  // namespace

Recovery::Recovery(const std::vector<CopyImage>& images) {
  for (const CopyImage& image : images) {
    copies_[image.key].image = image;
  }
}

Result<void> Recovery::apply_entry(std::string_view entry) {
  ByteReader body(entry);
  const auto header = body.read_fixed<EntryHeader>();
  const CopyKey key{header.account, header.copy};
  if (header.type == EntryType::kCreation && !copies_.contains(key)) {
    create_copy(key, body);
  }
  if (header.type > EntryType::kDeletion) {
    return make_error(ErrorCode::kFailedPrecondition, "unknown WAL entry format: type={}",
                      to_number(header.type));
  }
  if (!body.ok() || header.type < EntryType::kRecords) {
    return make_error(ErrorCode::kCorruption, "malformed WAL entry: type={} size={}",
                      to_number(header.type), entry.size());
  }
  const auto found = copies_.find(key);
  if (found == copies_.end()) {
    TDB_PROBE("recovery.entry_of_deleted_copy");
    return {};
  }
  if (header.type == EntryType::kDeletion) {
    copies_.erase(found);
    return {};
  }
  State& copy = found->second;
  if (header.number <= copy.image.entry_number) {
    TDB_PROBE("recovery.entry_in_checkpoint");
    return {};
  }
  copy.image.entry_number = header.number;
  copy.image.decided = header.decided;

  if (header.type == EntryType::kMetadata) {
    copy.image.metadata = body.get_remaining();
  } else if (header.type == EntryType::kInstallation) {
    copy.image.is_awaiting_snapshot = false;
  } else if (header.type == EntryType::kDiscard) {
    TDB_PROBE("recovery.discard_repeated");
    copy.truncate_to(body.read_fixed<Head>());
  } else if (header.type == EntryType::kRecords && copy.damage.ok()) {
    copy.damage = copy.append_records(body.get_remaining());
    if (!copy.damage.has_error(ErrorCode::kCorruption)) {
      return copy.damage;
    }
  }
  return {};
}

void Recovery::create_copy(CopyKey key, ByteReader& body) {
  CopyImage& image = copies_[key].image;
  image.key = key;
  image.is_awaiting_snapshot = body.read_fixed<std::uint8_t>() != 0;
  image.storage.flushed = body.read_fixed<Head>();
  // Only its files tell whether a snapshot has events.
  image.storage.schedule_key_count = image.storage.flushed.sequence != Sequence{} ? 1 : 0;
  image.end.rewind_to(image.storage.flushed);
  image.metadata = body.get_remaining();
}

std::vector<RecoveredCopy> Recovery::finish() {
  std::vector<RecoveredCopy> recovered;
  for (auto& [key, copy] : copies_) {
    CopyImage& image = copy.image;
    if (image.end.part_count > 0) {
      TDB_PROBE("recovery.incomplete_commit_dropped");
    }
    copy.truncate_to(image.end.head);
    if (image.end.head.sequence < image.storage.flushed.sequence) {
      copy.damage = make_error(
          ErrorCode::kCorruption, "the files are ahead of the WAL: sequence={} wal_sequence={}",
          to_number(image.storage.flushed.sequence), to_number(image.end.head.sequence));
      copy.truncate_to(image.storage.flushed);
    }
    image.decided = std::min(image.decided, image.end.head.sequence);
    if (image.decided > image.storage.flushed.sequence) {
      TDB_PROBE("recovery.redo_needed");
    }
    if (image.decided < image.end.head.sequence) {
      TDB_PROBE("recovery.commits_in_doubt");
    }
    recovered.push_back({std::move(image), copy.damage});
  }
  std::ranges::sort(recovered, std::greater{}, [](const RecoveredCopy& copy) {
    return std::pair(copy.image.chunks.size(), copy.image.key);
  });
  return recovered;
}

std::vector<RecoveredCopy> Recovery::take_copies() {
  std::vector<RecoveredCopy> recovered;
  for (auto& [key, copy] : copies_) {
    copy.end_chunk();
    recovered.push_back({std::move(copy.image), copy.damage});
  }
  std::ranges::sort(recovered, {}, [](const RecoveredCopy& copy) { return copy.image.key; });
  return recovered;
}

Result<void> Recovery::State::append_records(std::string_view new_records) {
  while (!new_records.empty()) {
    const changelog::Record record = changelog::take_record(new_records);
    TDB_TRY(changelog::check_record_version(record.header));
    if (record.header.part == 0 && image.end.part_count > 0) {
      truncate_to(image.end.head);
    }
    if (records.size() + record.bytes.size() > records.capacity()) {
      const std::size_t next_capacity = std::min(2 * records.capacity(), kMaxChunkBytes);
      end_chunk();
      records.reserve(std::max(next_capacity, kMinChunkBytes));
    }
    TDB_TRY(image.end.advance(record.header, ErrorCode::kCorruption));
    records.append(record.bytes);
  }
  return {};
}

void Recovery::State::end_chunk() {
  if (!records.empty()) {
    image.chunks.push_back(Chunk::from_records(std::move(records), image.end.get_next_index()));
    records.clear();
  }
}

void Recovery::State::truncate_to(Head head) {
  end_chunk();
  image.end.rewind_to(head);
  const RecordIndex end = image.end.get_next_index();
  std::erase_if(image.chunks, [end](const Chunk& chunk) { return chunk.first >= end; });
  for (Chunk& chunk : image.chunks) {
    chunk.end = std::min(chunk.end, end);
  }
}

}  // namespace tenantdb::txn
