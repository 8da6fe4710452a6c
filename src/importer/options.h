#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"
#include "importer/connection.h"
#include "importer/source/logins.h"

namespace tenantdb::importer {

struct ImportOptions {
  AccountScope scope;  // Its databases are sorted and distinct.
  Endpoint source;
  std::string destination_authority_file;
  std::string system_time_zone;  // Of the source's machine. If empty, its offsets identify it.
  std::uint64_t connection_count = 8;
  std::uint64_t max_locked_bytes = std::uint64_t{32} << 20;
  // How long the source or the destination may be unreachable.
  Duration retry_timeout = 60s;
  // If set, a shell runs it once the destination serves, and again after an interruption.
  std::string switch_command;
  bool stops_before_switch = false;
  bool accepts_data_loss = false;
};

}  // namespace tenantdb::importer
