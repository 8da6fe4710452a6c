#pragma once

#include <cstddef>

// Limits on nesting bound each recursion by itself, but not their sum: a deep expression may
// compile a deep function. So each recursion over client input also checks the real stack.
namespace tenantdb::sql {

// Throws error 1436 if the caller has passed get_stack_limit().
void check_stack();

// For recursions that run for each row. The stack's reserve suffices for a tree of small `height`.
inline void check_stack_for_tree(std::size_t height) {
  constexpr std::size_t kMaxUncheckedHeight = 16;
  if (height > kMaxUncheckedHeight) [[unlikely]] {
    check_stack();
  }
}

}  // namespace tenantdb::sql
