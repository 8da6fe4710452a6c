#include "engine/engine.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <random>

#include "base/system_runtime.h"
#include "base/task_group.h"
#include "engine/prepared_files.h"
#include "engine/shared_resources.h"
#include "support/temporary_directory.h"

namespace tenantdb::engine {
namespace {

using Contents = std::map<std::string, std::string>;
using Entries = std::vector<std::pair<std::string, std::string>>;

Entries scan_range(const Snapshot& snapshot, KeyRange range, Direction direction, ScanKind kind) {
  Entries entries;
  const auto cursor = snapshot.open_cursor(range, direction, kind);
  while (cursor->next().value()) {
    entries.emplace_back(cursor->key(), cursor->value());
  }
  if (direction == Direction::kReverse) {
    std::ranges::reverse(entries);
  }
  return entries;
}

Contents read_contents(const Snapshot& snapshot) {
  const Entries entries = scan_range(snapshot, {}, Direction::kForward, ScanKind::kBulk);
  return {entries.begin(), entries.end()};
}

std::optional<std::string> read_value(const Snapshot& snapshot, std::string_view key,
                                      std::size_t table_prefix_size = 0) {
  std::string buffer;
  const auto value = snapshot.get(key, buffer, table_prefix_size)->value;
  return value ? std::optional<std::string>(*value) : std::nullopt;
}

class EngineTest : public testing::Test {
 protected:
  EngineTest() { reopen_engine(); }

  void reopen_engine() {
    engine_.reset();
    engine_ = Engine::open(environment_, root_ + "/data").value();
  }

  Sequence stage_write(std::string_view key, std::optional<std::string_view> value) {
    const Sequence sequence = get_successor(engine_->get_staged_sequence());
    engine_->stage(sequence, [&](Writer& writer) { writer.write(key, value); });
    return sequence;
  }

  void flush_through(Sequence sequence) { engine_->flush(sequence, "").value(); }
  void flush_published() { flush_through(engine_->get_published_sequence()); }

  // Each row has 1,000 incompressible bytes.
  void flush_rows(const std::string& prefix, int row_count) {
    std::mt19937 random(to_number(engine_->get_staged_sequence()));
    std::string value(1000, '\0');
    for (int index = 0; index < row_count; ++index) {
      std::ranges::generate(value, std::ref(random));
      engine_->publish(stage_write(prefix + std::to_string(index), value));
    }
    flush_published();
  }

  void wait_for_compactions() {
    while (engine_->is_compacting()) {
      runtime_.sleep_for(1ms);
    }
  }

  std::unique_ptr<PreparedFiles> prepare_files(absl::FunctionRef<void(Writer&)> fill) {
    auto files = std::make_unique<PreparedFiles>(environment_, root_, 1);
    fill(*files);
    files->finish_files().value();
    return files;
  }

  void publish_files(const PreparedFiles& files) {
    engine_->stage_files(get_successor(engine_->get_staged_sequence()), files);
    engine_->publish(engine_->get_staged_sequence());
  }

  void ingest_files(absl::FunctionRef<void(Writer&)> fill) {
    const auto files = prepare_files(fill);
    publish_files(*files);
    flush_published();
  }

