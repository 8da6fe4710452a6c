#pragma once

#include <cstdint>
#include <string>

#include "base/time.h"
#include "importer/connection.h"
#include "importer/source/logins.h"

namespace tenantdb::importer {

// These apply in both directions.
struct TransferOptions {
  std::string tenantdb_authority_file;
  std::uint64_t connection_count = 8;
  // How long the source or the destination may be unreachable.
  Duration retry_timeout = 60s;
  // If set, a shell runs it once the destination serves, and again after an interruption.
  std::string switch_command;
  bool stops_before_switch = false;
};

struct ImportOptions : TransferOptions {
  AccountScope scope;  // Its databases are sorted and distinct.
  Endpoint source;
  std::string system_time_zone;  // Of the source's machine. If empty, its offsets identify it.
  std::uint64_t max_locked_bytes = std::uint64_t{32} << 20;
  bool accepts_data_loss = false;
  bool allows_rollback = false;
  bool handles_signals = true;  // Otherwise the caller keeps them from interrupting a switch.
};

struct ExportOptions : TransferOptions {
  std::string account_name;
  // For a rollback, the import's record supplies what `destination` and `has_tls_mode` leave open.
  Endpoint destination;
  bool has_tls_mode = false;
  bool is_rollback = false;
};

}  // namespace tenantdb::importer
