#include "mysql/owner/session_admission.h"

#include "mysql/protocol/constants.h"
#include "mysql/protocol/native_password.h"
#include "sql/access/logins.h"
#include "sql/inspect/account_control.h"
#include "sql/inspect/catch_errors.h"
#include "sql/types/collation.h"

namespace tenantdb::mysql {
namespace {

// Ids above it mean nothing to MariaDB either, and select the default.
constexpr std::uint16_t kMaxKnownCollationId = 247;

LoginVerdict check_login(const sql::Login* login, Runtime& runtime, const SessionHeader& header,
                         ByteReader request_data) {
  const std::string_view challenge = request_data.read_bytes(kChallengeBytes);
  if (login == nullptr || !request_data.ok() ||
      !verify_password(login->credentials.password_hash, challenge, request_data.get_remaining()) ||
      (login->credentials.requires_tls && (header.capabilities & kClientSsl) == 0)) {
    return LoginRefusal{kAccessDenied, "Access denied"};
  }
  if (login->credentials.is_locked) {
    return LoginRefusal{kLoginLocked, "Access denied, this account is locked"};
  }
  if (login->credentials.has_password_expired(runtime.get_wall_time())) {
    return LoginRefusal{kPasswordExpired,
                        "The password has expired; the account's main login can set a new one"};
  }
  if (const std::uint16_t id = header.identity.collation_id;
      id != 0 && id <= kMaxKnownCollationId && sql::find_collation(id) == nullptr) {
    return LoginRefusal{
        kNotSupported,
        fmt::format("The client's character set or collation is not supported: collation_id={}",
                    id)};
  }
  return sql::LoginIdentity{login->host, login->id};
}

}  // namespace

Result<LoginVerdict> authenticate_login(txn::TransactionManager& transactions, Runtime& runtime,
                                        const SessionHeader& header,
                                        std::string_view request_data) {
  const auto catalog = sql::CatalogCache::get_current(transactions);
  return sql::catch_errors([&] {
    const sql::Login* const login =
        sql::find_cached_login(*catalog, header.identity.login_name, header.identity.client_host);
    return check_login(login, runtime, header, ByteReader(request_data));
  });
}

Result<Admission> admit_session(KillTable& kills, AccountId account,
                                txn::TransactionManager& transactions,
                                const sql::KillSubject& subject) {
  TDB_ASSIGN(const KillOrder order, kills.find_order(account, transactions, subject));
  if (order == KillOrder::kConnection) {
    return Admission::kSessionKilled;
  }
  TDB_ASSIGN(const bool is_suspended, sql::is_account_suspended(transactions));
  if (is_suspended) {
    return Admission::kAccountSuspended;
  }
  return order == KillOrder::kQuery ? Admission::kStatementKilled : Admission::kAdmitted;
}

}  // namespace tenantdb::mysql
