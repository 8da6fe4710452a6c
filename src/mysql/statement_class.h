#pragma once

#include <cstdint>
#include <string_view>

namespace tenantdb::mysql {

enum class StatementClass : std::uint8_t {
  // These three are exact: the statement has no further clause.
  kBegin,
  kCommit,
  kRollback,
  // These go by the first word.
  kWrite,
  kKill,
  kSet,
  kOther,
};

// Of the first statement in `text`, without parsing it.
StatementClass classify_statement(std::string_view text);

}  // namespace tenantdb::mysql
