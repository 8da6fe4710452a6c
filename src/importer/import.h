#pragma once

#include <string>
#include <vector>

#include "base/runtime.h"
#include "importer/round.h"

namespace tenantdb::importer {

struct ImportReport {
  ImportRecord record;
  CopyTotals totals;  // These cover only this run.
  std::vector<std::string> warnings;
};

// Starts an import, or continues it from the phase that its record has. docs/import.md describes
// the steps.
Result<ImportReport> run_import(Runtime& runtime, const ImportOptions& options, AccountAdmin& admin,
                                ProgressListener& progress);

// Suspends the destination account, and then removes the source's fence.
Result<ImportReport> cancel_import(Runtime& runtime, const ImportOptions& options,
                                   AccountAdmin& admin, ProgressListener& progress);

}  // namespace tenantdb::importer
