#include "cluster/directory/membership.h"

#include "base/log.h"
#include "base/task_group.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kMaxParallelSurveys = 8;

}  // namespace

Membership::Membership(Runtime& runtime, FileSystem& file_system, CheckedDirectory& directory,
                       net::RpcNode& rpc, txn::Store& store, const ServerIdentity& identity,
                       const ClusterOptions& options, Host& host)
    : runtime_(runtime),
      registry_(directory),
      store_(store),
      server_(identity.name),
      copy_count_(options.copy_count),
      host_(host),
      local_records_(runtime, file_system, store, identity.data_directory),
      writer_(runtime, directory, identity.name, options.directory_timeout, &local_records_),
      head_reports_(runtime, file_system, directory, writer_, local_records_, store, identity),
      registration_(runtime, file_system, directory, writer_, rpc, store, head_reports_, identity),
      inventory_(runtime, directory, writer_, registration_, local_records_, store, identity.name,
                 host) {}

Result<void> Membership::load_local_records() {
  if (!has_local_records_) {
    TDB_TRY(local_records_.load_records());
    has_local_records_ = true;
  }
  return {};
}

Result<void> Membership::join_cluster() {
  const std::lock_guard guard(join_mutex_);
  TDB_TRY(load_local_records());
  if (registration_.has_expired()) {
    needs_assignment_ = true;
    TDB_TRY(registration_.register_server());
  }
  if (!needs_assignment_) {
    TDB_ASSIGN(needs_assignment_, inventory_.has_new_explanation());
  }
  if (needs_assignment_) {
    TDB_ASSIGN(auto assignments,
               inventory_.match_copies(std::bind_front(&Membership::is_in_use, this)));
    host_.assign_copies(std::move(assignments), registration_.get_record());
    needs_assignment_ = false;
    has_joined_ = true;
  }
  return {};
}

Result<void> Membership::verify_directory() {
  TDB_TRY(read_verified_entries({}));
  return {};
}

Result<std::vector<DirectoryEntry>> Membership::read_verified_entries(
    std::vector<std::string> keys) {
  if (!has_joined_) {
    return make_error(ErrorCode::kUnavailable, "the server is starting: server={}", server_);
  }
  const std::size_t key_count = keys.size();
  const AccountRecord record = local_records_.get_newest_record();
  const Revision registration_revision = registration_.get_revision();
  const bool is_record_verified = record.revision <= verified_revision_;
  keys.push_back(make_server_key(server_));
  if (!is_record_verified) {
    keys.push_back(make_account_key(record.name));
  }
  TDB_ASSIGN(std::vector<DirectoryEntry> entries, writer_.read_keys(std::move(keys)));
  if (entries[key_count].revision < registration_revision) {
    return registration_.request_rebuild("the registration is outdated");
  }
  if (!is_record_verified) {
    TDB_TRY(compare_record(record, entries.back()));
    verified_revision_ = std::min(record.revision, registration_revision);
  }
  entries.resize(key_count);
  return entries;
}

Result<void> Membership::verify_newest_record() {
  const AccountRecord record = local_records_.get_newest_record();
  if (record.revision <= verified_revision_) {
    return {};
  }
  const Revision registration_revision = registration_.get_revision();
  TDB_TRY(verify_record(record));
  verified_revision_ = std::min(record.revision, registration_revision);
  return {};
}

Result<void> Membership::verify_record(const AccountRecord& record) {
  TDB_ASSIGN(const DirectoryEntry entry, writer_.read_entry(make_account_key(record.name)));
  return compare_record(record, entry);
}

Result<void> Membership::compare_record(const AccountRecord& record, const DirectoryEntry& entry) {
  // A stale read, or one of another generation, proves nothing.
  if (entry.revision < record.revision && entry.read_revision >= record.revision &&
      get_generation(entry.read_revision) == get_generation(record.revision)) {
    TDB_ASSIGN(const auto renamed, writer_.find_renamed_account(record.id));
    TDB_ASSIGN(const bool is_dropped, writer_.read_tombstone(record.id));
    if (!is_dropped && (!renamed || renamed->revision < record.revision)) {
      return registration_.request_rebuild(
          fmt::format("a record is older than an earlier answer: account={}", record.name));
    }
  }
  return {};
}

