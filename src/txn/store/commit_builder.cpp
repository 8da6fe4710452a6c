#include "txn/store/commit_builder.h"

#include <algorithm>

#include "changelog/record.h"

namespace tenantdb::txn {
namespace {

using changelog::Mutation;

// A tag, a space and up to three lengths, as typical varints.
constexpr std::size_t kMutationOverheadBytes = 12;
constexpr std::size_t kDatabaseIdBytes = 2;

std::size_t get_entry_bytes(std::string_view key, std::optional<std::string_view> value) {
  return value.has_value() ? key.size() + value->size() : 0;
}

class PartBuilder {
 public:
  PartBuilder(const CommitRequest& request, const CommitSummary& summary,
              const StagedWritesByDatabase* staged, std::string& output)
      : request_(request), databases_(summary.databases), staged_(staged), output_(output) {}

  Result<UnsealedParts> run() {
    begin_database();
    if (!request_.receipt.empty()) {
      add_mutation({.kind = Mutation::Kind::kReceipt, .annotation = request_.receipt});
    }
    if (staged_ == nullptr) {
      TDB_TRY(
          request_.visit_changes([this](const KeyChange& change) { return add_change(change); }));
    }
    TDB_TRY(advance_to(databases_.back()));
    part_.is_last = true;
    TDB_TRY(end_part());
    return std::move(parts_);
  }

 private:
  void begin_part(DatabaseId database) {
    part_ = {.database = database};
    part_offset_ = output_.size();
    changelog::begin_record(output_, databases_);
  }

  Result<void> end_part() {
    const std::string_view record = std::string_view(output_).substr(part_offset_);
    TDB_TRY(check_part_size(record.size()));
    part_.size = record.size();
    part_.body_hash = changelog::hash_record_body(record);
    parts_.push_back(part_);
    return {};
  }

  void add_mutation(const Mutation& mutation) { changelog::append_mutation(output_, mutation); }

  // Starts the next database's first part, with everything but its writes.
  void begin_database() {
    const DatabaseId database = databases_[database_count_++];
    begin_part(database);
    part_.is_first_of_database = true;
    if (std::ranges::binary_search(request_.dropped_databases, database)) {
      add_mutation({.kind = Mutation::Kind::kDropDatabase});
    }
    for (const Space& space : request_.dropped_spaces) {
      if (space.database == database) {
        add_mutation({.kind = Mutation::Kind::kDropSpace, .space = space.id});
      }
    }
    for (const CounterValue& counter : request_.counters) {
      if (counter.space.database == database) {
        add_mutation({.kind = Mutation::Kind::kRaiseCounter,
                      .space = counter.space.id,
                      .counter = counter.value});
      }
    }
    for (const Annotation& annotation : request_.annotations) {
      if (annotation.database == database) {
        add_mutation({.kind = Mutation::Kind::kAnnotation, .annotation = annotation.bytes});
      }
    }
    if (staged_ != nullptr) {
      add_staged_writes(staged_->at(database));
    }
  }

  void add_staged_writes(const changelog::StagedWrites& writes) {
    add_mutation({.kind = Mutation::Kind::kStagedWrites,
                  .annotation = changelog::encode_staged_writes(writes)});
    for (const changelog::SpaceChange& change : writes.spaces) {
      part_.checksum_change += change.totals.checksum;
    }
  }

  Result<void> advance_to(DatabaseId database) {
    while (part_.database < database) {
      TDB_TRY(end_part());
      begin_database();
    }
    return {};
  }

  Result<void> add_change(const KeyChange& change) {
    const Space space = change.get_space();
    const std::string_view key = change.get_key();
    TDB_TRY(advance_to(space.database));
    if (output_.size() - part_offset_ >= changelog::kPartBytes) {
      TDB_TRY(end_part());
      begin_part(space.database);
    }
    add_mutation({.space = space.id, .key = key, .before = change.before, .after = change.after});
    if (change.before) {
      part_.checksum_change -= changelog::hash_entry(space.id, key, *change.before);
    }
    if (change.after) {
      part_.checksum_change += changelog::hash_entry(space.id, key, *change.after);
    }
    return {};
  }

  const CommitRequest& request_;
  const std::span<const DatabaseId> databases_;
  const StagedWritesByDatabase* const staged_;
  std::string& output_;
  UnsealedParts parts_;
  std::size_t database_count_ = 0;  // Begun so far.
  UnsealedPart part_;
  std::size_t part_offset_ = 0;
};

}  // namespace

Result<void> check_part_size(std::size_t byte_count) {
  if (byte_count > changelog::kMaxRecordBytes) {
    return make_error(ErrorCode::kResourceExhausted, "a change is too large: bytes={} limit={}",
                      byte_count, changelog::kMaxRecordBytes);
  }
  return {};
}

Result<CommitSummary> summarize_commit(const CommitRequest& request) {
  CommitSummary summary{.record_bytes = request.receipt.size(),
                        .uses_deletion_margin = request.uses_deletion_margin,
                        .uses_disk_allowance = request.uses_disk_allowance};
  const auto add_mutation = [&summary](DatabaseId database, std::size_t byte_count) {
    const auto next = std::ranges::lower_bound(summary.databases, database);
    if (next == summary.databases.end() || *next != database) {
      summary.databases.insert(next, database);
      summary.record_bytes += changelog::kRecordHeaderBytes + kMutationOverheadBytes;
    }
    summary.record_bytes += kMutationOverheadBytes + byte_count;
  };

  TDB_TRY(request.visit_changes([&](const KeyChange& change) {
    const std::size_t before_bytes = get_entry_bytes(change.get_key(), change.before);
    const std::size_t after_bytes = get_entry_bytes(change.get_key(), change.after);
    add_mutation(change.get_space().database, before_bytes + after_bytes);
    summary.has_writes = true;
    const auto byte_change = static_cast<std::int64_t>(after_bytes - before_bytes);
    summary.data_byte_change += byte_change;
    if (change.get_space().id == kScheduleSpace && change.get_space().database != kSystemDatabase) {
      summary.schedule_byte_change += byte_change;
    }
    return Result<void>();
  }));
  for (const DatabaseId database : request.dropped_databases) {
    add_mutation(database, 0);
  }
  for (const Space& space : request.dropped_spaces) {
    add_mutation(space.database, 0);
  }
  for (const CounterValue& counter : request.counters) {
    add_mutation(counter.space.database, 0);
  }
  for (const Annotation& annotation : request.annotations) {
    add_mutation(annotation.database, annotation.bytes.size());
  }
  summary.data_byte_change -= static_cast<std::int64_t>(request.dropped_bytes);
  // Each database's record lists all databases.
  summary.record_bytes +=
      kDatabaseIdBytes * summary.databases.size() * (summary.databases.size() - 1);
  summary.has_drops = !request.dropped_databases.empty() || !request.dropped_spaces.empty();
  TDB_CHECK(!summary.databases.empty(), "empty commit: transaction_id={}", to_number(request.id));
  return summary;
}

Result<UnsealedParts> build_parts(const CommitRequest& request, const CommitSummary& summary,
                                  const StagedWritesByDatabase* staged, std::string& output) {
  return PartBuilder(request, summary, staged, output).run();
}

}  // namespace tenantdb::txn
