#pragma once

#include <array>
#include <cstddef>
#include <map>

namespace tenantdb {

// Returns jemalloc's free pages to the kernel once they have stayed unused. It replaces jemalloc's
// own decay, which also returns the pages that the next memtables would reuse: each madvise(2)
// interrupts every event loop, and each page then faults again (journal/tail-latency.md).
// It does nothing with another allocator.
class HeapTrimmer {
 public:
  // An arena's free pages in the last calls of trim_heap().
  using Samples = std::array<std::size_t, 5>;

  // Whether most of the free pages have been free in all samples.
  static bool has_unused_pages(const Samples& samples);

  // Returns the calling thread's cached allocations, which keep their pages in use.
  static void flush_thread_cache();

  // Returns all free pages at once.
  static void release_free_pages();
  // The same for the calling thread's arena.
  static void release_own_free_pages();

  // Call it every few seconds. May compute for tens of milliseconds. Returns true each time
  // that the memory in use has fallen by half. With `is_idle`, it keeps fewer free pages.
  bool trim_heap(bool is_idle);

 private:
  std::map<unsigned, Samples> samples_;  // By arena index.
  std::size_t call_count_ = 0;
  std::size_t peak_active_bytes_ = 0;
};

}  // namespace tenantdb
