#include "cluster/directory/checked_directory.h"

#include "base/probe.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

// No key has it, so a condition on it fails.
constexpr Revision kImpossibleRevision{-1};

Revision convert_condition(Revision revision, Generation generation) {
  return revision == kAbsent || get_generation(revision) == generation
             ? get_store_revision(revision)
             : kImpossibleRevision;
}

void add_generation(std::vector<DirectoryEntry>& entries, Generation generation) {
  for (DirectoryEntry& entry : entries) {
    if (entry.revision != kAbsent) {
      entry.revision = make_revision(generation, entry.revision);
    }
    entry.read_revision = make_revision(generation, entry.read_revision);
  }
}

}  // namespace

Result<std::vector<DirectoryEntry>> CheckedDirectory::get_entries(
    const std::vector<std::string>& keys, TimePoint deadline) {
  return read_entries(keys, Priority::kNormal, deadline);
}

Result<std::vector<DirectoryEntry>> CheckedDirectory::get_urgent_entries(
    const std::vector<std::string>& keys, TimePoint deadline) {
  return read_entries(keys, Priority::kUrgent, deadline);
}

Result<std::vector<DirectoryEntry>> CheckedDirectory::read_entries(std::vector<std::string> keys,
                                                                   Priority priority,
                                                                   TimePoint deadline) {
  keys.emplace_back(kGenerationKey);
  const Revision known_revision = get_known_revision();
  auto entries = priority == Priority::kUrgent ? store_.get_urgent_entries(keys, deadline)
                                               : store_.get_entries(keys, deadline);
  if (!entries.ok()) {
    return record_failure(entries.error());
  }
  TDB_ASSIGN(const Generation generation, accept_answer(entries->back(), known_revision));
  entries->pop_back();
  add_generation(*entries, generation);
  return entries;
}

Result<DirectoryPage> CheckedDirectory::get_range(const std::string& begin_key,
                                                  const std::string& end_key, std::size_t limit,
                                                  TimePoint deadline) {
  if (begin_key >= end_key || limit == 0) {
    return DirectoryPage{};
  }
  TDB_TRY(check_health(deadline));
  const Position known = get_position();
  auto page = store_.get_range(begin_key, end_key, limit, deadline);
  if (!page.ok()) {
    return record_failure(page.error());
  }
  const Generation generation = get_generation(known.revision);
  page->read_revision = make_revision(generation, page->read_revision);
  TDB_TRY(accept_position({page->read_revision, known.generation_value}, known.revision));
  add_generation(page->entries, generation);
  return page;
}

Result<DirectoryOutcome> CheckedDirectory::commit(const DirectoryTransaction& transaction,
                                                  TimePoint deadline) {
  if (!get_position().generation_value || get_health().needs_rebuild) {
    TDB_TRY(check_health(deadline));
  }
  const Position known = get_position();
  const Generation generation = get_generation(known.revision);
  DirectoryTransaction request = transaction;
  request.restore_check_key = make_log_index_key(generation);
  for (DirectoryTransaction::Condition& condition : request.conditions) {
    condition.revision = convert_condition(condition.revision, generation);
  }
  if (std::optional<TermCondition>& condition = request.term_condition) {
    if (get_generation(condition->min_revision) != generation) {
      return Error{ErrorCode::kUnavailable, "the directory was rebuilt before a write"};
    }
    condition->min_revision = get_store_revision(condition->min_revision);
  }
  request.conditions.push_back({std::string(kGenerationKey), kAbsent, *known.generation_value});
  auto outcome = store_.commit(request, deadline);
  if (!outcome.ok()) {
    return record_failure(outcome.error());
  }
  const auto accept_outcome = [&]() -> Result<void> {
    if (outcome->is_store_restored) {
      std::ignore = mark_for_rebuild(generation, deadline);  // The next write repeats it.
      return record_failure(
          {ErrorCode::kUnavailable,
           "the directory was restored from a backup and awaits `tenantdb directory rebuild`"},
          /*needs_rebuild=*/true);
    }
    if (outcome->applied) {
      outcome->revision = make_revision(generation, outcome->revision);
      return accept_position({outcome->revision, known.generation_value}, known.revision);
    }
    TDB_TRY(accept_answer(outcome->current_entries.back(), known.revision));
    if (outcome->current_entries.back().value != known.generation_value) {
      return Error{ErrorCode::kUnavailable, "the directory was rebuilt during a write"};
    }
    outcome->current_entries.pop_back();
    add_generation(outcome->current_entries, generation);
    return {};
  };
  // The store may have applied an earlier attempt of the same request.
  if (const Result<void> result = accept_outcome(); !result.ok()) {
    return Error{ErrorCode::kOutcomeUnknown, result.error().message};
  }
  return outcome;
}

Result<void> CheckedDirectory::check_health(TimePoint deadline) {
  TDB_TRY(get_entries({}, deadline));
  return {};
}

DirectoryHealth CheckedDirectory::get_health() const {
  const std::lock_guard guard(lock_);
  DirectoryHealth health = health_;
  if (health.error) {
    health.outage_duration = runtime_.now() - outage_start_time_;
  }
  return health;
}

Revision CheckedDirectory::get_known_revision() const {
  const std::lock_guard guard(lock_);
  return position_.revision;
}

CheckedDirectory::Position CheckedDirectory::get_position() const {
  const std::lock_guard guard(lock_);
  return position_;
}

Result<void> CheckedDirectory::mark_for_rebuild(Generation generation, TimePoint deadline) {
  const std::string key(kGenerationKey);
  TDB_ASSIGN(const auto entries, store_.get_entries({key}, deadline));
  TDB_ASSIGN(GenerationRecord record, decode_generation(entries.front()));
  if (record.generation == generation && !std::exchange(record.needs_rebuild, true)) {
    TDB_TRY(store_.commit({.conditions = {{key, kAbsent, entries.front().value}},
                           .writes = {{key, encode_record(record)}}},
                          deadline));
  }
  return {};
}

Result<Generation> CheckedDirectory::accept_answer(const DirectoryEntry& generation_entry,
                                                   Revision known_revision) {
  const Result<GenerationRecord> record = decode_generation(generation_entry);
  if (!record.ok()) {
    return record_failure(record.error());
  }
  if (record->needs_rebuild) {
    return record_failure({ErrorCode::kUnavailable,
                           "the directory has lost data and awaits `tenantdb directory rebuild`"},
                          /*needs_rebuild=*/true);
  }
  TDB_TRY(accept_position(
      {make_revision(record->generation, generation_entry.read_revision), generation_entry.value},
      known_revision));
  return record->generation;
}

Result<void> CheckedDirectory::accept_position(const Position& position, Revision known_revision) {
  if (position.revision < known_revision) {
    TDB_PROBE("cluster.directory_rolled_back");
    return record_failure(
        make_error(ErrorCode::kUnavailable,
                   "the directory is older than an earlier answer: revision={} expected={}",
                   to_number(position.revision), to_number(known_revision)),
        /*needs_rebuild=*/true);
  }
  const std::lock_guard guard(lock_);
  if (position.revision >= position_.revision) {
    position_ = position;
  }
  health_.error.reset();
  health_.answer_time = runtime_.now();
  health_.needs_rebuild = false;
  return {};
}

Error CheckedDirectory::record_failure(Error error, bool needs_rebuild) {
  const std::lock_guard guard(lock_);
  if (!health_.error) {
    outage_start_time_ = runtime_.now();
  }
  health_.error = error;
  health_.needs_rebuild |= needs_rebuild;
  ++health_.failure_count;
  return error;
}

}  // namespace tenantdb::cluster
