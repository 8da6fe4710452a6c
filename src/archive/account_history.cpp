#include "archive/account_history.h"

#include <algorithm>

#include "archive/pack_search.h"
#include "base/probe.h"
#include "changelog/staged_readers.h"

namespace tenantdb::archive {
namespace {

// The hash of the commit `sequence` is also in the record that follows it.
Result<std::optional<Head>> read_previous_head(txn::CommitStream& stream) {
  const Sequence sequence = stream.get_sequence();
  std::string records;
  TDB_TRY(stream.read_records(records, 1));
  if (std::string_view rest = records; !rest.empty()) {
    return Head{sequence, changelog::take_record(rest).header.previous_hash};
  }
  return std::nullopt;
}

Result<Head> find_local_head(txn::Account& account, Sequence sequence) {
  Result<Head> head = account.find_head(sequence);
  if (head.has_error(ErrorCode::kNotFound) || (!head.ok() && account.get_quarantine_reason())) {
    TDB_ASSIGN(const auto stream, account.open_stream(sequence, txn::StreamEnd::kApplied));
    TDB_ASSIGN(const std::optional<Head> previous, read_previous_head(*stream));
    return previous ? *previous : head;
  }
  return head;
}

// Reads the archived commits, and then the copy's own, which it pins from the start.
class JoinedStream final : public txn::CommitStream {
 public:
  JoinedStream(Repository& repository, std::shared_ptr<ArchivedCommits> commits, Sequence after,
               std::unique_ptr<txn::CommitStream> local)
      : commits_(std::move(commits)),
        archived_(open_chain_stream(repository, commits_->get_chain(), after)),
        local_(std::move(local)) {}

  Result<std::size_t> read_records(std::string& output, std::size_t max_bytes) override {
    return get_current().read_records(output, max_bytes);
  }
  Sequence get_sequence() const override { return get_current().get_sequence(); }

 private:
  txn::CommitStream& get_current() const {
    return archived_->get_sequence() < commits_->get_chain().end.sequence ? *archived_ : *local_;
  }

  const std::shared_ptr<ArchivedCommits> commits_;
  const std::unique_ptr<txn::CommitStream> archived_;
  const std::unique_ptr<txn::CommitStream> local_;
};

// Why the commits before the start of `chain` are not readable.
std::string describe_last_gap(const Chain& chain) {
  return chain.gaps.empty() ? "" : "; the archive lacks " + describe_range(chain.gaps.back());
}

}  // namespace

// Changes between the archive and the copy's files whenever the current one lacks the next record.
class AccountHistory::LogReader final : public changelog::Reader {
 public:
  LogReader(AccountHistory& history, DatabaseId database, LogPosition first)
      : history_(history), database_(database), position_(std::max(first, LogPosition{1})) {}

  Result<void> open_source() {
    auto local = history_.account_.open_log(database_, position_);
    is_archived_ = history_.repository_ != nullptr && local.has_error(ErrorCode::kNotFound);
    TDB_ASSIGN(source_,
               is_archived_ ? history_.open_archived_log(database_, position_) : std::move(local));
    source_count_ = 0;
    return {};
  }

  Result<std::optional<changelog::Record>> read_next() override {
    for (bool has_reopened_locally = false;;) {
      Result<std::optional<changelog::Record>> record = source_->read_next();
      if (is_archived_ && record.ok() && !*record) {
        // The archived commits end with a whole one.
        if (std::exchange(record_count_, 0) == 0 || source_count_ == 0) {
          return make_error(ErrorCode::kCorruption,
                            "the archive lacks a commit: database_id={} position={}",
                            to_number(database_), to_number(position_));
        }
        position_ = get_successor(position_);
        TDB_TRY(open_source());
      } else if (!is_archived_ && record.has_error(ErrorCode::kNotFound)) {
        TDB_PROBE("archive.log_reader_overtaken");
        TDB_TRY(open_source());
        // The removed records may all precede `position_`, which the new source then has.
        if (!is_archived_ && std::exchange(has_reopened_locally, true)) {
          return record;
        }
      } else if (!record.ok() || !*record || count_record((*record)->header)) {
        return record;
      }
    }
  }

