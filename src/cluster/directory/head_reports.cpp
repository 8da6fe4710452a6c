#include "cluster/directory/head_reports.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/directory.pb.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr char kReportFile[] = "last_report";  // A revision of the directory after that report.

DirectoryTransaction::Write encode_report(const HeadReport& report) {
  wire::HeadReport message;
  message.set_format_version(kFormatVersion);
  message.set_account_id(to_number(report.account_id));
  message.set_epoch(to_number(report.epoch));
  message.set_sequence(to_number(report.head.sequence));
  message.set_hash(report.head.hash);
  message.set_is_recent(report.is_recent);
  message.set_server(report.server);
  message.set_data_directory(report.data_directory);
  // Different contents never share a key, so a deletion needs no condition.
  return {fmt::format("{}{:016x}/{}-{:016x}-{:d}", kHeadReportPrefix, to_number(report.account_id),
                      to_number(report.epoch), report.head.hash, report.is_recent),
          message.SerializeAsString()};
}

Result<HeadReport> decode_report(const DirectoryEntry& entry) {
  wire::HeadReport message;
  if (!message.ParseFromString(entry.value) || message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorruption,
                      "unreadable directory record: key={} format_version={} expected={}",
                      entry.key, message.format_version(), kFormatVersion);
  }
  return HeadReport{.key = entry.key,
                    .account_id = AccountId{message.account_id()},
                    .epoch = Epoch{message.epoch()},
                    .head = {Sequence{message.sequence()}, message.hash()},
                    .is_recent = message.is_recent(),
                    .server = message.server(),
                    .data_directory = message.data_directory()};
}

}  // namespace

std::string describe_report(const HeadReport& report) {
  return fmt::format(
      "another disk of a server may hold acknowledged commits that the owner lacks: "
      "reporting_server={} data_directory={} last_sequence={}",
      report.server, report.data_directory, to_number(report.head.sequence));
}

HeadReports::HeadReports(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
                         DirectoryWriter& writer, const LocalRecords& local_records,
                         txn::Store& store, const ServerIdentity& identity)
    : files_{runtime, file_system, identity.data_directory},
      directory_(directory),
      writer_(writer),
      local_records_(local_records),
      store_(store),
      identity_(identity) {}

Result<void> HeadReports::report_replaced_process(absl::FunctionRef<bool(AccountId)> is_recent) {
  return report_heads(/*is_restarted=*/false, is_recent);
}

Result<void> HeadReports::report_superseded_disk(Incarnation last_start) {
  // A service manager repeats a refused start twice a second.
  if (const Result<std::int64_t> revision = files_.read_number(kReportFile);
      revision.ok() && Revision{*revision} >= get_start_revision(last_start) &&
      get_generation(Revision{*revision}) == get_generation(directory_.get_known_revision())) {
    return {};
  }
  // The disk may as well be a backup, which must not stop accounts without proof.
  return report_heads(/*is_restarted=*/true, [](AccountId) { return false; });
}

Result<void> HeadReports::report_heads(bool is_restarted,
                                       absl::FunctionRef<bool(AccountId)> is_recent) {
  std::vector<DirectoryTransaction::Write> writes;
  for (const std::shared_ptr<txn::Account>& copy : list_full_copies(store_)) {
    CopyLabel label = get_label(*copy);
    if (const std::optional<AccountRecord> record =
            local_records_.find_record(copy->get_key().account)) {
      label.update_record(*record);
    }
    // A successor compares its log with a standby's before it serves.
    if (!label.record || label.is_unclaimed() || !label.record->standbys.empty() ||
        label.record->owner != CopyLocation{identity_.name, copy->get_key().copy}) {
      continue;
    }
    const txn::Progress progress = copy->get_progress();
    const bool is_log_final =
        is_restarted && label.pending_standbys.empty() && !label.record->witness;
    const Result<changelog::Head> head =
        copy->find_head(is_log_final ? progress.sequenced.sequence : progress.committed);
    if (!head.ok()) {
      log_error("cannot report the last commit: account={}: {}", label.account_name,
                head.error().message);
      continue;
    }
    writes.push_back(encode_report({.account_id = label.record->id,
                                    .epoch = label.record->epoch,
                                    .head = *head,
                                    .is_recent = is_recent(label.record->id),
                                    .server = identity_.name,
                                    .data_directory = identity_.data_directory}));
  }
  if (writes.empty()) {
    return {};
  }
  TDB_TRY(write_entries(writes));
  TDB_PROBE("cluster.heads_reported");
  log_warning(
      "reported the last commits of accounts without a standby; keep this disk if `tenantdb "
      "status` names it: account_count={} data_directory={}",
      writes.size(), identity_.data_directory);
  // After a failure, the next start only repeats the report.
  std::ignore = files_.write_number(kReportFile, to_number(directory_.get_known_revision()));
  return {};
}

