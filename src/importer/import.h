#pragma once

#include "importer/check.h"
#include "importer/transfer.h"

namespace tenantdb::importer {

// Starts an import, or continues it from the phase that its record has. docs/import.md describes
// the steps.
Result<TransferReport> run_import(SourceChecker& checker, const ImportOptions& options,
                                  AccountAdmin& admin, ProgressListener& progress);

// Suspends the destination account, and then removes the source's fence.
Result<TransferReport> cancel_import(SourceChecker& checker, const ImportOptions& options,
                                     AccountAdmin& admin, ProgressListener& progress);

}  // namespace tenantdb::importer
