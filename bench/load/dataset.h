#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <string>

#include "load/connection.h"

// Each database has tables t0 to t3 with the columns (id, k, total, pad) and an index on k.
namespace tenantdb::load {

inline constexpr std::size_t kTableCount = 4;

// The `pad` of a row: poorly compressible text that depends only on `seed`. A preloaded row's seed
// is its id.
std::string generate_pad(std::uint64_t seed);

// Calls `function` for each account of `group` in parallel, with a connection to that account.
// Rethrows the first exception.
void visit_accounts(SystemRuntime& runtime, const Group& group,
                    absl::FunctionRef<void(Connection&, std::size_t account_index)> function);

// Creates and fills the databases of `group`, whose accounts must exist.
void create_dataset(SystemRuntime& runtime, const Group& group);

}  // namespace tenantdb::load
