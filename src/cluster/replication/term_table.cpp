#include "cluster/replication/term_table.h"

#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

// As the default of txn::StoreOptions::confirmation_timeout.
constexpr Duration kConfirmationTimeout = 1500ms;

}  // namespace

void TermTable::add_term(TermId id, std::weak_ptr<txn::OwnershipConfirmer> confirmer) {
  const std::lock_guard guard(mutex_);
  if (terms_.size() >= next_cleanup_size_) {
    absl::erase_if(terms_, [](const auto& entry) { return entry.second.expired(); });
    next_cleanup_size_ = 2 * terms_.size();
  }
  terms_[id] = std::move(confirmer);
}

std::shared_ptr<txn::OwnershipConfirmer> TermTable::find_term(TermId id) {
  const std::lock_guard guard(mutex_);
  const auto entry = terms_.find(id);
  return entry == terms_.end() ? nullptr : entry->second.lock();
}

Result<void> TermTable::serve_confirmation(net::RpcStream& stream) {
  wire::TermConfirmation message;
  TDB_TRY(receive_message(stream, message));
  const auto confirmer = find_term(TermId{message.term_id()});
  if (!confirmer || !confirmer->confirm_term(kConfirmationTimeout)) {
    return make_error(ErrorCode::kNotOwner, "the term is not confirmed: term_id={}",
                      message.term_id());
  }
  return send_message(stream, message);
}

}  // namespace tenantdb::cluster
