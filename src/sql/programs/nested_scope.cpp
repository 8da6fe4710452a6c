#include "sql/programs/nested_scope.h"

#include "sql/stack_check.h"

namespace tenantdb::sql {
namespace {

// The rest of a fiber's stack is enough for the innermost statement.
constexpr std::ptrdiff_t kMaxNestingStackBytes = 256 << 10;

}  // namespace

NestedScope::NestedScope(SessionContext& context, StatementFrame& frame)
    : context_(context), frame_(frame), outer_counts_(context.get_progress().counts) {
  check_stack();
  StatementFrame& parent = context.get_frame();
  if (parent.stack_base - static_cast<const char*>(__builtin_frame_address(0)) >
      kMaxNestingStackBytes) {
    throw_error(ErrorNumber::kNestingTooDeep,
                "Nested functions and triggers need more than {} bytes of stack",
                kMaxNestingStackBytes);
  }
  frame.parent = &parent;
  frame.stack_base = parent.stack_base;
  frame.effect_restriction = parent.effect_restriction;
  frame.diagnostics.clear();
  std::swap(outer_diagnostics_, context.get_progress().diagnostics);
  context.set_frame(frame);
}

NestedScope::~NestedScope() {
  RowCounts& counts = context_.get_progress().counts;
  const RowCounts inner_counts = std::exchange(counts, outer_counts_);
  if (frame_.invoked_program->definition->kind == ProgramKind::kFunction) {
    counts.call_affected_rows = inner_counts.call_affected_rows;
  }
  frame_.arena.reset();
  std::swap(outer_diagnostics_, context_.get_progress().diagnostics);
  context_.set_frame(*frame_.parent);
}

void NestedScope::pass_warnings() const {
  for (const Condition& condition : context_.get_progress().diagnostics.conditions()) {
    if (condition.severity != Severity::kError) {
      frame_.parent->diagnostics.add(condition);
    }
  }
}

}  // namespace tenantdb::sql
