#include "archive/account_writer.h"

#include "archive/expiry.h"
#include "archive/name_records.h"
#include "archive/pack_search.h"
#include "archive/placement.h"
#include "archive/segments.h"
#include "base/probe.h"
#include "cluster/directory/records.h"
#include "cluster/directory/registry.h"
#include "cluster/epoch.h"

namespace tenantdb::archive {
namespace {

constexpr Duration kDirectoryTimeout = 2s;

}  // namespace

Result<AccountWriter::Outcome> AccountWriter::update_archive() const {
  Result<Outcome> outcome = upload_and_expire();
  if (outcome.has_error(ErrorCode::kNoSpace)) {
    TDB_TRY(expire_without_upload());
  }
  return outcome;
}

Result<void> AccountWriter::expire_without_upload() const {
  TDB_ASSIGN(AccountListing listing, list_live_account());
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Origin origin, choose_origin(tip));
  if (origin.timeline == tip.timeline) {
    TDB_ASSIGN(Chain chain, find_chain(repository, listing, tip.head, tip.timeline));
    TDB_TRY(expire_history(origin, std::move(listing), std::move(chain)));
  }
  return {};
}

Result<AccountWriter::Outcome> AccountWriter::upload_and_expire() const {
  TDB_ASSIGN(AccountListing listing, list_live_account());
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Origin origin, choose_origin(tip));
  TDB_TRY(update_placement(repository, origin, listing, placement));
  TDB_ASSIGN(Head end, account.find_head(account.get_progress().applied));
  const bool is_first_upload = tip.max_epoch == Epoch{} && !is_known_to_be_archived;
  if (is_first_upload) {
    TDB_TRY(begin_history(origin, end.sequence, listing));
  }
  TDB_ASSIGN(Chain chain, find_chain(repository, listing, end, origin.timeline));
  const Result<std::string> archived_name = read_archived_name(chain);
  if (!is_object_lost(archived_name)) {
    TDB_TRY(archived_name);
  }
  const bool is_renamed = !archived_name.ok() || *archived_name != account_name;
  TDB_TRY(check_cancelled());  // The listing may have the name of a later owner.
  TDB_TRY(update_name_record(repository, origin, listing, end.sequence,
                             {account_name, name_time.value_or(WallTime::max())}, is_renamed));
  if (!chain.gaps.empty()) {
    // These commits may precede a change of the name, which only the snapshot records.
    AccountWriter writer = *this;
    writer.account_name = archived_name.ok() ? *archived_name : account_name;
    for (const SequenceRange gap : chain.gaps) {
      TDB_ASSIGN(const std::optional<Head> written, writer.fill_gap(origin, listing, gap));
      end = written && written->sequence > end.sequence ? *written : end;
    }
    TDB_ASSIGN(listing, repository.list_checked_account(get_id()));
    TDB_ASSIGN(chain, find_chain(repository, listing, end, origin.timeline));
  }
  // A snapshot also records a new timeline or name of an account that commits nothing more.
  if (is_snapshot_due(chain) || is_renamed ||
      (origin.timeline != tip.timeline && !is_first_upload)) {
    TDB_ASSIGN(const Head snapshot_head, upload_snapshot(origin, &end));
    if (chain.get_contiguous_start() == chain.end.sequence) {
      // The commits before it may be unreadable.
      return Outcome{origin, end.sequence > snapshot_head.sequence ? end : snapshot_head,
                     chain.gaps};
    }
  }
  TDB_ASSIGN(auto gaps, expire_history(origin, std::move(listing), std::move(chain)));
  return Outcome{origin, end, std::move(gaps)};
}

Result<std::optional<AccountWriter::Outcome>> AccountWriter::append_segments(
    const Outcome& previous) const {
  const SequenceRange range{previous.end.sequence, account.get_progress().applied};
  TDB_ASSIGN(const std::optional<Head> written, copy_local_commits(previous.origin, range));
  const Outcome outcome{previous.origin, written.value_or(previous.end), previous.gaps};
  return outcome.end.sequence >= range.through ? std::optional(outcome) : std::nullopt;
}

