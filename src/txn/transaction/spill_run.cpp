#include "txn/transaction/spill_run.h"

#include <xxhash.h>

#include <algorithm>

#include "base/coding.h"
#include "base/page_cache_reader.h"
#include "base/resources/session_meter.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

using engine::Memtable;
using Image = std::optional<std::string_view>;

// A lookup reads a whole block, and the index holds two keys for each, so blocks grow with keys.
constexpr std::size_t kBlockBytesPerKeyByte = 128;
constexpr std::size_t kMinBlockBytes = std::size_t{4} << 10;
constexpr std::size_t kMaxBlockBytes = std::size_t{32} << 10;
constexpr std::size_t kFileWriteBytes = std::size_t{128} << 10;
constexpr std::uint64_t kMinSlowCloseBytes = std::uint64_t{16} << 20;
constexpr std::size_t kKeysPerFilterWord = 4;

void append_image(std::string& output, Image image) {
  append_varint(output, image ? image->size() + 1 : 0);
  output.append(image.value_or(std::string_view()));
}

Image read_image(ByteReader& input) {
  const std::uint64_t size = input.read_varint();
  return size == 0 ? std::nullopt : Image(input.read_bytes(size - 1));
}

// Five bits within one word, so that a test costs one cache miss.
std::uint64_t get_filter_bits(std::uint64_t hash) {
  std::uint64_t bits = 0;
  for (int shift = 34; shift < 64; shift += 6) {
    bits |= std::uint64_t{1} << (hash >> shift & 63);
  }
  return bits;
}

// A record is the key, the before image, and each version's number and after image, newest first,
// up to a number of 0.
void append_record(std::string& output, const Memtable::Version& newest) {
  const KeyChange change = get_net_change(newest);
  append_length_prefixed(output, change.engine_key);
  append_image(output, change.before);
  for (const auto* version = &newest; version != nullptr; version = version->get_older()) {
    append_varint(output, version->get_number());
    append_image(output, decode_images(*version->get_value()).after);
  }
  append_varint(output, 0);
}

std::optional<NumberedChange> read_record(ByteReader& input, std::uint64_t max_number) {
  const std::string_view key = input.read_length_prefixed();
  const Image before = read_image(input);
  std::optional<NumberedChange> change;
  while (const std::uint64_t number = input.read_varint()) {
    const Image after = read_image(input);
    if (!change && number <= max_number) {
      change = NumberedChange{{key, before, after}, number};
    }
  }
  return change;
}

}  // namespace

void append_images(std::string& output, const Images& images) {
  append_image(output, images.before);
  append_image(output, images.after);
}

Images decode_images(std::string_view bytes) {
  ByteReader input(bytes);
  return {read_image(input), read_image(input)};
}

KeyChange get_net_change(const Memtable::Version& version) {
  return {version.get_node().get_key(), decode_images(*version.get_oldest().get_value()).before,
          decode_images(*version.get_value()).after};
}

Result<std::shared_ptr<SpillFile>> SpillFile::create(Runtime& runtime, FileSystem& file_system,
                                                     const std::string& directory,
                                                     TotalBytes total_bytes) {
  const std::string path = fmt::format("{}/spill-{:016x}", directory, runtime.generate_random());
  return runtime.run_blocking([&]() -> Result<std::shared_ptr<SpillFile>> {
    TDB_ASSIGN(auto file, file_system.open_file(path, {.mode = OpenMode::kTruncate}));
    TDB_TRY(file_system.remove_path(path));
    return std::make_shared<SpillFile>(runtime, std::move(file), std::move(total_bytes));
  });
}

SpillFile::~SpillFile() {
  *total_bytes -= size;
  // Closing the file frees its pages and extents, which would stop an event loop.
  if (size >= kMinSlowCloseBytes) {
    runtime.spawn(Placement::kOwnThread, "close spill",
                  [file = std::move(file)]() mutable { file.reset(); });
  }
}

Result<void> SpillFile::append_bytes(std::string_view bytes) {
  TDB_TRY(file->write_at(size, bytes));
  size += bytes.size();
  *total_bytes += bytes.size();
  return {};
}

Result<void> SpillFile::read_bytes(std::uint64_t offset, std::span<char> buffer) const {
  auto* const page_cache = dynamic_cast<PageCacheReader*>(file.get());
  if (page_cache == nullptr || buffer.size() > 2 * kMaxBlockBytes ||
      !page_cache->try_read_at(offset, buffer)) {
    TDB_TRY(runtime.run_blocking([&] { return file->read_at(offset, buffer); }));
  }
  return {};
}

Result<std::shared_ptr<const SpillRun>> SpillRun::write(std::shared_ptr<SpillFile> file,
                                                        const Memtable& memtable) {
  auto run = std::make_shared<SpillRun>();
  run->file_offset_ = file->size;
  run->file_ = std::move(file);
  TDB_TRY(run->file_->runtime.run_blocking([&] { return run->write_blocks(memtable); }));
  return run;
}

