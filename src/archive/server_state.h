#pragma once

#include <map>

#include "archive/repository.h"

// Each server publishes how far it has archived its accounts. Their next owner, or its own next
// process, continues from there without any request for an idle account, and without opening it.
// It also publishes which accounts its packs hold, whether or not it still owns them.
namespace tenantdb::archive {

struct ArchivedPosition {
  std::string name;
  Origin origin;
  Head head;                       // In packs or segments.
  std::uint64_t packed_bytes = 0;  // Of the commits that only packs have.
  Duration packed_age{};           // Of the oldest of them.
  bool has_problem = false;
  std::string placement;  // From encode_placement().
};

using ServerState = std::map<AccountId, ArchivedPosition>;

// The accounts that have commits in one server's packs.
struct PackedAccounts {
  struct Account {
    WallTime last_pack_time;  // No pack that may have its commits is later.
    Origin origin;            // These two are of the last pack that is known to be written.
    Head head;
  };

  // `is_written` is false for a failed upload, which may still take effect.
  void add_extent(const Extent& extent, WallTime pack_time, bool is_written);
  void forget_packs_before(WallTime time);

  std::map<AccountId, Account> accounts;
  WallTime start_time = WallTime::max();  // Earlier packs may have any account. 0 if none remain.
};

struct PublishedState {
  ServerState accounts;
  PackedAccounts packed;
  WallTime time;  // It reflects the server's packs from before then.
};

// By server, without what they have packed since. A damaged state is empty.
Result<std::map<std::string, PublishedState>> read_published_states(Repository& repository);
// Also deletes the server's earlier states.
Result<void> write_server_state(Repository& repository, const std::string& server,
                                const ServerState& state, const PackedAccounts& packed);
// Includes what the server has packed since. A missing or damaged state is empty.
Result<PublishedState> read_server_state(Repository& repository, const std::string& server);
Result<void> delete_server_state(Repository& repository, const std::string& server,
                                 const std::string& spared_key = "");

}  // namespace tenantdb::archive
