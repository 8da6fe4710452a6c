#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>

#include "base/system_runtime.h"
#include "changelog/log_readers.h"
#include "changelog/log_set.h"
#include "support/faulty_file_system.h"
#include "support/temporary_directory.h"

namespace tenantdb::changelog {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

std::string encode_record(RecordHeader header, const std::vector<DatabaseId>& databases,
                          const std::vector<Mutation>& mutations) {
  std::string record;
  begin_record(record, databases);
  for (const Mutation& mutation : mutations) {
    append_mutation(record, mutation);
  }
  seal_record(record, header, hash_record_body(record));
  return record;
}

TEST(ChecksumTest, IsIndependentOfOrderButNotOfPairing) {
  const auto sum = [](std::initializer_list<std::pair<const char*, const char*>> entries) {
    Checksum checksum;
    for (const auto& [key, value] : entries) {
      checksum += hash_entry(SpaceId{1}, key, value);
    }
    return checksum;
  };
  EXPECT_EQ(sum({{"a", "1"}, {"b", "2"}}), sum({{"b", "2"}, {"a", "1"}}));
  EXPECT_NE(sum({{"a", "1"}, {"b", "2"}}), sum({{"a", "2"}, {"b", "1"}}));
  EXPECT_NE(sum({{"ab", "c"}}), sum({{"a", "bc"}}));
  EXPECT_NE(hash_entry(SpaceId{1}, "a", "1"), hash_entry(SpaceId{2}, "a", "1"));
}

TEST(ChecksumTest, CarriesBetweenHalves) {
  Checksum checksum{~std::uint64_t{0}, 0};
  checksum += {1, 0};
  EXPECT_EQ(checksum.to_string(), "00000000000000010000000000000000");
  checksum -= {1, 0};
  EXPECT_EQ(checksum.to_string(), "0000000000000000ffffffffffffffff");
}

TEST(RecordTest, DecodesEveryKindOfMutation) {
  const std::vector<Mutation> expected = {
      {.kind = Mutation::Kind::kDropDatabase},
      {.kind = Mutation::Kind::kDropSpace, .space = SpaceId{300}},
      {.kind = Mutation::Kind::kRaiseCounter, .space = SpaceId{2}, .counter = ~std::uint64_t{0}},
      {.kind = Mutation::Kind::kAnnotation, .annotation = "DROP TABLE t"},
      {.space = SpaceId{2}, .key = "inserted", .after = ""},
      {.space = SpaceId{2}, .key = "updated", .before = "old", .after = "new"},
      {.space = SpaceId{2}, .key = "erased", .before = "old"}};
  const std::string bytes = encode_record({}, {DatabaseId{1}, DatabaseId{200}}, expected);
  std::string_view input = bytes;
  const Record record = parse_record(input).value();
  EXPECT_TRUE(input.empty());
  EXPECT_THAT(record.get_databases(), ElementsAre(DatabaseId{1}, DatabaseId{200}));
  std::vector<Mutation> decoded;
  record
      .visit_mutations([&](const Mutation& mutation) {
        decoded.push_back(mutation);
        return Result<void>();
      })
      .value();
  EXPECT_EQ(decoded, expected);
}

TEST(RecordTest, DetectsDamageToEveryByteAndEveryTruncation) {
  const std::string bytes = encode_record({}, {DatabaseId{1}}, {{.key = "key", .after = "value"}});
  for (std::size_t offset = 0; offset < bytes.size(); ++offset) {
    std::string damaged = bytes;
    damaged[offset] ^= 1;
    std::string_view input = damaged;
    EXPECT_TRUE(parse_record(input).has_error(ErrorCode::kCorruption)) << offset;
    input = std::string_view(bytes).substr(0, offset);
    EXPECT_TRUE(parse_record(input).has_error(ErrorCode::kCorruption)) << offset;
  }
}

class LogSetTest : public testing::Test {
 protected:
  LogSetTest() { reopen_logs().value(); }

  Result<void> reopen_logs() {
    TDB_ASSIGN(logs_, LogSet::open(runtime_, file_system_, directory_.get_path() + "/log",
                                   {.max_bytes = 4096, .max_age = 1h}, manifest_));
    logs_->publish(sequence_);
    return {};
  }

