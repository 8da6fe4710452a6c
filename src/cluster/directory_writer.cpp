#include "cluster/directory_writer.h"

#include <set>

#include "base/probe.h"
#include "cluster/record_codec.h"

namespace tenantdb::cluster {
namespace {

// One record, and at most four changes of the copy index.
constexpr std::size_t kMaxWritesPerAccount = 5;
constexpr std::size_t kMaxRunningBatches = 4;

}  // namespace

DirectoryWriter::DirectoryWriter(Runtime& runtime, Directory& directory, std::string server,
                                 Duration timeout)
    : runtime_(runtime),
      directory_(directory),
      server_(std::move(server)),
      timeout_(timeout),
      reads_(kMaxDirectoryOperations - 1, kMaxRunningBatches,
             [this](const auto& entries) { return read_entries(entries); }),
      writes_(kMaxDirectoryOperations / kMaxWritesPerAccount, kMaxRunningBatches,
              [this](const auto& writes) { return write_accounts(writes); }) {}

Result<void> DirectoryWriter::begin_incarnation() {
  TDB_ASSIGN(const DirectoryEntry entry, read_entry(make_incarnation_key(server_)));
  const DirectoryTransaction transaction{.conditions = {{entry.key, entry.revision}},
                                         .writes = {{entry.key, std::string()}}};
  TDB_ASSIGN(const auto outcome, directory_.commit(transaction, runtime_.now() + timeout_));
  if (!outcome.applied) {
    return make_error(ErrorCode::kAborted, "concurrent registration: server={}", server_);
  }
  incarnation_ = outcome.revision;
  return {};
}

Result<DirectoryOutcome> DirectoryWriter::commit(DirectoryTransaction transaction) {
  transaction.conditions.push_back({make_incarnation_key(server_), incarnation_});
  TDB_ASSIGN(DirectoryOutcome outcome, directory_.commit(transaction, runtime_.now() + timeout_));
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
  AccountWrite write{.before = before, .after = after};
  const Result<void> result = writes_.execute(write);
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
  TDB_ASSIGN(auto current_entries, directory_.get_entries(keys, runtime_.now() + timeout_));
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

Result<void> DirectoryWriter::write_accounts(const std::vector<AccountWrite*>& writes) {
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
    TDB_TRY(attempt_writes(pending_writes));
  }
}

Result<void> DirectoryWriter::attempt_writes(const std::vector<AccountWrite*>& writes) {
  DirectoryTransaction transaction;
  for (const AccountWrite* write : writes) {
    transaction.conditions.push_back(
        {make_account_key(write->before.name), write->before.revision});
    std::ranges::move(make_account_writes(&write->before, write->after),
                      std::back_inserter(transaction.writes));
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
