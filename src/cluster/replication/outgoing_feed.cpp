#include "cluster/replication/outgoing_feed.h"

#include "base/probe.h"
#include "cluster/ownership.h"
#include "cluster/peer_protocol.h"
#include "cluster/replication/log_inspection.h"

namespace tenantdb::cluster {
namespace {

// A feed's turn on its link.
constexpr std::size_t kMaxMessageBytes = std::size_t{256} << 10;
// About half a second of replay.
constexpr std::uint64_t kMaxBacklogCommits = 100'000;
constexpr std::uint64_t kMaxBacklogBytes = std::uint64_t{64} << 20;
// The replica's time for loading the account's cached rows, and the further wait for its reply.
constexpr Duration kWarmUpTimeout = 1s;
constexpr Duration kWarmUpReplyTimeout = 200ms;

}  // namespace

OutgoingFeed::OutgoingFeed(ReplicationContext& context, OutgoingLinks& links, Parameters parameters)
    : OutgoingEndpoint(links.allocate_feed_id()),
      context_(context),
      parameters_(std::move(parameters)),
      account_(*parameters_.account),
      link_(links.open_link(parameters_.replica.server)),
      streams_(context, parameters_.replica.server, link_->get_id(), get_id()) {
  status_.round_trip = link_->round_trip;
  status_.is_peer_draining = link_->is_peer_draining;
}

void OutgoingFeed::start() {
  share_ = std::make_shared<LinkWindow::Share>(link_->window, [reference = weak_from_this()] {
    if (const auto self = reference.lock()) {
      self->link_->request_fill(*self);
    }
  });
  parameters_.quorum->begin_feed(parameters_.replica.copy_id, get_id(), share_);
  account_.add_observer(*this);
  if (const Result<void> result = link_->add_endpoint(shared_from_this()); !result.ok()) {
    fail(result.error());
    return;
  }
  wire::FeedMessage message;
  wire::Attach& attach = *message.mutable_attach();
  *attach.mutable_record() = to_wire(parameters_.record);
  attach.set_copy_id(to_number(parameters_.replica.copy_id));
  *attach.mutable_base() = to_wire(parameters_.base);
  attach.set_durable(to_number(account_.get_progress().durable));
  attach.set_follows_handover(parameters_.follows_handover);
  attach.set_is_in_use(parameters_.is_in_use);
  if (feeds_witness()) {
    if (const auto start = account_.find_head(parameters_.record.witness->start); start.ok()) {
      *attach.mutable_witness_start() = to_wire(*start);
      attach.set_min_owner_sequence(
          std::max(attach.durable(), to_number(parameters_.quorum->get_acknowledged())));
    }
  }
  share_->record_attach();
  link_->send_message(get_id(), std::move(message));
  request_heartbeat();
  if (parameters_.follows_handover) {
    if (const Result<void> result = continue_handover(); !result.ok()) {
      fail(result.error());
    }
  }
}

// Waiting for the AttachReply would add a round trip to the first commit and the first read.
Result<void> OutgoingFeed::continue_handover() {
  const Sequence base = parameters_.base.sequence;
  TDB_ASSIGN(auto records, account_.open_stream(base, txn::StreamEnd::kSequenced));
  parameters_.quorum->record_acceptance(parameters_.replica.copy_id, get_id(), link_);
  report_replica(base, base, 0);
  start_following(std::move(records));
  return {};
}

// Commits are waiting, and the witness lacks only a few, so the link carries those too.
Result<void> OutgoingFeed::continue_witness_log(const wire::AttachReply& attach_reply) {
  const changelog::Head head = from_wire(attach_reply.head());
  bool is_prefix = false;
  if (attach_reply.state() == to_number(CopyState::kAwaitingSnapshot)) {
    TDB_ASSIGN(is_prefix, contains_head(account_, head));
  }
  if (!is_prefix) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the witness's log cannot be continued: server={} witness_sequence={}",
                      parameters_.replica.server, to_number(head.sequence));
  }
  TDB_ASSIGN(auto records, account_.open_stream(head.sequence, txn::StreamEnd::kSequenced));
  report_replica(Sequence{attach_reply.durable()}, {}, 0);
  start_following(std::move(records));
  return {};
}

