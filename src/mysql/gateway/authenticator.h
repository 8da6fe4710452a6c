#pragma once

#include <array>
#include <cstdint>
#include <memory>
#include <string_view>

#include "mysql/context.h"
#include "mysql/gateway/client_channel.h"
#include "mysql/gateway/routed_session.h"
#include "mysql/protocol/handshake.h"
#include "mysql/protocol/native_password.h"
#include "mysql/protocol/replies.h"

namespace tenantdb::mysql {

// The connection phase of one client. The password is checked on the account's owner, so a gateway
// never holds a password hash. The functions leave their last packet unflushed, and return null if
// the connection must be closed.
class Authenticator {
 public:
  Authenticator(Context& context, ClientChannel& channel);

  std::unique_ptr<RoutedSession> perform_handshake();
  std::unique_ptr<RoutedSession> change_user(std::string_view arguments);

  std::uint32_t get_capabilities() const { return login_.capabilities; }

 private:
  std::string_view get_challenge() const { return {challenge_.data(), challenge_.size()}; }
  std::uint32_t get_connection_id() const;
  Result<std::string_view> read_next_packet(TimePoint deadline);
  Result<std::string_view> exchange_greeting(TimePoint deadline);
  std::unique_ptr<RoutedSession> authenticate(Result<LoginPacket> login, TimePoint deadline);
  Result<void> switch_auth_plugin(TimePoint deadline);
  std::unique_ptr<RoutedSession> open_session();
  SessionHeader make_header(const cluster::AccountRoute& account) const;
  std::unique_ptr<RoutedSession> deny_access();
  std::unique_ptr<RoutedSession> refuse_login(ErrorNumber number, std::string_view message);

  Context& context_;
  ClientChannel& channel_;
  const std::uint64_t session_id_;
  const std::array<char, kChallengeBytes> challenge_ = generate_challenge();
  LoginPacket login_;
  // Of the last successful login.
  std::optional<AccountId> account_id_;
  std::uint64_t revocation_count_ = 0;
};

}  // namespace tenantdb::mysql
