#include "sql/stack_check.h"

#include "base/stack_limit.h"
#include "sql/error.h"

namespace tenantdb::sql {

void check_stack() {
  if (reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0)) < get_stack_limit())
      [[unlikely]] {
    throw_error(ErrorNumber::kNestingTooDeep,
                "Thread stack overrun: the statement, its views and its programs nest too deeply");
  }
}

}  // namespace tenantdb::sql
