#include "mysql/split_messages.h"

#include "base/coding.h"
#include "base/resources/session_meter.h"
#include "net/rpc.h"

namespace tenantdb::mysql {
namespace {

// An encoded request or reply starts with a length, which cannot be this large in so few bytes.
constexpr char kAnnouncementMarker = '\xff';
constexpr std::size_t kAnnouncementBytes = 1 + sizeof(std::uint64_t);
constexpr std::size_t kPartBytes = 64 << 10;

}  // namespace

Result<void> send_split_message(std::string_view message,
                                absl::FunctionRef<Result<void>(std::string_view)> send) {
  if (message.size() <= kMaxUnsplitMessageBytes) [[likely]] {
    return send(message);
  }
  std::string announcement(1, kAnnouncementMarker);
  append_fixed<std::uint64_t>(announcement, message.size());
  TDB_TRY(send(announcement));
  for (std::size_t offset = 0; offset < message.size(); offset += kPartBytes) {
    TDB_TRY(send(message.substr(offset, kPartBytes)));
  }
  return {};
}

std::size_t get_announced_bytes(std::string_view message) {
  return message.size() == kAnnouncementBytes && message.front() == kAnnouncementMarker
             ? load_fixed<std::uint64_t>(message.data() + 1)
             : 0;
}

Result<std::string> receive_message_parts(std::size_t byte_count,
                                          absl::FunctionRef<Result<std::string>()> receive) {
  if (byte_count > net::kMaxRpcMessageBytes) {
    return make_error(ErrorCode::kCorruption, "forwarded message is too large: bytes={}",
                      byte_count);
  }
  leave_loop_if_large(byte_count);
  std::string message;
  message.reserve(byte_count);
  while (message.size() < byte_count) {
    TDB_ASSIGN(const std::string part, receive());
    message.append(part);
  }
  return message;
}

}  // namespace tenantdb::mysql
