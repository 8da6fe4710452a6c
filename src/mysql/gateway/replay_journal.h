#pragma once

#include <optional>
#include <string>

#include "mysql/backend.h"
#include "mysql/gateway/buffer_budget.h"

namespace tenantdb::mysql {

// The requests of a session's open transaction, with their traces and the session's state before
// the first. From it, an owner that never had the transaction rebuilds it; see SessionRecovery.
class ReplayJournal {
 public:
  static constexpr std::size_t kMaxBytes = 4 << 20;

  ReplayJournal(BufferBudget& budget, AccountId account) : reservation_(budget, account) {}

  // Call it for each response that has a session. `progress` is that from before the request.
  void record_request(const Request& request, const Response& response, std::string_view progress);
  // Call it after record_request() if the request has replaced the session's settings.
  void record_old_settings(std::string settings);
  // Empty if there is no transaction, or the journal lacks one of its requests.
  std::string encode() const;

 private:
  void append_request(Request request, const Response& response);
  // Gives up the transaction's requests unless they have room for `added_bytes` more.
  bool try_reserve(std::size_t added_bytes);
  void discard_requests();

  BufferReservation reservation_;
  TransactionId transaction_id_{};
  std::optional<std::string> settings_;
  std::string progress_;
  std::string requests_;  // Empty unless it has all of the transaction's.
  std::string message_;
};

}  // namespace tenantdb::mysql
