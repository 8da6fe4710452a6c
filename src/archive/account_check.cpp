#include "archive/account_check.h"

#include "archive/segments.h"
#include "base/hash.h"

namespace tenantdb::archive {
namespace {

// The earlier objects are divided into shares of this size, up to that many.
constexpr std::uint64_t kShareBytes = std::uint64_t{256} << 20;
constexpr std::uint64_t kMaxShareCount = 6;

Result<void> read_snapshot(Repository& repository, const Snapshot& snapshot,
                           const CancellationCheck& check_cancelled) {
  TDB_TRY(repository.read_object(snapshot.get_key()));
  for (std::uint64_t index = 0; index < snapshot.part_count; ++index) {
    TDB_TRY(check_cancelled());
    TDB_TRY(repository.read_object(snapshot.get_part_key(index)));
  }
  return {};
}

Result<void> read_segment(Repository& repository, const Extent& extent) {
  TDB_TRY(read_account_name(repository, extent));
  TDB_TRY(repository.read_block(extent.key, extent.block, extent.get_label()));
  return {};
}

std::uint64_t count_shares(const Chain& chain) {
  std::uint64_t byte_count = 0;
  for (const Snapshot& snapshot : chain.snapshots) {
    byte_count += snapshot.part_bytes;
  }
  for (const Chain::Link& link : chain.links) {
    byte_count += link.extent.block.size;
  }
  return std::min(kMaxShareCount, 1 + byte_count / kShareBytes);
}

}  // namespace

Result<std::string> mark_damaged_objects(Repository& repository, AccountId account,
                                         std::uint64_t check_number,
                                         const CancellationCheck& check_cancelled) {
  TDB_ASSIGN(const AccountListing listing, repository.list_checked_account(account));
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Chain chain, find_chain(repository, listing, tip.head, tip.timeline));
  const std::uint64_t share_count = count_shares(chain);
  std::string damage;
  const auto check_object = [&](const std::string& key, bool is_latest,
                                const std::string& description,
                                absl::FunctionRef<Result<void>()> read) -> Result<void> {
    TDB_TRY(check_cancelled());
    if (!is_latest && compute_hash64(key) % share_count != check_number % share_count) {
      return {};
    }
    Result<void> result = read();
    if (result.has_error(ErrorCode::kCorruption)) {
      result = read();  // A marker is permanent, and the transfer may have caused the damage.
    }
    if (!is_object_lost(result)) {
      return result;
    }
    TDB_TRY(repository.check_marker());  // An unmounted archive has no object at all.
    damage += (damage.empty() ? "the last check found damage in " : ", ") + description;
    // A listing shows a missing object. A marker would outlast a brief loss of the mount.
    return result.has_error(ErrorCode::kNotFound) ? Result<void>()
           : parse_name(key, "logins", 3)         ? repository.delete_object(key)
                                          : repository.put_marker(make_damage_key(account, key));
  };
  const Sequence base =
      chain.snapshots.empty() ? Sequence{0} : chain.snapshots.back().head.sequence;
  for (const Snapshot& snapshot : chain.snapshots) {
    TDB_TRY(
        check_object(snapshot.get_key(), snapshot.head.sequence == base,
                     fmt::format("the snapshot of sequence {}", to_number(snapshot.head.sequence)),
                     [&] { return read_snapshot(repository, snapshot, check_cancelled); }));
  }
  for (const Chain::Link& link : chain.links) {
    TDB_TRY(check_object(link.extent.key, link.through > base,
                         describe_range({link.extent.after.sequence, link.through}),
                         [&] { return read_segment(repository, link.extent); }));
  }
  // The log has the same records, so a damaged copy of them is deleted.
  for (const LoginChanges& changes : listing.login_changes) {
    TDB_TRY(check_object(changes.key, /*is_latest=*/false,
                         "the login changes of " +
                             describe_range({Sequence{to_number(changes.first) - 1}, changes.last}),
                         [&]() -> Result<void> {
                           TDB_TRY(repository.read_object(changes.key));
                           return {};
                         }));
  }
  return damage;
}

Result<bool> mark_damaged_snapshot(Repository& repository, const Snapshot& snapshot,
                                   const CancellationCheck& check_cancelled) {
  if (!read_snapshot(repository, snapshot, check_cancelled).has_error(ErrorCode::kCorruption)) {
    return false;
  }
  TDB_TRY(repository.check_marker());
  TDB_TRY(repository.put_marker(make_damage_key(snapshot.origin.account, snapshot.get_key())));
  return true;
}

}  // namespace tenantdb::archive
