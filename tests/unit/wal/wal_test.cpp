#include "wal/wal.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/event_loop.h"
#include "base/system_runtime.h"
#include "support/faulty_file_system.h"
#include "support/temporary_directory.h"

namespace tenantdb::wal {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::uint64_t kSegmentBytes = 8 * kBlockBytes;

struct TokenRecorder : DurabilityListener {
  void on_durable(std::uint64_t token) override { tokens.push_back(token); }

  std::vector<std::uint64_t> tokens{0};
};

class WalTest : public testing::Test {
 protected:
  WalTest() { reopen_wal().value(); }

  Result<void> reopen_wal() {
    wal_.reset();
    entries_.clear();
    ++options_.incarnation;
    TDB_ASSIGN(wal_,
               Wal::open(runtime_, file_system_, options_, start_, [&](std::string_view entry) {
                 entries_.emplace_back(entry);
                 return Result<void>();
               }));
    return {};
  }

  // Each call writes groups of its own.
  void write_entry(std::string_view entry) {
    wal_->append({}, entry);
    wal_->sync().value();
  }

  void wait_for_segment(std::uint64_t index) {
    while (!file_system_.get_status(get_segment_path(options_, index)).ok()) {
      runtime_.sleep_for(1ms);
    }
  }

  void damage_block(std::uint64_t block_index) {
    wal_.reset();
    const std::uint64_t offset = block_index * kBlockBytes + sizeof(GroupHeader);
    invert_byte(get_segment_path(options_, offset / kSegmentBytes), offset % kSegmentBytes);
  }

  TemporaryDirectory directory_;
  SystemRuntime runtime_{2};
  FaultyFileSystem file_system_;
  WalOptions options_{directory_.get_path(), kSegmentBytes, 42, 0, 4 * kSegmentBytes};
  Lsn start_{};
  std::unique_ptr<Wal> wal_;
  std::vector<std::string> entries_;
};

TEST_F(WalTest, RecoversEntriesAcrossSegmentsAndIncarnations) {
  const std::string large(3 * kSegmentBytes, 'x');
  write_entry("a");
  write_entry(large);
  reopen_wal().value();
  write_entry("");
  write_entry("b");
  const Lsn end = wal_->get_durable_lsn();
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("a", large, "", "b"));
  EXPECT_EQ(wal_->get_durable_lsn(), end);
}

TEST_F(WalTest, NotifiesAListenerOfItsLastToken) {
  TokenRecorder listener;
  for (std::uint64_t token = 1; token <= 1000; ++token) {
    wal_->append("prefix", "body", &listener, token);
  }
  wal_->sync().value();
  EXPECT_TRUE(std::ranges::is_sorted(listener.tokens));
  EXPECT_EQ(listener.tokens.back(), 1000);
  EXPECT_LE(listener.tokens.size() - 1, wal_->get_statistics().sync_count);
}

TEST_F(WalTest, EntriesFromALoopWithABacklogBecomeDurableWithoutASync) {
  struct DurabilityEvent : DurabilityListener {
    void on_durable(std::uint64_t /*token*/) override { event.set(); }
    Event event;
  };
  std::array<DurabilityEvent, 200> listeners;
  TaskGroup tasks(runtime_);
  tasks.spawn("parent", [&] {
    for (DurabilityEvent& listener : listeners) {
      const auto commit = [&] {
        EXPECT_GT(EventLoop::get_backlog_time(), 1ms);
        wal_->append({}, "body", &listener);
        EXPECT_TRUE(listener.event.wait_until(runtime_.now() + 30s));
      };
      tasks.spawn("commit", commit, Placement::kCurrentLoop);
    }
    for (const TimePoint end_time = runtime_.now() + 10ms; runtime_.now() < end_time;) {
      // Only a loop that has been busy for some time reports a backlog.
    }
    wal_->append({}, "the previous group");
  });
  tasks.join();
  reopen_wal().value();
  EXPECT_EQ(entries_.size(), listeners.size() + 1);
}

TEST_F(WalTest, LimitsAListenersShareOfABatch) {
  TokenRecorder listener;
  for (std::uint64_t token = 1; token <= 100; ++token) {
    wal_->limit_share(listener, 8);
    wal_->append({}, "body", &listener, token);
  }
  wal_->sync().value();
  for (std::size_t index = 1; index < listener.tokens.size(); ++index) {
    EXPECT_LE(listener.tokens[index] - listener.tokens[index - 1], 2);
  }
}

TEST_F(WalTest, DiscardsATornLastGroupForGood) {
  write_entry("a");
  write_entry(std::string(2 * kBlockBytes, 'x'));
  damage_block(2);
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("a"));
  write_entry("b");
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("a", "b"));
}

TEST_F(WalTest, DropsAnEntryWhoseLastGroupWasNeverWritten) {
  write_entry("a");
  write_entry(std::string(kSegmentBytes, 'x'));
  damage_block(kSegmentBytes / kBlockBytes);
  reopen_wal().value();
  write_entry("b");
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("a", "b"));
}

