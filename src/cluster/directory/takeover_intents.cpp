#include "cluster/directory/takeover_intents.h"

#include "base/log.h"
#include "cluster/directory/directory.pb.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// Lets the takeovers of accounts in use go first.
constexpr Duration kStartDelay = 100ms;
// A collection visits every account of the server.
constexpr Duration kCollectionInterval = 1s;
constexpr Duration kSaveTimeout = 250ms;

}  // namespace

TakeoverIntents::TakeoverIntents(Runtime& runtime, FileSystem& file_system,
                                 const Directory& directory, const DirectoryWriter& writer,
                                 TaskGroup& tasks, const std::string& data_directory,
                                 std::function<void(const Scope&)> collect_intents)
    : runtime_(runtime),
      file_system_(file_system),
      directory_(directory),
      writer_(writer),
      tasks_(tasks),
      path_(data_directory + "/takeover_intents"),
      collect_intents_(std::move(collect_intents)) {}

void TakeoverIntents::inherit_intents(const Registration::PreviousProcess& previous,
                                      const std::vector<CopyInventory::Assignment>& assignments) {
  const Result<std::string> bytes =
      runtime_.run_blocking([&] { return read_file(file_system_, path_); });
  // After a restart of etcd, an old copy of its files may show a revision that had been replaced.
  const std::uint64_t term = directory_.get_term();
  wire::TakeoverIntents file;
  if (!bytes.ok() || !file.ParseFromString(*bytes) || file.format_version() != kFormatVersion ||
      Incarnation{file.incarnation()} != previous.incarnation || previous.directory_term != term) {
    return;
  }
  std::map<AccountId, Intent> inherited_intents;
  std::map<AccountId, const wire::TakeoverIntent*> intents;
  for (const wire::TakeoverIntent& intent : file.intents()) {
    intents[AccountId{intent.account_id()}] = &intent;
  }
  for (const CopyInventory::Assignment& assignment : assignments) {
    const auto entry = intents.find(assignment.record.id);
    if (entry == intents.end()) {
      continue;
    }
    const wire::TakeoverIntent& intent = *entry->second;
    for (const auto& copy : assignment.copies) {
      if (Revision{intent.revision()} == assignment.record.revision && intent.term() == term &&
          CopyId{intent.copy_id()} == copy->get_key().copy &&
          Sequence{intent.durable()} <= copy->get_progress().durable) {
        inherited_intents[assignment.record.id] = make_intent(assignment.record, *copy);
      }
    }
  }
  // Before this process is ready, since its successor accepts no file of an earlier one.
  if (!inherited_intents.empty()) {
    save_intents(inherited_intents);
  }
  const std::lock_guard guard(mutex_);
  intents_.merge(inherited_intents);
}

TakeoverIntents::Intent TakeoverIntents::make_intent(const AccountRecord& record,
                                                     const txn::Account& copy) const {
  return {.revision = record.revision,
          .copy_id = copy.get_key().copy,
          .durable = copy.get_progress().durable,
          .term = directory_.get_term()};
}

void TakeoverIntents::add_intent(const AccountRecord& record, const txn::Account& copy) {
  const Intent intent = make_intent(record, copy);
  const std::lock_guard guard(mutex_);
  intents_[record.id] = intent;
  has_unsaved_intents_ = true;
  record_change();
}

void TakeoverIntents::request_collection(const Scope& scope) {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(mutex_);
  TimePoint& time = collection_times_.try_emplace(scope, TimePoint::min()).first->second;
  if (now >= time + kCollectionInterval) {
    time = now;
    pending_scopes_.push_back(scope);
    record_change();
  }
}

void TakeoverIntents::record_change() {
  if (change_count_++ == saved_count_) {
    tasks_.spawn(
        "takeover intents", [this] { run_writes(); }, Placement::kRoleLoop);
  }
}

bool TakeoverIntents::has_intent(const AccountRecord& record) const {
  const std::lock_guard guard(mutex_);
  const auto entry = intents_.find(record.id);
  return entry != intents_.end() && entry->second.revision == record.revision;
}

void TakeoverIntents::wait_until_saved() {
  std::unique_lock lock(mutex_);
  const std::uint64_t change_count = change_count_;
  saved_.wait_until(lock, runtime_.now() + kSaveTimeout,
                    [&]() TDB_REQUIRES(mutex_) { return saved_count_ >= change_count; });
}

void TakeoverIntents::run_writes() {
  runtime_.sleep_for(kStartDelay);
  std::unique_lock lock(mutex_);
  while (saved_count_ != change_count_) {
    while (!pending_scopes_.empty()) {
      const Scope scope = std::move(pending_scopes_.back());
      pending_scopes_.pop_back();
      lock.unlock();
      collect_intents_(scope);
      lock.lock();
    }
    const std::uint64_t change_count = change_count_;
    if (std::exchange(has_unsaved_intents_, false)) {
      const std::map<AccountId, Intent> intents = intents_;
      lock.unlock();
      save_intents(intents);
      lock.lock();
    }
    saved_count_ = change_count;
    saved_.notify_all();
  }
}

void TakeoverIntents::save_intents(const std::map<AccountId, Intent>& intents) {
  if (const Result<void> result = runtime_.run_blocking([&] { return write_file(intents); });
      !result.ok()) {
    log_warning("could not save the takeover intents: {}", result.error().message);
  }
}

Result<void> TakeoverIntents::write_file(const std::map<AccountId, Intent>& intents) {
  wire::TakeoverIntents file;
  file.set_format_version(kFormatVersion);
  file.set_incarnation(to_number(writer_.get_incarnation()));
  for (const auto& [account_id, intent] : intents) {
    wire::TakeoverIntent& message = *file.add_intents();
    message.set_account_id(to_number(account_id));
    message.set_revision(to_number(intent.revision));
    message.set_copy_id(to_number(intent.copy_id));
    message.set_durable(to_number(intent.durable));
    message.set_term(intent.term);
  }
  return replace_file(file_system_, path_, file.SerializeAsString());
}

}  // namespace tenantdb::cluster
