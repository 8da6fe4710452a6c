#include "importer/connection.h"

#include <absl/strings/numbers.h>
#include <errmsg.h>
#include <mysql.h>
#include <mysqld_error.h>
#include <poll.h>

#include <atomic>
#include <regex>
#include <thread>

namespace tenantdb::importer {
namespace {

constexpr unsigned kDefaultPort = 3306;
constexpr unsigned kConnectTimeoutSeconds = 10;
// No statement of an import computes for long, so a longer silence means a lost peer.
constexpr unsigned kSilenceTimeoutSeconds = 120;
constexpr unsigned kTcpProtocol = MYSQL_PROTOCOL_TCP;
constexpr unsigned kDisabled = 0;
constexpr my_bool kEnabled = 1;

ErrorCode classify_error(unsigned number) {
  switch (number) {
    case CR_CONNECTION_ERROR:
    case CR_CONN_HOST_ERROR:
    case CR_SERVER_GONE_ERROR:
    case CR_SERVER_LOST:
    case CR_SSL_CONNECTION_ERROR:
    case ER_CON_COUNT_ERROR:
    case ER_SERVER_SHUTDOWN:
    case ER_CONNECTION_KILLED:
    case ER_QUERY_INTERRUPTED:
    case ER_LOCK_DEADLOCK:
      return ErrorCode::kUnavailable;
    case ER_LOCK_WAIT_TIMEOUT:
    case ER_STATEMENT_TIMEOUT:
      return ErrorCode::kLockTimeout;
    case ER_BAD_DB_ERROR:
    case ER_BAD_FIELD_ERROR:
    case ER_NO_SUCH_TABLE:
    case ER_NO_SUCH_THREAD:
    case ER_TABLE_DEF_CHANGED:
    case ER_WRONG_OBJECT:
    case ER_SP_DOES_NOT_EXIST:
    case ER_TRG_DOES_NOT_EXIST:
    case ER_EVENT_DOES_NOT_EXIST:
      return ErrorCode::kNotFound;
    default:
      return ErrorCode::kFailedPrecondition;
  }
}

Error make_missing_tls_error(const Endpoint& endpoint) {
  return make_error(ErrorCode::kFailedPrecondition,
                    "{}: host={} offers no TLS; --ssl-mode disabled connects without it",
                    endpoint.label, endpoint.host);
}

}  // namespace

Result<Endpoint> parse_url(std::string_view url) {
  static const std::regex kPattern(
      R"((?:mysql|mariadb)://([^:/]+)@(?:\[([^\]]+)\]|([^:/@]+))(?::([0-9]+))?/?)",
      std::regex::icase);
  std::cmatch parts;
  unsigned port = kDefaultPort;
  if (!std::regex_match(url.begin(), url.end(), parts, kPattern) ||
      (parts[4].matched && !absl::SimpleAtoi(parts.str(4), &port)) || port == 0 ||
      port > UINT16_MAX) {
    // The text is not repeated, because it may hold a password.
    return make_error(ErrorCode::kInvalidArgument,
                      "expected an address of the form mysql://USER@HOST:PORT, without a database, "
                      "and with the password in MYSQL_PWD");
  }
  return Endpoint{.host = parts.str(2) + parts.str(3),
                  .port = static_cast<std::uint16_t>(port),
                  .user = parts.str(1)};
}

void Connection::Closer::operator()(st_mysql* handle) const {
  mysql_close(handle);
}

Result<void> Connection::log_in(const Endpoint& endpoint) {
  label_ = endpoint.label;
  handle_.reset(mysql_init(nullptr));
  MYSQL* const handle = get_handle();
  TDB_CHECK(handle != nullptr, "mysql_init failed");
  mysql_options(handle, MYSQL_OPT_PROTOCOL, &kTcpProtocol);
  mysql_options(handle, MYSQL_OPT_CONNECT_TIMEOUT, &kConnectTimeoutSeconds);
  mysql_options(handle, MYSQL_OPT_READ_TIMEOUT, &kSilenceTimeoutSeconds);
  mysql_options(handle, MYSQL_OPT_WRITE_TIMEOUT, &kSilenceTimeoutSeconds);
  mysql_options(handle, MYSQL_OPT_LOCAL_INFILE, &kDisabled);
  mysql_options(handle, MYSQL_SET_CHARSET_NAME, endpoint.handshake_charset);
  if (endpoint.tls_mode != TlsMode::kDisabled) {
    mysql_options(handle, MYSQL_OPT_SSL_ENFORCE, &kEnabled);
  }
  if (endpoint.tls_mode == TlsMode::kVerifyIdentity) {
    mysql_options(handle, MYSQL_OPT_SSL_VERIFY_SERVER_CERT, &kEnabled);
  }
  if (!endpoint.authority_file.empty()) {
    mysql_options(handle, MYSQL_OPT_SSL_CA, endpoint.authority_file.c_str());
  }
  if (mysql_real_connect(handle, endpoint.host.c_str(), endpoint.user.c_str(),
                         endpoint.password.c_str(), nullptr, endpoint.port, nullptr,
                         CLIENT_MULTI_STATEMENTS | CLIENT_FOUND_ROWS) == nullptr) {
    return get_last_error();
  }
  return {};
}

// Without verification, libmariadb logs in unencrypted if the server offers no TLS. A login without
// credentials reveals that first.
Result<void> Connection::check_tls_support(const Endpoint& endpoint) {
  Connection anonymous;
  Result<void> login = anonymous.log_in({.label = endpoint.label,
                                         .host = endpoint.host,
                                         .port = endpoint.port,
                                         .user = "tenantdb_tls_check",
                                         .tls_mode = TlsMode::kPreferred});
  const unsigned long capabilities = anonymous.get_handle()->server_capabilities;
  if (capabilities == 0) {
    return login;
  }
  return (capabilities & CLIENT_SSL) != 0 ? Result<void>() : make_missing_tls_error(endpoint);
}

Result<Connection> Connection::open(const Endpoint& endpoint, std::string_view session_settings) {
  Connection connection;
  TDB_TRY(connection.log_in(endpoint));
  if (endpoint.tls_mode >= TlsMode::kRequired &&
      mysql_get_ssl_cipher(connection.get_handle()) == nullptr) {
    return make_missing_tls_error(endpoint);
  }
  TDB_ASSIGN(const Row limit, connection.query_row(fmt::format("{}; SELECT @@max_allowed_packet",
                                                               session_settings)));
  connection.max_statement_bytes_ = std::stoull(limit[0]);
  return connection;
}

std::uint32_t Connection::get_id() const {
  return static_cast<std::uint32_t>(mysql_thread_id(get_handle()));
}

Error Connection::get_last_error() const {
  const unsigned number = mysql_errno(get_handle());
  return make_error(
      classify_error(number), "{}: error {}: {}{}", label_, number, mysql_error(get_handle()),
      number == CR_SSL_CONNECTION_ERROR ? " (see --ssl-mode, --source-ca and --destination-ca)"
                                        : "");
}

Result<void> Connection::send_statement(std::string_view text) {
  TDB_TRY(wait_for_reply());
  outcomes_.clear();
  // The server would close the connection, which looks like a failure that is worth a retry.
  if (text.size() >= max_statement_bytes_) {
    return make_error(ErrorCode::kResourceExhausted,
                      "{}: a statement of {} bytes exceeds max_allowed_packet={}", label_,
                      text.size(), max_statement_bytes_);
  }
  if (mysql_send_query(get_handle(), text.data(), text.size()) != 0) {
    return get_last_error();
  }
  has_pending_reply_ = true;
  return {};
}

Result<void> Connection::wait_for_reply() {
  return has_pending_reply_ ? read_reply([](auto /*row*/) { return Result<void>(); })
                            : Result<void>();
}

Result<void> Connection::poll_reply() {
  pollfd request{.fd = mysql_get_socket(get_handle()), .events = POLLIN};
  if (request.fd < 0) {
    return get_last_error();
  }
  return poll(&request, 1, 0) != 0 ? wait_for_reply() : Result<void>();
}

Result<void> Connection::read_reply(RowHandler handle_row) {
  has_pending_reply_ = false;
  int status = mysql_read_query_result(get_handle()) != 0 ? 1 : 0;
  for (; status == 0; status = mysql_next_result(get_handle())) {
    if (mysql_field_count(get_handle()) == 0) {
      outcomes_.push_back({mysql_affected_rows(get_handle()), mysql_warning_count(get_handle())});
    } else {
      TDB_TRY(read_result_set(handle_row));
    }
  }
  return mysql_errno(get_handle()) != 0 ? get_last_error() : Result<void>();
}

Result<void> Connection::read_result_set(RowHandler handle_row) {
  const std::unique_ptr<MYSQL_RES, void (*)(MYSQL_RES*)> result(mysql_use_result(get_handle()),
                                                                mysql_free_result);
  if (result == nullptr) {
    return get_last_error();
  }
  std::vector<Field> fields(mysql_num_fields(result.get()));
  while (const MYSQL_ROW row = mysql_fetch_row(result.get())) {
    const unsigned long* const lengths = mysql_fetch_lengths(result.get());
    for (std::size_t index = 0; index < fields.size(); ++index) {
      fields[index] = row[index] != nullptr ? Field({row[index], lengths[index]}) : std::nullopt;
    }
    if (Result<void> handled = handle_row(fields); !handled) {
      mariadb_cancel(get_handle());  // Otherwise mysql_free_result would read all remaining rows.
      return handled;
    }
  }
  return mysql_errno(get_handle()) != 0 ? get_last_error() : Result<void>();
}

Result<void> Connection::execute(std::string_view text) {
  TDB_TRY(send_statement(text));
  return wait_for_reply();
}

Result<void> Connection::stream_rows(std::string_view text, RowHandler handle_row) {
  TDB_TRY(send_statement(text));
  return read_reply(handle_row);
}

Result<std::vector<Row>> Connection::query_rows(std::string_view text) {
  std::vector<Row> rows;
  TDB_TRY(stream_rows(text, [&rows](std::span<const Field> fields) {
    Row& row = rows.emplace_back();
    for (const Field& field : fields) {
      row.emplace_back(field.value_or(""));
    }
    return Result<void>();
  }));
  return rows;
}

Result<Row> Connection::query_row(std::string_view text) {
  TDB_ASSIGN(std::vector<Row> rows, query_rows(text));
  if (rows.size() != 1) {
    return make_error(ErrorCode::kFailedPrecondition, "{}: expected one row, found {}: query={}",
                      label_, rows.size(), text);
  }
  return std::move(rows.front());
}

Result<ConnectionPool> open_pool(const Endpoint& endpoint, std::string_view session_settings,
                                 std::size_t connection_count) {
  ConnectionPool pool(connection_count);
  for (Connection& connection : pool) {
    TDB_ASSIGN(connection, Connection::open(endpoint, session_settings));
  }
  return pool;
}

Result<void> run_on_workers(std::size_t worker_count, std::size_t task_count,
                            absl::FunctionRef<Result<void>(std::size_t, std::size_t)> run_task) {
  std::atomic<std::size_t> next_index = 0;
  std::atomic<bool> has_failed = false;
  Result<void> first_failure;
  std::vector<std::jthread> threads;
  for (std::size_t worker = 0; worker < std::min(worker_count, task_count); ++worker) {
    threads.emplace_back([&, worker] {
      for (std::size_t index = next_index++; index < task_count && !has_failed;
           index = next_index++) {
        if (Result<void> result = run_task(worker, index); !result && !has_failed.exchange(true)) {
          first_failure = std::move(result);
        }
      }
    });
  }
  threads.clear();
  return first_failure;
}

}  // namespace tenantdb::importer
