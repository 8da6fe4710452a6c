#include "cluster/replication/stored_witness.h"

#include "base/log.h"
#include "base/probe.h"
#include "cluster/directory/copy_label.h"
#include "cluster/log_epoch.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

constexpr std::size_t kChunkBytes = std::size_t{1} << 20;
constexpr Duration kTransferTimeout = 30s;

Result<void> send_records(Runtime& runtime, txn::Account& copy, net::RpcStream& stream) {
  wire::WitnessRead read;
  TDB_TRY(receive_message(stream, read, runtime.now() + kTransferTimeout));
  TDB_ASSIGN(const auto records,
             copy.open_stream(Sequence{read.after()}, txn::StreamEnd::kSequenced));
  for (std::size_t byte_count = 1; byte_count > 0;) {
    std::string chunk;
    TDB_ASSIGN(byte_count, records->read_records(chunk, kChunkBytes));
    TDB_TRY(stream.send(std::move(chunk), runtime.now() + kTransferTimeout));
  }
  return {};
}

}  // namespace

Result<void> serve_log(ReplicationContext& context, txn::Account& copy, Sequence start_sequence,
                       const wire::WitnessRequest& request, wire::WitnessReply reply,
                       net::RpcStream& stream) {
  reply.set_incarnation(to_number(context.directory.get_incarnation()));
  TDB_ASSIGN(const changelog::Head start, copy.find_head(start_sequence));
  *reply.mutable_start() = to_wire(start);
  const auto has_commit = [&](const wire::Head& head) -> Result<bool> {
    return head.sequence() < to_number(start.sequence) ? false
                                                       : contains_head(copy, from_wire(head));
  };
  TDB_ASSIGN(const bool has_head, has_commit(request.head()));
  TDB_ASSIGN(const bool has_committed, has_commit(request.committed()));
  reply.set_contains_head(has_head);
  reply.set_contains_committed(has_committed);
  if (const Sequence head{reply.head().sequence()}; !has_head && head > start.sequence) {
    TDB_ASSIGN(const Epoch tail_epoch, read_epoch(copy, head));
    reply.set_tail_epoch(to_number(tail_epoch));
  }
  TDB_TRY(send_message(stream, reply));
  return send_records(context.runtime, copy, stream);
}

StoredWitness::StoredWitness(ReplicationContext& context, AccountRecord record,
                             std::shared_ptr<txn::Account> copy, Revision min_trusted_revision)
    : context_(context),
      key_{record.id, record.witness->location.copy_id},
      witness_(*record.witness),
      first_epoch_(record.epoch),
      min_trusted_revision_(min_trusted_revision),
      review_time_(context.runtime.now() + context.options.placement_interval),
      record_(std::move(record)),
      copy_(std::move(copy)) {}

AccountRecord StoredWitness::get_record() const {
  const std::lock_guard guard(record_lock_);
  return record_;
}

void StoredWitness::observe_record(AccountRecord record) {
  const std::lock_guard guard(record_lock_);
  if (is_newer(record, record_)) {
    std::swap(record_, record);
  }
}

void StoredWitness::handle_feed_end() {
  review_time_ = feed_end_time_ = context_.runtime.now();
}

Result<void> StoredWitness::read_record() {
  TDB_ASSIGN(auto record, context_.directory.read_account(get_record().name, key_.account));
  has_read_record_ = true;
  is_dropped_ = !record;
  is_retired_ |= !record;
  if (record) {
    observe_record(std::move(*record));
  }
  return {};
}

bool StoredWitness::check_current() {
  const std::optional<Sequence> sequence = feed_ ? feed_->get_current_sequence() : std::nullopt;
  if (!copy_) {
    return false;
  }
  is_current_ |= sequence && copy_->get_progress().durable >= *sequence;
  return is_current_ && !copy_->get_quarantine_reason();
}

void StoredWitness::close_feed(const Error& reason) {
  if (feed_) {
    if (!feed_->is_closed()) {
      feed_->reject(reason);
      feed_->close();
    }
    check_current();
    handle_feed_end();
  }
}

void StoredWitness::reject_feed(const Error& reason) {
  const std::lock_guard guard(mutex_);
  if (feed_ && !feed_->is_closed()) {
    close_feed(reason);
  }
}

Result<void> StoredWitness::attach_feed(const std::shared_ptr<IncomingFeed>& feed,
                                        const AccountRecord& record, const wire::Attach& attach) {
  const std::lock_guard guard(mutex_);
  observe_record(record);
  // An earlier process of this server may have been fenced, or this one have deleted the log.
  if (record.revision < min_trusted_revision_ && !has_read_record_) {
    TDB_TRY(read_record());
  }
  const AccountRecord newest = get_record();
  if (feed->is_closed() || is_retired_ || !is_witness(newest, witness_.location) ||
      newest.owner != record.owner || record.epoch < min_epoch_) {
    TDB_PROBE("cluster.witness_refused_feed");
    return make_error(ErrorCode::kStaleEpoch, "stale record: account={} epoch={} current_epoch={}",
                      record.name, to_number(record.epoch), to_number(newest.epoch));
  }
  close_feed();
  if (!copy_ && attach.has_witness_start()) {
    const CopyLabel label{.record = record,
                          .is_witness = true,
                          .min_owner_sequence = Sequence{attach.min_owner_sequence()}};
    TDB_ASSIGN(copy_, context_.store.create_copy(
                          key_, {.metadata = encode_label(label),
                                 .snapshot_head = from_wire(attach.witness_start())}));
  }
  TDB_ASSIGN(wire::AttachReply attach_reply, describe_log(copy_.get(), /*base=*/{}));
  feed_ = copy_ ? feed : nullptr;
  min_epoch_ = feed_epoch_ = record.epoch;
  feed->accept(copy_, std::move(attach_reply));
  return {};
}

