#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "base/fiber.h"
#include "base/stack_limit.h"
#include "sql/error.h"
#include "sql/planner/plan.h"
#include "sql/stack_check.h"

// The expression nodes that refer to a plan's slots, parameters and queries.
namespace tenantdb::sql {

class StatementHost;

// What those nodes and the optimizer need from the running statement.
class PlanContext : public EvaluationContext {
 public:
  // Call for each unit of work, to let other fibers run and to notice KILL and timeouts. Throws
  // error 1436 beyond kMaxStackBytes: an operator's consumer runs on top of the operator's frames,
  // so the height of the plan does not bound the stack.
  void poll() {
    if (get_frame_address() < stack_limit_) [[unlikely]] {
      check_stack();
      throw_error(ErrorNumber::kNestingTooDeep,
                  "The statement's nested queries need more than {} bytes of stack",
                  kMaxStackBytes);
    }
    if (--poll_countdown_ == 0 || ticks.has_advanced()) [[unlikely]] {
      poll_countdown_ = kPollInterval;
      session->check_interrupt();
    }
  }

  virtual StatementHost& get_host() = 0;
  virtual Value evaluate_subquery(const Subquery& subquery) = 0;
  virtual Value evaluate_match(const FulltextSearch& search) = 0;
  // `function` is an index into Plan::functions.
  virtual Value call_function(std::size_t function, const ExpressionList& arguments) = 0;

  // Runs an uncorrelated IN subquery, unless it has run already.
  virtual void materialize_subquery(const Subquery& subquery) = 0;
  // The values of its distinct rows without a NULL, row by row, if it has been materialized.
  virtual std::optional<std::span<const Value>> find_subquery_values(const Subquery& subquery) = 0;

  // The join's order with its estimates, chosen on first use.
  virtual const JoinOrder& get_estimated_order(const Join& join) = 0;
  // True for every statement that writes.
  virtual bool has_locking_reads() const = 0;
  virtual bool locks_rows(const Source& source) const = 0;
  virtual txn::SpaceStatistics get_table_statistics(const Source& source) = 0;
  virtual double estimate_key_count(const Source& source, const IndexOption& index,
                                    txn::KeyRange range) = 0;
  // The mean number of rows with equal values in the first `part_count` parts.
  virtual double estimate_rows_per_key(const Source& source, const IndexOption& index,
                                       std::size_t part_count) = 0;
  // The fraction of a sample of rows whose key for `part` is in one of the disjoint `ranges`.
  virtual double estimate_selectivity(const Source& source, const KeyPart& part,
                                      std::span<const txn::KeyRange> ranges) = 0;
  virtual std::uint64_t get_memory_limit() const = 0;

  // While an update's assignments run: the row's slots, and a copy of their former values.
  struct AssignedRow {
    std::span<Value> slots;
    std::span<Value> old_values;
  };
  AssignedRow assigned_row;

 protected:
  ~PlanContext() = default;

 private:
  static constexpr std::uint32_t kPollInterval = 256;
  // The rest of the stack is for one expression and the storage engine.
  static constexpr std::uintptr_t kMaxStackBytes = kFiberStackBytes * 3 / 8;

  static std::uintptr_t get_frame_address() {
    return reinterpret_cast<std::uintptr_t>(__builtin_frame_address(0));
  }

  const std::uintptr_t stack_limit_ =
      std::max(get_frame_address() - kMaxStackBytes, get_stack_limit());

  std::uint32_t poll_countdown_ = kPollInterval;
};

class SlotNode final : public Expression {
 public:
  SlotNode(Slot slot, ExpressionType type)
      : Expression(ExpressionKind::kColumn, std::move(type), {}, Volatility::kPerRow),
        slot_(slot) {}

  Value evaluate(EvaluationContext& context) const override {
    context.poll_tick();
    return context.slots[slot_];
  }
  Slot slot() const { return slot_; }

 private:
  Slot slot_;
};

class ParameterNode final : public Expression {
 public:
  // `rule` belongs to the plan that this node is part of.
  ParameterNode(std::uint32_t index, ExpressionType type, ParameterRule& rule)
      : Expression(ExpressionKind::kParameter, std::move(type)), index_(index), rule_(rule) {}

  Value evaluate(EvaluationContext& context) const override {
    context.poll_tick();
    return context.parameters[index_];
  }
  std::optional<Value> inspect_constant() const override {
    rule_.is_pinned = true;
    return rule_.value.get();
  }

