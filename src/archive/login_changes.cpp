#include "archive/login_changes.h"

#include <algorithm>

namespace tenantdb::archive {
namespace {

Timeline find_timeline(const Chain& chain, Sequence sequence) {
  const auto link = std::ranges::lower_bound(chain.links, sequence, {}, &Chain::Link::through);
  return link == chain.links.end() ? chain.end_timeline : link->extent.origin.timeline;
}

Result<void> visit_login_records(const CommitBatch& batch, const LoginRecordFilter& filter,
                                 absl::FunctionRef<void(const changelog::Record&)> visitor) {
  for (std::string_view rest = batch.records; filter && !rest.empty();) {
    const changelog::Record record = changelog::take_record(rest);
    // No restore has a target before the first commit.
    if (record.header.database != kSystemDatabase || record.header.sequence == Sequence{1}) {
      continue;
    }
    TDB_ASSIGN(const bool is_selected, filter(record));
    if (is_selected) {
      visitor(record);
    }
    yield_if_due();
  }
  return {};
}

}  // namespace

Result<void> write_login_changes(Repository& repository, const CommitBatch& batch,
                                 const LoginRecordFilter& filter) {
  LoginChanges changes{.timeline = batch.extent.origin.timeline};
  std::string records;
  TDB_TRY(visit_login_records(batch, filter, [&](const changelog::Record& record) {
    changes.first = records.empty() ? record.header.sequence : changes.first;
    changes.last = record.header.sequence;
    records.append(record.bytes);
  }));
  if (records.empty()) {
    return {};
  }
  const std::string key = make_login_changes_key(batch.extent.origin.account, changes);
  return repository.put_object(key, repository.encode_block(records, key));
}

Result<void> repair_login_changes(Repository& repository, const Chain& chain,
                                  const CommitBatch& batch, Sequence through,
                                  const LoginRecordFilter& filter) {
  bool is_complete = true;
  TDB_TRY(visit_login_records(batch, filter, [&](const changelog::Record& record) {
    const Sequence sequence = record.header.sequence;
    is_complete &= sequence <= chain.floor || sequence > through ||
                   std::ranges::any_of(chain.login_changes, [&](const LoginChanges& changes) {
                     return changes.timeline == batch.extent.origin.timeline &&
                            changes.first <= sequence && sequence <= changes.last;
                   });
  }));
  return is_complete ? Result<void>() : write_login_changes(repository, batch, filter);
}

Result<void> visit_login_changes(Repository& repository, const Chain& chain, SequenceRange range,
                                 changelog::RecordVisitor visitor) {
  // The objects can overlap. Each has all records between its first and its last one.
  for (const LoginChanges& changes : chain.login_changes) {
    if (range.is_empty() || changes.last <= range.after || changes.first > range.through ||
        changes.timeline != find_timeline(chain, std::max(changes.first, range.after))) {
      continue;
    }
    const Result<std::string> records = repository.read_object(changes.key);
    if (records.has_error(ErrorCode::kNotFound)) {
      continue;  // It has expired since the listing, so a snapshot has its changes.
    }
    if (records.has_error(ErrorCode::kCorruption)) {
      return make_error(ErrorCode::kCorruption,
                        "a later change of its logins is lost: {}; delete that object to restore "
                        "the account with the passwords from before the change",
                        records.error().message);
    }
    TDB_TRY(records);
    for (std::string_view rest = *records; !rest.empty();) {
      TDB_ASSIGN(const changelog::Record record, changelog::parse_record(rest));
      if (record.header.sequence > range.after && record.header.sequence <= range.through) {
        TDB_TRY(visitor(record));
      }
    }
    range.after = changes.last;
  }
  return {};
}

}  // namespace tenantdb::archive
