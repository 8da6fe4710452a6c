#include "mysql/backend.h"

#include "mysql/protocol/constants.h"

namespace tenantdb::mysql {

std::uint16_t get_status_flags(const sql::SessionStatus& status) {
  return (status.is_in_transaction ? kStatusInTransaction : 0) |
         (status.is_read_only_transaction ? kStatusReadOnlyTransaction : 0) |
         (status.is_autocommit ? kStatusAutocommit : 0) |
         (status.has_no_backslash_escapes ? kStatusNoBackslashEscapes : 0) |
         (status.has_ansi_quotes ? kStatusAnsiQuotes : 0);
}

}  // namespace tenantdb::mysql
