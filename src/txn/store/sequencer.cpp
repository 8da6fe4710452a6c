#include "txn/store/sequencer.h"

#include <algorithm>

#include "base/probe.h"
#include "changelog/log_readers.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;
using changelog::RecordHeader;

// An account with this much in the WAL's next group waits for the group after it.
constexpr std::size_t kWalShareBytes = std::size_t{128} << 10;
// A bulk commit is written to a backlog file, the change logs and the engine.
constexpr std::uint64_t kBulkAmplification = 3;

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
  absl::InlinedVector<UnsealedPart, 2> parts;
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

void Sequencer::begin_term(std::shared_ptr<const Term> term) {
  term_ = std::move(term);
  confirmer_ = policy_.get_confirmer();
  end_ = storage_->get_end();
}

Result<void> Sequencer::check_ownership() {
  return check_term(!confirmer_ || !term_->is_active ||
                    confirmer_->wait_until_connected(context_.options.confirmation_timeout));
}

Result<void> Sequencer::confirm_ownership() {
  return check_term(!confirmer_ || !term_->is_active ||
                    confirmer_->confirm_ownership(context_.options.confirmation_timeout));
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

Result<void> Sequencer::admit_commit(std::uint64_t byte_count,
                                     std::uint64_t max_commits_per_second) {
  if (max_commits_per_second == 0) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account may not commit: commits_per_second=0");
  }
  policy_.limit_commit_rate(max_commits_per_second, *term_);
  policy_.throttle_commit(changelog::kRecordHeaderBytes + byte_count, *term_);
  policy_.limit_large_commits(byte_count, *term_);
  TDB_TRY(context_.wait_for_wal_capacity(byte_count));
  return applier_.wait_for_flush_capacity(*storage_);
}

Result<Sequence> Sequencer::sequence_commit(const CommitRequest& request) {
  TDB_ASSIGN(const CommitSummary summary, summarize_commit(request));
  TDB_TRY(storage_->prepare(summary, request.max_data_bytes));
  return request.is_spilled ? sequence_bulk(request, summary)
                            : sequence_in_memory(request, summary);
}

// Encoding and hashing happen before the critical section, which only completes the headers and
// stages the writes. One committer runs it for all that are queued: handing a mutex from fiber to
// fiber would cost a thread wake-up for each commit of a busy account.
Result<Sequence> Sequencer::sequence_in_memory(const CommitRequest& request,
                                               const CommitSummary& summary) {
  QueuedCommit commit{.request = request, .has_drops = summary.has_drops};
  commit.records.reserve(summary.record_bytes);
  TDB_TRY(build_parts(request, summary, commit.records, [&commit](const UnsealedPart& part) {
    commit.parts.push_back(part);
    return Result<void>();
  }));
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
  log_.limit_wal_share(kWalShareBytes);
  TDB_TRY(begin_commits(commits.front()->has_drops));
  const LogEnd previous_end = end_;
  std::string records;
  for (QueuedCommit* commit : commits) {
    std::span<char> unsealed = commit->records;
    for (const UnsealedPart& part : commit->parts) {
      seal_part(commit->request, part, unsealed.first(part.size));
      unsealed = unsealed.subspan(part.size);
    }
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

// The parts stream through the WAL and overflow to a backlog file. The engine cannot stage such a
// commit, so the account's later commits wait until it is applied.
Result<Sequence> Sequencer::sequence_bulk(const CommitRequest& request,
                                          const CommitSummary& summary) {
  TDB_PROBE("store.bulk_commit");
  TDB_ASSIGN(const auto reservation,
             context_.disk_budget.reserve(kBulkAmplification * summary.record_bytes));
  const std::lock_guard guard(order_mutex_);
  TDB_TRY(begin_commits(true));
  std::string record;
  const Result<void> result =
      build_parts(request, summary, record, [&](const UnsealedPart& part) -> Result<void> {
        TDB_TRY(log_.spill_queue());
        TDB_TRY(context_.wait_for_wal_capacity(record.size()));
        log_.limit_wal_share(kWalShareBytes);
        seal_part(request, part, record);
        reservation->release(record.size());
        return append_parts(std::exchange(record, {}));
      });
  if (!result.ok()) {
    abort_commits();
    return result.error();
  }
  // An unknown outcome ends the term, and wait_until_applied() reports it.
  std::ignore = log_.wait_for_commit(end_.head.sequence, *term_);
  return end_.head.sequence;
}

Result<void> Sequencer::begin_commits(bool needs_applied_state) {
  if (needs_applied_state) {
    TDB_TRY(
        log_.wait_for_progress(&Progress::applied, end_.head.sequence, kNoDeadline, term_.get()));
  }
  if (!term_->is_active) {
    return check_ownership();
  }
  end_.time = context_.runtime.get_wall_time();
  epoch_ = policy_.get_epoch();
  return {};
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

  RecordHeader header{
      .flags = static_cast<std::uint16_t>((part.is_last ? RecordHeader::kLastPart : 0) |
                                          (request.is_spilled ? RecordHeader::kBulk : 0)),
      .previous_hash = end_.hash,
      .sequence = get_successor(end_.head.sequence),
      .part = end_.part_count,
      .database = part.database,
      .position = database.position,
      .epoch = epoch_,
      .time = end_.time,
      .transaction_id = request.id,
      .checksum = database.checksum};
  changelog::seal_record(record, header, part.body_hash);
  end_.advance(header, ErrorCode::kInternal).value();
  if (part.is_last) {
    request.on_sequenced(header.sequence);
  }
}

Result<void> Sequencer::append_parts(std::string records) {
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
  return log_.wait_for_commit(sequence, *term_);
}

void Sequencer::report_read_error(const Error& error) {
  std::ignore = storage_manager_.report_table_read(Result<void>(error));
}

SpaceStatistics Sequencer::get_space_statistics(Space space) {
  const SpaceTotals totals = storage_->get_space(space).totals;
  return {totals.key_count, totals.byte_count};
}

std::uint64_t Sequencer::get_stored_counter(Space space) {
  return storage_->get_space(space).counter;
}

Result<void> Sequencer::visit_history(Sequence after, Sequence through, ChangeVisitor visit_change,
                                      absl::FunctionRef<void(std::string_view)> visit_drop) {
  // The engine shows a bulk commit a moment before the change logs do.
  TDB_TRY(log_.wait_for_progress(&Progress::applied, through, kNoDeadline, term_.get()));
  std::string key;
  return changelog::visit_merged(
      storage_->share_logs(), after, through, [&](const changelog::Record& record) {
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
      });
}

Result<void> Sequencer::visit_receipts(Sequence after, Sequence through, ReceiptVisitor visitor) {
  TDB_TRY(log_.wait_for_progress(&Progress::applied, through, kNoDeadline, term_.get()));
  return changelog::visit_merged(
      storage_->share_logs(), after, through, [&](const changelog::Record& record) {
        return record.visit_mutations([&](const Mutation& mutation) {
          return mutation.kind == Mutation::Kind::kReceipt
                     ? visitor(record.header.sequence, mutation.annotation)
                     : Result<void>();
        });
      });
}

}  // namespace tenantdb::txn
