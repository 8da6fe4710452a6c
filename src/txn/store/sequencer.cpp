#include "txn/store/sequencer.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "base/probe.h"
#include "base/resources/session_meter.h"
#include "changelog/log_readers.h"
#include "changelog/staged_readers.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;
using changelog::RecordHeader;

// An account with this much in the WAL's next group waits for the group after it.
constexpr std::size_t kWalShareBytes = std::size_t{128} << 10;
// A staged transaction is written to a fragment file and to engine files.
constexpr std::uint64_t kStagingAmplification = 2;
constexpr std::uint64_t kMaxIngestionFlushBytes = std::uint64_t{1} << 20;

}  // namespace

struct Sequencer::QueuedCommit {
  // How many of `commits` become one WAL entry. A commit with a drop, or a large one, goes alone.
  static std::size_t get_run_length(std::span<QueuedCommit* const> commits) {
    std::size_t length = 0;
    for (std::size_t byte_count = 0; length < commits.size(); ++length) {
      byte_count += commits[length]->records.size();
      if (commits[length]->has_drops || byte_count > kWalShareBytes) {
        break;
      }
    }
    return std::max<std::size_t>(length, 1);
  }

  const CommitRequest& request;
  bool has_drops = false;
  std::string records;
  UnsealedParts parts;
  Result<void> status;
  Sequence sequence{};
};

std::shared_ptr<Sequencer> Sequencer::create(Dependencies dependencies) {
  const auto sequencer = std::make_shared<Sequencer>(std::move(dependencies));
  StoreContext& context = sequencer->context_;
  TransactionLimits limits = context.options.transactions;
  // An account's spill files, at twice this, then take at most an eighth of the disk.
  limits.max_write_set_bytes =
      std::min(limits.max_write_set_bytes, context.disk_budget.get_total_bytes() / 16);
  sequencer->transactions_ =
      TransactionManager::create({.runtime = context.runtime,
                                  .tasks = context.tasks,
                                  .file_system = context.file_system,
                                  .spill_directory = context.scratch.get_directory(),
                                  .engine = sequencer->storage_->get_engine(),
                                  .pipeline = *sequencer,
                                  .keep_alive = sequencer,
                                  .limits = limits});
  return sequencer;
}

Sequencer::Sequencer(Dependencies dependencies)
    : context_(dependencies.context),
      log_(dependencies.log),
      applier_(dependencies.applier),
      storage_manager_(dependencies.storage_manager),
      policy_(dependencies.policy),
      order_mutex_(dependencies.order_mutex),
      storage_(std::move(dependencies.storage)) {}

Result<void> Sequencer::begin_term(std::shared_ptr<const Term> term) {
  term_ = std::move(term);
  confirmer_ = policy_.get_confirmer();
  replication_window_ = policy_.get_replication_window();
  end_ = storage_->get_end();
  transactions_->reset_catalog_version();
  const changelog::LogSet& logs = storage_->get_logs();
  stub_position_ = logs.get_extent(changelog::kFragmentStubLog).last_position;
  for (const changelog::StagingId staging : logs.get_fragments().list_uncommitted()) {
    TDB_PROBE("recovery.staging_abandoned");
    TDB_TRY(sequence_fragment(changelog::build_abandonment(staging), false));
  }
  return {};
}

Result<void> Sequencer::wait_until_connected() {
  return check_term(!confirmer_ || !term_->is_active ||
                    confirmer_->wait_until_connected(context_.options.confirmation_timeout));
}

Result<void> Sequencer::confirm_ownership() {
  return check_term(!confirmer_ || !term_->is_active ||
                    confirmer_->confirm_ownership(context_.options.confirmation_timeout));
}

bool Sequencer::confirm_term() {
  return !confirmer_ || confirmer_->confirm_term(context_.options.confirmation_timeout);
}

Result<void> Sequencer::check_term(bool is_confirmed) const {
  if (!term_->is_active) {
    return make_error(ErrorCode::kNotOwner,
                      "this server is no longer the account's owner: epoch={}",
                      to_number(policy_.get_epoch()));
  }
  if (!is_confirmed) {
    TDB_PROBE("store.ownership_unconfirmed");
    return make_error(ErrorCode::kNotOwner,
                      "the standby does not confirm that this server owns the account: epoch={}",
                      to_number(policy_.get_epoch()));
  }
  return {};
}

