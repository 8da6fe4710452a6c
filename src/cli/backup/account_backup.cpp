#include "cli/backup/account_backup.h"

#include <algorithm>

#include "changelog/record_splitter.h"
#include "cli/backup/index.h"
#include "cli/output.h"
#include "cli/snapshot_file.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr const char* kPartialFileName = "/partial";
constexpr Duration kTimeoutBackOff = 5s;
// A chain gets another snapshot once the changes after its last one exceed this, and four times
// that snapshot. This bounds a restore's replay, and lets old files expire.
constexpr std::uint64_t kMinChangeBytesPerSnapshot = 16 << 20;
constexpr std::uint64_t kChangeBytesPerSnapshotByte = 4;

// The account had no commit after `head` at `time`.
struct BackupPoint {
  AccountId account_id{};
  std::optional<std::string> standby;
  changelog::Head head;
  WallTime time;
};

// The files that a restore of the chain's latest state reads, the snapshot first.
std::vector<BackupFile> list_latest_files(const BackupChain& chain) {
  std::vector<BackupFile> files = {chain.snapshots.back()};
  std::ranges::copy_if(chain.changes, std::back_inserter(files), [&](const BackupFile& file) {
    return file.head.sequence > chain.snapshots.back().head.sequence;
  });
  return files;
}

bool needs_snapshot(const BackupChain& chain) {
  const std::uint64_t snapshot_bytes = chain.snapshots.back().size;
  std::uint64_t total_bytes = 0;
  for (const BackupFile& file : list_latest_files(chain)) {
    total_bytes += file.size;
  }
  return total_bytes - snapshot_bytes >
         std::max(kMinChangeBytesPerSnapshot, kChangeBytesPerSnapshotByte * snapshot_bytes);
}

class AccountBackup {
 public:
  AccountBackup(ServerConnections& connections, const cluster::AccountRecord& record,
                const std::string& directory, BackupTotals& totals)
      : connections_(connections), record_(record), directory_(directory), totals_(totals) {}

  Result<void> run(std::optional<Duration> retention) {
    TDB_TRY(create_directories(file_system_, directory_));
    TDB_ASSIGN(const auto lock, lock_backup_directory(directory_));
    Result<BackupIndex> index = read_backup_index(directory_);
    if (index.has_error(ErrorCode::kNotFound)) {
      index = BackupIndex();
    }
    TDB_TRY(index);
    TDB_TRY(read_backup_point());
    TDB_TRY(extend_index(*index));
    std::vector<std::string> expired_names;
    if (retention) {
      expired_names = expire_backup_files(
          *index, point_.time - std::chrono::duration_cast<WallTime::duration>(*retention));
    }
    TDB_TRY(write_backup_index(directory_, *index));
    for (const std::string& name : expired_names) {
      TDB_TRY(remove_tree(file_system_, directory_ + "/" + name));
    }
    return {};
  }

 private:
  Result<void> read_backup_point() {
    TDB_ASSIGN(const json::object point,
               connections_.call_server(record_.owner.server,
                                        {"backup/point", {{"account", record_.name}}}));
    TDB_ASSIGN(const WallTime time, server::parse_time(get_text(point, "time")));
    point_ = {AccountId{get_number(point, "account_id")},
              find_text(point, "standby"),
              {Sequence{get_number(point, "sequence")}, get_number(point, "hash")},
              time};
    // An owner may not know that it has been replaced, but the directory does.
    const ClusterClient& cluster = connections_.get_cluster();
    TDB_ASSIGN(const cluster::AccountRecord current,
               cluster.get_registry().get_account(record_.name, cluster.make_deadline()));
    if (current.id != point_.account_id || current.owner != record_.owner) {
      return make_error(ErrorCode::kNotOwner, "account={} has changed its owner", record_.name);
    }
    return {};
  }

  Result<void> extend_index(BackupIndex& index) {
    index.is_dropped = false;
    if (!index.chains.empty() && index.chains.back().account_id == point_.account_id) {
      const Result<void> result = extend_chain(index.chains.back());
      if (!result.has_error(ErrorCode::kNotFound)) {
        return result;
      }
      print_diagnostic(fmt::format("The backup of {} starts again with a snapshot: {}",
                                   record_.name, result.error().message));
    }
    TDB_ASSIGN(const BackupFile snapshot, download_snapshot());
    index.chains.push_back({point_.account_id, std::max(point_.time, snapshot.time), {snapshot}});
    return {};
  }

  // kNotFound if the chain cannot continue.
  Result<void> extend_chain(BackupChain& chain) {
    for (const BackupFile& file : list_latest_files(chain)) {
      TDB_ASSIGN(const FileStatus status, file_system_.get_status(directory_ + "/" + file.name));
      if (status.size != file.size) {
        return make_error(ErrorCode::kNotFound, "file={} has size={} expected={}", file.name,
                          status.size, file.size);
      }
    }
    if (chain.get_head() == point_.head) {
      ++totals_.unchanged_count;
    } else {
      TDB_ASSIGN(BackupFile changes, download_changes(chain.get_head()));
      chain.changes.push_back(std::move(changes));
      if (needs_snapshot(chain)) {
        TDB_ASSIGN(BackupFile snapshot, download_snapshot());
        chain.snapshots.push_back(std::move(snapshot));
      }
      ++totals_.changed_count;
    }
    chain.end_time = point_.time;
    return {};
  }

