#include "mysql/owner/session_handle.h"

namespace tenantdb::mysql {

void SessionHandle::attach_session(sql::Session* session) {
  const std::lock_guard guard(lock_);
  session_ = session;
}

void SessionHandle::start_request(std::uint64_t statement_number) {
  const std::lock_guard guard(lock_);
  activity_.set_statement_number(statement_number);
}

void SessionHandle::cancel_statement(std::uint64_t statement_number) {
  const std::lock_guard guard(lock_);
  killed_statement_number_ = std::max<std::uint64_t>(killed_statement_number_, statement_number);
  if (session_ != nullptr && !is_resuming_ &&
      statement_number == activity_.get_statement_number()) {
    session_->cancel();
  }
}

void SessionHandle::defer_error(std::uint64_t statement_number,
                                std::shared_ptr<KillCommit> commit) {
  const std::lock_guard guard(lock_);
  if (statement_number > deferred_statement_number_) {
    deferred_statement_number_ = statement_number;
    kill_commit_ = std::move(commit);
  }
}

bool SessionHandle::wait_for_kill_commit(std::uint64_t statement_number) {
  std::unique_lock lock(lock_);
  const auto commit = statement_number == deferred_statement_number_ ? kill_commit_ : nullptr;
  lock.unlock();
  if (commit != nullptr) {
    commit->finished.wait();
  }
  return commit == nullptr || !commit->is_owner_lost;
}

bool SessionHandle::is_statement_killed() const {
  const std::uint64_t number = killed_statement_number_;
  return number != 0 && !is_resuming_ && number == activity_.get_statement_number();
}

bool SessionHandle::is_waiting_without_client() const {
  if (local_client_ == nullptr || !local_client_->is_closed()) {
    return false;
  }
  const std::lock_guard guard(lock_);
  return session_ != nullptr && session_->is_waiting() && get_process_info().elapsed_seconds > 0;
}

// The connection closes first, so that the client gets no error for a statement that may run again.
void SessionHandle::close_connection() {
  close_connection_();
  const std::lock_guard guard(lock_);
  is_connection_closed_ = true;
  if (session_ != nullptr) {
    session_->cancel_all_statements();
  }
}

}  // namespace tenantdb::mysql
