#pragma once

#include <string_view>

#include "cluster/directory/records.h"

namespace tenantdb::cluster {

// `servers` has one letter each for the owner, the standby, one or more candidates and the move's
// destination, or '-' for none.
inline AccountRecord make_record(std::string_view servers, std::uint64_t epoch = 1) {
  const auto make_location = [](char server) { return CopyLocation{{server}, CopyId(server)}; };
  AccountRecord record{.epoch = Epoch{epoch}, .owner = make_location(servers[0])};
  if (servers[1] != '-') {
    record.standbys = {make_location(servers[1])};
  }
  for (const char server : servers.substr(2, servers.size() - 3)) {
    if (server != '-') {
      record.candidates.push_back(make_location(server));
    }
  }
  if (servers.back() != '-') {
    record.move = MoveRequest{MoveId{1}, {servers.back()}};
  }
  return record;
}

}  // namespace tenantdb::cluster
