#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <string>
#include <utility>

#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/planner/nodes.h"
#include "sql/scoped_value.h"

namespace tenantdb::sql {

// The state of a recursive common table expression while its definition is bound.
struct Recursion {
  StateId working_table = 0;
  const std::vector<ResultColumn>* columns = nullptr;  // Null until the anchor is bound.
  Slot iteration_slot = 0;
};

inline Type make_boolean_type(bool is_nullable) {
  Type type = make_integer_type(TypeId::kInt, false, 1).with_nullable(is_nullable);
  type.is_boolean = true;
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
  const CommonTables* common_tables = nullptr;
};

// Where the tables of a FROM clause go.
struct JoinContext {
  Scope& scope;
  JoinNest& nest;
  bool is_nullable = false;  // On the inner side of an outer join.
  ReadLock lock = ReadLock::kNone;
  txn::LockWait wait = txn::LockWait::kWait;
  std::uint8_t access = kAccessSelect;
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
  // Reduces the parameter rules to what a cache lookup needs.
  void finish_plan();

  const BindInput& input;
  Plan& plan;
  const ExpressionFactory factory;
  Arena arena;  // For the syntax trees of stored text.
  TextContext text;
  std::size_t depth = 0;
  ReadLock default_lock = ReadLock::kNone;
  // Set where the value of a literal can show in a result's names or types.
  bool pins_literals = false;
  std::deque<NamedTable> named_tables;
  std::vector<const QueryBlock*> slot_owners;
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
  const ExpressionFactory& factory_;
};

}  // namespace tenantdb::sql
