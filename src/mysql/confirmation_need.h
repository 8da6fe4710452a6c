#pragma once

#include <cstdint>

#include "mysql/backend.h"

namespace tenantdb::mysql {

// Whether a request's reply needs proof that no newer owner existed when the request arrived.
enum class ConfirmationNeed : std::uint8_t {
  kOnlyOnError,  // Its success reveals nothing: ROLLBACK, and BEGIN or COMMIT with nothing to end.
  // These two are guesses. They decide only when the proof is obtained.
  kUnlikely,  // It will probably commit, which is a proof too.
  kLikely,
};

// `session` is from before the request. It reads only the statement's first words.
ConfirmationNeed predict_confirmation_need(const Request& request, const SessionSummary& session);

}  // namespace tenantdb::mysql
