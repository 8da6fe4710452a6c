#include "base/heap_trimmer.h"

#include <fmt/format.h>

#include <algorithm>
#include <cstdint>
#include <string>

#include "base/thread_setup.h"

// Null under sanitizers, which replace the allocator.
extern "C" [[gnu::weak]] int mallctl(const char* name, void* old_value, std::size_t* old_size,
                                     void* new_value, std::size_t new_size);

namespace tenantdb {
namespace {

// MALLCTL_ARENAS_ALL.
constexpr unsigned kAllArenas = 4096;
// Free pages beyond this, and beyond the pages in use, are returned at once.
constexpr std::size_t kMinReserveBytes = std::size_t{32} << 20;
// The same for an idle process.
constexpr std::size_t kIdleReserveBytes = std::size_t{4} << 20;

// Zero for an arena that does not exist.
template <typename T = std::size_t>
T read_statistic(const std::string& name) {
  T value{};
  std::size_t size = sizeof value;
  mallctl(name.c_str(), &value, &size, nullptr, 0);
  return value;
}

std::size_t get_free_bytes(unsigned arena_index) {
  return read_statistic(fmt::format("stats.arenas.{}.pdirty", arena_index)) *
         read_statistic("arenas.page");
}

void purge_arena(unsigned arena_index) {
  mallctl(fmt::format("arena.{}.purge", arena_index).c_str(), nullptr, nullptr, nullptr, 0);
}

}  // namespace

bool HeapTrimmer::has_unused_pages(const Samples& samples) {
  const auto [minimum, maximum] = std::ranges::minmax(samples);
  return minimum > maximum / 2;
}

void HeapTrimmer::flush_thread_cache() {
  if (mallctl != nullptr) {
    mallctl("thread.tcache.flush", nullptr, nullptr, nullptr, 0);
  }
}

void HeapTrimmer::release_free_pages() {
  if (mallctl != nullptr) {
    purge_arena(kAllArenas);
  }
}

void HeapTrimmer::release_own_free_pages() {
  if (mallctl != nullptr) {
    flush_thread_cache();
    purge_arena(read_statistic<unsigned>("thread.arena"));
  }
}

bool HeapTrimmer::trim_heap(bool is_idle) {
  if (mallctl == nullptr) {
    return false;
  }
  std::uint64_t epoch = 0;
  mallctl("epoch", nullptr, nullptr, &epoch, sizeof epoch);  // Refreshes the statistics.
  const std::size_t active_bytes = read_statistic("stats.active");
  const std::size_t reserve_bytes =
      is_idle ? kIdleReserveBytes : std::max(kMinReserveBytes, active_bytes);
  std::size_t total_free_bytes = get_free_bytes(kAllArenas);
  const auto arena_count = read_statistic<unsigned>("arenas.narenas");
  ++call_count_;
  for (unsigned index = 0; index < arena_count; ++index) {
    const std::size_t free_bytes = get_free_bytes(index);
    if (free_bytes == 0) {
      samples_.erase(index);
      continue;
    }
    Samples& samples = samples_[index];
    samples[call_count_ % samples.size()] = free_bytes;
    if (total_free_bytes > reserve_bytes || has_unused_pages(samples)) {
      purge_arena(index);
      total_free_bytes -= free_bytes;
      samples_.erase(index);
      yield_thread_if_due();
    }
  }
  const bool has_halved = active_bytes < peak_active_bytes_ / 2;
  peak_active_bytes_ = has_halved ? active_bytes : std::max(peak_active_bytes_, active_bytes);
  return has_halved;
}

}  // namespace tenantdb
