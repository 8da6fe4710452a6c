#include "mysql/server.h"

#include <list>

#include "base/coding.h"
#include "base/task_group.h"
#include "cluster/router.h"
#include "mysql/context.h"
#include "mysql/forwarding.h"
#include "mysql/gateway/client_connection.h"
#include "mysql/owner/event_scheduler.h"
#include "mysql/owner/forwarded_session.h"
#include "mysql/owner/handover_report.h"
#include "mysql/protocol/replies.h"
#include "net/stream_server.h"
#include "txn/account.h"

namespace tenantdb::mysql {
namespace {

// Below a gateway's timeout for a handover report.
constexpr Duration kServiceStartTimeout = 100ms;
constexpr Duration kDrainPollInterval = 5ms;
constexpr Duration kClientCheckInterval = 1s;

constexpr std::array kTotals = {
    &ServerStatistics::accepted_connection_count, &ServerStatistics::refused_connection_count,
    &ServerStatistics::failed_login_count,        &ServerStatistics::statement_count,
    &ServerStatistics::failed_statement_count,    &ServerStatistics::slow_query_count,
    &ServerStatistics::forwarded_request_count,   &ServerStatistics::resumed_session_count,
    &ServerStatistics::unknown_outcome_count,     &ServerStatistics::loop_migration_count,
    &ServerStatistics::recovered_commit_count,    &ServerStatistics::replayed_transaction_count,
    &ServerStatistics::lost_transaction_count,    &ServerStatistics::parallel_confirmation_count,
    &ServerStatistics::deferred_statement_count};

}  // namespace

class Server::Implementation {
 public:
  Implementation(Dependencies dependencies, ServerOptions options, sql::SqlOptions sql_options)
      : context_{dependencies, std::move(options), sql_options} {
    for (const net::PeerRole caller : {net::PeerRole::kServer, net::PeerRole::kGateway}) {
      context_.rpc.register_stream_handler(
          std::string(kSessionMethod),
          [this, caller](net::RpcStream& stream) {
            return serve_forwarded_session(context_, stream, caller);
          },
          caller);
      context_.rpc.register_call_handler(
          std::string(kPingMethod),
          [this](std::string_view request) { return answer_ping(request); }, caller);
      context_.rpc.register_call_handler(
          std::string(kHandoverMethod),
          [this](std::string_view request) { return answer_handover_report(request); }, caller);
    }
    tasks_.spawn(
        "client checks",
        [this] {
          while (!is_destroyed_.wait_until(context_.runtime.now() + kClientCheckInterval)) {
            context_.registry.close_orphaned_connections();
          }
        },
        Placement::kBulkLoop);
  }
  ~Implementation() { is_destroyed_.set(); }

  Result<std::vector<std::string>> start() {
    std::vector<std::string> addresses;
    for (const std::string& address : context_.options.listen_addresses) {
      TDB_ASSIGN(auto listener, context_.client_network.listen(address));
      listeners_.emplace_back(context_.runtime, std::move(listener),
                              [this](net::Stream& socket) { serve_connection(socket); });
      addresses.push_back(listeners_.back().get_address());
    }
    if (context_.store != nullptr) {
      event_scheduler_.emplace(context_, *context_.store);
    }
    return addresses;
  }

  void stop() {
    context_.is_stopping = true;
    event_scheduler_.reset();
    for (net::StreamServer& listener : listeners_) {
      listener.stop_accepting();
      listener.interrupt_reads();
    }
    const TimePoint deadline = context_.runtime.now() + context_.options.drain_timeout;
    while (context_.connection_count > 0 && context_.runtime.now() < deadline) {
      context_.runtime.sleep_for(kDrainPollInterval);
    }
    for (net::StreamServer& listener : listeners_) {
      listener.shut_down_streams();
    }
    while (context_.connection_count > 0) {
      context_.registry.close_local_connections();
      context_.runtime.sleep_for(kDrainPollInterval);
    }
    listeners_.clear();
    context_.handovers.join();
  }

  ServerStatistics get_statistics() const {
    ServerStatistics statistics{.open_connection_count = context_.connection_count,
                                .open_session_count = context_.registry.count_sessions()};
    for (const Counters::Field field : kTotals) {
      statistics.*field = context_.counters.get_total(field);
    }
    return statistics;
  }

  ResourceGovernor& get_governor() { return context_.governor; }
  SessionRegistry& get_session_registry() { return context_.registry; }

 private:
  // A server that was replaced while it was cut off holds its commits until it learns of that. It
  // cannot confirm its role, so it answers late, and the gateway stops waiting for them.
  std::string answer_ping(std::string_view request) {
    const auto account = context_.router.get_local_account(
        ByteReader(request).read_fixed<AccountId>(), context_.runtime.now());
    if (account) {
      if (const auto transactions = (*account)->get_transactions()) {
        std::ignore = (*transactions)->confirm_ownership();
      }
    }
    return {};
  }

  Result<std::string> answer_handover_report(std::string_view request) {
    TDB_ASSIGN(const HandoverReport report, decode_handover_report(request));
    // A new owner publishes its route before it serves. After a refusal, the gateway's sessions
    // would wait for the former owner until the next report.
    TDB_ASSIGN(const auto account,
               context_.router.get_local_account(report.account_id,
                                                 context_.runtime.now() + kServiceStartTimeout));
    TDB_ASSIGN(const HandoverReply reply,
               apply_handover_report(*account, context_.registry, report));
    return encode_handover_reply(reply);
  }

  void serve_connection(net::Stream& socket) {
    if (++context_.connection_count + context_.forwarded_session_count <=
            context_.options.max_connections &&
        !socket.has_reserved_descriptor()) {
      context_.counters.increment(&ServerStatistics::accepted_connection_count);
      serve_client(context_, socket);
    } else {
      context_.counters.increment(&ServerStatistics::refused_connection_count);
      PacketWriter writer;
      write_error(writer, kTooManyConnections, "Too many connections");
      static_cast<void>(socket.write_all(writer.get_bytes(), context_.runtime.now()));
    }
    --context_.connection_count;
  }

  Context context_;
  std::list<net::StreamServer> listeners_;
  std::optional<EventScheduler> event_scheduler_;
  Event is_destroyed_;
  TaskGroup tasks_{context_.runtime};
};

Server::Server(Dependencies dependencies, ServerOptions options, sql::SqlOptions sql_options)
    : implementation_(
          std::make_unique<Implementation>(dependencies, std::move(options), sql_options)) {}

Server::~Server() = default;

Result<std::vector<std::string>> Server::start() {
  return implementation_->start();
}

void Server::stop() {
  implementation_->stop();
}

ResourceGovernor& Server::get_governor() const {
  return implementation_->get_governor();
}

SessionRegistry& Server::get_session_registry() {
  return implementation_->get_session_registry();
}

ServerStatistics Server::get_statistics() const {
  return implementation_->get_statistics();
}

}  // namespace tenantdb::mysql
