#include "cluster/roles/head_review.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/replication/history_archive.h"

namespace tenantdb::cluster {
namespace {

enum class Verdict : std::uint8_t { kObsolete, kMissing, kIncomparable };

//   the owner's history at the reported sequence  report      verdict
//   any, after a later `account recover`          any         obsolete
//   has the same hash                             any         obsolete
//   has another hash, or ends before it           any         missing
//   is no longer retained                         recent      missing
//   is no longer retained                         not recent  incomparable
Result<Verdict> compare_head(const HeadReport& report, Epoch epoch, txn::Account& copy,
                             HistoryArchive* archive) {
  using enum Verdict;
  const Sequence sequence = report.head.sequence;
  if (is_recovered_between(report.epoch, epoch)) {
    return kObsolete;
  }
  if (sequence > copy.get_progress().sequenced.sequence) {
    return kMissing;
  }
  const Result<changelog::Head> head =
      archive != nullptr ? archive->find_head(copy, sequence) : copy.find_head(sequence);
  if (head.has_error(ErrorCode::kNotFound)) {
    return report.is_recent ? kMissing : kIncomparable;
  }
  TDB_TRY(head);
  return *head == report.head ? kObsolete : kMissing;
}

}  // namespace

Result<void> review_head_reports(HeadReports& reports, const NodeContext& context,
                                 const ControllerTable& controllers) {
  TDB_ASSIGN(const std::vector<HeadReport> all_reports, reports.list_reports());
  const auto previous_reports = reports.get_incomparable_reports();
  if (all_reports.empty() && previous_reports.empty()) {
    return {};
  }
  const DroppedAccounts dropped_accounts = context.local_records.get_dropped_accounts();
  std::vector<HeadReport> obsolete_reports;
  HeadReports::IncomparableReports incomparable_reports;
  for (const HeadReport& report : all_reports) {
    yield_if_due();
    const auto controller = controllers.find_controller(report.account_id);
    if (!controller) {
      if (dropped_accounts.contains(report.account_id)) {
        obsolete_reports.push_back(report);
      }
      continue;
    }
    const CopyStatus status = controller->get_state().status;
    const AccountRecord& record = status.record;
    const auto copy = context.replication.store.find_copy({record.id, record.owner.copy_id});
    if (!status.serving || !copy) {
      continue;
    }
    const auto [first, last] = previous_reports.equal_range(record.name);
    const Result<Verdict> verdict =
        std::any_of(first, last, [&](const auto& entry) { return entry.second.key == report.key; })
            ? Verdict::kIncomparable
            : compare_head(report, record.epoch, *copy, context.get_options().history_archive);
    if (verdict.ok() && *verdict == Verdict::kObsolete) {
      obsolete_reports.push_back(report);
    } else if (verdict.ok() && *verdict == Verdict::kIncomparable) {
      incomparable_reports.emplace(record.name, report);
    } else if (verdict.ok()) {
      TDB_PROBE("cluster.reported_head_missing");
      log_error("stopping an account: account={}: {}", record.name, describe_report(report));
      controller->handle_diverged_history(report.epoch);
    }
  }
  reports.set_incomparable_reports(std::move(incomparable_reports));
  return reports.delete_reports(obsolete_reports);
}

}  // namespace tenantdb::cluster
