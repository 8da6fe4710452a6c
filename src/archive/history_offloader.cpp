#include "archive/history_offloader.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <limits>

#include "archive/account_history.h"
#include "archive/archive.pb.h"
#include "archive/pack_search.h"
#include "archive/restore.h"
#include "base/hash.h"
#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::archive {
namespace {

constexpr char kRangeQueryMethod[] = "archive.v1.range_query";
constexpr int kMaxConcurrentQueries = 32;
constexpr Duration kCancelPollInterval = 50ms;
constexpr Duration kChainTimeout = 30s;
// A lookup may take as long as a copy of the history at this rate, within the two limits.
constexpr std::uint64_t kCopyBytesPerSecond = 100 << 20;
constexpr Duration kMinLookupTimeout = 1s;
constexpr Duration kMaxLookupTimeout = 60s;
constexpr int kTrimsPerLocalAge = 4;
constexpr Duration kReceiptTimeout = 2s;
constexpr std::size_t kReadBytes = std::size_t{1} << 20;

Result<std::vector<txn::ArchivedReceipt>> collect_receipts(Repository& repository,
                                                           txn::Account& account,
                                                           SequenceRange range,
                                                           TimePoint deadline) {
  AccountHistory history(&repository, account, /*pack_servers=*/{});
  TDB_ASSIGN(const auto stream, history.open_stream(range.after));
  std::vector<txn::ArchivedReceipt> receipts;
  for (std::string records; stream->get_sequence() < range.through; records.clear()) {
    TDB_TRY(stream->read_records(records, kReadBytes));
    if (records.empty() || repository.get_runtime().now() >= deadline) {
      return Error{ErrorCode::kTimeout, "the archived commits were not read in time"};
    }
    for (std::string_view rest = records; !rest.empty();) {
      const changelog::Record record = changelog::take_record(rest);
      TDB_TRY(record.visit_mutations([&](const changelog::Mutation& mutation) {
        if (mutation.kind == changelog::Mutation::Kind::kReceipt &&
            record.header.sequence <= range.through) {
          receipts.push_back({record.header.sequence, std::string(mutation.annotation)});
        }
        return Result<void>();
      }));
    }
  }
  return receipts;
}

// Returns the first commit after which the segments that lead to `head` are readable, but not one
// before `after`. `listing` omits the segments that end by `after`.
Result<Sequence> find_readable_start(Repository& repository, AccountId id,
                                     const AccountListing& listing, Sequence after, Head head,
                                     Timeline timeline) {
  TDB_ASSIGN(Chain chain, find_chain(repository, listing, head, timeline));
  // A staged commit's fragments may be in the omitted segments.
  if (after > Sequence{0} && chain.get_readable_start() > after) {
    TDB_ASSIGN(const AccountListing whole_listing, repository.list_checked_account(id));
    TDB_ASSIGN(chain, find_chain(repository, whole_listing, head, timeline));
  }
  return listing.is_purged ? head.sequence : std::max(after, chain.get_readable_start());
}

// As find_latest_state(), but also if no restore is possible: a copy may have the missing commits.
Result<Chain> find_chain_with_gaps(Repository& repository, AccountId account,
                                   const std::set<std::string>& servers, Sequence min_sequence) {
  Result<ArchivedAccount> state = find_latest_state(repository, account, servers, min_sequence);
  if (!state.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(state);
    return std::move(state->chain);
  }
  TDB_ASSIGN(AccountListing listing, repository.list_account(account));
  TDB_TRY(add_packed_extents(repository, servers, account,
                             find_tip({.extents = listing.extents}).head.sequence, listing));
  const Tip tip = find_tip(listing);
  return find_chain(repository, listing, tip.head, tip.timeline);
}

// Makes `chain` end before the first gap after its latest snapshot, so that it is restorable.
void truncate_before_gap(Chain& chain) {
  if (chain.snapshots.empty() || chain.is_restorable()) {
    return;
  }
  const Head base = chain.snapshots.back().head;
  const auto gap = std::ranges::upper_bound(chain.gaps, base.sequence, {}, &SequenceRange::through);
  const Sequence end =
      gap == chain.gaps.end() ? base.sequence : std::max(gap->after, base.sequence);
  chain.gaps.erase(gap, chain.gaps.end());
  std::erase_if(chain.links, [&](const Chain::Link& link) { return link.through > end; });
  chain.end = end == base.sequence ? base : chain.links.back().extent.through;
}

// A lower bound for the size of the commits after `start`, which are compressed in the archive.
std::uint64_t count_stored_bytes(const Chain& chain, Sequence start) {
  std::uint64_t byte_count = 0;
  for (const auto& [extent, through] : chain.links) {
    if (extent.after.sequence >= start && extent.through.sequence == through) {
      byte_count += extent.block.size;
    }
  }
  return byte_count;
}

}  // namespace

