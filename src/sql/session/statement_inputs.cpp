#include "sql/session/statement_inputs.h"

#include <absl/container/flat_hash_map.h>
#include <openssl/rand.h>
#include <openssl/sha.h>

#include <algorithm>
#include <array>

#include "base/hash.h"
#include "sql/session/exported_state.pb.h"
#include "sql/session/session_state.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

void export_snapshots(const txn::StatementInputs& inputs, exported::StatementRecord& output) {
  const auto& snapshot = inputs.snapshot ? inputs.snapshot : inputs.statement_snapshot;
  if (!snapshot) {
    return;
  }
  output.set_snapshot_sequence(to_number(snapshot->sequence));
  output.set_snapshot_catalog_version(to_number(snapshot->catalog_version));
  output.set_lacks_transaction_snapshot(!inputs.snapshot);
  const auto statement_snapshot =
      inputs.statement_snapshot.value_or(txn::StatementInputs::Snapshot());
  output.set_statement_snapshot_sequence(to_number(statement_snapshot.sequence));
  output.set_statement_snapshot_catalog_version(to_number(statement_snapshot.catalog_version));
}

void import_snapshots(const exported::StatementRecord& input, txn::StatementInputs& inputs) {
  const txn::StatementInputs::Snapshot snapshot{Sequence{input.snapshot_sequence()},
                                                Sequence{input.snapshot_catalog_version()}};
  if (!input.lacks_transaction_snapshot()) {
    inputs.snapshot = snapshot;
  }
  if (input.statement_snapshot_sequence() != 0) {
    inputs.statement_snapshot = {Sequence{input.statement_snapshot_sequence()},
                                 Sequence{input.statement_snapshot_catalog_version()}};
  } else if (!input.has_statement_snapshot_sequence() &&
             snapshot.sequence != txn::StatementInputs::kDiscardedSequence) {
    inputs.statement_snapshot = snapshot;
  }
}

}  // namespace

void StatementRecord::start_statement() {
  draw_count_ = 0;
  session_effect_hash_ = 0;
  used_estimate_count_ = 0;
  clock_call_count_ = 0;
  undo_record_ = {};
  if (is_imported_) [[unlikely]] {
    return;
  }
  start_time_ = runtime_.get_wall_time().time_since_epoch().count();
  random_seed_.reset();
  secret_seed_.clear();
  estimates_.clear();
  clock_readings_.clear();
  imported_clock_call_count_ = 0;
  name_bindings_.clear();
  interruption_.reset();
  transaction_inputs_ = {};
}

void StatementRecord::restart_statement(std::string_view bytes) {
  draw_count_ = 0;
  session_effect_hash_ = 0;
  used_estimate_count_ = 0;
  clock_call_count_ = 0;
  undo_record_ = {};
  if (!is_imported_) {
    import_inputs(bytes);
    discard_import();
    transaction_inputs_.is_repeated = false;
    transaction_inputs_.is_outside_transaction = false;
    transaction_inputs_.lock_queue_rank = start_time_;
    transaction_inputs_.snapshot.reset();
    transaction_inputs_.statement_snapshot.reset();
    transaction_inputs_.skipped_key_hashes.clear();
    transaction_inputs_.skipped_inserts.clear();
    transaction_inputs_.released_insert_indexes.clear();
    estimates_.clear();
    clock_readings_.clear();
    imported_clock_call_count_ = 0;
    name_bindings_.clear();
  }
}

