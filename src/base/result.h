#pragma once

#include <fmt/core.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <type_traits>
#include <utility>

#include "base/check.h"

namespace tenantdb {

// The numeric values cross the network: append new codes at the end.
enum class ErrorCode : std::uint8_t {
  kInvalidArgument = 1,
  kNotFound,
  kAlreadyExists,
  kPermissionDenied,
  kFailedPrecondition,
  kResourceExhausted,  // A quota or a stated limit was reached.
  kNoSpace,
  kIoError,
  kCorruption,
  kTimeout,
  kCancelled,
  kUnavailable,  // A peer or service is unreachable, or a connection was lost.
  kEndOfStream,
  kDeadlock,
  kLockTimeout,
  kAborted,         // The transaction was rolled back and may be retried.
  kNotOwner,        // Nothing was sequenced; the request may run on the account's owner.
  kOutcomeUnknown,  // The operation may or may not take effect.
  kStaleEpoch,
  kInternal,
};

// An operational error. The message names the parameters and values involved.
struct Error {
  ErrorCode code;
  std::string message;
};

template <typename... Arguments>
Error make_error(ErrorCode code, fmt::format_string<Arguments...> format,
                 Arguments&&... arguments) {
  return {code, fmt::format(format, std::forward<Arguments>(arguments)...)};
}

template <typename T = void>
class Result;

// Success or an Error. `return {};` is success.
template <>
class [[nodiscard]] Result<void> {
 public:
  Result() = default;
  Result(Error error) : error_(std::make_shared<const Error>(std::move(error))) {}

  bool ok() const { return error_ == nullptr; }
  explicit operator bool() const { return ok(); }
  bool has_error(ErrorCode code) const { return !ok() && error_->code == code; }
  // Requires: !ok().
  const Error& error() const { return *error_; }
  // Aborts unless ok().
  void value() const { TDB_CHECK(ok(), "{}", error_->message); }

 private:
  std::shared_ptr<const Error> error_;
};

// A value or an Error.
template <typename T>
class [[nodiscard]] Result {
 public:
  template <typename U = T>
  requires std::is_convertible_v<U&&, T> &&
      (!std::is_same_v<std::remove_cvref_t<U>, Result>)Result(U&& value)
      : value_(std::in_place, std::forward<U>(value)) {}
  Result(Error error) : status_(std::move(error)) {}

  bool ok() const { return status_.ok(); }
  explicit operator bool() const { return ok(); }
  bool has_error(ErrorCode code) const { return status_.has_error(code); }
  // Requires: !ok().
  const Error& error() const { return status_.error(); }

  // The accessors abort unless ok().
  T& value() & {
    status_.value();
    return *value_;
  }
  const T& value() const& {
    status_.value();
    return *value_;
  }
  T value() && { return std::move(value()); }
  T& operator*() & { return value(); }
  const T& operator*() const& { return value(); }
  T operator*() && { return std::move(value()); }
  T* operator->() { return &value(); }
  const T* operator->() const { return &value(); }

 private:
  Result<void> status_;
  std::optional<T> value_;
};

}  // namespace tenantdb

// Returns the error of `expression` from the enclosing function.
#define TDB_TRY(...)                                                        \
  do {                                                                      \
    if (auto&& tdb_result = (__VA_ARGS__); !tdb_result.ok()) [[unlikely]] { \
      return tdb_result.error();                                            \
    }                                                                       \
  } while (false)

#define TDB_JOIN_TOKENS(left, right) left##right
#define TDB_JOIN(left, right) TDB_JOIN_TOKENS(left, right)

// TDB_ASSIGN(auto file, open_file(path)); assigns the value or returns the error.
#define TDB_ASSIGN(target, ...)                             \
  auto TDB_JOIN(tdb_result_, __LINE__) = (__VA_ARGS__);     \
  if (!TDB_JOIN(tdb_result_, __LINE__).ok()) [[unlikely]] { \
    return TDB_JOIN(tdb_result_, __LINE__).error();         \
  }                                                         \
  target = std::move(TDB_JOIN(tdb_result_, __LINE__)).value()
