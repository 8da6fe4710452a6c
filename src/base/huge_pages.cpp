#include "base/huge_pages.h"

#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdint>
#include <fstream>
#include <sstream>
#include <string>

#include "base/thread_setup.h"

namespace tenantdb {
namespace {

constexpr int kCollapseAdvice = 25;  // MADV_COLLAPSE, which the C library does not define yet.
constexpr std::size_t kPageBytes = 4096;
constexpr std::size_t kHugePageBytes = std::size_t{2} << 20;
// Each call first waits for work on every CPU, so it covers several huge pages.
constexpr std::size_t kMaxCallBytes = 32 * kHugePageBytes;
// Only a sanitizer's shadow memory is larger.
constexpr std::size_t kMaxMappingBytes = std::size_t{256} << 30;

bool are_huge_pages_allowed() {
  std::string modes;
  std::getline(std::ifstream("/sys/kernel/mm/transparent_hugepage/enabled"), modes);
  return !modes.empty() && modes.find("[never]") == std::string::npos &&
         getpagesize() == kPageBytes;
}

// The allocator would never return a page that only the conversion has made resident.
bool is_resident(char* huge_page) {
  std::array<unsigned char, kHugePageBytes / kPageBytes> pages{};
  return mincore(huge_page, kHugePageBytes, pages.data()) == 0 && std::ranges::count(pages, 0) == 0;
}

// The range may have been unmapped meanwhile; the advice then fails, or applies to other memory.
void collapse_range(char* start, const char* end, absl::FunctionRef<bool()> should_stop) {
  start += -reinterpret_cast<std::uintptr_t>(start) % kHugePageBytes;
  while (start + kHugePageBytes <= end && !should_stop()) {
    std::size_t byte_count = 0;
    while (byte_count < kMaxCallBytes && start + byte_count + kHugePageBytes <= end &&
           is_resident(start + byte_count)) {
      byte_count += kHugePageBytes;
    }
    if (byte_count > 0) {
      madvise(start, byte_count, kCollapseAdvice);
    }
    start += std::max(byte_count, kHugePageBytes);
    yield_thread_if_due();
  }
}

}  // namespace

void collapse_huge_pages(absl::FunctionRef<bool()> should_stop) {
  if (!are_huge_pages_allowed()) {
    return;
  }
  std::ifstream mappings("/proc/self/maps");
  for (std::string line; std::getline(mappings, line);) {
    void* start = nullptr;
    void* end = nullptr;
    char separator = 0;
    if (line.find(" rw-p 00000000 00:00 0 ") != std::string::npos &&
        std::istringstream(line) >> start >> separator >> end &&
        static_cast<char*>(end) < static_cast<char*>(start) + kMaxMappingBytes) {
      collapse_range(static_cast<char*>(start), static_cast<char*>(end), should_stop);
    }
  }
}

}  // namespace tenantdb