void OutgoingFeed::close() {
  fail({ErrorCode::kCancelled, "the feed was closed"});
  account_.remove_observer(*this);
  link_->remove_endpoint(get_id());
  wire::FeedMessage message;
  message.set_detach(true);
  link_->send_message(get_id(), std::move(message));
}

void OutgoingFeed::fail(Error error) {
  {
    const std::lock_guard guard(lock_);
    if (status_.phase == FeedPhase::kFailed) {
      return;
    }
    status_.phase = FeedPhase::kFailed;
    status_.error = std::move(error);
    is_following_ = false;
  }
  share_->close();
  streams_.cancel();
  parameters_.quorum->record_failure(parameters_.replica.copy_id, get_id());
  parameters_.notify_owner();
}

FeedStatus OutgoingFeed::get_status() const {
  const std::lock_guard guard(lock_);
  return status_;
}

void OutgoingFeed::watch_durable(Sequence sequence) {
  std::unique_lock lock(lock_);
  watched_sequence_ = sequence;
  if (status_.durable >= sequence) {
    watched_sequence_.reset();
    lock.unlock();
    parameters_.notify_owner();
  }
}

void OutgoingFeed::set_eager(bool is_eager) {
  if (is_eager_.exchange(is_eager) != is_eager && is_following_) {
    request_heartbeat();
    link_->request_fill(*this);
  }
}

void OutgoingFeed::send_record(const AccountRecord& record) {
  wire::FeedMessage message;
  *message.mutable_record() = to_wire(record);
  link_->send_message(get_id(), std::move(message));
}

void OutgoingFeed::send_cutover_end(Duration delay) {
  wire::FeedMessage message;
  message.set_cutover_delay_ns(delay.count());
  link_->send_message(get_id(), std::move(message));
}

void OutgoingFeed::send_probe(std::string transactions_ahead, bool warms_replica) {
  const Sequence sequence = account_.get_progress().sequenced.sequence;
  bool was_refused = false;
  {
    const std::lock_guard guard(lock_);
    unsent_probe_ = sequence;
    is_probe_partial_ = txn::AdvanceExport::is_full(transactions_ahead);
    unsent_transactions_ = std::move(transactions_ahead);
    probe_time_ = context_.runtime.now();
    has_probe_passed_ = false;
    is_warm_up_due_ |= warms_replica;
    status_.probe_latency.reset();
    was_refused = std::exchange(status_.refusal, std::nullopt).has_value();
  }
  link_->request_fill(*this);
  // It overlaps the replica's replay, but is not repeated for a replica that keeps refusing.
  if (!was_refused) {
    start_warm_up_if_due();
  }
}

void OutgoingFeed::send_handover(wire::Handover handover) {
  {
    const std::lock_guard guard(lock_);
    unsent_handover_ = std::move(handover);
  }
  link_->request_fill(*this);
}

void OutgoingFeed::on_progress(const txn::Progress& progress) {
  const bool has_unsent_progress =
      progress.sequenced_bytes != observed_progress_.sequenced_bytes ||
      (is_eager_ && progress.committed != observed_progress_.committed);
  observed_progress_ = progress;
  request_heartbeat();
  if (has_unsent_progress && is_following_) {
    link_->request_fill(*this);
  }
}

bool OutgoingFeed::has_unsent_handover() const {
  const std::lock_guard guard(lock_);
  return unsent_handover_.has_value();
}