Result<AccountWriter::Outcome> AccountWriter::erase_history(const Outcome& previous) const {
  const Origin& origin = previous.origin;
  TDB_TRY(account.compact_tables(account.get_progress().applied, check_cancelled));
  TDB_ASSIGN(const AccountListing earlier_listing, repository.list_checked_account(get_id()));
  TDB_ASSIGN(const Head head, upload_snapshot(origin, /*segment_end=*/nullptr));
  TDB_TRY(repository.put_marker(make_floor_key(get_id(), origin.timeline, head.sequence)));
  TDB_ASSIGN(const AccountListing listing, repository.list_checked_account(get_id()));
  TDB_ASSIGN(Chain chain, find_chain(repository, listing, head, origin.timeline));
  TDB_TRY(delete_expired_objects(repository, get_id(), listing, chain, origin.timeline,
                                 check_cancelled));
  // Expiry keeps those at the floor, which precede the compaction.
  TDB_TRY(delete_snapshots_at(repository, get_id(), earlier_listing, origin.timeline, head.sequence,
                              check_cancelled));
  return Outcome{origin, head};
}

Result<AccountListing> AccountWriter::list_live_account() const {
  TDB_ASSIGN(AccountListing listing, repository.list_checked_account(get_id()));
  if (!listing.supersessions.empty()) {  // The account has a copy after all.
    TDB_TRY(repository.delete_object(listing.supersessions.front().get_key(get_id())));
    return list_live_account();
  }
  if (!listing.is_purged) {
    return listing;
  }
  // An operator can recover a surviving copy once the directory has lost the tombstone.
  TDB_ASSIGN(const bool is_purged,
             cluster::Registry(directory).has_tombstone(
                 get_id(), repository.get_runtime().now() + kDirectoryTimeout));
  if (is_purged) {
    return Error{ErrorCode::kNotOwner, "the account has been purged"};
  }
  TDB_TRY(repository.delete_object(Erasure::make_purge(get_id()).get_key()));
  TDB_TRY(repository.delete_object(make_tombstone_key(get_id())));
  return repository.list_checked_account(get_id());
}

Result<Origin> AccountWriter::choose_origin(const Tip& tip) const {
  Origin origin{account.get_key().account, tip.timeline, account.get_first_owner_epoch()};
  const std::uint64_t epoch = to_number(origin.epoch);
  if (tip.max_epoch > origin.epoch) {
    return make_error(ErrorCode::kStaleEpoch,
                      "the archive has a later owner: epoch={} own_epoch={}",
                      to_number(tip.max_epoch), epoch);
  }
  TDB_TRY(router.check_watermark(get_id(), {tip.max_epoch, tip.head.sequence}));
  TDB_TRY(account.wait_until_applied(account.get_progress().sequenced.sequence,
                                     repository.get_runtime().now() + options.upload_interval));
  const Timeline last_recovery{epoch - epoch % cluster::EpochFields::kRecoveryUnit};
  const Result<Head> own_head = account.find_head(tip.head.sequence);
  if (last_recovery > tip.timeline) {
    origin.timeline = last_recovery;
  } else if (diverged_timeline == tip.timeline ||
             (own_head.ok() ? *own_head != tip.head
                            : tip.head.sequence > account.get_progress().applied)) {
    origin.timeline = std::max(Timeline{epoch}, get_successor(tip.timeline));
  }
  return origin;
}

Result<void> AccountWriter::begin_history(const Origin& origin, Sequence end,
                                          AccountListing& listing) const {
  if (find_creation_time) {
    TDB_ASSIGN(const std::optional<WallTime> time, find_creation_time(account));
    if (time) {
      TDB_TRY(repository.put_marker(make_creation_key(get_id(), *time)));
    }
  }
  if (const Sequence floor = find_oldest_retained({Sequence{0}, end}); floor > Sequence{0}) {
    TDB_TRY(repository.put_marker(make_floor_key(get_id(), origin.timeline, floor)));
    listing.floors.emplace(origin.timeline, floor);
  }
  return {};
}

