#pragma once

#include "base/runtime.h"

namespace tenantdb {

// Runs `function` on a new, detached thread. While the system refuses one, the start is retried in
// the background. Never suspends.
void start_thread(TaskFunction function);

}  // namespace tenantdb
