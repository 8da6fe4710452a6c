#include "base/file_system.h"

#include <gtest/gtest.h>

#include "base/io_scheduler.h"
#include "base/system_runtime.h"
#include "support/temporary_directory.h"

namespace tenantdb {
namespace {

TEST(FileSystemTest, RemovalLeavesOtherLinksAndDescriptorsIntact) {
  constexpr std::size_t kFileBytes = std::size_t{4} << 20;
  SystemRuntime runtime(1);
  IoScheduler scheduler(runtime, 1ms);
  const auto scheduled = make_scheduled_file_system(get_posix_file_system(), scheduler);
  FileSystem& file_system = *scheduled;
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() + "/file";
  const std::string link_path = directory.get_path() + "/link";
  replace_file(file_system, path, std::string(kFileBytes, 'x')).value();
  file_system.link_file(path, link_path).value();

  file_system.remove_path(path).value();
  const auto reader = file_system.open_file(link_path, {}).value();
  EXPECT_EQ(reader->get_size().value(), kFileBytes);
  file_system.remove_path(link_path).value();
  EXPECT_EQ(reader->get_size().value(), kFileBytes);

  replace_file(file_system, path, std::string(kFileBytes, 'x')).value();
  file_system.remove_path(path).value();
  EXPECT_TRUE(file_system.list_directory(directory.get_path())->empty());
  EXPECT_TRUE(file_system.remove_path(path).has_error(ErrorCode::kNotFound));
}

}  // namespace
}  // namespace tenantdb
