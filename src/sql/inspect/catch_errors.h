#pragma once

#include <type_traits>

#include "base/result.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {

// Turns what `function` throws into a Result. Outside a session, an SQL error means damaged data.
template <typename Function>
Result<std::invoke_result_t<Function>> catch_errors(Function function) {
  try {
    if constexpr (std::is_void_v<std::invoke_result_t<Function>>) {
      function();
      return {};
    } else {
      return function();
    }
  } catch (const StorageError& error) {
    return error.cause();
  } catch (const SqlError& error) {
    return Error{ErrorCode::kCorruption, error.message()};
  }
}

}  // namespace tenantdb::sql
