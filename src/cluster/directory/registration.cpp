#include "cluster/directory/registration.h"

#include <absl/strings/numbers.h>

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

// While the WAL grows. An older image of the disk than this is detected.
constexpr Duration kWatermarkInterval = 5s;

}  // namespace

Registration::Registration(Runtime& runtime, FileSystem& file_system, DirectoryWriter& directory,
                           txn::Store& store, ServerIdentity identity)
    : runtime_(runtime),
      file_system_(file_system),
      directory_(directory),
      store_(store),
      key_(make_server_key(identity.name)),
      revision_path_(identity.data_directory + "/directory_revision"),
      record_{.identity = std::move(identity)} {}

Result<ServerRecord> Registration::register_server() {
  const std::lock_guard guard(mutex_);
  const txn::StoreIdentity disk = store_.get_identity();
  TDB_ASSIGN(const DirectoryEntry entry, directory_.read_entry(key_));
  ServerRecord previous;
  if (entry.revision != kAbsent) {
    TDB_ASSIGN(previous, decode_server(entry));
  }
  const bool is_same_disk = entry.revision != kAbsent && previous.store_id == disk.store_id;
  if (const std::size_t copy_count = store_.list_copies().size(); copy_count > 0 && !is_same_disk) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the data directory belongs to another server name or cluster: "
                      "data_directory={} copy_count={} server={} is_registered={}",
                      record_.identity.data_directory, copy_count, record_.identity.name,
                      entry.revision != kAbsent);
  }
  if (is_same_disk) {
    TDB_TRY(check_directory_age(entry.revision));
  }
  TDB_TRY(directory_.begin_incarnation());
  ServerRecord record = record_;
  record.draining = previous.draining;
  record.store_id = disk.store_id;
  record.disk_rolled_back =
      is_same_disk && (previous.disk_rolled_back || disk.recovered_lsn < previous.wal_watermark);
  if (record.disk_rolled_back) {
    TDB_PROBE("cluster.disk_rolled_back");
    log_warning("the disk is older than the last registration: recovered_lsn={} wal_watermark={}",
                to_number(disk.recovered_lsn), to_number(previous.wal_watermark));
  }
  revision_ = entry.revision;
  TDB_TRY(write_record(std::move(record)));
  return record_;
}

Result<void> Registration::check_directory_age(Revision current_revision) {
  const Result<std::string> text =
      runtime_.run_blocking([&] { return read_file(file_system_, revision_path_); });
  if (text.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  TDB_TRY(text);
  std::int64_t saved_revision = 0;
  if (!absl::SimpleAtoi(*text, &saved_revision)) {
    return make_error(ErrorCode::kCorruption, "expected a number: path={}", revision_path_);
  }
  if (current_revision < Revision{saved_revision}) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the directory was restored from a backup, and starting would delete the "
                      "copies placed here since: revision={} expected={} path={}",
                      to_number(current_revision), saved_revision, revision_path_);
  }
  return {};
}

Result<void> Registration::save_revision() {
  TDB_TRY(runtime_.run_blocking([&] {
    return replace_file(file_system_, revision_path_, fmt::format("{}\n", to_number(revision_)));
  }));
  saved_revision_ = revision_;
  return {};
}

Result<void> Registration::clear_rollback() {
  const std::lock_guard guard(mutex_);
  ServerRecord record = record_;
  return std::exchange(record.disk_rolled_back, false) ? write_record(std::move(record))
                                                       : Result<void>();
}

Result<void> Registration::set_draining(bool draining) {
  const std::lock_guard guard(mutex_);
  ServerRecord record = record_;
  record.draining = draining;
  // The first attempt conflicts if an earlier write had an unknown outcome.
  const Result<void> result = write_record(record);
  return result.has_error(ErrorCode::kAborted) ? write_record(std::move(record)) : result;
}

Result<void> Registration::report_load(const ServerLoad& load, Revision placement_revision) {
  const std::lock_guard guard(mutex_);
  const bool has_new_placement = placement_revision > saved_revision_;
  const bool has_changed = has_new_placement || store_.get_durable_lsn() != record_.wal_watermark ||
                           load.commits_per_second != record_.load.commits_per_second;
  if (runtime_.now() - write_time_ <
      (has_changed ? kWatermarkInterval : kMaxRegistrationInterval)) {
    return {};
  }
  ServerRecord record = record_;
  record.load = load;
  TDB_TRY(write_record(std::move(record)));
  // Only a backup from before a change of placement can do harm, so a steady server syncs nothing.
  return has_new_placement ? save_revision() : Result<void>();
}

Result<void> Registration::write_record(ServerRecord record) {
  const txn::StoreStatistics statistics = store_.get_statistics();
  record.load.total_disk_bytes = statistics.disk_total_bytes;
  record.load.available_disk_bytes = statistics.disk_usable_bytes;
  record.wal_watermark = store_.get_durable_lsn();
  record.update_time = runtime_.get_wall_time();
  TDB_ASSIGN(const DirectoryOutcome outcome,
             directory_.commit(
                 {.conditions = {{key_, revision_}}, .writes = {{key_, encode_record(record)}}}));
  if (!outcome.applied) {
    if (outcome.current_entries.front().revision < revision_) {
      return make_error(ErrorCode::kFailedPrecondition,
                        "the directory was restored from a backup: key={}", key_);
    }
    revision_ = outcome.current_entries.front().revision;
    return make_error(ErrorCode::kAborted, "the registration changed concurrently: key={}", key_);
  }
  revision_ = outcome.revision;
  directory_.set_registration_revision(revision_);
  record_ = std::move(record);
  write_time_ = runtime_.now();
  return {};
}

}  // namespace tenantdb::cluster
