#include "cluster/directory/rebuild.h"

#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kWriteTimeout = 10s;
constexpr Duration kListTimeout = 120s;

}  // namespace

Result<DirectoryRebuild> DirectoryRebuild::begin(Runtime& runtime, Directory& store) {
  DirectoryRebuild rebuild(runtime, store);
  TDB_ASSIGN(const auto entries,
             store.get_entries({std::string(kGenerationKey)}, runtime.now() + kWriteTimeout));
  TDB_ASSIGN(rebuild.generation_, decode_generation(entries.front()));
  rebuild.previous_.may_lack_accounts =
      rebuild.generation_.needs_rebuild || rebuild.generation_.may_lack_accounts;
  rebuild.generation_.needs_rebuild = true;
  rebuild.generation_.rebuild_id = runtime.generate_random();
  rebuild.generation_value_ = entries.front().value;
  const std::string value = encode_record(rebuild.generation_);
  TDB_TRY(rebuild.commit_writes({{entries.front().key, value}}));
  rebuild.generation_value_ = value;
  TDB_TRY(rebuild.read_previous_contents());
  return rebuild;
}

Result<void> DirectoryRebuild::read_previous_contents() {
  previous_.generation = generation_.generation;
  TDB_ASSIGN(const auto servers, read_prefix(kServerPrefix));
  for (const DirectoryEntry& entry : servers) {
    TDB_ASSIGN(const ServerRecord record, decode_server(entry));
    previous_.servers.emplace(record.identity.name, record);
  }
  TDB_ASSIGN(const auto accounts, read_prefix(kAccountPrefix));
  for (const DirectoryEntry& entry : accounts) {
    TDB_ASSIGN(AccountRecord record, decode_account(entry));
    record.revision = make_revision(previous_.generation, entry.revision);
    previous_.accounts.emplace(record.name, record);
  }
  TDB_ASSIGN(const auto logins, read_prefix(kLoginPrefix));
  for (const DirectoryEntry& entry : logins) {
    TDB_ASSIGN(previous_.logins[entry.key.substr(kLoginPrefix.size())], decode_login(entry));
  }
  TDB_ASSIGN(const auto tombstones, read_prefix(kTombstonePrefix));
  for (const DirectoryEntry& entry : tombstones) {
    TDB_ASSIGN(const AccountId id, decode_tombstone(entry));
    previous_.dropped_accounts.insert(id);
  }
  return {};
}

Result<std::vector<ServerRecord>> DirectoryRebuild::list_servers() const {
  std::map<std::string, ServerRecord> silent_servers = previous_.servers;
  std::vector<ServerRecord> servers;
  TDB_ASSIGN(const auto requests, read_prefix(kRebuildRequestPrefix));
  for (const DirectoryEntry& entry : requests) {
    TDB_ASSIGN(servers.emplace_back(), decode_server(entry));
    silent_servers.erase(servers.back().identity.name);
  }
  for (auto& [name, server] : silent_servers) {
    servers.push_back(std::move(server));
  }
  return servers;
}

Result<void> DirectoryRebuild::finish(const DirectoryContents& contents) {
  std::map<std::string, std::optional<std::string>> values;
  for (const std::string_view prefix :
       {kAccountPrefix, kCopyIndexPrefix, kLoginPrefix, kNamePrefix, kRebuildRequestPrefix}) {
    TDB_ASSIGN(const auto entries, read_prefix(prefix));
    for (const DirectoryEntry& entry : entries) {
      values.emplace(entry.key, std::nullopt);
    }
  }
  for (const auto& [name, server] : contents.servers) {
    values[make_server_key(name)] = encode_record(server);
  }
  for (const auto& [name, account] : contents.accounts) {
    for (DirectoryTransaction::Write& write : make_account_writes(nullptr, &account)) {
      values[write.key] = std::move(write.value);
    }
  }
  for (const auto& [login, holder] : contents.logins) {
    values[make_login_key(login)] = encode_record(holder);
  }
  for (const AccountId id : contents.dropped_accounts) {
    values[make_tombstone_key(id)] = values[make_erasure_key(id)] = std::string();
  }
  std::vector<DirectoryTransaction::Write> writes;
  for (auto& [key, value] : values) {
    writes.push_back({key, std::move(value)});
    if (writes.size() == kMaxStoreOperations) {
      TDB_TRY(commit_writes(std::exchange(writes, {})));
    }
  }
  generation_.generation = contents.generation;
  generation_.needs_rebuild = false;
  generation_.may_lack_accounts = contents.may_lack_accounts;
  writes.push_back({std::string(kGenerationKey), encode_record(generation_)});
  TDB_TRY(commit_writes(std::move(writes)));
  return {};
}

Result<std::vector<DirectoryEntry>> DirectoryRebuild::read_prefix(std::string_view prefix) const {
  return Registry(*store_).list_entries(prefix, runtime_->now() + kListTimeout);
}

Result<void> DirectoryRebuild::commit_writes(
    std::vector<DirectoryTransaction::Write> writes) const {
  const DirectoryTransaction transaction{
      .conditions = {{std::string(kGenerationKey), kAbsent, generation_value_}},
      .writes = std::move(writes)};
  TDB_ASSIGN(const DirectoryOutcome outcome,
             store_->commit(transaction, runtime_->now() + kWriteTimeout));
  if (outcome.applied) {
    return {};
  }
  // A request that was sent twice conflicts with its own write, which has this rebuild's
  // identifier.
  if (const DirectoryEntry& current = outcome.current_entries.front();
      transaction.writes.back().key == current.key &&
      transaction.writes.back().value == current.value) {
    return {};
  }
  return Error{ErrorCode::kAborted, "another rebuild of the directory has begun"};
}

}  // namespace tenantdb::cluster
