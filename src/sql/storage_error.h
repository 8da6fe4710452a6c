#pragma once

#include <utility>

#include "base/result.h"
#include "sql/error.h"

namespace tenantdb::sql {

// An error from txn/ or engine/, with the MySQL error that stands for it. Its code tells the
// session whether to roll back the statement or the transaction, or to continue on another server.
class StorageError : public SqlError {
 public:
  explicit StorageError(const Error& cause);

  const Error& cause() const { return cause_; }

 private:
  Error cause_;
};

[[noreturn]] void throw_storage_error(const Error& cause);

// Returns the value of `result`, or throws StorageError.
template <typename T>
T get_or_throw(Result<T>&& result) {
  if (!result.ok()) [[unlikely]] {
    throw_storage_error(result.error());
  }
  return std::move(result).value();
}

}  // namespace tenantdb::sql