Result<void> StoredWitness::serve_request(const wire::WitnessRequest& request,
                                          const AccountRecord& record, wire::WitnessReply reply,
                                          net::RpcStream& stream) {
  std::unique_lock lock(mutex_);
  observe_record(record);
  if (request.fences()) {
    min_epoch_ = std::max(min_epoch_, record.epoch);
    if (feed_epoch_ < min_epoch_) {
      TDB_PROBE("cluster.witness_fenced");
      close_feed();
    }
  }
  const std::shared_ptr<txn::Account> copy = copy_;
  if (!copy || is_retired_) {
    return make_error(ErrorCode::kNotFound, "the witness has no log: account={} server={}",
                      record.name, context_.identity.name);
  }
  reply.set_is_current(check_current());
  reply.set_is_attached(feed_ && !feed_->is_closed());
  *reply.mutable_head() = to_wire(copy->get_progress().sequenced);
  lock.unlock();
  reply.set_min_owner_sequence(to_number(get_label(*copy).min_owner_sequence));
  return serve_log(context_, *copy, witness_.start, request, std::move(reply), stream);
}

bool StoredWitness::is_review_due(TimePoint now) const {
  if (const TimePoint review_time = review_time_; review_time != kNoDeadline) {
    return now >= review_time;
  }
  const std::shared_ptr<txn::Account> copy = context_.store.find_copy(key_);
  return copy && copy->get_quarantine_reason();
}

std::optional<Revision> StoredWitness::review_record() {
  const std::lock_guard guard(mutex_);
  // The owner of an idle account would otherwise learn of the damage only at its next commit.
  if (const auto reason =
          feed_ && !feed_->is_closed() ? copy_->get_quarantine_reason() : std::nullopt) {
    close_feed(*reason);
  }
  // The end of a feed that is open now sets the time again.
  review_time_ = kNoDeadline;
  if (feed_ && !feed_->is_closed()) {
    return std::nullopt;
  }
  if (!is_retired_ && names_witness_log(get_record(), witness_.location)) {
    std::ignore = read_record();
  }
  const AccountRecord record = get_record();
  is_retired_ |= !names_witness_log(record, witness_.location);
  review_time_ = context_.runtime.now() + context_.options.placement_interval;
  return is_retired_ ? std::optional(get_successor(record.revision)) : std::nullopt;
}

std::optional<AccountRecord> StoredWitness::find_current_record() {
  const std::lock_guard guard(mutex_);
  return check_current() ? std::optional(get_record()) : std::nullopt;
}

std::optional<AccountRecord> StoredWitness::find_abandoned_record() {
  const std::lock_guard guard(mutex_);
  AccountRecord record = get_record();
  const bool is_abandoned =
      feed_ && feed_->is_closed() && !is_retired_ && check_current() &&
      context_.runtime.now() - context_.options.restore_delay >= feed_end_time_.load() &&
      is_witness(record, witness_.location) && record.standbys.empty() &&
      record.owner.server != context_.identity.name;
  return is_abandoned ? std::optional(std::move(record)) : std::nullopt;
}

// Every other write that releases a log follows a proof that a standby or a successor has it.
bool StoredWitness::compare_with_owner() {
  const AccountRecord record = get_record();
  if (is_dropped_ || !copy_ || copy_->get_quarantine_reason() ||
      copy_->get_progress().sequenced.sequence == witness_.start ||
      !is_recovered_between(first_epoch_, record.epoch)) {
    return true;
  }
  if (!owner_check_) {
    owner_check_.emplace(context_,
                         CopyCheck::Request{.account_id = record.id,
                                            .location = record.owner,
                                            .retired_copy = copy_,
                                            .may_have_diverged = true,
                                            .retirement_revision = record.revision},
                         [] {});
  }
  if (owner_check_->get_result() == nullptr) {
    review_time_ = context_.runtime.now();
    return false;
  }
  const Result<CopyCondition> condition = *owner_check_->get_result();
  owner_check_.reset();
  if (condition.ok() && *condition != CopyCondition::kLacksCommits) {
    return true;
  }
  if (condition.ok() && !has_diverged_.exchange(true)) {
    TDB_PROBE("cluster.witness_log_diverged");
    log_error("a former witness's log has commits that the owner lacks: account={}", record.name);
  }
  if (has_diverged_) {
    review_time_ = context_.runtime.now() + context_.options.max_poll_interval;
  }
  std::ignore = read_record();  // The account may have another owner, or have been purged.
  return false;
}

Result<void> StoredWitness::delete_log() {
  const std::lock_guard guard(mutex_);
  if (!compare_with_owner()) {
    return Error{ErrorCode::kFailedPrecondition, "the owner may lack commits of this log"};
  }
  return context_.store.delete_copy(key_);
}

std::optional<std::string> StoredWitness::find_diverged_account() const {
  return has_diverged_ ? std::optional(get_record().name) : std::nullopt;
}

Result<void> StoredWitness::discard_log() {
  const std::lock_guard guard(mutex_);
  owner_check_.reset();
  TDB_TRY(context_.store.delete_copy(key_));
  copy_.reset();
  has_diverged_ = false;
  review_time_ = context_.runtime.now();
  return {};
}

Result<std::shared_ptr<txn::Account>> StoredWitness::create_copy(
    const IncomingFeed& /*feed*/, std::optional<changelog::Head> /*snapshot_head*/) {
  return Error{ErrorCode::kInvalidArgument, "a witness takes no full copy"};
}

}  // namespace tenantdb::cluster
