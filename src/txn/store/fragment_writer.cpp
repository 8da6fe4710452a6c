#include "txn/store/fragment_writer.h"

#include "base/probe.h"
#include "base/task.h"
#include "txn/transaction/gate.h"

namespace tenantdb::txn {
namespace {

using FragmentKind = changelog::FragmentHeader::Kind;

// A tag, a space and three lengths, as the longest varints.
constexpr std::size_t kMaxMutationOverheadBytes = 21;

}  // namespace

// If this fails, the term has ended, and the next one abandons the transaction.
FragmentWriter::~FragmentWriter() {
  if (!staging_ || is_committed_) {
    return;
  }
  TDB_PROBE("store.staging_failed");
  if (const Result<Gate::Entry> entry = parameters_.gate.enter()) {
    std::ignore = parameters_.log.sequence_fragment(changelog::build_abandonment(*staging_), false);
  }
}

Result<changelog::StagingId> FragmentWriter::write_changes(const CommitRequest& request) {
  TDB_TRY(request.visit_changes([this](const KeyChange& change) { return add_change(change); }));
  TDB_TRY(end_part(true));
  for (const DatabaseId database : parameters_.summary.databases) {
    writes_[database].staging = *staging_;
  }
  TDB_TRY(parameters_.log.wait_for_fragment(last_sequence_));
  return *staging_;
}

Result<void> FragmentWriter::add_change(const KeyChange& change) {
  const Space space = change.get_space();
  const std::string_view key = change.get_key();
  const std::size_t byte_count = kMaxMutationOverheadBytes + key.size() +
                                 change.before.value_or("").size() +
                                 change.after.value_or("").size();
  if (!part_.empty() && (space.database != part_header_.database ||
                         part_.size() + byte_count > parameters_.max_payload_bytes)) {
    TDB_TRY(end_part(false));
  }
  const auto [entry, is_new] = writes_.try_emplace(space.database);
  changelog::StagedWrites& writes = entry->second;
  if (is_new) {
    writes.begin_offset = offset_;
    part_header_ = {.database = space.database};
  }
  if (part_.empty()) {
    changelog::begin_record(part_, parameters_.summary.databases);
    part_.reserve(part_.size() + std::max(byte_count, parameters_.max_payload_bytes));
  }
  changelog::append_mutation(
      part_, {.space = space.id, .key = key, .before = change.before, .after = change.after});

  if (writes.spaces.empty() || writes.spaces.back().space != space.id) {
    writes.spaces.push_back({.space = space.id});
  }
  changelog::SpaceTotals& totals = writes.spaces.back().totals;
  part_header_.checksum -= totals.checksum;
  totals.apply_write(space.id, key, change.before, change.after);
  part_header_.checksum += totals.checksum;
  return {};
}

Result<void> FragmentWriter::end_part(bool is_last) {
  TDB_CHECK(!part_.empty(), "a staged transaction has no writes");
  TDB_TRY(check_part_size(part_.size()));
  part_header_.size = part_.size();
  store_fixed(part_.data(), part_header_);
  for (std::string_view rest = part_; !rest.empty();) {
    const std::string_view payload = rest.substr(0, parameters_.max_payload_bytes);
    rest.remove_prefix(payload.size());
    TDB_TRY(write_fragment(is_last && rest.empty() ? FragmentKind::kLast : FragmentKind::kPartial,
                           payload));
  }
  writes_[part_header_.database].end_offset = offset_;
  part_.clear();
  return {};
}

Result<void> FragmentWriter::write_fragment(FragmentKind kind, std::string_view payload) {
  std::string fragment =
      changelog::build_fragment(staging_.value_or(changelog::StagingId{}), offset_, kind, payload);
  const std::size_t byte_count = fragment.size();
  yield_if_due();
  TDB_TRY(wait_for_window());
  TDB_TRY(parameters_.log.admit_fragment(byte_count));
  const auto reservation = parameters_.log.reserve_replication(byte_count);

  TDB_ASSIGN(const Gate::Entry entry, parameters_.gate.enter());
  TDB_ASSIGN(last_sequence_, parameters_.log.sequence_fragment(std::move(fragment), !staging_));
  staging_ = staging_.value_or(changelog::StagingId{to_number(last_sequence_)});
  window_.add_fragment(last_sequence_, byte_count, parameters_.runtime.now());
  parameters_.reservation->release(byte_count);
  offset_ += byte_count;
  return {};
}

Result<void> FragmentWriter::wait_for_window() {
  while (true) {
    window_.record_progress(parameters_.log.get_applied_sequence(), parameters_.runtime.now());
    const std::optional<Sequence> awaited = window_.find_awaited_fragment();
    if (!awaited) {
      return {};
    }
    TDB_TRY(parameters_.log.wait_for_fragment(*awaited));
  }
}

}  // namespace tenantdb::txn
