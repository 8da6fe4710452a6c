#pragma once

#include <optional>
#include <string>

#include "cli/command.h"
#include "cli/context.h"
#include "cli/import_progress.h"
#include "importer/transfer.h"

// What the commands `import` and `export` share.
namespace tenantdb::cli {

struct TransferArguments {
  // Adds all options but the address and the two authorities, whose names depend on the direction.
  void add_options(Command& command);
  Result<importer::TransferOptions> resolve_options() const;
  // Without `url`, the result has no address.
  Result<importer::Endpoint> resolve_endpoint(std::string_view label) const;

  std::string account_name;
  std::string url;
  std::optional<std::string> ssl_mode;
  std::string mariadb_authority_file;
  std::optional<std::string> retry_timeout;
  importer::TransferOptions options;
  bool is_cancel = false;
  bool is_verbose = false;
};

// The members that the results of both commands have.
json::object describe_transfer(const importer::TransferReport& report, double write_pause_ms);
// Adds the duration and the phases to `result`, prints the warnings, and describes the work done.
std::string finish_transfer(json::object& result, ImportProgress& progress, Duration duration);

// Also serves `import --rollback`.
Result<void> run_export_command(Context& context, const TransferArguments& arguments,
                                bool is_rollback);

}  // namespace tenantdb::cli
