#include "engine/rocksdb/disk_snapshot.h"

#include <algorithm>
#include <utility>

#include "base/coding.h"
#include "engine/rocksdb/instance.h"

namespace tenantdb::engine {
namespace {

constexpr std::size_t kMinBatchBytes = std::size_t{16} << 10;
constexpr std::size_t kMaxBatchBytes = std::size_t{1} << 20;
constexpr std::string_view kLowestKey("\0", 1);  // Above kStateKey.

template <typename Function>
auto read_from_disk(SharedResources& resources, Function function) {
  resources.disk_read_count.fetch_add(1, std::memory_order_relaxed);
  return resources.runtime.run_blocking(function);
}

}  // namespace

DiskSnapshot::DiskSnapshot(std::shared_ptr<Instance> instance)
    : instance_(std::move(instance)), snapshot_(instance_->get_db().GetSnapshot()) {}

DiskSnapshot::~DiskSnapshot() {
  instance_->invalidate_iterators();
  instance_->get_db().ReleaseSnapshot(snapshot_);
}

Result<bool> DiskSnapshot::get(std::string_view key, std::string& value) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  options.read_tier = rocksdb::kBlockCacheTier;
  if (const rocksdb::Status status = instance_->get_db().Get(options, key, &value);
      status.ok() || status.IsNotFound()) {
    return status.ok();
  }
  options.read_tier = rocksdb::kReadAllTier;
  return read_from_disk(instance_->get_resources(),
                        [&] { return instance_->read_value(options, key, value); });
}

std::uint64_t DiskSnapshot::estimate_bytes(KeyRange range) const {
  const rocksdb::Range bounds(range.lower, range.upper);
  std::uint64_t byte_count = 0;
  return instance_->get_db().GetApproximateSizes(&bounds, 1, &byte_count).ok() ? byte_count : 0;
}

DiskCursor::DiskCursor(const DiskSnapshot* snapshot, ScanKind kind)
    : snapshot_(snapshot), kind_(kind) {}

DiskCursor::~DiskCursor() {
  if (cached_ != nullptr) {
    snapshot_->instance_->release_iterator(std::move(cached_));
  }
}

void DiskCursor::reset(KeyRange range, Direction direction) {
  range_ = {std::max(range.lower, kLowestKey), range.upper};
  direction_ = direction;
  const bool is_empty = snapshot_ == nullptr || !range_.is_below_upper(range_.lower);
  source_ = is_empty ? Source::kEnd : Source::kNone;
  key_.clear();
  unread_batch_ = {};
  batch_limit_bytes_ = kMinBatchBytes;
  is_last_batch_ = false;
}

Result<void> DiskCursor::advance() {
  if (source_ == Source::kEnd) {
    return {};
  }
  if (unread_batch_.empty() && !is_last_batch_) {
    if (kind_ == ScanKind::kInteractive && !range_.upper.empty() && advance_in_cache()) {
      return {};
    }
    Instance& instance = *snapshot_->instance_;
    TDB_TRY(read_from_disk(instance.get_resources(),
                           [&] { return instance.run_checked([&] { return read_batch(); }); }));
  }
  advance_in_batch();
  return {};
}

void DiskCursor::seek(rocksdb::Iterator& iterator) const {
  const bool is_forward = direction_ == Direction::kForward;
  if (key_.empty()) {
    is_forward ? iterator.Seek(range_.lower) : iterator.SeekToLast();
    return;
  }
  iterator.Seek(key_);  // It exists, because the snapshot is immutable.
  if (iterator.Valid()) {
    step(iterator);
  }
}

void DiskCursor::step(rocksdb::Iterator& iterator) const {
  direction_ == Direction::kForward ? iterator.Next() : iterator.Prev();
}

bool DiskCursor::advance_in_cache() {
  if (source_ == Source::kCache) [[likely]] {
    step(*cached_->iterator);
  } else {
    if (cached_ == nullptr) {
      cached_ = snapshot_->instance_->acquire_iterator(snapshot_, snapshot_->snapshot_);
    }
    cached_->lower_bound = range_.lower;
    cached_->upper_bound = range_.upper;
    seek(*cached_->iterator);
  }
  const rocksdb::Iterator& iterator = *cached_->iterator;
  if (iterator.Valid()) [[likely]] {
    source_ = Source::kCache;
    key_.assign(iterator.key().ToStringView());
    value_ = iterator.value().ToStringView();
    return true;
  }
  if (iterator.status().ok()) {
    source_ = Source::kEnd;
    return true;
  }
  cached_.reset();
  source_ = Source::kNone;
  return false;
}

Result<void> DiskCursor::read_batch() {
  const rocksdb::Slice lower_bound = range_.lower;
  const rocksdb::Slice upper_bound = range_.upper;
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_->snapshot_;
  options.fill_cache = kind_ == ScanKind::kInteractive;
  options.ignore_range_deletions = kind_ == ScanKind::kInteractive;
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = range_.upper.empty() ? nullptr : &upper_bound;
  const std::unique_ptr<rocksdb::Iterator> iterator(
      snapshot_->instance_->get_db().NewIterator(options));

  batch_.clear();
  for (seek(*iterator); iterator->Valid() && batch_.size() < batch_limit_bytes_; step(*iterator)) {
    append_length_prefixed(batch_, iterator->key().ToStringView());
    append_length_prefixed(batch_, iterator->value().ToStringView());
  }
  TDB_TRY(snapshot_->instance_->check(iterator->status()));
  is_last_batch_ = !iterator->Valid();
  unread_batch_ = batch_;
  batch_limit_bytes_ = std::min(batch_limit_bytes_ * 4, kMaxBatchBytes);
  return {};
}

void DiskCursor::advance_in_batch() {
  if (unread_batch_.empty()) {
    source_ = Source::kEnd;
    return;
  }
  ByteReader reader(unread_batch_);
  source_ = Source::kBatch;
  key_.assign(reader.read_length_prefixed());
  value_ = reader.read_length_prefixed();
  unread_batch_ = reader.get_remaining();
}

}  // namespace tenantdb::engine
