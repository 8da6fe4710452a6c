#include "txn/store/copy_table.h"

namespace tenantdb::txn {

Result<void> CopyTable::insert(const std::shared_ptr<AccountCopy>& copy, bool is_new) {
  const CopyKey key = copy->get_key();
  const std::lock_guard guard(mutex_);
  if (is_closed_) {
    return make_error(ErrorCode::kNotOwner, "the server is stopping: copy={}", get_copy_name(key));
  }
  if (!copies_.try_emplace(key, copy).second) {
    return make_error(ErrorCode::kAlreadyExists, "the copy exists: copy={}", get_copy_name(key));
  }
  if (is_new) {
    copy->get_log().write_creation();
  }
  return {};
}

std::shared_ptr<AccountCopy> CopyTable::find(CopyKey key) const {
  const std::lock_guard guard(mutex_);
  const auto entry = copies_.find(key);
  return entry == copies_.end() ? nullptr : entry->second;
}

CopyTable::Copies CopyTable::list() const {
  const std::lock_guard guard(mutex_);
  Copies copies;
  copies.reserve(copies_.size());
  for (const auto& [key, copy] : copies_) {
    copies.push_back(copy);
  }
  return copies;
}

void CopyTable::mark_deleted(const std::shared_ptr<AccountCopy>& copy) {
  const std::lock_guard guard(mutex_);
  if (copies_.erase(copy->get_key()) > 0) {
    deleted_commit_count_ += copy->get_log().get_owner_commit_count();
    deleted_copies_.push_back(copy);
  }
}

void CopyTable::release_deleted(ScratchSpace& scratch) {
  std::unique_lock lock(mutex_);
  const Copies deleted_copies = deleted_copies_;
  lock.unlock();
  for (const std::shared_ptr<AccountCopy>& copy : deleted_copies) {
    if (copy->try_close()) {
      scratch.queue_removal(copy->get_directory());
      const std::lock_guard guard(mutex_);
      std::erase(deleted_copies_, copy);
    }
  }
}

std::uint64_t CopyTable::get_deleted_commit_count() const {
  const std::lock_guard guard(mutex_);
  return deleted_commit_count_;
}

CopyTable::Copies CopyTable::close() {
  const std::lock_guard guard(mutex_);
  is_closed_ = true;
  Copies copies = deleted_copies_;
  for (const auto& [key, copy] : copies_) {
    copies.push_back(copy);
  }
  return copies;
}

}  // namespace tenantdb::txn
