#pragma once

#include <string_view>

#include "mysql/gateway/result_spool.h"
#include "sql/local_file.h"

namespace tenantdb::mysql {

// A client's file for LOAD DATA LOCAL, on disk. It counts against the account's budget for cursors.
class SpooledFile final : public sql::FileParts {
 public:
  SpooledFile(Context& context, AccountId account) : resources_(context, account) {}

  // After a failure it discards the bytes, and get_status() and read_part() return the error.
  void append_bytes(std::string_view bytes) {
    if (status_) status_ = spool_.append_bytes(bytes);
  }
  const Result<void>& get_status() const { return status_; }

  bool is_empty() const { return spool_.get_size() == 0; }

  void rewind() override { spool_.rewind(); }
  Result<std::string_view> read_part() override {
    if (!status_) return status_.error();
    return spool_.read_bytes(
        std::min<std::uint64_t>(spool_.count_unread_bytes(), ResultSpool::kReadBytes));
  }

 private:
  ResultSpool::Resources resources_;
  ResultSpool spool_{resources_};
  Result<void> status_;
};

}  // namespace tenantdb::mysql
