#pragma once

#include "importer/transfer.h"

namespace tenantdb::importer {

// Starts an export or a rollback, or continues it from the phase that its record has.
// docs/export.md describes the steps.
Result<TransferReport> run_export(const ExportOptions& options, AccountAdmin& admin,
                                  ProgressListener& progress);

// Before the switch, removes an export's copy from the destination, or seals a rollback's again.
Result<TransferReport> cancel_export(const ExportOptions& options, AccountAdmin& admin,
                                     ProgressListener& progress);

}  // namespace tenantdb::importer
