#include "archive/layout.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>

#include "base/hash.h"

namespace tenantdb::archive {
namespace {

std::optional<Extent> parse_segment_key(AccountId account, const std::string& key) {
  const auto parsed = parse_name(key, "commits", 12);
  if (!parsed) {
    return std::nullopt;
  }
  const std::vector<std::uint64_t>& fields = *parsed;
  return Extent{.origin = {account, Timeline{fields[2]}, Epoch{fields[3]}},
                .after = {Sequence{fields[4]}, fields[5]},
                .through = {Sequence{fields[0]}, fields[1]},
                .first_time = decode_time(fields[6]),
                .last_time = decode_time(fields[7]),
                .oldest_staging = Sequence{fields[8]},
                .key = key,
                .block = {fields[9], fields[10]}};
}

// The fixed width makes segments sort by their ends.
std::string make_segment_prefix(AccountId account, Sequence through) {
  return fmt::format("{}commits-{:016x}", get_account_prefix(account), to_number(through));
}

std::optional<Snapshot> parse_snapshot_key(AccountId account, const std::string& key) {
  const auto parsed = parse_name(key, "snapshot", 9);
  if (!parsed) {
    return std::nullopt;
  }
  const std::vector<std::uint64_t>& fields = *parsed;
  return Snapshot{.origin = {account, Timeline{fields[0]}, Epoch{fields[1]}},
                  .head = {Sequence{fields[2]}, fields[3]},
                  .time = decode_time(fields[4]),
                  .upload_time = decode_time(fields[5]),
                  .id = fields[6],
                  .part_count = fields[7],
                  .part_bytes = fields[8]};
}

}  // namespace

std::string Extent::get_label() const {
  return format_name("records", {to_number(origin.account), to_number(after.sequence), after.hash,
                                 to_number(through.sequence), through.hash});
}

std::string Snapshot::get_key() const {
  return get_account_prefix(origin.account) +
         format_name("snapshot", {to_number(origin.timeline), to_number(origin.epoch),
                                  to_number(head.sequence), head.hash, encode_time(time),
                                  encode_time(upload_time), id, part_count, part_bytes});
}

std::string Snapshot::get_part_key(std::uint64_t index) const {
  return get_account_prefix(origin.account) +
         format_name("part", {to_number(origin.timeline), to_number(head.sequence), id, index});
}

std::string Confirmation::get_key(AccountId account) const {
  return get_account_prefix(account) +
         format_name("found", {to_number(sequence), server_hash, is_owner ? 1U : 0U});
}

std::string UploadMarker::get_key(AccountId account) const {
  return get_account_prefix(account) +
         format_name("uploaded", {to_number(timeline), to_number(sequence), key_hash});
}

UploadMarker make_upload_marker(Timeline timeline, Sequence sequence, std::string_view key) {
  return {timeline, sequence, compute_hash64(key)};
}

bool AccountListing::has_object(const std::string& key) const {
  return std::ranges::binary_search(objects, key, {}, &ObjectInfo::key);
}

std::string Supersession::get_key(AccountId account) const {
  return get_account_prefix(account) +
         format_name("superseded", {encode_time(time), to_number(successor)});
}

const Supersession* AccountListing::find_supersession(AccountId successor) const {
  const auto entry = std::ranges::find(supersessions, successor, &Supersession::successor);
  return entry == supersessions.end() ? nullptr : &*entry;
}

Sequence AccountListing::get_floor(Timeline timeline) const {
  Sequence floor{};
  for (auto [entry, end] = floors.equal_range(timeline); entry != end; ++entry) {
    floor = std::max(floor, entry->second);
  }
  return floor;
}

AccountListing parse_listing(AccountId account, std::vector<ObjectInfo> objects) {
  AccountListing listing;
  std::map<std::uint64_t, std::uint64_t> part_bytes;
  // In key order, parts precede snapshots.
  for (const auto& [key, size] : objects) {
    const bool is_marked =
        std::ranges::binary_search(objects, make_damage_key(account, key), {}, &ObjectInfo::key);
    if (std::optional<Extent> extent = parse_segment_key(account, key)) {
      const bool is_intact = !is_marked && size == extent->block.offset + extent->block.size;
      (is_intact ? listing.extents : listing.damaged_extents).push_back(std::move(*extent));
    } else if (const std::optional<Snapshot> snapshot = parse_snapshot_key(account, key)) {
      const bool is_intact = !is_marked && part_bytes[snapshot->id] == snapshot->part_bytes;
      (is_intact ? listing.snapshots : listing.damaged_snapshots).push_back(*snapshot);
    } else if (const auto part = parse_name(key, "part", 4)) {
      part_bytes[(*part)[2]] += size;
    } else if (const auto floor = parse_name(key, "floor", 2)) {
      listing.floors.emplace(Timeline{(*floor)[0]}, Sequence{(*floor)[1]});
    } else if (const auto found = parse_name(key, "found", 3)) {
      listing.confirmations.push_back({Sequence{(*found)[0]}, (*found)[1], (*found)[2] != 0});
    } else if (const auto creation = parse_name(key, "created", 1)) {
      listing.creation_time = decode_time(creation->front());
    } else if (const auto supersession = parse_name(key, "superseded", 2)) {
      listing.supersessions.push_back(
          {decode_time(supersession->front()), AccountId{supersession->back()}});
    } else if (const auto predecessor = parse_name(key, "predecessor", 1)) {
      listing.purged_predecessor_time =
          std::min(listing.purged_predecessor_time, decode_time(predecessor->front()));
    } else if (const auto logins = parse_name(key, "logins", 3)) {
      listing.login_changes.push_back(
          {Timeline{(*logins)[0]}, Sequence{(*logins)[1]}, Sequence{(*logins)[2]}, key});
    } else if (const auto name = parse_name(key, "name", 3)) {
      listing.name_records.push_back(
          {Timeline{(*name)[0]}, Sequence{(*name)[1]}, decode_time((*name)[2]), key});
    } else if (const auto marker = parse_name(key, "uploaded", 3)) {
      listing.upload_markers.push_back(
          {Timeline{(*marker)[0]}, Sequence{(*marker)[1]}, (*marker)[2]});
    } else if (key == make_tombstone_key(account)) {
      listing.is_purged = true;
    }
  }
  std::ranges::stable_sort(listing.supersessions, {}, &Supersession::time);
  std::ranges::stable_sort(listing.login_changes, {}, &LoginChanges::first);
  std::ranges::stable_sort(listing.name_records, {}, &NameRecord::time);
  listing.objects = std::move(objects);
  return listing;
}

Erasure Erasure::make_purge(AccountId account) {
  return {account, Timeline{UINT64_MAX}, Sequence{UINT64_MAX}};
}

std::optional<Erasure> Erasure::parse_key(const std::string& key) {
  const auto fields = parse_name(key, "erase", 3);
  if (!fields) {
    return std::nullopt;
  }
  return Erasure{AccountId{(*fields)[0]}, Timeline{(*fields)[1]}, Sequence{(*fields)[2]}};
}

std::string Erasure::get_key() const {
  return kErasurePrefix +
         format_name("erase", {to_number(account), to_number(timeline), to_number(through)});
}

bool Erasure::overlaps(const Extent& extent) const {
  return extent.origin.account == account &&
         std::pair(extent.origin.timeline, extent.after.sequence) < std::pair(timeline, through);
}

Tip find_tip(const AccountListing& listing) {
  Tip tip;
  const auto add_head = [&](const Origin& origin, Head head) {
    if (std::pair(origin.timeline, head.sequence) > std::pair(tip.timeline, tip.head.sequence)) {
      tip.timeline = origin.timeline;
      tip.head = head;
    }
    tip.max_epoch = std::max(tip.max_epoch, origin.epoch);
  };
  for (const Extent& extent : listing.extents) {
    add_head(extent.origin, extent.through);
  }
  for (const Snapshot& snapshot : listing.snapshots) {
    add_head(snapshot.origin, snapshot.head);
  }
  for (const Extent& extent : listing.damaged_extents) {
    add_head(extent.origin, extent.through);
  }
  for (const Snapshot& snapshot : listing.damaged_snapshots) {
    add_head(snapshot.origin, snapshot.head);
  }
  return tip;
}

std::string get_account_prefix(AccountId account) {
  return fmt::format("{}{:016x}/", kAccountPrefix, to_number(account));
}

std::string get_pack_prefix(std::string_view server) {
  return fmt::format("{}{}/", kPackPrefix, server);
}

std::string make_listing_start(AccountId account, Sequence sequence) {
  return make_segment_prefix(account, get_successor(sequence));
}

std::string make_segment_key(const Extent& extent, std::uint64_t nonce) {
  return format_name(
      make_segment_prefix(extent.origin.account, extent.through.sequence),
      {extent.through.hash, to_number(extent.origin.timeline), to_number(extent.origin.epoch),
       to_number(extent.after.sequence), extent.after.hash, encode_time(extent.first_time),
       encode_time(extent.last_time), to_number(extent.oldest_staging), extent.block.offset,
       extent.block.size, nonce});
}

std::string make_floor_key(AccountId account, Timeline timeline, Sequence floor) {
  return get_account_prefix(account) +
         format_name("floor", {to_number(timeline), to_number(floor)});
}

std::string make_damage_key(AccountId account, std::string_view damaged_key) {
  return get_account_prefix(account) + format_name("damaged", {compute_hash64(damaged_key)});
}

std::string make_creation_key(AccountId account, WallTime time) {
  return get_account_prefix(account) + format_name("created", {encode_time(time)});
}

std::string make_purged_predecessor_key(AccountId account, WallTime creation_time) {
  return get_account_prefix(account) + format_name("predecessor", {encode_time(creation_time)});
}

std::string make_login_changes_key(AccountId account, const LoginChanges& changes) {
  return get_account_prefix(account) +
         format_name("logins", {to_number(changes.timeline), to_number(changes.first),
                                to_number(changes.last)});
}

std::string make_name_record_key(AccountId account, const NameRecord& record) {
  return get_account_prefix(account) +
         format_name("name", {to_number(record.timeline), to_number(record.sequence),
                              encode_time(record.time)});
}

std::string make_repair_key(AccountId account) {
  return kErasurePrefix + format_name("repair", {to_number(account)});
}

std::optional<AccountId> parse_repair_key(const std::string& key) {
  const auto fields = parse_name(key, "repair", 1);
  return fields ? std::optional(AccountId{fields->front()}) : std::nullopt;
}

std::string make_tombstone_key(AccountId account) {
  return get_account_prefix(account) + "purged";
}

std::string format_name(std::string_view kind, std::initializer_list<std::uint64_t> fields) {
  return fmt::format("{}-{:x}", kind, fmt::join(fields, "-"));
}

std::optional<std::vector<std::uint64_t>> parse_name(std::string_view key, std::string_view kind,
                                                     std::size_t field_count) {
  const std::string_view name = key.substr(key.rfind('/') + 1);
  if (!name.starts_with(kind)) {
    return std::nullopt;
  }
  const std::vector<absl::string_view> words =
      absl::StrSplit(absl::string_view(name.data(), name.size()), '-');
  if (words.size() != field_count + 1 || words.front().size() != kind.size()) {
    return std::nullopt;
  }
  std::vector<std::uint64_t> fields(field_count);
  for (std::size_t index = 0; index < field_count; ++index) {
    if (!absl::SimpleHexAtoi(words[index + 1], &fields[index])) {
      return std::nullopt;
    }
  }
  return fields;
}

std::uint64_t encode_time(WallTime time) {
  return static_cast<std::uint64_t>(time.time_since_epoch().count());
}

WallTime decode_time(std::uint64_t microseconds) {
  return WallTime(WallTime::duration(static_cast<std::int64_t>(microseconds)));
}

}  // namespace tenantdb::archive
