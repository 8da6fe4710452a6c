#include "cli/commands/commands.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

struct LimitOptions {
  std::string name;
  std::optional<std::string> connections;
  std::optional<std::string> statement_time;
  std::optional<std::string> query_memory;
  std::optional<std::string> storage;
  std::optional<std::string> commit_rate;
};

Result<std::uint64_t> parse_milliseconds(std::string_view text) {
  TDB_ASSIGN(const Duration duration, server::parse_duration(text));
  return std::chrono::ceil<std::chrono::milliseconds>(duration).count();
}

Result<void> add_limit(json::object& parameters, std::string_view key,
                       const std::optional<std::string>& text,
                       Result<std::uint64_t> (*parse)(std::string_view)) {
  if (text == "default") {
    parameters[key] = nullptr;
  } else if (text == "unlimited") {
    parameters[key] = *text;
  } else if (text) {
    TDB_ASSIGN(parameters[key], parse(*text));
  }
  return {};
}

Result<void> run_limits(Context& context, const LimitOptions& options) {
  json::object parameters;
  TDB_TRY(add_limit(parameters, "connections", options.connections, server::parse_count));
  TDB_TRY(add_limit(parameters, "statement_time_ms", options.statement_time, parse_milliseconds));
  TDB_TRY(
      add_limit(parameters, "query_memory_bytes", options.query_memory, server::parse_byte_count));
  TDB_TRY(add_limit(parameters, "storage_bytes", options.storage, server::parse_byte_count));
  TDB_TRY(add_limit(parameters, "commits_per_second", options.commit_rate, server::parse_count));
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  TDB_ASSIGN(auto response, cluster->call_owner(options.name, {"account/limits", parameters}));
  if (context.prints_json) {
    print_json(response.body);
    return {};
  }
  for (auto& member : response.body) {
    if (member.value().is_null()) {
      member.value() = "default";
    }
  }
  print_fields({{"Connections", "connections"},
                {"Statement time", "statement_time_ms", CellFormat::kMilliseconds},
                {"Query memory", "query_memory_bytes", CellFormat::kByteCount},
                {"Storage", "storage_bytes", CellFormat::kByteCount},
                {"Commits per second", "commits_per_second"}},
               response.body);
  return {};
}

}  // namespace

void add_limits_command(Command group) {
  Command command = group.add_subcommand(
      "limits", "Show or set an account's limits; each also takes \"default\" or \"unlimited\"");
  LimitOptions& options = command.set_action(run_limits);
  command.add_parameter("NAME", options.name, "The account").set_required();
  command.add_parameter("--connections", options.connections, "The most connections");
  command.add_parameter("--statement-time", options.statement_time, "The longest statement: 30s");
  command.add_parameter("--query-memory", options.query_memory, "Memory per statement: 64MiB");
  command.add_parameter("--storage", options.storage, "Rows and indexes, uncompressed: 10GiB");
  command.add_parameter("--commit-rate", options.commit_rate, "The most commits per second");
}

}  // namespace tenantdb::cli
