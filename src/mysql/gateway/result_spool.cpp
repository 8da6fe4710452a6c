#include "mysql/gateway/result_spool.h"

#include <algorithm>

#include "base/hash.h"
#include "mysql/protocol/native_password.h"

namespace tenantdb::mysql {
namespace {

constexpr std::size_t kMaxMemoryBytes = 1 << 20;
// Each file counts as at least this large, which bounds an account's descriptors and read buffers.
constexpr std::size_t kMinFileCharge = 4 << 20;
// Cursors leave this much of their disk free, or a tenth of a small one.
constexpr std::uint64_t kMinFreeDiskBytes = std::uint64_t{4} << 30;

bool try_replace_charge(BufferReservation& reservation, std::size_t& total_bytes,
                        std::size_t& charge, std::size_t new_charge) {
  if (!reservation.try_resize(total_bytes - charge + new_charge)) {
    return false;
  }
  total_bytes += new_charge - std::exchange(charge, new_charge);
  return true;
}

Result<std::unique_ptr<File>> create_unnamed_file(const std::string& directory) {
  // Other users may have access to the directory, so the name must be unpredictable.
  const auto secret = generate_challenge();
  const std::string path = fmt::format("{}/tenantdb-cursor-{:016x}", directory,
                                       compute_hash64({secret.data(), secret.size()}));
  TDB_ASSIGN(auto file, get_posix_file_system().open_file(path, {.mode = OpenMode::kTruncate}));
  TDB_TRY(get_posix_file_system().remove_path(path));
  return file;
}

}  // namespace

ResultSpool::~ResultSpool() {
  try_charge_memory(0);
  try_charge_disk(0);
  if (file_ != nullptr) {
    resources_.context.runtime.run_blocking([this] { file_.reset(); });
  }
}

bool ResultSpool::try_charge_memory(std::size_t byte_count) {
  return try_replace_charge(resources_.memory, resources_.memory_bytes, memory_charge_, byte_count);
}

bool ResultSpool::try_charge_disk(std::size_t byte_count) {
  return try_replace_charge(resources_.disk, resources_.disk_bytes, disk_charge_, byte_count);
}

Result<void> ResultSpool::append_bytes(std::string_view bytes) {
  const std::uint64_t new_size = size_ + bytes.size();
  if (file_ == nullptr && new_size <= kMaxMemoryBytes && try_charge_memory(new_size)) {
    buffer_.append(bytes);
  } else if (try_charge_disk(std::max(new_size, kMinFileCharge))) {
    TDB_TRY(resources_.context.runtime.run_blocking([&] { return write_to_file(bytes); }));
    std::string().swap(buffer_);
    try_charge_memory(0);
  } else {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account's open cursors are too large: max_account_bytes={}",
                      resources_.context.cursor_disk_budget.get_max_account_bytes());
  }
  size_ = new_size;
  return {};
}

Result<void> ResultSpool::write_to_file(std::string_view bytes) {
  const std::string& directory = resources_.context.options.cursor_directory;
  TDB_ASSIGN(const DiskSpace space, get_posix_file_system().get_disk_space(directory));
  if (space.available_bytes < std::min(kMinFreeDiskBytes, space.total_bytes / 10) + bytes.size()) {
    return make_error(ErrorCode::kNoSpace, "sql.cursor_directory is full: available_bytes={}",
                      space.available_bytes);
  }
  if (file_ == nullptr) {
    TDB_ASSIGN(file_, create_unnamed_file(directory));
    TDB_TRY(write_blocks(0, buffer_));
  }
  return write_blocks(size_, bytes);
}

Result<void> ResultSpool::write_blocks(std::uint64_t offset, std::string_view bytes) {
  TDB_TRY(file_->write_at(offset, bytes));
  for (std::size_t start = 0; start < bytes.size(); start += kReadBytes) {
    const std::string_view block = bytes.substr(start, kReadBytes);
    unread_blocks_.push_back({block.size(), compute_hash64(block)});
  }
  return {};
}

Result<void> ResultSpool::fill_buffer() {
  buffer_.erase(0, read_offset_ - std::exchange(buffer_offset_, read_offset_));
  for (; buffer_.size() < kReadBytes && !unread_blocks_.empty(); unread_blocks_.pop_front()) {
    const std::uint64_t offset = buffer_offset_ + buffer_.size();
    std::string block(unread_blocks_.front().size, '\0');
    TDB_TRY(file_->read_at(offset, block));
    if (compute_hash64(block) != unread_blocks_.front().hash) {
      return make_error(ErrorCode::kCorruption,
                        "a cursor's file is damaged: directory={} offset={}",
                        resources_.context.options.cursor_directory, offset);
    }
    buffer_ += block;
  }
  return {};
}

Result<std::string_view> ResultSpool::read_bytes(std::size_t byte_count) {
  if (byte_count > size_ - read_offset_) {
    return Error{ErrorCode::kCorruption, "a cursor's result ends inside a packet"};
  }
  if (read_offset_ + byte_count > buffer_offset_ + buffer_.size()) {
    TDB_TRY(resources_.context.runtime.run_blocking([this] { return fill_buffer(); }));
  }
  read_offset_ += byte_count;
  return std::string_view(buffer_).substr(read_offset_ - byte_count - buffer_offset_, byte_count);
}

}  // namespace tenantdb::mysql
