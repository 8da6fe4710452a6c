#include "txn/store/scratch_space.h"

#include <gtest/gtest.h>

#include "support/temporary_directory.h"

namespace tenantdb::txn {
namespace {

TEST(ScratchSpaceTest, ASnapshotCountsAsReleasedUntilItsFilesAreGone) {
  const TemporaryDirectory directory;
  FileSystem& file_system = get_posix_file_system();
  ScratchSpace scratch(file_system, directory.get_path(), 1);
  const std::string path = scratch.generate_path();
  file_system.create_directory(path).value();
  ScratchSpace::Path snapshot = scratch.adopt_path(path, 1000);
  scratch.remove_queued();
  EXPECT_EQ(scratch.get_released_snapshot_bytes(), 0);

  snapshot.reset();
  EXPECT_EQ(scratch.get_released_snapshot_bytes(), 1000);
  EXPECT_TRUE(file_system.get_status(path).ok());

  scratch.remove_queued();
  EXPECT_EQ(scratch.get_released_snapshot_bytes(), 0);
  EXPECT_TRUE(file_system.get_status(path).has_error(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace tenantdb::txn