 private:
  std::uint32_t index_;
  ParameterRule& rule_;
};

class SubqueryNode final : public Expression {
 public:
  SubqueryNode(Subquery subquery, ExpressionType type, Volatility volatility,
               std::size_t nested_depth)
      : Expression(ExpressionKind::kSubquery, std::move(type), {}, volatility, nested_depth),
        subquery_(std::move(subquery)) {}

  Value evaluate(EvaluationContext& context) const override {
    return static_cast<PlanContext&>(context).evaluate_subquery(subquery_);
  }
  bool is_typed_as_constant() const override {
    return subquery_.outer_slots.empty() && volatility() != Volatility::kPerCall;
  }
  const Subquery& subquery() const { return subquery_; }

 private:
  Subquery subquery_;
};

class MatchNode final : public Expression {
 public:
  explicit MatchNode(FulltextSearch search)
      : Expression(ExpressionKind::kMatch, make_floating_type(), {}, Volatility::kPerRow,
                   search.pattern->get_depth()),
        search_(std::move(search)) {}

  Value evaluate(EvaluationContext& context) const override {
    return static_cast<PlanContext&>(context).evaluate_match(search_);
  }
  const FulltextSearch& search() const { return search_; }

 private:
  FulltextSearch search_;
};

// The zero date with which IS NULL compares a NOT NULL column. The analyzer makes it NULL within
// the ON clause of an outer join, where MariaDB does not apply that rule.
class ZeroDateNode final : public Expression {
 public:
  explicit ZeroDateNode(const ExpressionType& type)
      : Expression(ExpressionKind::kLiteral, type.with_nullable(true)) {}

  Value evaluate(EvaluationContext&) const override { return value_; }
  // Requires: the plan is not complete yet.
  void set_null() const { value_ = {}; }

 private:
  mutable Value value_ = Value::from_datetime(0);
};

// Reads a slot whose decimal has not been rounded to its type, as a column's would be. Only the
// node's precise form has the last `guard_digit_count` digits.
ExpressionPtr make_quotient_node(const ExpressionPtr& slot, int guard_digit_count = 0);

class ProgramVariableNode final : public Expression {
 public:
  // `values` may be null. It and `plan` are used only while that plan is bound.
  ProgramVariableNode(std::uint32_t index, const ExpressionType& type, const OwnedValue* values,
                      Plan& plan)
      : Expression(ExpressionKind::kOther, type), index_(index), values_(values), plan_(plan) {
    set_zerofill(type.is_zerofill);
  }

  Value evaluate(EvaluationContext& context) const override {
    context.poll_tick();
    return context.program_variables[index_].get();
  }
  std::optional<Value> inspect_current_value() const override {
    plan_.depends_on_variable_values = true;
    return values_ != nullptr ? std::optional(values_[index_].get()) : std::nullopt;
  }
  std::uint32_t get_index() const { return index_; }

 private:
  std::uint32_t index_;
  const OwnedValue* values_;
  Plan& plan_;
};

class StoredFunctionNode final : public Expression {
 public:
  StoredFunctionNode(std::size_t function, const FunctionSignature& signature,
                     ExpressionList arguments, bool may_assign_user_variables)
      : Expression(ExpressionKind::kOther, signature.return_type, std::move(arguments),
                   signature.is_deterministic && !signature.has_side_effects &&
                           !(signature.has_user_variables && may_assign_user_variables)
                       ? Volatility::kPerStatement
                       : Volatility::kPerCall),
        function_(function) {
    set_zerofill(signature.return_type.is_zerofill);
  }

  Value evaluate(EvaluationContext& context) const override {
    return static_cast<PlanContext&>(context).call_function(function_, arguments());
  }

 private:
  std::size_t function_;
};

// The slot that `expression` is, if it is nothing more.
inline std::optional<Slot> get_slot(const Expression& expression) {
  if (expression.kind() != ExpressionKind::kColumn) return std::nullopt;
  return static_cast<const SlotNode&>(expression).slot();
}

// Calls `visit` with each slot that `expression` reads from outside itself, perhaps repeatedly.
void visit_slots(const Expression& expression, absl::FunctionRef<void(Slot)> visit);
SlotList list_slots(const Expression& expression);
bool reads_rollup_key(const Expression& expression, const QueryBlock& block);
void sort_and_deduplicate(SlotList& slots);

// The type that an assignment of `value` passes to a user variable. As in MariaDB, a computed NULL
// is text, and only a literal one keeps a variable numeric.
ExpressionType get_assigned_type(const Expression& value);

// The value of LIMIT or OFFSET. Throws error 1210 unless it is a number that is not negative.
std::uint64_t evaluate_row_count(const Expression& expression, EvaluationContext& context);

}  // namespace tenantdb::sql
