#include "cluster/directory/directory_writer.h"

#include <set>

#include "base/probe.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

// Each request also names one of the server's own keys.
constexpr std::size_t kMaxBatchSize = kMaxDirectoryOperations - 1;
constexpr std::size_t kMaxRunningBatches = 2;

// Commits wait for a change of owner, the removal of a standby, the abort of a switch, and the
// rewrite of an unchanged record that settles one of these.
Priority choose_priority(const AccountRecord& before, const AccountRecord* after) {
  const bool is_urgent =
      after != nullptr && (after->owner != before.owner || (before.standby && !after->standby) ||
                           (before.move && !after->move) || *after == before);
  return is_urgent ? Priority::kUrgent : Priority::kNormal;
}

}  // namespace

DirectoryWriter::DirectoryWriter(Runtime& runtime, Directory& directory, std::string server,
                                 Duration timeout)
    : runtime_(runtime),
      directory_(directory),
      server_(std::move(server)),
      timeout_(timeout),
      reads_(kMaxBatchSize, kMaxRunningBatches,
             [this](const auto& entries) { return read_entries(entries); }),
      normal_writes_(kMaxBatchSize, kMaxRunningBatches,
                     std::bind_front(&DirectoryWriter::write_accounts, this, Priority::kNormal)),
      urgent_writes_(kMaxBatchSize, kMaxRunningBatches,
                     std::bind_front(&DirectoryWriter::write_accounts, this, Priority::kUrgent)) {}

Result<void> DirectoryWriter::begin_incarnation() {
  TDB_ASSIGN(const DirectoryEntry entry, read_entry(make_incarnation_key(server_)));
  const DirectoryTransaction transaction{.conditions = {{entry.key, entry.revision}},
                                         .writes = {{entry.key, std::string()}}};
  TDB_ASSIGN(const auto outcome, directory_.commit(transaction, make_deadline()));
  if (!outcome.applied) {
    return make_error(ErrorCode::kAborted, "concurrent registration: server={}", server_);
  }
  incarnation_ = outcome.revision;
  return {};
}

Result<DirectoryOutcome> DirectoryWriter::commit(DirectoryTransaction transaction) {
  transaction.conditions.push_back({make_incarnation_key(server_), incarnation_});
  TDB_ASSIGN(DirectoryOutcome outcome, directory_.commit(transaction, make_deadline()));
  if (outcome.applied) {
    return outcome;
  }
  if (outcome.current_entries.back().revision != incarnation_) {
    const Error error = make_error(
        ErrorCode::kUnavailable,
        "the server was removed, or another process registered under its name: server={}", server_);
    runtime_.fail_process(error.message);
    return error;
  }
  outcome.current_entries.pop_back();
  return outcome;
}

Result<DirectoryEntry> DirectoryWriter::read_entry(const std::string& key) {
  DirectoryEntry entry{.key = key};
  TDB_TRY(reads_.execute(entry));
  return entry;
}

Result<std::optional<AccountRecord>> DirectoryWriter::read_account(const std::string& name) {
  TDB_ASSIGN(const DirectoryEntry entry, read_entry(make_account_key(name)));
  return decode_optional_account(entry);
}

Result<DirectoryWriter::AccountOutcome> DirectoryWriter::write_account(const AccountRecord& before,
                                                                       const AccountRecord* after) {
  AccountWrite write{
      .before = before, .after = after, .key_writes = make_account_writes(&before, after)};
  auto& writes =
      choose_priority(before, after) == Priority::kUrgent ? urgent_writes_ : normal_writes_;
  const Result<void> result = writes.execute(write, write.key_writes.size());
  if (write.outcome) {
    return std::move(*write.outcome);
  }
  return result.error();
}

Result<void> DirectoryWriter::read_entries(const std::vector<DirectoryEntry*>& entries) {
  std::vector<std::string> keys;
  for (const DirectoryEntry* entry : entries) {
    keys.push_back(entry->key);
  }
  keys.push_back(make_server_key(server_));
  const Revision expected_revision = registration_revision_;
  TDB_ASSIGN(auto current_entries, directory_.get_entries(keys, make_deadline()));
  if (current_entries.back().revision < expected_revision) {
    TDB_PROBE("cluster.directory_rolled_back");
    return make_error(ErrorCode::kUnavailable,
                      "the directory is older than this server: server={} revision={} expected={}",
                      server_, to_number(current_entries.back().revision),
                      to_number(expected_revision));
  }
  for (std::size_t index = 0; index < entries.size(); ++index) {
    *entries[index] = std::move(current_entries[index]);
  }
  return {};
}

Result<void> DirectoryWriter::write_accounts(Priority priority,
                                             const std::vector<AccountWrite*>& writes) {
  for (;;) {
    // A dropped account and its successor share a key, which a transaction may write only once.
    std::set<std::string_view> names;
    std::vector<AccountWrite*> pending_writes;
    for (AccountWrite* write : writes) {
      if (!write->outcome && names.insert(write->before.name).second) {
        pending_writes.push_back(write);
      }
    }
    if (pending_writes.empty()) {
      return {};
    }
    TDB_TRY(attempt_writes(priority, pending_writes));
  }
}

Result<void> DirectoryWriter::attempt_writes(Priority priority,
                                             const std::vector<AccountWrite*>& writes) {
  DirectoryTransaction transaction{.priority = priority};
  for (const AccountWrite* write : writes) {
    transaction.conditions.push_back(
        {make_account_key(write->before.name), write->before.revision});
    std::ranges::copy(write->key_writes, std::back_inserter(transaction.writes));
  }
  TDB_ASSIGN(const DirectoryOutcome outcome, commit(std::move(transaction)));
  for (std::size_t index = 0; index < writes.size(); ++index) {
    AccountWrite& write = *writes[index];
    if (outcome.applied) {
      AccountOutcome result{.applied = true};
      if (write.after != nullptr) {
        result.record = *write.after;
        result.record->revision = outcome.revision;
      }
      write.outcome = std::move(result);
    } else if (outcome.current_entries[index].revision != write.before.revision) {
      TDB_PROBE("cluster.record_conflict");
      if (outcome.current_entries[index].revision < write.before.revision) {
        // The account was dropped, or the directory was restored, which fails this read.
        if (const auto check = read_entry(make_server_key(server_)); !check.ok()) {
          return Error{ErrorCode::kOutcomeUnknown, check.error().message};
        }
      }
      if (auto record = decode_optional_account(outcome.current_entries[index]); record.ok()) {
        write.outcome = AccountOutcome{.record = std::move(*record)};
      } else {
        write.outcome = record.error();
      }
    }
  }
  return {};
}

}  // namespace tenantdb::cluster
