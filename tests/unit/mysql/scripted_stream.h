#pragma once

#include <algorithm>
#include <string_view>

#include "net/network.h"

namespace tenantdb::mysql {

// Delivers `input` in reads of at most `read_bytes`, with an interrupt before each.
class ScriptedStream final : public net::Stream {
 public:
  ScriptedStream(std::string_view input, std::size_t read_bytes)
      : input_(input), read_bytes_(read_bytes) {}

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint /*deadline*/) override {
    is_interrupted_ = !is_interrupted_;
    if (is_interrupted_ || input_.empty()) {
      return Error{is_interrupted_ ? ErrorCode::kCancelled : ErrorCode::kEndOfStream, {}};
    }
    const std::size_t byte_count = input_.copy(buffer.data(), std::min(buffer.size(), read_bytes_));
    input_.remove_prefix(byte_count);
    return byte_count;
  }

  Result<void> write_all(std::string_view /*data*/, TimePoint /*deadline*/) override { return {}; }
  void shut_down() override { input_ = {}; }
  void interrupt_read() override {}
  bool is_closed() const override { return input_.empty(); }
  std::string get_peer_address() const override { return "script"; }

 private:
  std::string_view input_;
  const std::size_t read_bytes_;
  bool is_interrupted_ = false;
};

}  // namespace tenantdb::mysql
