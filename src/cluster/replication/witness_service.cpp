#include "cluster/replication/witness_service.h"

#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

// Logs that are created or deleted at the same time share one WAL sync.
constexpr std::size_t kMaxWorkerCount = 128;
constexpr Duration kReceiveTimeout = 10s;

}  // namespace

WitnessService::WitnessService(ReplicationContext& context, LocalRecords& local_records)
    : context_(context),
      local_records_(local_records),
      attach_tasks_(context.tasks, "witness attach", Placement::kRoleLoop, kMaxWorkerCount) {
  context.rpc.register_stream_handler(kWitnessMethod,
                                      std::bind_front(&WitnessService::serve_request, this));
}

void WitnessService::start() {
  const std::vector<std::shared_ptr<txn::Account>> copies = context_.store.list_copies();
  const std::lock_guard guard(mutex_);
  min_trusted_revision_ = get_start_revision(context_.directory.get_incarnation());
  for (const auto& copy : copies) {
    if (is_witness_log(*copy)) {
      witnesses_[copy->get_key()] = std::make_shared<StoredWitness>(
          context_, get_label(*copy).record.value(), copy, min_trusted_revision_);
    }
  }
  is_started_ = true;
}

std::shared_ptr<StoredWitness> WitnessService::open_witness(const AccountRecord& record) {
  local_records_.raise_newest_record(record);
  std::shared_ptr<StoredWitness>& witness =
      witnesses_[{record.id, record.witness->location.copy_id}];
  if (!witness) {
    witness = std::make_shared<StoredWitness>(context_, record, nullptr, min_trusted_revision_);
  }
  return witness;
}

WitnessService::WitnessList WitnessService::list_witnesses() const {
  const std::lock_guard guard(mutex_);
  return {witnesses_.begin(), witnesses_.end()};
}

void WitnessService::handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                                   AccountRecord record, wire::Attach attach) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<StoredWitness> witness = open_witness(record);
  lock.unlock();
  auto feed = std::make_shared<IncomingFeed>(context_, link, feed_id, record.name, witness);
  feed->set_witness_budget(budget_);
  if (!link->get_link().add_endpoint(feed).ok()) {
    return;
  }
  attach_tasks_.submit(
      [this, witness, feed, record = std::move(record), attach = std::move(attach)] {
        Result<void> result = has_spare_disk_space() ? Result<void>() : check_log_size(record.id);
        if (result.ok()) {
          result = witness->attach_feed(feed, record, attach);
        }
        if (!result.ok()) {
          feed->reject(result.error());
        }
      });
}

Result<void> WitnessService::serve_request(net::RpcStream& stream) {
  wire::WitnessRequest request;
  TDB_TRY(receive_message(stream, request, context_.runtime.now() + kReceiveTimeout));
  TDB_ASSIGN(const AccountRecord record, from_wire(request.record()));
  wire::WitnessReply reply;
  reply.set_account_log_bytes(count_log_bytes(record.id));
  reply.set_exceeds_disk_share(reply.account_log_bytes() > get_max_log_bytes());
  std::unique_lock lock(mutex_);
  if (is_started_ && request.former_copy_id() != 0) {
    const auto entry = witnesses_.find({record.id, CopyId{request.former_copy_id()}});
    if (entry == witnesses_.end()) {
      lock.unlock();
      return serve_full_copy(request, record, stream);
    }
    const std::shared_ptr<StoredWitness> witness = entry->second;
    lock.unlock();
    return witness->serve_request(request, record, std::move(reply), stream);
  }
  if (!is_started_ || !record.witness ||
      record.witness->location.server != context_.identity.name) {
    return make_error(ErrorCode::kUnavailable, "not the witness: account={} server={}", record.name,
                      context_.identity.name);
  }
  const std::shared_ptr<StoredWitness> witness = open_witness(record);
  lock.unlock();
  return witness->serve_request(request, record, std::move(reply), stream);
}

// For an owner whose witness has replaced that copy; see Witness::replaced_member.
Result<void> WitnessService::serve_full_copy(const wire::WitnessRequest& request,
                                             const AccountRecord& record, net::RpcStream& stream) {
  const auto copy = context_.store.find_copy({record.id, CopyId{request.former_copy_id()}});
  if (!copy || copy->is_awaiting_snapshot() || copy->get_quarantine_reason()) {
    return make_error(ErrorCode::kNotFound, "the former member has no log: account={} server={}",
                      record.name, context_.identity.name);
  }
  wire::WitnessReply reply;
  *reply.mutable_head() = to_wire(copy->get_progress().sequenced);
  return serve_log(context_, *copy, record.min_owner_sequence, request, std::move(reply), stream);
}

bool WitnessService::has_spare_disk_space() const {
  return context_.store.get_disk_statistics().disk_spare_bytes > 0;
}

