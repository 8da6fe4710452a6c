#pragma once

#include <string>
#include <vector>

#include "base/runtime.h"
#include "importer/destination/account_admin.h"
#include "importer/options.h"
#include "importer/progress.h"

namespace tenantdb::importer {

struct AccountCheck {
  AccountScope scope;
  std::set<std::string> login_names;
  std::size_t table_count = 0;
  std::uint64_t estimated_bytes = 0;
  Findings findings;
};

struct ServerCheck {
  Findings findings;  // These apply to every account.
  std::vector<AccountCheck> accounts;
};

// Finds what would block an import, and changes nothing. Without databases in `options`, it checks
// every account of the source. Without `admin`, it does not check whether login names are free.
Result<ServerCheck> check_source(Runtime& runtime, const ImportOptions& options,
                                 AccountAdmin* admin, ProgressListener& progress);

}  // namespace tenantdb::importer
