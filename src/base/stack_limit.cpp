#include "base/stack_limit.h"

#include <pthread.h>

#include <algorithm>
#include <cstring>
#include <utility>

#include "base/check.h"

namespace tenantdb {
namespace {

thread_local constinit std::uintptr_t stack_limit = 0;  // 0 until a thread needs its own.

[[gnu::noinline]] std::uintptr_t read_thread_stack_limit() {
  pthread_attr_t attributes;
  const int error_number = pthread_getattr_np(pthread_self(), &attributes);
  TDB_CHECK(error_number == 0, "cannot read the thread's stack bounds: {}",
            std::strerror(error_number));
  void* bottom = nullptr;
  std::size_t byte_count = 0;
  pthread_attr_getstack(&attributes, &bottom, &byte_count);
  pthread_attr_destroy(&attributes);
  return reinterpret_cast<std::uintptr_t>(bottom) + std::min(kStackReserveBytes, byte_count / 2);
}

}  // namespace

std::uintptr_t get_stack_limit() {
  if (stack_limit == 0) [[unlikely]] {
    stack_limit = read_thread_stack_limit();
  }
  return stack_limit;
}

std::uintptr_t exchange_stack_limit(std::uintptr_t limit) {
  return std::exchange(stack_limit, limit);
}

}  // namespace tenantdb
