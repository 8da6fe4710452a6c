#include "archive/packs.h"

#include "archive/archive.pb.h"
#include "archive/chain.h"
#include "base/task_group.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kReadConcurrency = 16;
constexpr std::chrono::minutes kMaxClockSkew{10};

struct PackName {
  WallTime time;
  std::uint64_t nonce = 0;
  std::uint64_t index_bytes = 0;

  std::string get_index_label() const { return format_name("pack", {encode_time(time), nonce}); }
};

std::optional<PackName> parse_pack_key(const std::string& key) {
  const auto fields = parse_name(key, "pack", 3);
  return fields ? std::optional(PackName{decode_time((*fields)[0]), (*fields)[1], (*fields)[2]})
                : std::nullopt;
}

Result<std::vector<PackEntry>> read_pack_index(Repository& repository, const std::string& key) {
  const std::optional<PackName> name = parse_pack_key(key);
  if (!name) {
    return make_error(ErrorCode::kNotFound, "the object is not a pack: key={}", key);
  }
  TDB_ASSIGN(const auto index, repository.read_message<stored::PackIndex>(
                                   key, {0, name->index_bytes}, name->get_index_label()));
  std::vector<PackEntry> entries;
  std::uint64_t offset = name->index_bytes;
  for (const stored::PackIndex::Entry& entry : index.entries()) {
    const Origin origin{AccountId{entry.account_id()}, Timeline{entry.timeline()},
                        Epoch{entry.epoch()}};
    entries.push_back({entry.account_name(),
                       {.origin = origin,
                        .after = {Sequence{entry.after_sequence()}, entry.after_hash()},
                        .through = {Sequence{entry.through_sequence()}, entry.through_hash()},
                        .first_time = decode_time(entry.first_time()),
                        .last_time = decode_time(entry.last_time()),
                        .oldest_staging = Sequence{entry.oldest_staging()},
                        .key = key,
                        .block = {offset, entry.block_size()}}});
    offset += entry.block_size();
  }
  return entries;
}

}  // namespace

Result<PackCatalog> read_pack_catalog(Repository& repository, const std::string& prefix,
                                      WallTime start_time) {
  TDB_ASSIGN(auto objects, repository.list_objects(prefix));
  std::erase_if(objects, [&](const ObjectInfo& object) {
    const std::optional<PackName> name = parse_pack_key(object.key);
    return !name || name->time < start_time;
  });
  std::vector<Result<std::vector<PackEntry>>> indexes(objects.size(), std::vector<PackEntry>());
  run_in_parallel(
      repository.get_runtime(), objects.size(), kReadConcurrency,
      [&](std::size_t index) { indexes[index] = read_pack_index(repository, objects[index].key); },
      Placement::kBulkLoop);
  PackCatalog catalog;
  for (Result<std::vector<PackEntry>>& entries : indexes) {
    if (entries.has_error(ErrorCode::kCorruption)) {
      catalog.damage.push_back(entries.error());
    } else if (!entries.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(entries);
      for (PackEntry& entry : *entries) {
        catalog.accounts[entry.extent.origin.account].push_back(std::move(entry));
      }
    }
  }
  return catalog;
}

Result<void> add_packed_extents(Repository& repository, const std::set<std::string>& servers,
                                AccountId account, AccountListing& listing) {
  WallTime start_time = WallTime::min();
  if (!listing.extents.empty()) {
    start_time = listing.extents.back().last_time - kMaxClockSkew;
  }
  for (const std::string& server : servers) {
    TDB_ASSIGN(PackCatalog catalog,
               read_pack_catalog(repository, get_pack_prefix(server), start_time));
    for (PackEntry& entry : catalog.accounts[account]) {
      listing.extents.push_back(std::move(entry.extent));
    }
  }
  return {};
}

Result<std::string> write_pack(Repository& repository, std::string_view server,
                               const std::vector<CommitBatch>& batches) {
  stored::PackIndex index;
  std::string blocks;
  for (const auto& [account_name, extent, records] : batches) {
    const std::string block = repository.encode_block(records, extent.get_label());
    blocks += block;
    stored::PackIndex::Entry& entry = *index.add_entries();
    entry.set_account_id(to_number(extent.origin.account));
    entry.set_account_name(account_name);
    entry.set_timeline(to_number(extent.origin.timeline));
    entry.set_epoch(to_number(extent.origin.epoch));
    entry.set_after_sequence(to_number(extent.after.sequence));
    entry.set_after_hash(extent.after.hash);
    entry.set_through_sequence(to_number(extent.through.sequence));
    entry.set_through_hash(extent.through.hash);
    entry.set_first_time(encode_time(extent.first_time));
    entry.set_last_time(encode_time(extent.last_time));
    entry.set_oldest_staging(to_number(extent.oldest_staging));
    entry.set_block_size(block.size());
  }
  Runtime& runtime = repository.get_runtime();
  const PackName name{runtime.get_wall_time(), runtime.generate_random()};
  std::string bytes = repository.encode_block(index.SerializeAsString(), name.get_index_label());
  std::string key = get_pack_prefix(server) +
                    format_name("pack", {encode_time(name.time), name.nonce, bytes.size()});
  TDB_TRY(repository.put_object(key, bytes.append(blocks)));
  return key;
}

Result<void> delete_old_packs(Repository& repository, std::string_view server, WallTime time,
                              const CancellationCheck& check_cancelled) {
  std::map<AccountId, std::pair<Timeline, Sequence>> restorable_ends;
  TDB_ASSIGN(const auto objects, repository.list_objects(get_pack_prefix(server)));
  for (const ObjectInfo& object : objects) {
    TDB_TRY(check_cancelled());
    if (const auto name = parse_pack_key(object.key); !name || name->time >= time) {
      continue;
    }
    const auto entries = read_pack_index(repository, object.key);
    if (is_object_lost(entries)) {
      continue;
    }
    TDB_TRY(entries);
    bool is_needed = false;
    for (const auto& [account_name, extent] : *entries) {
      const auto [end, is_new] = restorable_ends.try_emplace(extent.origin.account);
      if (is_new) {
        TDB_ASSIGN(const AccountListing listing, repository.list_account(extent.origin.account));
        const Tip tip = find_tip(listing);
        TDB_ASSIGN(const Chain chain, find_chain(repository, listing, tip.head, tip.timeline));
        if (chain.is_restorable()) {
          end->second = {tip.timeline, tip.head.sequence};
        }
      }
      is_needed |= std::pair(extent.origin.timeline, extent.through.sequence) > end->second;
    }
    if (!is_needed) {
      TDB_TRY(repository.delete_object(object.key));
    }
  }
  return {};
}

}  // namespace tenantdb::archive
