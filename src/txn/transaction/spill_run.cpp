#include "txn/transaction/spill_run.h"

#include <xxhash.h>

#include <algorithm>

#include "base/coding.h"

namespace tenantdb::txn {
namespace {

using engine::Memtable;
using Image = std::optional<std::string_view>;

constexpr std::size_t kSpillBlockBytes = std::size_t{32} << 10;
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

std::optional<KeyChange> read_record(ByteReader& input, std::uint64_t max_number) {
  const std::string_view key = input.read_length_prefixed();
  const Image before = read_image(input);
  std::optional<KeyChange> change;
  while (const std::uint64_t number = input.read_varint()) {
    const Image after = read_image(input);
    if (!change && number <= max_number) {
      change = KeyChange{key, before, after};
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

Result<std::shared_ptr<const SpillRun>> SpillRun::write(std::shared_ptr<SpillFile> file,
                                                        const Memtable& memtable) {
  auto run = std::make_shared<SpillRun>();
  run->file_ = std::move(file);
  TDB_TRY(run->file_->runtime.run_blocking([&] { return run->write_blocks(memtable); }));
  return run;
}

Result<void> SpillRun::write_blocks(const Memtable& memtable) {
  filter_.resize(memtable.get_key_count() / kKeysPerFilterWord + 1);
  engine::MemtableIterator iterator;
  iterator.seek(&memtable, {}, Direction::kForward, Memtable::kNewest);
  for (std::string contents; iterator.get_version() != nullptr; contents.clear()) {
    const std::string_view first_key = iterator.get_key();
    std::string_view last_key;
    // A block holds one space, so that a lookup beyond a space's last key reads nothing.
    for (; iterator.get_version() != nullptr && contents.size() < kSpillBlockBytes &&
           get_key_space(iterator.get_key()) == get_key_space(first_key);
         iterator.advance()) {
      last_key = iterator.get_key();
      append_record(contents, *iterator.get_version());
      const std::uint64_t hash = iterator.get_version()->get_node().get_hashed_key().hash;
      filter_[static_cast<std::uint32_t>(hash) % filter_.size()] |= get_filter_bits(hash);
    }
    TDB_TRY(append_block({std::string(first_key), std::string(last_key)}, contents));
  }
  return {};
}

Result<void> SpillRun::append_block(Block block, std::string_view contents) {
  block.offset = file_->size;
  block.size = contents.size();
  block.checksum = XXH3_64bits(contents.data(), contents.size());
  TDB_TRY(file_->file->write_at(block.offset, contents));
  file_->size += block.size;
  *file_->total_bytes += block.size;
  blocks_.push_back(std::move(block));
  return {};
}

bool SpillRun::may_contain(std::uint64_t key_hash) const {
  const std::uint64_t bits = get_filter_bits(key_hash);
  return (filter_[static_cast<std::uint32_t>(key_hash) % filter_.size()] & bits) == bits;
}

std::size_t SpillRun::get_memory_bytes() const {
  std::size_t byte_count = kSpillBlockBytes + filter_.size() * sizeof(std::uint64_t);
  for (const Block& block : blocks_) {
    byte_count += sizeof(Block) + block.first_key.size() + block.last_key.size();
  }
  return byte_count;
}

Result<void> SpillRun::read_block(const Block& block, std::vector<char>& contents) const {
  contents.resize(block.size);
  TDB_TRY(
      file_->runtime.run_blocking([&] { return file_->file->read_at(block.offset, contents); }));
  if (XXH3_64bits(contents.data(), contents.size()) != block.checksum) {
    return make_error(ErrorCode::kIoError, "transaction's spill file is damaged: offset={}",
                      block.offset);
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
    const std::optional<KeyChange> change = read_record(input, max_number_);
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
