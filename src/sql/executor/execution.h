#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <span>
#include <string>

#include "sql/executor/read_locks.h"
#include "sql/executor/table_resolver.h"
#include "sql/executor/workspace.h"
#include "sql/planner/nodes.h"

namespace tenantdb::sql {

// Receives a row that is valid during the call. Returns false to end the query.
using RowConsumer = absl::FunctionRef<bool(std::span<const Value>)>;
// Likewise, for a row that is in the slots.
using Continuation = absl::FunctionRef<bool()>;

// One run of a plan. Everything that changes while it runs is here, or in states that this owns.
class Execution final : public PlanContext {
 public:
  // `tables` has one entry for each of Plan::tables.
  Execution(const Plan& plan, std::span<const Table* const> tables,
            std::span<const Value> parameter_values, const StatementContext& statement,
            TableResolver& resolver, Workspace& workspace, ProgramAccess program_access = {});
  Execution(const Execution&) = delete;
  Execution& operator=(const Execution&) = delete;
  ~Execution();

  const Plan& plan() const { return plan_; }
  const StatementContext& statement() const { return statement_; }
  TableResolver& resolver() { return resolver_; }
  // That of the outermost statement.
  const ProgramAccess& get_program_access() const {
    return statement_.invoker != nullptr ? statement_.invoker->get_program_access()
                                         : program_access_;
  }
  const Table& get_table(std::uint32_t reference) const { return *tables_[reference]; }
  txn::Transaction& get_transaction(const Table& table);
  txn::ReadOptions get_read_options(std::uint32_t reference) const;
  bool has_locking_reads() const override { return has_locking_reads_; }
  // Whether this statement, or one that has invoked it, names `table`. For a cascade, those with
  // `accepts_cascades` do not count.
  bool uses_table(const Table& table, bool is_cascade) const;
  // Whether this statement, or one that has invoked it, changes rows.
  bool is_part_of_write() const;
  std::string& acquire_buffer() { return workspace_.acquire_buffer(); }

  // Returns an operator's state, which is constructed from `arguments` on first use.
  template <typename State, typename... Arguments>
  State& get_state(StateId id, Arguments&&... arguments) {
    if (states_[id] == nullptr) {
      states_[id] = statement_arena->create<State>(std::forward<Arguments>(arguments)...);
    }
    return *static_cast<State*>(states_[id]);
  }

  bool has_state(StateId id) const { return states_[id] != nullptr; }

  // Accounts for buffered rows. Throws error 1037 beyond the statement's limit.
  void adjust_memory(std::ptrdiff_t byte_count);
  // The number of join steps that are active, each of which takes stack space.
  std::size_t& get_loop_depth() { return loop_depth_; }

  void compute_slots(std::span<const ComputedSlot> computed) {
    for (const ComputedSlot& entry : computed)
      slots[entry.slot] = entry.expression->evaluate(*this);
  }

  bool are_all_true(std::span<const Expression* const> filters) {
    for (const Expression* filter : filters) {
      if (!filter->is_true(*this)) return false;
    }
    return true;
  }

  // Runs `read`, whose result later outer rows reuse. In a DELETE its new readers lock gaps: a row
  // must not be deleted for lacking a match that its lock's previous holder has inserted.
  void read_for_reuse(absl::FunctionRef<void()> read);

  // The order in which the join runs.
  const JoinOrder& get_order(const Join& join) {
    return join.fixed_order ? *join.fixed_order : get_estimated_order(join);
  }

  StatementHost& get_host() override { return statement_.host; }
  Value evaluate_subquery(const Subquery& subquery) override;
  Value evaluate_match(const FulltextSearch& search) override;
  Value call_function(std::size_t function, const ExpressionList& arguments) override;
  void materialize_subquery(const Subquery& subquery) override;
  std::optional<std::span<const Value>> find_subquery_values(const Subquery& subquery) override;
  const JoinOrder& get_estimated_order(const Join& join) override;
  bool locks_rows(const Source& source) const override {
    return get_read_options(source.table).lock != txn::LockMode::kNone;
  }
  txn::SpaceStatistics get_table_statistics(const Source& source) override;
  double estimate_key_count(const Source& source, const IndexOption& index,
                            txn::KeyRange range) override;
  double estimate_rows_per_key(const Source& source, const IndexOption& index,
                               std::size_t part_count) override;
  double estimate_selectivity(const Source& source, const KeyPart& part,
                              std::span<const txn::KeyRange> ranges) override;
  std::uint64_t get_memory_limit() const override { return statement_.memory_limit.byte_count; }

  bool accepts_cascades = false;  // See RowEditor::accept_cascades().

 private:
  const Plan& plan_;
  std::span<const Table* const> tables_;
  const StatementContext& statement_;
  TableResolver& resolver_;
  Workspace& workspace_;
  const ProgramAccess program_access_;
  const Arena::Mark start_mark_;
  std::span<void*> states_;
  std::span<const JoinOrder*> orders_;  // By Join::state.
  txn::Transaction* transaction_ = nullptr;
  bool has_locking_reads_ = false;

  std::size_t loop_depth_ = 0;
  bool always_locks_gaps_ = false;
  std::uint64_t memory_bytes_ = 0;
};

// Releases what was allocated from the row arena during its lifetime, or since the last rewind().
class RowScope {
 public:
  explicit RowScope(Execution& execution) : arena_(*execution.arena), mark_(arena_.get_mark()) {}
  RowScope(const RowScope&) = delete;
  RowScope& operator=(const RowScope&) = delete;
  ~RowScope() { rewind(); }

  void rewind() { arena_.rewind(mark_); }

 private:
  Arena& arena_;
  const Arena::Mark mark_;
};

// A function or a trigger cannot change a table that its `invoker`, which may be null, uses.
void require_table_unused(const Table& table, const Execution* invoker, bool is_cascade = false);
txn::Space get_index_space(const Table& table, const IndexOption& index);

}  // namespace tenantdb::sql
