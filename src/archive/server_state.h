#pragma once

#include <map>

#include "archive/repository.h"

// Each server publishes how far it has archived its accounts. Their next owner, or its own next
// process, continues from there without any request for an idle account, and without opening it.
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

struct PublishedState {
  ServerState accounts;
  WallTime time;  // It reflects the server's packs from before then.
};

// By server, without what they have packed since. Damaged states are omitted.
Result<std::map<std::string, PublishedState>> read_published_states(Repository& repository);
// Also deletes the server's earlier states.
Result<void> write_server_state(Repository& repository, const std::string& server,
                                const ServerState& state);
// Includes what the server has packed since. A missing or damaged state is empty.
Result<ServerState> read_server_state(Repository& repository, const std::string& server);
Result<void> delete_server_state(Repository& repository, const std::string& server,
                                 const std::string& spared_key = "");

}  // namespace tenantdb::archive