  TemporaryDirectory directory_;
  const std::string root_ = directory_.get_path();
  SystemRuntime runtime_{2};
  // Caches this small make reads alternate between the cached and the blocking path.
  Environment environment_{runtime_,
                           get_posix_file_system(),
                           {.block_cache_bytes = 64 << 10,
                            .row_cache_bytes = 16 << 10,
                            .range_cache_bytes = 64 << 10,
                            .sst_file_bytes = 32 << 10}};
  std::unique_ptr<Engine> engine_;
};

TEST_F(EngineTest, StagedCommitIsVisibleOnlyToLatestReadsUntilPublished) {
  const Sequence sequence = stage_write("key", "value");
  EXPECT_EQ(read_value(engine_->get_snapshot(), "key"), std::nullopt);
  std::string buffer;
  EXPECT_EQ(engine_->get_latest().get("key", buffer)->sequence, sequence);
  engine_->publish(sequence);
  EXPECT_EQ(read_value(engine_->get_snapshot(), "key"), "value");
}

TEST_F(EngineTest, ReopensAtExactlyTheFlushedCommit) {
  stage_write("a", "1");
  engine_->publish(stage_write("b", "2"));
  ASSERT_TRUE(engine_->flush(Sequence{1}, "first").ok());
  ASSERT_TRUE(engine_->flush(Sequence{1}, "second").ok());
  reopen_engine();
  EXPECT_EQ(engine_->get_published_sequence(), Sequence{1});
  EXPECT_EQ(engine_->get_metadata(), "second");
  EXPECT_EQ(read_contents(engine_->get_snapshot()), (Contents{{"a", "1"}}));
}

TEST_F(EngineTest, OpeningAndReadingCreatesNoFiles) {
  engine_->publish(stage_write("a", "1"));
  EXPECT_TRUE(std::filesystem::is_empty(root_));
  flush_published();
  engine_.reset();
  const auto names = get_posix_file_system().list_directory(root_ + "/data").value();
  reopen_engine();
  EXPECT_EQ(read_value(engine_->get_snapshot(), "a"), "1");
  EXPECT_EQ(get_posix_file_system().list_directory(root_ + "/data").value(), names);
}

TEST_F(EngineTest, SnapshotFilesOpenAsAnEngine) {
  engine_->publish(stage_write("a", "1"));
  flush_published();
  engine_->publish(stage_write("a", "2"));
  EXPECT_EQ(engine_->create_snapshot_files(root_ + "/copy")->sequence, Sequence{1});
  flush_published();
  const auto copy = Engine::open(environment_, root_ + "/copy").value();
  EXPECT_EQ(read_contents(copy->get_snapshot()), (Contents{{"a", "1"}}));
  EXPECT_TRUE(copy->verify_files().ok());
}

TEST_F(EngineTest, ReportsABacklogUntilItsCompactionHasRun) {
  SharedResources& resources = environment_.get_resources();
  for (std::size_t count = 0; count < resources.options.max_concurrent_compactions; ++count) {
    ASSERT_TRUE(resources.compaction_limiter.acquire(/*cancelled=*/false));
  }
  // Enough files that reads leave the event loop.
  for (int flush_count = 0; flush_count < 40; ++flush_count) {
    engine_->publish(stage_write("key", "value"));
    flush_published();
  }
  const std::size_t initial_count = engine_->get_backlog_file_count();
  for (std::size_t flush_count = 1; flush_count <= 8; ++flush_count) {
    flush_rows("a", 10);
  }
  EXPECT_EQ(engine_->get_backlog_file_count(), initial_count + 8);
  EXPECT_EQ(read_value(engine_->get_snapshot(), "key", 1), "value");
  resources.compaction_limiter.release();
  wait_for_compactions();
  EXPECT_LT(engine_->get_backlog_file_count(), 4);
}

TEST_F(EngineTest, MergesSmallFlushesWithoutRewritingTheOtherFiles) {
  flush_rows("a", 100);
  const std::vector<SnapshotFile> files = engine_->create_snapshot_files(root_ + "/first")->files;
  for (int flush_count = 0; flush_count < 20; ++flush_count) {
    engine_->publish(stage_write("z", std::to_string(flush_count)));
    flush_published();
    wait_for_compactions();
  }
  for (const SnapshotFile& file : files) {
    EXPECT_TRUE(file.size < 10'000 || std::filesystem::exists(root_ + "/data/" + file.name))
        << file.name;
  }
  EXPECT_LT(engine_->create_snapshot_files(root_ + "/second")->files.size(), files.size() + 4);
  reopen_engine();
  EXPECT_EQ(read_value(engine_->get_snapshot(), "z"), "19");
}

TEST_F(EngineTest, KeepsAnIngestedFileUntilLevel0IsFull) {
  const std::string directory = root_ + "/data";
  const auto list_sst_names = [&] {
    std::vector<std::string> names = get_posix_file_system().list_directory(directory).value();
    std::erase_if(names, std::not_fn(is_sst_file_name));
    return names;
  };
  flush_rows("a", 10);
  const std::vector<std::string> first_names = list_sst_names();
  for (int level0_file_count = 1; level0_file_count < 4; ++level0_file_count) {
    flush_rows("a", 10);
    wait_for_compactions();
    EXPECT_THAT(list_sst_names(), testing::IsSupersetOf(first_names));
  }
  flush_rows("a", 10);
  wait_for_compactions();
  EXPECT_EQ(list_sst_names().size(), 1);
}

TEST_F(EngineTest, Level0StaysShortThroughAChainOfCopies) {
  CompactionLimiter& limiter = environment_.get_resources().compaction_limiter;
  flush_rows("a", 100);
  for (int copy_count = 0; copy_count < 20; ++copy_count) {
    for (int count = 0; count < 2; ++count) {
      ASSERT_TRUE(limiter.acquire(/*cancelled=*/false));  // The source gets no time to compact.
    }
    engine_->publish(stage_write("z", std::to_string(copy_count)));
    flush_published();
    const std::string directory = root_ + "/copy" + std::to_string(copy_count);
    ASSERT_LE(engine_->create_snapshot_files(directory)->files.size(), 12);
    engine_ = Engine::open(environment_, directory).value();
    limiter.release();
    limiter.release();
    engine_->resume_compaction().value();
    wait_for_compactions();
    EXPECT_EQ(read_value(engine_->get_snapshot(), "z"), std::to_string(copy_count));
  }
}

TEST_F(EngineTest, ReclaimsErasedKeysOnceNoSnapshotReadsThem) {
  flush_rows("a", 10);
  for (const bool erases_range : {true, false}) {
    flush_rows("b", 1000);
    wait_for_compactions();
    std::optional<Snapshot> snapshot = engine_->get_snapshot();
    const Sequence sequence = get_successor(engine_->get_staged_sequence());
    engine_->stage(sequence, [&](Writer& writer) {
      if (erases_range) {
        writer.erase_range({"b", "c"});
      }
      for (int index = 0; index < 1000 && !erases_range; ++index) {
        writer.write("b" + std::to_string(index), std::nullopt);
      }
    });
    engine_->publish(sequence);
    flush_published();
    engine_->reclaim_space(10'000);
    wait_for_compactions();
    EXPECT_GT(engine_->get_disk_bytes(), 1'000'000);
    EXPECT_EQ(read_contents(*snapshot).size(), 1010);

    snapshot.reset();
    wait_for_compactions();
    EXPECT_LT(engine_->get_disk_bytes(), 100'000) << "erases_range=" << erases_range;
    EXPECT_EQ(read_contents(engine_->get_snapshot()).size(), 10);
  }
}

TEST_F(EngineTest, CompactionKeepsTheFirstFlushWhileItsSnapshotIsHeld) {
  engine_->publish(stage_write("a", "1"));
  flush_published();
  const Snapshot snapshot = engine_->get_snapshot();
  while (environment_.get_statistics().compaction_count == 0) {
    flush_published();
  }
  EXPECT_EQ(read_contents(engine_->get_snapshot()), (Contents{{"a", "1"}}));
}

TEST_F(EngineTest, FlushKeepsOnlyTheCachedPagesThatItDoesNotChange) {
  const auto scan_table = [&](KeyRange range) {
    return scan_range(engine_->get_snapshot(), range, Direction::kForward, ScanKind::kInteractive);
  };
  stage_write("a1", "old");
  engine_->publish(stage_write("b1", "old"));
  flush_published();
  scan_table({"a", "b"});
  const std::uint64_t first_page_bytes = environment_.get_statistics().range_cache_bytes;
  ASSERT_GT(first_page_bytes, 0);
  scan_table({"b", "c"});
  engine_->publish(stage_write("b2", "new"));
  flush_published();
  EXPECT_EQ(environment_.get_statistics().range_cache_bytes, first_page_bytes);
  EXPECT_EQ(scan_table({"a", "c"}), (Entries{{"a1", "old"}, {"b1", "old"}, {"b2", "new"}}));
}

TEST_F(EngineTest, RepeatedScanOfMediumValuesStaysOnTheEventLoop) {
  // The fixture's range cache is smaller than the value.
  Environment environment(runtime_, get_posix_file_system(), {});
  engine_ = Engine::open(environment, root_ + "/default_caches").value();
  const Entries entries{{"a1", "small"}, {"a2", std::string(400'000, 'x')}, {"a3", "small"}};
  for (const auto& [key, value] : entries) {
    engine_->publish(stage_write(key, value));
  }
  flush_published();
  const auto scan_table = [&] {
    return scan_range(engine_->get_snapshot(), {"a", "b"}, Direction::kForward,
                      ScanKind::kInteractive);
  };
  EXPECT_TRUE(scan_table() == entries);
  const std::uint64_t disk_read_count = environment.get_statistics().disk_read_count;
  EXPECT_TRUE(scan_table() == entries);
  EXPECT_EQ(environment.get_statistics().disk_read_count, disk_read_count);
  engine_.reset();
}

TEST_F(EngineTest, EndOfTableStaysCachedAcrossAFlushOfAppendedKeys) {
  constexpr std::size_t kTablePrefixSize = 1;
  engine_->publish(stage_write("a1", "first"));
  flush_published();
  ASSERT_EQ(read_value(engine_->get_snapshot(), "a2", kTablePrefixSize), std::nullopt);
  stage_write("a2", "second");
  engine_->publish(stage_write("a3", "third"));
  flush_published();
  EXPECT_GT(environment_.get_statistics().range_cache_bytes, 0);
  EXPECT_EQ(read_value(engine_->get_snapshot(), "a2", kTablePrefixSize), "second");
  EXPECT_EQ(read_value(engine_->get_snapshot(), "a3", kTablePrefixSize), "third");
  EXPECT_EQ(read_value(engine_->get_snapshot(), "a4", kTablePrefixSize), std::nullopt);
}

TEST_F(EngineTest, PreparedFilesHaveNoEffectUntilTheyAreStaged) {
  const auto write_rows = [](Writer& writer) {
    for (int index = 0; index < 20'000; ++index) {
      writer.write(fmt::format("{:08}", index), std::string(100, 'x'));
    }
  };
  prepare_files(write_rows).reset();
  EXPECT_THAT(read_contents(engine_->get_latest()), testing::IsEmpty());
  EXPECT_TRUE(std::filesystem::is_empty(root_));
  ingest_files(write_rows);
  EXPECT_EQ(read_contents(engine_->get_snapshot()).size(), 20'000);
  EXPECT_NEAR(engine_->get_snapshot().estimate_fraction({"0", "00005000"}, {"0", "1"}), 0.25, 0.05);
}

TEST_F(EngineTest, OnlyReadsOfItsKeysWaitForAPendingIngestion) {
  for (const char* key : {"a1", "b1", "b2", "d1"}) {
    engine_->publish(stage_write(key, "flushed"));
  }
  flush_published();
  EXPECT_EQ(read_value(engine_->get_snapshot(), "b1", 1), "flushed");  // Now it is cached.
  engine_->publish(stage_write("b3", "earlier"));
  const Snapshot before = engine_->get_snapshot();
  const auto files = prepare_files([](Writer& writer) {
    writer.write("b1", "large");
    writer.write("b2", std::nullopt);
    writer.write("b3", "large");
    writer.erase_range({"d", "e"});
  });
  publish_files(*files);
  const Snapshot at_commit = engine_->get_snapshot();
  engine_->publish(stage_write("b3", "later"));
  const Snapshot after = engine_->get_snapshot();

  EXPECT_EQ(read_value(after, "a1"), "flushed");
  EXPECT_EQ(read_value(after, "d1"), std::nullopt);
  EXPECT_EQ(scan_range(after, {"a", "b1"}, Direction::kForward, ScanKind::kInteractive).size(), 1);
  EXPECT_EQ(read_value(*after.rewind(before.get_sequence()), "b3"), "earlier");
  EXPECT_TRUE(at_commit.may_differ_from(before, {"b", "c"}));

  engine_->fail_pending_reads({ErrorCode::kNoSpace, "injected"});
  std::string buffer;
  EXPECT_TRUE(after.get("b1", buffer).has_error(ErrorCode::kNoSpace));
  flush_through(at_commit.get_sequence());
  Contents expected{{"a1", "flushed"}, {"b1", "large"}, {"b3", "large"}};
  EXPECT_EQ(read_contents(at_commit), expected);
  expected["b3"] = "later";
  for (const Snapshot& snapshot : {after, engine_->get_snapshot()}) {
    EXPECT_EQ(read_contents(snapshot), expected);
    EXPECT_EQ(read_value(snapshot, "b1", 1), "large");
  }
  EXPECT_EQ(read_value(before, "b1", 1), "flushed");
}

// Damage shows which reads touch the value's block.
TEST_F(EngineTest, ReadsOfOtherKeysAvoidTheBlockOfALargeValue) {
  std::mt19937_64 random(1);
  std::string large_value(2 << 20, '\0');
  std::ranges::generate(large_value, std::ref(random));
  engine_->publish(stage_write("a1", "small"));
  ingest_files([&](Writer& writer) {
    writer.write("b1", "small");
    writer.write("b2", large_value);
  });
  const SnapshotFiles snapshot = engine_->create_snapshot_files(root_ + "/copy").value();
  for (const SnapshotFile& sst : snapshot.files) {
    if (sst.size > large_value.size()) {
      const auto file =
          get_posix_file_system().open_file(root_ + "/data/" + sst.name, {OpenMode::kWrite});
      (*file)->write_at(sst.size / 2, "damage").value();
    }
  }
  reopen_engine();
  const Snapshot reopened = engine_->get_snapshot();
  EXPECT_EQ(read_value(reopened, "b1"), "small");
  EXPECT_THAT(scan_range(reopened, {"c", "d"}, Direction::kReverse, ScanKind::kInteractive),
              testing::IsEmpty());
  EXPECT_TRUE(reopened.open_cursor({"b2", "c"}, Direction::kForward, ScanKind::kInteractive)
                  ->next()
                  .has_error(ErrorCode::kCorruption));
}

TEST_F(EngineTest, VerificationSurvivesTheFirstFlushAndItsCompaction) {
  flush_rows("a", 10);
  reopen_engine();
  bool is_first_file = true;
  const Result<void> result = engine_->verify_files([&](std::string_view name) {
    if (std::exchange(is_first_file, false)) {
      while (std::filesystem::exists(fmt::format("{}/data/{}", root_, name))) {
        flush_rows("a", 10);
        wait_for_compactions();
      }
    }
    return false;
  });
  EXPECT_TRUE(result.ok()) << result.error().message;
}

TEST_F(EngineTest, DamagedFileIsNamed) {
  for (int index = 0; index < 1000; ++index) {
    engine_->publish(stage_write(std::to_string(index), std::to_string(index * 7919)));
  }
  flush_published();
  const SnapshotFile sst = engine_->create_snapshot_files(root_ + "/copy")->files.front();
  const auto file =
      get_posix_file_system().open_file(root_ + "/data/" + sst.name, {.mode = OpenMode::kWrite});
  (*file)->write_at(100, "damage").value();
  const Result<void> status = engine_->verify_files();
  ASSERT_TRUE(status.has_error(ErrorCode::kCorruption));
  EXPECT_THAT(status.error().message, testing::HasSubstr(sst.name));
}

TEST_F(EngineTest, DamageInCachedIndexAndFilterBlocksIsFound) {
  engine_->publish(stage_write("key", "value"));
  flush_published();
  EXPECT_EQ(read_value(engine_->get_snapshot(), "key"), "value");
  const SnapshotFile sst = engine_->create_snapshot_files(root_ + "/copy")->files.front();
  // The data, filter and index blocks precede the properties, which fill most of the file.
  for (std::uint64_t offset = 0; offset < sst.size / 2; ++offset) {
    invert_byte(root_ + "/data/" + sst.name, offset);
    EXPECT_TRUE(engine_->verify_files().has_error(ErrorCode::kCorruption)) << offset;
    invert_byte(root_ + "/data/" + sst.name, offset);
  }
  EXPECT_TRUE(engine_->verify_files().ok());
}

TEST_F(EngineTest, NoDamagedSstByteChangesAnAnswerOrEndsTheProcess) {
  stage_write("erased", "old");
  engine_->publish(stage_write("key", "old"));
  flush_published();
  engine_->stage(Sequence{3}, [](Writer& writer) { writer.erase_range({"e", "f"}); });
  engine_->publish(stage_write("key", "new"));
  flush_published();
  engine_.reset();
  const auto read_rows = [&]() -> Result<Entries> {
    TDB_ASSIGN(const auto engine, Engine::open(environment_, root_ + "/data"));
    Entries entries;
    const auto cursor = engine->get_snapshot().open_cursor({});
    while (true) {
      TDB_ASSIGN(const bool has_key, cursor->next());
      if (!has_key) {
        return entries;
      }
      entries.emplace_back(cursor->key(), cursor->value());
    }
  };
  for (const auto& file : std::filesystem::directory_iterator(root_ + "/data")) {
    if (file.path().extension() != ".sst") {
      continue;
    }
    for (std::uint64_t offset = 0; offset < file.file_size(); ++offset) {
      invert_byte(file.path(), offset);
      if (const Result<Entries> entries = read_rows(); entries.ok()) {
        EXPECT_EQ(*entries, (Entries{{"key", "new"}})) << file.path() << " offset=" << offset;
      }
      invert_byte(file.path(), offset);
    }
  }
}

TEST_F(EngineTest, PointReadsOfUncachedBlocksReturnTheValueOrReportDamage) {
  constexpr int kRowCount = 3000;
  const auto make_value = [](int index) {
    // Some blocks are too large to be read on an event loop.
    return std::string(index % 1000 == 999 ? 20 << 20 : 100, 'x') + std::to_string(index);
  };
  for (int index = 0; index < kRowCount; ++index) {
    engine_->publish(stage_write(fmt::format("{:08}", index), make_value(index)));
  }
  flush_published();
  const std::vector<SnapshotFile> files = engine_->create_snapshot_files(root_ + "/copy")->files;
  const auto copy = Engine::open(environment_, root_ + "/copy").value();
  invert_byte(root_ + "/copy/" + files.front().name, 100);
  int damaged_count = 0;
  std::string buffer;
  for (int index = kRowCount - 1; index >= 0; --index) {
    const auto lookup = copy->get_snapshot().get(fmt::format("{:08}", index), buffer);
    if (lookup.has_error(ErrorCode::kCorruption)) {
      ++damaged_count;
    } else {
      ASSERT_TRUE(lookup.ok() && lookup->value == make_value(index)) << index;
    }
  }
  EXPECT_GT(damaged_count, 0);
  EXPECT_LT(damaged_count, kRowCount / 10);
}

TEST_F(EngineTest, BulkScanNeverSkipsADamagedBlock) {
  // A compaction would replace the files that the test damages.
  SharedResources& resources = environment_.get_resources();
  for (std::size_t count = 0; count < resources.options.max_concurrent_compactions; ++count) {
    ASSERT_TRUE(resources.compaction_limiter.acquire(/*cancelled=*/false));
  }
  std::mt19937_64 random(1);
  const auto write_rows = [&](Writer& writer) {
    for (int index = 0; index < 6000; ++index) {
      writer.write(fmt::format("{:08}", index), fmt::format("{:x}", random()));
    }
  };
  ingest_files(write_rows);
  const std::vector<SnapshotFile> files = engine_->create_snapshot_files(root_ + "/copy")->files;
  const auto count_keys = [&](Direction direction) -> Result<std::size_t> {
    reopen_engine();
    const auto cursor = engine_->get_snapshot().open_cursor({}, direction, ScanKind::kBulk);
    for (std::size_t key_count = 0;; ++key_count) {
      TDB_ASSIGN(const bool has_key, cursor->next());
      if (!has_key) {
        return key_count;
      }
    }
  };
  // The first file holds the stored sequence, without which the engine does not open.
  const auto expect_damage_is_reported = [&] {
    for (const SnapshotFile& file : std::span(files).subspan(1, 2)) {
      for (std::uint64_t offset = 100; offset < file.size / 4 * 3; offset += 4000) {
        invert_byte(root_ + "/data/" + file.name, offset);
        for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
          const Result<std::size_t> key_count = count_keys(direction);
          EXPECT_TRUE(key_count.has_error(ErrorCode::kCorruption))
              << file.name << " offset=" << offset << " key_count=" << *key_count;
        }
        invert_byte(root_ + "/data/" + file.name, offset);
      }
    }
  };
  expect_damage_is_reported();

  const Sequence sequence{2};
  engine_->stage(sequence, [](Writer& writer) {
    for (int index = 0; index < 6000; index += 2) {
      writer.erase_range({fmt::format("{:08}", index), fmt::format("{:08}", index + 1)});
    }
  });
  engine_->publish(sequence);
  flush_published();
  expect_damage_is_reported();
  EXPECT_EQ(count_keys(Direction::kForward).value(), 3000);
}

TEST_F(EngineTest, ConcurrentReadersSeeWholeCommitsDuringFlushes) {
  constexpr int kKeyCount = 50;
  std::atomic<bool> is_done = false;
  TaskGroup tasks(runtime_);
  tasks.spawn_thread("flusher", [&] {
    while (!is_done) {
      flush_published();
    }
  });
  for (const Direction direction : {Direction::kForward, Direction::kReverse}) {
    tasks.spawn("reader", [&, direction] {
      while (!is_done) {
        const Snapshot snapshot = engine_->get_snapshot();
        const std::uint64_t sequence = to_number(snapshot.get_sequence());
        const Entries entries = scan_range(snapshot, {"k", "l"}, direction, ScanKind::kInteractive);
        ASSERT_EQ(entries.size(), std::min<std::uint64_t>(sequence, kKeyCount));
        for (const auto& [key, value] : entries) {
          ASSERT_GT(std::stoull(value) + kKeyCount, sequence);
          ASSERT_EQ(read_value(snapshot, key, direction == Direction::kForward ? 0 : 1), value);
        }
        get_current_task().yield();
      }
    });
  }
  for (int sequence = 1; environment_.get_statistics().flush_count < 40; ++sequence) {
    engine_->publish(
        stage_write(fmt::format("k{}", sequence % kKeyCount), std::to_string(sequence)));
    runtime_.sleep_for(10us);
  }
  is_done = true;
}

// Applies random operations to the engine and to a std::map, and compares all retained snapshots.
class EngineModelTest : public EngineTest, public testing::WithParamInterface<int> {
 protected:
  struct View {
    Snapshot snapshot;
    Contents expected;
  };

  int draw(int limit) { return static_cast<int>(random_() % limit); }
  std::string draw_key() { return fmt::format("{:03}/{}", first_prefix_ + draw(3), draw(400)); }

  void stage_commit() {
    engine_->stage(get_successor(engine_->get_staged_sequence()), [&](Writer& writer) {
      if (draw(100) == 0) {
        const std::string prefix = fmt::format("{:03}/", first_prefix_++);
        writer.erase_range({prefix, get_prefix_end(prefix)});
        std::erase_if(latest_, [&](const auto& entry) { return entry.first.starts_with(prefix); });
      }
      for (int count = draw(30); count > 0; --count) {
        const std::string key = draw_key();
        if (draw(4) == 0) {
          writer.write(key, std::nullopt);
          latest_.erase(key);
        } else {
          latest_[key] = std::to_string(random_()) + std::string(draw(200), 'v');
          writer.write(key, latest_[key]);
        }
      }
    });
  }

  void check_view(const View& view) {
    for (int count = 0; count < 20; ++count) {
      const std::string key = draw_key();
      const auto entry = view.expected.find(key);
      ASSERT_EQ(read_value(view.snapshot, key, count % 2 == 0 ? 0 : key.find('/') + 1),
                entry == view.expected.end() ? std::nullopt : std::optional(entry->second));
    }
    const std::string lower = draw_key();
    const std::string upper = std::max(lower, draw_key());
    const int direction = draw(2);
    const int kind = draw(2);
    const Entries expected(view.expected.lower_bound(lower), view.expected.lower_bound(upper));
    const Entries actual =
        scan_range(view.snapshot, {lower, upper}, static_cast<Direction>(direction),
                   static_cast<ScanKind>(kind));
    ASSERT_TRUE(actual == expected)
        << fmt::format("lower={} upper={} direction={} kind={} expected_count={} actual_count={}",
                       lower, upper, direction, kind, expected.size(), actual.size());
  }

  void run_operation() {
    const int choice = draw(100);
    if (choice < 50) {
      stage_commit();
    } else if (choice < 80) {
      engine_->publish(engine_->get_staged_sequence());
      published_ = latest_;
    } else if (choice < 83) {
      engine_->discard_staged();
      latest_ = published_;
    } else if (choice < 91) {
      flush_published();
    } else if (choice < 93) {
      flush_published();
      reopen_engine();
      latest_ = published_;
      ASSERT_EQ(read_contents(engine_->get_snapshot()), published_);
    } else {
      views_.resize(3, {engine_->get_snapshot(), published_});
      views_[draw(3)] = {engine_->get_snapshot(), published_};
    }
  }

  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  int first_prefix_ = 0;
  Contents latest_;
  Contents published_;
  std::vector<View> views_;
};

TEST_P(EngineModelTest, MatchesOrderedMap) {
  for (int step = 0; step < 1200 && !HasFailure(); ++step) {
    run_operation();
    check_view({engine_->get_latest(), latest_});
    for (const View& view : views_) {
      check_view(view);
    }
  }
  EXPECT_GT(environment_.get_statistics().compaction_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EngineModelTest, testing::Range(0, 3));

}  // namespace
}  // namespace tenantdb::engine
