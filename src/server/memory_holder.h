#pragma once

#include "base/result.h"

namespace tenantdb::server {

// Linux frees a dying process's memory before it closes its sockets, so peers would learn of a
// crash only after about 0.1 s per GB. This starts a process that shares the address space and does
// nothing but outlive this one, so that the sockets close first. Call it once. See
// journal/fast-takeover.md.
Result<void> start_memory_holder();

}  // namespace tenantdb::server