// Bisects for the first commit of `range` after which the copy has all.
Sequence AccountWriter::find_oldest_retained(SequenceRange range) const {
  const auto is_removed = [this](Sequence after) {
    return account.open_stream(after, txn::StreamEnd::kApplied).has_error(ErrorCode::kNotFound);
  };
  for (Sequence middle = range.after; !range.is_empty();
       middle = Sequence{(to_number(range.after) + to_number(range.through)) / 2}) {
    if (is_removed(middle)) {
      range.after = get_successor(middle);
    } else {
      range.through = middle;
    }
  }
  return range.after;
}

Result<std::optional<Head>> AccountWriter::fill_gap(const Origin& origin,
                                                    const AccountListing& listing,
                                                    SequenceRange gap) const {
  std::optional<Head> end;
  while (!gap.is_empty()) {
    TDB_ASSIGN(std::optional<Head> written, copy_local_commits(origin, gap));
    // A discard can raise this at any time, so only what the packs were asked for is skipped.
    Sequence retained = gap.after;
    if (!written) {
      retained = find_oldest_retained(gap);
      TDB_ASSIGN(written,
                 copy_packed_commits(origin, listing,
                                     {gap.after, retained > gap.after ? retained : gap.through}));
    }
    const Sequence next = written ? written->sequence : retained;
    if (std::exchange(gap.after, next) == next) {
      break;  // The commit is damaged or too large. The gap stays, and a snapshot follows.
    }
    end = written ? written : end;
  }
  return end;
}

Result<std::optional<Head>> AccountWriter::copy_local_commits(const Origin& origin,
                                                              SequenceRange range) const {
  // The stream pins local history, so it is closed before each upload.
  const auto read_segment = [&]() -> Result<CommitBatch> {
    TDB_ASSIGN(const auto stream, account.open_stream(range.after, txn::StreamEnd::kApplied));
    return read_batch(*stream, origin, account_name, options.segment_bytes);
  };
  std::optional<Head> end;
  while (!range.is_empty()) {
    TDB_TRY(check_cancelled());
    const Result<CommitBatch> batch = read_segment();
    if (is_object_lost(batch) || batch.has_error(ErrorCode::kResourceExhausted) ||
        (batch.ok() && batch->records.empty())) {
      break;
    }
    TDB_TRY(batch);
    TDB_TRY(check_cancelled());  // A quarantined copy's stream includes commits in doubt.
    TDB_TRY(upload_segment(*batch));
    end = batch->extent.through;
    range.after = end->sequence;
  }
  return end;
}

Result<std::optional<Head>> AccountWriter::copy_packed_commits(const Origin& origin,
                                                               AccountListing listing,
                                                               SequenceRange range) const {
  TDB_TRY(add_packed_extents(repository, pack_servers, get_id(), range.after, listing));
  std::erase_if(listing.extents, [&](const Extent& extent) {
    return !extent.is_packed() || extent.after.sequence >= range.through;
  });
  const Tip tip = find_tip({.extents = listing.extents});
  std::optional<Head> end;
  if (tip.timeline != origin.timeline || tip.head.sequence <= range.after) {
    return end;
  }
  TDB_ASSIGN(const Chain chain, find_chain(repository, listing, tip.head, tip.timeline));
  for (Sequence after = std::max(range.after, chain.floor); after < tip.head.sequence;) {
    TDB_TRY(check_cancelled());
    const auto stream = open_chain_stream(repository, chain, after, LostCommits::kEndStream);
    TDB_ASSIGN(const CommitBatch batch,
               read_batch(*stream, origin, account_name, options.segment_bytes));
    if (batch.records.empty()) {  // The packs after a gap or a damaged one are still of use.
      const Chain::Link& link =
          *std::ranges::upper_bound(chain.links, after, {}, &Chain::Link::through);
      after = link.extent.after.sequence > after ? link.extent.after.sequence : link.through;
      continue;
    }
    TDB_PROBE("archive.segment_from_packs");
    TDB_TRY(upload_segment(batch));
    end = batch.extent.through;
    after = end->sequence;
  }
  return end;
}

