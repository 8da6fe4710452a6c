#include "base/resources/allocation_sampler.h"

#include <malloc.h>
#include <sys/mman.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <mutex>
#include <new>
#include <utility>

#include "base/resources/account_usage.h"
#include "base/sync.h"

// jemalloc's sized free. Null with another allocator.
extern "C" [[gnu::weak]] void sdallocx(void* memory, std::size_t size, int flags);

namespace tenantdb {
namespace {

// Sampled allocations have this alignment, so that most calls of operator delete need no lookup.
constexpr std::size_t kSampleAlignment = 4096;
constexpr std::size_t kMinReleasedBytes = 4 * kSampleBytes;
// Smaller allocations are released too while the sessions hold kBusyProcessBytes.
constexpr std::size_t kMinBusyReleasedBytes = kSampleBytes / 2;
constexpr std::int64_t kBusyProcessBytes = std::int64_t{64} << 20;
constexpr int kBucketBits = 15;
constexpr std::uint64_t kHashMultiplier = 0x9e3779b97f4a7c15;

struct Sample {
  void* memory;
  std::int64_t charged_bytes;
  std::shared_ptr<MemoryCharge> charge;
  std::atomic<Sample*> next;
};

struct Bucket {
  SpinLock lock;  // Guards all writes, and all reads beyond `head`.
  std::atomic<Sample*> head = nullptr;
};

constinit std::array<Bucket, std::size_t{1} << kBucketBits> buckets;

thread_local constinit ChargeTarget charge_target = nullptr;
thread_local constinit std::int64_t bytes_until_sample = kSampleBytes / 2;
thread_local constinit std::uint64_t random_state = 0;

Bucket& get_bucket(const void* memory) {
  const std::uint64_t page_number = reinterpret_cast<std::uintptr_t>(memory) / kSampleAlignment;
  return buckets[page_number * kHashMultiplier >> (64 - kBucketBits)];
}

// The intervals vary, so that a periodic workload does not always have the same allocation sampled.
std::int64_t start_next_interval() {
  std::int64_t represented_bytes = 0;
  for (; bytes_until_sample < 0; represented_bytes += kSampleBytes) {
    random_state = random_state * kHashMultiplier + 1;
    bytes_until_sample +=
        static_cast<std::int64_t>(kSampleBytes / 2 + (random_state >> 40) % kSampleBytes);
  }
  return represented_bytes;
}

[[gnu::noinline]] void* allocate_sampled(std::size_t size) {
  const std::int64_t charged_bytes =
      size >= kSampleBytes ? static_cast<std::int64_t>(size) : start_next_interval();
  void* const sample_memory = std::malloc(sizeof(Sample));
  void* memory = nullptr;
  if (sample_memory == nullptr || posix_memalign(&memory, kSampleAlignment, size) != 0) {
    std::free(sample_memory);
    return nullptr;
  }
  auto* sample = new (sample_memory) Sample{memory, charged_bytes, *charge_target};
  sample->charge->add_bytes(charged_bytes);
  Bucket& bucket = get_bucket(memory);
  const std::lock_guard guard(bucket.lock);
  sample->next = bucket.head.load();
  bucket.head = sample;
  return memory;
}

Sample* remove_sample(const void* memory) {
  Bucket& bucket = get_bucket(memory);
  if (bucket.head.load(std::memory_order_relaxed) == nullptr) {
    return nullptr;
  }
  const std::lock_guard guard(bucket.lock);
  for (std::atomic<Sample*>* link = &bucket.head; Sample* sample = *link; link = &sample->next) {
    if (sample->memory == memory) {
      *link = sample->next.load();
      return sample;
    }
  }
  return nullptr;
}

[[gnu::noinline]] void free_aligned(void* memory) {
  if (Sample* sample = remove_sample(memory)) {
    release_pages_if_scarce(memory, malloc_usable_size(memory));
    sample->charge->add_bytes(-sample->charged_bytes);
    sample->~Sample();
    std::free(sample);
  }
  std::free(memory);
}

[[gnu::always_inline]] inline void* allocate_or_null(std::size_t size) {
  if (charge_target != nullptr &&
      (size >= kSampleBytes || (bytes_until_sample -= static_cast<std::int64_t>(size)) < 0))
      [[unlikely]] {
    return allocate_sampled(size);
  }
  return std::malloc(size);
}

[[gnu::always_inline]] inline void* allocate_or_throw(std::size_t size) {
  void* const memory = allocate_or_null(size);
  if (memory == nullptr) [[unlikely]] {
    throw std::bad_alloc();
  }
  return memory;
}

// A `size` of 0 means that it is unknown.
[[gnu::always_inline]] inline void free_memory(void* memory, std::size_t size = 0) {
  if (reinterpret_cast<std::uintptr_t>(memory) % kSampleAlignment == 0) [[unlikely]] {
    free_aligned(memory);
  } else if (size != 0 && sdallocx != nullptr) {
    sdallocx(memory, size, 0);
  } else {
    std::free(memory);
  }
}

}  // namespace

void release_pages_if_scarce(void* memory, std::size_t size) {
  if (size >= kMinBusyReleasedBytes && MemoryCharge::should_release_pages() &&
      (size >= kMinReleasedBytes || MemoryCharge::get_process_bytes() > kBusyProcessBytes))
      [[unlikely]] {
    const std::size_t page_bytes = getpagesize();
    std::align(page_bytes, page_bytes, memory, size);
    madvise(memory, size / page_bytes * page_bytes, MADV_DONTNEED);
  }
}

ChargeTarget exchange_charge_target(ChargeTarget target) {
  return std::exchange(charge_target, target);
}

}  // namespace tenantdb

// The variants for over-aligned types are not replaced: no client's input enlarges such an object.
void* operator new(std::size_t size) {
  return tenantdb::allocate_or_throw(size);
}
void* operator new[](std::size_t size) {
  return tenantdb::allocate_or_throw(size);
}
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return tenantdb::allocate_or_null(size);
}
void* operator new[](std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return tenantdb::allocate_or_null(size);
}
void operator delete(void* memory) noexcept {
  tenantdb::free_memory(memory);
}
void operator delete[](void* memory) noexcept {
  tenantdb::free_memory(memory);
}
void operator delete(void* memory, std::size_t size) noexcept {
  tenantdb::free_memory(memory, size);
}
void operator delete[](void* memory, std::size_t size) noexcept {
  tenantdb::free_memory(memory, size);
}
