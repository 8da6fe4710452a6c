#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"

struct st_mysql;

namespace tenantdb::importer {

enum class TlsMode : std::uint8_t {
  kDisabled,
  kPreferred,       // Unverified, and only if the server offers it.
  kRequired,        // Unverified.
  kVerifyIdentity,  // The certificate must name the host, and come from a trusted authority.
};

struct Endpoint {
  std::string_view label;  // Starts each error message: "source" or "destination".
  std::string host;
  std::uint16_t port = 0;
  std::string user;
  std::string password;
  TlsMode tls_mode = TlsMode::kVerifyIdentity;
  std::string authority_file;  // If empty, the system's authorities are trusted.
  const char* handshake_charset = "utf8mb4";
};

// Reads mysql://USER@HOST[:PORT].
Result<Endpoint> parse_url(std::string_view url);

using Field = std::optional<std::string_view>;
using RowHandler = absl::FunctionRef<Result<void>(std::span<const Field>)>;
using Row = std::vector<std::string>;  // NULL reads as an empty string.

struct WriteOutcome {
  std::uint64_t matched_row_count = 0;
  unsigned warning_count = 0;
};

// A blocking MySQL client, for one thread at a time. A text may hold several statements. Errors:
//   kUnavailable         the connection or the transaction was lost
//   kLockTimeout         a lock wait or the statement timed out
//   kNotFound            the object does not exist, or has changed since the snapshot
//   kFailedPrecondition  any other error of the server
class Connection {
 public:
  static Result<Connection> open(const Endpoint& endpoint, std::string_view session_settings);
  // Fails unless the server offers TLS. Sends neither the user nor the password.
  static Result<void> check_tls_support(const Endpoint& endpoint);

  Result<void> execute(std::string_view text);
  Result<std::vector<Row>> query_rows(std::string_view text);
  // Fails unless there is exactly one row.
  Result<Row> query_row(std::string_view text);
  // An error of `handle_row` closes the connection.
  Result<void> stream_rows(std::string_view text, RowHandler handle_row);

  // Returns without the reply. The next call waits for it, and returns its error.
  Result<void> send_statement(std::string_view text);
  Result<void> wait_for_reply();
  // Reads the reply only if it has arrived.
  Result<void> poll_reply();

  // One for each statement of the last text that succeeded without a result set.
  const std::vector<WriteOutcome>& get_outcomes() const { return outcomes_; }
  st_mysql* get_handle() const { return handle_.get(); }
  std::uint32_t get_id() const;
  Error get_last_error() const;

 private:
  struct Closer {
    void operator()(st_mysql* handle) const;
  };

  Result<void> log_in(const Endpoint& endpoint);
  Result<void> read_reply(RowHandler handle_row);
  Result<void> read_result_set(RowHandler handle_row);

  std::unique_ptr<st_mysql, Closer> handle_;
  std::string_view label_;
  std::uint64_t max_statement_bytes_ = UINT64_MAX;
  bool has_pending_reply_ = false;
  std::vector<WriteOutcome> outcomes_;
};

// Worker i of run_on_workers() uses connection i. Between such calls, any caller uses the first.
using ConnectionPool = std::vector<Connection>;

Result<ConnectionPool> open_pool(const Endpoint& endpoint, std::string_view session_settings,
                                 std::size_t connection_count);

// Runs the tasks below `task_count` in order on `worker_count` threads, and starts none after the
// first error, which it returns.
Result<void> run_on_workers(
    std::size_t worker_count, std::size_t task_count,
    absl::FunctionRef<Result<void>(std::size_t worker_index, std::size_t task_index)> run_task);

}  // namespace tenantdb::importer
