#include "server/history/snapshot_archive.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "support/temporary_directory.h"

namespace tenantdb::server {
namespace {

class SnapshotArchiveTest : public testing::Test {
 protected:
  std::string write_archive(const std::string& file_name) {
    replace_file(file_system_, directory_.get_path() + "/file", "contents and more").value();
    std::string archive;
    const SnapshotManifest manifest{.account_name = "a", .files = {{file_name, 8}}};
    write_snapshot_archive(runtime_, file_system_, manifest, directory_.get_path(), [&](auto part) {
      archive += part;
      return Result<void>();
    }).value();
    return archive;
  }

  // The archive arrives in parts of three bytes.
  Result<void> extract_archive(std::string_view archive) {
    SnapshotArchiveReader reader([&]() -> Result<std::string> {
      std::string part(archive.substr(0, 3));
      archive.remove_prefix(part.size());
      return part;
    });
    TDB_TRY(reader.read_manifest());
    return reader.extract_files(runtime_, [this](const std::string& /*name*/) {
      return file_system_.open_file(output_path_, {OpenMode::kTruncate});
    });
  }

  SystemRuntime runtime_{1};
  FileSystem& file_system_ = get_posix_file_system();
  const TemporaryDirectory directory_;
  const std::string output_path_ = directory_.get_path() + "/output";
};

TEST_F(SnapshotArchiveTest, HoldsTheListedPrefixOfEachFile) {
  extract_archive(write_archive("file")).value();
  EXPECT_EQ(read_file(file_system_, output_path_).value(), "contents");
}

TEST_F(SnapshotArchiveTest, DetectsEveryTruncationAndEveryChangedByte) {
  const std::string archive = write_archive("file");
  for (std::size_t index = 0; index < archive.size(); ++index) {
    std::string changed = archive;
    changed[index] ^= 1;
    EXPECT_TRUE(extract_archive(changed).has_error(ErrorCode::kCorruption)) << index;
    EXPECT_TRUE(extract_archive(archive.substr(0, index)).has_error(ErrorCode::kCorruption));
  }
}

TEST_F(SnapshotArchiveTest, RefusesAFileOutsideTheDirectory) {
  file_system_.create_directory(directory_.get_path() + "/child").value();
  EXPECT_TRUE(extract_archive(write_archive("child/../file")).has_error(ErrorCode::kCorruption));
}

}  // namespace
}  // namespace tenantdb::server
