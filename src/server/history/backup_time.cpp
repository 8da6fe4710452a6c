#include "server/history/backup_time.h"

#include <boost/json/serialize.hpp>

#include "server/json_file.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

constexpr std::uint64_t kFormatVersion = 1;

Result<WallTime> decode_time(const json::object& object) {
  TDB_TRY(check_format_version(object, kFormatVersion));
  return parse_time(get_text(object, "time"));
}

}  // namespace

BackupTime::BackupTime(Runtime& runtime, FileSystem& file_system, std::string path)
    : runtime_(runtime), file_system_(file_system), path_(std::move(path)) {
  if (const Result<WallTime> time = read_json_file(file_system_, path_, decode_time)) {
    time_ = *time;
  }
}

Result<void> BackupTime::set_time(WallTime time) {
  const std::string text = json::serialize(
      json::object{{"format_version", kFormatVersion}, {"time", format_time(time)}});
  const std::lock_guard guard(file_mutex_);
  TDB_TRY(runtime_.run_blocking([&] { return replace_file(file_system_, path_, text); }));
  time_ = time;
  return {};
}

}  // namespace tenantdb::server
