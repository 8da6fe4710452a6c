#pragma once

#include <optional>

#include "base/result.h"
#include "changelog/record.h"

namespace tenantdb::changelog {

// Reads committed records in order. Used by one task at a time.
class Reader {
 public:
  virtual ~Reader() = default;

  // Returns the next record, valid until the next call, or nullopt at the current end, which is
  // always a commit boundary. A later call returns what has been committed since. Suspends while
  // it reads from disk. kNotFound: retention has removed the record; the message names the oldest
  // one available. kCorruption names the file and offset.
  virtual Result<std::optional<Record>> read_next() = 0;
};

}  // namespace tenantdb::changelog