 private:
  // Returns false for a record that an earlier source has supplied.
  bool count_record(const changelog::RecordHeader& header) {
    if (header.position != position_) {
      position_ = header.position;
      record_count_ = source_count_ = 0;
    }
    if (++source_count_ <= record_count_) {
      return false;
    }
    record_count_ = source_count_;
    return true;
  }

  AccountHistory& history_;
  const DatabaseId database_;
  LogPosition position_;          // Of the last record, or else of the first.
  std::size_t record_count_ = 0;  // Returned at that position.
  std::size_t source_count_ = 0;  // Read from `source_` at that position.
  bool is_archived_ = false;
  std::unique_ptr<changelog::Reader> source_;
};

// A listing is not atomic, so an object that goes meanwhile can look like damage or a gap.
Result<Chain> AccountHistory::find_earlier_chain(Head end) {
  constexpr int kMaxAttemptCount = 3;
  Sequence previous_start{};
  for (int attempt_count = 1;; ++attempt_count) {
    Result<Chain> chain = list_earlier_chain(end);
    const bool is_stable =
        chain.ok()
            ? chain->gaps.empty() || std::exchange(previous_start, chain->get_contiguous_start()) ==
                                         chain->get_contiguous_start()
            : !chain.has_error(ErrorCode::kCorruption);
    if (is_stable || attempt_count == kMaxAttemptCount) {
      return chain;
    }
  }
}

Result<Chain> AccountHistory::list_earlier_chain(Head end) {
  const AccountId id = account_.get_key().account;
  TDB_ASSIGN(AccountListing listing, repository_->list_checked_account(id));
  TDB_ASSIGN(Chain chain, find_chain(*repository_, listing, end, std::nullopt));
  const Tip tip = find_tip(listing);
  if (chain.links.empty() && listing.get_floor(tip.timeline) >= end.sequence) {
    return Chain{.end = end, .floor = end.sequence, .snapshots = chain.snapshots};
  }
  // Retention can overtake the segments.
  if (!chain.gaps.empty() && reads_packs_) {
    TDB_ASSIGN(const Chain segments, find_chain(*repository_, listing, tip.head, tip.timeline));
    const Sequence after =
        std::min(end.sequence, segments.gaps.empty() ? end.sequence : segments.gaps.front().after);
    TDB_TRY(add_packed_extents(*repository_, pack_servers_, id, after, listing));
    return find_chain(*repository_, listing, end, std::nullopt);
  }
  return chain;
}

Result<std::shared_ptr<ArchivedCommits>> AccountHistory::load_commits() {
  auto pin = account_.pin_history(Sequence{0});
  TDB_ASSIGN(const txn::HistoryBounds bounds, account_.get_history_bounds());
  if (commits_ != nullptr && commits_->get_chain().end.sequence >= bounds.removed) {
    return commits_;
  }
  TDB_ASSIGN(const Head end, find_local_head(account_, bounds.removed));
  pin.reset();
  Result<Chain> chain = end == Head{} ? Chain() : find_earlier_chain(end);
  if (!chain.ok()) {
    return make_error(chain.error().code,
                      "the commits up to sequence={} are only in the archive: {}",
                      to_number(end.sequence), chain.error().message);
  }
  TDB_PROBE("archive.read_through");
  return commits_ = std::make_shared<ArchivedCommits>(*repository_, std::move(*chain));
}

Result<AccountHistory::Start> AccountHistory::find_local_start() {
  TDB_ASSIGN(const txn::HistoryBounds bounds, account_.get_history_bounds());
  TDB_ASSIGN(const txn::AccountContents contents, account_.get_contents());
  return Start{bounds.removed,
               bounds.removed == Sequence{0} ? WallTime::min() : contents.removed_time};
}

Result<AccountHistory::Start> AccountHistory::find_start() {
  TDB_ASSIGN(const Start local, find_local_start());
  if (repository_ == nullptr || local.sequence == Sequence{0}) {
    return local;
  }
  TDB_ASSIGN(const auto commits, load_commits());
  Start start{commits->get_start()};
  if (start.sequence >= local.sequence) {
    return local;
  }
  if (start.sequence == Sequence{0}) {
    start.time = WallTime::min();
  }
  for (const Snapshot& snapshot : commits->get_chain().snapshots) {
    start.time = snapshot.head.sequence == start.sequence ? snapshot.time : start.time;
  }
  for (const auto& [extent, through] : commits->get_chain().links) {
    start.time = through == start.sequence ? std::min(start.time, extent.last_time) : start.time;
  }
  return start;
}

Result<AccountHistory::Start> AccountHistory::find_start_before(WallTime time) {
  TDB_ASSIGN(const Start local, find_local_start());
  if (local.time <= time || repository_ == nullptr) {
    return local;
  }
  TDB_ASSIGN(Start start, find_start());
  for (const auto& [extent, through] : commits_->get_chain().links) {
    if (through <= start.sequence) {
      continue;
    }
    if (extent.last_time > time) {
      break;
    }
    start = {through, extent.last_time};
  }
  return start;
}

Result<LogPosition> AccountHistory::find_oldest_position(const txn::DatabaseStatus& database) {
  if (repository_ == nullptr || database.oldest_position == LogPosition{1}) {
    return database.oldest_position;
  }
  TDB_ASSIGN(const auto commits, load_commits());
  if (commits->get_start() == Sequence{0}) {
    return LogPosition{1};
  }
  TDB_ASSIGN(const std::optional<LogPosition> oldest, commits->find_oldest_position(database.id));
  return std::min(database.oldest_position, oldest.value_or(database.oldest_position));
}

Result<std::optional<Snapshot>> AccountHistory::find_snapshot(Sequence sequence) {
  if (repository_ == nullptr) {
    return std::nullopt;
  }
  TDB_ASSIGN(AccountListing listing,
             repository_->list_checked_account(account_.get_key().account, sequence));
  std::ranges::sort(listing.snapshots, std::greater(),
                    [](const Snapshot& snapshot) { return snapshot.head.sequence; });
  for (const Snapshot& snapshot : listing.snapshots) {
    if (snapshot.head.sequence > sequence) {
      continue;
    }
    const Result<Head> head = find_head(snapshot.head.sequence);
    if (head.has_error(ErrorCode::kNotFound)) {
      break;
    }
    TDB_TRY(head);
    if (*head == snapshot.head) {
      return snapshot;
    }
  }
  return std::nullopt;
}

Result<bool> AccountHistory::is_outdated() {
  if (commits_ == nullptr || commits_->get_chain().links.empty()) {
    return false;
  }
  const Chain& listed = commits_->get_chain();
  TDB_ASSIGN(const Chain current, find_earlier_chain(listed.end));
  const auto get_key = [](const Chain::Link& link) { return link.extent.key; };
  // A missing object leaves a new gap.
  return current.get_contiguous_start() <= std::max(current.floor, listed.get_contiguous_start()) &&
         !std::ranges::equal(listed.links, current.links, {}, get_key, get_key);
}

Result<Head> AccountHistory::find_head(Sequence sequence) {
  Result<Head> head = find_local_head(account_, sequence);
  if (head.ok() || repository_ == nullptr || sequence >= account_.get_progress().applied ||
      !(head.has_error(ErrorCode::kNotFound) || account_.get_quarantine_reason())) {
    return head;
  }
  TDB_ASSIGN(const auto stream, open_stream(sequence));
  TDB_ASSIGN(const std::optional<Head> previous, read_previous_head(*stream));
  return previous ? *previous : head;
}

Result<std::unique_ptr<txn::CommitStream>> AccountHistory::open_stream(Sequence after) {
  if (repository_ != nullptr && account_.get_quarantine_reason()) {
    if (auto stream = open_quarantined_stream(after); stream.ok()) {
      return stream;
    }
  }
  const auto pin = account_.pin_history(Sequence{0});
  auto local = account_.open_stream(after, txn::StreamEnd::kApplied);
  if (repository_ == nullptr || !local.has_error(ErrorCode::kNotFound) ||
      after >= account_.get_progress().applied) {
    return local;
  }
  TDB_ASSIGN(const auto commits, load_commits());
  const Chain& chain = commits->get_chain();
  if (after < commits->get_start()) {
    return make_error(
        ErrorCode::kNotFound, "retention has removed the commit: sequence={} oldest_sequence={}{}",
        to_number(after) + 1, to_number(commits->get_start()) + 1, describe_last_gap(chain));
  }
  TDB_ASSIGN(auto later, account_.open_stream(chain.end.sequence, txn::StreamEnd::kApplied));
  return std::make_unique<JoinedStream>(*repository_, commits, after, std::move(later));
}

// Such a copy cannot tell where its files begin, so the archive supplies all that it has.
Result<std::unique_ptr<txn::CommitStream>> AccountHistory::open_quarantined_stream(Sequence after) {
  TDB_ASSIGN(const AccountListing listing,
             repository_->list_checked_account(account_.get_key().account));
  const Tip tip = find_tip(listing);
  TDB_ASSIGN(const Head head, find_local_head(account_, tip.head.sequence));
  TDB_ASSIGN(Chain chain, find_chain(*repository_, listing, tip.head, tip.timeline));
  if (head != tip.head || after < chain.get_contiguous_start() || after >= head.sequence) {
    return Error{ErrorCode::kNotFound, "the archive does not continue in the copy"};
  }
  TDB_ASSIGN(auto later, account_.open_stream(head.sequence, txn::StreamEnd::kApplied));
  return std::make_unique<JoinedStream>(
      *repository_, std::make_shared<ArchivedCommits>(*repository_, std::move(chain)), after,
      std::move(later));
}

Result<std::unique_ptr<changelog::Reader>> AccountHistory::open_log(DatabaseId database,
                                                                    LogPosition first) {
  auto reader = std::make_unique<LogReader>(*this, database, first);
  TDB_TRY(reader->open_source());
  return reader;
}

Result<std::unique_ptr<changelog::Reader>> AccountHistory::open_archived_log(DatabaseId database,
                                                                             LogPosition first) {
  TDB_ASSIGN(const txn::AccountContents contents, account_.get_contents());
  const auto status = std::ranges::find(contents.databases, database, &txn::DatabaseStatus::id);
  if (status == contents.databases.end()) {
    return make_error(ErrorCode::kNotFound, "no such database: database_id={}",
                      to_number(database));
  }
  TDB_ASSIGN(const LogPosition oldest, find_oldest_position(*status));
  TDB_ASSIGN(const auto commits, load_commits());
  if (first < oldest) {
    return make_error(ErrorCode::kNotFound,
                      "retention has removed the change log position: database_id={} "
                      "oldest_position={}{}",
                      to_number(database), to_number(oldest),
                      describe_last_gap(commits->get_chain()));
  }
  return commits->open_log(database, first);
}

Result<void> AccountHistory::visit_expanded(const changelog::Record& record,
                                            changelog::RecordVisitor visitor) {
  // Only a stream that has loaded `commits_` returns a record that the copy lacks.
  if (commits_ != nullptr && record.header.sequence <= commits_->get_chain().end.sequence) {
    return changelog::visit_expanded(*commits_, record, visitor);
  }
  return account_.visit_expanded(record, visitor);
}

Result<void> AccountHistory::visit_commits(SequenceRange range, changelog::RecordVisitor visitor) {
  constexpr std::size_t kReadBytes = std::size_t{1} << 20;
  TDB_ASSIGN(const auto stream, open_stream(range.after));
  for (std::string records; stream->get_sequence() < range.through; records.clear()) {
    TDB_TRY(stream->read_records(records, kReadBytes));
    if (records.empty()) {
      return make_error(ErrorCode::kNotFound, "the history ends early: sequence={} through={}",
                        to_number(stream->get_sequence()), to_number(range.through));
    }
    for (std::string_view rest = records; !rest.empty();) {
      const changelog::Record record = changelog::take_record(rest);
      if (!record.header.is_fragment() && record.header.sequence <= range.through) {
        TDB_TRY(visit_expanded(record, visitor));
      }
    }
  }
  return {};
}

}  // namespace tenantdb::archive
