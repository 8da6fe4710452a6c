#pragma once

#include <absl/functional/function_ref.h>

namespace tenantdb {

// Backs the process's resident anonymous memory with huge pages, which saves TLB misses. Each
// conversion briefly blocks page faults and accesses to that memory. Does nothing before Linux 6.1,
// or if transparent huge pages are set to "never". Blocks for seconds, or until `should_stop`.
void collapse_huge_pages(absl::FunctionRef<bool()> should_stop);

}  // namespace tenantdb
