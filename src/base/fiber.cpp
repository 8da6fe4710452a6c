#include "base/fiber.h"

#include <cxxabi.h>
#include <sys/mman.h>

#include <algorithm>
#include <atomic>
#include <boost/context/detail/fcontext.hpp>
#include <cerrno>
#include <cstring>
#include <utility>
#include <vector>

#include "base/check.h"
#include "base/prefetch.h"
#include "base/resources/process_memory.h"
#include "base/stack_limit.h"
#include "base/suspension_check.h"
#include "base/sync.h"

// Sanitizers must be told of stack switches. These symbols are null unless one is linked.
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack, const void* bottom,
                                                  std::size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack, const void** previous_bottom,
                                                   std::size_t* previous_size);
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* address, std::size_t size);
[[gnu::weak]] void* __tsan_get_current_fiber();
[[gnu::weak]] void* __tsan_create_fiber(unsigned flags);
[[gnu::weak]] void __tsan_destroy_fiber(void* fiber);
[[gnu::weak]] void __tsan_switch_to_fiber(void* fiber, unsigned flags);
}

namespace tenantdb {
namespace {

namespace fcontext = boost::context::detail;

constexpr std::size_t kTotalStackBytes = kFiberStackBytes + kStackReserveBytes;
// For libraries, the heap, threads, and the fibers that admitted work starts.
constexpr std::size_t kReservedMappingCount = 12'000;

constinit std::atomic<std::size_t> live_fiber_count = 0;

// Reuses stacks, because mapping one costs two system calls, page faults and a TLB shootdown.
class StackPool {
 public:
  // Returns the lowest usable address.
  char* allocate_stack() {
    if (const std::lock_guard guard(lock_); !stacks_.empty()) {
      char* stack = stacks_.back();
      stacks_.pop_back();
      unused_count_ = std::min(unused_count_, stacks_.size());
      return stack;
    }
    void* mapping = mmap(nullptr, kGuardBytes + kTotalStackBytes, PROT_READ | PROT_WRITE,
                         MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
    TDB_CHECK(mapping != MAP_FAILED && mprotect(mapping, kGuardBytes, PROT_NONE) == 0,
              "cannot map a fiber stack (see vm.max_map_count): {}", std::strerror(errno));
    return static_cast<char*>(mapping) + kGuardBytes;
  }

  void release_stack(char* stack) {
    if (__asan_unpoison_memory_region != nullptr) {
      __asan_unpoison_memory_region(stack, kTotalStackBytes);
    }
    const std::lock_guard guard(lock_);
    stacks_.push_back(stack);
  }

  void unmap_unused_stacks() {
    std::unique_lock lock(lock_);
    const std::vector<char*> unused(stacks_.begin(), stacks_.begin() + unused_count_);
    stacks_.erase(stacks_.begin(), stacks_.begin() + unused_count_);
    unused_count_ = stacks_.size();
    lock.unlock();
    for (char* stack : unused) {
      munmap(stack - kGuardBytes, kGuardBytes + kTotalStackBytes);
    }
  }

 private:
  static constexpr std::size_t kGuardBytes = 64 << 10;

  SpinLock lock_;
  std::vector<char*> stacks_;
  std::size_t unused_count_ = 0;  // The first stacks, which no fiber took since the last unmapping.
};

StackPool& get_stack_pool() {
  static auto& pool = *new StackPool;
  return pool;
}

// The Itanium ABI's per-thread exception state. Each fiber needs its own, so that it may suspend
// inside a catch block or while unwinding.
struct ExceptionState {
  void* caught_exceptions = nullptr;
  unsigned uncaught_count = 0;
};

// One end of a switch: the fiber, or the scheduler that resumes it.
struct Endpoint {
  fcontext::fcontext_t registers = nullptr;
  const void* stack_bottom = nullptr;
  std::size_t stack_bytes = 0;
  void* address_sanitizer_state = nullptr;
  void* thread_sanitizer_state = nullptr;
};

void finish_switch(Endpoint& arrived, Endpoint& departed, fcontext::fcontext_t registers) {
  departed.registers = registers;
  if (__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(arrived.address_sanitizer_state, &departed.stack_bottom,
                                    &departed.stack_bytes);
  }
}

void switch_stack(Endpoint& source, Endpoint& target, void* argument, bool is_final) {
  if (__sanitizer_start_switch_fiber != nullptr) {
    __sanitizer_start_switch_fiber(is_final ? nullptr : &source.address_sanitizer_state,
                                   target.stack_bottom, target.stack_bytes);
  }
  const fcontext::fcontext_t registers = target.registers;
  if (__tsan_switch_to_fiber != nullptr) {
    source.thread_sanitizer_state = __tsan_get_current_fiber();
    __tsan_switch_to_fiber(target.thread_sanitizer_state, 0);
  }
  finish_switch(source, target, fcontext::jump_fcontext(registers, argument).fctx);
}

}  // namespace

struct Fiber::Context {
  TaskFunction function;
  char* stack = get_stack_pool().allocate_stack();
  Endpoint fiber;
  Endpoint scheduler;
  ExceptionState exceptions;
  bool has_returned = false;

