#pragma once

#include <map>
#include <string>
#include <vector>

#include "cluster/directory/records.h"
#include "simulator/environment/object_store.h"

namespace tenantdb::simulator {

struct World;

// Tracks which copies and witnesses' logs have stored the acknowledged commits, and checks that no
// write of a record drops the last of them beside the owner.
class CommitHolders {
 public:
  explicit CommitHolders(World& world) : world_(world) {}

  void record_acknowledgement(AccountId account, Sequence sequence);
  // For a write by the server on `host` that has just applied.
  void check_write(const std::string& host, const cluster::AccountRecord& before,
                   const cluster::AccountRecord& after);
  // Checks that the archive could restore the commits that those writes have left to it.
  void check_archived_commits();

 private:
  struct ArchiveClaim {
    cluster::AccountRecord record;
    ObjectService::Objects objects;  // At the time of its write.
    Sequence sequence{};             // The archive must restore this commit.
  };
  struct Holder {
    Sequence start{};  // It has stored the commits after this one, through `end`.
    Sequence end{};
    bool is_witness = false;
    // Commits have waited for it, and its server has not reported it as damaged or outdated since.
    bool is_trusted = false;
    TimePoint sample_time;
  };
  struct Account {
    Epoch epoch{};
    Sequence acknowledged{};
    std::map<CopyId, Holder> holders;
  };

  void add_members(const cluster::AccountRecord& record);
  void sample_holders(AccountId id);
  // The last of the consecutive commits after `start` that `record` names a holder of, beside the
  // owner. Commits have waited for the members of `previous`, which is the record before it.
  Sequence find_covered_end(const cluster::AccountRecord& previous,
                            const cluster::AccountRecord& record, Sequence start);

  World& world_;
  std::map<AccountId, Account> accounts_;
  std::vector<ArchiveClaim> archive_claims_;
};

}  // namespace tenantdb::simulator