HistoryOffloader::HistoryOffloader(Repository& repository, txn::Store& store, net::RpcNode& rpc,
                                   ArchiveOptions options, const std::string& server)
    : repository_(repository),
      runtime_(repository.get_runtime()),
      store_(store),
      rpc_(rpc),
      options_(std::move(options)),
      server_hash_(compute_hash64(server)),
      tasks_(runtime_) {
  rpc.register_call_handler(kRangeQueryMethod,
                            std::bind_front(&HistoryOffloader::serve_range_query, this));
  const auto run_trims = [this] {
    while (!stopped_.wait_until(runtime_.now() + options_.local_history_age / kTrimsPerLocalAge)) {
      trim_copies();
    }
  };
  tasks_.spawn("history-trimmer", run_trims, Placement::kBulkLoop);
}

Result<HistoryOffloader::FoundRange> HistoryOffloader::find_range(txn::Account& account,
                                                                  Duration min_age) {
  const AccountId id = account.get_key().account;
  const WallTime end_time =
      runtime_.get_wall_time() - std::chrono::duration_cast<WallTime::duration>(min_age);
  TDB_ASSIGN(const txn::HistoryBounds bounds, account.get_history_bounds());
  TDB_ASSIGN(const AccountListing listing, repository_.list_checked_account(id, bounds.start));
  const Timeline timeline = find_tip(listing).timeline;
  const Extent* last = nullptr;
  for (const Extent& extent : listing.extents) {
    if (extent.origin.timeline == timeline && extent.last_time <= end_time &&
        extent.through.sequence <= account.get_progress().applied) {
      last = &extent;
    }
  }
  if (last == nullptr || last->through.sequence <= bounds.removed) {
    return FoundRange();
  }
  TDB_ASSIGN(const Head own_head, account.find_head(last->through.sequence));
  if (own_head != last->through) {
    return FoundRange();
  }
  TDB_ASSIGN(const Sequence start,
             find_readable_start(repository_, id, listing, bounds.start, own_head, timeline));
  return FoundRange{{start, std::min(own_head.sequence, bounds.needed_after)},
                    own_head,
                    timeline,
                    listing.confirmations};
}

Result<Chain> HistoryOffloader::find_latest_chain(AccountId account,
                                                  const std::vector<std::string>& servers,
                                                  Sequence min_sequence) {
  const auto find_commits = [this, account, servers, min_sequence]() -> Result<Chain> {
    TDB_TRY(repository_.check_marker());
    TDB_ASSIGN(
        ArchivedAccount source,
        find_latest_state(repository_, account, {servers.begin(), servers.end()}, min_sequence));
    return std::move(source.chain);
  };
  return run_lookup<Chain>(find_commits, runtime_.now() + kChainTimeout,
                           [this] { return stopped_.is_set(); });
}

