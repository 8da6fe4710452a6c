#include "engine/read_recorder.h"

#include <algorithm>

#include "base/coding.h"
#include "base/resources/allocation_sampler.h"

namespace tenantdb::engine {
namespace {

// About 4,000 integer keys.
constexpr std::size_t kMaxRecordedBytes = std::size_t{64} << 10;

}  // namespace

std::string encode_point_reads(std::vector<std::string> keys) {
  std::ranges::sort(keys);
  std::string encoded;
  for (std::string& key : keys) {
    append_length_prefixed(encoded, key += static_cast<char>(ReadKind::kPoint));
  }
  return encoded;
}

std::string ReadRecorder::stop_recording() {
  std::unique_lock lock(lock_);
  is_recording_ = false;
  byte_count_ = 0;
  const absl::btree_set<std::string> reads = std::exchange(reads_, {});
  lock.unlock();
  std::string encoded;
  for (const std::string& read : reads) {
    append_length_prefixed(encoded, read);
  }
  return encoded;
}

void ReadRecorder::add_read(std::string_view key, ReadKind kind) {
  const UnchargedScope uncharged;
  std::string read = std::string(key) + static_cast<char>(kind);
  const std::lock_guard guard(lock_);
  if (const std::size_t size = read.size();
      is_recording_ && reads_.insert(std::move(read)).second) {
    byte_count_ += size;
    is_recording_ = byte_count_ < kMaxRecordedBytes;
  }
}

}  // namespace tenantdb::engine