  static void run_function(fcontext::transfer_t transfer) noexcept {
    auto& context = *static_cast<Context*>(transfer.data);
    finish_switch(context.fiber, context.scheduler, transfer.fctx);
    context.function();
    context.function = nullptr;
    context.has_returned = true;
    switch_stack(context.fiber, context.scheduler, nullptr, /*is_final=*/true);
  }
};

Fiber::Fiber(TaskFunction function) : context_(new Context{std::move(function)}) {
  ++live_fiber_count;
  Endpoint& fiber = context_->fiber;
  fiber.stack_bottom = context_->stack;
  fiber.stack_bytes = kTotalStackBytes;
  fiber.registers = fcontext::make_fcontext(context_->stack + kTotalStackBytes, kTotalStackBytes,
                                            Context::run_function);
  if (__tsan_create_fiber != nullptr) {
    fiber.thread_sanitizer_state = __tsan_create_fiber(0);
  }
}

Fiber::~Fiber() {
  --live_fiber_count;
  if (__tsan_destroy_fiber != nullptr) {
    __tsan_destroy_fiber(context_->fiber.thread_sanitizer_state);
  }
  get_stack_pool().release_stack(context_->stack);
}

void Fiber::unmap_unused_stacks() {
  get_stack_pool().unmap_unused_stacks();
}

double Fiber::get_capacity_usage() {
  static const std::size_t mapping_count = read_max_mapping_count();
  const std::size_t capacity =
      (mapping_count - std::min(mapping_count / 3, kReservedMappingCount)) / 2;
  return static_cast<double>(live_fiber_count) / static_cast<double>(capacity);
}

bool Fiber::resume() {
  auto& thread_exceptions = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_exceptions, context_->exceptions);
  const std::uintptr_t thread_stack_limit =
      exchange_stack_limit(reinterpret_cast<std::uintptr_t>(context_->stack) + kStackReserveBytes);
  switch_stack(context_->scheduler, context_->fiber, context_.get(), /*is_final=*/false);
  exchange_stack_limit(thread_stack_limit);
  std::swap(thread_exceptions, context_->exceptions);
  return !context_->has_returned;
}

void Fiber::prefetch_stack() const {
  constexpr std::size_t kCallerBytes = 1536;
  constexpr std::size_t kCalleeBytes = 2560;
  prefetch_range(context_.get(), sizeof(Context));
  if (suspended_frame_ != nullptr) {
    prefetch_range(suspended_frame_ - kCalleeBytes, kCalleeBytes + kCallerBytes);
  }
}

void Fiber::suspend() {
  check_suspension();
  suspended_frame_ = static_cast<const char*>(__builtin_frame_address(0));
  switch_stack(context_->fiber, context_->scheduler, nullptr, /*is_final=*/false);
}

}  // namespace tenantdb
