#pragma once

#include <cstddef>
#include <cstdint>

namespace tenantdb {

// The part of each stack beyond its limit. It is for the work between two checks: library calls,
// the storage engine, throwing an exception, and destructors and other recursions that cannot fail
// and whose depth the height of one tree bounds.
#ifdef TENANTDB_SANITIZED  // Instrumented frames are several times as large.
inline constexpr std::size_t kStackReserveBytes = std::size_t{2} << 20;
#else
inline constexpr std::size_t kStackReserveBytes = std::size_t{512} << 10;
#endif

// The lowest frame address at which the running fiber, or else the thread, may recurse further.
std::uintptr_t get_stack_limit();

// Sets the calling thread's limit and returns the previous one. Fiber calls it at each switch.
std::uintptr_t exchange_stack_limit(std::uintptr_t limit);

}  // namespace tenantdb
