#pragma once

#include <cstdint>

namespace tenantdb::mysql {

struct ServerStatistics {
  // Gauges.
  std::uint64_t open_connection_count = 0;  // Client sockets of this process.
  std::uint64_t open_session_count = 0;     // Sessions that run here, from any gateway.
  // Totals since the start.
  std::uint64_t accepted_connection_count = 0;
  std::uint64_t refused_connection_count = 0;  // By a connection limit.
  std::uint64_t failed_login_count = 0;
  std::uint64_t statement_count = 0;  // Run here.
  std::uint64_t failed_statement_count = 0;
  std::uint64_t slow_query_count = 0;
  std::uint64_t forwarded_request_count = 0;      // Sent to another server.
  std::uint64_t parallel_confirmation_count = 0;  // Replies that this gateway has confirmed.
  std::uint64_t deferred_statement_count = 0;
  std::uint64_t resumed_session_count = 0;  // After a move or a failover.
  std::uint64_t loop_migration_count = 0;
  // Sessions that resumed here after their owner was lost.
  std::uint64_t recovered_commit_count = 0;
  std::uint64_t replayed_transaction_count = 0;
  std::uint64_t lost_transaction_count = 0;
  std::uint64_t unknown_outcome_count = 0;  // Connections dropped because a commit was in doubt.
};

}  // namespace tenantdb::mysql