  std::string encode_commit(const std::vector<DatabaseId>& databases) {
    sequence_ = get_successor(sequence_);
    std::string records;
    for (std::uint32_t part = 0; part < databases.size(); ++part) {
      LogPosition& position = positions_[databases[part]];
      position = get_successor(position);
      records += encode_record({.flags = part + 1 == databases.size(),
                                .sequence = sequence_,
                                .part = part,
                                .database = databases[part],
                                .position = position,
                                .time = WallTime(std::chrono::seconds(to_number(sequence_)))},
                               databases, {{.key = "key", .after = std::string(100, 'v')}});
    }
    return records;
  }

  // Database 1 is in every commit, database 2 in every third.
  void append_commits(int count) {
    for (int index = 0; index < count; ++index) {
      logs_->append(to_number(sequence_) % 3 == 2 ? encode_commit({DatabaseId{1}, DatabaseId{2}})
                                                  : encode_commit({DatabaseId{1}}));
    }
    logs_->publish(sequence_);
  }

  Result<void> flush_logs() {
    const LogFlush flush = logs_->begin_flush();
    TDB_TRY(logs_->write_flush(flush));
    manifest_ = flush.manifest;
    return logs_->remove_unlisted_files(
        [this](const std::string& path) { return file_system_.remove_path(path); });
  }

  static Result<std::vector<std::uint64_t>> read_sequences(Reader& reader) {
    std::vector<std::uint64_t> sequences;
    while (true) {
      TDB_ASSIGN(const std::optional<Record> record, reader.read_next());
      if (!record.has_value()) {
        return sequences;
      }
      sequences.push_back(to_number(record->header.sequence));
    }
  }

  Result<std::vector<std::uint64_t>> read_database(std::uint32_t database, std::uint64_t first) {
    TDB_ASSIGN(auto reader, open_database_reader(logs_, DatabaseId{database}, LogPosition{first}));
    return read_sequences(*reader);
  }

