#pragma once

#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <utility>
#include <vector>

#include "base/sync.h"
#include "cluster/roles/account_controller.h"

namespace tenantdb::cluster {

// The controllers of one server. A dropped account's may briefly coexist with that of a new account
// of the same name. Thread-safe; no call suspends.
class ControllerTable {
 public:
  explicit ControllerTable(NodeContext& context) : context_(context) {}

  // Returns the account's controller. If there is none, starts one with these arguments.
  std::shared_ptr<AccountController> open_controller(
      const AccountRecord& record, std::vector<std::shared_ptr<txn::Account>> copies = {},
      std::optional<CopyHealth> restart_health = std::nullopt);
  // nullptr if there is none.
  std::shared_ptr<AccountController> find_controller(AccountId id) const;
  // Fails with `error_code` if there is none.
  Result<std::shared_ptr<AccountController>> find_controller(const std::string& name,
                                                             ErrorCode error_code) const;
  // In account name order. Forgets those that have finished.
  std::vector<std::shared_ptr<AccountController>> list_controllers() const;

 private:
  void update_name(const AccountRecord& record);

  NodeContext& context_;
  mutable ThreadMutex mutex_;
  mutable std::map<std::pair<std::string, AccountId>, std::shared_ptr<AccountController>>
      controllers_;
  mutable std::map<AccountId, std::string> names_;  // Of the keys of `controllers_`.
};

}  // namespace tenantdb::cluster
