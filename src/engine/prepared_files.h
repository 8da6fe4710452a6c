#pragma once

#include <cstddef>
#include <memory>
#include <string>
#include <vector>

#include "engine/engine.h"

namespace tenantdb::engine {

class Instance;
class SstBuilder;

// The SST files of a commit of any size, built ahead of it in bounded memory, for
// Engine::stage_files(). Keys must ascend. Used by one task at a time. write(), finish_files() and
// the destructor, which removes the files, suspend.
class PreparedFiles final : public Writer {
 public:
  // `directory` exists, on the engine's file system. Keys that share their first
  // `table_prefix_size` bytes form one written range.
  PreparedFiles(Environment& environment, std::string directory, std::size_t table_prefix_size);
  ~PreparedFiles();

  void write(std::string_view key, std::optional<std::string_view> value) override;
  // It may also follow finish_files(). Requires: `range` contains no written key.
  void erase_range(KeyRange range) override;
  // Syncs the files, and reports the first error of any write. Further writes may start at any key,
  // and override the earlier ones.
  Result<void> finish_files();

  const SstBuilder& get_builder() const { return *builder_; }
  const std::vector<OwnedKeyRange>& get_written_ranges() const { return written_ranges_; }
  const std::vector<OwnedKeyRange>& get_erased_ranges() const { return erased_ranges_; }

 private:
  const std::size_t table_prefix_size_;
  const std::unique_ptr<Instance> instance_;  // Never opened; it supplies the options.
  const std::unique_ptr<SstBuilder> builder_;
  std::vector<OwnedKeyRange> written_ranges_;  // Ascending.
  OwnedKeyRange* current_range_ = nullptr;     // Of the previous write, if its file is unfinished.
  std::vector<OwnedKeyRange> erased_ranges_;
};

}  // namespace tenantdb::engine
