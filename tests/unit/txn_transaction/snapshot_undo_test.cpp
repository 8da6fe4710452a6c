// Snapshots that a new owner must reconstruct from the history.

#include <random>

#include "unit/txn_transaction/fixture.h"

namespace tenantdb::txn {
namespace {

class SnapshotUndoTest : public TransactionTest {
 protected:
  SnapshotUndoTest() {
    limits_.resume_timeout = 1h;
    manager_ = create_manager();
  }

  std::unique_ptr<Transaction> open_snapshot() {
    auto reader = begin();
    reader->acquire_snapshot().value();
    reader->end_statement().value();
    return reader;
  }

  // Opens a snapshot in which "a" is "old", and removes that version from the engine's memory.
  std::unique_ptr<Transaction> open_outdated_snapshot() {
    commit_rows({{"a", "old"}});
    auto reader = open_snapshot();
    commit_rows({{"a", "new"}});
    flush_engine();
    return reader;
  }

  void flush_engine() { engine_->flush(engine_->get_published_sequence(), "").value(); }
};

TEST_F(SnapshotUndoTest, SnapshotsShareOnePassOverTheHistory) {
  std::mt19937 random(1);
  Contents contents;
  std::vector<std::pair<std::unique_ptr<Transaction>, Contents>> readers;
  std::size_t write_count = 0;
  for (int round = 0; round < 60; ++round) {
    for (std::size_t count = round % 3 == 0 ? 1 + random() % 2 : 0; count > 0; --count) {
      readers.emplace_back(open_snapshot(), contents);
    }
    const auto writer = begin();
    for (int index = 0; index < 50; ++index, ++write_count) {
      const std::string key = std::to_string(random() % 200);
      if (random() % 4 == 0) {
        contents.erase(key);
        write(*writer, key, std::nullopt).value();
      } else {
        write(*writer, key, contents[key] = fmt::format("{:300}", write_count)).value();
      }
    }
    writer->commit().value();
  }
  flush_engine();
  send_all_ahead();
  move_account();
  commit_rows({{"1", "after the move"}});
  for (auto& [reader, expected] : readers) {
    reader = resume(std::move(reader));
    ASSERT_TRUE(scan(*reader) == expected);
    for (int index = 0; index < 200; ++index) {
      const std::string key = std::to_string(index);
      ASSERT_EQ(read(*reader, key), expected.contains(key) ? Value(expected[key]) : std::nullopt);
    }
  }
  EXPECT_GT(pipeline_->visited_change_count, 0);
  EXPECT_LE(pipeline_->visited_change_count, write_count);
}

TEST_F(SnapshotUndoTest, DestinationPostponesTheFenceWhileItReconstructs) {
  auto reader = open_outdated_snapshot();
  pipeline_->has_history.reset();
  send_all_ahead();
  const auto send_probe = [&] {
    return destination_->import_ahead(manager_->export_ahead(/*is_first=*/false).bytes);
  };
  EXPECT_TRUE(send_probe().has_error(ErrorCode::kUnavailable));
  pipeline_->has_history.set();
  while (send_probe().has_error(ErrorCode::kUnavailable)) {
    runtime_.sleep_for(1ms);
  }
  EXPECT_EQ(pipeline_->visited_change_count, 1);
  move_account();
  EXPECT_EQ(read(*resume(std::move(reader)), "a"), "old");
  EXPECT_EQ(pipeline_->visited_change_count, 1);
}

TEST_F(SnapshotUndoTest, KillAndDeadlineEndTheWaitAndKeepTheSnapshot) {
  auto reader = open_outdated_snapshot();
  move_account();
  reader = resume(std::move(reader));
  pipeline_->has_history.reset();
  const std::atomic<bool> is_cancelled = true;
  std::string buffer;
  for (const StatementOptions options : {StatementOptions{.cancelled = &is_cancelled},
                                         StatementOptions{.deadline = runtime_.now() + 30ms}}) {
    reader->begin_statement(options).value();
    EXPECT_TRUE(reader->get(kTable, "a", buffer).has_error(ErrorCode::kCancelled));
    reader->rollback_statement().value();
  }
  pipeline_->has_history.set();
  reader->begin_statement({}).value();
  EXPECT_EQ(read(*reader, "a"), "old");
  EXPECT_EQ(pipeline_->visited_change_count, 1);
}

}  // namespace
}  // namespace tenantdb::txn
