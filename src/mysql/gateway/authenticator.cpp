#include "mysql/gateway/authenticator.h"

#include <limits>
#include <optional>

#include "mysql/protocol/constants.h"
#include "sql/parser/dialect.h"

namespace tenantdb::mysql {
namespace {

// Leaves room for the 64 KiB of connection attributes that a client may send.
constexpr std::size_t kMaxHandshakeBytes = 128 << 10;
// Longer names cannot exist, and are not looked up in the directory.
constexpr std::size_t kMaxLoginNameBytes = 512;

}  // namespace

Authenticator::Authenticator(Context& context, ClientChannel& channel)
    : context_(context), channel_(channel), session_id_(context.runtime.generate_random()) {}

std::unique_ptr<RoutedSession> Authenticator::perform_handshake() {
  const TimePoint deadline = context_.runtime.now() + context_.options.handshake_timeout;
  const auto payload = exchange_greeting(deadline);
  if (!payload) {
    return nullptr;
  }
  if (context_.options.require_tls && !channel_.is_private()) {
    return refuse_login(kTlsRequired, "Connections using insecure transport are prohibited");
  }
  return authenticate(parse_handshake_response(*payload), deadline);
}

std::unique_ptr<RoutedSession> Authenticator::change_user(std::string_view arguments) {
  return authenticate(parse_change_user(arguments, login_),
                      context_.runtime.now() + context_.options.handshake_timeout);
}

// The greeting precedes the login, so the id cannot come from the account's owner. It is random to
// keep gateways apart, and has 31 bits because some clients read it as signed.
std::uint32_t Authenticator::get_connection_id() const {
  return session_id_ % std::numeric_limits<std::int32_t>::max() + 1;
}

Result<std::string_view> Authenticator::read_next_packet(TimePoint deadline) {
  TDB_TRY(channel_.flush());
  return channel_.read_packet(channel_.get_writer().get_sequence_id(), kMaxHandshakeBytes,
                              deadline);
}

Result<std::string_view> Authenticator::exchange_greeting(TimePoint deadline) {
  const bool offers_tls = context_.options.tls_context != nullptr;
  write_greeting(channel_.get_writer(),
                 {sql::kServerVersion, get_connection_id(), get_challenge(), offers_tls});
  TDB_ASSIGN(const std::string_view payload, read_next_packet(deadline));
  if (!offers_tls || !is_tls_request(payload)) {
    return payload;
  }
  channel_.start_tls();
  return read_next_packet(deadline);
}

std::unique_ptr<RoutedSession> Authenticator::authenticate(Result<LoginPacket> login,
                                                           TimePoint deadline) {
  if (!login) {
    return refuse_login(kBadHandshake, "Bad handshake: " + login.error().message);
  }
  // PHP's mysqlnd would compress its commands although the greeting does not offer that.
  if (login->requests_compression) {
    return refuse_login(
        kNotSupported,
        "Protocol compression is not supported; connect without the client's compression option");
  }
  login_ = std::move(*login);
  // The owner enforces REQUIRE SSL by this flag, so it must not be the client's claim.
  login_.capabilities &= ~kClientSsl;
  if (channel_.uses_tls()) {
    login_.capabilities |= kClientSsl;
  }
  if (login_.needs_auth_switch && !switch_auth_plugin(deadline)) {
    return nullptr;
  }
  if (!login_.auth_response.empty() && login_.auth_response.size() != kChallengeBytes) {
    return refuse_login(kBadHandshake,
                        fmt::format("Bad handshake: auth_response_bytes={} expected_bytes={}",
                                    login_.auth_response.size(), kChallengeBytes));
  }
  if (login_.user.empty() || login_.user.size() > kMaxLoginNameBytes) {
    return deny_access();
  }
  return open_session();
}

Result<void> Authenticator::switch_auth_plugin(TimePoint deadline) {
  write_auth_switch_request(channel_.get_writer(), get_challenge());
  TDB_ASSIGN(login_.auth_response, read_next_packet(deadline));
  return {};
}

std::unique_ptr<RoutedSession> Authenticator::open_session() {
  const std::string credentials = std::string(get_challenge()) + login_.auth_response;
  const PacketWriter::Mark reply_start = channel_.get_writer().get_mark();
  std::optional<AccountId> refusing_account;
  // A cached login may since have passed to another account, so a refusal is checked once.
  for (const auto lookup : {cluster::LoginLookup::kCached, cluster::LoginLookup::kRefreshed}) {
    auto account = context_.router.resolve_login(
        login_.user, lookup, context_.runtime.now() + context_.options.routing_timeout);
    if (account.has_error(ErrorCode::kNotFound) ||
        (account && (*account)->get_account_id() == refusing_account)) {
      break;
    }
    if (account.has_error(ErrorCode::kFailedPrecondition)) {
      return refuse_login(
          kAccountUnavailable,
          "Unknown login: the cluster has no account yet, or its directory must be rebuilt");
    }
    if (!account) {
      return refuse_login(kAccountUnavailable, "The directory of logins is unreachable");
    }
    if (!context_.login_queue.wait_for_turn((*account)->get_account_id())) {
      context_.counters.increment(&ServerStatistics::refused_connection_count);
      write_error(channel_.get_writer(), kTooManyConnections, kOverloadMessage);
      return nullptr;
    }
    if (channel_.get_socket().is_closed()) {
      return nullptr;
    }
    SessionHeader header = make_header(**account);
    if (header.account_id == account_id_) {
      header.previous_revocation_count = revocation_count_;
    }
    auto session = std::make_unique<RoutedSession>(context_, channel_.get_socket(), *account,
                                                   std::move(header));
    const Response response =
        session->log_in({RequestKind::kLogIn, login_.database, credentials}, channel_);
    if (response.completion == Completion::kAnswered && response.error_code == 0) {
      account_id_ = session->get_account_id();
      revocation_count_ = session->get_revocation_count();
      return session;
    }
    if (response.error_code != kAccessDenied.code) {
      return nullptr;
    }
    channel_.get_writer().rewind(reply_start);
    refusing_account = (*account)->get_account_id();
  }
  return deny_access();
}

SessionHeader Authenticator::make_header(const cluster::AccountRoute& account) const {
  return {.account_id = account.get_account_id(),
          .account_name = account.get_account_name(),
          .capabilities = login_.capabilities,
          .identity = {.login_name = login_.user,
                       .client_host = channel_.get_client_host(),
                       .connection_id = get_connection_id(),
                       .collation_id = login_.collation_id,
                       .reports_found_rows = (login_.capabilities & kClientFoundRows) != 0,
                       .ignores_space = (login_.capabilities & kClientIgnoreSpace) != 0,
                       .session_id = SessionId{session_id_},
                       .tls = channel_.describe_tls()}};
}

// The message is the same for an unknown login and for a wrong password.
std::unique_ptr<RoutedSession> Authenticator::deny_access() {
  return refuse_login(
      kAccessDenied,
      fmt::format("Access denied for user '{}'@'{}' (using password: {})", login_.user,
                  channel_.get_client_host(), login_.auth_response.empty() ? "NO" : "YES"));
}

std::unique_ptr<RoutedSession> Authenticator::refuse_login(ErrorNumber number,
                                                           std::string_view message) {
  context_.counters.increment(&ServerStatistics::failed_login_count);
  write_error(channel_.get_writer(), number, message);
  return nullptr;
}

}  // namespace tenantdb::mysql
