#include "txn/store/fragment_writer.h"

#include "base/priority_boost.h"
#include "base/probe.h"
#include "base/task.h"
#include "txn/transaction/gate.h"

namespace tenantdb::txn {
namespace {

using FragmentKind = changelog::FragmentHeader::Kind;

// A tag, a space and three lengths, as the longest varints.
constexpr std::size_t kMaxMutationOverheadBytes = 21;

}  // namespace

// If this fails, the term has ended, and the next one continues or abandons the transaction.
FragmentWriter::~FragmentWriter() {
  if (!staging_ || is_committed_ || gate_.is_closed()) {
    return;
  }
  TDB_PROBE("store.staging_failed");
  if (const Result<Gate::Entry> entry = gate_.enter()) {
    std::ignore = log_.sequence_fragment(changelog::build_abandonment(*staging_), false);
  }
}

// The transaction may stay open for long, so it leaves the disk's headroom to commits.
Result<void> FragmentWriter::add_batch(ChangeSource visit_changes, std::uint64_t byte_count) {
  TDB_ASSIGN(reservation_, context_.disk_budget.reserve_for_transfer(
                               kStagingAmplification * byte_count, /*file_count=*/1));
  TDB_TRY(write_batch(visit_changes, BatchStart::kIntermediate));
  reservation_.reset();
  return {};
}

Result<void> FragmentWriter::add_final_batch(const CommitRequest& request, CommitSummary summary,
                                             std::unique_ptr<DiskReservation> reservation) {
  summary_ = std::move(summary);
  reservation_ = std::move(reservation);
  TDB_TRY(write_batch(request.visit_changes,
                      request.is_spilled ? BatchStart::kFinal : BatchStart::kUnspilled));
  for (const DatabaseId database : summary_.databases) {
    writes_[database].staging = *staging_;
  }
  return {};
}

std::string FragmentWriter::export_state() const {
  std::string state;
  if (staging_) {
    append_varint(state, to_number(*staging_));
    append_varint(state, offset_);
    for (const auto& [database, writes] : writes_) {
      append_varint(state, to_number(database));
      append_length_prefixed(state, changelog::encode_staged_writes(writes));
    }
  }
  return state;
}

bool FragmentWriter::import_state(std::string_view state,
                                  const changelog::FragmentStore& fragments) {
  ByteReader reader(state);
  const changelog::StagingId staging{reader.read_varint()};
  offset_ = reader.read_varint();
  while (!reader.empty()) {
    const auto database = static_cast<DatabaseId>(reader.read_varint());
    ByteReader writes_reader(reader.read_length_prefixed());
    writes_[database] = changelog::read_staged_writes(writes_reader);
    if (!writes_reader.ok()) {
      return false;
    }
  }
  const auto extent = fragments.find_uncommitted(staging);
  if (reader.ok() && extent && extent->size == offset_ && !extent->has_final_batch()) {
    staging_ = staging;
  }
  return staging_.has_value();
}

Result<void> FragmentWriter::write_batch(ChangeSource visit_changes, BatchStart start) {
  batch_start_ = start;
  TDB_TRY(visit_changes([this](const KeyChange& change) { return add_change(change); }));
  const bool is_final = start != BatchStart::kIntermediate;
  if (part_.empty()) {
    if (!is_final) {
      return {};
    }
    part_.resize(changelog::kRecordHeaderBytes);  // An empty payload would make a stub.
  }
  TDB_TRY(end_part(is_final));
  part_.shrink_to_fit();
  TDB_TRY(log_.wait_for_fragment(last_sequence_));
  return wait_for_window();
}

Result<void> FragmentWriter::add_change(const KeyChange& change) {
  const Space space = change.get_space();
  const std::string_view key = change.get_key();
  const std::size_t byte_count = kMaxMutationOverheadBytes + key.size() +
                                 change.before.value_or("").size() +
                                 change.after.value_or("").size();
  const std::size_t max_part_bytes = context_.options.fragment_bytes;
  if (!part_.empty() &&
      (space.database != part_database_->first || part_.size() + byte_count > max_part_bytes)) {
    TDB_TRY(end_part(false));
  }
  if (part_.empty()) {
    begin_part(space.database);
    part_.reserve(part_.size() + std::max(byte_count, max_part_bytes));
  }
  changelog::append_mutation(
      part_, {.space = space.id, .key = key, .before = change.before, .after = change.after});

  if (part_space_ == nullptr || part_space_->space != space.id) {
    std::vector<changelog::SpaceChange>& spaces = part_database_->second.spaces;
    auto entry = std::ranges::lower_bound(spaces, space.id, {}, &changelog::SpaceChange::space);
    if (entry == spaces.end() || entry->space != space.id) {
      entry = spaces.insert(entry, {.space = space.id});
    }
    part_space_ = &*entry;
  }
  part_space_->totals.apply_write(space.id, key, change.before, change.after);
  return {};
}

void FragmentWriter::begin_part(DatabaseId database) {
  part_.resize(changelog::kRecordHeaderBytes);
  part_database_ = &*writes_.try_emplace(database).first;
  std::vector<changelog::FragmentRange>& ranges = part_database_->second.ranges;
  if (batch_start_ != BatchStart::kNone || ranges.empty() || ranges.back().end_offset != offset_) {
    ranges.push_back({offset_, offset_});
  }
}

Result<void> FragmentWriter::end_part(bool is_last) {
  TDB_TRY(check_part_size(part_.size()));
  changelog::RecordHeader header{.size = static_cast<std::uint32_t>(part_.size())};
  if (part_database_ != nullptr) {
    header.database = part_database_->first;
  }
  store_fixed(part_.data(), header);
  for (std::string_view rest = part_; !rest.empty();) {
    const std::string_view payload = rest.substr(0, context_.options.fragment_bytes);
    rest.remove_prefix(payload.size());
    TDB_TRY(write_fragment(is_last && rest.empty() ? FragmentKind::kLast : FragmentKind::kPartial,
                           payload));
  }
  if (part_database_ != nullptr) {
    part_database_->second.ranges.back().end_offset = offset_;
  }
  part_.clear();
  part_database_ = nullptr;
  part_space_ = nullptr;
  return {};
}

Result<void> FragmentWriter::write_fragment(FragmentKind kind, std::string_view payload) {
  std::string fragment =
      changelog::build_fragment({staging_.value_or(changelog::StagingId{}), offset_, kind,
                                 std::exchange(batch_start_, BatchStart::kNone)},
                                payload);
  const std::size_t byte_count = fragment.size();
  yield_if_due();
  TDB_TRY(wait_for_window());
  TDB_TRY(log_.admit_fragment(byte_count));

  const auto sequence_fragment = [&]() -> Result<Sequence> {
    TDB_ASSIGN(const Gate::Entry entry, gate_.enter());
    return log_.sequence_fragment(std::move(fragment), !staging_);
  };
  TDB_ASSIGN(last_sequence_, run_on_event_loop(context_.runtime, sequence_fragment));
  staging_ = staging_.value_or(changelog::StagingId{to_number(last_sequence_)});
  window_.add_fragment(last_sequence_, byte_count, context_.runtime.now());
  reservation_->release(byte_count);
  offset_ += byte_count;
  return {};
}

Result<void> FragmentWriter::wait_for_window() {
  while (true) {
    window_.record_progress(log_.get_applied_sequence(), context_.runtime.now());
    const std::optional<Sequence> awaited = window_.find_awaited_fragment();
    if (!awaited) {
      return {};
    }
    TDB_TRY(log_.wait_for_fragment(*awaited));
  }
}

}  // namespace tenantdb::txn
