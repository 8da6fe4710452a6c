#include "archive/account_writer.h"

#include "archive/segments.h"
#include "cluster/directory/records.h"
#include "cluster/epoch.h"

namespace tenantdb::archive {

Result<AccountWriter::Outcome> AccountWriter::update_archive() const {
  const AccountId id = account.get_key().account;
  TDB_ASSIGN(AccountListing listing, repository.list_account(id));
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Origin origin, choose_origin(tip));
  TDB_ASSIGN(const Head head, account.find_head(account.get_progress().applied));
  TDB_ASSIGN(Chain chain, find_chain(repository, listing, head, origin.timeline));
  const Result<std::string> archived_name = read_archived_name(chain);
  if (!is_object_lost(archived_name)) {
    TDB_TRY(archived_name);
  }
  const bool is_renamed = !archived_name.ok() || *archived_name != account_name;
  if (!chain.gaps.empty()) {
    Head end = head;
    for (const SequenceRange gap : chain.gaps) {
      TDB_ASSIGN(const std::optional<Head> written, write_segments(origin, gap));
      end = written && written->sequence > end.sequence ? *written : end;
    }
    TDB_ASSIGN(listing, repository.list_account(id));
    TDB_ASSIGN(chain, find_chain(repository, listing, end, origin.timeline));
  }
  Outcome outcome{origin, chain.end.sequence, chain.gaps};
  const bool is_first_upload = tip.max_epoch == Epoch{};
  // A snapshot also records a new timeline or name of an account that commits nothing more.
  if (is_snapshot_due(chain) || is_renamed || listing.drop_time ||
      (origin.timeline != tip.timeline && !is_first_upload)) {
    TDB_ASSIGN(const Head snapshot_head, upload_snapshot(origin));
    if (chain.get_contiguous_start() == chain.end.sequence) {
      outcome.through = snapshot_head.sequence;  // The commits before it may be unreadable.
    }
  }
  if (is_first_upload && !outcome.gaps.empty()) {
    outcome.gaps.clear();
    TDB_TRY(
        repository.put_marker(make_floor_key(id, origin.timeline, chain.get_contiguous_start())));
  }
  for (const std::string& key : listing.tombstone_keys) {
    TDB_TRY(check_cancelled());
    TDB_TRY(repository.delete_object(key));
  }
  return outcome;
}

Result<std::string> AccountWriter::mark_damaged_objects() const {
  const AccountId id = account.get_key().account;
  TDB_ASSIGN(const AccountListing listing, repository.list_account(id));
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Chain chain, find_chain(repository, listing, tip.head, tip.timeline));
  std::string damage;
  const auto check_read = [&](const Result<std::string>& result, const std::string& key,
                              const std::string& description) -> Result<void> {
    if (is_object_lost(result)) {
      damage += (damage.empty() ? "the last check found damage in " : ", ") + description;
      return repository.put_marker(make_damage_key(id, key));
    }
    TDB_TRY(result);
    return check_cancelled();
  };
  Sequence base{};
  if (!chain.snapshots.empty()) {
    const Snapshot& snapshot = chain.snapshots.back();
    base = snapshot.head.sequence;
    TDB_TRY(
        check_read(repository.read_object(snapshot.get_key()), snapshot.get_key(), "the snapshot"));
    for (std::uint64_t index = 0; index < snapshot.part_count && damage.empty(); ++index) {
      TDB_TRY(check_read(repository.read_object(snapshot.get_part_key(index)), snapshot.get_key(),
                         "the snapshot"));
    }
  }
  for (const auto& [extent, through] : chain.links) {
    if (through > base) {
      const Result<std::string> name = read_account_name(repository, extent);
      TDB_TRY(check_read(
          name.ok() ? repository.read_block(extent.key, extent.block, extent.get_label()) : name,
          extent.key, describe_range({extent.after.sequence, through})));
    }
  }
  return damage;
}

Result<Origin> AccountWriter::choose_origin(const Tip& tip) const {
  Origin origin{account.get_key().account, tip.timeline, account.get_first_owner_epoch()};
  const std::uint64_t epoch = to_number(origin.epoch);
  if (tip.max_epoch > origin.epoch) {
    return make_error(ErrorCode::kStaleEpoch,
                      "the archive has a later owner: epoch={} own_epoch={}",
                      to_number(tip.max_epoch), epoch);
  }
  TDB_TRY(account.wait_until_applied(account.get_progress().sequenced.sequence,
                                     repository.get_runtime().now() + options.upload_interval));
  const Timeline last_recovery{epoch - epoch % cluster::EpochFields::kRecoveryUnit};
  const Result<Head> own_head = account.find_head(tip.head.sequence);
  if (last_recovery > tip.timeline) {
    origin.timeline = last_recovery;
  } else if (own_head.ok() ? *own_head != tip.head
                           : tip.head.sequence > account.get_progress().applied) {
    origin.timeline = std::max(Timeline{epoch}, get_successor(tip.timeline));
  }
  return origin;
}

Result<std::optional<Head>> AccountWriter::write_segments(const Origin& origin,
                                                          SequenceRange range) const {
  // The stream pins local history, so it is closed before each upload.
  const auto read_segment = [&]() -> Result<CommitBatch> {
    TDB_ASSIGN(const auto stream, account.open_stream(range.after, txn::StreamEnd::kApplied));
    return read_batch(*stream, origin, account_name, options.segment_bytes);
  };
  std::optional<Head> end;
  while (range.after < range.through) {
    TDB_TRY(check_cancelled());
    const Result<CommitBatch> batch = read_segment();
    if (batch.has_error(ErrorCode::kNotFound)) {
      // Bisects for the oldest commit that retention has left.
      range.after = get_successor(range.after);
      for (Sequence upper = range.through; range.after < upper;) {
        const Sequence middle{(to_number(range.after) + to_number(upper)) / 2};
        if (account.open_stream(middle, txn::StreamEnd::kApplied).has_error(ErrorCode::kNotFound)) {
          range.after = get_successor(middle);
        } else {
          upper = middle;
        }
      }
      continue;
    }
    if (batch.has_error(ErrorCode::kCorruption) || batch.has_error(ErrorCode::kResourceExhausted) ||
        (batch.ok() && batch->records.empty())) {
      break;  // The gap stays, and a snapshot follows.
    }
    TDB_TRY(batch);
    TDB_TRY(check_cancelled());  // A quarantined copy's stream includes commits in doubt.
    TDB_TRY(write_segment(repository, *batch));
    end = batch->extent.through;
    range.after = end->sequence;
  }
  return end;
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
  for (const Chain::Link& link : chain.links) {
    log_bytes += link.through > base.head.sequence ? link.extent.block.size : 0;
  }
  return repository.get_runtime().get_wall_time() - base.upload_time >= options.snapshot_interval &&
         log_bytes > std::max(account.get_statistics().engine_bytes, options.segment_bytes);
}

Result<Head> AccountWriter::upload_snapshot(const Origin& origin) const {
  TDB_ASSIGN(const auto files, account.create_snapshot(txn::SnapshotScope::kTablesOnly));
  files->unpin_history();
  const Head head = files->get_contents().head;
  TDB_TRY(store.verify_snapshot(files->get_directory(), head));
  TDB_TRY(write_snapshot(repository, store.get_file_system(),
                         {origin, account_name, *files, options.segment_bytes}, check_cancelled));
  return head;
}

}  // namespace tenantdb::archive
