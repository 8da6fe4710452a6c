#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>
#include <string_view>
#include <vector>

#include "base/coding.h"
#include "base/result.h"
#include "txn/store/checkpoint_file.h"
#include "txn/store/wal_entry.h"

namespace tenantdb::txn {

struct RecoveredCopy {
  CopyImage image;
  Result<void> damage;  // The copy must be quarantined.
};

// Brings a checkpoint's images up to the end of the WAL. It performs no I/O and opens no account.
// docs/storage.md has the decision table.
class Recovery {
 public:
  explicit Recovery(const std::vector<CopyImage>& images);

  // Fails only for an entry of an unknown format, or one that is malformed despite its checksum.
  Result<void> apply_entry(std::string_view entry);
  // Returns the copies, those with the most to redo first.
  std::vector<RecoveredCopy> finish();
  // Instead of finish(), if the WAL continues: an incomplete commit stays in its image.
  std::vector<RecoveredCopy> take_copies();

 private:
  struct State : RecoveredCopy {
    std::string records;  // Follow `image.chunks`, up to `image.end`.

    Result<void> append_records(std::string_view new_records);
    void end_chunk();
    void truncate_to(Head head);
  };

  void create_copy(CopyKey key, ByteReader& body);

  absl::flat_hash_map<CopyKey, State> copies_;
};

}  // namespace tenantdb::txn
