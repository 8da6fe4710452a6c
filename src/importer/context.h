#pragma once

#include <cstdint>
#include <span>

#include "importer/destination/copy_state.h"

namespace tenantdb::importer {

// What the steps of one connected attempt share.
struct ImportContext {
  Endpoint source_endpoint;
  std::span<const std::string> databases;
  ProgressListener& progress;
  ConnectionPool source;
  ConnectionPool destination;
  CopyState state;
};

}  // namespace tenantdb::importer
