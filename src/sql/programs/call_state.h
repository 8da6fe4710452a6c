#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "sql/programs/call_stack.h"

namespace tenantdb::sql {

// A running CALL. While it is suspended, SessionProgress::call holds its encoding. The programs'
// text and the rows of cursors are in SessionSettings::call_blobs, so that they reach the gateway
// once. Both are signed with the account's session key, because they decide which code runs with a
// definer's privileges. Methods throw SqlError.
struct CallState {
  // For the variables and cursors of a suspended call, of which the gateway holds a copy.
  static constexpr std::size_t kMaxValueBytes = std::size_t{64} << 20;

  explicit CallState(SessionContext& context);

  // Of variables and cursors. It may stop counting beyond kMaxValueBytes.
  std::size_t count_value_bytes() const;
  void encode_state(SessionContext& context);
  void decode_state(SessionContext& context);
  // Restores the saved variables of a suspended call that ends without having been decoded.
  static void restore_suspended_variables(SessionContext& context);
  // What the current step has computed, for the outcome of its commit. It is never empty.
  std::string encode_results() const;
  void decode_results(std::string_view bytes);

  std::string signing_key;  // It is loaded first, because a former owner could not read it.
  CallStack stack;
  std::uint64_t step_count = 0;
  bool has_committed = false;
  std::size_t inlined_blob_bytes = 0;  // Since a blob was last added to the settings. Not encoded.
};

}  // namespace tenantdb::sql
