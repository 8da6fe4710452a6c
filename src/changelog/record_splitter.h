#pragma once

#include <string>
#include <string_view>

#include "changelog/record.h"

namespace tenantdb::changelog {

// Finds the records in an untrusted byte stream that arrives in parts of any size.
class RecordSplitter {
 public:
  // Checks and visits each record that `bytes` completes.
  Result<void> add_bytes(std::string_view bytes, RecordVisitor visitor);
  // Whether the bytes so far end with a record.
  bool is_at_boundary() const { return pending_.empty(); }

 private:
  std::string pending_;
};

}  // namespace tenantdb::changelog
