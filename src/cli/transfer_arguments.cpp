#include "cli/transfer_arguments.h"

#include <absl/strings/ascii.h>

#include <boost/json/value_from.hpp>
#include <csignal>
#include <cstdlib>

#include "server/units.h"

namespace tenantdb::cli {
namespace {

Result<importer::TlsMode> parse_ssl_mode(const TransferArguments& arguments,
                                         std::string_view label) {
  const std::string name = absl::AsciiStrToLower(arguments.ssl_mode.value_or("verify_identity"));
  if (name == "verify_identity") {
    return importer::TlsMode::kVerifyIdentity;
  }
  if (name != "disabled" && name != "required") {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected --ssl-mode disabled, required or verify_identity, found {}",
                      *arguments.ssl_mode);
  }
  if (!arguments.mariadb_authority_file.empty()) {
    return make_error(ErrorCode::kInvalidArgument,
                      "--{}-ca needs --ssl-mode verify_identity, found {}", label, name);
  }
  return name == "required" ? importer::TlsMode::kRequired : importer::TlsMode::kDisabled;
}

}  // namespace

void TransferArguments::add_options(Command& command) {
  command.add_parameter("--on-switch", options.switch_command,
                        "A shell command that runs as soon as the destination serves the account");
  command.add_flag("--no-switch", options.stops_before_switch,
                   "Copy and compare, and leave the switch to a later run");
  command.add_flag("--cancel", is_cancel, "Give the account back to the source")
      .exclude_option("--no-switch");
  command.add_flag("--verbose", is_verbose, "Print a line at the start of each phase");
  command
      .add_parameter("--parallel", options.connection_count,
                     "The connections that copy and compare")
      .set_range(1, 64);
  command.add_parameter("--retry-timeout", retry_timeout,
                        "How long either side may be unreachable; by default 60s");
  command.add_parameter("--ssl-mode", ssl_mode,
                        "TLS to MariaDB: disabled, required or, by default, verify_identity");
}

Result<importer::TransferOptions> TransferArguments::resolve_options() const {
  std::signal(SIGPIPE, SIG_IGN);  // libmariadb's TLS writes would raise it.
  importer::TransferOptions resolved = options;
  if (retry_timeout) {
    TDB_ASSIGN(resolved.retry_timeout, server::parse_duration(*retry_timeout));
  }
  return resolved;
}

Result<importer::Endpoint> TransferArguments::resolve_endpoint(std::string_view label) const {
  TDB_ASSIGN(importer::Endpoint endpoint,
             url.empty() ? importer::Endpoint() : importer::parse_url(url));
  const char* const password = std::getenv("MYSQL_PWD");
  endpoint.label = label;
  endpoint.password = password != nullptr ? password : "";
  TDB_ASSIGN(endpoint.tls_mode, parse_ssl_mode(*this, label));
  endpoint.authority_file = mariadb_authority_file;
  return endpoint;
}

json::object describe_transfer(const importer::TransferReport& report, double write_pause_ms) {
  return {{"write_pause_ms", write_pause_ms > 0 ? json::value(write_pause_ms) : json::value()},
          {"bytes_copied", report.totals.copied_bytes},
          {"tables_copied", report.totals.copied_table_count},
          {"rows_compared", report.totals.compared_row_count},
          {"warnings", json::value_from(report.warnings)}};
}

std::string finish_transfer(json::object& result, ImportProgress& progress, Duration duration) {
  result["duration_ms"] = to_milliseconds(duration);
  const json::object history = progress.finish();
  result.insert(history.begin(), history.end());
  for (const json::value& warning : result.at("warnings").as_array()) {
    print_diagnostic(fmt::format("warning: {}", std::string_view(warning.as_string())));
  }
  std::string summary =
      fmt::format("copied {} and compared {} rows in {}",
                  format_cell(result.at("bytes_copied"), CellFormat::kByteCount),
                  get_number(result, "rows_compared"),
                  format_cell(result.at("duration_ms"), CellFormat::kMilliseconds));
  if (const json::value& pause = result.at("write_pause_ms"); !pause.is_null()) {
    summary += ", writes paused for " + format_cell(pause, CellFormat::kMilliseconds);
  }
  return summary;
}

}  // namespace tenantdb::cli
