#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "sql/session/session_context.h"

// A statement's outcome is its reply and what it has changed in its session. It is stored with the
// statement's commit, so that a later owner can answer in place of one that was lost.
namespace tenantdb::sql {

// Returns the outcome of the running statement, whose own commit follows.
std::string encode_outcome(SessionContext& context, ResultSink& sink,
                           std::size_t remaining_text_bytes);

struct RestoredOutcome {
  ExecutionResult result;
  std::string encoded_rows;  // See ResultSink::encode_rows().
  std::size_t remaining_text_bytes = 0;
  std::string step_results;
};

// Makes the running statement's changes to the session. Returns nullopt if they were too large to
// be stored.
std::optional<RestoredOutcome> restore_outcome(SessionContext& context, std::string_view outcome);

}  // namespace tenantdb::sql