Result<void> SpillRun::write_blocks(const Memtable& memtable) {
  filter_.resize(memtable.get_key_count() / kKeysPerFilterWord + 1);
  engine::MemtableIterator iterator;
  iterator.seek(&memtable, {}, Direction::kForward, Memtable::kNewest);
  for (std::string contents; iterator.get_version() != nullptr;) {
    const std::string_view first_key = iterator.get_key();
    std::string_view last_key;
    const std::size_t start = contents.size();
    const std::size_t end = start + std::clamp(kBlockBytesPerKeyByte * first_key.size(),
                                               kMinBlockBytes, kMaxBlockBytes);
    // A block holds one space, so that a lookup beyond a space's last key reads nothing.
    for (; iterator.get_version() != nullptr && contents.size() < end &&
           get_key_space(iterator.get_key()) == get_key_space(first_key);
         iterator.advance()) {
      last_key = iterator.get_key();
      append_record(contents, *iterator.get_version());
      const std::uint64_t hash = iterator.get_version()->get_node().get_hashed_key().hash;
      filter_[static_cast<std::uint32_t>(hash) % filter_.size()] |= get_filter_bits(hash);
    }
    const std::string_view block = std::string_view(contents).substr(start);
    add_block({.first_key = std::string(first_key),
               .last_key = std::string(last_key),
               .size = block.size(),
               .checksum = XXH3_64bits(block.data(), block.size())});
    if (contents.size() >= kFileWriteBytes || iterator.get_version() == nullptr) {
      TDB_TRY(file_->append_bytes(contents));
      contents.clear();
    }
  }
  return {};
}

void SpillRun::add_block(Block block) {
  block.offset = file_bytes_;
  file_bytes_ += block.size;
  blocks_.push_back(std::move(block));
}

void SpillRun::export_index(transfer::Run& output) const {
  for (const Block& block : blocks_) {
    transfer::Run::Block& entry = *output.add_blocks();
    entry.set_first_key(block.first_key);
    entry.set_last_key(block.last_key);
    entry.set_size(block.size);
    entry.set_checksum(block.checksum);
  }
  output.mutable_filter()->Add(filter_.begin(), filter_.end());
}

std::shared_ptr<const SpillRun> SpillRun::import_index(std::shared_ptr<SpillFile> file,
                                                       const transfer::Run& index) {
  auto run = std::make_shared<SpillRun>();
  for (const transfer::Run::Block& block : index.blocks()) {
    run->add_block({.first_key = block.first_key(),
                    .last_key = block.last_key(),
                    .size = block.size(),
                    .checksum = block.checksum()});
  }
  if (index.filter().empty() || run->file_bytes_ > file->size) {
    return nullptr;
  }
  run->filter_.assign(index.filter().begin(), index.filter().end());
  run->file_offset_ = file->size - run->file_bytes_;
  run->file_ = std::move(file);
  return run;
}

Result<std::optional<NumberedChange>> SpillRun::find_change(engine::HashedKey key,
                                                            std::uint64_t max_number,
                                                            std::vector<char>& contents) const {
  if (!may_contain(key.hash)) {
    return std::nullopt;
  }
  const auto block = std::ranges::lower_bound(blocks_, key.bytes, {}, &Block::last_key);
  if (block == blocks_.end() || key.bytes < block->first_key) {
    return std::nullopt;
  }
  TDB_TRY(read_block(*block, contents));
  for (ByteReader input({contents.data(), contents.size()}); !input.empty();) {
    const std::optional<NumberedChange> change = read_record(input, max_number);
    if (change && change->engine_key == key.bytes) {
      return change;
    }
  }
  return std::nullopt;
}

bool SpillRun::may_contain(std::uint64_t key_hash) const {
  const std::uint64_t bits = get_filter_bits(key_hash);
  return (filter_[static_cast<std::uint32_t>(key_hash) % filter_.size()] & bits) == bits;
}

std::size_t SpillRun::get_memory_bytes() const {
  std::size_t byte_count = kMaxBlockBytes + filter_.size() * sizeof(std::uint64_t);
  for (const Block& block : blocks_) {
    byte_count += sizeof(Block) + block.first_key.size() + block.last_key.size();
  }
  return byte_count;
}

Result<void> SpillRun::read_block(const Block& block, std::vector<char>& contents) const {
  leave_loop_if_large(block.size);
  contents.resize(block.size);
  TDB_TRY(read_bytes(block.offset, contents));
  if (XXH3_64bits(contents.data(), contents.size()) != block.checksum) {
    return make_error(ErrorCode::kIoError, "transaction's spill file is damaged: offset={}",
                      file_offset_ + block.offset);
  }
  return {};
}

SpillRunIterator::SpillRunIterator(const SpillRun& run, std::uint64_t max_number, KeyRange range,
                                   Direction direction)
    : run_(&run), max_number_(max_number), range_(range), direction_(direction) {
  using Block = SpillRun::Block;
  const auto first = std::ranges::partition_point(
      run.blocks_, [&](const Block& block) { return block.last_key < range.lower; });
  unread_blocks_ = {first, std::partition_point(first, run.blocks_.end(), [&](const Block& block) {
                      return range.is_below_upper(block.first_key);
                    })};
}

Result<bool> SpillRunIterator::next() {
  if (!changes_.empty()) {
    changes_.pop_back();
  }
  const bool is_forward = direction_ == Direction::kForward;
  while (changes_.empty() && !unread_blocks_.empty()) {
    TDB_TRY(load_block(is_forward ? unread_blocks_.front() : unread_blocks_.back()));
    unread_blocks_ = unread_blocks_.subspan(is_forward ? 1 : 0, unread_blocks_.size() - 1);
  }
  return !changes_.empty();
}

Result<void> SpillRunIterator::load_block(const SpillRun::Block& block) {
  TDB_TRY(run_->read_block(block, contents_));
  for (ByteReader input({contents_.data(), contents_.size()}); !input.empty();) {
    const std::optional<NumberedChange> change = read_record(input, max_number_);
    if (change && range_.contains(change->engine_key)) {
      changes_.push_back(*change);
    }
  }
  if (direction_ == Direction::kForward) {
    std::ranges::reverse(changes_);
  }
  return {};
}

}  // namespace tenantdb::txn