Result<void> AccountWriter::upload_segment(const CommitBatch& batch) const {
  TDB_TRY(write_login_changes(repository, batch, is_login_record));
  return write_segment(repository, batch);
}

Result<std::string> AccountWriter::read_archived_name(const Chain& chain) const {
  if (!chain.snapshots.empty()) {
    TDB_ASSIGN(const SnapshotManifest manifest, read_manifest(repository, chain.snapshots.back()));
    return manifest.account_name;
  }
  if (chain.links.empty()) {
    return remove_drop_suffix(account_name);
  }
  return read_account_name(repository, chain.links.front().extent);
}

bool AccountWriter::is_snapshot_due(const Chain& chain) const {
  if (!chain.is_restorable() || chain.links.empty()) {
    return !chain.is_restorable();
  }
  const Snapshot base = chain.snapshots.empty()
                            ? Snapshot{.upload_time = chain.links.front().extent.first_time}
                            : chain.snapshots.back();
  std::uint64_t log_bytes = 0;
  WallTime oldest_time = WallTime::max();
  for (const auto& [extent, through] : chain.links) {
    if (through > base.head.sequence) {
      log_bytes += extent.block.size;
      oldest_time = std::min(oldest_time, std::max(extent.first_time, base.upload_time));
    }
  }
  // Only the commits before a snapshot can expire.
  return oldest_time <= get_time_before(options.retention_age / 2) ||
         (base.upload_time <= get_time_before(options.snapshot_interval) &&
          log_bytes > std::max(account.get_statistics().engine_bytes, options.segment_bytes));
}

Result<Head> AccountWriter::upload_snapshot(const Origin& origin, Head* segment_end) const {
  TDB_ASSIGN(const auto files, account.create_snapshot(txn::SnapshotScope::kTablesOnly));
  files->unpin_history();
  const Head head = files->get_contents().head;
  if (segment_end != nullptr) {
    TDB_ASSIGN(const std::optional<Head> written,
               copy_local_commits(origin, {segment_end->sequence, head.sequence}));
    *segment_end = written.value_or(*segment_end);
  }
  TDB_TRY(store.verify_snapshot(files->get_directory(), head));
  TDB_TRY(write_snapshot(repository, store.get_file_system(),
                         {origin, account_name, *files, options.segment_bytes}, check_cancelled));
  return head;
}

Result<std::vector<SequenceRange>> AccountWriter::expire_history(const Origin& origin,
                                                                 AccountListing listing,
                                                                 Chain chain) const {
  std::vector<Snapshot> bases = chain.snapshots;
  std::erase_if(bases, [&](const Snapshot& snapshot) {
    return snapshot.head.sequence <= chain.floor ||
           snapshot.time > get_time_before(options.retention_age);
  });
  if (!bases.empty() && chain.is_restorable()) {
    // As on the copies, no wall clock can shorten the history below its least age.
    TDB_ASSIGN(const txn::HistoryBounds bounds, account.get_history_bounds());
    std::erase_if(bases, [&](const Snapshot& snapshot) {
      return snapshot.head.sequence > bounds.aged_through;
    });
    TDB_ASSIGN(const Sequence floor,
               bases.empty() ? chain.floor : find_floor_of(repository, bases.back()));
    if (floor > chain.floor) {
      TDB_TRY(check_cancelled());
      TDB_TRY(repository.put_marker(make_floor_key(get_id(), origin.timeline, floor)));
      listing.floors.emplace(origin.timeline, floor);
      TDB_ASSIGN(chain, find_chain(repository, listing, chain.end, origin.timeline));
    }
  }
  TDB_TRY(delete_expired_objects(repository, get_id(), listing, chain, origin.timeline,
                                 check_cancelled));
  return chain.gaps;
}

WallTime AccountWriter::get_time_before(Duration age) const {
  return repository.get_runtime().get_wall_time() -
         std::chrono::duration_cast<WallTime::duration>(age);
}

}  // namespace tenantdb::archive
