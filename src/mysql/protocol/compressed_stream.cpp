#include "mysql/protocol/compressed_stream.h"

#define ZLIB_CONST
#include <zlib.h>

#include <algorithm>
#include <string>

#include "base/check.h"
#include "base/coding.h"
#include "base/task.h"

namespace tenantdb::mysql {
namespace {

// The payload's length (3 bytes), a sequence id, and the inflated length (3), which is 0 if the
// payload is not compressed.
constexpr std::size_t kHeaderBytes = 7;
constexpr std::uint32_t kLengthMask = 0xFFFFFF;
constexpr std::size_t kInputBytes = 16 << 10;
constexpr std::size_t kMinCompressedBytes = 256;
// Compressing this much takes under a millisecond.
constexpr std::size_t kMaxWrittenFrameBytes = 32 << 10;

class CompressedStream final : public net::Stream {
 public:
  CompressedStream(net::Stream& stream, std::string_view initial_bytes)
      : stream_(stream), input_(initial_bytes) {
    TDB_CHECK(inflateInit(&inflater_) == Z_OK, "inflateInit failed");
  }
  CompressedStream(const CompressedStream&) = delete;
  ~CompressedStream() override { inflateEnd(&inflater_); }

  Result<std::size_t> read_some(std::span<char> buffer, TimePoint deadline) override {
    while (true) {
      yield_if_due();
      if (payload_bytes_ == 0 && !is_inflating_) {
        TDB_TRY(read_header(deadline));
        continue;
      }
      if (payload_bytes_ != 0 && !may_have_output_) {
        TDB_TRY(fill_input(1, deadline));
      }
      TDB_ASSIGN(const std::size_t byte_count, decode_payload(buffer));
      if (byte_count != 0) return byte_count;
    }
  }

  Result<void> write_all(std::string_view data, TimePoint deadline) override {
    std::string frames;
    for (std::size_t offset = 0; offset < data.size(); offset += kMaxWrittenFrameBytes) {
      if (offset != 0) yield_if_due();
      append_frame(frames, data.substr(offset, kMaxWrittenFrameBytes));
    }
    return stream_.write_all(frames, deadline);
  }

  void shut_down() override { stream_.shut_down(); }
  void interrupt_read() override { stream_.interrupt_read(); }
  bool is_closed() const override { return stream_.is_closed(); }
  std::string get_peer_address() const override { return stream_.get_peer_address(); }

 private:
  std::string_view get_input() const { return std::string_view(input_).substr(input_offset_); }

  Result<void> fill_input(std::size_t byte_count, TimePoint deadline) {
    while (get_input().size() < byte_count) {
      input_.erase(0, std::exchange(input_offset_, 0));
      const std::size_t size = input_.size();
      input_.resize(size + kInputBytes);
      const Result<std::size_t> received =
          stream_.read_some(std::span(input_).subspan(size), deadline);
      input_.resize(size + (received ? *received : 0));
      if (!received) return received.error();
    }
    return {};
  }

  Result<void> read_header(TimePoint deadline) {
    TDB_TRY(fill_input(kHeaderBytes, deadline));
    const char* const header = get_input().data();
    input_offset_ += kHeaderBytes;
    payload_bytes_ = load_fixed<std::uint32_t>(header) & kLengthMask;
    sequence_id_ = static_cast<std::uint8_t>(header[3] + 1);
    inflated_bytes_ = load_fixed<std::uint32_t>(header + 3) >> 8;
    is_inflating_ = inflated_bytes_ != 0;
    if (is_inflating_) inflateReset(&inflater_);
    return {};
  }

  Result<std::size_t> decode_payload(std::span<char> buffer) {
    const std::string_view input = get_input().substr(0, payload_bytes_);
    if (!is_inflating_) {
      const std::size_t byte_count = input.copy(buffer.data(), buffer.size());
      consume_payload(byte_count);
      return byte_count;
    }
    inflater_.next_in = reinterpret_cast<const Bytef*>(input.data());
    inflater_.avail_in = static_cast<uInt>(input.size());
    inflater_.next_out = reinterpret_cast<Bytef*>(buffer.data());
    inflater_.avail_out = static_cast<uInt>(buffer.size());
    const int status = inflate(&inflater_, Z_NO_FLUSH);
    consume_payload(input.size() - inflater_.avail_in);
    is_inflating_ = status != Z_STREAM_END;
    may_have_output_ = is_inflating_ && inflater_.avail_out == 0;
    const bool is_valid =
        is_inflating_ ? (status == Z_OK || (status == Z_BUF_ERROR && payload_bytes_ != 0)) &&
                            inflater_.total_out <= inflated_bytes_
                      : payload_bytes_ == 0 && inflater_.total_out == inflated_bytes_;
    if (!is_valid) {
      return make_error(ErrorCode::kCorruption,
                        "malformed compressed frame: zlib_status={} declared_bytes={}", status,
                        inflated_bytes_);
    }
    return buffer.size() - inflater_.avail_out;
  }

  void consume_payload(std::size_t byte_count) {
    input_offset_ += byte_count;
    payload_bytes_ -= byte_count;
  }

  void append_frame(std::string& frames, std::string_view bytes) {
    std::string compressed(bytes.size() >= kMinCompressedBytes ? bytes.size() : 0, '\0');
    uLongf size = compressed.size();
    const bool is_compressed =
        size != 0 &&
        compress2(reinterpret_cast<Bytef*>(compressed.data()), &size,
                  reinterpret_cast<const Bytef*>(bytes.data()), bytes.size(), Z_BEST_SPEED) == Z_OK;
    const std::string_view payload =
        is_compressed ? std::string_view(compressed).substr(0, size) : bytes;
    append_fixed<std::uint32_t>(frames, payload.size() | static_cast<std::uint32_t>(sequence_id_++)
                                                             << 24);
    append_fixed<std::uint32_t>(frames, is_compressed ? bytes.size() : 0);
    frames.pop_back();
    frames += payload;
  }

  net::Stream& stream_;
  std::string input_;
  std::size_t input_offset_ = 0;
  z_stream inflater_{};
  std::size_t payload_bytes_ = 0;   // The unread ones of the current frame.
  std::size_t inflated_bytes_ = 0;  // As its header declares.
  bool is_inflating_ = false;
  bool may_have_output_ = false;  // The inflater may yield more without further input.
  std::uint8_t sequence_id_ = 0;  // Of the next written frame.
};

}  // namespace

std::unique_ptr<net::Stream> make_compressed_stream(net::Stream& stream,
                                                    std::string_view initial_bytes) {
  return std::make_unique<CompressedStream>(stream, initial_bytes);
}

}  // namespace tenantdb::mysql