void StatementRecord::export_inputs(std::string& output) const {
  exported::StatementRecord message;
  message.set_start_time(start_time_);
  if (random_seed_) {
    message.set_random_seed(*random_seed_);
  }
  if (!secret_seed_.empty()) {
    message.set_secret_seed(secret_seed_);
  }
  export_snapshots(transaction_inputs_, message);
  message.set_is_outside_transaction(transaction_inputs_.is_outside_transaction);
  for (const txn::CounterRange& values : transaction_inputs_.counter_ranges) {
    exported::StatementRecord::CounterRange& range = *message.add_counter_ranges();
    range.set_space(txn::pack_space(values.space));
    range.set_previous_value(values.previous_value);
    range.set_count(values.count);
    range.set_counter_instance(values.counter_instance);
  }
  const auto& skipped_hashes = transaction_inputs_.skipped_key_hashes;
  message.mutable_skipped_key_hashes()->Add(skipped_hashes.begin(), skipped_hashes.end());
  for (const std::string& key : transaction_inputs_.skipped_inserts) {
    message.add_skipped_inserts(key);
  }
  const auto& released_indexes = transaction_inputs_.released_insert_indexes;
  message.mutable_released_insert_indexes()->Add(released_indexes.begin(), released_indexes.end());
  message.mutable_estimates()->Add(estimates_.begin(), estimates_.end());
  for (const auto& [first_call_index, time] : clock_readings_) {
    message.add_clock_call_indexes(first_call_index);
    message.add_clock_times(time);
  }
  message.set_clock_call_count(std::max(clock_call_count_, imported_clock_call_count_));
  for (const auto& [name_hash, object_hash] : name_bindings_) {
    message.add_name_bindings(name_hash);
    message.add_name_bindings(object_hash);
  }
  message.set_has_failed(undo_record_.has_failed);
  if (undo_record_.created_savepoint) {
    message.set_created_savepoint(*undo_record_.created_savepoint);
  }
  if (undo_record_.restored_savepoint) {
    message.set_restored_savepoint(*undo_record_.restored_savepoint);
  }
  message.set_effect_hash(compute_effect_hash());
  if (interruption_) {
    message.set_interruption_number(static_cast<std::uint32_t>(interruption_->number()));
    message.set_interruption_message(interruption_->message());
  }
  message.AppendToString(&output);
}

void StatementRecord::import_inputs(std::string_view bytes) {
  const auto message = parse_exported<exported::StatementRecord>(bytes);
  is_imported_ = true;
  start_time_ = message.start_time();
  random_seed_ = message.has_random_seed() ? std::optional(message.random_seed()) : std::nullopt;
  secret_seed_ = message.secret_seed();
  imported_effect_hash_ = message.effect_hash();
  interruption_.reset();
  if (message.interruption_number() != 0) {
    interruption_.emplace(static_cast<ErrorNumber>(message.interruption_number()),
                          message.interruption_message());
  }
  transaction_inputs_ = {.is_repeated = true,
                         .is_outside_transaction = message.is_outside_transaction()};
  transaction_inputs_.skipped_key_hashes.insert(message.skipped_key_hashes().begin(),
                                                message.skipped_key_hashes().end());
  transaction_inputs_.skipped_inserts.insert(message.skipped_inserts().begin(),
                                             message.skipped_inserts().end());
  transaction_inputs_.released_insert_indexes.insert(message.released_insert_indexes().begin(),
                                                     message.released_insert_indexes().end());
  estimates_.assign(message.estimates().begin(), message.estimates().end());
  clock_readings_.clear();
  for (int index = 0;
       index < std::min(message.clock_times_size(), message.clock_call_indexes_size()); ++index) {
    clock_readings_.push_back({message.clock_call_indexes(index), message.clock_times(index)});
  }
  imported_clock_call_count_ = message.clock_call_count();
  name_bindings_.clear();
  for (int index = 0; index + 1 < message.name_bindings_size(); index += 2) {
    name_bindings_.push_back({message.name_bindings(index), message.name_bindings(index + 1)});
  }
  if (message.has_snapshot_sequence()) {
    import_snapshots(message, transaction_inputs_);
  }
  for (const auto& range : message.counter_ranges()) {
    transaction_inputs_.counter_ranges.push_back({txn::unpack_space(range.space()),
                                                  range.previous_value(), range.count(),
                                                  range.counter_instance()});
  }
}

void StatementRecord::record_effect(std::string_view bytes) {
  session_effect_hash_ = compute_hash64(bytes, session_effect_hash_);
}

double StatementRecord::record_estimate(double estimate) {
  constexpr std::size_t kMaxEstimateCount = 1024;
  if (used_estimate_count_ == kMaxEstimateCount) {
    return estimate;
  }
  if (used_estimate_count_ == estimates_.size()) {
    estimates_.push_back(estimate);
  }
  return estimates_[used_estimate_count_++];
}

