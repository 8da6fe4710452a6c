#include "cluster/etcd/read_coalescer.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::cluster::etcd {
namespace {

using Keys = std::vector<std::string>;

Keys make_keys(std::size_t count) {
  Keys keys;
  while (keys.size() < count) {
    keys.push_back(fmt::format("key{:03}", keys.size()));
  }
  return keys;
}

// Its reads are fibers on the control loop, like the sender, so they run in the order of spawning.
class ReadCoalescerTest : public testing::Test {
 protected:
  // Expects the answer to request number `request_number`, counted from 1.
  void start_read(const Keys& keys, std::int64_t request_number,
                  Priority priority = Priority::kNormal) {
    tasks_.spawn(
        "read",
        [this, keys, request_number, priority] {
          const auto entries = reads_.get_entries(keys, kNoDeadline, priority).value();
          ASSERT_EQ(entries.size(), keys.size());
          for (std::size_t index = 0; index < keys.size(); ++index) {
            EXPECT_EQ(entries[index].key, keys[index]);
            EXPECT_EQ(entries[index].revision, Revision{request_number});
          }
        },
        Placement::kControlLoop);
  }

  void finish_reads() {
    tasks_.spawn(
        "release", [this] { released_.set(); }, Placement::kControlLoop);
    tasks_.join();
  }

  ReadCoalescer::Entries answer_request(const Keys& keys, TimePoint, Priority) {
    requests_.push_back(keys);
    const Revision revision{std::ssize(requests_)};
    received_.set();
    released_.wait();
    std::vector<DirectoryEntry> entries;
    for (const std::string& key : keys) {
      entries.push_back({.key = key, .revision = revision});
    }
    return entries;
  }

  SystemRuntime runtime_{1};
  Event received_;
  Event released_;
  std::vector<Keys> requests_;
  ReadCoalescer reads_{runtime_, std::bind_front(&ReadCoalescerTest::answer_request, this)};
  TaskGroup tasks_{runtime_};
};

TEST_F(ReadCoalescerTest, WaitingReadsShareTheNextRequestAndNeverASentOne) {
  start_read({"a"}, 1);
  received_.wait();
  start_read({"c", "a"}, 2);
  start_read({"b", "c"}, 2);
  start_read(make_keys(kMaxStoreOperations), 3);
  finish_reads();
  EXPECT_EQ(requests_, (std::vector<Keys>{{"a"}, {"a", "b", "c"}, make_keys(kMaxStoreOperations)}));
}

TEST_F(ReadCoalescerTest, ARepeatedKeyCountsOnce) {
  start_read({"a"}, 1);
  received_.wait();
  for (std::size_t index = 0; index < 2 * kMaxStoreOperations; ++index) {
    start_read({"b", "c"}, 2);
  }
  finish_reads();
  EXPECT_EQ(requests_.size(), 2);
}

TEST_F(ReadCoalescerTest, UrgentReadsPassAnUnansweredRequestUpToTheLimit) {
  constexpr int kLimit = ReadCoalescer::kMaxUrgentRequestCount;
  start_read({"a"}, 1);
  received_.wait();
  start_read({"normal"}, kLimit + 2);
  for (int index = 0; index < kLimit; ++index) {
    received_.reset();
    start_read({"urgent"}, index + 2, Priority::kUrgent);
    ASSERT_TRUE(received_.wait_until(runtime_.now() + 30s));
  }
  EXPECT_TRUE(reads_.get_entries({"excess"}, runtime_.now() + 100ms, Priority::kUrgent)
                  .has_error(ErrorCode::kTimeout));
  finish_reads();
  EXPECT_EQ(requests_.size(), kLimit + 2);
}

TEST_F(ReadCoalescerTest, AnExpiredReadIsNotSent) {
  start_read({"a"}, 1);
  received_.wait();
  EXPECT_TRUE(reads_.get_entries({"b"}, runtime_.now() + 1ms).has_error(ErrorCode::kTimeout));
  start_read({"c"}, 2);
  finish_reads();
  EXPECT_EQ(requests_, (std::vector<Keys>{{"a"}, {"c"}}));
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
