#include "sql/inspect/session_revocations.h"

#include "base/coding.h"
#include "base/hash.h"
#include "sql/catalog/catalog_cache.h"
#include "sql/inspect/system_transaction.h"

namespace tenantdb::sql {
namespace {

// Each value is a number of 8 bytes, except for a KillTarget.
constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
// The number of revocations after the last one of all sessions, and after the last single one.
constexpr std::string_view kLastTotalKey = "xg";
constexpr std::string_view kLastSingleKey = "xn";
// An index in a ring buffer follows. The value identifies a session, a statement or a connection
// id.
constexpr std::string_view kSlotKeyPrefix = "xi";
// Such an identifier follows. The value is the serial number of its last revocation.
constexpr std::string_view kSessionKeyPrefix = "xs";
// The same index follows. The value identifies a KillOrigin.
constexpr std::string_view kOriginKeyPrefix = "xo";
// That identifier follows. The value is a KillTarget.
constexpr std::string_view kTargetKeyPrefix = "xt";

// Connectors implement query timeouts with KILL QUERY, also for reads.
constexpr txn::CommitLimits kRevocationLimits{.uses_disk_allowance = true};

std::string append_number(std::string_view prefix, std::uint64_t number) {
  std::string bytes(prefix);
  append_fixed(bytes, number);
  return bytes;
}

std::optional<std::uint64_t> decode_number(const std::optional<std::string>& value) {
  return value ? std::optional(ByteReader(*value).read_fixed<std::uint64_t>()) : std::nullopt;
}

std::string encode_target(const KillTarget& target) {
  const std::string bytes = append_number(std::string(1, target.may_run_elsewhere ? '\1' : '\0'),
                                          to_number(target.session_id));
  return target.statement_number ? append_number(bytes, *target.statement_number) : bytes;
}

KillTarget decode_target(ByteReader reader) {
  KillTarget target{.may_run_elsewhere = reader.read_fixed<std::uint8_t>() != 0};
  target.session_id = reader.read_fixed<txn::SessionId>();
  if (!reader.empty()) {
    target.statement_number = reader.read_fixed<std::uint64_t>();
  }
  return target;
}

std::optional<std::string> read_entry(txn::Transaction& transaction, std::string_view key,
                                      txn::LockMode lock = txn::LockMode::kExclusive) {
  std::string buffer;
  return std::optional<std::string>(
      get_or_throw(transaction.get(kSystemSpace, key, buffer, {.lock = lock})));
}

std::optional<std::uint64_t> read_number(txn::Transaction& transaction, std::string_view key,
                                         txn::LockMode lock = txn::LockMode::kExclusive) {
  return decode_number(read_entry(transaction, key, lock));
}

// Both return the previous value.
std::optional<std::string> exchange_entry(txn::Transaction& transaction, std::string_view key,
                                          const std::optional<std::string>& value) {
  std::optional<std::string> previous = read_entry(transaction, key);
  if (previous != value) {
    get_or_throw(transaction.write(kSystemSpace, key, previous, value));
  }
  return previous;
}

std::optional<std::uint64_t> exchange_number(txn::Transaction& transaction, std::string_view key,
                                             std::optional<std::uint64_t> number) {
  return decode_number(exchange_entry(
      transaction, key, number ? std::optional(append_number("", *number)) : std::nullopt));
}

// Counts a revocation under `key`, and returns its serial number, from 0. Its locks serialize the
// account's revocations.
std::uint64_t allocate_serial_number(txn::Transaction& transaction, std::string_view key) {
  std::uint64_t serial_number = 0;
  for (const std::string_view counter_key : {kLastTotalKey, kLastSingleKey}) {
    serial_number = std::max(serial_number, read_number(transaction, counter_key).value_or(0));
  }
  exchange_number(transaction, key, serial_number + 1);
  return serial_number;
}

Result<std::uint64_t> get_cached_number(txn::TransactionManager& transactions,
                                        std::string_view key) {
  const auto load_number = [key](txn::Transaction& transaction) {
    return std::make_shared<const std::uint64_t>(
        read_number(transaction, key, txn::LockMode::kNone).value_or(0));
  };
  return catch_errors([&] {
    return *CatalogCache::get_current(transactions)->find_entry<std::uint64_t>(key, load_number);
  });
}

std::uint64_t compute_statement_id(txn::SessionId session_id, std::uint64_t statement_number) {
  return compute_hash64(append_number("", statement_number), to_number(session_id));
}

std::uint64_t compute_request_id(const KillRequest& request) {
  return compute_hash64(fmt::format("connection {}", request.login_name.value_or("")),
                        request.connection_id);
}

// For the keys of single revocations.
Result<std::optional<std::string>> find_entry(txn::TransactionManager& transactions,
                                              std::string_view prefix, std::uint64_t id) {
  TDB_ASSIGN(const std::uint64_t revoked_count, get_cached_number(transactions, kLastSingleKey));
  if (revoked_count == 0) {
    return std::optional<std::string>();
  }
  // On a replaced owner, the session's next statement fails its own confirmation.
  const auto transaction =
      transactions.begin({.is_single_statement = true, .confirms_reads = false});
  TDB_TRY(transaction->begin_statement({}));
  return catch_errors(
      [&] { return read_entry(*transaction, append_number(prefix, id), txn::LockMode::kNone); });
}

// Returns the index of its slot.
std::uint64_t store_revocation(txn::Transaction& transaction, std::uint64_t id) {
  const std::uint64_t serial_number = allocate_serial_number(transaction, kLastSingleKey);
  const std::uint64_t index = serial_number % kMaxRevokedSessionCount;
  if (const auto oldest_id =
          exchange_number(transaction, append_number(kSlotKeyPrefix, index), id)) {
    // An identifier that was revoked again has a newer slot.
    const std::string key = append_number(kSessionKeyPrefix, *oldest_id);
    if (read_number(transaction, key).value_or(index) % kMaxRevokedSessionCount == index) {
      exchange_entry(transaction, key, std::nullopt);
    }
  }
  exchange_number(transaction, append_number(kSessionKeyPrefix, id), serial_number);
  return index;
}

void store_target(txn::Transaction& transaction, std::uint64_t index, const KillTarget& target,
                  const std::optional<KillOrigin>& origin) {
  const auto id =
      origin ? std::optional(compute_statement_id(origin->session_id, origin->statement_number))
             : std::nullopt;
  if (const auto oldest_id =
          exchange_number(transaction, append_number(kOriginKeyPrefix, index), id)) {
    exchange_entry(transaction, append_number(kTargetKeyPrefix, *oldest_id), std::nullopt);
  }
  if (id) {
    exchange_entry(transaction, append_number(kTargetKeyPrefix, *id), encode_target(target));
  }
}

}  // namespace

Result<void> revoke_target(txn::TransactionManager& transactions, const KillRequest& request,
                           const KillTarget& target, const std::optional<KillOrigin>& origin) {
  std::uint64_t id = to_number(target.session_id);
  if (id == 0) {
    id = compute_request_id(request);
  } else if (target.statement_number) {
    id = compute_statement_id(target.session_id, *target.statement_number);
  }
  return run_system_transaction(
      transactions, request.is_query_only ? "KILL QUERY" : "KILL CONNECTION",
      [&](txn::Transaction& transaction) {
        store_target(transaction, store_revocation(transaction, id), target, origin);
      },
      kRevocationLimits);
}

Result<bool> is_statement_revoked(txn::TransactionManager& transactions, txn::SessionId session_id,
                                  std::uint64_t statement_number) {
  TDB_ASSIGN(const auto value, find_entry(transactions, kSessionKeyPrefix,
                                          compute_statement_id(session_id, statement_number)));
  return value.has_value();
}

Result<std::optional<KillTarget>> find_kill_target(txn::TransactionManager& transactions,
                                                   const KillOrigin& origin) {
  TDB_ASSIGN(const auto value,
             find_entry(transactions, kTargetKeyPrefix,
                        compute_statement_id(origin.session_id, origin.statement_number)));
  return value ? std::optional(decode_target(ByteReader(*value))) : std::nullopt;
}

Result<void> revoke_all_sessions(txn::TransactionManager& transactions) {
  return run_system_transaction(
      transactions, "KILL ALL CONNECTIONS",
      [](txn::Transaction& transaction) { allocate_serial_number(transaction, kLastTotalKey); },
      kRevocationLimits);
}

Result<std::uint64_t> count_revocations(txn::TransactionManager& transactions) {
  TDB_ASSIGN(const std::uint64_t total_count, get_cached_number(transactions, kLastTotalKey));
  TDB_ASSIGN(const std::uint64_t single_count, get_cached_number(transactions, kLastSingleKey));
  return std::max(total_count, single_count);
}

Result<KillOrder> find_revocation(txn::TransactionManager& transactions,
                                  const KillSubject& subject) {
  TDB_ASSIGN(const std::uint64_t min_count, get_cached_number(transactions, kLastTotalKey));
  if (subject.revocation_count < min_count) {
    return KillOrder::kConnection;
  }
  const struct {
    std::uint64_t id;
    std::uint64_t min_serial_number;
    KillOrder order;
  } candidates[] = {
      {to_number(subject.session_id), 0, KillOrder::kConnection},
      {compute_request_id({subject.connection_id}), subject.revocation_count,
       KillOrder::kConnection},
      {compute_request_id(
           {.connection_id = subject.connection_id, .login_name = subject.login_name}),
       subject.revocation_count, KillOrder::kConnection},
      {compute_statement_id(subject.session_id, subject.statement_number), 0, KillOrder::kQuery}};
  for (const auto& candidate : candidates) {
    TDB_ASSIGN(const auto value, find_entry(transactions, kSessionKeyPrefix, candidate.id));
    if (value && *decode_number(value) >= candidate.min_serial_number) {
      return candidate.order;
    }
  }
  return KillOrder::kNone;
}

}  // namespace tenantdb::sql
