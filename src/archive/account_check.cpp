#include "archive/account_check.h"

#include <absl/container/flat_hash_set.h>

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

std::string describe_snapshot(const Snapshot& snapshot) {
  return fmt::format("the snapshot of sequence {}", to_number(snapshot.head.sequence));
}

class AccountCheck {
 public:
  AccountCheck(Repository& repository, AccountId account, std::uint64_t check_number,
               const LoginRecordFilter& is_login_record, const CancellationCheck& check_cancelled)
      : repository_(repository),
        account_(account),
        check_number_(check_number),
        is_login_record_(is_login_record),
        check_cancelled_(check_cancelled) {}

  Result<std::string> run() {
    TDB_ASSIGN(listing_, repository_.list_checked_account(account_));
    const Tip tip = find_tip(listing_);
    TDB_ASSIGN(chain_, find_chain(repository_, listing_, tip.head, tip.timeline));
    share_count_ = count_shares(chain_);
    const Sequence base =
        chain_.snapshots.empty() ? Sequence{0} : chain_.snapshots.back().head.sequence;
    for (const Snapshot& snapshot : chain_.snapshots) {
      TDB_TRY(check_object(snapshot.get_key(), snapshot.head.sequence == base,
                           describe_snapshot(snapshot),
                           [&] { return read_snapshot(repository_, snapshot, check_cancelled_); }));
    }
    TDB_TRY(check_login_changes());
    for (const Chain::Link& link : chain_.links) {
      TDB_TRY(check_object(link.extent.key, link.through > base,
                           describe_range({link.extent.after.sequence, link.through}),
                           [&] { return check_segment(link); }));
    }
    TDB_TRY(check_name_records());
    TDB_TRY(check_incomplete_snapshots());
    TDB_TRY(check_upload_markers());
    return std::move(damage_);
  }

 private:
  bool is_marked(const std::string& key) const {
    return listing_.has_object(make_damage_key(account_, key));
  }

  // Expiry may be deleting the other objects.
  bool is_retained(Timeline timeline, Sequence sequence) const {
    return timeline == chain_.end_timeline && sequence >= chain_.floor;
  }

  void add_damage(const std::string& description) {
    damage_ += (damage_.empty() ? "the last check found damage in " : ", ") + description;
  }

  Result<void> check_object(const std::string& key, bool is_latest, const std::string& description,
                            absl::FunctionRef<Result<void>()> read) {
    TDB_TRY(check_cancelled_());
    if (!is_latest && compute_hash64(key) % share_count_ != check_number_ % share_count_) {
      return {};
    }
    Result<void> result = read();
    if (result.has_error(ErrorCode::kCorruption)) {
      result = read();  // A marker is permanent, and the transfer may have caused the damage.
    }
    if (!is_object_lost(result)) {
      return result;
    }
    TDB_TRY(repository_.check_marker());  // An unmounted archive has no object at all.
    add_damage(description);
    // A listing shows a missing object. A marker would outlast a brief loss of the mount.
    if (result.has_error(ErrorCode::kNotFound)) {
      return {};
    }
    // check_segment() writes the login changes again.
    return std::erase_if(chain_.login_changes,
                         [&](const LoginChanges& changes) { return changes.key == key; }) > 0
               ? repository_.delete_object(key)
               : repository_.put_marker(make_damage_key(account_, key));
  }

  Result<void> check_block(const std::string& key, const std::string& description) {
    return check_object(key, /*is_latest=*/false, description, [&]() -> Result<void> {
      TDB_TRY(repository_.read_object(key));
      return {};
    });
  }

  Result<void> check_segment(const Chain::Link& link) {
    const Extent& extent = link.extent;
    TDB_TRY(read_account_name(repository_, extent));
    CommitBatch batch{.extent = extent};
    TDB_ASSIGN(batch.records, repository_.read_block(extent.key, extent.block, extent.get_label()));
    TDB_TRY(check_cancelled_());
    return repair_login_changes(repository_, chain_, batch, link.through, is_login_record_);
  }

  Result<void> check_login_changes() {
    for (const LoginChanges& changes : listing_.login_changes) {
      TDB_TRY(check_block(
          changes.key, "the login changes of " +
                           describe_range({Sequence{to_number(changes.first) - 1}, changes.last})));
    }
    return {};
  }

  Result<void> check_name_records() {
    for (const NameRecord& record : listing_.name_records) {
      if (!is_marked(record.key)) {
        TDB_TRY(check_block(
            record.key, fmt::format("the name record of sequence {}", to_number(record.sequence))));
      }
    }
    return {};
  }

  // The listing lacks one of their parts, or has a truncated one.
  Result<void> check_incomplete_snapshots() {
    for (const Snapshot& snapshot : listing_.damaged_snapshots) {
      if (is_marked(snapshot.get_key()) ||
          !is_retained(snapshot.origin.timeline, snapshot.head.sequence)) {
        continue;
      }
      // A former owner may have completed the upload during the listing.
      const Result<void> result = read_snapshot(repository_, snapshot, check_cancelled_);
      if (!is_object_lost(result)) {
        TDB_TRY(result);
        continue;
      }
      TDB_TRY(repository_.check_marker());
      add_damage(describe_snapshot(snapshot));
      TDB_TRY(repository_.put_marker(make_damage_key(account_, snapshot.get_key())));
    }
    return {};
  }

  Result<void> check_upload_markers() {
    std::vector<UploadMarker> markers = listing_.upload_markers;
    const auto remove_listed = [&](const AccountListing& listing) {
      absl::flat_hash_set<std::uint64_t> key_hashes;
      for (const ObjectInfo& object : listing.objects) {
        key_hashes.insert(compute_hash64(object.key));
      }
      std::erase_if(markers, [&](const UploadMarker& marker) {
        return !is_retained(marker.timeline, marker.sequence) ||
               key_hashes.contains(marker.key_hash) ||
               !listing.has_object(marker.get_key(account_));
      });
    };
    remove_listed(listing_);
    if (!markers.empty()) {  // A listing is not atomic.
      TDB_ASSIGN(const AccountListing listing, repository_.list_checked_account(account_));
      remove_listed(listing);
    }
    for (const UploadMarker& marker : markers) {
      add_damage(fmt::format("a missing snapshot or name record of sequence {}",
                             to_number(marker.sequence)));
      TDB_TRY(repository_.delete_object(marker.get_key(account_)));
    }
    return {};
  }

  Repository& repository_;
  const AccountId account_;
  const std::uint64_t check_number_;
  const LoginRecordFilter& is_login_record_;
  const CancellationCheck& check_cancelled_;
  AccountListing listing_;
  Chain chain_;
  std::uint64_t share_count_ = 1;
  std::string damage_;
};

}  // namespace

Result<std::string> mark_damaged_objects(Repository& repository, AccountId account,
                                         std::uint64_t check_number,
                                         const LoginRecordFilter& is_login_record,
                                         const CancellationCheck& check_cancelled) {
  return AccountCheck(repository, account, check_number, is_login_record, check_cancelled).run();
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
