#include "cluster/directory/local_records.h"

#include <algorithm>
#include <set>

#include "base/task_group.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/directory.pb.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
// Labels that are written at the same time share one WAL sync.
constexpr std::size_t kMaxParallelWrites = 64;

}  // namespace

LocalRecords::LocalRecords(Runtime& runtime, FileSystem& file_system, txn::Store& store,
                           const std::string& data_directory)
    : runtime_(runtime),
      file_system_(file_system),
      store_(store),
      dropped_path_(data_directory + "/dropped_accounts") {}

Result<void> LocalRecords::read_labels() {
  for (const auto& copy : store_.list_copies()) {
    TDB_ASSIGN(const CopyLabel label, decode_label(copy->get_metadata()));
    if (label.record) {
      raise_newest_record(*label.record);
    }
  }
  return {};
}

Result<void> LocalRecords::load_records() {
  TDB_TRY(read_labels());
  const Result<std::string> bytes =
      runtime_.run_blocking([&] { return read_file(file_system_, dropped_path_); });
  if (bytes.has_error(ErrorCode::kNotFound)) {
    return {};
  }
  TDB_TRY(bytes);
  wire::DroppedAccounts message;
  if (!message.ParseFromString(*bytes) || message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorruption,
                      "unreadable file: path={} format_version={} expected={}", dropped_path_,
                      message.format_version(), kFormatVersion);
  }
  const std::lock_guard file_guard(dropped_file_mutex_);
  const std::lock_guard guard(mutex_);
  for (const wire::DroppedAccount& account : message.accounts()) {
    dropped_accounts_[AccountId{account.id()}] = Generation{account.generation()};
  }
  return {};
}

void LocalRecords::observe_record(const AccountRecord& record) {
  raise_newest_record(record);
  const std::lock_guard guard(mutex_);
  std::shared_ptr<Entry>& entry = entries_[record.id];
  if (!entry) {
    entry = std::make_shared<Entry>();
  }
  if (is_newer(record, entry->record)) {
    if (record.revision != entry->record.revision) {
      entry->saved_copies.clear();
    }
    entry->record = record;
  }
  observed_ids_.insert(record.id);
}

void LocalRecords::raise_newest_record(const AccountRecord& record) {
  const std::lock_guard guard(mutex_);
  if (record.revision > newest_record_.revision) {
    newest_record_ = record;
  }
}

Result<void> LocalRecords::prepare_write(const AccountRecord& before, const AccountRecord& after) {
  const auto new_standby = std::ranges::find_if(after.standbys, [&](const CopyLocation& standby) {
    return !is_standby(before, standby) && standby != before.owner;
  });
  const bool adds_standby = new_standby != after.standbys.end();
  // A former member's label may be the only one that names this copy as a member. The destination
  // of a cancelled move is no former member.
  const std::vector<std::string> servers = get_copy_servers(after);
  const bool retires_copy =
      std::ranges::any_of(get_copy_servers(before), [&](const std::string& server) {
        const bool is_cancelled =
            before.move && before.move->destination == server && !allows_handover(before);
        return !is_cancelled && std::ranges::count(servers, server) == 0;
      });
  const std::shared_ptr<txn::Account> copy = store_.find_copy({after.id, after.owner.copy_id});
  if (!adds_standby && !retires_copy) {
    // After a restart, the owner would wait for a removed standby that its label lists as pending.
    if (copy && after.standbys.size() < before.standbys.size() &&
        !get_label(*copy).pending_standbys.empty()) {
      observe_record(before);
      std::ignore = save_label(*copy);
    }
    return {};
  }
  if (!copy) {
    return make_error(ErrorCode::kNotFound, "the owner's copy is missing: account={}", after.name);
  }
  observe_record(before);
  return write_label(*copy, &before, adds_standby ? &*new_standby : nullptr);
}

void LocalRecords::observe_drop(AccountId id, Generation generation) {
  {
    const std::lock_guard guard(mutex_);
    const auto [entry, is_new] = dropped_accounts_.emplace(id, generation);
    drop_count_ += is_new || std::exchange(entry->second, generation) != generation ? 1 : 0;
  }
  // A drop must succeed on a full disk. save_records() repeats the write.
  std::ignore = save_dropped_accounts();
}

