#include "sql/access/logins.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>

#include "sql/access/patterns.h"
#include "sql/access/reserved_names.h"
#include "sql/access/stored_logins.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// In version 1, a zero time, storage or commit rate meant no limit.
constexpr std::uint32_t kLimitsFormatVersion = 2;
constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kLimitsKey = "l";
constexpr std::string_view kSessionKeyEntry = "k";
constexpr char kCombinedLoginKeyPrefix = '+';  // Only in the catalog cache.
constexpr int kSessionKeyBytes = 32;
constexpr std::size_t kHashBytes = SHA_DIGEST_LENGTH;

std::string make_login_key(std::string_view key_prefix, std::string_view name) {
  return std::string(key_prefix).append(name);
}

template <typename Message>
Message decode_message(std::string_view bytes, std::uint32_t max_version = kFormatVersion) {
  Message message;
  if (!message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      message.format_version() == 0 || message.format_version() > max_version) {
    throw_error(ErrorNumber::kStorageError,
                "A record of the system database is malformed: format_version={}",
                message.format_version());
  }
  return message;
}

stored::Limits decode_stored_limits(std::string_view bytes) {
  auto stored = decode_message<stored::Limits>(bytes, kLimitsFormatVersion);
  if (stored.format_version() == 1) {
    if (stored.has_max_statement_nanoseconds() && stored.max_statement_nanoseconds() == 0) {
      stored.set_max_statement_nanoseconds(Duration::max().count());
    }
    if (stored.has_max_storage_bytes() && stored.max_storage_bytes() == 0) {
      stored.set_max_storage_bytes(txn::CommitLimits::kUnlimited);
    }
    if (stored.has_max_commits_per_second() && stored.max_commits_per_second() == 0) {
      stored.set_max_commits_per_second(txn::CommitLimits::kUnlimited);
    }
  }
  return stored;
}

PasswordHash to_password_hash(std::string_view bytes) {
  if (bytes.size() != kHashBytes) {
    return std::nullopt;
  }
  PasswordHash hash(std::in_place);
  std::ranges::copy(bytes, hash->begin());
  return hash;
}

std::string to_bytes(const PasswordHash& hash) {
  return hash ? std::string(hash->begin(), hash->end()) : std::string();
}

std::string encode_logins(const std::vector<Login>& logins) {
  stored::Logins message;
  message.set_format_version(kFormatVersion);
  for (const Login& login : logins) {
    stored::Login& stored = *message.add_logins();
    stored.set_host(login.host);
    stored.set_id(login.id);
    const Credentials& credentials = login.credentials;
    stored.set_password_hash(to_bytes(credentials.password_hash));
    stored.set_requires_tls(credentials.requires_tls);
    stored.set_is_locked(credentials.is_locked);
    stored.set_is_password_expired(credentials.is_password_expired);
    stored.set_password_lifetime_days(credentials.password_lifetime.count());
    stored.set_password_change_time(credentials.password_change_time.time_since_epoch().count());
    stored.set_is_main(login.is_main);
    stored.set_account_privileges(login.account_privileges);
    for (const auto& [pattern, privileges] : login.database_privileges) {
      stored::DatabaseGrant& grant = *stored.add_grants();
      grant.set_pattern(pattern);
      grant.set_privileges(privileges);
    }
  }
  return message.SerializeAsString();
}

void write_entry(txn::Transaction& transaction, std::string_view key,
                 txn::Transaction::OptionalValue value) {
  std::string buffer;
  const auto before =
      get_or_throw(transaction.get(kSystemSpace, key, buffer, {.lock = txn::LockMode::kExclusive}));
  if (before != value) {
    get_or_throw(transaction.write(kSystemSpace, key, before, value));
  }
}

// The most specific host comes first.
std::span<const Login> find_cached_logins(CatalogCache& catalog, std::string_view name,
                                          std::string_view key_prefix = kLoginKeyPrefix) {
  using Logins = std::vector<Login>;
  const Logins* logins = catalog.find_entry<Logins>(
      make_login_key(key_prefix, name), [&](txn::Transaction& transaction) {
        Logins found = LoginStore(transaction, txn::LockMode::kNone, key_prefix).find_logins(name);
        std::ranges::stable_sort(found, std::less<>(),
                                 [](const Login& login) { return compute_generality(login.host); });
        return found.empty() ? nullptr : std::make_shared<const Logins>(std::move(found));
      });
  return logins != nullptr ? *logins : std::span<const Login>();
}

// Returns `login` with the fallback grants that `logins` give a client at `client_host`.
const Login* add_fallback_grants(CatalogCache& catalog, std::span<const Login> logins,
                                 const Login& login, std::string_view client_host) {
  std::vector<const DatabaseGrants*> grants;
  std::string hosts;
  for (const Login& other : logins) {
    if (&other != &login && matches_host(client_host, other.host)) {
      grants.push_back(&other.database_privileges);
      hosts += '\0' + other.host;
    }
  }
  if (grants.empty()) {
    return &login;
  }
  const std::string key = kCombinedLoginKeyPrefix + login.get_qualified_name() + hosts;
  return catalog.find_entry<Login>(key, [&](txn::Transaction&) {
    auto combined = std::make_shared<Login>(login);
    combined->fallback_grants = grants;
    return combined;
  });
}

