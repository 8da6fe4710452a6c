#include "txn/store/cache_warmer.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "base/coding.h"
#include "base/task_group.h"
#include "base/thread_setup.h"
#include "engine/read_recorder.h"
#include "txn/space.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint64_t kCommitCount = 512;
constexpr std::size_t kReadConcurrency = 4;
constexpr std::size_t kMaxKeyCount = 2048;
constexpr std::size_t kMaxCatalogKeyCount = 256;

Result<void> read_keys(const engine::Snapshot& snapshot, Space space, engine::Direction direction,
                       std::size_t key_count) {
  std::string prefix;
  append_engine_key(prefix, space);
  const auto cursor = snapshot.open_cursor({prefix, engine::get_prefix_end(prefix)}, direction,
                                           engine::ScanKind::kInteractive);
  for (bool has_key = true; has_key && key_count > 0; --key_count) {
    TDB_ASSIGN(has_key, cursor->next());
  }
  return {};
}

Result<void> repeat_read(const engine::Snapshot& snapshot, std::string_view key,
                         engine::ReadKind kind) {
  if (kind == engine::ReadKind::kPoint) {
    std::string buffer;
    TDB_TRY(snapshot.get(key, buffer, kSpacePrefixBytes));
    return {};
  }
  const std::string_view prefix = key.substr(0, kSpacePrefixBytes);
  const std::string end = engine::get_prefix_end(prefix);
  const auto cursor = snapshot.create_cursor(engine::ScanKind::kInteractive);
  if (kind == engine::ReadKind::kForwardScan) {
    cursor->reset({key, end}, engine::Direction::kForward);
  } else {
    cursor->reset({prefix, key}, engine::Direction::kReverse);
  }
  TDB_TRY(cursor->next());
  return {};
}

// Reads from `flushed` what the latest commits of `snapshot` have written. Blocks.
Result<void> read_recent_keys(Runtime& runtime, const engine::Snapshot& snapshot,
                              const engine::Snapshot& flushed, TimePoint deadline) {
  const auto has_time = [&] {
    yield_thread_if_due();
    return runtime.now() < deadline;
  };
  std::vector<std::string_view> keys;
  std::set<Space> spaces;
  std::set<DatabaseId> databases{kSystemDatabase};
  snapshot.visit_recent_keys(kCommitCount, [&](std::string_view key) {
    if (keys.size() < kMaxKeyCount && key.size() >= kSpacePrefixBytes) {
      keys.push_back(key);
      databases.insert(spaces.insert(get_key_space(key)).first->database);
    }
  });
  for (const DatabaseId database : databases) {
    if (has_time()) {
      TDB_TRY(read_keys(flushed, {database, kCatalogSpace}, engine::Direction::kForward,
                        kMaxCatalogKeyCount));
    }
  }
  for (const Space space : spaces) {
    if (has_time()) {
      TDB_TRY(read_keys(flushed, space, engine::Direction::kReverse, 1));
    }
  }
  std::ranges::sort(keys);
  std::string buffer;
  for (const std::string_view key : keys) {
    if (has_time()) {
      TDB_TRY(flushed.get(key, buffer));
    }
  }
  return {};
}

}  // namespace

Result<void> warm_caches(Runtime& runtime, const engine::Snapshot& snapshot, TimePoint deadline) {
  // Without the memtable, which would answer for the keys. Their spaces were not dropped as of this
  // snapshot, as ScanKind::kInteractive requires.
  const std::optional<engine::Snapshot> flushed = snapshot.rewind(snapshot.get_flushed_sequence());
  if (!flushed || flushed->get_sequence() == Sequence{}) {
    return {};
  }
  Result<void> result;
  TaskGroup(runtime).spawn(
      "warm caches",
      [&] {
        result = runtime.run_blocking(
            [&] { return read_recent_keys(runtime, snapshot, *flushed, deadline); });
      },
      Placement::kBulkLoop);
  return result;
}

Result<void> repeat_reads(Runtime& runtime, const engine::Snapshot& snapshot,
                          std::string_view reads, absl::FunctionRef<bool(Space)> has_keys,
                          TimePoint deadline) {
  std::vector<std::string_view> entries;
  for (ByteReader reader(reads); !reader.empty() && reader.ok();) {
    if (const std::string_view entry = reader.read_length_prefixed();
        entry.size() > kSpacePrefixBytes && has_keys(get_key_space(entry))) {
      entries.push_back(entry);
    }
  }
  // Each thread takes neighbouring keys, which share blocks.
  const auto repeat_share = [&](std::size_t share) -> Result<void> {
    for (std::size_t index = share * entries.size() / kReadConcurrency;
         index < (share + 1) * entries.size() / kReadConcurrency && runtime.now() < deadline;
         ++index) {
      const std::string_view entry = entries[index];
      TDB_TRY(
          repeat_read(snapshot, entry.substr(0, entry.size() - 1), engine::ReadKind{entry.back()}));
      yield_thread_if_due();
    }
    return {};
  };
  std::vector<Result<void>> results(kReadConcurrency);
  run_in_parallel(
      runtime, results.size(), kReadConcurrency,
      [&](std::size_t share) {
        results[share] = runtime.run_blocking([&] { return repeat_share(share); });
      },
      Placement::kBulkLoop);
  for (const Result<void>& result : results) {
    TDB_TRY(result);
  }
  return {};
}

}  // namespace tenantdb::txn
