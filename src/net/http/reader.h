#pragma once

#include <fmt/core.h>

#include <array>
#include <boost/beast/http/buffer_body.hpp>
#include <boost/beast/http/parser.hpp>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>

#include "net/network.h"

namespace tenantdb::net {

// Feeds consecutive HTTP messages from a stream to Beast's parser. Private to net/http/.
template <bool kIsRequest>
class HttpReader {
 public:
  using Parser = boost::beast::http::parser<kIsRequest, boost::beast::http::buffer_body>;

  explicit HttpReader(Stream& stream) : stream_(stream) {}

  void start_message() {
    parser_.emplace();
    parser_->body_limit(std::numeric_limits<std::uint64_t>::max());
  }

  // The remaining functions require start_message(), and may be called again after kTimeout. A
  // malformed message is kInvalidArgument.

  const Parser& get_parser() const { return *parser_; }

  Result<void> read_header(TimePoint deadline) {
    while (!parser_->is_header_done()) {
      TDB_TRY(parse_some(deadline));
    }
    return {};
  }

  // Returns "" at the end of the body.
  Result<std::string> read_body_part(TimePoint deadline) {
    while (!parser_->is_done()) {
      std::string part(kBufferBytes, '\0');
      auto& body = parser_->get().body();
      body.data = part.data();
      body.size = part.size();
      TDB_TRY(parse_some(deadline));
      part.resize(part.size() - body.size);
      if (!part.empty()) {
        return part;
      }
    }
    return std::string();
  }

 private:
  static constexpr std::size_t kBufferBytes = 16 << 10;
  static constexpr std::size_t kMaxUnparsedBytes = 64 << 10;

  // Consumes the header or a piece of the body, reading from the stream if necessary.
  Result<void> parse_some(TimePoint deadline) {
    while (true) {
      if (!unparsed_.empty()) {
        boost::beast::error_code error;
        unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
        if (!error || error == boost::beast::http::error::need_buffer) {
          return {};
        }
        if (error != boost::beast::http::error::need_more) {
          return make_error(ErrorCode::kInvalidArgument, "invalid HTTP message from {}: {}",
                            stream_.get_peer_address(), error.message());
        }
      }
      if (unparsed_.size() > kMaxUnparsedBytes) {
        return make_error(ErrorCode::kInvalidArgument, "HTTP chunk header from {} exceeds {} bytes",
                          stream_.get_peer_address(), kMaxUnparsedBytes);
      }
      TDB_ASSIGN(const std::size_t byte_count, stream_.read_some(read_buffer_, deadline));
      unparsed_.append(read_buffer_.data(), byte_count);
    }
  }

  Stream& stream_;
  std::optional<Parser> parser_;
  std::string unparsed_;
  std::array<char, kBufferBytes> read_buffer_;
};

}  // namespace tenantdb::net