// A directory that has lost its data since then lacks the incarnation key, and accepts no write.
Result<bool> Membership::is_directory_initialized(TimePoint deadline) {
  const Revision key_revision = writer_.get_key_revision();
  if (key_revision != kAbsent && key_revision == initialized_key_revision_) {
    return true;
  }
  TDB_ASSIGN(const bool is_initialized, registry_.is_initialized(deadline));
  initialized_key_revision_ = is_initialized ? key_revision : kAbsent;
  return is_initialized;
}

void Membership::run_maintenance() {
  const Result<void> result = join_cluster();
  if (result.ok()) {
    logged_join_error_.clear();
  } else if (result.has_error(ErrorCode::kFailedPrecondition) &&
             std::exchange(logged_join_error_, result.error().message) != result.error().message) {
    log_error("could not renew the registration: {}", result.error().message);
  }
  // The next call repeats these.
  std::ignore = local_records_.save_records();
  std::ignore = verify_newest_record();
}

std::set<AccountId> Membership::observe_confirmed_records() {
  std::set<AccountId> ids;
  for (const AccountRecord& record : host_.list_confirmed_records()) {
    local_records_.observe_record(record);
    ids.insert(record.id);
  }
  return ids;
}

Result<ServerSurvey> Membership::survey_disk() {
  const std::lock_guard guard(join_mutex_);
  TDB_TRY(load_local_records());
  TDB_ASSIGN(ServerRecord record, registration_.suspend_registration());
  TDB_ASSIGN(const Generation generation, registration_.reserve_generation());
  const std::set<AccountId> active_ids = observe_confirmed_records();
  const std::vector<std::shared_ptr<txn::Account>> copies = list_full_copies(store_);
  ServerSurvey survey{.server = std::move(record),
                      .generation = generation,
                      .copy_count = copy_count_,
                      .copies = std::vector<SurveyedCopy>(copies.size()),
                      .dropped_accounts = local_records_.get_dropped_accounts()};
  for (const auto& copy : store_.list_copies()) {
    if (is_witness_log(*copy)) {
      SurveyedCopy& log = survey.witness_logs.emplace_back(survey_copy(*copy, server_));
      if (const auto current = host_.find_current_witness_record(copy->get_key())) {
        log.is_active = true;
        log.label.update_record(*current);
      }
    }
  }
  run_in_parallel(
      runtime_, copies.size(), kMaxParallelSurveys,
      [&](std::size_t index) {
        SurveyedCopy& copy = survey.copies[index] = survey_copy(*copies[index], server_);
        copy.is_active = active_ids.contains(copy.account_id);
        if (const std::optional<AccountRecord> current =
                local_records_.find_record(copy.account_id)) {
          copy.label.update_record(*current);
        }
      },
      Placement::kBulkLoop);
  return survey;
}

void Membership::begin_creation(AccountId id) {
  const std::lock_guard guard(creations_mutex_);
  creations_.insert(id);
}

void Membership::end_creation(AccountId id) {
  const std::lock_guard guard(creations_mutex_);
  creations_.erase(id);
}

bool Membership::is_in_use(const std::string& name, AccountId id) const {
  // A new account gets its role before its creation ends.
  if (const std::lock_guard guard(creations_mutex_); creations_.contains(id)) {
    return true;
  }
  return host_.has_role(name, id);
}

Result<void> Membership::adopt_copy(const std::string& name) {
  {
    const std::lock_guard guard(join_mutex_);
    TDB_TRY(inventory_.adopt_copy(name));
  }
  log_warning("recovered by an operator: account={}", name);
  return join_cluster();
}

Result<void> Membership::discard_copies(const std::string& name) {
  TDB_TRY(join_cluster());
  const std::lock_guard guard(join_mutex_);
  const Result<void> result =
      inventory_.discard_copies(name, std::bind_front(&Membership::is_in_use, this));
  if (!result.has_error(ErrorCode::kNotFound)) {
    return result;
  }
  return std::ranges::count(host_.list_diverged_accounts(), name) != 0
             ? host_.delete_diverged_copies(name)
             : head_reports_.dismiss_reports(name);
}

std::vector<UnexplainedCopy> Membership::list_unexplained_copies() const {
  std::vector<UnexplainedCopy> copies = inventory_.list_unexplained_copies();
  for (std::string& name : host_.list_diverged_accounts()) {
    copies.push_back({std::move(name), "it has commits that the owner lacks"});
  }
  for (const auto& [name, report] : head_reports_.get_incomparable_reports()) {
    copies.push_back({name, describe_report(report) + "; that sequence is no longer retained"});
  }
  return copies;
}

}  // namespace tenantdb::cluster