// MariaDB leaves the order of equally specific patterns undefined, so only the privileges that
// they share apply.
std::optional<Privileges> find_most_specific_grant(const DatabaseGrants& grants,
                                                   std::string_view database) {
  std::optional<Privileges> privileges;
  PatternGenerality least_generality;
  for (const auto& [pattern, granted] : grants) {
    if (pattern != database && !matches_pattern(database, pattern)) {
      continue;
    }
    const PatternGenerality generality = compute_generality(pattern);
    if (!privileges || generality < least_generality) {
      privileges = granted;
      least_generality = generality;
    } else if (generality == least_generality) {
      *privileges &= granted;
    }
  }
  return privileges;
}

}  // namespace

void decode_logins(std::string_view name, std::string_view bytes, std::vector<Login>& logins) {
  const auto message = decode_message<stored::Logins>(bytes);
  for (const stored::Login& stored : message.logins()) {
    const Credentials credentials{
        .password_hash = to_password_hash(stored.password_hash()),
        .requires_tls = stored.requires_tls(),
        .is_locked = stored.is_locked(),
        .is_password_expired = stored.is_password_expired(),
        .password_lifetime = std::chrono::days(stored.password_lifetime_days()),
        .password_change_time = WallTime(WallTime::duration(stored.password_change_time()))};
    Login login{std::string(name), stored.host(), credentials, stored.is_main(),
                stored.account_privileges()};
    login.id = stored.id();
    for (const stored::DatabaseGrant& grant : stored.grants()) {
      login.database_privileges.emplace(grant.pattern(), grant.privileges());
    }
    logins.push_back(std::move(login));
  }
}

Privileges Login::get_privileges(std::string_view database) const {
  std::optional<Privileges> granted = find_most_specific_grant(database_privileges, database);
  for (const DatabaseGrants* grants : fallback_grants) {
    granted = granted ? granted : find_most_specific_grant(*grants, database);
  }
  return account_privileges | granted.value_or(0);
}

std::vector<Login> LoginStore::find_logins(std::string_view name) {
  std::vector<Login> logins;
  std::string buffer;
  if (const auto value = get_or_throw(transaction_.get(
          kSystemSpace, make_login_key(key_prefix_, name), buffer, read_options_))) {
    decode_logins(name, *value, logins);
  }
  return logins;
}

std::vector<Login> LoginStore::list_logins() {
  std::vector<Login> logins;
  const std::string end = txn::get_prefix_end(key_prefix_);
  const auto cursor = transaction_.open_cursor(kSystemSpace, {key_prefix_, end},
                                               txn::Direction::kForward, read_options_);
  while (get_or_throw(cursor->next())) {
    decode_logins(cursor->key().substr(key_prefix_.size()), cursor->value(), logins);
  }
  return logins;
}

void LoginStore::put_logins(std::string_view name, const std::vector<Login>& logins) {
  const std::string bytes = encode_logins(logins);
  write_entry(transaction_, make_login_key(kDefinerOnlyKeyPrefix, name), std::nullopt);
  write_entry(transaction_, make_login_key(key_prefix_, name),
              logins.empty() ? std::nullopt : txn::Transaction::OptionalValue(bytes));
}

AccountLimits decode_limits(std::string_view bytes) {
  const stored::Limits stored = decode_stored_limits(bytes);
  const auto read_limit = [](bool is_present, auto limit) {
    return is_present ? std::optional(limit) : std::nullopt;
  };
  return {
      read_limit(stored.has_max_connections(), stored.max_connections()),
      read_limit(stored.has_max_statement_nanoseconds(),
                 Duration(stored.max_statement_nanoseconds())),
      read_limit(stored.has_max_query_memory_bytes(), stored.max_query_memory_bytes()),
      read_limit(stored.has_max_storage_bytes(), stored.max_storage_bytes()),
      read_limit(stored.has_max_commits_per_second(), stored.max_commits_per_second()),
  };
}

AccountLimits LoginStore::get_limits() {
  std::string buffer;
  const auto value =
      get_or_throw(transaction_.get(kSystemSpace, kLimitsKey, buffer, read_options_));
  return value ? decode_limits(*value) : AccountLimits();
}

void LoginStore::put_limits(const AccountLimits& limits) {
  stored::Limits stored;
  stored.set_format_version(kLimitsFormatVersion);
  if (limits.max_connections) {
    stored.set_max_connections(*limits.max_connections);
  }
  if (limits.max_statement_time) {
    stored.set_max_statement_nanoseconds(limits.max_statement_time->count());
  }
  if (limits.max_query_memory_bytes) {
    stored.set_max_query_memory_bytes(*limits.max_query_memory_bytes);
  }
  if (limits.max_storage_bytes) {
    stored.set_max_storage_bytes(*limits.max_storage_bytes);
  }
  if (limits.max_commits_per_second) {
    stored.set_max_commits_per_second(*limits.max_commits_per_second);
  }
  write_entry(transaction_, kLimitsKey, stored.SerializeAsString());
}

