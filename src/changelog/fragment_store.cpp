#include "changelog/fragment_store.h"

#include <algorithm>

#include "base/probe.h"
#include "changelog/block_writer.h"

namespace tenantdb::changelog {

Result<std::string> read_fragment_from_file(FileSystem& file_system, const std::string& path,
                                            std::uint64_t offset) {
  const auto make_damage_error = [&](std::string_view reason) {
    return make_error(ErrorCode::kCorruption, "a change log is damaged: path={} offset={}: {}",
                      path, offset, reason);
  };
  const Result<std::unique_ptr<File>> file = file_system.open_file(path, {});
  if (file.has_error(ErrorCode::kNotFound)) {
    return make_damage_error("the file is missing");
  }
  TDB_TRY(file);
  std::string bytes(kFragmentStubBytes, '\0');
  TDB_TRY((*file)->read_at(offset, bytes));
  const FragmentHeader header = get_fragment_header(bytes);
  bytes.resize(kFragmentStubBytes + std::min<std::size_t>(header.payload_bytes, kPartBytes));
  TDB_ASSIGN(const std::size_t byte_count, (*file)->read_at(offset, bytes));

  std::string_view input = std::string_view(bytes).substr(0, byte_count);
  const Result<Record> record = parse_record(input);
  if (record.has_error(ErrorCode::kCorruption)) {
    return make_damage_error(record.error().message);
  }
  TDB_TRY(record);
  if (!record->header.is_fragment() || record->bytes.size() != bytes.size() ||
      header.offset != offset || !path.ends_with('/' + get_fragment_file_name(header.staging))) {
    return make_damage_error("unexpected record");
  }
  return bytes;
}

std::string get_fragment_file_name(StagingId staging) {
  return fmt::format("{}{}", to_number(staging), kFragmentFileSuffix);
}

std::string FragmentStore::get_path(StagingId staging) const {
  return directory_ + "/" + get_fragment_file_name(staging);
}

const FragmentStore::FragmentFile* FragmentStore::find_file(StagingId staging) const {
  for (const FileMap* files : {&uncommitted_, &committed_}) {
    if (const auto entry = files->find(staging); entry != files->end()) {
      return &entry->second;
    }
  }
  return nullptr;
}

void FragmentStore::add_fragment(const Record& fragment) {
  const FragmentHeader header = get_fragment_header(fragment.bytes);
  auto bytes = std::make_shared<const std::string>(fragment.bytes);
  const std::lock_guard guard(mutex_);
  FragmentFile& file = uncommitted_[header.staging];
  // A copy sends a stub in place of a fragment once it knows the transaction to be abandoned.
  file.is_abandoned |= bytes->size() == kFragmentStubBytes || header.offset != file.size;
  if (!file.is_abandoned) {
    file.is_complete = header.kind == FragmentHeader::Kind::kLast;
    file.size += bytes->size();
    unsynced_bytes_ += bytes->size();
    file.blocks.push_back({header.offset, std::move(bytes)});
  }
}

void FragmentStore::add_commit(const Record& record) {
  const StagedWrites writes = decode_staged_writes(record).value();
  const std::lock_guard guard(mutex_);
  committed_.insert(uncommitted_.extract(writes.staging));
  FragmentFile& file = committed_[writes.staging];
  TDB_CHECK(file.is_complete && !file.is_abandoned && file.blocks.empty(),
            "staging_id={} size={} synced_size={}", to_number(writes.staging), file.size,
            file.get_synced_size());
  const std::uint64_t byte_count = writes.end_offset - writes.begin_offset;
  committed_bytes_ += file.database_bytes.empty() ? file.size : 0;
  file.commit_sequence = record.header.sequence;
  file.database_bytes[record.header.database] = byte_count;
  database_bytes_[record.header.database] += byte_count;
}

std::vector<StagingId> FragmentStore::list_uncommitted() const {
  std::vector<StagingId> stagings;
  const std::lock_guard guard(mutex_);
  for (const auto& [staging, file] : uncommitted_) {
    if (!file.is_abandoned) {
      stagings.push_back(staging);
    }
  }
  return stagings;
}

std::optional<FragmentStore::Extent> FragmentStore::find_uncommitted(StagingId staging) const {
  const std::lock_guard guard(mutex_);
  const auto entry = uncommitted_.find(staging);
  if (entry == uncommitted_.end() || entry->second.is_abandoned) {
    return std::nullopt;
  }
  return entry->second;
}

std::vector<StagingId> FragmentStore::list_stored() const {
  std::vector<StagingId> stagings = list_uncommitted();
  const std::lock_guard guard(mutex_);
  for (const auto& [staging, file] : committed_) {
    stagings.push_back(staging);
  }
  return stagings;
}

bool FragmentStore::is_synced(StagingId staging) const {
  const std::lock_guard guard(mutex_);
  const FragmentFile* file = find_file(staging);
  return file == nullptr || file->blocks.empty();
}

Result<void> FragmentStore::verify_fragments(StagingId staging) const {
  for (std::uint64_t offset = 0;;) {
    const auto fragment = read_fragment(staging, offset);
    if (fragment.has_error(ErrorCode::kNotFound)) {
      return {};
    }
    TDB_TRY(fragment);
    offset += (*fragment)->size();
  }
}

Result<std::shared_ptr<const std::string>> FragmentStore::read_fragment(
    StagingId staging, std::uint64_t offset) const {
  std::unique_lock lock(mutex_);
  if (const FragmentFile* file = find_file(staging);
      file != nullptr && !file->is_abandoned && offset < file->size) {
    if (const auto block = std::ranges::find(file->blocks, offset, &Block::offset);
        block != file->blocks.end()) {
      return block->bytes;
    }
    lock.unlock();
    TDB_TRY(missing_files_.wait_for_file(get_fragment_file_name(staging)));
    Result<std::string> bytes = runtime_.run_blocking(
        [&] { return read_fragment_from_file(file_system_, get_path(staging), offset); });
    if (bytes.ok()) {
      return std::make_shared<const std::string>(std::move(*bytes));
    }
    lock.lock();
    if (find_file(staging) != nullptr) {
      return bytes.error();
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "a staged transaction's fragments have been removed: staging_id={} offset={}",
                    to_number(staging), offset);
}

Result<std::string> FragmentStore::read_bytes(StagingId staging, std::uint64_t offset,
                                              std::size_t byte_count) const {
  return runtime_.run_blocking([&]() -> Result<std::string> {
    // What a missing or short file lacks stays zero, which the caller's check finds.
    std::string bytes(byte_count, '\0');
    if (auto file = file_system_.open_file(get_path(staging), {.reads_ahead = false});
        !file.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(file);
      TDB_TRY(file_system_.read_in_background(**file, offset, bytes));
    }
    return bytes;
  });
}

std::uint64_t FragmentStore::get_uncommitted_bytes() const {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = 0;
  for (const auto& [staging, file] : uncommitted_) {
    byte_count += file.size;
  }
  return byte_count;
}

std::uint64_t FragmentStore::get_database_bytes(DatabaseId database) const {
  const std::lock_guard guard(mutex_);
  const auto entry = database_bytes_.find(database);
  return entry == database_bytes_.end() ? 0 : entry->second;
}

std::uint64_t FragmentStore::get_released_bytes() const {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = committed_bytes_;
  for (const auto& [database, retained_bytes] : database_bytes_) {
    byte_count -= retained_bytes;
  }
  return byte_count;
}

std::uint64_t FragmentStore::get_bytes_after(Sequence sequence) const {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = 0;
  for (const auto& [staging, file] : committed_) {
    byte_count += file.commit_sequence > sequence ? file.size : 0;
  }
  return byte_count;
}

std::vector<SegmentFile> FragmentStore::list_files() const {
  std::vector<SegmentFile> listed;
  const std::lock_guard guard(mutex_);
  for (const FileMap* files : {&uncommitted_, &committed_}) {
    for (const auto& [staging, file] : *files) {
      if (file.get_synced_size() > 0) {
        listed.push_back({get_fragment_file_name(staging), file.get_synced_size()});
      }
    }
  }
  return listed;
}

std::vector<HistoryFile> FragmentStore::list_committed_files() const {
  std::vector<HistoryFile> files;
  const std::lock_guard guard(mutex_);
  for (const auto& [staging, file] : committed_) {
    files.push_back({.name = get_fragment_file_name(staging),
                     .range = {.staging = staging, .size = file.size},
                     .last_sequence = file.commit_sequence});
  }
  return files;
}

std::vector<DatabaseId> FragmentStore::list_databases(StagingId staging) const {
  std::vector<DatabaseId> databases;
  const std::lock_guard guard(mutex_);
  if (const auto entry = committed_.find(staging); entry != committed_.end()) {
    for (const auto& [database, byte_count] : entry->second.database_bytes) {
      databases.push_back(database);
    }
  }
  return databases;
}

std::uint64_t FragmentStore::release_commits(DatabaseId database, Sequence through) {
  const std::lock_guard guard(mutex_);
  std::uint64_t byte_count = 0;
  // A transaction's identifier is below its commit's sequence.
  for (auto entry = committed_.begin();
       entry != committed_.end() && to_number(entry->first) < to_number(through);) {
    FragmentFile& file = entry->second;
    if (file.commit_sequence <= through && file.database_bytes.contains(database)) {
      database_bytes_[database] -= file.database_bytes.extract(database).mapped();
      byte_count += file.database_bytes.empty() ? file.size : 0;
    }
    entry = file.database_bytes.empty() ? committed_.erase(entry) : std::next(entry);
  }
  committed_bytes_ -= byte_count;
  return byte_count;
}

bool FragmentStore::release_abandoned() {
  const std::lock_guard guard(mutex_);
  const std::size_t count = std::erase_if(uncommitted_, [this](const FileMap::value_type& entry) {
    const FragmentFile& file = entry.second;
    if (file.is_abandoned) {
      TDB_PROBE("changelog.abandoned_fragments_removed");
      unsynced_bytes_ -= file.size - file.get_synced_size();
    }
    return file.is_abandoned;
  });
  return count > 0;
}

Result<void> FragmentStore::sync_files() {
  if (unsynced_bytes_ == 0) {
    return {};
  }
  const std::lock_guard write_guard(write_mutex_);
  std::unique_lock lock(mutex_);
  const FileMap files = uncommitted_;
  lock.unlock();
  for (const FileMap::value_type& written : files) {
    if (written.second.blocks.empty()) {
      continue;
    }
    TDB_TRY(
        runtime_.run_blocking([&] { return write_file(written.first, written.second.blocks); }));
    const std::lock_guard guard(mutex_);
    if (const auto entry = uncommitted_.find(written.first); entry != uncommitted_.end()) {
      unsynced_bytes_ -= written.second.size - written.second.get_synced_size();
      std::erase_if(entry->second.blocks,
                    [&](const Block& block) { return block.offset < written.second.size; });
    }
  }
  return {};
}

Result<void> FragmentStore::write_file(StagingId staging, const std::vector<Block>& blocks) {
  const bool creates_file = blocks.front().offset == 0;
  if (creates_file) {
    TDB_TRY(file_system_.create_directory(get_parent_path(directory_)));
    TDB_TRY(file_system_.create_directory(directory_));
  }
  TDB_ASSIGN(const auto file,
             file_system_.open_file(get_path(staging), {.mode = OpenMode::kOpenOrCreate,
                                                        .priority = IoPriority::kFlush}));
  TDB_TRY(write_blocks(*file, 0, blocks));
  TDB_TRY(file->sync());
  return creates_file ? sync_log_directory(file_system_, directory_) : Result<void>();
}

void FragmentStore::encode_manifest(std::string& output) const {
  const std::lock_guard guard(mutex_);
  for (const FileMap* files : {&uncommitted_, &committed_}) {
    for (const auto& [staging, file] : *files) {
      append_varint(output, to_number(staging));
      append_varint(output, to_number(file.commit_sequence));
      append_varint(output, file.size);
      append_varint(output, file.is_complete ? 1 : 0);
      append_varint(output, file.is_abandoned ? 1 : 0);
      append_varint(output, file.database_bytes.size());
      for (const auto& [database, byte_count] : file.database_bytes) {
        append_varint(output, to_number(database));
        append_varint(output, byte_count);
      }
    }
  }
}

void FragmentStore::decode_manifest(ByteReader& reader) {
  while (!reader.empty()) {
    const StagingId staging{reader.read_varint()};
    const Sequence commit_sequence{reader.read_varint()};
    FragmentFile& file = (commit_sequence == Sequence{0} ? uncommitted_ : committed_)[staging];
    file.commit_sequence = commit_sequence;
    file.size = reader.read_varint();
    committed_bytes_ += commit_sequence == Sequence{0} ? 0 : file.size;
    file.is_complete = reader.read_varint() != 0;
    file.is_abandoned = reader.read_varint() != 0;
    for (std::uint64_t count = reader.read_varint(); count > 0 && reader.ok(); --count) {
      const auto database = static_cast<DatabaseId>(reader.read_varint());
      database_bytes_[database] += file.database_bytes[database] = reader.read_varint();
    }
  }
}

Result<void> verify_fragment_file(FileSystem& file_system, const std::string& path,
                                  std::uint64_t size) {
  for (std::uint64_t offset = 0; offset < size;) {
    TDB_ASSIGN(const std::string fragment, read_fragment_from_file(file_system, path, offset));
    offset += fragment.size();
  }
  return {};
}

}  // namespace tenantdb::changelog