bool OutgoingFeed::fill_message(wire::FeedMessage& message) {
  if (!is_following_) {
    return false;
  }
  const Sequence committed = account_.get_progress().committed;
  // All of the account's clients wait for a hand-over.
  const bool is_admitted = share_->admit_records() || has_unsent_handover();
  const Result<std::size_t> byte_count =
      is_admitted ? records_->read_records(*message.mutable_records(), kMaxMessageBytes)
                  : std::size_t{0};
  if (!byte_count.ok()) {
    fail(byte_count.error());
    return false;
  }
  if (*byte_count >= kMaxMessageBytes) {
    link_->request_fill(*this);
  }
  const Sequence sent = records_->get_sequence();
  if (is_admitted) {
    share_->record_send(sent, *byte_count, /*is_at_end=*/*byte_count < kMaxMessageBytes);
  }
  const std::lock_guard guard(lock_);
  if (*byte_count > 0 && sent == status_.durable) {
    stall_time_ = context_.runtime.now();  // A commit in many parts is acknowledged at its end.
  }
  if (const Sequence watermark = std::min(committed, sent); watermark > sent_committed_) {
    message.set_committed(to_number(sent_committed_ = watermark));
  }
  if (unsent_follow_) {
    message.set_follow(to_number(*std::exchange(unsent_follow_, std::nullopt)));
  }
  if (unsent_probe_ && sent >= *unsent_probe_) {
    message.set_probe(to_number(*std::exchange(unsent_probe_, std::nullopt)));
    message.set_transactions_ahead(std::exchange(unsent_transactions_, {}));
  }
  if (unsent_handover_ && sent >= Sequence{unsent_handover_->head().sequence()}) {
    *message.mutable_handover() = *std::exchange(unsent_handover_, std::nullopt);
  }
  return *byte_count > 0 || message.committed() > 0 || message.has_follow() ||
         message.has_probe() || message.has_handover();
}

void OutgoingFeed::handle_message(wire::FeedMessage& message) {
  if (message.has_attach_reply()) {
    {
      const std::lock_guard guard(lock_);
      status_.supports_member_lists = message.attach_reply().supports_member_lists();
    }
    parameters_.quorum->record_acceptance(parameters_.replica.copy_id, get_id(), link_);
  }
  if (message.has_attach_reply() && !parameters_.follows_handover) {
    start_catch_up(message.attach_reply());
  }
  if (message.has_durable()) {
    report_replica(Sequence{message.durable()}, Sequence{message.applied()},
                   message.unapplied_bytes());
  }
  if (message.witness_share_bytes() != 0) {
    report_witness_budget(message);
  }
  if (message.probe_passed()) {
    handle_passed_probe();
  } else if (message.has_refusal()) {
    {
      const std::lock_guard guard(lock_);
      status_.refusal = from_wire(message.refusal());
    }
    parameters_.notify_owner();
  }
  if (message.has_failure()) {
    fail(from_wire(message.failure()));
  }
}

void OutgoingFeed::handle_passed_probe() {
  start_warm_up_if_due();
  {
    const std::lock_guard guard(lock_);
    has_probe_passed_ = true;
  }
  report_probe_if_complete();
}

void OutgoingFeed::start_warm_up_if_due() {
  if (const std::lock_guard guard(lock_);
      !std::exchange(is_warm_up_due_, false) || std::exchange(is_warming_up_, true)) {
    return;
  }
  context_.tasks.spawn(
      "warm replica",
      [this, self = shared_from_this()] {
        std::ignore = warm_replica();  // A cold replica can still take the account.
        {
          const std::lock_guard guard(lock_);
          is_warming_up_ = false;
        }
        report_probe_if_complete();
      },
      Placement::kBulkLoop);
}

void OutgoingFeed::report_probe_if_complete() {
  {
    const std::lock_guard guard(lock_);
    if ((is_warming_up_ && !is_probe_partial_) || !std::exchange(has_probe_passed_, false)) {
      return;
    }
    status_.probe_latency = context_.runtime.now() - probe_time_;
  }
  parameters_.notify_owner();
}

Result<void> OutgoingFeed::warm_replica() {
  wire::CatchUpRequest request;
  request.set_repeat_reads(account_.list_cached_reads());
  if (request.repeat_reads().empty()) {
    return {};
  }
  TDB_PROBE("cluster.cached_rows_sent");
  request.set_read_timeout_ns(kWarmUpTimeout.count());
  const TimePoint deadline = context_.runtime.now() + kWarmUpTimeout + kWarmUpReplyTimeout;
  TDB_ASSIGN(const auto stream, streams_.open_stream(kCatchUpMethod));
  TDB_TRY(send_message(*stream, request, deadline));
  wire::CatchUpReply reply;
  return receive_message(*stream, reply, deadline);
}

