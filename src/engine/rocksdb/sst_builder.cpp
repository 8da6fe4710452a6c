#include "engine/rocksdb/sst_builder.h"

#include <rocksdb/sst_file_writer.h>

#include <algorithm>

#include "base/coding.h"
#include "base/thread_setup.h"
#include "engine/rocksdb/instance.h"
#include "engine/rocksdb/large_values.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kBufferBytes = std::size_t{1} << 20;
constexpr std::size_t kStepsPerYield = 64;

}  // namespace

SstBuilder::SstBuilder(Instance& instance) : instance_(instance) {}

void SstBuilder::write_state(Sequence sequence, std::string_view metadata) {
  std::string value;
  append_fixed(value, sequence);
  write(kStateKey, value.append(metadata));
}

SstBuilder::~SstBuilder() {
  if (paths_.empty()) {
    return;
  }
  SharedResources& resources = instance_.get_resources();
  resources.runtime.run_blocking([&] {
    file_.reset();
    for (const std::string& path : paths_) {
      // The next writable open removes what remains.
      std::ignore = resources.file_system.remove_path(path);
    }
  });
}

void SstBuilder::write(std::string_view key, std::optional<std::string_view> value) {
  if (!status_.ok()) {
    return;
  }
  yield_thread_periodically();
  has_large_value_ |= value && value->size() >= kLargeValueBytes;
  append_length_prefixed(buffer_, key);
  append_fixed(buffer_, value.has_value());
  append_length_prefixed(buffer_, value.value_or(std::string_view()));
  if (buffer_.size() >= kBufferBytes) {
    status_ = instance_.get_resources().runtime.run_blocking([&] { return write_buffer(); });
  }
}

void SstBuilder::erase_range(KeyRange range) {
  erased_ranges_.push_back({std::string(range.lower), std::string(range.upper)});
}

Result<void> SstBuilder::finish_files() {
  TDB_TRY(status_);
  return instance_.get_resources().runtime.run_blocking([&]() -> Result<void> {
    TDB_TRY(write_buffer());
    buffer_.shrink_to_fit();  // After a large value, this would hold up an event loop.
    return finish_file();
  });
}

Result<void> SstBuilder::ingest_files(const SstBuilder* newer_files) {
  return instance_.get_resources().runtime.run_blocking(
      [&] { return link_and_ingest(newer_files); });
}

void SstBuilder::yield_thread_periodically() {
  if (++step_count_ % kStepsPerYield == 0) {
    yield_thread_if_due();
  }
}

const std::string& SstBuilder::add_path() {
  // A unique name, because a leftover file may be a hard link to a live one.
  return paths_.emplace_back(fmt::format("{}/{:016x}{}", instance_.get_directory(),
                                         instance_.get_resources().runtime.generate_random(),
                                         kStagingSuffix));
}

Result<void> SstBuilder::open_file() {
  file_ = std::make_unique<rocksdb::SstFileWriter>(rocksdb::EnvOptions(), instance_.get_options(),
                                                   nullptr, /*invalidate_page_cache=*/false);
  return instance_.check(file_->Open(add_path()));
}

Result<void> SstBuilder::finish_file() {
  const std::unique_ptr<rocksdb::SstFileWriter> file = std::move(file_);
  return file == nullptr ? Result<void>() : instance_.check(file->Finish());
}

Result<void> SstBuilder::write_buffer() {
  const std::size_t max_file_bytes = instance_.get_resources().options.sst_file_bytes;
  for (ByteReader reader(buffer_); !reader.empty();) {
    const std::string_view key = reader.read_length_prefixed();
    const bool has_value = reader.read_fixed<bool>();
    const std::string_view value = reader.read_length_prefixed();
    yield_thread_periodically();
    if (file_ == nullptr) {
      TDB_TRY(open_file());
    }
    TDB_TRY(instance_.check(has_value ? file_->Put(key, value) : file_->Delete(key)));
    if (file_->FileSize() >= max_file_bytes) {
      TDB_TRY(finish_file());
    }
  }
  buffer_.clear();
  return {};
}

// Of overlapping files in one ingestion, the later overrides the earlier, so this one goes first.
Result<void> SstBuilder::write_tombstone_file() {
  TDB_TRY(open_file());
  for (const OwnedKeyRange& range : erased_ranges_) {
    TDB_TRY(instance_.check(file_->DeleteRange(range.lower, range.upper)));
  }
  std::rotate(paths_.begin(), paths_.end() - 1, paths_.end());
  return finish_file();
}

Result<void> SstBuilder::link_and_ingest(const SstBuilder* newer_files) {
  TDB_TRY(finish_files());
  if (!erased_ranges_.empty()) {
    TDB_TRY(write_tombstone_file());
  }
  auto linked_paths = newer_files != nullptr ? newer_files->paths_ : std::vector<std::string>();
  // To choose a file's level, RocksDB reads a block of the newest file that it overlaps, under a
  // mutex that event loops also take. It skips that, and chooses level 0, if two ingested files
  // overlap.
  const bool adds_large_value = newer_files != nullptr && newer_files->has_large_value_;
  if (instance_.exchange_has_new_large_value(adds_large_value) || adds_large_value) {
    linked_paths.insert(linked_paths.begin(), paths_.back());
  }
  for (const std::string& path : linked_paths) {
    TDB_TRY(instance_.get_resources().file_system.link_file(path, add_path()));
  }
  TDB_TRY(instance_.ingest_files(paths_));
  paths_.clear();
  return {};
}

}  // namespace tenantdb::engine
