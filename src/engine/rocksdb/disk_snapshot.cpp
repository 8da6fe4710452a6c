#include "engine/rocksdb/disk_snapshot.h"

#include <algorithm>
#include <utility>

#include "base/event_loop.h"
#include "base/resources/session_meter.h"
#include "engine/rocksdb/instance.h"
#include "engine/rocksdb/large_values.h"

namespace tenantdb::engine {
namespace {

// Decoding a page of small entries takes about a millisecond at this size.
constexpr std::size_t kMaxPageBytesOnEventLoop = std::size_t{64} << 10;
// A read searches each of these files, also when all of its blocks are cached.
constexpr std::size_t kMaxLevel0FilesOnEventLoop = 32;
// Handing a read to a thread costs two wake-ups, which take more CPU time than the read itself. So
// a read first waits on its loop for as long as a local SSD needs, and then tries again.
constexpr int kMaxAttemptsOnEventLoop = 3;
constexpr Duration kPendingReadDelay = 120us;

// The caller checks the iterator's status. Returns nullptr at a value above `max_value_bytes`.
std::shared_ptr<const Page> fill_page(rocksdb::Iterator& iterator, const PageRequest& request,
                                      std::size_t max_value_bytes = SIZE_MAX) {
  const bool is_forward = request.direction == Direction::kForward;
  const auto page = std::make_shared<Page>();
  page->range = {std::string(request.range.lower), std::string(request.range.upper)};
  page->bytes.reserve(request.max_bytes);
  const auto has_capacity = [&] {
    return page->entries.empty() ||
           page->bytes.size() + iterator.key().size() + iterator.value().size() <=
               request.max_bytes;
  };
  for (is_forward ? iterator.Seek(request.range.lower) : iterator.SeekToLast();
       iterator.Valid() && has_capacity(); is_forward ? iterator.Next() : iterator.Prev()) {
    if (iterator.value().size() > max_value_bytes) {
      return nullptr;
    }
    std::optional<SessionMeter::Scope> charged;
    if (iterator.value().size() > kMaxSharedValueBytes) {
      charged.emplace(SessionMeter::get_current());
    }
    page->append_entry(iterator.key().ToStringView(), iterator.value().ToStringView());
  }
  if (is_forward && iterator.Valid()) {
    page->range.upper = iterator.key().ToString();
  } else if (iterator.Valid()) {
    page->range.lower = page->get_key(page->entries.back());
  }
  if (!is_forward) {
    std::ranges::reverse(page->entries);
  }
  // A long scan copies each entry only once.
  if (page->bytes.size() < request.max_bytes / 4 * 3) {
    page->bytes.shrink_to_fit();
  }
  return page;
}

// Blocks.
Result<std::shared_ptr<const Page>> scan_page(Instance& instance, rocksdb::ReadOptions options,
                                              const PageRequest& request) {
  const rocksdb::Slice lower_bound = request.range.lower;
  const rocksdb::Slice upper_bound = request.range.upper;
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = upper_bound.empty() ? nullptr : &upper_bound;
  std::shared_ptr<const Page> page;
  TDB_TRY(instance.run_checked([&] {
    const std::unique_ptr<rocksdb::Iterator> iterator(instance.get_db().NewIterator(options));
    page = fill_page(*iterator, request);
    return instance.check(iterator->status());
  }));
  return page;
}

// Returns whether `read` has succeeded, and found all its blocks in the block cache or the kernel's
// page cache. It must not suspend.
bool try_read_without_blocking(SharedResources& resources, absl::FunctionRef<bool()> read) {
  for (int attempt = 1;; ++attempt) {
    {
      const NonBlockingReadScope scope;
      const bool has_succeeded = read();
      if (has_succeeded && !scope.has_refused_read()) {
        if (scope.has_completed_read()) {
          resources.disk_read_count.fetch_add(1, std::memory_order_relaxed);
        }
        return true;
      }
      if (!scope.has_pending_read()) {
        return false;
      }
    }
    if (attempt == kMaxAttemptsOnEventLoop || EventLoop::get_current() == nullptr) {
      return false;
    }
    resources.runtime.sleep_for(attempt * kPendingReadDelay);
  }
}

template <typename Function>
auto read_from_disk(SharedResources& resources, Function function) {
  resources.disk_read_count.fetch_add(1, std::memory_order_relaxed);
  return resources.runtime.run_blocking(function);
}

}  // namespace

DiskSnapshot::DiskSnapshot(std::shared_ptr<Instance> instance)
    : instance_(std::move(instance)),
      snapshot_(instance_->get_db().GetSnapshot()),
      pages_(instance_->get_resources().range_cache) {}

DiskSnapshot::~DiskSnapshot() {
  instance_->release_snapshot(snapshot_);
}

Result<bool> DiskSnapshot::get(std::string_view key, std::string& value) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  bool exists = false;
  const auto read_value = [&] {
    const UnchargedScope uncharged;
    rocksdb::DB& db = instance_->get_db();
    rocksdb::PinnableSlice pinned_value;
    const rocksdb::Status status = db.Get(options, db.DefaultColumnFamily(), key, &pinned_value);
    if (pinned_value.size() > kMaxSharedValueBytes) {
      return false;
    }
    value.assign(pinned_value.ToStringView());
    exists = status.ok();
    return exists || status.IsNotFound();
  };
  if (instance_->get_level0_file_count() <= kMaxLevel0FilesOnEventLoop &&
      try_read_without_blocking(instance_->get_resources(), read_value)) {
    return exists;
  }
  return read_from_disk(instance_->get_resources(),
                        [&] { return instance_->read_value(options, key, value); });
}

