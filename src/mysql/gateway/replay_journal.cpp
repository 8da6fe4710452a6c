#include "mysql/gateway/replay_journal.h"

#include "mysql/forwarding.h"
#include "mysql/forwarding.pb.h"

namespace tenantdb::mysql {
namespace {

// Stands for the statements after a recorded one, since its reply tells that more follow.
constexpr std::string_view kFollowingStatement = " DO 0";

}  // namespace

void ReplayJournal::record_request(const Request& request, const Response& response,
                                   std::string_view progress) {
  const TransactionId id = response.session->transaction_id;
  const bool is_same_transaction = std::exchange(transaction_id_, id) == id;
  if (id == TransactionId{}) {
    if (!is_same_transaction) {
      discard_requests();
    }
    return;
  }
  // A replay gives the transaction a new identifier.
  if (request.kind == RequestKind::kResume || request.kind == RequestKind::kCheckOwnership) {
    return;
  }
  if (!is_same_transaction) {
    discard_requests();
    progress_ = progress;
  }
  if (has_reply(response.completion) && (!is_same_transaction || !requests_.empty())) {
    append_request(request, response);
  }
}

void ReplayJournal::append_request(Request request, const Response& response) {
  std::string first_statement;
  if (response.completion == Completion::kHasMoreStatements ||
      (response.completion == Completion::kSuspended && response.executed_text_bytes != 0)) {
    first_statement = request.text.substr(0, std::min(response.executed_text_bytes, kMaxBytes));
    request.text = first_statement.append(kFollowingStatement);
  }
  request.trace = response.trace;
  request.is_outcome_only = false;
  const std::size_t statement_bytes = request.get_statement_text().size();
  if (request.trace.empty()) {
    discard_requests();
  } else if (try_reserve(statement_bytes + request.data.size() + request.trace.size())) {
    encode_request({request}, message_);
    append_length_prefixed(requests_, message_);
    clear_buffer(message_);
  }
}

void ReplayJournal::record_old_settings(std::string settings) {
  if (!requests_.empty() && !settings_ && try_reserve(settings.size())) {
    settings_ = std::move(settings);
  }
}

std::string ReplayJournal::encode() const {
  if (requests_.empty()) {
    return {};
  }
  wire::Journal fields;
  fields.set_transaction_id(to_number(transaction_id_));
  if (settings_) {
    fields.set_settings(*settings_);
  }
  fields.set_progress(progress_);
  fields.set_requests(requests_);
  return fields.SerializeAsString();
}

bool ReplayJournal::try_reserve(std::size_t added_bytes) {
  const std::size_t byte_count =
      requests_.size() + (settings_ ? settings_->size() : 0) + added_bytes;
  const bool has_room = byte_count <= kMaxBytes && reservation_.try_resize(byte_count);
  if (!has_room) {
    discard_requests();
  }
  return has_room;
}

void ReplayJournal::discard_requests() {
  clear_buffer(requests_);
  settings_.reset();
  reservation_.try_resize(0);
}

}  // namespace tenantdb::mysql