  TemporaryDirectory directory_;
  SystemRuntime runtime_{1};
  FaultyFileSystem file_system_;
  std::shared_ptr<LogSet> logs_;
  std::string manifest_;
  Sequence sequence_{};
  std::map<DatabaseId, LogPosition> positions_;
};

TEST_F(LogSetTest, ASegmentCountsAsOneInodeThroughoutItsFlush) {
  InodeCounters inodes{.available = 100};
  logs_->report_files_to(inodes);
  append_commits(3);
  EXPECT_EQ(inodes.pending, 2);

  file_system_.fail_syncs(".log");  // Ends the flush after it has created the files.
  ASSERT_FALSE(flush_logs().ok());
  EXPECT_EQ(inodes.pending, 0);
  EXPECT_EQ(inodes.available, 98);

  file_system_.fail_syncs("");
  flush_logs().value();
  EXPECT_EQ(inodes.pending, 0);
  EXPECT_EQ(inodes.available, 98);
  logs_.reset();
}

TEST_F(LogSetTest, SeeksToEveryPositionInFilesAndInMemory) {
  append_commits(100);
  flush_logs().value();
  reopen_logs().value();
  append_commits(50);
  flush_logs().value();
  append_commits(50);
  for (std::uint64_t first = 1; first <= 200; ++first) {
    const auto sequences = read_database(1, first).value();
    ASSERT_EQ(sequences.size(), 201 - first);
    ASSERT_EQ(sequences.front(), first);
  }
  EXPECT_THAT(read_database(2, 65).value(), ElementsAre(195, 198));
  EXPECT_THAT(read_database(3, 1).value(), ElementsAre());
}

TEST_F(LogSetTest, MergesBySequenceAndFollowsNewCommits) {
  append_commits(100);
  flush_logs().value();
  const auto reader = open_merged_reader(logs_, Sequence{97});
  EXPECT_THAT(read_sequences(*reader).value(), ElementsAre(98, 99, 99, 100));
  append_commits(2);
  EXPECT_THAT(read_sequences(*reader).value(), ElementsAre(101, 102, 102));
}

TEST_F(LogSetTest, HidesUnpublishedRecords) {
  append_commits(1);
  const auto reader = open_database_reader(logs_, DatabaseId{1}, LogPosition{1}).value();
  logs_->append(encode_commit({DatabaseId{1}}));
  EXPECT_THAT(read_sequences(*reader).value(), ElementsAre(1));
  EXPECT_THAT(read_sequences(*open_merged_reader(logs_, Sequence{0})).value(), ElementsAre(1));
  logs_->publish(sequence_);
  EXPECT_THAT(read_sequences(*reader).value(), ElementsAre(2));
}

TEST_F(LogSetTest, RewritesRecordsAfterAFailedSync) {
  append_commits(30);
  flush_logs().value();
  append_commits(30);
  file_system_.fail_syncs(".log");
  EXPECT_FALSE(flush_logs().ok());
  file_system_.fail_syncs("");
  flush_logs().value();
  reopen_logs().value();
  EXPECT_EQ(read_database(1, 1)->size(), 60);
}

TEST_F(LogSetTest, OverwritesWhatFollowsTheManifest) {
  append_commits(2);
  flush_logs().value();
  const std::string commit = encode_commit({DatabaseId{1}});
  logs_->append(commit);
  logs_->write_flush(logs_->begin_flush()).value();
  invert_byte(directory_.get_path() + "/log/1-1.log", 2 * commit.size() + 50);

  reopen_logs().value();
  logs_->append(commit);
  logs_->append(commit);
  flush_logs().value();
  EXPECT_THAT(read_database(1, 1).value(), ElementsAre(1, 2, 3));
}

TEST_F(LogSetTest, NamesTheFileAndOffsetOfDamage) {
  append_commits(30);
  flush_logs().value();
  const std::string path = directory_.get_path() + "/log/1-1.log";
  invert_byte(path, 150);
  const auto sequences = read_database(1, 1);
  ASSERT_TRUE(sequences.has_error(ErrorCode::kCorruption));
  EXPECT_THAT(sequences.error().message, HasSubstr("1-1.log offset=0"));
  EXPECT_EQ(read_database(2, 1)->size(), 10);

  std::filesystem::resize_file(path, 100);
  reopen_logs().value();
  EXPECT_THAT(read_database(1, 1).error().message, HasSubstr("missing or truncated"));
}

TEST_F(LogSetTest, RetentionRespectsPinsAndNamesTheOldestPosition) {
  append_commits(200);
  flush_logs().value();
  EXPECT_EQ(
      logs_->apply_retention({.max_database_bytes = 0, .pinned_after = Sequence{0}}).byte_count, 0);
  EXPECT_GT(
      logs_->apply_retention({.max_database_bytes = 0, .pinned_after = Sequence{100}}).byte_count,
      0);
  flush_logs().value();
  reopen_logs().value();

  EXPECT_EQ(read_sequences(*open_merged_reader(logs_, Sequence{100}))->front(), 101);
  EXPECT_TRUE(open_merged_reader(logs_, Sequence{0})->read_next().has_error(ErrorCode::kNotFound));
  const std::uint64_t oldest = to_number(logs_->get_extent(DatabaseId{1}).oldest_position);
  EXPECT_THAT(read_database(1, 1).error().message,
              HasSubstr("oldest_position=" + std::to_string(oldest)));
  EXPECT_EQ(read_database(1, oldest)->front(), oldest);
  EXPECT_EQ(file_system_.list_directory(directory_.get_path() + "/log")->size(),
            logs_->list_files().size());
}

TEST_F(LogSetTest, RetentionAppliesAgeAndTotalLimits) {
  append_commits(200);
  flush_logs().value();
  logs_->apply_retention({.oldest_time = WallTime(100s), .pinned_after = sequence_});
  EXPECT_GE(logs_->get_totals().oldest_time, WallTime(100s));
  EXPECT_LT(logs_->get_removed_sequence(), Sequence{100});
  logs_->apply_retention({.max_total_bytes = 0, .pinned_after = sequence_});
  flush_logs().value();
  EXPECT_EQ(logs_->get_totals().byte_count, 0);

  append_commits(1);
  EXPECT_THAT(read_database(1, 201).value(), ElementsAre(201));
}

}  // namespace
}  // namespace tenantdb::changelog
