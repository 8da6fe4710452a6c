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

// Frees `mebibyte_count` MiB, and expects call number `call_count` of trim_heap() to return them.
void expect_trimmed_after(std::size_t mebibyte_count, std::size_t call_count, bool is_idle) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "sanitizers replace the allocator";
#endif
  HeapTrimmer::release_free_pages();
  const std::size_t threshold_mebibytes = get_resident_mebibytes() + mebibyte_count / 2;
  { const std::vector<std::string> blocks(mebibyte_count, std::string(1 << 20, 'x')); }
  HeapTrimmer trimmer;
  for (std::size_t index = 0; index < call_count; ++index) {
    EXPECT_GT(get_resident_mebibytes(), threshold_mebibytes);
    trimmer.trim_heap(is_idle);
  }
  EXPECT_LT(get_resident_mebibytes(), threshold_mebibytes);
}

TEST(HeapTrimmerTest, ReturnsPagesThatStayUnused) {
  expect_trimmed_after(24, HeapTrimmer::Samples().size(), /*is_idle=*/false);
}

TEST(HeapTrimmerTest, ReturnsPagesBeyondTheReserveAtOnce) {
  expect_trimmed_after(100, 1, /*is_idle=*/false);
}

TEST(HeapTrimmerTest, IdleProcessKeepsASmallerReserve) {
  expect_trimmed_after(24, 1, /*is_idle=*/true);
}

}  // namespace
}  // namespace tenantdb
