#include "archive/server_state.h"

#include "archive/archive.pb.h"
#include "archive/packs.h"
#include "base/task_group.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kReadConcurrency = 16;

std::string get_state_prefix(const std::string& server) {
  return fmt::format("{}{}/", kStatePrefix, server);
}

Result<void> add_later_packs(Repository& repository, const std::string& server,
                             PublishedState& state) {
  TDB_ASSIGN(const PackCatalog catalog,
             read_pack_catalog(repository, get_pack_prefix(server), state.time));
  for (const auto& [id, entries] : catalog.accounts) {
    ArchivedPosition& position =
        state.accounts.try_emplace(id, ArchivedPosition{entries.front().account_name})
            .first->second;
    position.has_problem |= !catalog.damage.empty();
    for (const auto& [account_name, extent] : entries) {
      state.packed.add_extent(extent, find_pack_time(extent.key).value(), /*is_written=*/true);
      if (std::pair(extent.origin.timeline, extent.through.sequence) >
          std::pair(position.origin.timeline, position.head.sequence)) {
        position.origin = extent.origin;
        position.head = extent.through;
        position.packed_bytes += extent.block.size;
      }
    }
  }
  return {};
}

Result<PublishedState> read_state_object(Repository& repository, const std::string& key) {
  TDB_ASSIGN(const auto message, repository.read_message<stored::ServerState>(key, {}, key));
  PublishedState state{.time = decode_time(message.time())};
  for (const stored::ServerState::Account& account : message.accounts()) {
    const AccountId id{account.id()};
    state.accounts[id] = {account.name(),
                          {id, Timeline{account.timeline()}, Epoch{account.epoch()}},
                          {Sequence{account.sequence()}, account.hash()},
                          account.packed_bytes(),
                          std::chrono::milliseconds(account.packed_age_ms()),
                          account.has_problem(),
                          account.placement()};
  }
  if (message.has_packed()) {
    state.packed.start_time = decode_time(message.packed().start_time());
  }
  for (const stored::PackedAccounts::Account& account : message.packed().accounts()) {
    const AccountId id{account.id()};
    state.packed.accounts[id] = {decode_time(account.last_pack_time()),
                                 {id, Timeline{account.timeline()}, Epoch{account.epoch()}},
                                 {Sequence{account.sequence()}, account.hash()}};
  }
  return state;
}

}  // namespace

void PackedAccounts::add_extent(const Extent& extent, WallTime pack_time, bool is_written) {
  Account& account = accounts[extent.origin.account];
  account.last_pack_time = std::max(account.last_pack_time, pack_time);
  if (is_written && std::pair(extent.origin.timeline, extent.through.sequence) >
                        std::pair(account.origin.timeline, account.head.sequence)) {
    account.origin = extent.origin;
    account.head = extent.through;
  }
}

void PackedAccounts::forget_packs_before(WallTime time) {
  std::erase_if(accounts, [time](const auto& entry) { return entry.second.last_pack_time < time; });
  start_time = start_time <= time ? WallTime() : start_time;
}

Result<void> write_server_state(Repository& repository, const std::string& server,
                                const ServerState& state, const PackedAccounts& packed) {
  stored::ServerState message;
  message.set_time(encode_time(repository.get_runtime().get_wall_time()));
  for (const auto& [id, position] : state) {
    stored::ServerState::Account& account = *message.add_accounts();
    account.set_id(to_number(id));
    account.set_name(position.name);
    account.set_timeline(to_number(position.origin.timeline));
    account.set_epoch(to_number(position.origin.epoch));
    account.set_sequence(to_number(position.head.sequence));
    account.set_hash(position.head.hash);
    account.set_packed_bytes(position.packed_bytes);
    account.set_packed_age_ms(position.packed_age / 1ms);
    account.set_has_problem(position.has_problem);
    account.set_placement(position.placement);
  }
  message.mutable_packed()->set_start_time(encode_time(packed.start_time));
  for (const auto& [id, entry] : packed.accounts) {
    stored::PackedAccounts::Account& account = *message.mutable_packed()->add_accounts();
    account.set_id(to_number(id));
    account.set_last_pack_time(encode_time(entry.last_pack_time));
    account.set_timeline(to_number(entry.origin.timeline));
    account.set_epoch(to_number(entry.origin.epoch));
    account.set_sequence(to_number(entry.head.sequence));
    account.set_hash(entry.head.hash);
  }
  const std::string key =
      get_state_prefix(server) + format_name("state", {repository.get_runtime().generate_random()});
  TDB_TRY(repository.put_object(key, repository.encode_block(message.SerializeAsString(), key)));
  return delete_server_state(repository, server, key);
}

// Any of several states will do: an older one only makes the reader repeat some work.
Result<PublishedState> read_server_state(Repository& repository, const std::string& server) {
  const auto read_listed_state = [&]() -> Result<PublishedState> {
    TDB_ASSIGN(const auto objects, repository.list_objects(get_state_prefix(server)));
    if (objects.empty()) {
      return Error{ErrorCode::kNotFound};
    }
    Result<PublishedState> listed = read_state_object(repository, objects.front().key);
    return listed.has_error(ErrorCode::kNotFound) ? Error{ErrorCode::kAborted} : std::move(listed);
  };
  Result<PublishedState> state = read_listed_state();
  if (state.has_error(ErrorCode::kAborted)) {  // The server has replaced it since the listing.
    state = read_listed_state();
  }
  if (is_object_lost(state) || state.has_error(ErrorCode::kAborted)) {
    return PublishedState();
  }
  TDB_TRY(state);
  TDB_TRY(add_later_packs(repository, server, *state));
  return state;
}

Result<std::map<std::string, PublishedState>> read_published_states(Repository& repository) {
  TDB_ASSIGN(const auto objects, repository.list_objects(kStatePrefix));
  std::vector<Result<PublishedState>> results(objects.size(), PublishedState());
  run_in_parallel(
      repository.get_runtime(), objects.size(), kReadConcurrency,
      [&](std::size_t index) {
        results[index] = read_state_object(repository, objects[index].key);
      },
      Placement::kBulkLoop);
  std::map<std::string, PublishedState> states;
  for (std::size_t index = 0; index < objects.size(); ++index) {
    const std::string& key = objects[index].key;
    const std::size_t start = std::string_view(kStatePrefix).size();
    PublishedState& newest = states[key.substr(start, key.rfind('/') - start)];
    if (Result<PublishedState>& state = results[index]; !is_object_lost(state)) {
      TDB_TRY(state);
      if (state->time >= newest.time) {
        newest = std::move(*state);
      }
    }
  }
  return states;
}

Result<void> delete_server_state(Repository& repository, const std::string& server,
                                 const std::string& spared_key) {
  TDB_ASSIGN(const auto objects, repository.list_objects(get_state_prefix(server)));
  for (const ObjectInfo& object : objects) {
    if (object.key != spared_key) {
      TDB_TRY(repository.delete_object(object.key));
    }
  }
  return {};
}

}  // namespace tenantdb::archive
