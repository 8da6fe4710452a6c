#pragma once

#include "archive/layout.h"
#include "txn/account.h"

namespace tenantdb::archive {

// Whole commits on their way into a pack or a segment.
struct CommitBatch {
  std::string account_name;
  Extent extent;  // Without its key and block.
  std::string records;
};

// An account that can still be undropped is called NAME~ID. Only its snapshots store that suffix.
inline std::string remove_drop_suffix(const std::string& name) {
  return name.substr(0, name.find('~'));
}

// Reads up to the first commit boundary at or after `target_bytes`. At the stream's end the batch
// has no records. A commit that does not fit a block, which only version 1 of the change record
// allows, is kResourceExhausted, and the stream then continues after it.
Result<CommitBatch> read_batch(txn::CommitStream& stream, const Origin& origin,
                               const std::string& account_name, std::size_t target_bytes);

}  // namespace tenantdb::archive
