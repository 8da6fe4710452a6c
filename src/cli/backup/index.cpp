#include "cli/backup/index.h"

#include <boost/json/serialize.hpp>

#include "cluster/directory/records.h"
#include "server/json_file.h"
#include "server/units.h"

namespace tenantdb::cli {
namespace {

namespace json = boost::json;
using server::get_number;
using server::get_text;

constexpr const char* kIndexFileName = "/index.json";
constexpr std::uint64_t kFormatVersion = 1;

json::array encode_files(const std::vector<BackupFile>& files) {
  json::array entries;
  for (const BackupFile& file : files) {
    entries.push_back({{"name", file.name},
                       {"sequence", to_number(file.head.sequence)},
                       {"hash", file.head.hash},
                       {"time", server::format_time(file.time)},
                       {"size", file.size}});
  }
  return entries;
}

Result<std::vector<BackupFile>> decode_files(const json::value& entries) {
  std::vector<BackupFile> files;
  for (const json::value& value : entries.as_array()) {
    const json::object& entry = value.as_object();
    TDB_ASSIGN(const WallTime time, server::parse_time(get_text(entry, "time")));
    files.push_back({get_text(entry, "name"),
                     {Sequence{get_number(entry, "sequence")}, get_number(entry, "hash")},
                     time,
                     get_number(entry, "size")});
    if (files.back().name.find('/') != std::string::npos) {
      return make_error(ErrorCode::kCorruption, "file name={} is not allowed", files.back().name);
    }
  }
  return files;
}

Result<BackupIndex> decode_index(const json::object& object) {
  TDB_TRY(server::check_format_version(object, kFormatVersion));
  BackupIndex index{.is_dropped = server::get_flag(object, "is_dropped")};
  for (const json::value& value : object.at("chains").as_array()) {
    const json::object& entry = value.as_object();
    BackupChain& chain = index.chains.emplace_back();
    chain.account_id = AccountId{get_number(entry, "account_id")};
    TDB_ASSIGN(chain.end_time, server::parse_time(get_text(entry, "end_time")));
    TDB_ASSIGN(chain.snapshots, decode_files(entry.at("snapshots")));
    TDB_ASSIGN(chain.changes, decode_files(entry.at("changes")));
    if (chain.snapshots.empty()) {
      return Error{ErrorCode::kCorruption, "a chain has no snapshot"};
    }
  }
  if (index.chains.empty()) {
    return Error{ErrorCode::kCorruption, "it lists no chain"};
  }
  return index;
}

}  // namespace

changelog::Head BackupChain::get_head() const {
  return changes.empty() ? snapshots.front().head : changes.back().head;
}

Result<BackupIndex> read_backup_index(const std::string& directory) {
  return server::read_json_file(get_posix_file_system(), directory + kIndexFileName, decode_index);
}

Result<void> write_backup_index(const std::string& directory, const BackupIndex& index) {
  json::array chains;
  for (const BackupChain& chain : index.chains) {
    chains.push_back({{"account_id", to_number(chain.account_id)},
                      {"end_time", server::format_time(chain.end_time)},
                      {"snapshots", encode_files(chain.snapshots)},
                      {"changes", encode_files(chain.changes)}});
  }
  const json::object object = {{"format_version", kFormatVersion},
                               {"is_dropped", index.is_dropped},
                               {"chains", std::move(chains)}};
  return replace_file(get_posix_file_system(), directory + kIndexFileName,
                      json::serialize(object) + "\n");
}

Result<std::vector<std::string>> list_backed_up_accounts(const std::string& root) {
  FileSystem& file_system = get_posix_file_system();
  TDB_ASSIGN(std::vector<std::string> names, file_system.list_directory(root));
  std::erase_if(names, [&](const std::string& name) {
    const std::string directory = root + "/" + name;
    const Result<FileStatus> status = file_system.get_status(directory);
    return !cluster::validate_name("account", name) || (status && !status->is_directory) ||
           file_system.get_status(directory + kIndexFileName).has_error(ErrorCode::kNotFound);
  });
  return names;
}

std::vector<std::string> expire_backup_files(BackupIndex& index, WallTime oldest_time) {
  std::vector<std::string> names;
  const auto expire_while = [&](std::vector<BackupFile>& files, auto is_expired) {
    std::size_t count = 0;
    for (; count < files.size() && is_expired(count); ++count) {
      names.push_back(files[count].name);
    }
    files.erase(files.begin(), files.begin() + static_cast<std::ptrdiff_t>(count));
  };
  for (BackupChain& chain : index.chains) {
    const bool has_ended = &chain != &index.chains.back() && chain.end_time < oldest_time;
    expire_while(chain.snapshots, [&](std::size_t position) {
      return has_ended || (position + 1 < chain.snapshots.size() &&
                           chain.snapshots[position + 1].time <= oldest_time);
    });
    expire_while(chain.changes, [&](std::size_t position) {
      return has_ended ||
             chain.changes[position].head.sequence <= chain.snapshots.front().head.sequence;
    });
  }
  std::erase_if(index.chains, [](const BackupChain& chain) { return chain.snapshots.empty(); });
  return names;
}

}  // namespace tenantdb::cli
