#include "txn/store/cache_warmer.h"

#include <algorithm>
#include <set>
#include <string>
#include <vector>

#include "txn/space.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint64_t kCommitCount = 512;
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

}  // namespace

Result<void> warm_caches(Runtime& runtime, const engine::Snapshot& snapshot, TimePoint deadline) {
  // Without the memtable, which would answer for the keys. Their spaces were not dropped as of this
  // snapshot, as ScanKind::kInteractive requires.
  const std::optional<engine::Snapshot> flushed = snapshot.rewind(snapshot.get_flushed_sequence());
  if (!flushed || flushed->get_sequence() == Sequence{}) {
    return {};
  }
  return runtime.run_blocking([&]() -> Result<void> {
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
      if (runtime.now() < deadline) {
        TDB_TRY(read_keys(*flushed, {database, kCatalogSpace}, engine::Direction::kForward,
                          kMaxCatalogKeyCount));
      }
    }
    for (const Space space : spaces) {
      if (runtime.now() < deadline) {
        TDB_TRY(read_keys(*flushed, space, engine::Direction::kReverse, 1));
      }
    }
    std::ranges::sort(keys);
    std::string buffer;
    for (const std::string_view key : keys) {
      if (runtime.now() < deadline) {
        TDB_TRY(flushed->get(key, buffer));
      }
    }
    return {};
  });
}

}  // namespace tenantdb::txn
