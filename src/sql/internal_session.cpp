#include "sql/internal_session.h"

namespace tenantdb::sql {

InternalSession::InternalSession(Runtime& runtime, SqlOptions options,
                                 std::shared_ptr<txn::TransactionManager> transactions,
                                 SessionIdentity identity)
    : options_(options),
      session_(Session::create({runtime, options_, *this, std::move(transactions)},
                               std::move(identity))) {}

Result<std::vector<InternalSession::Row>> InternalSession::execute(std::string_view text) {
  while (!text.empty()) {
    rows_.clear();
    const Reply& reply = session_->execute(text, true, *this);
    if (reply.outcome == Outcome::kNotOwner || reply.outcome == Outcome::kUnknown) {
      return Error{ErrorCode::kNotOwner, "the account has left this server"};
    }
    if (reply.outcome != Outcome::kSucceeded) {
      return make_error(ErrorCode::kFailedPrecondition, "error {}: {}", reply.error_code,
                        reply.message);
    }
    text = reply.remaining_text;
  }
  return std::exchange(rows_, {});
}

Result<void> InternalSession::kill_connection(const KillRequest& request,
                                              absl::FunctionRef<bool()> /*is_interrupted*/) {
  return make_error(ErrorCode::kNotFound, "an internal session sees no connection: id={}",
                    request.connection_id);
}

void InternalSession::send_row(std::span<const Value> row) {
  Row& texts = rows_.emplace_back();
  for (const Value& value : row) {
    texts.emplace_back(value.kind() == ValueKind::kString ? value.as_string() : "");
  }
}

}  // namespace tenantdb::sql
