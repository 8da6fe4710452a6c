#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <string>
#include <string_view>

#include "base/result.h"

// A large forwarded request or reply travels as an announcement of its size, followed by parts. It
// then holds up neither the other sessions on its connection nor an event loop, and the receiver
// can wait for memory before it accepts the parts.
namespace tenantdb::mysql {

inline constexpr std::size_t kMaxUnsplitMessageBytes = 320 << 10;

Result<void> send_split_message(std::string_view message,
                                absl::FunctionRef<Result<void>(std::string_view)> send);

// Returns 0 unless `message` is an announcement.
std::size_t get_announced_bytes(std::string_view message);
Result<std::string> receive_message_parts(std::size_t byte_count,
                                          absl::FunctionRef<Result<std::string>()> receive);

}  // namespace tenantdb::mysql
