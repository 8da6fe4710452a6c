#include "engine/rocksdb/disk_snapshot.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <utility>

#include "base/resources/session_meter.h"
#include "engine/rocksdb/block_allocator.h"
#include "engine/rocksdb/instance.h"
#include "engine/rocksdb/large_values.h"

namespace tenantdb::engine {
namespace {

// Decoding a page of small entries takes about a millisecond at this size.
constexpr std::size_t kMaxPageBytesOnEventLoop = std::size_t{64} << 10;
// A read searches each of these files, also when all of its blocks are cached.
constexpr std::size_t kMaxLevel0FilesOnEventLoop = 32;

// The caller checks the iterator's status. Returns nullptr at a value that `may_copy` refuses.
std::shared_ptr<const Page> fill_page(rocksdb::Iterator& iterator, const PageRequest& request,
                                      ValueFilter may_copy) {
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
    if (!may_copy(iterator.value().size())) {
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
                                              const PageRequest& request, ValueFilter may_copy) {
  const rocksdb::Slice lower_bound = request.range.lower;
  const rocksdb::Slice upper_bound = request.range.upper;
  options.iterate_lower_bound = &lower_bound;
  options.iterate_upper_bound = upper_bound.empty() ? nullptr : &upper_bound;
  std::shared_ptr<const Page> page;
  TDB_TRY(instance.run_checked([&] {
    const std::unique_ptr<rocksdb::Iterator> iterator(instance.get_db().NewIterator(options));
    page = fill_page(*iterator, request, may_copy);
    return instance.check(iterator->status());
  }));
  if (page == nullptr) {
    return make_refused_value_error();
  }
  return page;
}

// Runs `function(may_copy)` on a thread that may block. A request that has no memory for a large
// value waits or fails before it holds a copy, and then reads again.
template <typename Function>
std::invoke_result_t<Function, ValueFilter> read_from_disk(SharedResources& resources,
                                                           SessionMeter* meter, Function function) {
  resources.disk_read_count.fetch_add(1, std::memory_order_relaxed);
  std::size_t reserved_bytes = 0;
  std::size_t refused_bytes = 0;
  const auto may_copy = [&](std::size_t value_bytes) {
    if (value_bytes <= std::max(kMaxSharedValueBytes, reserved_bytes) || meter == nullptr) {
      return true;
    }
    const bool is_reserved = meter->try_reserve(value_bytes - reserved_bytes);
    (is_reserved ? reserved_bytes : refused_bytes) = value_bytes;
    return is_reserved;
  };
  const absl::Cleanup end_reservation = [&] {
    if (reserved_bytes != 0) {
      meter->end_reservation(reserved_bytes);
    }
  };
  while (true) {
    auto result = resources.runtime.run_blocking([&] {
      std::optional<LargeBlockScope> scope;
      if (meter != nullptr) {
        scope.emplace();
      }
      return function(may_copy);
    });
    if (refused_bytes == 0) [[likely]] {
      return result;
    }
    while (refused_bytes != 0) {
      TDB_TRY(meter->admit_copy(refused_bytes));
      may_copy(std::exchange(refused_bytes, 0));
    }
  }
}

// Null for work that a request does on behalf of others, such as applying commits.
SessionMeter* find_charged_meter() {
  const ChargeTarget target = exchange_charge_target(nullptr);
  exchange_charge_target(target);
  return target != nullptr ? SessionMeter::get_current() : nullptr;
}

}  // namespace

DiskSnapshot::DiskSnapshot(std::shared_ptr<Instance> instance)
    : instance_(instance.get()),
      pages_(instance_->get_resources().range_cache),
      handle_(instance_->get_db().GetSnapshot(),
              [owner = std::move(instance)](const rocksdb::Snapshot* snapshot) {
                owner->release_snapshot(snapshot);
              }) {}

std::shared_ptr<Instance> DiskSnapshot::share_instance() const {
  const std::lock_guard guard(lock_);
  return {handle_, handle_ != nullptr ? instance_ : nullptr};
}

void DiskSnapshot::expire() const {
  Handle handle;  // Released outside the lock.
  const std::lock_guard guard(lock_);
  handle.swap(handle_);
}

Result<DiskSnapshot::Handle> DiskSnapshot::acquire_handle() const {
  if (const std::lock_guard guard(lock_); handle_ != nullptr) [[likely]] {
    return handle_;
  }
  return Error{ErrorCode::kAborted,
               "the snapshot is too old: the server needed the disk space of its row versions"};
}

Result<bool> DiskSnapshot::get(std::string_view key, std::string& value) const {
  TDB_ASSIGN(const Handle handle, acquire_handle());
  rocksdb::ReadOptions options;
  options.snapshot = handle.get();
  if (instance_->get_level0_file_count() <= kMaxLevel0FilesOnEventLoop) {
    const NonBlockingReadScope scope;
    const UnchargedScope uncharged;
    rocksdb::DB& db = instance_->get_db();
    rocksdb::PinnableSlice pinned_value;
    const rocksdb::Status status = db.Get(options, db.DefaultColumnFamily(), key, &pinned_value);
    if (!scope.has_refused_read() && (status.ok() || status.IsNotFound()) &&
        pinned_value.size() <= kMaxSharedValueBytes) {
      value.assign(pinned_value.ToStringView());
      return status.ok();
    }
  }
  return read_from_disk(
      instance_->get_resources(), find_charged_meter(),
      [&](ValueFilter may_copy) { return instance_->read_value(options, key, value, may_copy); });
}

std::uint64_t DiskSnapshot::estimate_bytes(KeyRange range) const {
  const rocksdb::Range bounds(range.lower, range.upper);
  std::uint64_t byte_count = 0;
  const std::shared_ptr<Instance> instance = share_instance();
  return instance != nullptr && instance->get_db().GetApproximateSizes(&bounds, 1, &byte_count).ok()
             ? byte_count
             : 0;
}

Result<std::shared_ptr<const Page>> DiskSnapshot::read_page(PageRequest request,
                                                            ScanKind kind) const {
  SessionMeter* const meter = find_charged_meter();
  const UnchargedScope uncharged;
  TDB_ASSIGN(const Handle handle, acquire_handle());
  if (kind == ScanKind::kInteractive &&
      instance_->get_level0_file_count() <= kMaxLevel0FilesOnEventLoop) {
    if (auto page =
            read_page_from_cache(handle, {request.range, request.direction,
                                          std::min(request.max_bytes, kMaxPageBytesOnEventLoop)})) {
      return page;
    }
  }
  TDB_ASSIGN(auto page,
             read_from_disk(instance_->get_resources(), meter, [&](ValueFilter may_copy) {
               return read_page_from_disk(handle, request, kind, may_copy);
             }));
  // Even freeing a large value takes long.
  if (page->bytes.size() > kMaxSharedValueBytes) {
    leave_loop_if_large(kLargeInputBytes);
  }
  return page;
}

std::shared_ptr<const Page> DiskSnapshot::read_page_from_cache(const Handle& handle,
                                                               const PageRequest& request) const {
  std::unique_ptr<CachedIterator> cached = instance_->acquire_iterator(this, handle.get());
  cached->lower_bound = request.range.lower;
  cached->upper_bound = request.range.upper;
  std::shared_ptr<const Page> page =
      fill_page(*cached->iterator, request,
                [](std::size_t value_bytes) { return value_bytes <= kMaxSharedValueBytes; });
  if (!cached->iterator->status().ok()) {
    return nullptr;
  }
  instance_->release_iterator(std::move(cached));
  return page;
}

// With range tombstones enabled, RocksDB 7.8 can lose a block's checksum error and skip keys. So a
// bulk scan first reads without them, and then applies them to the range that proved readable.
Result<std::shared_ptr<const Page>> DiskSnapshot::read_page_from_disk(const Handle& handle,
                                                                      const PageRequest& request,
                                                                      ScanKind kind,
                                                                      ValueFilter may_copy) const {
  rocksdb::ReadOptions options;
  options.snapshot = handle.get();
  options.fill_cache = kind == ScanKind::kInteractive;
  options.ignore_range_deletions = true;
  if (kind == ScanKind::kInteractive) {
    options.table_filter = [&request](const rocksdb::TableProperties& properties) {
      return may_have_key_in(properties, request.range);
    };
  }
  TDB_ASSIGN(const std::shared_ptr<const Page> page,
             scan_page(*instance_, options, request, may_copy));
  if (kind == ScanKind::kInteractive) {
    return page;
  }
  options.ignore_range_deletions = false;
  return scan_page(*instance_, options, {page->range.view(), request.direction, request.max_bytes},
                   may_copy);
}

}  // namespace tenantdb::engine
