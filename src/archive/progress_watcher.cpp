#include "archive/progress_watcher.h"

#include <atomic>

namespace tenantdb::archive {

class ProgressWatcher::Watch final : private txn::ProgressObserver {
 public:
  Watch(ProgressWatcher& watcher, std::shared_ptr<txn::Account> copy)
      : watcher_(watcher), copy_(std::move(copy)), id_(copy_->get_key().account) {
    copy_->add_observer(*this);
  }
  ~Watch() { copy_->remove_observer(*this); }
  Watch(const Watch&) = delete;
  Watch& operator=(const Watch&) = delete;

  void mark_unlisted() { is_listed_ = false; }

 private:
  void on_progress(const txn::Progress& /*progress*/) override {
    if (!is_listed_ && !is_listed_.exchange(true)) {
      const std::lock_guard guard(watcher_.lock_);
      watcher_.changed_ids_.push_back(id_);
    }
  }

  ProgressWatcher& watcher_;
  const std::shared_ptr<txn::Account> copy_;
  const AccountId id_;
  std::atomic<bool> is_listed_ = false;
};

ProgressWatcher::ProgressWatcher() = default;
ProgressWatcher::~ProgressWatcher() = default;

void ProgressWatcher::watch_copy(std::shared_ptr<txn::Account> copy) {
  const AccountId id = copy->get_key().account;
  watches_[id] = std::make_unique<Watch>(*this, std::move(copy));
}

void ProgressWatcher::unwatch_account(AccountId id) {
  watches_.erase(id);
}

std::vector<AccountId> ProgressWatcher::take_changed_accounts() {
  std::unique_lock lock(lock_);
  std::vector<AccountId> ids = std::exchange(changed_ids_, {});
  lock.unlock();
  for (const AccountId id : ids) {
    if (const auto watch = watches_.find(id); watch != watches_.end()) {
      watch->second->mark_unlisted();
    }
  }
  return ids;
}

}  // namespace tenantdb::archive
