#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "sql/session/session_context.h"

namespace tenantdb::sql {

// The inputs and effects of the steps of one request of a CALL. It is to that request what
// StatementRecord is to a statement, and has the same encoding.
class StepLog {
 public:
  explicit StepLog(SessionContext& context) : context_(context) {}

  // Makes the next request repeat the steps of `bytes`. Returns false if those are the inputs of an
  // ordinary statement. Throws SqlError if they are malformed.
  bool try_import_inputs(std::string_view bytes, RepetitionOptions options);
  void discard_import() { imported_.reset(); }
  void export_inputs(std::string& output) const;

  void start_request();
  // One of the other two follows the step's statement. A cancelled step has had no effect.
  void start_step();
  void finish_step();
  void cancel_step() { is_in_step_ = false; }
  // Covers what the request leaves in the session.
  void set_state_hash(std::uint64_t hash) { state_hash_ = hash; }

  std::size_t get_step_count() const { return steps_.size(); }
  std::size_t get_byte_count() const { return byte_count_; }
  bool has_used_all_imported_steps() const {
    return imported_ && steps_.size() == imported_->steps.size();
  }
  // These are as in Session, for all steps.
  bool has_same_effects() const { return has_same_effects_ && state_hash_ == imported_state_hash_; }
  bool has_external_effect() const { return has_external_effect_; }
  bool needs_continuous_locks() const { return needs_continuous_locks_; }

 private:
  struct Import {
    std::vector<std::string> steps;
    RepetitionOptions options;
  };

  SessionContext& context_;
  std::optional<Import> imported_;
  std::uint64_t imported_state_hash_ = 0;
  std::vector<std::string> steps_;
  std::size_t byte_count_ = 0;
  std::uint64_t state_hash_ = 0;
  std::size_t differing_step_count_ = 0;
  StatementRecord::UndoRecord undo_record_;  // Of the last step. One with a savepoint is alone.
  bool is_in_step_ = false;
  bool has_same_effects_ = true;
  bool has_external_effect_ = false;
  bool needs_continuous_locks_ = false;
};

}  // namespace tenantdb::sql
