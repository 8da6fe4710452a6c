#pragma once

#include <cerrno>
#include <system_error>

// Returns the result of a system call, or throws its error.
inline int check_result(int result, const char* operation) {
  if (result < 0) {
    throw std::system_error(errno, std::generic_category(), operation);
  }
  return result;
}
