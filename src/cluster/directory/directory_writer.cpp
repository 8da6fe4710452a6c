#include "cluster/directory/directory_writer.h"

#include <map>
#include <set>

#include "base/probe.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

// Each request also names the incarnation key.
constexpr std::size_t kMaxBatchSize = kMaxDirectoryOperations - 1;
constexpr std::size_t kMaxReadBatchSize = kMaxBatchSize - 1;  // For kHeadReportVersionKey.
constexpr std::size_t kMaxRunningBatches = 2;
// A transaction costs etcd as much as dozens of keys in it.
constexpr Duration kMaxWriteDelay = 25ms;

// Commits wait for a takeover, the removal of a standby, and the rewrite of an unchanged record
// that settles one of these.
Priority choose_priority(const AccountRecord& before, const AccountRecord* after) {
  const bool is_urgent =
      after != nullptr &&
      (after->owner != before.owner || after->standbys.size() < before.standbys.size() ||
       (after->standbys.empty() && after->witness != before.witness) || *after == before);
  return is_urgent ? Priority::kUrgent : Priority::kNormal;
}

}  // namespace

DirectoryWriter::DirectoryWriter(Runtime& runtime, Directory& directory, std::string server,
                                 Duration timeout, RecordObserver* observer)
    : runtime_(runtime),
      directory_(directory),
      server_(std::move(server)),
      timeout_(timeout),
      observer_(observer),
      reads_(kMaxReadBatchSize, kMaxRunningBatches,
             [this](const auto& entries) { return read_entries(entries); }),
      normal_writes_(kMaxBatchSize, kMaxRunningBatches,
                     std::bind_front(&DirectoryWriter::write_accounts, this, Priority::kNormal)),
      urgent_writes_(kMaxBatchSize, kMaxRunningBatches,
                     std::bind_front(&DirectoryWriter::write_accounts, this, Priority::kUrgent)) {}

Result<void> DirectoryWriter::check_replacement(const DirectoryEntry& entry) {
  const Revision key_revision = latest_key_revision_;
  const Incarnation holder = decode_incarnation(entry);
  // A rebuild raises the revision of every key, also of one that a restored backup brought back.
  const bool is_rewritten = get_generation(entry.revision) == get_generation(key_revision) &&
                            entry.revision > key_revision;
  if (key_revision != kAbsent && holder != incarnation_ &&
      (get_start_revision(holder) > key_revision || is_rewritten)) {
    is_replaced_ = true;
    suspend_requests();
  }
  if (is_replaced_) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the server was removed, or another process has its name: server={}",
                      server_);
  }
  return {};
}

Result<void> DirectoryWriter::acquire_name(const DirectoryEntry& entry) {
  if (latest_key_revision_ == kAbsent) {
    incarnation_ = make_incarnation(entry.read_revision);
  }
  const DirectoryTransaction transaction{.conditions = {{entry.key, entry.revision}},
                                         .writes = {{entry.key, encode_incarnation(incarnation_)}}};
  const TimePoint start_time = runtime_.now();
  TDB_ASSIGN(const auto outcome, directory_.commit(transaction, make_deadline()));
  if (!outcome.applied) {
    return make_error(ErrorCode::kAborted, "concurrent registration: server={}", server_);
  }
  const std::lock_guard guard(incarnation_mutex_);
  key_revision_ = latest_key_revision_ = outcome.revision;
  verification_time_ = start_time;
  return {};
}

void DirectoryWriter::suspend_requests() {
  const std::lock_guard guard(incarnation_mutex_);
  key_revision_ = kAbsent;
}

Error DirectoryWriter::make_unregistered_error(ErrorCode code) const {
  return make_error(code, "the server is not registered in the directory: server={}", server_);
}

Result<DirectoryOutcome> DirectoryWriter::commit(DirectoryTransaction transaction) {
  const Revision key_revision = key_revision_;
  if (key_revision == kAbsent) {
    return make_unregistered_error(ErrorCode::kUnavailable);
  }
  transaction.conditions.push_back({make_incarnation_key(server_), key_revision});
  TDB_ASSIGN(DirectoryOutcome outcome,
             record_answer(directory_.commit(transaction, make_deadline())));
  if (outcome.applied) {
    return outcome;
  }
  if (outcome.current_entries.back().revision != key_revision) {
    std::ignore = check_replacement(outcome.current_entries.back());
    if (const std::lock_guard guard(incarnation_mutex_); key_revision_ == key_revision) {
      key_revision_ = kAbsent;
    }
    return make_unregistered_error(ErrorCode::kOutcomeUnknown);
  }
  outcome.current_entries.pop_back();
  return outcome;
}

