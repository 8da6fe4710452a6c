#include "cluster/replication/incoming_feed.h"

#include <absl/cleanup/cleanup.h>

#include "cluster/peer_protocol.h"
#include "cluster/replication/snapshot_transfer.h"

namespace tenantdb::cluster {
namespace {

// While a backlog is replayed, its progress is reported after this many commits.
constexpr std::uint64_t kReportIntervalCommits = 256;
constexpr Duration kSyncTimeout = 30s;
// An owner's reads count as uses of its standby this often, which keeps both copies from eviction.
constexpr Duration kKeepOpenInterval = 5s;
// An account that sends this many messages with records within kWriteWindow probably has a client
// waiting at a failover. Its standby then must not have to open, and replay its deferred commits.
constexpr int kBusyWriteCount = 16;
constexpr Duration kWriteWindow = 2s;
constexpr Duration kBusyCheckInterval = 30s;
constexpr Duration kReadReportInterval = 500ms;

std::uint64_t get_unapplied_bytes(const txn::Progress& progress) {
  return progress.sequenced_bytes - progress.applied_bytes;
}

}  // namespace

IncomingFeed::IncomingFeed(ReplicationContext& context, std::shared_ptr<IncomingLink> link,
                           FeedId id, std::string account_name, std::weak_ptr<Host> host)
    : Endpoint(id),
      context_(context),
      link_(std::move(link)),
      account_name_(std::move(account_name)),
      host_(std::move(host)) {}

void IncomingFeed::accept(std::shared_ptr<txn::Account> account, wire::AttachReply attach_reply) {
  {
    const std::lock_guard guard(account_mutex_);
    account_ = std::move(account);
  }
  is_accepted_ = true;
  if (!is_closed_) {
    wire::FeedMessage message;
    attach_reply.set_supports_member_lists(true);
    *message.mutable_attach_reply() = std::move(attach_reply);
    link_->get_link().send_message(get_id(), std::move(message));
  }
  for (bool has_messages = true; has_messages;) {
    std::unique_lock lock(lock_);
    std::vector<wire::FeedMessage> messages = std::exchange(deferred_messages_, {});
    has_messages = !messages.empty();
    is_deferring_ = has_messages;
    lock.unlock();
    for (wire::FeedMessage& message : messages) {
      apply_message(message);
    }
  }
}

void IncomingFeed::reject(const Error& error) {
  {
    const std::lock_guard guard(account_mutex_);
    is_writable_ = false;
  }
  wire::FeedMessage message;
  *message.mutable_failure() = to_wire(error);
  link_->get_link().send_message(get_id(), std::move(message));
}

void IncomingFeed::report_durable(Sequence sequence) {
  wire::FeedMessage message;
  message.set_durable(to_number(sequence));
  link_->get_link().send_message(get_id(), std::move(message));
}

void IncomingFeed::close() {
  {
    const std::lock_guard guard(account_mutex_);
    is_writable_ = false;
    if (std::exchange(is_observing_, false)) {
      account_->remove_observer(*this);
    }
    account_.reset();
  }
  link_->get_link().remove_endpoint(get_id());
  is_closed_ = true;
}

std::optional<Sequence> IncomingFeed::get_current_sequence() const {
  const std::lock_guard guard(lock_);
  return current_sequence_;
}

void IncomingFeed::record_read() {
  const TimePoint now = context_.runtime.now();
  if (now >= next_read_report_time_.load(std::memory_order_relaxed)) {
    next_read_report_time_ = now + kReadReportInterval;
    link_->get_link().record_use(*this);
    if (const auto host = host_.lock()) {
      host->handle_read();
    }
  }
  TimePoint open_time = next_open_time_;
  if (now < open_time ||
      !next_open_time_.compare_exchange_strong(open_time, now + kKeepOpenInterval)) {
    return;
  }
  // A single visit to an idle account is not worth opening a second copy.
  if (open_time + kKeepOpenInterval >= now) {
    keep_copy_open();
  }
}

void IncomingFeed::record_write() {
  if (++write_count_ < kBusyWriteCount) {
    return;
  }
  write_count_ = 0;
  const TimePoint now = context_.runtime.now();
  if (now < write_window_start_) {
    return;
  }
  if (now < std::exchange(write_window_start_, now) + kWriteWindow) {
    write_window_start_ = now + kBusyCheckInterval;
    keep_copy_open();
  }
}

void IncomingFeed::keep_copy_open() {
  context_.tasks.spawn(
      "keep copy open",
      [self = shared_from_this()] {
        if (const auto account = self->get_account(); account.ok()) {
          std::ignore = (*account)->get_snapshot();
        }
      },
      Placement::kBulkLoop);
}

void IncomingFeed::end_and_notify() {
  close();
  if (const auto host = host_.lock()) {
    host->handle_feed_end();
  }
}

void IncomingFeed::handle_link_failure(const Error& /*error*/) {
  end_and_notify();
}

void IncomingFeed::handle_message(wire::FeedMessage& message) {
  if (message.detach() || !defer_message(message)) {
    apply_message(message);
  }
}

bool IncomingFeed::defer_message(wire::FeedMessage& message) {
  const std::lock_guard guard(lock_);
  if (is_deferring_) {
    deferred_messages_.push_back(std::move(message));
  }
  return is_deferring_;
}

void IncomingFeed::apply_message(wire::FeedMessage& message) {
  Result<void> result;
  if (message.has_follow()) {
    result = start_following(Sequence{message.follow()});
  }
  if (result.ok() && (!message.records().empty() || message.committed() > 0)) {
    result =
        append_records(message.records(), Sequence{message.committed()}, /*is_from_link=*/true);
  }
  if (result.ok() && !message.records().empty()) {
    record_write();
  }
  if (!result.ok() && !result.has_error(ErrorCode::kCancelled)) {
    reject(result.error());
  }
  if (message.has_probe()) {
    context_.tasks.spawn(
        "cutover probe",
        [self = shared_from_this(), sequence = Sequence{message.probe()},
         transactions = std::move(*message.mutable_transactions_ahead())] {
          self->answer_probe(self->run_probe(sequence, transactions));
        },
        Placement::kRoleLoop);
  }
  if (const auto host = message.has_handover() ? host_.lock() : nullptr) {
    host->handle_handover(shared_from_this(), std::move(*message.mutable_handover()));
  }
  if (const auto host = message.has_cutover_delay_ns() ? host_.lock() : nullptr) {
    host->handle_cutover_end(Duration(message.cutover_delay_ns()));
  }
  if (const auto host = message.has_record() ? host_.lock() : nullptr) {
    if (Result<AccountRecord> record = from_wire(message.record()); record.ok()) {
      host->observe_record(std::move(*record));
    }
  }
  if (message.detach()) {
    end_and_notify();
  }
}

Result<void> IncomingFeed::start_following(Sequence owner_sequence) {
  return modify_account([&](txn::Account& account) TDB_REQUIRES(account_mutex_) {
    if (!std::exchange(is_observing_, true)) {
      account.add_observer(*this);
    }
    const txn::Progress progress = account.get_progress();
    {
      const std::lock_guard guard(lock_);
      current_sequence_ = owner_sequence;
      durable_ = std::max(durable_, progress.durable);
      applied_ = std::max(applied_, progress.applied);
      unapplied_bytes_ = get_unapplied_bytes(progress);
    }
    link_->get_link().request_fill(*this);
    return Result<void>();
  });
}

void IncomingFeed::on_progress(const txn::Progress& progress) {
  const bool is_replay_report_due =
      progress.applied > reported_applied_ &&
      (progress.applied == progress.sequenced.sequence ||
       to_number(progress.applied) - to_number(reported_applied_) >= kReportIntervalCommits);
  std::unique_lock lock(lock_);
  const bool has_durable_changed = std::exchange(durable_, progress.durable) != progress.durable;
  applied_ = progress.applied;
  unapplied_bytes_ = get_unapplied_bytes(progress);
  lock.unlock();
  if (has_durable_changed || is_replay_report_due) {
    reported_applied_ = progress.applied;
    link_->get_link().request_fill(*this);
  }
}

bool IncomingFeed::fill_message(wire::FeedMessage& message) {
  const std::lock_guard guard(lock_);
  message.set_durable(to_number(durable_));
  message.set_applied(to_number(applied_));
  message.set_unapplied_bytes(unapplied_bytes_);
  if (witness_budget_ != nullptr) {
    message.set_witness_share_bytes(witness_budget_->get_share_bytes());
    message.set_witness_write_rate(witness_budget_->get_write_rate());
  }
  return true;
}

Result<void> IncomingFeed::modify_account(absl::FunctionRef<Result<void>(txn::Account&)> function) {
  const std::lock_guard guard(account_mutex_);
  if (!is_writable_ || !account_) {
    return make_error(ErrorCode::kCancelled, "the feed has ended: account={}", account_name_);
  }
  return function(*account_);
}

Result<std::shared_ptr<txn::Account>> IncomingFeed::get_account() {
  std::shared_ptr<txn::Account> account;
  TDB_TRY(modify_account([&](txn::Account&) TDB_REQUIRES(account_mutex_) {
    account = account_;
    return Result<void>();
  }));
  return account;
}

Result<void> IncomingFeed::append_records(std::string_view records, Sequence committed,
                                          bool is_from_link) {
  return modify_account([&](txn::Account& account) -> Result<void> {
    if (!records.empty()) {
      TDB_TRY(is_from_link ? account.append_link_records(records)
                           : account.append_records(records));
    }
    account.commit_through(committed);
    return {};
  });
}

Result<void> IncomingFeed::run_probe(Sequence sequence, std::string_view transactions_ahead) {
  TDB_TRY(context_.check_admission(is_only_copy_));
  TDB_ASSIGN(const auto account, get_account());
  // Another probe follows at once, so this one need not predict the pause.
  if (txn::AdvanceExport::is_full(transactions_ahead)) {
    return account->prepare_ownership(transactions_ahead);
  }
  // The new owner needs connections to the source and an open account.
  if (const auto address = context_.addresses.find_address(link_->get_owner())) {
    context_.rpc.warm_up(*address, net::Lane::kConfirmation);
  }
  if (const auto host = host_.lock()) {
    TDB_TRY(host->open_link(link_->get_owner())
                ->check_round_trip(context_.runtime.now() + context_.options.probe_timeout));
  }
  TDB_TRY(account->wait_until_applied(sequence,
                                      context_.runtime.now() + context_.options.probe_timeout));
  return account->prepare_ownership(transactions_ahead);
}

void IncomingFeed::answer_probe(const Result<void>& result) {
  wire::FeedMessage message;
  if (result.ok()) {
    message.set_probe_passed(true);
  } else {
    *message.mutable_refusal() = to_wire(result.error());
  }
  link_->get_link().send_message(get_id(), std::move(message));
}

Result<void> IncomingFeed::serve_catch_up(net::RpcStream& stream) {
  std::optional<TransferScheduler::Slot> slot;
  std::unique_ptr<txn::DiskReservation> file_reservation;
  const auto release_transfer = [&] {
    file_reservation.reset();
    slot.reset();
    release_reservation();
  };
  const absl::Cleanup release_at_end = release_transfer;
  for (;;) {
    wire::CatchUpRequest request;
    // The owner sends nothing here while it copies an idle account, so only the feed's end counts.
    Result<void> received;
    do {
      received = receive_message(stream, request,
                                 context_.runtime.now() + context_.options.lease_duration);
    } while (received.has_error(ErrorCode::kTimeout) && !is_closed_);
    TDB_TRY(received);
    if (request.has_reserve_bytes()) {
      TDB_TRY(context_.check_admission(is_only_copy_));
      TDB_ASSIGN(slot, context_.transfers.acquire_receive_slot(request.is_repair()
                                                                   ? TransferPurpose::kRepair
                                                                   : TransferPurpose::kPlacement));
      TDB_ASSIGN(std::shared_ptr<txn::DiskReservation> reservation,
                 context_.store.reserve_disk(request.reserve_bytes(), 0));
      const std::lock_guard guard(lock_);
      reservation_.swap(reservation);
    }
    if (request.has_create_snapshot_copy()) {
      TDB_ASSIGN(file_reservation, context_.store.reserve_disk(0, request.file_count()));
    }
    if (request.has_create_snapshot_copy() || request.has_install_snapshot()) {
      connect_to_future_replicas();
    }
    TDB_TRY(run_catch_up_step(request));
    if (request.has_install_snapshot()) {
      release_transfer();
    }
    wire::CatchUpReply reply;
    if (const auto account = get_account(); account.ok()) {
      const txn::Progress progress = (*account)->get_progress();
      reply.set_durable(to_number(progress.durable));
      reply.set_applied(to_number(progress.applied));
      reply.set_unapplied_bytes(get_unapplied_bytes(progress));
    }
    TDB_TRY(send_message(stream, reply));
  }
}

// The first statements after the switch would otherwise wait for these TLS handshakes.
void IncomingFeed::connect_to_future_replicas() {
  for (const std::string& server : future_replicas_) {
    if (const auto address = context_.addresses.find_address(server)) {
      context_.rpc.warm_up(*address, net::Lane::kConfirmation);
    }
    if (const auto host = host_.lock()) {
      host->open_link(server);
    }
  }
}

void IncomingFeed::release_reservation() {
  std::unique_lock lock(lock_);
  const auto reservation = std::exchange(reservation_, nullptr);
  lock.unlock();
}

Result<void> IncomingFeed::run_catch_up_step(const wire::CatchUpRequest& request) {
  switch (request.step_case()) {
    case wire::CatchUpRequest::kReserveBytes:
      return {};
    case wire::CatchUpRequest::kCreateEmptyCopy:
      return create_copy(std::nullopt);
    case wire::CatchUpRequest::kCreateSnapshotCopy:
      return create_copy(from_wire(request.create_snapshot_copy()));
    case wire::CatchUpRequest::kDiscardAfter:
      return modify_account([&](txn::Account& account) {
        return account.discard_after(Sequence{request.discard_after()});
      });
    case wire::CatchUpRequest::kRecords: {
      // Waiting for the previous chunk bounds the unsynced bytes, and overlaps its sync with the
      // transfer of this one.
      TDB_ASSIGN(const auto account, get_account());
      TDB_TRY(account->wait_until_durable(account->get_progress().sequenced.sequence,
                                          context_.runtime.now() + kSyncTimeout));
      TDB_ASSIGN(const auto reservation, context_.store.reserve_disk(request.records().size(), 0));
      return append_records(request.records(), Sequence{request.committed()},
                            /*is_from_link=*/false);
    }
    case wire::CatchUpRequest::kInstallSnapshot: {
      TDB_ASSIGN(const auto account, get_account());
      return account->install_snapshot(
          request.tolerates_log_damage(), {},
          {Sequence{request.omitted_after()}, Sequence{request.omitted_through()}});
    }
    case wire::CatchUpRequest::kRepeatReads: {
      TDB_ASSIGN(const auto account, get_account());
      return account->repeat_reads(request.repeat_reads(),
                                   context_.runtime.now() + Duration(request.read_timeout_ns()));
    }
    case wire::CatchUpRequest::STEP_NOT_SET:
      break;
  }
  return make_error(ErrorCode::kInvalidArgument, "unknown catch-up step: account={}",
                    account_name_);
}

Result<void> IncomingFeed::create_copy(std::optional<changelog::Head> snapshot_head) {
  TDB_TRY(context_.check_admission(is_only_copy_));
  const auto host = host_.lock();
  if (!host) {
    return make_error(ErrorCode::kCancelled, "the feed has ended: account={}", account_name_);
  }
  TDB_ASSIGN(auto account, host->create_copy(*this, snapshot_head));
  const std::lock_guard guard(account_mutex_);
  if (is_writable_) {
    account_ = std::move(account);
  }
  return {};
}

Result<void> IncomingFeed::serve_files(net::RpcStream& stream) {
  TDB_ASSIGN(const auto account, get_account());
  return receive_snapshot_files(context_, stream, *account, [this](std::uint64_t byte_count) {
    std::unique_lock lock(lock_);
    const auto reservation = reservation_;
    lock.unlock();
    if (reservation) {
      reservation->release(byte_count);
    }
  });
}

}  // namespace tenantdb::cluster