Result<cluster::ArchivedState> HistoryOffloader::find_state(AccountId account,
                                                            const std::vector<std::string>& servers,
                                                            cluster::ArchiveEnd end) {
  const Sequence min_sequence{
      end == cluster::ArchiveEnd::kLog ? 0 : std::numeric_limits<std::uint64_t>::max()};
  const auto is_listed = std::make_shared<std::atomic<bool>>(false);
  const auto find_commits = [this, account, servers, min_sequence, is_listed]() -> Result<Chain> {
    TDB_TRY(repository_.list_account(account));
    // Without this cluster's marker, the listing is that of another directory.
    const Result<std::string> marker = repository_.read_object(kMarkerKey);
    if (!marker.ok() && !is_object_lost(marker)) {
      *is_listed = true;
      return marker.error();
    }
    if (!marker.ok() || *marker != repository_.get_cluster_id()) {
      TDB_TRY(repository_.check_marker());
    }
    *is_listed = true;
    ++reading_lookup_count_;
    const absl::Cleanup end_reading = [this] { --reading_lookup_count_; };
    TDB_ASSIGN(Chain chain, find_chain_with_gaps(repository_, account,
                                                 {servers.begin(), servers.end()}, min_sequence));
    if (min_sequence > Sequence{}) {
      truncate_before_gap(chain);
    }
    return chain;
  };
  const Result<Chain> result = run_lookup<Chain>(find_commits, runtime_.now() + kChainTimeout,
                                                 [this] { return stopped_.is_set(); });
  if (!result.ok()) {
    // No lookup starts while an earlier one is overdue.
    const bool has_read_failed =
        (*is_listed && !is_object_lost(result)) ||
        (result.has_error(ErrorCode::kTimeout) && overdue_count_ > 0 && reading_lookup_count_ > 0);
    return Error{has_read_failed ? ErrorCode::kAborted : ErrorCode::kUnavailable,
                 result.error().message};
  }
  const Chain& chain = *result;
  cluster::ArchivedState state{.end = chain.end, .log_start = chain.get_contiguous_start()};
  for (const auto& [extent, through] : chain.links) {
    if (through == extent.through.sequence &&
        std::ranges::count(chain.gaps, through, &SequenceRange::after) > 0) {
      state.gap_starts.push_back(extent.through);
    }
  }
  if (!chain.snapshots.empty()) {
    const Snapshot& snapshot = chain.snapshots.back();
    state.snapshot = chain.is_restorable() ? snapshot.head.sequence : Sequence{};
    state.epoch = snapshot.origin.epoch;
    state.time = snapshot.time;
  } else if (chain.links.empty()) {
    return Error{ErrorCode::kNotFound, "the archive has no commit"};
  }
  if (!chain.links.empty() && chain.links.back().through == chain.end.sequence) {
    state.epoch = chain.links.back().extent.origin.epoch;
    state.time = chain.links.back().extent.last_time;
  }
  return state;
}

Result<Sequence> HistoryOffloader::find_restorable_sequence(txn::Account& copy,
                                                            const std::vector<std::string>& servers,
                                                            Sequence min_sequence) {
  TDB_ASSIGN(const Chain chain, find_latest_chain(copy.get_key().account, servers, min_sequence));
  const Head end = chain.end;
  const std::shared_ptr<txn::Account> account = store_.find_copy(copy.get_key());
  if (account == nullptr) {
    return Error{ErrorCode::kNotOwner, "the copy has been deleted"};
  }
  TDB_ASSIGN(
      const Head head,
      run_lookup<Head>([=, this] { return find_head(*account, end.sequence); },
                       runtime_.now() + kChainTimeout, [this] { return stopped_.is_set(); }));
  if (head != end) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the archive ends in a commit that the copy lacks: sequence={}",
                      to_number(end.sequence));
  }
  return end.sequence;
}

