#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <utility>

#include "sql/expression/expression.h"

namespace tenantdb::sql {

// Maps nodes to their state. The first few need no allocation.
class ExpressionStates {
 public:
  void*& get_entry(const Expression* node) {
    for (auto& [owner, state] : first_entries_) {
      if (owner == nullptr) owner = node;
      if (owner == node) return state;
    }
    return other_entries_[node];
  }

 private:
  std::array<std::pair<const Expression*, void*>, 8> first_entries_{};
  absl::btree_map<const Expression*, void*> other_entries_;
};

// The state of `node` in this execution, value-initialized on first use. A node uses one type.
template <typename State>
State& get_state(const Expression& node, EvaluationContext& context) {
  Arena& arena = *context.statement_arena;
  if (!context.expression_states) context.expression_states = arena.create<ExpressionStates>();
  void*& state = context.expression_states->get_entry(&node);
  if (state == nullptr) state = arena.create<State>();
  return *static_cast<State*>(state);
}

}  // namespace tenantdb::sql