TEST_F(WalTest, RefusesDamageBeforeADurableGroup) {
  for (const char* entry : {"a", "b", "c"}) {
    write_entry(entry);
  }
  damage_block(1);
  const Result<void> result = reopen_wal();
  ASSERT_TRUE(result.has_error(ErrorCode::kCorruption));
  EXPECT_THAT(result.error().message, HasSubstr("000000000000.wal offset=4096"));
}

TEST_F(WalTest, RefusesDamageAtTheEndOfAnEarlierSegment) {
  for (int index = 0; index < 9; ++index) {
    write_entry("a");
  }
  damage_block(7);
  EXPECT_TRUE(reopen_wal().has_error(ErrorCode::kCorruption));
}

TEST_F(WalTest, RefusesALastGroupOfAnUnknownVersion) {
  write_entry("a");
  wal_.reset();
  BlockBuffer buffer(kBlockBytes);
  const std::string_view group = encode_group(
      {.lsn = Lsn{kBlockBytes}, .incarnation = 1, .version = GroupHeader::kVersion + 1}, "payload",
      options_.checksum_seed, buffer.get_span());
  const std::string path = get_segment_path(options_, 0);
  file_system_.open_file(path, {OpenMode::kWrite}).value()->write_at(kBlockBytes, group).value();
  const Result<void> result = reopen_wal();
  ASSERT_TRUE(result.has_error(ErrorCode::kFailedPrecondition));
  EXPECT_THAT(result.error().message, HasSubstr("offset=4096 version=2"));
  EXPECT_THAT(read_file(file_system_, path).value(), HasSubstr("payload"));
}

TEST_F(WalTest, WaitsWhileAFullDiskRefusesAnOverwrite) {
  write_entry("a");
  const Lsn durable = wal_->get_durable_lsn();
  const std::uint64_t sync_count = file_system_.get_sync_count();
  file_system_.fail_syncs(".wal", ErrorCode::kNoSpace);
  wal_->append({}, "b");
  while (file_system_.get_sync_count() < sync_count + 3) {
    runtime_.sleep_for(1ms);
  }
  EXPECT_EQ(wal_->get_durable_lsn(), durable);
  file_system_.fail_syncs("");
  wal_->sync().value();
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("a", "b"));
}

TEST_F(WalTest, ReservesOnlySpaceThatItHasAllocated) {
  wait_for_segment(1);
  file_system_.set_allocations_failing(true);
  EXPECT_FALSE(wal_->try_reserve_space(3 * kSegmentBytes));

  file_system_.set_allocations_failing(false);
  while (!wal_->try_reserve_space(3 * kSegmentBytes)) {
    runtime_.sleep_for(1ms);
  }
  const std::string entry(3 * kSegmentBytes, 'x');
  write_entry(entry);
  wal_->release_space(entry.size());
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre(entry));
}

TEST_F(WalTest, RefusesAMissingSegment) {
  write_entry(std::string(3 * kSegmentBytes, 'x'));
  wal_.reset();
  file_system_.remove_path(get_segment_path(options_, 1)).value();
  EXPECT_TRUE(reopen_wal().has_error(ErrorCode::kCorruption));
}

TEST_F(WalTest, RefusesAMissingLastSegment) {
  write_entry(std::string(kSegmentBytes, 'x'));
  wait_for_segment(2);
  wal_.reset();
  file_system_.remove_path(get_segment_path(options_, 1)).value();
  EXPECT_TRUE(reopen_wal().has_error(ErrorCode::kCorruption));
}

TEST_F(WalTest, ContinuesWithoutAReleasedOrSpareSegment) {
  write_entry(std::string(kSegmentBytes, 'x'));
  wait_for_segment(2);
  for (const std::uint64_t index : {0, 2}) {
    file_system_.remove_path(get_segment_path(options_, index)).value();
  }
  start_ = wal_->get_durable_lsn();
  wal_->release_before(start_);
  const std::string large(4 * kSegmentBytes, 'y');
  write_entry(large);
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre(large));
}

TEST_F(WalTest, NeverParsesRecycledSegments) {
  for (int round = 0; round < 20; ++round) {
    for (int index = 0; index < 5; ++index) {
      write_entry("old");
    }
    start_ = wal_->get_durable_lsn();
    wal_->release_before(start_);
  }
  write_entry("new");
  reopen_wal().value();
  EXPECT_THAT(entries_, ElementsAre("new"));
  EXPECT_LE(list_segments(file_system_, options_)->size(), 6);
}

TEST(WalDeathTest, EndsTheProcessAfterAFailedSync) {
  const TemporaryDirectory directory;
  const auto sync_after_fault = [&] {
    SystemRuntime runtime(1);
    FaultyFileSystem file_system;
    const auto wal = Wal::open(runtime, file_system, {directory.get_path(), kSegmentBytes, 1, 1, 0},
                               Lsn{0}, [](std::string_view) { return Result<void>(); })
                         .value();
    file_system.fail_syncs(".wal");
    wal->append({}, "a");
    std::ignore = wal->sync();
  };
  EXPECT_DEATH(sync_after_fault(), "");
}

}  // namespace
}  // namespace tenantdb::wal
