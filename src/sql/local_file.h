#pragma once

#include <string_view>

#include "base/result.h"

namespace tenantdb::sql {

// Bytes that can be read any number of times, in parts.
class FileParts {
 public:
  virtual void rewind() = 0;
  // Returns the next part, which is valid until the next call, and empty at the end. May suspend.
  virtual Result<std::string_view> read_part() = 0;

 protected:
  ~FileParts() = default;
};

// The client's file for LOAD DATA LOCAL.
struct LocalFile {
  std::string_view contents;
  FileParts* parts = nullptr;  // Replaces `contents` for a file that is too large for memory.
};

}  // namespace tenantdb::sql
