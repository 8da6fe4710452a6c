#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "importer/import.h"

namespace tenantdb::importer {

struct AccountOutcome {
  enum class State : std::uint8_t {
    kNotStarted,  // The command was interrupted.
    kFailed,
    kSkipped,  // Its databases have been imported under another name.
    kFinished,
  };

  AccountScope scope;
  State state = State::kNotStarted;
  std::string message;  // Of a failure.
  TransferReport report;
  std::string server;
};

using AdminFactory = absl::FunctionRef<std::unique_ptr<AccountAdmin>(const std::string& name)>;

// Imports each account of the source, `job_count` at a time, and continues after a failure. A
// repetition continues each account's import. A signal lets the running imports finish.
Result<std::vector<AccountOutcome>> import_server(SourceChecker& checker,
                                                  const ImportOptions& options,
                                                  std::size_t job_count, AdminFactory make_admin,
                                                  ProgressListener& progress);

}  // namespace tenantdb::importer
