#include "cluster/roles/controller_table.h"

namespace tenantdb::cluster {

std::shared_ptr<AccountController> ControllerTable::open_controller(
    const AccountRecord& record, std::vector<std::shared_ptr<txn::Account>> copies,
    std::optional<CopyHealth> restart_health) {
  const std::lock_guard guard(mutex_);
  std::string& name = names_[record.id];
  if (const auto entry = controllers_.find({name, record.id}); entry != controllers_.end()) {
    if (!entry->second->is_finished()) {
      return entry->second;
    }
    controllers_.erase(entry);
  }
  name = record.name;
  auto controller =
      std::make_shared<AccountController>(context_, record, std::move(copies), restart_health,
                                          std::bind_front(&ControllerTable::update_name, this));
  controllers_[{name, record.id}] = controller;
  controller->wake();
  return controller;
}

void ControllerTable::update_name(const AccountRecord& record) {
  const std::lock_guard guard(mutex_);
  if (const auto name = names_.find(record.id); name != names_.end()) {
    auto entry = controllers_.extract({std::exchange(name->second, record.name), record.id});
    entry.key().first = record.name;
    controllers_.insert(std::move(entry));
  }
}

Result<std::shared_ptr<AccountController>> ControllerTable::find_controller(
    const std::string& name, ErrorCode error_code) const {
  std::shared_ptr<AccountController> newest;
  Revision newest_revision = kAbsent;
  const std::lock_guard guard(mutex_);
  for (auto entry = controllers_.lower_bound({name, AccountId{}});
       entry != controllers_.end() && entry->first.first == name; ++entry) {
    const AccountController::State state = entry->second->get_state();
    if (!state.is_finished && state.status.record.revision >= newest_revision) {
      newest = entry->second;
      newest_revision = state.status.record.revision;
    }
  }
  if (!newest) {
    return make_error(error_code, "the server has no copy: account={} server={}", name,
                      context_.get_server());
  }
  return newest;
}

std::shared_ptr<AccountController> ControllerTable::find_controller(AccountId id) const {
  const std::lock_guard guard(mutex_);
  const auto name = names_.find(id);
  return name == names_.end() ? nullptr : controllers_.at({name->second, id});
}

std::vector<std::shared_ptr<AccountController>> ControllerTable::list_controllers() const {
  std::vector<std::shared_ptr<AccountController>> controllers;
  const std::lock_guard guard(mutex_);
  std::erase_if(controllers_, [&](const auto& entry) {
    return entry.second->is_finished() && names_.erase(entry.first.second) != 0;
  });
  for (const auto& [key, controller] : controllers_) {
    controllers.push_back(controller);
  }
  return controllers;
}

}  // namespace tenantdb::cluster
