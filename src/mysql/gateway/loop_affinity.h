#pragma once

#include <absl/functional/function_ref.h>

#include "mysql/context.h"
#include "mysql/gateway/loop_balancer.h"

namespace tenantdb::mysql {

// Migrates one connection to the event loop that the LoopBalancer selects.
class LoopAffinity {
 public:
  explicit LoopAffinity(Context& context) : context_(context) {}

  // Calls `serve` until it returns false, after each true on the newly selected loop.
  void run_on_selected_loops(absl::FunctionRef<bool()> serve);

  // The remaining functions are for `serve`.

  // Call it when the reply to a command that arrived at `start_time` is ready.
  void record_command(TimePoint start_time);
  // If this returns true, so must `serve`.
  bool should_migrate(AccountId account);

 private:
  void start_interval();

  Context& context_;
  LoopBalancer::Assignment assignment_;
  bool has_extra_fiber_ = false;
  TimePoint reply_time_;

  TimePoint interval_start_;
  Duration start_idle_time_{};  // Of the loop.
  Duration busy_time_{};
};

}  // namespace tenantdb::mysql