// A staged commit costs a replica several syncs at any size, which a byte rate cannot limit.
bool Sequencer::requires_staging(std::uint64_t byte_count) const {
  return byte_count >= context_.options.min_staged_bytes &&
         (byte_count >= changelog::kPartBytes || !policy_.has_write_rate_limit());
}

// Applies to internal commits too: one that cannot complete blocks every later locking statement.
Result<void> Sequencer::check_redundancy() const {
  if (log_.get_redundancy().refuses_commits) {
    return Error{ErrorCode::kResourceExhausted,
                 "no second server can hold the commit: replication.allow_commits_alone=false"};
  }
  return {};
}

Result<void> Sequencer::check_replication(Sequence sequence) const {
  if (sequence <= log_.get_redundancy().unreplicated) {
    return make_error(ErrorCode::kResourceExhausted,
                      "no second server holds the commit yet: sequence={} "
                      "replication.allow_commits_alone=false",
                      to_number(sequence));
  }
  return check_redundancy();
}

Result<void> Sequencer::admit_commit(std::uint64_t byte_count,
                                     std::uint64_t max_commits_per_second) {
  if (max_commits_per_second == 0) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account may not commit: commits_per_second=0");
  }
  policy_.limit_commit_rate(max_commits_per_second, *term_);
  policy_.limit_large_commits(byte_count, *term_);
  policy_.limit_compaction_backlog(byte_count, storage_->get_engine(), *term_);
  TDB_TRY(context_.wait_for_wal_capacity(byte_count));
  return applier_.wait_for_flush_capacity(*storage_, byte_count);
}

Result<std::unique_ptr<StagedChanges>> Sequencer::stage_changes(const CommitRequest& request,
                                                                Gate& gate) {
  if (!request.is_spilled && !requires_staging(request.byte_count)) [[likely]] {
    return nullptr;
  }
  leave_loop_if_large(request.byte_count);
  TDB_ASSIGN(const CommitSummary summary, summarize_commit(request));
  TDB_TRY(storage_->prepare(summary, request.max_data_bytes));
  auto reservation = context_.disk_budget.reserve(kStagingAmplification * summary.record_bytes,
                                                  summary.frees_space());
  // Without staging, a commit that fits in memory can still make room on a nearly full disk.
  if (!summary.has_writes || (!reservation.ok() && !request.is_spilled && summary.frees_space())) {
    return nullptr;
  }
  TDB_TRY(reservation);
  auto writer = std::make_unique<FragmentWriter>(
      FragmentWriter::Parameters{context_.runtime, *this, gate, context_.options.fragment_bytes,
                                 summary, std::move(*reservation)});
  TDB_ASSIGN(const changelog::StagingId staging, writer->write_changes(request));
  TDB_TRY(storage_->prepare_staged(staging));

  // The ingestion after the commit needs the previous one to be complete, and includes a flush.
  // Reads of the transaction's key ranges wait for it, so most of both is done here.
  writer->lock_until_end(staged_commit_mutex_);
  if (storage_->get_unflushed_bytes() > kMaxIngestionFlushBytes) {
    TDB_TRY(storage_manager_.flush());
  }
  TDB_TRY(storage_manager_.report_corruption(storage_->complete_ingestion()));
  return writer;
}

Result<Sequence> Sequencer::sequence_commit(const CommitRequest& request) {
  TDB_TRY(check_redundancy());
  if (request.staged != nullptr) {
    return sequence_staged(request, static_cast<FragmentWriter&>(*request.staged));
  }
  TDB_ASSIGN(const CommitSummary summary, summarize_commit(request));
  TDB_TRY(storage_->prepare(summary, request.max_data_bytes));
  return context_.run_with_wal_space(summary.record_bytes,
                                     [&] { return sequence_in_memory(request, summary); });
}

