#pragma once

#include <cstddef>
#include <optional>
#include <string_view>

#include "changelog/record.h"
#include "txn/store/account_log.h"

namespace tenantdb::txn {

// Reads an AccountLog's queue record by record. Used by one task at a time.
class QueueReader {
 public:
  QueueReader(StoreContext& context, const AccountLog& log, RecordIndex first)
      : context_(context), log_(log), next_index_(first) {}

  RecordIndex get_next_index() const { return next_index_; }
  // Returns the next record, valid until the next call, or nullopt at the log's end or after the
  // commit `last`, which must not decrease. kNotFound: the record has left the queue. Suspends
  // only for records on disk.
  Result<std::optional<changelog::Record>> read_next(Sequence last);
  // Requires: read_next() has failed.
  void skip_to(RecordIndex index);

 private:
  StoreContext& context_;
  const AccountLog& log_;
  RecordIndex next_index_;
  ChunkList chunks_;
  std::size_t begun_count_ = 0;  // Of `chunks_`.
  std::string_view records_;     // The rest of the last begun chunk.
};

}  // namespace tenantdb::txn
