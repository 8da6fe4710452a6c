#include "store_fixture.h"
#include "txn/replay.h"
#include "txn/store/history_age.h"

namespace tenantdb::txn {
namespace {

using testing::HasSubstr;

class RetentionTest : public StoreTest {
 protected:
  // Retention removes only what an earlier checkpoint has flushed.
  static void apply_retention(TestServer& server) {
    server.get_store().run_checkpoint().value();
    server.get_store().run_checkpoint().value();
  }
};

TEST(HistoryAgeTest, NeverOverestimatesAndLagsByAQuarter) {
  HistoryAge age(24h, {}, TimePoint());
  for (std::uint64_t hour = 1; hour < 100; ++hour) {
    const std::uint64_t aged = to_number(age.update_marks(Sequence{hour}, TimePoint(hour * 1h)));
    EXPECT_TRUE(aged == 0 || aged + 24 <= hour) << hour;
    EXPECT_GE(aged + 30, hour);
    EXPECT_LE(age.get_marks().size(), 6);
  }
}

TEST(HistoryAgeTest, ContinuesInALaterProcessWithoutCountingTheDowntime) {
  HistoryAge first(24h, {}, TimePoint());
  first.update_marks(Sequence{7}, TimePoint());
  first.update_marks(Sequence{7}, TimePoint(20h));
  HistoryAge second(24h, first.get_marks(), TimePoint(500h));
  EXPECT_EQ(second.update_marks(Sequence{7}, TimePoint(503h)), Sequence{0});
  EXPECT_EQ(second.update_marks(Sequence{7}, TimePoint(504h)), Sequence{7});
}

TEST_F(RetentionTest, RecentHistoryExceedsTheTargetUntilTheDiskIsShort) {
  TestServer server(runtime_, [](StoreOptions& options) { options.log_target_bytes = 20'000; });
  Account& account = server.create_owner();
  commit_rows(account, "key", 100, 1000);
  apply_retention(server);
  verify_history(server.get_store(), account).value();
  EXPECT_EQ(server.get_store().get_statistics().log_bytes_removed_early, 0);

  server.get_file_system().set_disk_space(DiskSpace{100ULL << 30, 1500 << 20});
  wait_until([&] { return server.get_store().get_statistics().disk_usable_bytes < 1 << 30; });
  apply_retention(server);
  EXPECT_LE(account.get_statistics().log_bytes, 40'000);
  EXPECT_GT(server.get_store().get_statistics().log_bytes_removed_early, 160'000);
}

TEST_F(RetentionTest, TheTargetAppliesOnceHistoryHasReachedItsMinimumAge) {
  TestServer server(runtime_, [](StoreOptions& options) {
    options.log_target_bytes = 20'000;
    options.log_min_age = 100ms;
  });
  commit_rows(server.create_owner(), "key", 100, 1000);
  server.get_store().run_checkpoint().value();
  server.restart().value();
  wait_until([&] {
    apply_retention(server);
    return server.get_store().get_statistics().log_bytes <= 40'000;
  });
  EXPECT_EQ(server.get_store().get_statistics().log_bytes_removed_early, 0);
}

// Omits the records at one position, and hides the gap in the checksums if asked to.
class SkippingReader final : public changelog::Reader {
 public:
  SkippingReader(std::unique_ptr<changelog::Reader> input, LogPosition skipped, Checksum correction)
      : input_(std::move(input)), skipped_(skipped), correction_(correction) {}

  Result<std::optional<changelog::Record>> read_next() override {
    TDB_ASSIGN(std::optional<changelog::Record> record, input_->read_next());
    if (record && record->header.position < skipped_) {
      record->header.checksum += correction_;
    }
    return record && record->header.position == skipped_ ? read_next() : record;
  }

 private:
  const std::unique_ptr<changelog::Reader> input_;
  const LogPosition skipped_;
  const Checksum correction_;
};

TEST_F(RetentionTest, ALogWithoutItsStartIsCheckedAgainstTheData) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  for (const char* value : {"1", "2", "3", "4"}) {
    commit_row(account, "key", value).value();
  }
  commit_row(account, "other").value();
  const auto snapshot = account.create_snapshot().value();
  const auto replay = server.get_store().open_replay(account, snapshot->get_directory()).value();
  const auto check_without = [&](std::uint64_t position, bool corrects_checksums) {
    Checksum correction;
    if (corrects_checksums) {
      correction += changelog::hash_entry(kShop.id, "key", std::to_string(position));
      correction -= changelog::hash_entry(kShop.id, "key", std::to_string(position - 1));
    }
    SkippingReader reader(account.open_log(kShop.database, LogPosition{2}).value(),
                          LogPosition{position}, correction);
    const Result<void> result = replay->check_earlier_log(
        kShop.database, reader, [](const changelog::Record&) { return Result<void>(); });
    return result.ok() ? "match" : result.error().message;
  };
  EXPECT_EQ(check_without(0, false), "match");
  EXPECT_THAT(check_without(3, true), HasSubstr("a before image differs"));
  EXPECT_THAT(check_without(4, false), HasSubstr("checksum does not follow"));
  EXPECT_THAT(check_without(4, true), HasSubstr("last after image differs"));
  EXPECT_THAT(check_without(5, false), HasSubstr("the last record differs"));
}

}  // namespace
}  // namespace tenantdb::txn
