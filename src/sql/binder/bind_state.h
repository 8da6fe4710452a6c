#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <utility>

#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/planner/nodes.h"
#include "sql/preemption.h"
#include "sql/scoped_value.h"

namespace tenantdb::sql {

// The state of a recursive common table expression while its definition is bound.
struct Recursion {
  StateId working_table = 0;
  const std::vector<ResultColumn>* columns = nullptr;  // Null until the anchor is bound.
  Slot iteration_slot = 0;
};

inline ExpressionType make_boolean_type(bool is_nullable) {
  ExpressionType type = make_integer_type(TypeId::kInt, false, 1).with_nullable(is_nullable);
  type.traits.is_boolean = true;
  return type;
}

// The common table expressions of one WITH clause that are visible.
struct CommonTables {
  const CommonTables* parent = nullptr;
  const ast::Query* owner = nullptr;
  std::size_t visible_count = 0;
  Scope* outer_scope = nullptr;
  // Set within the definition of the last visible one, which is then a recursive reference.
  Recursion* recursion = nullptr;
};

// What depends on the text being bound: the statement's own, or a view's.
struct TextContext {
  bool is_stored = false;
  std::string database;  // Of unqualified names; empty for the session's.
  ViewScope view_scope;
  const Collation* literal_collation = &get_default_collation(Charset::kUtf8mb4);  // If stored.
  // Set for a table's expression: that of a cast to CHAR without a character set.
  const Collation* cast_collation = nullptr;
  const CommonTables* common_tables = nullptr;
  bool has_qualified_columns = false;  // As in ViewDefinition.
};

// Where the tables of a FROM clause go.
struct JoinContext {
  Scope& scope;
  JoinNest& nest;
  bool is_nullable = false;  // On the inner side of an outer join.
  ReadLock lock = ReadLock::kNone;
  txn::LockWait wait = txn::LockWait::kWait;
  std::uint8_t access = kAccessSelect;
  bool may_be_target = false;  // Listed by INSERT, UPDATE or DELETE itself, or by such a view.
  bool is_whole_inner_side = false;  // Of an outer join.
};

// A query takes as much stack as this many levels of an expression.
inline constexpr std::size_t kQueryDepthWeight = 6;

using BlockHook = absl::FunctionRef<void(Scope&)>;

// What the binders of one statement share: the plan under construction and their position in it.
struct BindState {
  BindState(const BindInput& bind_input, Plan& empty_plan);

  Slot allocate_slots(std::size_t count, const QueryBlock* owner);
  StateId allocate_state() { return plan.state_count++; }
  ExpressionPtr compute_into_slot(ExpressionPtr expression, std::vector<ComputedSlot>& list,
                                  const QueryBlock* owner);
  void count_nodes(std::size_t count);
  [[nodiscard]] ScopedValue<std::size_t> descend(std::size_t weight);
  // Null unless the caller has asked for the resolution of the text being bound.
  ResolvedNames* get_resolved_names() const {
    return text.is_stored ? nullptr : input.resolved_names;
  }
  bool may_assign_user_variables() const { return input.text.find(":=") != std::string_view::npos; }
  // Reduces the parameter rules to what a cache lookup needs.
  void finish_plan();

  const BindInput& input;
  Plan& plan;
  ExpressionFactory factory;
  Arena arena;  // For the syntax trees of stored text.
  TextContext text;
  InterruptPoller poller;
  std::size_t depth = 0;
  std::size_t max_depth = 0;  // Within the innermost subquery.
  bool is_in_materialized_table = false;
  ReadLock default_lock = ReadLock::kNone;
  // Set where the value of a literal can show in a result's names or types.
  bool pins_literals = false;
  // User variables are bound as their values, and subqueries without tables as their select items.
  bool inlines_constants = false;
  std::deque<NamedTable> named_tables;
  std::vector<const QueryBlock*> slot_owners;
  SlotList iteration_slots;          // Of the recursive queries.
  InsertPlan::File* file = nullptr;  // While the SET clause of LOAD DATA is bound.
};

struct Binders;

// The base of the binders that binders.h lists, each of which has one job.
class ClauseBinder {
 public:
  ClauseBinder(BindState& state, Binders& binders)
      : state_(state),
        binders_(binders),
        input_(state.input),
        context_(state.input.context),
        plan_(state.plan),
        factory_(state.factory) {}

 protected:
  BindState& state_;
  Binders& binders_;
  const BindInput& input_;
  const StatementContext& context_;
  Plan& plan_;
  ExpressionFactory& factory_;
};

}  // namespace tenantdb::sql
