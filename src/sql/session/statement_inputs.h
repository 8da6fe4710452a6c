#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/runtime.h"
#include "sql/error.h"
#include "txn/transaction.h"

namespace tenantdb::sql {

// How a statement is repeated with the inputs of its original.
struct RepetitionOptions {
  bool is_replay = false;  // The client has its whole reply already.
  bool is_undone = false;  // See txn::StatementInputs.
};

// All that a statement gets from its server besides data: the time, random numbers, its snapshot,
// name bindings, estimates, skipped rows and auto-increment values. With the same inputs, another
// server can repeat the statement.
class StatementRecord {
 public:
  // What tells a replay in advance which statements it will undo.
  struct UndoRecord {
    bool has_failed = false;
    std::optional<std::string> created_savepoint;
    std::optional<std::string> restored_savepoint;
  };

  explicit StatementRecord(Runtime& runtime) : runtime_(runtime) {}

  // Takes new inputs, except between import_inputs() and discard_import().
  void start_statement();
  // As start_statement(), but keeps the exported inputs of an interrupted attempt, apart from its
  // snapshot. Throws SqlError if `bytes` is malformed.
  void restart_statement(std::string_view bytes);
  // Appends those of the last statement.
  void export_inputs(std::string& output) const;
  // Throws SqlError if `bytes` is malformed.
  void import_inputs(std::string_view bytes);
  void discard_import() { is_imported_ = false; }

  // Adds to the hash of the statement's effects, which export_inputs() includes.
  void record_effect(std::string_view bytes);
  // Whether that hash equals the imported one.
  bool has_same_effects() const { return compute_effect_hash() == imported_effect_hash_; }
  // The error of a cancellation or a timeout, which a repetition would not meet by itself.
  void set_interruption(SqlError error) { interruption_ = std::move(error); }
  const std::optional<SqlError>& get_interruption() const { return interruption_; }
  UndoRecord& get_undo_record() { return undo_record_; }

  // In microseconds since 1970.
  std::int64_t get_start_time() const { return start_time_; }
  // The current time, rounded down to `resolution` microseconds, or that which the original of a
  // repeated statement got at this call.
  std::int64_t read_wall_time(std::int64_t resolution);
  std::uint64_t generate_random();
  std::uint64_t get_draw_count() const { return draw_count_; }
  // Keeps a restarted statement from drawing its first `count` random values again.
  void skip_draws(std::uint64_t count) { draw_count_ = std::max(draw_count_, count); }
  // Suitable for cryptographic use.
  void generate_secret_bytes(std::span<char> output);
  // Returns `estimate`, or that which the original of a repeated statement got at this call.
  double record_estimate(double estimate);
  // As record_estimate(), for a counter or size that no snapshot fixes.
  std::uint64_t record_count(std::uint64_t count);
  // As in SessionAccess.
  void record_name_binding(std::uint64_t name_hash, std::uint64_t object_hash);
  txn::StatementInputs& get_transaction_inputs() { return transaction_inputs_; }
  const txn::StatementInputs& get_transaction_inputs() const { return transaction_inputs_; }

 private:
  struct ClockReading {
    std::uint64_t first_call_index;
    std::int64_t time;
  };
  struct NameBinding {
    std::uint64_t name_hash;
    std::uint64_t object_hash;
  };

  std::uint64_t compute_effect_hash() const {
    return session_effect_hash_ + transaction_inputs_.row_hash;
  }

  Runtime& runtime_;
  bool is_imported_ = false;
  std::int64_t start_time_ = 0;
  // Each seed is drawn at its first use.
  std::optional<std::uint64_t> random_seed_;
  std::string secret_seed_;
  std::uint64_t draw_count_ = 0;
  std::vector<double> estimates_;
  std::size_t used_estimate_count_ = 0;
  std::uint64_t session_effect_hash_ = 0;
  std::uint64_t imported_effect_hash_ = 0;
  std::optional<SqlError> interruption_;
  std::vector<ClockReading> clock_readings_;
  std::uint64_t clock_call_count_ = 0;
  std::uint64_t imported_clock_call_count_ = 0;
  std::vector<NameBinding> name_bindings_;
  UndoRecord undo_record_;
  txn::StatementInputs transaction_inputs_;
};

// From the exported inputs of a transaction's statements: whether each has failed, or precedes a
// rollback that undoes it.
std::vector<bool> find_undone_statements(std::span<const std::string> exported_inputs);

}  // namespace tenantdb::sql