// A double holds each half exactly.
std::uint64_t StatementRecord::record_count(std::uint64_t count) {
  const auto record_half = [this](std::uint32_t half) {
    return static_cast<std::uint64_t>(record_estimate(half));
  };
  const std::uint64_t upper_half = record_half(count >> 32);
  return upper_half << 32 | record_half(count);
}

void StatementRecord::record_name_binding(std::uint64_t name_hash, std::uint64_t object_hash) {
  const auto binding = std::ranges::find(name_bindings_, name_hash, &NameBinding::name_hash);
  if (binding == name_bindings_.end()) {
    name_bindings_.push_back({name_hash, object_hash});
  } else if (!transaction_inputs_.is_repeated) {
    binding->object_hash = object_hash;
  } else if (binding->object_hash != object_hash) {
    record_effect("replaced object");  // Fails a replay even if a handler catches the error.
    throw_storage_error(
        {ErrorCode::kAborted, "a table, view or function of a repeated statement was replaced"});
  }
}

std::int64_t StatementRecord::read_wall_time(std::int64_t resolution) {
  constexpr std::size_t kMaxReadingCount = 1024;
  if (clock_call_count_ < imported_clock_call_count_) [[unlikely]] {
    const auto next = std::ranges::upper_bound(clock_readings_, clock_call_count_++, {},
                                               &ClockReading::first_call_index);
    return next == clock_readings_.begin() ? start_time_ : std::prev(next)->time;
  }
  const std::int64_t time =
      runtime_.get_wall_time().time_since_epoch().count() / resolution * resolution;
  if (clock_readings_.size() < kMaxReadingCount) {
    if (clock_readings_.empty() || clock_readings_.back().time != time) {
      clock_readings_.push_back({clock_call_count_, time});
    }
    ++clock_call_count_;
  }
  return time;
}

std::uint64_t StatementRecord::generate_random() {
  if (!random_seed_) {
    random_seed_ = runtime_.generate_random();
  }
  const std::array<std::uint64_t, 2> input = {*random_seed_, ++draw_count_};
  return compute_hash64({reinterpret_cast<const char*>(input.data()), sizeof input});
}

// SHA-256 in counter mode.
void StatementRecord::generate_secret_bytes(std::span<char> output) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> block;
  if (secret_seed_.empty()) {
    TDB_CHECK(RAND_bytes(block.data(), block.size()) == 1, "no entropy for a seed");
    secret_seed_.assign(block.begin(), block.end());
  }
  while (!output.empty()) {
    std::string input = secret_seed_;
    append_fixed(input, ++draw_count_);
    SHA256(reinterpret_cast<const unsigned char*>(input.data()), input.size(), block.data());
    const std::size_t byte_count = std::min(output.size(), block.size());
    std::copy_n(block.begin(), byte_count, output.begin());
    output = output.subspan(byte_count);
  }
}

std::vector<bool> find_undone_statements(std::span<const std::string> exported_inputs) {
  absl::flat_hash_map<std::string, std::size_t> savepoint_indexes;
  // For each statement, the index of the first one that it undoes.
  std::vector<std::size_t> undo_indexes(exported_inputs.size(), SIZE_MAX);
  for (std::size_t index = 0; index < exported_inputs.size(); ++index) {
    exported::StatementRecord message;
    if (!message.ParseFromString(exported_inputs[index]) || message.has_failed()) {
      undo_indexes[index] = index;
    } else if (message.has_created_savepoint()) {
      savepoint_indexes[message.created_savepoint()] = index;
    } else if (const auto savepoint = savepoint_indexes.find(message.restored_savepoint());
               message.has_restored_savepoint() && savepoint != savepoint_indexes.end()) {
      undo_indexes[index] = savepoint->second;
    }
  }
  std::vector<bool> is_undone(exported_inputs.size());
  for (std::size_t index = is_undone.size(), first_index = SIZE_MAX; index-- > 0;) {
    first_index = std::min(first_index, undo_indexes[index]);
    is_undone[index] = first_index <= index;
  }
  return is_undone;
}

}  // namespace tenantdb::sql
