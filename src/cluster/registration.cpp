#include "cluster/registration.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/placement.h"
#include "cluster/record_codec.h"

namespace tenantdb::cluster {
namespace {

// While the WAL grows. An older image of the disk than this is detected.
constexpr Duration kWatermarkInterval = 5s;

}  // namespace

Registration::Registration(Runtime& runtime, DirectoryWriter& directory, txn::Store& store,
                           ServerIdentity identity)
    : runtime_(runtime),
      directory_(directory),
      store_(store),
      key_(make_server_key(identity.name)),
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

Result<void> Registration::report_load(const ServerLoad& load) {
  const std::lock_guard guard(mutex_);
  const bool has_changed = store_.get_durable_lsn() != record_.wal_watermark ||
                           load.owner_count != record_.load.owner_count ||
                           load.commits_per_second != record_.load.commits_per_second;
  if (runtime_.now() - write_time_ <
      (has_changed ? kWatermarkInterval : kMaxRegistrationInterval)) {
    return {};
  }
  ServerRecord record = record_;
  record.load = load;
  return write_record(std::move(record));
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
    revision_ = outcome.current_entries.front().revision;
    return make_error(ErrorCode::kAborted, "the registration changed concurrently: key={}", key_);
  }
  revision_ = outcome.revision;
  record_ = std::move(record);
  write_time_ = runtime_.now();
  return {};
}

}  // namespace tenantdb::cluster
