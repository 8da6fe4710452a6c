#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/time.h"
#include "cluster/directory/records.h"

// Placement policy, as pure functions of server registrations.
namespace tenantdb::cluster {

// A running server rewrites its registration at least this often.
inline constexpr Duration kMaxRegistrationInterval = 20s;
// It reads it at this interval, and so notices a directory that has lost data.
inline constexpr Duration kRegistrationCheckInterval = 2s;

enum class StandbyPlacement : std::uint8_t {
  kFinal,
  kProvisional,  // It stays for now, but another zone may become available.
  kNeedsOtherZone,
  kNeedsPeer,  // Its owner replicates to too many servers.
};

// Whether `server` has disk space for further copies.
bool has_disk_space(const ServerRecord& server);
// Whether it has, and is not draining.
bool has_capacity(const ServerRecord& server);
// Whether it has capacity, and is running by the age of its registration.
bool accepts_copies(const ServerRecord& server, WallTime now);
// No account's only copy goes to such a disk; see DiskRecord::confirmation_time.
void remove_unconfirmed_disks(std::vector<ServerRecord>& servers, WallTime now);
std::string describe_unconfirmed_disk(const std::string& server);

// Draws a server that accepts copies, favouring free disk space and low load. Registrations lag, so
// a draw spreads a burst of placements that always taking the best server would concentrate.
std::optional<std::string> choose_server(std::span<const ServerRecord> servers, WallTime now,
                                         std::uint64_t random);

// The at most `peer_count` servers on which a server in `zone` places standbys: the first of its
// `ring_successors` that accept copies, in other zones if there are any.
std::vector<ServerRecord> select_peers(const std::string& zone,
                                       std::span<const ServerRecord> ring_successors,
                                       std::size_t peer_count, WallTime now);

}  // namespace tenantdb::cluster
