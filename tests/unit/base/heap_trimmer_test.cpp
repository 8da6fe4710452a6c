#include "base/heap_trimmer.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <fstream>
#include <string>
#include <vector>

extern "C" {
const char* malloc_conf = "dirty_decay_ms:-1";
}

namespace tenantdb {
namespace {

std::size_t get_resident_mebibytes() {
  std::size_t virtual_pages = 0;
  std::size_t resident_pages = 0;
  std::ifstream("/proc/self/statm") >> virtual_pages >> resident_pages;
  return resident_pages * getpagesize() >> 20;
}

TEST(HeapTrimmerTest, KeepsPagesThatAreBeingReused) {
  EXPECT_FALSE(HeapTrimmer::has_unused_pages({0, 0, 0, 0, 100}));
  EXPECT_FALSE(HeapTrimmer::has_unused_pages({100, 80, 60, 40, 100}));
  EXPECT_TRUE(HeapTrimmer::has_unused_pages({100, 90, 95, 80, 100}));
}

TEST(HeapTrimmerTest, ReturnsPagesThatStayUnused) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  const std::size_t initial_mebibytes = get_resident_mebibytes();
  { const std::vector<std::string> blocks(100, std::string(1 << 20, 'x')); }
  HeapTrimmer trimmer;
  for (std::size_t index = 0; index < HeapTrimmer::Samples().size(); ++index) {
    EXPECT_GT(get_resident_mebibytes(), initial_mebibytes + 50);
    trimmer.trim_heap();
  }
  EXPECT_LT(get_resident_mebibytes(), initial_mebibytes + 50);
}

}  // namespace
}  // namespace tenantdb
