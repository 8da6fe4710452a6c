#pragma once

#include <compare>

#include "cluster/epoch.h"

namespace tenantdb::cluster {

// A point in an account's history, as one owner has reported it.
struct CommitWatermark {
  Epoch owner_epoch{};  // In which that server became the owner; 0 if unknown.
  Sequence sequence{};

  auto operator<=>(const CommitWatermark&) const = default;
};

// Whether an owner that began with the log `inherited` lacks commits that an earlier owner has
// acknowledged up to `acknowledged`. Its own commits do not count, since they reuse the sequences.
// `account recover` accepts any loss before it.
constexpr bool lacks_commits(CommitWatermark inherited, CommitWatermark acknowledged) {
  return acknowledged.owner_epoch != Epoch{} && acknowledged.owner_epoch < inherited.owner_epoch &&
         acknowledged.sequence > inherited.sequence &&
         !is_recovered_between(acknowledged.owner_epoch, inherited.owner_epoch);
}

}  // namespace tenantdb::cluster
