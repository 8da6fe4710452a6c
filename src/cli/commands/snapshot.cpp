#include <absl/cleanup/cleanup.h>
#include <sys/stat.h>
#include <unistd.h>

#include <filesystem>

#include "cli/commands/commands.h"
#include "cli/restore_output.h"
#include "cli/snapshot_file.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

struct SnapshotOptions {
  std::string account_name;
  std::string output_path;
};

Result<void> download_snapshot(const ClusterClient& cluster, const std::string& account_name,
                               const std::string& path) {
  TDB_ASSIGN(const auto file, get_posix_file_system().open_file(path, {OpenMode::kTruncate}));
  TDB_ASSIGN(const OwnerResponse account, cluster.call_owner(account_name, {"account/show"}));
  const std::uint64_t estimated_bytes = get_number(account.body, "disk_bytes");
  ProgressBar progress;
  std::uint64_t offset = 0;
  TDB_TRY(cluster.call_owner(
      account_name, {.operation = "snapshot/create",
                     .on_start = [&] { offset = 0; },
                     .on_output =
                         [&](std::string_view part) {
                           progress.update(offset, estimated_bytes,
                                           server::format_byte_count(offset));
                           return file->write_at(std::exchange(offset, offset + part.size()), part);
                         }}));
  TDB_TRY(file->truncate(offset));
  return file->sync();
}

// The file appears under its name only once it is complete, checked and durable.
Result<void> run_snapshot(Context& context, const SnapshotOptions& options) {
  FileSystem& file_system = get_posix_file_system();
  const std::string path = std::filesystem::absolute(options.output_path);
  if (file_system.get_status(path)) {
    return make_error(ErrorCode::kAlreadyExists, "--output names an existing path={}", path);
  }
  TDB_ASSIGN(const ClusterClient* cluster, context.open_cluster());
  umask(S_IRWXG | S_IRWXO);
  const std::string partial_path = fmt::format("{}.partial-{}", path, getpid());
  const absl::Cleanup remove_partial_file = [&] { (void)file_system.remove_path(partial_path); };
  TDB_TRY(download_snapshot(*cluster, options.account_name, partial_path));
  TDB_ASSIGN(const SnapshotFile snapshot, open_snapshot_file(partial_path));
  TDB_TRY(file_system.rename_path(partial_path, path));
  TDB_TRY(file_system.sync_directory(get_parent_path(path)));

  const server::SnapshotManifest& manifest = snapshot.manifest;
  print_contents(context,
                 {{"account", manifest.account_name},
                  {"path", path},
                  {"bytes", manifest.get_total_bytes()},
                  {"sequence", to_number(manifest.head.sequence)},
                  {"time", server::format_time(manifest.time)},
                  {"databases", manifest.databases}},
                 "Wrote " + path);
  return {};
}

}  // namespace

void add_snapshot_command(Command root) {
  Command create = root.add_subcommand("snapshot", "Back up one account")
                       .add_subcommand("create", "Write a consistent snapshot to a file");
  SnapshotOptions& snapshot_options = create.set_action(run_snapshot);
  create.add_parameter("ACCOUNT", snapshot_options.account_name, "The account").set_required();
  create.add_parameter("--output", snapshot_options.output_path, "A new file on this machine")
      .set_required();
}

}  // namespace tenantdb::cli