Result<void> LocalRecords::save_records() {
  std::unique_lock lock(mutex_);
  const std::set<AccountId> ids = std::exchange(observed_ids_, {});
  lock.unlock();
  std::set<AccountId> unused_ids = ids;
  std::vector<std::shared_ptr<txn::Account>> outdated_copies;
  for (const auto& copy : ids.empty() ? decltype(outdated_copies)() : list_full_copies(store_)) {
    if (const txn::CopyKey key = copy->get_key(); ids.contains(key.account)) {
      unused_ids.erase(key.account);
      const std::lock_guard guard(mutex_);
      if (std::ranges::count(entries_.at(key.account)->saved_copies, key.copy) == 0) {
        outdated_copies.push_back(copy);
      }
    }
    yield_if_due();
  }
  lock.lock();
  for (const AccountId id : unused_ids) {
    if (!observed_ids_.contains(id)) {
      entries_.erase(id);
    }
  }
  lock.unlock();
  run_in_parallel(
      runtime_, outdated_copies.size(), kMaxParallelWrites,
      [&](std::size_t index) {
        // A copy that is being deleted fails only until it is gone.
        if (!save_label(*outdated_copies[index]).ok()) {
          const std::lock_guard guard(mutex_);
          observed_ids_.insert(outdated_copies[index]->get_key().account);
        }
      },
      Placement::kBulkLoop);
  return save_dropped_accounts();
}

Result<void> LocalRecords::write_label(txn::Account& copy, const AccountRecord* before,
                                       const CopyLocation* standby) {
  std::unique_lock lock(mutex_);
  const auto position = entries_.find(copy.get_key().account);
  if (position == entries_.end()) {
    return make_error(ErrorCode::kNotFound, "no record is known: account_id={:016x}",
                      to_number(copy.get_key().account));
  }
  const std::shared_ptr<Entry> entry = position->second;
  const AccountRecord record = entry->record;
  lock.unlock();

  const std::lock_guard label_guard(entry->label_mutex);
  CopyLabel label = get_label(copy);
  label.update_record(record);
  if (standby != nullptr && before->revision == label.record->revision &&
      std::ranges::count(label.pending_standbys, *standby) == 0) {
    label.pending_standbys.push_back(*standby);
  }
  TDB_TRY(copy.set_metadata(encode_label(label)));
  lock.lock();
  if (label.record->revision >= entry->record.revision &&
      std::ranges::count(entry->saved_copies, copy.get_key().copy) == 0) {
    entry->saved_copies.push_back(copy.get_key().copy);
  }
  return {};
}

Result<void> LocalRecords::save_dropped_accounts() {
  const std::lock_guard file_guard(dropped_file_mutex_);
  std::unique_lock lock(mutex_);
  const std::size_t drop_count = drop_count_;
  if (drop_count == saved_drop_count_) {
    return {};
  }
  wire::DroppedAccounts message;
  message.set_format_version(kFormatVersion);
  for (const auto& [id, generation] : dropped_accounts_) {
    wire::DroppedAccount& account = *message.add_accounts();
    account.set_id(to_number(id));
    account.set_generation(to_number(generation));
  }
  lock.unlock();
  TDB_TRY(runtime_.run_blocking(
      [&] { return replace_file(file_system_, dropped_path_, message.SerializeAsString()); }));
  saved_drop_count_ = drop_count;
  return {};
}

std::optional<AccountRecord> LocalRecords::find_record(AccountId id) const {
  const std::lock_guard guard(mutex_);
  const auto entry = entries_.find(id);
  return entry == entries_.end() ? std::nullopt : std::optional(entry->second->record);
}

AccountRecord LocalRecords::get_newest_record() const {
  const std::lock_guard guard(mutex_);
  return newest_record_;
}

DroppedAccounts LocalRecords::get_dropped_accounts() const {
  const std::lock_guard guard(mutex_);
  return dropped_accounts_;
}

}  // namespace tenantdb::cluster
