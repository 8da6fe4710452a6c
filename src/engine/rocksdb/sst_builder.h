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
// buffers the stream and suspends while it writes a buffer. Finishing or
// ingesting reports the first error.
class SstBuilder final : public Writer {
 public:
  explicit SstBuilder(Instance& instance);
  // Removes files that were not ingested. Suspends.
  ~SstBuilder();

  void write(std::string_view key, std::optional<std::string_view> value) override;
  void erase_range(KeyRange range) override;
  // Requires: no key has been written.
  void write_state(Sequence sequence, std::string_view metadata);
  // Completes and syncs the files.
  Result<void> finish_files();
  // Ingests the files together with links to `newer_files`, if not null, whose keys override
  // theirs. After an error, the instance may or may not contain the change.
  Result<void> ingest_files(const SstBuilder* newer_files);

 private:
  const std::string& add_path();

  // These block.
  void yield_thread_periodically();
  Result<void> open_file();
  Result<void> finish_file();
  Result<void> write_buffer();
  Result<void> write_tombstone_file();
  Result<void> link_and_ingest(const SstBuilder* newer_files);

  Instance& instance_;
  std::size_t step_count_ = 0;
  bool has_large_value_ = false;
  std::string buffer_;
  std::vector<OwnedKeyRange> erased_ranges_;
  std::unique_ptr<rocksdb::SstFileWriter> file_;
  std::vector<std::string> paths_;
  Result<void> status_;
};

}  // namespace tenantdb::engine