Result<HistoryOffloader::Extension> HistoryOffloader::find_extension(
    txn::Account& copy, const std::vector<std::string>& servers, const Head& target,
    bool keeps_tail) {
  const auto find_commits = [this, account = copy.get_key().account, servers,
                             target]() -> Result<Chain> {
    TDB_ASSIGN(AccountListing listing, repository_.list_checked_account(account));
    TDB_TRY(add_packed_extents(repository_, {servers.begin(), servers.end()}, account,
                               find_tip({.extents = listing.extents}).head.sequence, listing));
    return find_chain(repository_, listing, target, /*timeline=*/std::nullopt);
  };
  TDB_ASSIGN(const Chain chain, run_lookup<Chain>(find_commits, runtime_.now() + kChainTimeout,
                                                  [this] { return stopped_.is_set(); }));
  // A read can fail halfway, so only a tail that does not lead to `target` may be discarded.
  const Head head = copy.get_progress().sequenced;
  TDB_ASSIGN(const Head committed_head, copy.find_head(copy.get_progress().committed));
  for (const Head& start : {head, keeps_tail ? head : committed_head}) {
    std::string records;
    if (chain.get_contiguous_start() <= start.sequence) {
      TDB_TRY(open_chain_stream(repository_, chain, start.sequence)
                  ->read_records(records, /*max_bytes=*/1));
    }
    if (std::string_view rest = records;
        !rest.empty() && changelog::take_record(rest).header.previous_hash == start.hash) {
      return Extension{chain, start.sequence};
    }
  }
  return make_error(ErrorCode::kNotFound,
                    "the archive does not continue the copy: sequence={} target={}",
                    to_number(committed_head.sequence), to_number(target.sequence));
}

Result<void> HistoryOffloader::extend_copy(txn::Account& copy,
                                           const std::vector<std::string>& servers,
                                           const Head& target, bool keeps_tail) {
  constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
  TDB_ASSIGN(const Extension extension, find_extension(copy, servers, target, keeps_tail));
  const std::uint64_t byte_count = count_stored_bytes(extension.chain, extension.start);
  if (const std::uint64_t usable_bytes = store_.get_disk_statistics().disk_usable_bytes;
      byte_count > usable_bytes) {
    return make_error(ErrorCode::kNoSpace,
                      "the disk has too little free space: archived_bytes={} usable_bytes={}",
                      byte_count, usable_bytes);
  }
  const auto stream = open_chain_stream(repository_, extension.chain, extension.start);
  std::string records;
  TDB_TRY(stream->read_records(records, kChunkBytes));
  TDB_TRY(copy.discard_after(extension.start));
  while (!records.empty()) {
    TDB_TRY(copy.append_records(std::exchange(records, {})));
    TDB_TRY(copy.wait_until_durable(copy.get_progress().sequenced.sequence,
                                    runtime_.now() + kChainTimeout));
    TDB_TRY(stream->read_records(records, kChunkBytes));
  }
  return {};
}

Result<Head> HistoryOffloader::find_head(txn::Account& copy, Sequence sequence) {
  Result<Head> head = AccountHistory(&repository_, copy, /*pack_servers=*/{}).find_head(sequence);
  // An archive that is not mounted lacks every commit.
  if (const Result<void> marker = head.ok() ? Result<void>() : repository_.check_marker();
      !marker.ok()) {
    return Error{ErrorCode::kUnavailable, marker.error().message};
  }
  return head;
}

Result<std::shared_ptr<txn::Account>> HistoryOffloader::restore_copy(
    txn::CopyKey key, const std::string& metadata, const std::vector<std::string>& servers,
    Sequence min_sequence, const std::function<Result<void>()>& check_cancelled) {
  const std::set<std::string> server_set(servers.begin(), servers.end());
  Result<ArchivedAccount> state =
      find_state_through(repository_, key.account, server_set, min_sequence, check_cancelled);
  if (state.has_error(ErrorCode::kNotFound)) {
    TDB_ASSIGN(Chain chain,
               find_chain_with_gaps(repository_, key.account, server_set, min_sequence));
    truncate_before_gap(chain);
    if (!chain.snapshots.empty() && chain.end.sequence >= min_sequence) {
      state = ArchivedAccount{.chain = chain, .base = chain.snapshots.back()};
    }
  }
  TDB_ASSIGN(const ArchivedAccount source, std::move(state));
  const Sequence target = source.chain.end.sequence;
  if (target < min_sequence) {
    return make_error(ErrorCode::kNotFound,
                      "the archive ends too early: sequence={} min_sequence={}", to_number(target),
                      to_number(min_sequence));
  }
  TDB_ASSIGN(auto copy, store_.create_copy(
                            key, {.metadata = metadata,
                                  .snapshot_head = source.base ? std::optional(source.base->head)
                                                               : std::nullopt}));
  TDB_TRY(fill_copy(repository_, source, target, store_, *copy, check_cancelled));
  return copy;
}

