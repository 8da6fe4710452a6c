#pragma once

#include <fmt/core.h>

#include <array>
#include <boost/beast/http/parser.hpp>
#include <boost/beast/http/string_body.hpp>
#include <cstdint>
#include <optional>
#include <string>

#include "net/network.h"

namespace tenantdb::net {

// Feeds consecutive HTTP messages from a stream to Beast's parser. Private to net/http/.
template <bool kIsRequest>
class HttpReader {
 public:
  using Parser = boost::beast::http::parser<kIsRequest, boost::beast::http::string_body>;

  explicit HttpReader(Stream& stream) : stream_(stream) {}

  void start_message(std::uint64_t max_body_bytes) {
    parser_.emplace();
    parser_->body_limit(max_body_bytes);
  }

  // Requires: start_message() has been called.
  Parser& get_parser() { return *parser_; }

  // Consumes the header or a piece of the body, reading from the stream if necessary. A malformed
  // or oversized message is kInvalidArgument. May be called again after kTimeout.
  Result<void> parse_some(TimePoint deadline) {
    while (true) {
      if (!unparsed_.empty()) {
        boost::beast::error_code error;
        unparsed_.erase(0, parser_->put(boost::asio::buffer(unparsed_), error));
        if (!error) {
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

 private:
  static constexpr std::size_t kMaxUnparsedBytes = 64 << 10;

  Stream& stream_;
  std::optional<Parser> parser_;
  std::string unparsed_;
  std::array<char, 16 << 10> read_buffer_;
};

}  // namespace tenantdb::net