  Result<BackupFile> download_snapshot() {
    TDB_ASSIGN(BackupFile file,
               download_file("snapshot", [&](const auto& server) -> Result<BackupFile> {
                 TDB_TRY(receive_partial_file(server, {"snapshot/create"}));
                 TDB_ASSIGN(const SnapshotFile snapshot,
                            open_snapshot_file(directory_ + kPartialFileName));
                 return BackupFile{.head = snapshot.manifest.head, .time = snapshot.manifest.time};
               }));
    ++totals_.snapshot_count;
    return file;
  }

  Result<BackupFile> download_changes(changelog::Head start) {
    return download_file("changes", [&](const std::string& server) -> Result<BackupFile> {
      const Error divergence{ErrorCode::kNotFound, "the account's history no longer continues it"};
      BackupFile file{.head = start};
      const auto add_record = [&](const changelog::Record& record) -> Result<void> {
        if (record.header.previous_hash != file.head.hash) {
          return divergence;
        }
        file.head = {record.header.sequence, record.header.hash};
        file.time = record.header.time;
        return {};
      };
      changelog::RecordSplitter splitter;
      TDB_TRY(receive_partial_file(
          server,
          {.operation = "backup/commits",
           .parameters = {{"after", to_number(start.sequence)}},
           .on_output = [&](auto part) { return splitter.add_bytes(part, add_record); }},
          kChangesFormatLine));
      if (file.head.sequence != point_.head.sequence || file.head == start) {
        return divergence;
      }
      return file;
    });
  }

  // Tries the standby and then the owner, and gives the partial file its name.
  Result<BackupFile> download_file(
      std::string_view suffix,
      absl::FunctionRef<Result<BackupFile>(const std::string& server)> download) {
    const std::string partial_path = directory_ + kPartialFileName;
    Result<BackupFile> file = download(point_.standby.value_or(record_.owner.server));
    if (!file && point_.standby) {
      file = download(record_.owner.server);
    }
    if (!file) {
      std::ignore = file_system_.remove_path(partial_path);  // Or the next download replaces it.
      return file;
    }
    TDB_ASSIGN(const FileStatus status, file_system_.get_status(partial_path));
    file->size = status.size;
    file->name =
        fmt::format("{:012}-{:08x}.{}", to_number(file->head.sequence),
                    connections_.get_cluster().get_runtime().generate_random() >> 32, suffix);
    TDB_TRY(file_system_.rename_path(partial_path, directory_ + "/" + file->name));
    TDB_TRY(file_system_.sync_directory(directory_));
    return file;
  }

  // Writes `prefix` and the response, which the request's own handler also receives.
  Result<void> receive_partial_file(const std::string& server, AdminRequest request,
                                    std::string_view prefix = "") {
    TDB_ASSIGN(const auto file,
               file_system_.open_file(directory_ + kPartialFileName, {OpenMode::kTruncate}));
    TDB_TRY(file->write_at(0, prefix));
    request.parameters.insert({{"account", record_.name},
                               {"account_id", to_number(point_.account_id)},
                               {"sequence", to_number(point_.head.sequence)}});
    request.on_output = [&, offset = prefix.size(), check = std::move(request.on_output)](
                            std::string_view part) mutable -> Result<void> {
      TDB_TRY(check ? check(part) : Result<void>());
      totals_.byte_count += part.size();
      totals_.owner_byte_count += server == record_.owner.server ? part.size() : 0;
      return file->write_at(std::exchange(offset, offset + part.size()), part);
    };
    TDB_TRY(connections_.call_server(server, request));
    return file->sync();
  }

  ServerConnections& connections_;
  const cluster::AccountRecord& record_;
  const std::string& directory_;
  BackupTotals& totals_;
  FileSystem& file_system_ = get_posix_file_system();
  BackupPoint point_;
};

}  // namespace

Result<json::object> ServerConnections::call_server(const std::string& server,
                                                    const AdminRequest& request) {
  const Runtime& runtime = cluster_.get_runtime();
  if (const auto timeout = timeouts_.find(server);
      timeout != timeouts_.end() && runtime.now() < timeout->second.first) {
    return timeout->second.second;
  }
  if (!clients_.contains(server)) {
    TDB_ASSIGN(AdminClient client, cluster_.make_client(server));
    clients_.emplace(server, std::move(client));
  }
  Result<json::object> response = clients_.at(server).call(request);
  if (!response) {
    clients_.erase(server);  // The rest of a response may be unread.
  }
  if (response.has_error(ErrorCode::kTimeout)) {
    timeouts_.insert_or_assign(server,
                               std::pair(runtime.now() + kTimeoutBackOff, response.error()));
  }
  return response;
}

Result<std::unique_ptr<File>> lock_backup_directory(const std::string& directory) {
  TDB_ASSIGN(auto file,
             get_posix_file_system().open_file(directory + "/lock", {OpenMode::kOpenOrCreate}));
  if (const Result<void> locked = file->try_lock(); !locked) {
    return make_error(locked.error().code, "another backup is writing to directory={}: {}",
                      directory, locked.error().message);
  }
  return file;
}

Result<void> back_up_account(ServerConnections& connections, const cluster::AccountRecord& record,
                             const std::string& directory, std::optional<Duration> retention,
                             BackupTotals& totals) {
  return AccountBackup(connections, record, directory, totals).run(retention);
}

}  // namespace tenantdb::cli
