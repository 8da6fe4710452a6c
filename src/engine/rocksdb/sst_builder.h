#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/result.h"
#include "engine/engine.h"

namespace rocksdb {
class SstFileWriter;
}

namespace tenantdb::engine {

class Instance;

// Writes an ascending stream of keys to new SST files and ingests them as one atomic change. It
// buffers the stream and suspends while it writes a buffer. finish() reports the first error.
class SstBuilder final : public Writer {
 public:
  SstBuilder(Instance& instance, Sequence sequence, std::string_view metadata);
  // Removes files that were not ingested. Suspends.
  ~SstBuilder();

  void write(std::string_view key, std::optional<std::string_view> value) override;
  void erase_range(KeyRange range) override;
  // After an error, the instance may or may not contain the change.
  Result<void> finish();

 private:
  // These block.
  void yield_thread_periodically();
  Result<void> open_file();
  Result<void> finish_file();
  Result<void> write_buffer();
  Result<void> write_tombstone_file();
  Result<void> ingest_files();

  Instance& instance_;
  std::size_t step_count_ = 0;
  std::string buffer_;
  std::vector<OwnedKeyRange> erased_ranges_;
  std::unique_ptr<rocksdb::SstFileWriter> file_;
  std::vector<std::string> paths_;
  Result<void> status_;
};

}  // namespace tenantdb::engine
