// The part of SessionContext that lets stored programs run statements.

#include "sql/scoped_value.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {
namespace {

// The rest of a fiber's stack is enough for the innermost statement.
constexpr std::ptrdiff_t kMaxNestingStackBytes = 256 << 10;

}  // namespace

SessionContext::NestedScope::NestedScope(SessionContext& context, StatementFrame& frame)
    : context_(context), outer_counts_(context.progress_.counts) {
  if (context.stack_base_ - static_cast<const char*>(__builtin_frame_address(0)) >
      kMaxNestingStackBytes) {
    throw_error(ErrorNumber::kNestingTooDeep,
                "Nested functions and triggers need more than {} bytes of stack",
                kMaxNestingStackBytes);
  }
  frame.parent = std::exchange(context.frame_, &frame);
  frame.diagnostics.clear();
  std::swap(outer_diagnostics_, context.progress_.diagnostics);
  context.transactions_.set_nested(true);
}

SessionContext::NestedScope::~NestedScope() {
  RowCounts& counts = context_.progress_.counts;
  const RowCounts inner_counts = std::exchange(counts, outer_counts_);
  if (context_.frame_->invoked_program->definition->kind == ProgramKind::kFunction) {
    counts.call_affected_rows = inner_counts.call_affected_rows;
  }
  context_.frame_->arena.reset();
  context_.frame_ = context_.frame_->parent;
  std::swap(outer_diagnostics_, context_.progress_.diagnostics);
  context_.transactions_.set_nested(context_.frame_->parent != nullptr);
}

void SessionContext::NestedScope::pass_warnings() const {
  for (const Condition& condition : context_.progress_.diagnostics.conditions()) {
    if (condition.severity != Severity::kError) {
      context_.frame_->parent->diagnostics.add(condition);
    }
  }
}

StatementContext SessionContext::make_statement_context(ProgramEnvironment& program) {
  StatementFrame frame;
  frame.program = &program;
  const ScopedValue use_frame(frame_, &frame);
  return make_statement_context(outermost_frame_.diagnostics);
}

void SessionContext::begin_call(Duration elapsed) {
  call_start_time_ = first_start_time_ = account_limit_start_time_ = runtime_.now() - elapsed;
}

void SessionContext::continue_call() {
  apply_limits();
  if (SessionMeter* meter = SessionMeter::get_current()) {
    meter->set_limits(this);
  }
}

void SessionContext::end_call() {
  call_start_time_ = kNoDeadline;
  progress_.call_encodings.clear();
  replaced_user_variables_.clear();
}

void SessionContext::save_nested_settings() {
  if (transactions_.is_nested() && !saved_settings_) {
    saved_settings_ = std::make_unique<SessionSettings>(SessionSettings{
        .variables = settings_.variables, .temporary_tables = settings_.temporary_tables});
  }
}

bool SessionContext::has_changed_nested_settings() const {
  return saved_settings_ &&
         (saved_settings_->variables.assignments != settings_.variables.assignments ||
          saved_settings_->temporary_tables != settings_.temporary_tables);
}

void SessionContext::restore_temporary_tables() {
  if (saved_settings_) {
    change_settings().temporary_tables = saved_settings_->temporary_tables;
  }
}

}  // namespace tenantdb::sql