std::uint64_t DiskSnapshot::estimate_bytes(KeyRange range) const {
  const rocksdb::Range bounds(range.lower, range.upper);
  std::uint64_t byte_count = 0;
  return instance_->get_db().GetApproximateSizes(&bounds, 1, &byte_count).ok() ? byte_count : 0;
}

Result<std::shared_ptr<const Page>> DiskSnapshot::read_page(PageRequest request,
                                                            ScanKind kind) const {
  const UnchargedScope uncharged;
  if (kind == ScanKind::kInteractive &&
      instance_->get_level0_file_count() <= kMaxLevel0FilesOnEventLoop) {
    if (auto page = read_page_from_cache({request.range, request.direction,
                                          std::min(request.max_bytes, kMaxPageBytesOnEventLoop)})) {
      return page;
    }
  }
  TDB_ASSIGN(auto page, read_from_disk(instance_->get_resources(),
                                       [&] { return read_page_from_disk(request, kind); }));
  // Even freeing a large value takes long.
  if (page->bytes.size() > kMaxSharedValueBytes) {
    leave_loop_if_large(kLargeInputBytes);
  }
  return page;
}

std::shared_ptr<const Page> DiskSnapshot::read_page_from_cache(const PageRequest& request) const {
  std::unique_ptr<CachedIterator> cached;
  std::shared_ptr<const Page> page;
  if (!try_read_without_blocking(instance_->get_resources(), [&] {
        cached = instance_->acquire_iterator(this, snapshot_);
        cached->lower_bound = request.range.lower;
        cached->upper_bound = request.range.upper;
        page = fill_page(*cached->iterator, request, kMaxSharedValueBytes);
        return page != nullptr && cached->iterator->status().ok();
      })) {
    return nullptr;
  }
  instance_->release_iterator(std::move(cached));
  return page;
}

// With range tombstones enabled, RocksDB 7.8 can lose a block's checksum error and skip keys. So a
// bulk scan first reads without them, and then applies them to the range that proved readable.
Result<std::shared_ptr<const Page>> DiskSnapshot::read_page_from_disk(const PageRequest& request,
                                                                      ScanKind kind) const {
  rocksdb::ReadOptions options;
  options.snapshot = snapshot_;
  options.fill_cache = kind == ScanKind::kInteractive;
  options.ignore_range_deletions = true;
  if (kind == ScanKind::kInteractive) {
    options.table_filter = [&request](const rocksdb::TableProperties& properties) {
      return may_have_key_in(properties, request.range);
    };
  }
  TDB_ASSIGN(const std::shared_ptr<const Page> page, scan_page(*instance_, options, request));
  if (kind == ScanKind::kInteractive) {
    return page;
  }
  options.ignore_range_deletions = false;
  return scan_page(*instance_, options, {page->range.view(), request.direction, request.max_bytes});
}

}  // namespace tenantdb::engine