// Encoding and hashing happen before the critical section, which only completes the headers and
// stages the writes. One committer runs it for all that are queued: handing a mutex from fiber to
// fiber would cost a thread wake-up for each commit of a busy account.
Result<Sequence> Sequencer::sequence_in_memory(const CommitRequest& request,
                                               const CommitSummary& summary) {
  QueuedCommit commit{.request = request, .has_drops = summary.has_drops};
  commit.records.reserve(summary.record_bytes);
  TDB_ASSIGN(commit.parts, build_parts(request, summary, nullptr, commit.records));
  combiner_.submit(commit, [this](std::span<QueuedCommit* const> commits) {
    const std::lock_guard guard(order_mutex_);
    while (!commits.empty()) {
      const auto run = commits.first(QueuedCommit::get_run_length(commits));
      if (const Result<void> result = sequence_run(run); !result.ok()) {
        abort_commits();
        std::ranges::for_each(run, [&](QueuedCommit* failed) { failed->status = result; });
      }
      commits = commits.subspan(run.size());
    }
  });
  TDB_TRY(commit.status);
  return commit.sequence;
}

Result<void> Sequencer::sequence_run(std::span<QueuedCommit* const> commits) {
  // A fragment in the WAL's next group does not use up the commits' share of it.
  const bool has_fragment = last_fragment_ > storage_->get_logs().get_published_sequence();
  log_.limit_wal_share(kWalShareBytes + (has_fragment ? context_.options.fragment_bytes : 0));
  TDB_TRY(begin_commits(commits.front()->has_drops));
  const LogEnd previous_end = end_;
  std::string records;
  for (QueuedCommit* commit : commits) {
    seal_parts(commit->request, commit->parts, commit->records);
    commit->sequence = end_.head.sequence;
    if (records.empty()) {
      records = std::move(commit->records);
    } else {
      records.append(commit->records);
    }
  }
  storage_->stage(records);
  return records.size() > changelog::kPartBytes ? append_paced(records, previous_end)
                                                : append_parts(std::move(records));
}

// Only an applied commit may have engine files, so the account's next commits wait for this one's
// sync.
Result<Sequence> Sequencer::sequence_staged(const CommitRequest& request, FragmentWriter& staged) {
  CommitSummary summary = staged.get_summary();
  std::string records;
  TDB_ASSIGN(const UnsealedParts parts,
             build_parts(request, summary, &staged.get_writes(), records));
  summary.record_bytes = records.size();
  TDB_TRY(storage_->prepare(summary, request.max_data_bytes));

  const std::lock_guard guard(order_mutex_);
  TDB_TRY(begin_commits(summary.has_drops));
  seal_parts(request, parts, records);
  TDB_TRY(append_parts(std::move(records)));
  staged.mark_committed();
  // An unknown outcome ends the term, and wait_until_applied() reports it.
  std::ignore = log_.wait_for_commit(end_.head.sequence, *term_);
  return end_.head.sequence;
}

Result<void> Sequencer::admit_fragment(std::size_t byte_count) {
  TDB_TRY(check_redundancy());
  TDB_TRY(context_.wait_for_wal_capacity(byte_count));
  // At twice this size, the sync would hold up the account's other commits.
  if (storage_->get_logs().get_fragments().get_unsynced_bytes() >=
      context_.options.account_flush_bytes / 2) {
    TDB_TRY(storage_->sync_fragments());
  }
  log_.limit_wal_share(kWalShareBytes);
  return {};
}

Result<Sequence> Sequencer::sequence_fragment(std::string fragment, bool is_first) {
  // An abandonment has no payload, and must not fail for lack of space.
  const std::size_t byte_count = fragment.size();
  const auto append = [&] { return append_fragment(std::move(fragment), is_first); };
  return byte_count <= changelog::kFragmentStubBytes
             ? append()
             : context_.run_with_wal_space(byte_count, append);
}

Result<Sequence> Sequencer::append_fragment(std::string fragment, bool is_first) {
  const std::lock_guard guard(order_mutex_);
  TDB_TRY(begin_commits(false));
  last_fragment_ = get_successor(end_.head.sequence);
  if (is_first) {
    changelog::set_staging_id(fragment, changelog::StagingId{to_number(last_fragment_)});
  }
  stub_position_ = get_successor(stub_position_);
  seal_next_record({.flags = RecordHeader::kFragment | RecordHeader::kLastPart,
                    .database = changelog::kFragmentStubLog,
                    .position = stub_position_},
                   fragment,
                   changelog::hash_record_body({fragment.data(), changelog::kFragmentStubBytes}));
  // Otherwise the applier would stage this sequence, concurrently with the next commit.
  storage_->stage(fragment);
  if (const Result<void> result = append_parts(std::move(fragment)); !result.ok()) {
    abort_commits();
    return result.error();
  }
  return last_fragment_;
}

