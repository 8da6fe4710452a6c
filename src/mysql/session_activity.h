#pragma once

#include <mutex>
#include <string>
#include <string_view>

#include "base/sync.h"
#include "sql/session.h"

namespace tenantdb::mysql {

// What the process list shows of a session. Only the session's task may change it.
class SessionActivity {
 public:
  explicit SessionActivity(TimePoint now) : start_time_(now) {}

  // `statement` must stay valid until the next call. It is empty for an idle session.
  void set_statement(std::string_view statement, TimePoint start_time,
                     std::uint64_t statement_number = 0) {
    const std::lock_guard guard(lock_);
    statement_number_ = statement_number;
    statement_ = statement.substr(0, kMaxStatementBytes);
    start_time_ = start_time;
  }

  // Keeps showing the statement after the text that set_statement() got has been freed.
  void copy_statement() {
    const std::lock_guard guard(lock_);
    statement_ = statement_copy_.assign(statement_);
  }

  void set_statement_number(std::uint64_t statement_number) {
    const std::lock_guard guard(lock_);
    statement_number_ = statement_number;
  }

  std::uint64_t get_statement_number() const {
    const std::lock_guard guard(lock_);
    return statement_number_;
  }

  void set_database(std::string_view database) {
    const std::lock_guard guard(lock_);
    database_ = database;
  }

  sql::ProcessInfo get_process_info(const sql::SessionIdentity& identity, TimePoint now) const {
    const std::lock_guard guard(lock_);
    return {identity.connection_id,  identity.login_name,
            identity.client_host,    database_,
            std::string(statement_), static_cast<std::uint64_t>((now - start_time_) / 1s),
            statement_number_};
  }

 private:
  static constexpr std::size_t kMaxStatementBytes = 1024;

  mutable SpinLock lock_;
  std::string database_ TDB_GUARDED_BY(lock_);
  std::string_view statement_ TDB_GUARDED_BY(lock_);
  std::string statement_copy_ TDB_GUARDED_BY(lock_);
  std::uint64_t statement_number_ TDB_GUARDED_BY(lock_) = 0;
  TimePoint start_time_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::mysql
