#include "cluster/epoch.h"

#include <gtest/gtest.h>

#include "cluster/commit_watermark.h"

namespace tenantdb::cluster {
namespace {

TEST(EpochTest, StoredNumbersKeepTheirMeaning) {
  EXPECT_EQ(split_epoch(Epoch{2'003'000'017}), (EpochFields{2, 3, 17}));
  EXPECT_EQ(advance_epoch(Epoch{1}, {2, 3, 16}), Epoch{2'003'000'017});
}

TEST(EpochTest, RecoveryFromAnOlderEpochCounts) {
  const Epoch recovered = advance_epoch(Epoch{5}, {.recovery_count = 1});
  EXPECT_TRUE(is_recovered_between(Epoch{7}, recovered));
  EXPECT_FALSE(is_rebuilt_between(Epoch{7}, recovered));
  const Epoch rebuilt = advance_epoch(recovered, {.rebuild_count = 1});
  EXPECT_FALSE(is_recovered_between(recovered, rebuilt));
  EXPECT_TRUE(is_rebuilt_between(recovered, rebuilt));
}

TEST(EpochTest, OnlyAnEarlierOwnerOfTheSameHistoryProvesMissingCommits) {
  const CommitWatermark inherited{Epoch{5}, Sequence{10}};
  EXPECT_TRUE(lacks_commits(inherited, {Epoch{4}, Sequence{11}}));
  EXPECT_FALSE(lacks_commits(inherited, {Epoch{4}, Sequence{10}}));
  EXPECT_FALSE(lacks_commits(inherited, {Epoch{5}, Sequence{11}}));
  EXPECT_FALSE(lacks_commits(inherited, {Epoch{}, Sequence{11}}));
  EXPECT_FALSE(lacks_commits({advance_epoch(Epoch{5}, {.recovery_count = 1}), Sequence{10}},
                             {Epoch{4}, Sequence{11}}));
}

}  // namespace
}  // namespace tenantdb::cluster
