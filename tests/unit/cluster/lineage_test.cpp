#include "cluster/lineage.h"

#include <gtest/gtest.h>

#include "cluster/epoch.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

LogEnd make_end(std::uint64_t recovery_count, std::uint64_t change_count, std::uint64_t sequence) {
  return {advance_epoch(Epoch{}, {.recovery_count = recovery_count, .change_count = change_count}),
          Sequence{sequence}};
}

AccountRecord recover_record(AccountRecord record, const std::optional<LogEnd>& kept_end) {
  record = force_owner(record, {"s0", CopyId{1}});
  if (kept_end) {
    add_recovery(record, *kept_end);
  }
  return record;
}

const AccountRecord kRecord{
    .name = "shop", .id = AccountId{1}, .epoch = Epoch{5}, .revision = Revision{1}};

TEST(LineageTest, LogIsInheritedOnlyWithinTheKeptEpochAndSequence) {
  const AccountRecord record = recover_record(kRecord, make_end(0, 3, 10));
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 10)), Lineage::kInherited);
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 11)), Lineage::kAbandoned);
  EXPECT_EQ(classify_lineage(record, make_end(0, 4, 9)), Lineage::kAbandoned);
  EXPECT_EQ(classify_lineage(record, make_end(1, 6, 99)), Lineage::kCurrent);
}

TEST(LineageTest, LosslessRecoveryKeepsTheVerdictOfAnEarlierOne) {
  AccountRecord record = recover_record(kRecord, make_end(0, 3, 10));
  record = recover_record(record, make_lossless_end(record));
  EXPECT_EQ(classify_lineage(record, make_end(1, 6, 99)), Lineage::kInherited);
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 10)), Lineage::kInherited);
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 11)), Lineage::kAbandoned);
}

TEST(LineageTest, LogBeyondTheActualEndOfALosslessRecoveryIsUnverified) {
  AccountRecord record = force_owner(kRecord, {"s0", CopyId{1}});
  add_recovery(record, make_lossless_end(kRecord), make_end(0, 3, 10));
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 10)), Lineage::kInherited);
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 11)), Lineage::kUnverified);
  EXPECT_EQ(classify_lineage(record, make_end(0, 4, 9)), Lineage::kUnverified);
  EXPECT_EQ(from_wire(to_wire(record)).value().recoveries, record.recoveries);
}

TEST(LineageTest, RecoveryOfAnAbandonedCopyReversesTheVerdicts) {
  const AccountRecord record =
      recover_record(recover_record(kRecord, make_end(0, 3, 10)), make_end(0, 3, 20));
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 20)), Lineage::kInherited);
  EXPECT_EQ(classify_lineage(record, make_end(1, 6, 12)), Lineage::kAbandoned);
}

TEST(LineageTest, RecoveryWithoutADescriptionMakesEarlierLogsUnknown) {
  AccountRecord record = recover_record(kRecord, make_lossless_end(kRecord));
  record = recover_record(record, std::nullopt);
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 1)), Lineage::kUnknown);
  record = recover_record(record, make_lossless_end(record));
  EXPECT_EQ(classify_lineage(record, make_end(0, 3, 1)), Lineage::kUnknown);
  EXPECT_EQ(classify_lineage(record, make_end(2, 7, 1)), Lineage::kInherited);
}

TEST(LineageTest, DirectoryStoresTheRecoveries) {
  const AccountRecord record = recover_record(kRecord, make_end(0, 3, 10));
  EXPECT_EQ(from_wire(to_wire(record)).value().recoveries, record.recoveries);
}

}  // namespace
}  // namespace tenantdb::cluster
