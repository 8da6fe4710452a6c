#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "sql/programs/call_stack.h"

namespace tenantdb::sql {

// A running CALL, and its encoding for another server. The gateway keeps a complete encoding from
// the end of the last request. Each commit stores a partial one, which omits the large values that
// the gateway has, and the procedures' text. Encodings are signed with the account's session key,
// because they decide which code runs with a definer's privileges. Methods throw SqlError.
struct CallState {
  explicit CallState(SessionContext& context);

  std::string encode_complete(SessionContext& context);
  // Returns nullopt beyond `max_bytes`.
  std::optional<std::string> encode_partial(SessionContext& context, std::size_t max_bytes) const;
  // Takes the state from the last of `encodings`, and what that omits from the others.
  void decode(SessionContext& context, std::span<const std::string> encodings);

  std::string signing_key;  // It is loaded first, because a former owner could not read it.
  CallStack stack;
  std::size_t remaining_text_bytes = 0;  // Of the statements that follow in the client's command.
  bool has_committed = false;
  absl::flat_hash_set<std::uint64_t> exported_blobs;  // The keys of those that the gateway has.
};

}  // namespace tenantdb::sql