template <typename T>
Result<T> HistoryOffloader::run_lookup(std::function<Result<T>()> lookup, TimePoint deadline,
                                       absl::FunctionRef<bool()> is_cancelled) {
  struct State {
    Result<T> result = T();
    std::atomic<bool> has_ended = false;  // The task has, or the wait for it.
    Event finished;
  };
  const Error timeout{ErrorCode::kTimeout, "the archive does not answer in time"};
  if (overdue_count_ > 0) {
    return timeout;
  }
  const auto state = std::make_shared<State>();
  tasks_.spawn(
      "archive-lookup",
      [this, lookup = std::move(lookup), state] {
        state->result = lookup();
        overdue_count_ -= state->has_ended.exchange(true) ? 1 : 0;
        state->finished.set();
      },
      Placement::kBulkLoop);
  while (!state->finished.wait_until(std::min(deadline, runtime_.now() + kCancelPollInterval))) {
    if (is_cancelled()) {
      return Error{ErrorCode::kCancelled, "the lookup is no longer needed"};
    }
    if (runtime_.now() >= deadline) {
      TDB_PROBE("archive.lookup_timed_out");
      overdue_count_ += state->has_ended.exchange(true) ? 0 : 1;
      return timeout;
    }
  }
  return std::move(state->result);
}

SequenceRange HistoryOffloader::find_omittable_range(txn::CopyKey key,
                                                     const std::string& peer_address,
                                                     absl::FunctionRef<bool()> is_cancelled) {
  const std::shared_ptr<txn::Account> account = store_.find_copy(key);
  const std::uint64_t log_bytes = account ? account->get_statistics().log_bytes : 0;
  if (log_bytes < options_.get_min_segment_bytes()) {
    return {};
  }
  const TimePoint deadline =
      runtime_.now() + std::clamp<Duration>(std::chrono::seconds(log_bytes / kCopyBytesPerSecond),
                                            kMinLookupTimeout, kMaxLookupTimeout);
  const Result<SequenceRange> range = run_lookup<SequenceRange>(
      [=, this] { return find_shared_range(*account, peer_address, deadline); }, deadline,
      is_cancelled);
  if (!range.ok() && !range.has_error(ErrorCode::kCancelled)) {
    log_warning("a new copy gets all local history: account_id={:016x} error={}",
                to_number(key.account), range.error().message);
  }
  return range.ok() ? *range : SequenceRange();
}

Result<std::vector<txn::ArchivedReceipt>> HistoryOffloader::read_receipts(txn::CopyKey key,
                                                                          SequenceRange range) {
  const std::shared_ptr<txn::Account> account = store_.find_copy(key);
  const TimePoint deadline = runtime_.now() + kReceiptTimeout;
  using Receipts = std::vector<txn::ArchivedReceipt>;
  Result<Receipts> receipts =
      account == nullptr
          ? Error{ErrorCode::kNotOwner, "the copy has been deleted"}
          : run_lookup<Receipts>(
                [=, this] { return collect_receipts(repository_, *account, range, deadline); },
                deadline, [this] { return stopped_.is_set(); });
  // For the caller, this is like the end of retention. It is no damage of the copy.
  return receipts.ok() ? std::move(receipts)
                       : Error{ErrorCode::kNotFound, receipts.error().message};
}

Result<SequenceRange> HistoryOffloader::find_shared_range(txn::Account& account,
                                                          const std::string& peer_address,
                                                          TimePoint deadline) {
  TDB_ASSIGN(const FoundRange found, find_range(account, options_.min_omitted_age));
  if (found.range.is_empty()) {
    return found.range;
  }
  stored::RangeQuery query;
  query.set_account_id(to_number(account.get_key().account));
  query.set_timeline(to_number(found.timeline));
  query.set_after_sequence(to_number(found.range.after));
  query.set_head_sequence(to_number(found.head.sequence));
  query.set_head_hash(found.head.hash);
  TDB_ASSIGN(const std::string reply_bytes,
             rpc_.call(peer_address, net::Lane::kBulk, kRangeQueryMethod, query.SerializeAsString(),
                       deadline));
  if (stored::RangeReply reply;
      !reply.ParseFromString(reply_bytes) || !reply.supports_segment_suffixes()) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the destination runs an earlier release: address={}", peer_address);
  }
  TDB_PROBE("archive.history_omitted");
  return found.range;
}