void OutgoingFeed::start_catch_up(const wire::AttachReply& attach_reply) {
  const std::string& server = parameters_.replica.server;
  const bool is_urgent = is_synchronous(parameters_.record, parameters_.replica) ||
                         is_destination(parameters_.record, server);
  TaskPool& pool = is_urgent ? context_.urgent_catch_ups : context_.other_catch_ups;
  if (!is_urgent && pool.is_full()) {
    report_phase(FeedPhase::kQueued, "waiting for the copies of other accounts");
  }
  pool.submit(
      [self = shared_from_this(), attach_reply] {
        if (const Result<void> result = self->catch_up_replica(attach_reply); !result.ok()) {
          self->fail(result.error());
        }
      },
      is_urgent ? RankedSlots::Rank()
                : parameters_.progress->get_rank(account_.get_statistics().engine_bytes));
}

void OutgoingFeed::request_heartbeat() {
  if (!is_heartbeat_requested_ && !is_heartbeat_requested_.exchange(true)) {
    link_->request_heartbeat(get_id());
  }
}

void OutgoingFeed::handle_heartbeat(const Heartbeat& heartbeat) {
  is_heartbeat_requested_ = false;
  const txn::Progress progress = account_.get_progress();
  std::unique_lock lock(lock_);
  if (status_.phase == FeedPhase::kFailed) {
    return;
  }
  status_.round_trip = heartbeat.round_trip;
  const bool has_backlog =
      to_number(status_.durable) > to_number(status_.applied) + kMaxBacklogCommits ||
      status_.backlog_bytes > kMaxBacklogBytes;
  const bool has_status_changed =
      status_.is_peer_draining != heartbeat.is_peer_draining ||
      status_.is_peer_disk_confirmed != heartbeat.is_peer_disk_confirmed ||
      status_.has_replay_backlog != has_backlog;
  status_.is_peer_draining = heartbeat.is_peer_draining;
  status_.is_peer_disk_confirmed = heartbeat.is_peer_disk_confirmed;
  status_.has_replay_backlog = has_backlog;
  status_.are_links_congested =
      context_.transfers.get_commit_pressure()->is_congested(context_.runtime.now());
  const bool is_stalled = is_following_ && check_stall(progress.durable, context_.runtime.now());
  const bool has_unsent_watermark = is_following_ && progress.committed > sent_committed_;
  const bool is_idle = is_following_ ? !is_eager_ && !has_backlog && !has_unsent_watermark &&
                                           status_.durable >= progress.sequenced.sequence
                                     : status_.phase == FeedPhase::kQueued;
  lock.unlock();
  if (!is_idle) {
    request_heartbeat();
  }
  if (is_stalled) {
    TDB_PROBE("cluster.replica_too_slow");
    share_->report_stall();
    fail(make_error(ErrorCode::kTimeout, "no acknowledgement: server={} timeout_ms={:.0f}",
                    parameters_.replica.server,
                    to_milliseconds(context_.options.get_feed_timeout())));
  } else if (has_unsent_watermark) {
    link_->request_fill(*this);
  }
  if (has_status_changed) {
    parameters_.notify_owner();
  }
}

bool OutgoingFeed::check_stall(Sequence durable, TimePoint now) {
  if (status_.durable >= stall_sequence_) {
    stall_sequence_ = durable;
    stall_time_ = now;
  }
  const LinkWindow::Share::Progress link = share_->get_progress();
  if (link.is_link_stalled && status_.durable < durable) {
    return true;
  }
  stall_time_ = std::max(stall_time_, link.time);
  // A commit is acknowledged only as a whole, and a link that this server fills drops packets of
  // all its connections.
  const Duration timeout = context_.options.get_feed_timeout();
  const Duration transfer_time =
      link.has_large_commit || status_.are_links_congested ? timeout * 3 / 4 : Duration::zero();
  // If all disks are slow, the replica may need a few of this server's syncs to acknowledge.
  const Duration excess = now - stall_time_ - timeout - transfer_time;
  return excess > Duration::zero() && excess > 4 * context_.disks.get_peak_sync_time();
}

void OutgoingFeed::report_phase(FeedPhase phase, std::string detail) {
  {
    const std::lock_guard guard(lock_);
    status_.detail = std::move(detail);
    if (status_.phase == FeedPhase::kFailed || std::exchange(status_.phase, phase) == phase) {
      return;
    }
    is_following_ = phase == FeedPhase::kFollowing;
  }
  request_heartbeat();
  parameters_.notify_owner();
}

