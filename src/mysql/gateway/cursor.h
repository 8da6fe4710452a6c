#pragma once

#include <cstdint>

#include "mysql/backend.h"
#include "mysql/gateway/result_spool.h"

namespace tenantdb::mysql {

// The result of a prepared statement, which the client reads with COM_STMT_FETCH. As in MariaDB,
// the execution produces all of it. It lies at the gateway, so it survives any change of owner.
//
// First run the statement with the cursor as its channel, and then call open().
class Cursor final : public ReplyChannel {
 public:
  Cursor(ResultSpool::Resources& resources, ReplyChannel& client, std::uint32_t capabilities)
      : spool_(resources), client_(client), capabilities_(capabilities) {}

  // Never fails: open() reports a result that could not be stored.
  Result<void> flush() override;

  // Both write the command's reply, and return whether the cursor remains open. After an error the
  // connection must be closed.
  Result<bool> open(std::uint16_t status_flags);
  Result<bool> fetch_rows(std::uint32_t max_row_count, std::uint16_t status_flags);

 private:
  // Stores all but the reply's last packet, and returns that one's payload.
  std::string take_last_packet();
  // Passes the next stored packet to the client, and returns the last part of its payload.
  Result<std::string_view> send_packet();

  ResultSpool spool_;
  ReplyChannel& client_;
  const std::uint32_t capabilities_;
  Result<void> spool_result_;
};

}  // namespace tenantdb::mysql