Result<std::string> HistoryOffloader::serve_range_query(std::string_view request) {
  stored::RangeQuery query;
  if (!query.ParseFromArray(request.data(), static_cast<int>(request.size()))) {
    return Error{ErrorCode::kInvalidArgument, "the range query is malformed"};
  }
  const absl::Cleanup count_end = [this] { --query_count_; };
  if (++query_count_ > kMaxConcurrentQueries) {
    return Error{ErrorCode::kResourceExhausted, "the archive has not answered earlier queries"};
  }
  const AccountId id{query.account_id()};
  const Sequence after{query.after_sequence()};
  const Head head{Sequence{query.head_sequence()}, query.head_hash()};
  const auto check_range = [&]() -> Result<void> {
    TDB_ASSIGN(const AccountListing listing, repository_.list_checked_account(id, after));
    TDB_ASSIGN(const Sequence start, find_readable_start(repository_, id, listing, after, head,
                                                         Timeline{query.timeline()}));
    if (start > after) {
      return make_error(ErrorCode::kNotFound, "the destination's archive lacks {}",
                        describe_range({after, start}));
    }
    return {};
  };
  Result<void> result;
  TaskGroup(runtime_).spawn(
      "archive-query", [&] { result = check_range(); }, Placement::kBulkLoop);
  TDB_TRY(result);
  stored::RangeReply reply;
  reply.set_supports_segment_suffixes(true);
  return reply.SerializeAsString();
}

void HistoryOffloader::trim_copies() {
  const auto previous_schedules = std::exchange(trim_schedules_, {});
  for (const std::shared_ptr<txn::Account>& account : store_.list_copies()) {
    yield_if_due();
    if (stopped_.is_set() || account->get_statistics().log_bytes <= options_.local_history_bytes ||
        account->is_awaiting_snapshot() || account->get_quarantine_reason()) {
      continue;
    }
    TrimSchedule& schedule = trim_schedules_[account->get_key()];
    const Sequence applied = account->get_progress().applied;
    if (const auto previous = previous_schedules.find(account->get_key());
        previous != previous_schedules.end() && previous->second.applied == applied) {
      schedule = previous->second;
    }
    if (schedule.time <= runtime_.now()) {
      schedule.applied = applied;
      schedule.delay = 2 * schedule.delay + options_.local_history_age / kTrimsPerLocalAge;
      schedule.time = runtime_.now() + schedule.delay;
      std::ignore = trim_copy(*account);  // The archiver reports an outage.
    }
  }
}

Result<void> HistoryOffloader::trim_copy(txn::Account& account) {
  const AccountId id = account.get_key().account;
  const Epoch epoch = account.get_first_owner_epoch();
  const bool was_owner = account.is_owner();
  TDB_ASSIGN(const FoundRange found, find_range(account, options_.local_history_age));
  if (found.range.is_empty()) {
    return {};
  }
  // The range accounts for open transactions only if one ownership spans find_range().
  const bool is_owner = was_owner && account.is_owner() && account.get_first_owner_epoch() == epoch;
  const Confirmation own{found.range.through, server_hash_, is_owner};
  Sequence confirmed{};
  TDB_TRY(repository_.put_marker(own.get_key(id)));
  for (const Confirmation& other : found.confirmations) {
    if (other.server_hash != server_hash_) {
      // Only the owner knows what open transactions need.
      confirmed = own.is_owner || other.is_owner ? std::max(confirmed, other.sequence) : confirmed;
    } else if (other.get_key(id) != own.get_key(id)) {
      TDB_TRY(repository_.delete_object(other.get_key(id)));
    }
  }
  const SequenceRange range{found.range.after, std::min(found.range.through, confirmed)};
  if (range.is_empty()) {
    return {};
  }
  TDB_PROBE("archive.history_trimmed");
  return account.trim_history(range);
}

}  // namespace tenantdb::archive
