#include "engine/prepared_files.h"

#include <algorithm>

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
  const std::string_view prefix = key.substr(0, table_prefix_size_);
  if (current_range_ == nullptr || !current_range_->lower.starts_with(prefix)) {
    auto range = std::ranges::lower_bound(written_ranges_, prefix, {}, &OwnedKeyRange::lower);
    if (range == written_ranges_.end() || !range->lower.starts_with(prefix)) {
      range = written_ranges_.insert(range, {.lower = std::string(key)});
    } else if (key < range->lower) {
      range->lower = key;
    }
    current_range_ = &*range;
  }
  if (key >= current_range_->upper) {
    current_range_->upper.assign(key).push_back('\0');
  }
  builder_->write(key, value);
}

void PreparedFiles::erase_range(KeyRange range) {
  erased_ranges_.push_back({std::string(range.lower), std::string(range.upper)});
}

Result<void> PreparedFiles::finish_files() {
  current_range_ = nullptr;
  return builder_->finish_files();
}

}  // namespace tenantdb::engine