std::uint64_t WitnessService::count_log_bytes(AccountId account) const {
  std::vector<txn::CopyKey> keys;
  std::unique_lock lock(mutex_);
  for (auto entry = witnesses_.lower_bound({account, CopyId{}});
       entry != witnesses_.end() && entry->first.account == account; ++entry) {
    keys.push_back(entry->first);
  }
  lock.unlock();
  std::uint64_t byte_count = 0;
  for (const txn::CopyKey key : keys) {
    byte_count += count_log_bytes(key);
  }
  return byte_count;
}

std::uint64_t WitnessService::count_log_bytes(txn::CopyKey key) const {
  const std::shared_ptr<txn::Account> copy = context_.store.find_copy(key);
  return copy ? copy->get_statistics().unapplied_bytes : 0;
}

void WitnessService::update_budget() {
  std::vector<std::uint64_t> log_sizes;
  for (const auto& [key, witness] : list_witnesses()) {
    yield_if_due();
    log_sizes.push_back(count_log_bytes(key));
  }
  budget_->update_shares(log_sizes, context_.store.get_disk_statistics().disk_usable_bytes);
}

std::uint64_t WitnessService::get_max_log_bytes() const {
  return std::min(context_.options.max_witness_bytes, budget_->do_logs_exceed_usable_space()
                                                          ? budget_->get_share_bytes()
                                                          : WitnessBudget::kUnlimited);
}

Result<void> WitnessService::check_log_size(AccountId account) const {
  const std::uint64_t byte_count = count_log_bytes(account);
  if (byte_count <= get_max_log_bytes()) {
    return {};
  }
  TDB_PROBE("cluster.witness_log_refused_for_space");
  return make_error(ErrorCode::kNoSpace,
                    "the witness's disk is nearly full, and the account's logs exceed "
                    "replication.max_witness_bytes or their share: server={} log_bytes={}",
                    context_.identity.name, byte_count);
}

void WitnessService::reject_oversized_logs() {
  for (const auto& [key, witness] : list_witnesses()) {
    if (const Result<void> result = check_log_size(key.account); !result.ok()) {
      witness->reject_feed(result.error());
    }
  }
}

void WitnessService::review_witnesses(
    absl::FunctionRef<void(const std::shared_ptr<StoredWitness>&)> handle_detached) {
  update_budget();
  if (!has_spare_disk_space()) {
    reject_oversized_logs();
  }
  // Under pressure, each call checks whether the former witnesses' logs have been released.
  const TimePoint now =
      context_.runtime.now() +
      (budget_->is_any_share_exceeded() ? context_.options.placement_interval : Duration::zero());
  WitnessList due_witnesses = list_witnesses();
  std::erase_if(due_witnesses,
                [&](const auto& entry) { return !entry.second->is_review_due(now); });
  run_in_parallel(context_.runtime, due_witnesses.size(), kMaxWorkerCount, [&](std::size_t index) {
    const auto& [key, witness] = due_witnesses[index];
    const std::optional<Revision> revision = witness->review_record();
    if (!revision) {
      handle_detached(witness);
    } else if (witness->delete_log().ok()) {
      TDB_PROBE("cluster.witness_log_deleted");
      const std::lock_guard guard(mutex_);
      min_trusted_revision_ = std::max(min_trusted_revision_, *revision);
      witnesses_.erase(key);
    }
  });
}

std::optional<AccountRecord> WitnessService::find_current_record(txn::CopyKey key) const {
  std::unique_lock lock(mutex_);
  const auto entry = witnesses_.find(key);
  const std::shared_ptr<StoredWitness> witness =
      entry == witnesses_.end() ? nullptr : entry->second;
  lock.unlock();
  return witness ? witness->find_current_record() : std::nullopt;
}

std::vector<std::string> WitnessService::list_diverged_accounts() const {
  std::vector<std::string> names;
  for (const auto& [key, witness] : list_witnesses()) {
    if (std::optional<std::string> name = witness->find_diverged_account()) {
      names.push_back(std::move(*name));
    }
  }
  return names;
}

Result<void> WitnessService::discard_diverged_logs(const std::string& name) {
  WitnessList witnesses = list_witnesses();
  std::erase_if(witnesses,
                [&](const auto& entry) { return entry.second->find_diverged_account() != name; });
  for (const auto& [key, witness] : witnesses) {
    TDB_TRY(witness->discard_log());
  }
  return {};
}

std::size_t WitnessService::count_needed_logs() const {
  return std::ranges::count_if(
      list_witnesses(), [](const auto& entry) { return !entry.second->find_diverged_account(); });
}

std::size_t WitnessService::get_witness_count() const {
  const std::lock_guard guard(mutex_);
  return witnesses_.size();
}

}  // namespace tenantdb::cluster