void OutgoingFeed::report_witness_budget(const wire::FeedMessage& message) {
  std::unique_lock lock(lock_);
  status_.witness_share_bytes = message.witness_share_bytes();
  const std::uint64_t write_rate =
      status_.witness_bytes > status_.witness_share_bytes ? message.witness_write_rate() : 0;
  if (std::exchange(status_.witness_write_rate, write_rate) != write_rate) {
    lock.unlock();
    parameters_.notify_owner();
  }
}

void OutgoingFeed::report_replica(Sequence durable, Sequence applied,
                                  std::uint64_t unapplied_bytes) {
  parameters_.quorum->record_durable(parameters_.replica.copy_id, get_id(), durable);
  share_->record_durable(durable);
  std::unique_lock lock(lock_);
  status_.durable = std::max(status_.durable, durable);
  // A witness applies nothing, so it has no backlog.
  const bool was_witness_full = status_.witness_bytes > context_.options.max_witness_bytes;
  if (feeds_witness()) {
    status_.witness_bytes = std::max(status_.witness_bytes, unapplied_bytes);
    applied = durable;
  }
  status_.applied = std::max(status_.applied, applied);
  status_.backlog_bytes = durable > get_successor(applied) ? unapplied_bytes : 0;
  if (!was_witness_full && status_.witness_bytes > context_.options.max_witness_bytes) {
    watched_sequence_ = watched_sequence_.value_or(durable);
  }
  if (watched_sequence_ && status_.durable >= *watched_sequence_) {
    watched_sequence_.reset();
    lock.unlock();
    parameters_.notify_owner();
  }
}

Result<void> OutgoingFeed::catch_up_replica(const wire::AttachReply& attach_reply) {
  if (feeds_witness()) {
    return continue_witness_log(attach_reply);
  }
  const std::lock_guard guard(parameters_.progress->mutex);
  TDB_TRY(streams_.sleep_for(Duration::zero()));
  TDB_ASSIGN(LogComparison comparison, compare_logs(account_, attach_reply));
  comparison.is_standby =
      get_role(parameters_.record, parameters_.replica.server) == CopyRole::kStandby;
  comparison.has_other_standby = parameters_.record.standbys.size() > 1;
  comparison.is_owner_current = parameters_.is_owner_current;
  comparison.is_owner_incomplete = parameters_.record.is_owner_incomplete;
  comparison.has_snapshot = parameters_.progress->transfer.has_value();
  const ReplicaLog& replica = comparison.replica;
  const AttachAction action = choose_attach_action(comparison);
  {
    const std::lock_guard status_guard(lock_);
    status_.action = action;
  }
  if (action == AttachAction::kDefer) {
    return Error{ErrorCode::kAborted, "it has restarted too, so the other standby must answer"};
  }
  if (action == AttachAction::kRejectCopy || action == AttachAction::kSupersede ||
      action == AttachAction::kYield) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the replica's log cannot be continued: server={} copy_state={} "
                      "replica_sequence={} owner_sequence={}",
                      parameters_.replica.server, attach_reply.state(),
                      to_number(replica.head.sequence),
                      to_number(account_.get_progress().sequenced.sequence));
  }
  Sequence start = replica.head.sequence;
  if (action == AttachAction::kDiscardAfterBase) {
    start = parameters_.base.sequence;
  } else if (action == AttachAction::kDiscardAfterCommitted) {
    start = replica.committed.sequence;
  }
  report_replica(std::min(start, Sequence{attach_reply.durable()}), replica.committed.sequence, 0);
  CatchUp catch_up(context_, account_, parameters_.record, parameters_.replica, streams_,
                   *parameters_.progress, *this);
  TDB_ASSIGN(auto records, catch_up.run(action, start));
  start_following(std::move(records));
  return {};
}

void OutgoingFeed::start_following(std::unique_ptr<txn::CommitStream> records) {
  records_ = std::move(records);
  const Sequence sequenced = account_.get_progress().sequenced.sequence;
  share_->open(records_->get_sequence(), sequenced);
  {
    const std::lock_guard guard(lock_);
    unsent_follow_ = sequenced;
  }
  report_phase(FeedPhase::kFollowing, "");
  link_->request_fill(*this);
}

}  // namespace tenantdb::cluster
