#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <string>

#include "txn/store/account_log.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// Writes one shared file: parts without any framing, each with consecutive records of one copy.
// All functions block.
class SharedFileWriter {
 public:
  // Creates the file only if it gets a part. It is removed when nothing refers to its path.
  SharedFileWriter(StoreContext& context, std::string path)
      : context_(context), path_(context.scratch.adopt_path(std::move(path))) {}

  // Replaces each run of the capture's chunks that are not kept with one part, which is readable
  // after finish(). Fails, without any effect, only if one of those chunks is unreadable.
  Result<void> add_tail(AccountLog::Capture& capture,
                        absl::FunctionRef<bool(const Chunk&)> is_kept);
  Result<void> write_if_full();
  // Makes the file durable.
  Result<void> finish();

  const ScratchSpace::Path& get_path() const { return path_; }
  std::uint64_t get_size() const { return written_bytes_ + buffer_.size(); }

 private:
  Result<Chunk> append_part(std::span<const Chunk> chunks, RecordIndex first);
  Result<void> write_buffer();

  StoreContext& context_;
  const ScratchSpace::Path path_;
  std::unique_ptr<File> file_;
  std::uint64_t written_bytes_ = 0;
  std::string buffer_;
};

}  // namespace tenantdb::txn
