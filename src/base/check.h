#pragma once

#include <fmt/core.h>

#include <string_view>

namespace tenantdb {

[[noreturn]] void abort_on_failed_check(const char* file, int line, const char* condition,
                                        std::string_view message);

}  // namespace tenantdb

// Aborts when an invariant is violated, in release builds too. The remaining arguments are a
// format string and the operands to print.
#define TDB_CHECK(condition, ...)                                       \
  do {                                                                  \
    if (!(condition)) [[unlikely]] {                                    \
      ::tenantdb::abort_on_failed_check(__FILE__, __LINE__, #condition, \
                                        ::fmt::format(__VA_ARGS__));    \
    }                                                                   \
  } while (false)
