#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "base/runtime.h"
#include "txn/transaction.h"

namespace tenantdb::sql {

namespace exported {
class StatementInputs;
}

// All that a statement gets from its server besides data: the time, random numbers, its snapshot
// and its auto-increment values. With the same inputs, another server can repeat the statement.
class StatementInputs {
 public:
  explicit StatementInputs(Runtime& runtime) : runtime_(runtime) {}

  // Takes new inputs, except between import_inputs() and discard_import().
  void start_statement();
  // As start_statement(), but keeps the exported inputs of an interrupted attempt, apart from its
  // snapshot. Throws SqlError if `bytes` is malformed.
  void restart_statement(std::string_view bytes);
  // A request that runs a CALL has one set of inputs for each step, after its own.
  void start_request() { earlier_steps_.clear(); }
  // Call it before the step's start_statement().
  void start_step();
  // Removes the last step, which has had no effect, from the request.
  void cancel_step();
  std::size_t get_recorded_bytes() const { return earlier_steps_.size(); }
  bool is_imported() const { return is_imported_; }
  bool has_imported_steps() const { return !imported_steps_.empty(); }

  // Appends those of the last statement.
  void export_statement_inputs(std::string& output) const;
  // Appends those of the last request.
  void export_inputs(std::string& output) const {
    output.append(earlier_steps_);
    export_statement_inputs(output);
  }
  // Throws SqlError if `bytes` is malformed.
  void import_inputs(std::string_view bytes);
  void discard_import() {
    is_imported_ = false;
    imported_steps_.clear();
  }

  // In microseconds since 1970.
  std::int64_t get_start_time() const { return start_time_; }
  std::uint64_t generate_random();
  // Suitable for cryptographic use.
  void generate_secret_bytes(std::span<char> output);
  txn::StatementInputs& get_transaction_inputs() { return transaction_inputs_; }
  const txn::StatementInputs& get_transaction_inputs() const { return transaction_inputs_; }

 private:
  void load_inputs(const exported::StatementInputs& message);

  Runtime& runtime_;
  std::string earlier_steps_;  // In serialized form.
  std::size_t last_step_offset_ = 0;
  std::vector<std::string> imported_steps_;  // The next one is the last.
  bool is_imported_ = false;
  std::int64_t start_time_ = 0;
  // Each seed is drawn at its first use.
  std::optional<std::uint64_t> random_seed_;
  std::string secret_seed_;
  std::uint64_t draw_count_ = 0;
  txn::StatementInputs transaction_inputs_;
};

}  // namespace tenantdb::sql
