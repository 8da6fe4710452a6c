#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "archive/chain.h"
#include "archive/packs.h"

// Which accounts have had a name since the target time of a restore.
namespace tenantdb::archive {

// An account that has had `name`. Neither name has the suffix of a dropped account.
struct NameSuccessor {
  AccountId id{};
  std::string name;
  std::string next_name;  // The one that it took after `name`, or else `name`.
  Chain chain;            // Empty for the restored account itself.
};

// `packed` are the account's entries in packs.
Result<std::string> read_extent_name(Repository& repository, const std::vector<PackEntry>& packed,
                                     const Extent& extent);

class NameHistory {
 public:
  struct LatestState {
    std::string name;
    WallTime name_time;
    Chain chain;
  };

  NameHistory(Repository& repository, WallTime target_time)
      : repository_(repository), target_time_(target_time) {}

  // Returns the account's names. Skips the objects that are damaged or missing. Calls of it may be
  // concurrent.
  Result<std::set<std::string>> add_account(AccountId id, const AccountListing& listing,
                                            const std::vector<PackEntry>& packed,
                                            LatestState state);
  // Starts with the holders of `name`, which account `id` had at `name_time`, newest first and up
  // to that account. The holders of each listed account's next name follow in the same order.
  std::vector<NameSuccessor> list_successors(AccountId id, const std::string& name,
                                             WallTime name_time) const;

 private:
  // Whether an account still has the name, and when it was last known to have it.
  using Recency = std::pair<bool, WallTime>;

  std::string find_next_name(AccountId id, const std::string& name) const;

  Repository& repository_;
  const WallTime target_time_;
  SpinLock lock_;  // For add_account().
  std::map<AccountId, LatestState> states_;
  std::map<std::string, std::map<AccountId, Recency>> holders_by_name_;
  std::map<AccountId, std::map<std::string, Recency>> names_by_holder_;
};

}  // namespace tenantdb::archive
