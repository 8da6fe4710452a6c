#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>

#include "base/system_runtime.h"
#include "load/scenario.h"
#include "net/polled_socket.h"

struct st_mysql;

namespace tenantdb::load {

class SqlFailure : public std::runtime_error {
 public:
  SqlFailure(unsigned error_number, const std::string& message)
      : std::runtime_error(message), error_number_(error_number) {}

  unsigned get_error_number() const { return error_number_; }
  // Whether the error comes from the client library, so that the statement's outcome is unknown.
  bool is_connection_lost() const { return error_number_ >= 2000 && error_number_ < 3000; }

 private:
  unsigned error_number_;
};

// A libmariadb connection. On a fiber, waiting for a reply suspends only that fiber. Methods throw
// SqlFailure.
class Connection {
 public:
  using RowHandler = absl::FunctionRef<void(const char* const* values)>;

  Connection(SystemRuntime& runtime, const Group& group, std::size_t account_index,
             std::size_t client_index = 0);

  // Returns the number of affected rows.
  std::uint64_t execute(std::string_view statement);
  void query_rows(std::string_view statement, RowHandler handle_row);

 private:
  [[noreturn]] void throw_last_error() const;

  SystemRuntime& runtime_;
  std::unique_ptr<st_mysql, void (*)(st_mysql*)> handle_;
  std::optional<net::PolledSocket> socket_;
};

}  // namespace tenantdb::load