Result<void> Sequencer::wait_for_fragment(Sequence sequence) {
  return log_.wait_for_progress(&Progress::applied, sequence, kNoDeadline, term_.get()).ok()
             ? Result<void>()
             : check_term(true);
}

Result<void> Sequencer::begin_commits(bool needs_applied_state) {
  if (needs_applied_state) {
    TDB_TRY(
        log_.wait_for_progress(&Progress::applied, end_.head.sequence, kNoDeadline, term_.get()));
  }
  if (!term_->is_active) {
    return wait_until_connected();
  }
  end_.time = context_.runtime.get_wall_time();
  epoch_ = policy_.get_epoch();
  return {};
}

void Sequencer::seal_parts(const CommitRequest& request, const UnsealedParts& parts,
                           std::span<char> records) {
  for (const UnsealedPart& part : parts) {
    seal_part(request, part, records.first(part.size));
    records = records.subspan(part.size);
  }
  request.on_sequenced(end_.head.sequence);
}

void Sequencer::seal_part(const CommitRequest& request, const UnsealedPart& part,
                          std::span<char> record) {
  const auto [entry, is_new] = database_heads_.try_emplace(part.database);
  AccountStorage::DatabaseHead& database = entry->second;
  if (is_new) {
    database = storage_->get_database_head(part.database);
  }
  if (part.is_first_of_database) {
    database.position = get_successor(database.position);
    for (const Space& space : request.dropped_spaces) {
      if (space.database == part.database) {
        database.checksum -= storage_->get_space(space).totals.checksum;
      }
    }
    if (std::ranges::binary_search(request.dropped_databases, part.database)) {
      database.checksum = {};
    }
  }
  database.checksum += part.checksum_change;

  seal_next_record(
      {.flags = static_cast<std::uint16_t>((part.is_last ? RecordHeader::kLastPart : 0) |
                                           (request.staged != nullptr ? RecordHeader::kStaged : 0)),
       .database = part.database,
       .position = database.position,
       .transaction_id = request.id,
       .checksum = database.checksum},
      record, part.body_hash);
}

void Sequencer::seal_next_record(RecordHeader header, std::span<char> record,
                                 std::uint64_t body_hash) {
  header.previous_hash = end_.hash;
  header.sequence = get_successor(end_.head.sequence);
  header.part = end_.part_count;
  header.epoch = epoch_;
  header.time = end_.time;
  changelog::seal_record(record, header, body_hash);
  end_.advance(header, ErrorCode::kInternal).value();
}

Result<void> Sequencer::append_parts(std::string records) {
  const UnchargedScope uncharged;  // The WAL's buffer is shared by all accounts.
  return log_.append(std::move(records), end_, term_.get());
}

Result<void> Sequencer::append_paced(std::string_view records, LogEnd end) {
  while (!records.empty()) {
    const changelog::Record record = changelog::take_record(records);
    end.advance(record.header, ErrorCode::kInternal).value();
    log_.limit_wal_share(kWalShareBytes);
    TDB_TRY(log_.append(std::string(record.bytes), end, term_.get()));
  }
  return {};
}

// Either the term has ended or all earlier commits are applied, so no later
// commit of this sequencer needs what is dropped here.
void Sequencer::abort_commits() {
  TDB_PROBE("store.commit_rolled_back");
  log_.discard_incomplete_commit();
  storage_->rollback();
  end_ = log_.get_end();
  database_heads_.clear();
}

Result<void> Sequencer::wait_until_applied(Sequence sequence) {
  const TimePoint start_time = context_.runtime.now();
  TDB_TRY(log_.wait_for_commit(sequence, *term_));
  // The process may have been paused since the statement's own check.
  while (confirmer_ && !confirmer_->wait_for_lease(context_.options.confirmation_timeout)) {
    if (!term_->is_active) {
      return make_error(
          ErrorCode::kOutcomeUnknown,
          "the commit's outcome is unknown: sequence={}: the server's lease has expired",
          to_number(sequence));
    }
  }
  policy_.record_commit_latency(start_time);
  return {};
}

