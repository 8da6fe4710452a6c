// Executes the input on a real store with sample tables, and encodes the results. Every value must
// fit its column's type, and after a commit every index must match its table. No input may
// block the event loop or evade its memory limit.

#include <openssl/crypto.h>
#include <spdlog/spdlog.h>

#include "base/system_runtime.h"
#include "fuzz/fuzz_target.h"
#include "mysql/protocol/result_encoder.h"
#include "sql/inspect.h"
#include "sql/session.h"
#include "support/isolation_checker.h"
#include "support/temporary_directory.h"
#include "txn/store.h"

namespace tenantdb::sql {
namespace {

constexpr std::string_view kSampleTables = R"(
    CREATE DATABASE d; USE d;
    CREATE TABLE u (id INT PRIMARY KEY, n BIGINT UNSIGNED, s CHAR(4) CHARACTER SET latin1 UNIQUE);
    CREATE TABLE t (
      id INT AUTO_INCREMENT PRIMARY KEY, n INT, s VARCHAR(20), m DECIMAL(30,10), f DOUBLE,
      d DATETIME(3), h TIME, z TIMESTAMP NULL, y YEAR, e ENUM('a','b'), g SET('a','b'), i BIT(9),
      b BLOB, j JSON, KEY k (n, s(2)), KEY (d), KEY (m), FULLTEXT (s),
      FOREIGN KEY (n) REFERENCES u (id) ON DELETE CASCADE ON UPDATE SET NULL);
    CREATE VIEW v AS SELECT id, n + 1 AS n FROM t;
    INSERT INTO u VALUES (1, 0, ''), (2, 18446744073709551615, 'a'), (-2147483648, NULL, NULL);
    INSERT INTO t VALUES
      (1, 1, 'custard pie', -1.5, 1e300, '2024-02-29 01:02:03.456', '-838:59:59', '2020-01-01',
       2024, 'a', 'a,b', 257, x'00ff', '{"a": [1, null]}'),
      (2, 1, '', 99999999999999999999, 0, 0, 0, 0, 0, 'b', '', 0, '', '1');
    INSERT INTO t () VALUES ();
    CREATE TABLE w (id INT PRIMARY KEY, n INT NOT NULL, s TEXT);
    CREATE FUNCTION r(a TEXT) RETURNS INT RETURN (SELECT COUNT(*) FROM u WHERE s > a);
    CREATE FUNCTION x(a INT) RETURNS TEXT BEGIN REPLACE w VALUES (1, a, a); RETURN a; END;
    CREATE TRIGGER b BEFORE INSERT ON w FOR EACH ROW SET NEW.n = COALESCE(NEW.n, r(NEW.s));
    CREATE PROCEDURE p(a INT, INOUT b TEXT) BEGIN SELECT a, b; SET b = x(a); END)";

class CheckingSink final : public ResultSink {
 public:
  void send_columns(std::span<const ResultColumn> columns, const ResultFormat& format) override {
    columns_ = columns;
    encoder_.set_columns(columns, format);
    for (std::size_t index = 0; index < columns.size(); ++index) {
      encoder_.append_column_definition(output_, index);
    }
  }

  void send_row(std::span<const Value> row) override {
    TDB_CHECK(row.size() == columns_.size(), "value_count={} column_count={}", row.size(),
              columns_.size());
    for (std::size_t index = 0; index < row.size(); ++index) {
      const ExpressionType& type = columns_[index].type;
      TDB_CHECK(
          row[index].is_null() ? type.is_nullable : row[index].kind() == type.get_value_kind(),
          "column={} type={} value_kind={}", columns_[index].name, format_type(type),
          to_number(row[index].kind()));
    }
    output_.clear();
    encoder_.append_text_row(output_, row);
    encoder_.append_binary_row(output_, row);
  }

 private:
  std::span<const ResultColumn> columns_;
  mysql::ResultEncoder encoder_{mysql::kClientExtendedMetadata};
  std::string output_;
};

class SampleAccount final : private SessionHost {
 public:
  SampleAccount() {
    spdlog::set_level(spdlog::level::err);
    // OpenSSL's exit handler then runs after this object's threads have freed their state.
    OPENSSL_init_crypto(OPENSSL_INIT_LOAD_CONFIG, nullptr);
    // The first flush creates RocksDB's static timer, which must outlive this object too.
    create_account();
    store_->run_checkpoint().value();
  }

  void run_input(std::string_view text) {
    if (account_ == nullptr) {
      create_account();
    }
    const Sequence start = account_->get_progress().sequenced.sequence;
    isolation_checker_.run_request([&] { run_statements(text, "d"); }).value();
    if (account_->get_progress().sequenced.sequence != start) {
      check_all_indexes();
      // The next input starts from the sample again, so that a failing one fails by itself.
      store_->delete_copy(std::exchange(account_, nullptr)->get_key()).value();
    }
  }

 private:
  void create_account() {
    account_ = store_->create_copy({AccountId{1}, CopyId{++copy_count_}}, {}).value();
    account_->become_owner({.epoch = Epoch{1}}).value();
    initialize_account(**account_->get_transactions(), "main", {}).value();
    const std::string error = run_statements(kSampleTables, "");
    TDB_CHECK(error.empty(), "{}", error);
  }

  // Returns the message of the error that ends them, if there is one.
  std::string run_statements(std::string_view text, std::string_view database) {
    const auto session = Session::create({runtime_, options_, *this, *account_->get_transactions()},
                                         {.login_name = "main", .client_host = "localhost"});
    if (!database.empty()) {
      session->use_database(database);
    }
    while (!text.empty()) {
      CheckingSink sink;
      session->set_local_file(text);  // LOAD DATA reads the input itself.
      Reply reply = session->execute(text, true, sink);
      for (const std::string_view remaining_text = reply.remaining_text;
           reply.outcome == Outcome::kSuspended;) {
        reply = session->continue_call(sink);
        reply.remaining_text = remaining_text;
      }
      if (reply.outcome != Outcome::kSucceeded) {
        TDB_CHECK(reply.outcome == Outcome::kFailed, "outcome={}", to_number(reply.outcome));
        return std::string(reply.message);
      }
      text = reply.remaining_text;
    }
    return {};
  }

  void check_all_indexes() {
    const engine::Snapshot snapshot = account_->get_snapshot().value();
    for (const DatabaseName& database : list_databases(snapshot).value()) {
      check_indexes(snapshot, database.id).value();
    }
  }

  Result<void> claim_login_name(std::string_view /*name*/) override { return {}; }
  Result<void> release_login_name(std::string_view /*name*/) override { return {}; }
  std::vector<ProcessInfo> list_processes() override { return {}; }
  Result<void> kill_connection(const KillRequest&, absl::FunctionRef<bool()>) override {
    return Error{ErrorCode::kNotFound, "there is no process list"};
  }

  const SqlOptions options_{.max_allowed_packet = 1 << 20,
                            .max_statement_time = 200ms,
                            .max_query_memory_bytes = 16 << 20,
                            .max_transaction_memory_bytes = 64 << 20};
  TemporaryDirectory directory_;
  SystemRuntime runtime_{1};
  IsolationChecker isolation_checker_{runtime_, {}};
  const std::unique_ptr<txn::Store> store_ =
      txn::Store::open(runtime_, get_posix_file_system(), {.directory = directory_.get_path()})
          .value();
  std::shared_ptr<txn::Account> account_;
  std::uint64_t copy_count_ = 0;
};

}  // namespace
}  // namespace tenantdb::sql

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  static tenantdb::sql::SampleAccount account;
  account.run_input({reinterpret_cast<const char*>(data), size});
  return 0;
}