Result<DirectoryEntry> DirectoryWriter::read_entry(const std::string& key) {
  DirectoryEntry entry{.key = key};
  TDB_TRY(reads_.execute(entry));
  return entry;
}

Result<std::optional<AccountRecord>> DirectoryWriter::find_renamed_account(AccountId id) {
  return Registry(directory_).find_renamed_account(id, make_deadline());
}

Result<bool> DirectoryWriter::read_tombstone(AccountId id) {
  TDB_ASSIGN(const DirectoryEntry entry, read_entry(make_tombstone_key(id)));
  if (entry.revision != kAbsent && observer_ != nullptr) {
    observer_->observe_drop(id, get_generation(entry.revision));
  }
  return entry.revision != kAbsent;
}

Result<std::optional<AccountRecord>> DirectoryWriter::read_account(const std::string& name,
                                                                   AccountId id) {
  const Revision key_revision = key_revision_;
  TDB_ASSIGN(const DirectoryEntry entry, read_entry(make_account_key(name)));
  TDB_ASSIGN(std::optional<AccountRecord> record, decode_optional_account(entry));
  return accept_record(std::move(record), id, key_revision);
}

Result<std::optional<AccountRecord>> DirectoryWriter::accept_record(
    std::optional<AccountRecord> record, AccountId id, Revision key_revision) {
  if (!record || record->id != id) {
    TDB_ASSIGN(record, find_renamed_account(id));
    // Unlike that lookup, this read shows that the record is not meant for a successor process.
    if (record) {
      TDB_TRY(read_entry(make_name_key(id)));
    }
  }
  if (!record || record->id != id || record->is_undecided) {
    TDB_ASSIGN(const bool is_dropped, read_tombstone(id));
    if (is_dropped) {
      return std::nullopt;
    }
    return make_error(ErrorCode::kUnavailable,
                      "the account awaits `tenantdb directory rebuild`: account_id={:016x}",
                      to_number(id));
  }
  // A rebuild relies on the server acting on no record that its survey has not reported.
  const std::lock_guard guard(incarnation_mutex_);
  if (key_revision == kAbsent || key_revision != key_revision_) {
    return make_unregistered_error(ErrorCode::kUnavailable);
  }
  if (observer_ != nullptr) {
    observer_->observe_record(*record);
  }
  return record;
}

Result<DirectoryWriter::AccountOutcome> DirectoryWriter::write_account(
    const AccountRecord& before, const AccountRecord* after, const WriteOptions& options) {
  if (after != nullptr && observer_ != nullptr) {
    TDB_TRY(observer_->prepare_write(before, *after));
  }
  const Revision key_revision = key_revision_;
  AccountWrite write{.before = before,
                     .after = after,
                     .key_writes = make_account_writes(&before, after),
                     .options = options};
  const bool is_urgent = choose_priority(before, after) == Priority::kUrgent;
  const auto due_time = options.is_deferrable && !is_urgent
                            ? std::optional(runtime_.now() + kMaxWriteDelay)
                            : std::nullopt;
  auto& writes = options.is_in_use && is_urgent ? urgent_writes_ : normal_writes_;
  const bool deposes_owner = after != nullptr && before.owner.server != server_ &&
                             is_recovered_between(before.epoch, after->epoch);
  // A transaction holds as many conditions as writes.
  const std::size_t size =
      std::max<std::size_t>(write.key_writes.size(), options.peer_condition ? 2 : 1);
  const Result<void> result = options.name_claim != nullptr
                                  ? write_in_transaction(write, *options.name_claim)
                              : deposes_owner ? write_recovery(write)
                                              : writes.execute(write, size, due_time);
  if (!write.outcome) {
    return result.error();
  }
  TDB_ASSIGN(AccountOutcome outcome, std::move(*write.outcome));
  auto record = accept_record(std::move(outcome.record), before.id, key_revision);
  if (!record.ok()) {
    return Error{ErrorCode::kOutcomeUnknown, record.error().message};
  }
  return AccountOutcome{outcome.applied, std::move(*record)};
}

Result<void> DirectoryWriter::read_entries(const std::vector<DirectoryEntry*>& entries) {
  std::vector<std::string> keys;
  for (const DirectoryEntry* entry : entries) {
    keys.push_back(entry->key);
  }
  TDB_ASSIGN(auto current_entries, read_keys(std::move(keys)));
  for (std::size_t index = 0; index < entries.size(); ++index) {
    *entries[index] = std::move(current_entries[index]);
  }
  return {};
}

