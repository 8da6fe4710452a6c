#include "archive/packs.h"

#include "archive/archive.pb.h"
#include "archive/chain.h"
#include "base/task_group.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kReadConcurrency = 16;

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

// `blocks` holds those of `entries`, in order.
Result<std::string> put_pack(Repository& repository, const std::string& prefix, WallTime time,
                             const std::vector<PackEntry>& entries, std::string_view blocks) {
  stored::PackIndex index;
  for (const auto& [account_name, extent] : entries) {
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
    entry.set_block_size(extent.block.size);
  }
  const PackName name{time, repository.get_runtime().generate_random()};
  std::string bytes = repository.encode_block(index.SerializeAsString(), name.get_index_label());
  std::string key =
      prefix + format_name("pack", {encode_time(name.time), name.nonce, bytes.size()});
  TDB_TRY(repository.put_object(key, bytes.append(blocks)));
  return key;
}

}  // namespace

std::optional<WallTime> find_pack_time(const std::string& key) {
  const std::optional<PackName> name = parse_pack_key(key);
  return name ? std::optional(name->time) : std::nullopt;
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

Result<PackCatalog> read_pack_catalog(Repository& repository, const std::string& prefix,
                                      WallTime start_time) {
  // The times in the keys have one width until the year 2112.
  const bool is_limited = prefix != kPackPrefix && start_time > WallTime();
  TDB_ASSIGN(
      auto objects,
      repository.list_objects(
          prefix, is_limited ? prefix + format_name("pack", {encode_time(start_time)}) : ""));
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
  for (std::size_t index = 0; index < objects.size(); ++index) {
    Result<std::vector<PackEntry>>& entries = indexes[index];
    if (entries.has_error(ErrorCode::kCorruption)) {
      catalog.damage.emplace(objects[index].key, entries.error());
    } else if (!entries.has_error(ErrorCode::kNotFound)) {
      TDB_TRY(entries);
      for (PackEntry& entry : *entries) {
        catalog.accounts[entry.extent.origin.account].push_back(std::move(entry));
      }
    }
  }
  return catalog;
}

EncodedBatch encode_batch(Repository& repository, const CommitBatch& batch) {
  EncodedBatch encoded{{batch.account_name, batch.extent},
                       repository.encode_block(batch.records, batch.extent.get_label()),
                       batch.records.size()};
  encoded.entry.extent.block.size = encoded.block.size();
  return encoded;
}

Result<std::string> write_pack(Repository& repository, std::string_view server,
                               const std::vector<EncodedBatch>& batches) {
  std::vector<PackEntry> entries;
  std::string blocks;
  for (const EncodedBatch& batch : batches) {
    entries.push_back(batch.entry);
    blocks += batch.block;
  }
  return put_pack(repository, get_pack_prefix(server), repository.get_runtime().get_wall_time(),
                  entries, blocks);
}

Result<void> check_pack(Repository& repository, const std::string& key) {
  TDB_ASSIGN(const std::vector<PackEntry> entries, read_pack_index(repository, key));
  TDB_ASSIGN(const std::string bytes, repository.read_bytes(key));
  return repository.get_runtime().run_blocking([&]() -> Result<void> {
    for (const auto& [account_name, extent] : entries) {
      const std::size_t offset = std::min<std::size_t>(extent.block.offset, bytes.size());
      TDB_TRY(repository.decode_block(key, bytes.substr(offset, extent.block.size),
                                      extent.get_label()));
    }
    return {};
  });
}

Result<std::string> rewrite_pack(Repository& repository, const std::string& key,
                                 const std::vector<PackEntry>& entries) {
  std::string new_key;
  if (!entries.empty()) {
    TDB_ASSIGN(std::string bytes, repository.read_bytes(key));
    std::string blocks;
    for (const auto& [account_name, extent] : entries) {
      // What a truncated pack lacks stays damaged.
      bytes.resize(std::max<std::size_t>(bytes.size(), extent.block.offset + extent.block.size));
      blocks.append(bytes, extent.block.offset, extent.block.size);
    }
    TDB_ASSIGN(new_key, put_pack(repository, key.substr(0, key.rfind('/') + 1),
                                 find_pack_time(key).value(), entries, blocks));
  }
  TDB_TRY(repository.delete_object(key));
  return new_key;
}

}  // namespace tenantdb::archive
