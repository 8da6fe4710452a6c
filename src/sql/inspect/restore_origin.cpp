#include "sql/inspect/restore_origin.h"

#include <algorithm>
#include <map>

#include "sql/inspect/catch_errors.h"

namespace tenantdb::sql {
namespace {

constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kOriginKey = "o";

stored::RestoreOrigin decode_origin(std::optional<std::string_view> bytes) {
  stored::RestoreOrigin origin;
  if (!origin.ParseFromString(std::string(bytes.value_or("")))) {
    throw_error(ErrorNumber::kStorageError, "The account's restore origin is damaged");
  }
  return origin;
}

std::optional<std::string_view> lock_entry(txn::Transaction& transaction, std::string& buffer) {
  return get_or_throw(
      transaction.get(kSystemSpace, kOriginKey, buffer, {.lock = txn::LockMode::kExclusive}));
}

}  // namespace

stored::RestoreOrigin lock_restore_origin(txn::Transaction& transaction) {
  std::string buffer;
  return decode_origin(lock_entry(transaction, buffer));
}

void put_restore_origin(txn::Transaction& transaction, const stored::RestoreOrigin& origin) {
  std::string buffer;
  get_or_throw(transaction.write(kSystemSpace, kOriginKey, lock_entry(transaction, buffer),
                                 origin.SerializeAsString()));
}

Result<stored::RestoreOrigin> read_restore_origin(txn::Account& account) {
  TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
  return read_restore_origin(snapshot);
}

Result<stored::RestoreOrigin> read_restore_origin(const engine::Snapshot& snapshot) {
  std::string key;
  txn::append_engine_key(key, kSystemSpace, kOriginKey);
  std::string buffer;
  TDB_ASSIGN(const engine::Snapshot::Lookup lookup, snapshot.get(key, buffer));
  return catch_errors([&] { return decode_origin(lookup.value); });
}

Result<void> update_restore_origin(const changelog::Record& record,
                                   std::optional<stored::RestoreOrigin>& origin) {
  return record.visit_mutations([&](const changelog::Mutation& mutation) {
    return catch_errors([&] {
      if (mutation.kind == changelog::Mutation::Kind::kWrite && mutation.space == kSystemSpace.id &&
          mutation.key == kOriginKey) {
        origin = decode_origin(mutation.after);
      }
    });
  });
}

std::optional<Sequence> find_shared_sequence(AccountId first_id, const stored::RestoreOrigin& first,
                                             AccountId second_id,
                                             const stored::RestoreOrigin& second) {
  const auto list_lineage = [](AccountId id, const stored::RestoreOrigin& origin) {
    std::map<AccountId, Sequence> lineage{{id, Sequence{UINT64_MAX}}};
    for (const auto& ancestor : origin.ancestors()) {
      lineage.emplace(AccountId{ancestor.account_id()}, Sequence{ancestor.last_shared_sequence()});
    }
    return lineage;
  };
  const auto first_lineage = list_lineage(first_id, first);
  std::optional<Sequence> shared;
  for (const auto& [id, sequence] : list_lineage(second_id, second)) {
    if (const auto entry = first_lineage.find(id); entry != first_lineage.end()) {
      shared = std::max(shared.value_or(Sequence{0}), std::min(sequence, entry->second));
    }
  }
  return shared;
}

Result<bool> is_restored_from(txn::Account& account, AccountId ancestor, Sequence sequence) {
  TDB_ASSIGN(const stored::RestoreOrigin origin, read_restore_origin(account));
  return std::ranges::any_of(origin.ancestors(), [&](const auto& entry) {
    return entry.account_id() == to_number(ancestor) &&
           entry.last_shared_sequence() >= to_number(sequence);
  });
}

}  // namespace tenantdb::sql
