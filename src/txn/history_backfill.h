#pragma once

#include <absl/functional/function_ref.h>

#include "changelog/missing_files.h"

namespace tenantdb::txn {

// Completes the change logs of a copy that was installed from a snapshot without them. It keeps the
// account open. Thread-safe; all functions but the first suspend.
class HistoryBackfill {
 public:
  virtual ~HistoryBackfill() = default;

  virtual changelog::MissingFiles& get_missing_files() = 0;
  // Stores `file` from the non-empty pieces that `read_piece` returns, and returns its errors
  // unchanged. Damage is kCorruption, or with `tolerates_damage` becomes this copy's
  // ToleratedDamage.
  virtual Result<void> store_file(const changelog::HistoryFile& file,
                                  absl::FunctionRef<Result<std::string>()> read_piece,
                                  bool tolerates_damage) = 0;
  // Gives up a file that retention has removed from the other copies.
  virtual void expire_file(const changelog::HistoryFile& file) = 0;
  // Makes the stored files durable, and returns whether the history is complete. The copy then has
  // no history sources.
  virtual Result<bool> try_complete() = 0;
};

}  // namespace tenantdb::txn
