#include "txn/store/cache_warmer.h"

#include "engine/read_recorder.h"
#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

using CacheWarmerTest = TransactionTest;

TEST_F(CacheWarmerTest, LoadsOnlyTheBlocksAroundRecentWrites) {
  Contents rows;
  for (int number = 1000; number < 2000; ++number) {
    rows.emplace(std::to_string(number), std::string(50, 'x'));
  }
  commit_rows(rows);
  engine_->flush(engine_->get_published_sequence(), "").value();
  // As in replay, this write reads nothing.
  const auto writer = begin();
  writer->put(kTable, "1050", std::string(50, 'x'), "changed").value();
  writer->commit().value();

  warm_caches(runtime_, engine_->get_snapshot(), kNoDeadline).value();
  const std::uint64_t cached_bytes = environment_.get_statistics().block_cache_bytes;
  read(*begin(), "1051");
  read(*begin(), "2000");
  EXPECT_EQ(environment_.get_statistics().block_cache_bytes, cached_bytes);
  read(*begin(), "1500");
  EXPECT_GT(environment_.get_statistics().block_cache_bytes, cached_bytes);
}

TEST_F(CacheWarmerTest, RepeatsTheRecordedReadsOfExistingSpaces) {
  Contents rows;
  for (int number = 1000; number < 3000; ++number) {
    rows.emplace(std::to_string(number), std::string(50, 'x'));
  }
  commit_rows(rows);
  read(*begin(), "1100");
  engine_->get_read_recorder().start_recording();
  read(*begin(), "2500");
  const std::string reads = engine_->get_read_recorder().stop_recording();
  engine_->flush(engine_->get_published_sequence(), "").value();

  repeat_reads(
      runtime_, engine_->get_snapshot(), reads, [](Space) { return false; }, kNoDeadline)
      .value();
  EXPECT_EQ(environment_.get_statistics().row_cache_bytes, 0);
  repeat_reads(
      runtime_, engine_->get_snapshot(), reads, [](Space) { return true; }, kNoDeadline)
      .value();
  const std::uint64_t cached_bytes = environment_.get_statistics().block_cache_bytes;
  read(*begin(), "2500");
  EXPECT_EQ(environment_.get_statistics().block_cache_bytes, cached_bytes);
  read(*begin(), "1100");
  EXPECT_GT(environment_.get_statistics().block_cache_bytes, cached_bytes);
}

}  // namespace
}  // namespace tenantdb::txn
