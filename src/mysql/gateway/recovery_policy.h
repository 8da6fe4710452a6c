#pragma once

#include <cstdint>

#include "mysql/backend.h"

namespace tenantdb::mysql {

// What a gateway does about a request whose owner was lost before it had answered.
enum class Recovery : std::uint8_t {
  kRetry,       // A second run cannot repeat an effect of the first.
  kAbort,       // It cannot have committed. Roll back and report error 1213.
  kDisconnect,  // It may have committed, so no reply would be true.
};

// `status` is the session's from before the request.
//
//   Statement                        autocommit    autocommit off,    in a transaction
//                                                  no transaction
//   SELECT, SHOW, SET, ROLLBACK      retry         retry              retry
//   BEGIN, COMMIT, SET autocommit    retry         retry              disconnect
//   INSERT, UPDATE, DELETE           disconnect    retry              abort
//   SAVEPOINT                        retry         retry              abort
//   DDL, several statements, other   disconnect    disconnect         disconnect
//
// A retry in a transaction gets error 1213 from the new owner, unless a move carried the
// transaction there. Such a transaction may already include the lost write, hence the abort. Once
// the client has received rows, abort replaces retry.
Recovery choose_recovery(const Request& request, const sql::SessionStatus& status,
                         bool has_sent_rows);

}  // namespace tenantdb::mysql
