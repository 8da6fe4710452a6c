#pragma once

#include <cstdint>
#include <string>

#include "base/file_system.h"
#include "base/runtime.h"

namespace tenantdb::cluster {

// The files of a data directory that each hold one decimal number. Both functions suspend.
struct NumberFiles {
  Runtime& runtime;
  FileSystem& file_system;
  std::string directory;

  // A missing file counts as 0.
  Result<std::int64_t> read_number(const std::string& name) const;
  // Atomic and durable.
  Result<void> write_number(const std::string& name, std::int64_t number) const;
};

}  // namespace tenantdb::cluster
