#include "engine/prepared_files.h"

#include "engine/rocksdb/instance.h"
#include "engine/rocksdb/sst_builder.h"

namespace tenantdb::engine {

PreparedFiles::PreparedFiles(Environment& environment, std::string directory,
                             std::size_t table_prefix_size)
    : table_prefix_size_(table_prefix_size),
      instance_(std::make_unique<Instance>(environment.get_resources(), std::move(directory),
                                           Instance::Mode::kWritable)),
      builder_(std::make_unique<SstBuilder>(*instance_)) {}

PreparedFiles::~PreparedFiles() = default;

void PreparedFiles::write(std::string_view key, std::optional<std::string_view> value) {
  if (written_ranges_.empty() ||
      !written_ranges_.back().lower.starts_with(key.substr(0, table_prefix_size_))) {
    written_ranges_.push_back({.lower = std::string(key)});
  }
  written_ranges_.back().upper.assign(key).push_back('\0');
  builder_->write(key, value);
}

void PreparedFiles::erase_range(KeyRange range) {
  erased_ranges_.push_back({std::string(range.lower), std::string(range.upper)});
}

Result<void> PreparedFiles::finish_files() {
  return builder_->finish_files();
}

const std::vector<std::string>& PreparedFiles::get_paths() const {
  return builder_->get_paths();
}

}  // namespace tenantdb::engine
