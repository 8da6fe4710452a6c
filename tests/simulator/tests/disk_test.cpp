#include "simulator/environment/disk.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <set>

namespace tenantdb::simulator {
namespace {

class DiskTest : public testing::Test {
 protected:
  void run(TaskFunction function) { scheduler_.run(std::move(function), 1h); }

  std::unique_ptr<File> create_file(const std::string& path) {
    return file_system_->open_file(path, {.mode = OpenMode::kTruncate}).value();
  }

  // The contents that `path` may have after a power loss; "(missing)" if it may be gone.
  std::set<std::string> sample_outcomes(const std::string& path) {
    std::set<std::string> outcomes;
    for (int count = 0; count < 300; ++count) {
      const Result<std::string> contents = read_file(*make_file_system(*disk_.take_image()), path);
      outcomes.insert(contents.ok() ? *contents : "(missing)");
    }
    return outcomes;
  }

  Scheduler scheduler_{1};
  Disk disk_{scheduler_, {.capacity_bytes = 1 << 20}};
  std::unique_ptr<FileSystem> file_system_ = make_file_system(disk_);
};

TEST_F(DiskTest, FileNeedsItsOwnSyncAndItsDirectorys) {
  run([&] {
    const auto file = create_file("/file");
    file->write_at(0, "data").value();
    EXPECT_THAT(sample_outcomes("/file"), testing::ElementsAre("", "(missing)", "data"));
    file->sync().value();
    EXPECT_THAT(sample_outcomes("/file"), testing::ElementsAre("(missing)", "data"));
    file_system_->sync_directory("/").value();
    EXPECT_THAT(sample_outcomes("/file"), testing::ElementsAre("data"));
  });
}

TEST_F(DiskTest, LaterSectorCanSurviveWithoutAnEarlierOne) {
  run([&] {
    create_file("/file")->write_at(0, std::string(1024, 'x')).value();
    EXPECT_THAT(sample_outcomes("/file"),
                testing::Contains(std::string(512, '\0') + std::string(512, 'x')));
  });
}

TEST_F(DiskTest, RetriedSyncDoesNotMakeDataDurable) {
  run([&] {
    std::set<std::string> outcomes;
    for (int count = 0; count < 20; ++count) {
      const auto file = create_file("/file");
      file->write_at(0, "data").value();
      disk_.set_error_probability(1);
      EXPECT_FALSE(file->sync().ok());
      disk_.set_error_probability(0);
      file->sync().value();
      file_system_->sync_directory("/").value();
      EXPECT_EQ(read_file(*file_system_, "/file").value(), "data");
      outcomes.merge(sample_outcomes("/file"));
    }
    EXPECT_THAT(outcomes, testing::Contains(""));
  });
}

TEST_F(DiskTest, SpaceReturnsWhenTheLastLinkAndDescriptorAreGone) {
  run([&] {
    auto file = create_file("/file");
    file->allocate(1 << 20).value();
    file_system_->remove_path("/file").value();
    EXPECT_TRUE(create_file("/other")->write_at(0, "x").has_error(ErrorCode::kNoSpace));
    file.reset();
    EXPECT_TRUE(create_file("/other")->write_at(0, "x").ok());
  });
}

}  // namespace
}  // namespace tenantdb::simulator
