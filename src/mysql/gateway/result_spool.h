#pragma once

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>

#include "base/file_system.h"
#include "mysql/context.h"

namespace tenantdb::mysql {

// Bytes that are first written and then read once, in memory or in an unnamed file.
class ResultSpool {
 public:
  // What all spools of one connection share.
  struct Resources {
    Resources(Context& server_context, AccountId account)
        : context(server_context),
          memory(context.cursor_memory_budget, account),
          disk(context.cursor_disk_budget, account) {}

    Context& context;
    BufferReservation memory;
    BufferReservation disk;
    std::size_t memory_bytes = 0;
    std::size_t disk_bytes = 0;
  };

  static constexpr std::size_t kReadBytes = 64 << 10;

  explicit ResultSpool(Resources& resources) : resources_(resources) {}
  ResultSpool(const ResultSpool&) = delete;
  ~ResultSpool();

  // Fails with kResourceExhausted, kNoSpace or kIoError.
  Result<void> append_bytes(std::string_view bytes);
  // The result is valid until the next call. Requires: `byte_count` is at most kReadBytes.
  Result<std::string_view> read_bytes(std::size_t byte_count);
  bool is_at_end() const { return read_offset_ == size_; }

 private:
  // A part of the file. A failed write-back can change its bytes without an error.
  struct Block {
    std::size_t size;
    std::uint64_t hash;
  };

  bool try_charge_memory(std::size_t byte_count);
  bool try_charge_disk(std::size_t byte_count);
  Result<void> write_to_file(std::string_view bytes);
  Result<void> write_blocks(std::uint64_t offset, std::string_view bytes);
  Result<void> fill_buffer();

  Resources& resources_;
  std::size_t memory_charge_ = 0;
  std::size_t disk_charge_ = 0;
  std::unique_ptr<File> file_;
  std::deque<Block> unread_blocks_;
  std::uint64_t size_ = 0;
  std::uint64_t read_offset_ = 0;
  std::string buffer_;  // All bytes, or with a file those that were read last.
  std::uint64_t buffer_offset_ = 0;
};

}  // namespace tenantdb::mysql