void Sequencer::throttle_writer(std::uint64_t byte_count, TimePoint start_time,
                                absl::FunctionRef<bool()> blocks_others) {
  policy_.throttle_commit(changelog::kRecordHeaderBytes + byte_count, requires_staging(byte_count),
                          start_time, blocks_others, *term_);
}

void Sequencer::report_read_error(const Error& error) {
  std::ignore = storage_manager_.report_table_read(Result<void>(error));
}

SpaceStatistics Sequencer::get_space_statistics(Space space) {
  const SpaceState state = storage_->get_space(space);
  return {state.totals.key_count, state.totals.byte_count, state.key_count_sequence};
}

std::uint64_t Sequencer::get_stored_counter(Space space) {
  return storage_->get_space(space).counter;
}

Result<void> Sequencer::visit_records(
    Sequence after, Sequence through,
    absl::FunctionRef<Result<void>(const changelog::Record&)> visitor) {
  AccountLog::Pin pin{after, /*is_stream=*/false};
  log_.add_pin(pin);
  const absl::Cleanup remove_pin = [&] { log_.remove_pin(pin); };
  return changelog::visit_merged(storage_->share_logs(), after, through, visitor);
}

Result<void> Sequencer::visit_history(Sequence after, Sequence through, ChangeVisitor visit_change,
                                      absl::FunctionRef<void(std::string_view)> visit_drop) {
  // It runs outside the term too. A published commit needs no decision to become applied.
  TDB_TRY(log_.wait_for_progress(&Progress::applied, through, kNoDeadline));
  std::string key;
  const auto visit_part = [&](const changelog::Record& record) {
    const DatabaseId database = record.header.database;
    return record.visit_mutations([&](const Mutation& mutation) -> Result<void> {
      if (mutation.is_drop()) {
        visit_drop(get_dropped_prefix(database, mutation));
      }
      if (mutation.kind != Mutation::Kind::kWrite) {
        return {};
      }
      key.clear();
      append_engine_key(key, {database, mutation.space}, mutation.key);
      return visit_change({key, mutation.before, mutation.after});
    });
  };
  // A new copy omits archived history without regard to reads outside a transaction, or to
  // sessions that have not resumed since a failover.
  if (const Sequence removed = std::min(through, storage_->get_logs().get_removed_sequence());
      after < removed && context_.options.visit_archived_commits) {
    Result<void> visited;
    const Result<void> read = context_.options.visit_archived_commits(
        storage_manager_.get_key(), {after, removed},
        [&](const changelog::Record& record) { return visited = visit_part(record); });
    TDB_TRY(visited);
    if (!read) {
      return Error{ErrorCode::kNotFound, read.error().message};  // It is no damage of this copy.
    }
    after = removed;
  }
  return visit_records(after, through, [&](const changelog::Record& record) {
    return changelog::visit_expanded(storage_->get_logs().get_fragments(), record, visit_part);
  });
}

Result<void> Sequencer::visit_receipts(Sequence after, Sequence through, ReceiptVisitor visitor) {
  TDB_TRY(log_.wait_for_progress(&Progress::applied, through, kNoDeadline, term_.get()));
  // Only a session whose gateway has been silent for several seconds gets here.
  if (const Sequence removed = std::min(through, storage_->get_logs().get_removed_sequence());
      after < removed && context_.options.read_archived_receipts) {
    TDB_ASSIGN(const auto receipts, context_.options.read_archived_receipts(
                                        storage_manager_.get_key(), {after, removed}));
    for (const ArchivedReceipt& receipt : receipts) {
      TDB_TRY(visitor(receipt.sequence, receipt.bytes));
    }
    after = removed;
  }
  return visit_records(after, through, [&](const changelog::Record& record) {
    return record.visit_mutations([&](const Mutation& mutation) {
      return mutation.kind == Mutation::Kind::kReceipt
                 ? visitor(record.header.sequence, mutation.annotation)
                 : Result<void>();
    });
  });
}

}  // namespace tenantdb::txn