Result<std::vector<DirectoryEntry>> DirectoryWriter::read_keys(std::vector<std::string> keys,
                                                               Priority priority) {
  const std::size_t key_count = keys.size();
  keys.emplace_back(kHeadReportVersionKey);
  keys.push_back(make_incarnation_key(server_));
  const TimePoint start_time = runtime_.now();
  TDB_ASSIGN(auto current_entries,
             record_answer(priority == Priority::kUrgent
                               ? directory_.get_urgent_entries(keys, make_deadline())
                               : directory_.get_entries(keys, make_deadline())));
  if (!check_replacement(current_entries.back()).ok()) {
    return make_unregistered_error(ErrorCode::kUnavailable);
  }
  if (const std::lock_guard guard(incarnation_mutex_);
      get_generation(current_entries.back().revision) == get_generation(key_revision_) &&
      current_entries.back().revision > key_revision_) {
    key_revision_ = kAbsent;
  }
  if (const std::lock_guard guard(incarnation_mutex_);
      key_revision_ != kAbsent && current_entries.back().revision == key_revision_) {
    verification_time_ = std::max(verification_time_.load(), start_time);
  }
  head_report_revision_ = current_entries[key_count].revision;
  current_entries.resize(key_count);
  return current_entries;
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

// An owner without replicas never reads its record, and may only be cut off. A new revision of its
// incarnation key makes it register again, and read all its records.
Result<void> DirectoryWriter::write_recovery(AccountWrite& write) {
  TDB_ASSIGN(const DirectoryEntry entry,
             read_entry(make_incarnation_key(write.before.owner.server)));
  DirectoryTransaction transaction;
  if (entry.revision != kAbsent) {
    transaction = {.conditions = {{entry.key, entry.revision}},
                   .writes = {{entry.key, entry.value}}};
  }
  return write_in_transaction(write, std::move(transaction));
}

Result<void> DirectoryWriter::write_in_transaction(AccountWrite& write,
                                                   DirectoryTransaction transaction) {
  TDB_TRY(attempt_writes(Priority::kUrgent, {&write}, std::move(transaction)));
  if (!write.outcome) {
    return make_error(ErrorCode::kAborted, "concurrent change in the directory: account={}",
                      write.before.name);
  }
  return {};
}

Result<void> DirectoryWriter::attempt_writes(Priority priority,
                                             const std::vector<AccountWrite*>& writes,
                                             DirectoryTransaction transaction) {
  transaction.priority = priority;
  const std::size_t first_index = transaction.conditions.size();
  for (const AccountWrite* write : writes) {
    transaction.conditions.push_back(
        {make_account_key(write->before.name), write->before.revision});
    std::ranges::copy(write->key_writes, std::back_inserter(transaction.writes));
    // The oldest condition is the first to fail.
    if (const std::optional<TermCondition>& condition = write->options.term_condition) {
      transaction.term_condition =
          std::min(*condition, transaction.term_condition.value_or(*condition));
    }
  }
  std::map<std::pair<std::string, std::string>, std::size_t> peer_indexes;  // By key and value.
  for (const AccountWrite* write : writes) {
    if (const auto& peer = write->options.peer_condition;
        peer &&
        peer_indexes.try_emplace({peer->key, peer->value}, transaction.conditions.size()).second) {
      transaction.conditions.push_back(*peer);
    }
  }
  TDB_ASSIGN(const DirectoryOutcome outcome, commit(std::move(transaction)));
  for (std::size_t index = 0; index < writes.size(); ++index) {
    AccountWrite& write = *writes[index];
    const auto& peer = write.options.peer_condition;
    if (outcome.applied) {
      AccountOutcome result{.applied = true};
      if (write.after != nullptr) {
        result.record = *write.after;
        result.record->revision = outcome.revision;
      }
      write.outcome = std::move(result);
    } else if (outcome.current_entries[first_index + index].revision != write.before.revision) {
      TDB_PROBE("cluster.record_conflict");
      if (auto record = decode_optional_account(outcome.current_entries[first_index + index]);
          record.ok()) {
        write.outcome = AccountOutcome{.record = std::move(*record)};
      } else {
        write.outcome = record.error();
      }
    } else if (peer && outcome.current_entries[peer_indexes.at({peer->key, peer->value})].value !=
                           peer->value) {
      TDB_PROBE("cluster.peer_condition_failed");
      write.outcome =
          make_error(ErrorCode::kOutcomeUnknown,
                     "the peer's process has been replaced or removed: key={}", peer->key);
    }
  }
  return {};
}

}  // namespace tenantdb::cluster
