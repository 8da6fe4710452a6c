#include "cluster/etcd/read_coalescer.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"

namespace tenantdb::cluster::etcd {
namespace {

using Keys = std::vector<std::string>;

// Its reads are fibers on the control loop, like the sender, so they run in the order of spawning.
class ReadCoalescerTest : public testing::Test {
 protected:
  // Expects the answer to request number `request_number`, counted from 1.
  void start_read(const Keys& keys, std::int64_t request_number) {
    tasks_.spawn(
        "read",
        [this, keys, request_number] {
          const auto entries = reads_.get_entries(keys, kNoDeadline).value();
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

  ReadCoalescer::Entries answer_request(const Keys& keys, TimePoint /*deadline*/) {
    requests_.push_back(keys);
    received_.set();
    released_.wait();
    std::vector<DirectoryEntry> entries;
    for (const std::string& key : keys) {
      entries.push_back({.key = key, .revision = Revision{std::ssize(requests_)}});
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
  start_read(Keys(kMaxStoreOperations, "d"), 3);
  finish_reads();
  EXPECT_EQ(requests_, (std::vector<Keys>{{"a"}, {"a", "b", "c"}, {"d"}}));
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