std::string LoginStore::get_session_key() {
  std::string buffer;
  const auto value =
      get_or_throw(transaction_.get(kSystemSpace, kSessionKeyEntry, buffer, read_options_));
  if (!value) {
    throw_error(ErrorNumber::kStorageError, "The system database has no session key");
  }
  return std::string(*value);
}

void LoginStore::replace_session_key() {
  std::string key(kSessionKeyBytes, '\0');
  TDB_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(key.data()), kSessionKeyBytes) == 1,
            "RAND_bytes failed");
  write_entry(transaction_, kSessionKeyEntry, key);
}

const Login* find_cached_login(CatalogCache& catalog, std::string_view name,
                               std::string_view client_host) {
  const std::span<const Login> logins = find_cached_logins(catalog, name);
  auto match = std::ranges::find(logins, client_host, &Login::host);
  if (match == logins.end()) {
    match = std::ranges::find_if(logins, [client_host](const Login& login) {
      return matches_host(client_host, login.host);
    });
  }
  // An earlier release may have stored a reserved name. Only a password keeps strangers out of it.
  if (match == logins.end() ||
      (!match->credentials.password_hash && is_reserved_login_name(name))) {
    return nullptr;
  }
  return add_fallback_grants(catalog, logins, *match, client_host);
}

const Login* find_cached_login(CatalogCache& catalog, std::string_view name,
                               std::string_view client_host, const LoginIdentity& identity) {
  const std::span<const Login> logins = find_cached_logins(catalog, name);
  const auto match = std::ranges::find(logins, identity.host, &Login::host);
  return match != logins.end() && match->id == identity.id && matches_host(client_host, match->host)
             ? add_fallback_grants(catalog, logins, *match, client_host)
             : nullptr;
}

const Login* find_cached_definer(CatalogCache& catalog, std::string_view definer) {
  if (definer == kMainDefiner) {
    return catalog.find_entry<Login>(kMainDefiner, [](txn::Transaction& transaction) {
      const std::vector<Login> logins = LoginStore(transaction, txn::LockMode::kNone).list_logins();
      const auto match = std::ranges::find(logins, true, &Login::is_main);
      return match != logins.end() ? std::make_shared<const Login>(*match) : nullptr;
    });
  }
  const std::size_t separator = definer.rfind('@');
  const std::string_view name = definer.substr(0, separator);
  std::span<const Login> logins = find_cached_logins(catalog, name);
  // The main login's own programs have kMainDefiner, so it does not hide a login that it replaced.
  if (logins.empty() || logins.front().is_main) {
    const std::span<const Login> inactive =
        find_cached_logins(catalog, name, kDefinerOnlyKeyPrefix);
    logins = inactive.empty() ? logins : inactive;
  }
  const auto match = std::ranges::find(logins, definer.substr(separator + 1), &Login::host);
  return match != logins.end() ? add_fallback_grants(catalog, logins, *match, match->host)
                               : nullptr;
}

void throw_unknown_definer(std::string_view definer) {
  throw_error(ErrorNumber::kUnknownDefiner, "The user specified as a definer ('{}') does not exist",
              definer);
}

const AccountLimits& get_cached_limits(CatalogCache& catalog) {
  return *catalog.find_entry<AccountLimits>(kLimitsKey, [](txn::Transaction& transaction) {
    return std::make_shared<const AccountLimits>(
        LoginStore(transaction, txn::LockMode::kNone).get_limits());
  });
}

const std::string& get_cached_session_key(CatalogCache& catalog) {
  return *catalog.find_entry<std::string>(kSessionKeyEntry, [](txn::Transaction& transaction) {
    return std::make_shared<const std::string>(
        LoginStore(transaction, txn::LockMode::kNone).get_session_key());
  });
}

PasswordHash hash_password(std::string_view password) {
  if (password.empty()) {
    return std::nullopt;
  }
  PasswordHash::value_type first_digest;
  SHA1(reinterpret_cast<const unsigned char*>(password.data()), password.size(),
       first_digest.data());
  PasswordHash hash(std::in_place);
  SHA1(first_digest.data(), first_digest.size(), hash->data());
  return hash;
}

PasswordHash parse_password_hash(std::string_view text) {
  if (text.empty()) {
    return std::nullopt;
  }
  const std::string digits(text.substr(1));
  if (text.front() != '*' || digits.size() != 2 * kHashBytes ||
      !std::ranges::all_of(digits, absl::ascii_isxdigit)) {
    throw_error(ErrorNumber::kPasswordHashFormat,
                "Password hash should be a 41-digit hexadecimal number");
  }
  return to_password_hash(absl::HexStringToBytes(digits));
}

std::string format_password_hash(const PasswordHash& hash) {
  return hash ? '*' + absl::AsciiStrToUpper(absl::BytesToHexString(to_bytes(hash))) : "";
}

}  // namespace tenantdb::sql