// The writes are not conditional on the incarnation key, which a reporter has lost.
Result<void> HeadReports::write_entries(const std::vector<DirectoryTransaction::Write>& writes) {
  for (auto write = writes.begin(); write != writes.end();) {
    DirectoryTransaction transaction{.writes = {{std::string(kHeadReportVersionKey), ""}}};
    while (write != writes.end() && transaction.writes.size() < kMaxDirectoryOperations) {
      transaction.writes.push_back(*write++);
    }
    TDB_TRY(directory_.commit(transaction, writer_.make_deadline()));
  }
  return {};
}

Result<std::vector<HeadReport>> HeadReports::list_reports() {
  const Revision revision = writer_.get_head_report_revision();
  std::unique_lock lock(mutex_);
  if (revision != cached_revision_) {
    lock.unlock();
    TDB_ASSIGN(const auto entries,
               Registry(directory_).list_entries(kHeadReportPrefix, writer_.make_deadline()));
    std::multimap<AccountId, HeadReport> reports;
    for (const DirectoryEntry& entry : entries) {
      TDB_ASSIGN(const HeadReport report, decode_report(entry));
      reports.emplace(report.account_id, report);
    }
    lock.lock();
    reports_ = std::move(reports);
    cached_revision_ = revision;
  }
  std::vector<HeadReport> reports;
  for (const auto& [id, report] : reports_) {
    reports.push_back(report);
  }
  return reports;
}

Result<void> HeadReports::delete_reports(const std::vector<HeadReport>& reports) {
  std::vector<DirectoryTransaction::Write> writes;
  writes.reserve(reports.size());
  for (const HeadReport& report : reports) {
    writes.push_back({report.key, std::nullopt});
  }
  TDB_TRY(write_entries(writes));
  const std::lock_guard guard(mutex_);
  for (const HeadReport& report : reports) {
    for (auto [entry, end] = reports_.equal_range(report.account_id); entry != end;) {
      entry = entry->second.key == report.key ? reports_.erase(entry) : std::next(entry);
    }
  }
  return {};
}

std::string HeadReports::describe_reports(const AccountRecord& record) const {
  std::string description;
  const std::lock_guard guard(mutex_);
  for (auto [entry, end] = reports_.equal_range(record.id); entry != end; ++entry) {
    const std::string text = "; " + describe_report(entry->second);
    if (!is_recovered_between(entry->second.epoch, record.epoch) && !description.ends_with(text)) {
      description += text;
    }
  }
  return description;
}

HeadReports::IncomparableReports HeadReports::get_incomparable_reports() const {
  const std::lock_guard guard(mutex_);
  return incomparable_reports_;
}

void HeadReports::set_incomparable_reports(IncomparableReports reports) {
  const std::lock_guard guard(mutex_);
  incomparable_reports_ = std::move(reports);
}

Result<void> HeadReports::dismiss_reports(const std::string& account_name) {
  std::vector<HeadReport> reports;
  for (const auto& [name, report] : get_incomparable_reports()) {
    if (name == account_name) {
      reports.push_back(report);
    }
  }
  if (reports.empty()) {
    return make_error(ErrorCode::kNotFound, "no copy is set aside: account={} server={}",
                      account_name, identity_.name);
  }
  TDB_TRY(delete_reports(reports));
  const std::lock_guard guard(mutex_);
  incomparable_reports_.erase(account_name);
  return {};
}

}  // namespace tenantdb::cluster
