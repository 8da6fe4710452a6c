#include "mysql/owner/hosted_session.h"

#include "base/log.h"
#include "base/resources/session_meter.h"
#include "cluster/router.h"
#include "mysql/owner/confirmed_reply.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/owner/resume_token.h"
#include "mysql/owner/session_recovery.h"
#include "mysql/owner/slow_query.h"
#include "sql/inspect.h"
#include "sql/inspect/session_revocations.h"
#include "txn/account.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// How long a session waits for this server to complete a cutover, before its gateway routes again.
constexpr Duration kOwnershipTimeout = 500ms;
// Released settings do not count against the account's memory limit.
constexpr std::size_t kMaxReleasedSettingsBytes = 64 << 10;

constexpr Response kClosedResponse{.completion = Completion::kClosed};

Response report_account_error(const Error& error, ReplyChannel& channel) {
  switch (error.code) {
    case ErrorCode::kNotOwner:
    case ErrorCode::kTimeout:
    case ErrorCode::kUnavailable:
    case ErrorCode::kCancelled:
      return {.completion = Completion::kNotOwner};
    default:
      return reply_with_error(channel, kAccountUnavailable,
                              "The account is unavailable: " + error.message);
  }
}

}  // namespace

HostedSession::~HostedSession() {
  if (session_ != nullptr) {
    session_->release_transactions(handle_.retains_transactions());
  }
  if (session_ != nullptr || released_state_) {
    context_.registry.remove_session(header_.account_id, get_session_number(), handle_,
                                     expects_resumption_ || handle_.retains_transactions());
  }
}

Response HostedSession::execute(const Request& request, ReplyChannel& channel) {
  Response response = dispatch_request(request, channel);
  if (runner_) {
    if (has_reply(response.completion)) {
      known_sequence_ = std::max({known_sequence_, transactions_->get_visible_sequence(),
                                  session_->get_last_commit_sequence()});
    }
    response.session = make_summary();
  }
  return response;
}

SessionSummary HostedSession::make_summary() const {
  return {session_->get_status(), session_->get_wait_timeout(),
          known_sequence_,        session_->get_transaction_id(),
          takeover_epoch_,        session_->get_authentication().revocation_count,
          owner_epoch_,           resume_token_.size()};
}

bool HostedSession::run_deferred_statements(std::string_view statements) {
  if (released_state_ && !restore_released_session()) [[unlikely]] {
    return false;
  }
  handle_.start_request(/*statement_number=*/0);  // KILL QUERY cannot mean an answered statement.
  ColumnCollector sink(header_.capabilities);
  for (ByteReader reader(statements); runner_ && !reader.empty();) {
    context_.counters.increment(&ServerStatistics::statement_count);
    if (!session_->get_status().next_isolation ||
        session_->execute(reader.read_length_prefixed(), /*allows_multiple=*/false, sink).outcome !=
            sql::Outcome::kSucceeded) {
      runner_.reset();
    }
  }
  return runner_.has_value();
}

std::optional<std::string> HostedSession::export_changed_ticket(txn::TicketId known_id) const {
  txn::OwnershipConfirmer* const confirmer =
      transactions_ != nullptr ? transactions_->get_confirmer() : nullptr;
  if (confirmer == nullptr || confirmer->get_ticket_id() == known_id) [[likely]] {
    return std::nullopt;
  }
  return confirmer->export_ticket();
}

std::optional<std::string> HostedSession::update_state(SessionState& state) {
  state.progress.clear();
  session_->export_progress(state.progress);
  const std::uint64_t version = session_->get_settings_version();
  if (std::exchange(exported_settings_version_, version) == version) [[likely]] {
    return std::nullopt;
  }
  // The gateway stores the resume token as a prefix of the settings.
  std::string old_settings = std::exchange(state.settings, resume_token_);
  session_->export_settings(state.settings);
  state.database = session_->get_database();
  handle_.get_activity().set_database(state.database);
  return old_settings;
}

bool HostedSession::prepare_replacement() {
  if (!handle_.is_connection_closed()) {
    handle_.retain_transactions();
  }
  return false;
}

void HostedSession::release_account() {
  if (!runner_ || session_->get_status().is_in_transaction ||
      session_->get_status().has_session_state) {
    return;
  }
  released_ownership_start_ = transactions_->get_replay_barrier().get_ownership_start();
  SessionState state;
  session_->export_settings(state.settings);
  if (state.settings.size() > kMaxReleasedSettingsBytes) {
    return;
  }
  session_->export_progress(state.progress);
  released_state_ = std::move(state);
  runner_.reset();
  transactions_.reset();
  handle_.attach_session(nullptr);
  session_.reset();
}

Result<void> HostedSession::restore_released_session() {
  TDB_ASSIGN(transactions_, find_transactions());
  // Another owner may have killed the session, which only a resumption checks.
  if (transactions_->get_replay_barrier().get_ownership_start() != released_ownership_start_) {
    return Error{ErrorCode::kNotOwner, "the account has had another owner"};
  }
  TDB_TRY(create_sql_session());
  TDB_TRY(session_->import_state(released_state_->settings, released_state_->progress,
                                 /*may_be_outdated=*/false));
  exported_settings_version_ = session_->get_settings_version();
  released_state_.reset();
  runner_.emplace(*session_, header_.capabilities);
  return {};
}

Response HostedSession::dispatch_request(const Request& request, ReplyChannel& channel) {
  if (released_state_ && !restore_released_session()) [[unlikely]] {
    return {.completion =
                handle_.is_connection_closed() ? Completion::kClosed : Completion::kNotOwner};
  }
  if (handle_.is_connection_closed() ||
      (opens_session(request.kind) ? session_ != nullptr : !runner_)) {
    return kClosedResponse;
  }
  switch (request.kind) {
    case RequestKind::kLogIn:
    case RequestKind::kResume:
      return open_session(request, channel);
    case RequestKind::kCheckOwnership: {
      const auto current = find_transactions();
      return {.completion = current && *current == transactions_ ? Completion::kAnswered
                                                                 : Completion::kNotOwner};
    }
    case RequestKind::kReset:
      // A move may have carried the locks. The resumption on the new owner then frees them.
      session_->reset();
      [[fallthrough]];
    default:
      return run_traced_request(request, channel);
  }
}

Response HostedSession::run_traced_request(const Request& request, ReplyChannel& channel) {
  handle_.start_request(request.statement_number);
  const PacketWriter::Mark reply_start = channel.get_writer().get_mark();
  channel.set_requested_timeout({});
  ConfirmedReply confirmed_reply(*transactions_, channel);
  TracedReply reply(request, *session_, confirmed_reply, traces_);
  Response response{.completion = Completion::kNotOwner};
  if (confirmed_reply.begin_request(request, session_.get(), make_summary())) [[likely]] {
    response = confirmed_reply.finish_request(runs_statement(request.kind)
                                                  ? run_statement(request, reply)
                                                  : runner_->run_request(request, reply));
  }
  channel.raise_requested_timeout(session_->get_write_timeout());
  if (response.error_code != 0 && !handle_.wait_for_kill_commit(request.statement_number))
      [[unlikely]] {
    // As if this server had failed before the reply: the gateway gets neither it nor the new state.
    PacketWriter& writer = channel.get_writer();
    writer.rewind(response.has_sent_rows ? PacketWriter::Mark{0, static_cast<std::uint8_t>(
                                                                     writer.get_sequence_id() - 1)}
                                         : reply_start);
    runner_.reset();
    response = {.completion = Completion::kOutcomeUnknown, .has_sent_rows = response.has_sent_rows};
  } else if (confirmed_reply.has_failed()) [[unlikely]] {
    runner_.reset();
  }
  if (response.error_code != 0 && !is_cancelled_by_gateway_.exchange(false)) [[unlikely]] {
    transactions_->clear_replacement_expiry(header_.identity.session_id);
  }
  // A statement that may run again can still be killed. Any reply to a remote gateway can be lost.
  if (response.completion != Completion::kSuspended) [[likely]] {
    handle_.get_activity().set_statement(
        {}, context_.runtime.now(),
        has_reply(response.completion) && !handle_.is_forwarded() ? 0 : request.statement_number);
  } else {
    handle_.get_activity().copy_statement();  // The statement outlives `request`.
  }
  if (has_reply(response.completion)) {
    if (session_->get_transaction_id() == TransactionId{} || !session_->is_statement_replayable()) {
      return response;
    }
    reply.update_trace();
  }
  response.trace = traces_.back();
  return response;
}

Response HostedSession::open_session(const Request& request, ReplyChannel& channel) {
  const bool is_resumption = request.kind == RequestKind::kResume;
  handle_.get_activity().set_statement({}, context_.runtime.now(), request.statement_number);
  handle_.set_resuming(is_resumption);
  const Result<Response> result =
      is_resumption ? resume_session(request, channel) : log_in(request, channel);
  handle_.set_resuming(false);
  const Response response = result ? *result : report_account_error(result.error(), channel);
  if (response.completion != Completion::kAnswered || response.error_code != 0) {
    runner_.reset();
  }
  return response;
}

Result<Response> HostedSession::log_in(const Request& request, ReplyChannel& channel) {
  // A local client has had its turn.
  if (handle_.is_forwarded() && !context_.login_queue.wait_for_turn(header_.account_id)) {
    context_.counters.increment(&ServerStatistics::refused_connection_count);
    return reply_with_error(channel, kTooManyConnections, kOverloadMessage);
  }
  TDB_ASSIGN(transactions_, find_transactions());
  known_sequence_ = transactions_->get_visible_sequence();
  ConfirmedReply reply(*transactions_, channel);  // A replaced owner has old passwords.
  TDB_TRY(reply.begin_request(request, nullptr, {}));
  const Result<Response> result = admit_login(request, reply);
  return reply.finish_request(result ? *result : report_account_error(result.error(), reply));
}

Result<Response> HostedSession::admit_login(const Request& request, ReplyChannel& channel) {
  TDB_ASSIGN(const LoginVerdict verdict,
             authenticate_login(*transactions_, context_.runtime, header_, request.data));
  if (const auto* refusal = std::get_if<LoginRefusal>(&verdict)) {
    return reply_with_error(channel, refusal->number, refusal->message);
  }
  // Only an authenticated client can stop its account.
  TDB_TRY(context_.router.check_watermark(header_.account_id, request.watermark));
  TDB_ASSIGN(const auto limits, sql::get_account_limits(*transactions_));
  TDB_ASSIGN(resume_token_, compute_required_token());
  const std::size_t max_count =
      limits.max_connections.value_or(context_.sql_options.max_connections);
  const Result<void> created = create_session({.max_count = max_count});
  if (created.has_error(ErrorCode::kResourceExhausted)) {
    context_.counters.increment(&ServerStatistics::refused_connection_count);
    return reply_with_error(
        channel, kTooManyAccountConnections,
        fmt::format("User {} already has more than 'max_user_connections' active connections ({})",
                    header_.identity.login_name, max_count));
  }
  TDB_TRY(created);
  TDB_ASSIGN(const std::uint64_t revocation_count, sql::count_revocations(*transactions_));
  TDB_ASSIGN(const Admission admission,
             apply_admission(header_.previous_revocation_count.value_or(revocation_count)));
  if (admission == Admission::kSessionKilled) {
    return kClosedResponse;
  }
  session_->set_authentication({std::get<sql::LoginIdentity>(verdict), revocation_count});
  // Those from before COM_CHANGE_USER.
  transactions_->roll_back_unresumed(header_.identity.session_id);
  if (admission == Admission::kAccountSuspended) {
    return reply_with_error(channel, kLoginLocked, "Access denied, this account is suspended");
  }
  TDB_TRY(session_->load_account_defaults((header_.capabilities & kClientInteractive) != 0));
  return request.text.empty() ? runner_->reply_with_ok(channel)
                              : runner_->use_database(request.text, channel);
}

Result<Response> HostedSession::resume_session(const Request& request, ReplyChannel& channel) {
  TDB_ASSIGN(transactions_, find_transactions(request.pipelining_epoch));
  known_sequence_ = transactions_->get_visible_sequence();
  const bool lacks_commits = known_sequence_ < request.known_sequence;
  // On a replaced owner the session must not resume, so that the gateway's routing timeout applies.
  // The first attempt at a new owner saves that round trip: its statement confirms by itself.
  if (request.pipelining_epoch == Epoch{} || lacks_commits) {
    TDB_TRY(transactions_->confirm_ownership());
  }
  TDB_ASSIGN(std::string token, compute_required_token());
  const bool has_valid_token = starts_with_token(request.text, token);
  if (has_valid_token) {
    TDB_TRY(context_.router.check_watermark(header_.account_id, request.watermark));
  }
  // Sequences that repeat would match one request with the receipt of another.
  if (lacks_commits) {
    log_warning(
        "closed a session that has seen a commit which this owner lacks: account={} sequence={}",
        header_.account_name, to_number(request.known_sequence));
    return kClosedResponse;
  }
  if (!has_valid_token) {
    return reply_with_error(channel, kAccessDenied, "Access denied: invalid resume token");
  }
  resume_token_ = std::move(token);
  TDB_TRY(create_session(
      {.excludes_delayed_backends = request.is_outcome_unknown, .is_resumption = true}));

  SessionRecovery recovery({context_.counters, *transactions_, *session_, *runner_}, header_,
                           request, resume_token_.size());
  TDB_TRY(recovery.import_session());
  TDB_ASSIGN(const Admission admission,
             apply_admission(session_->get_authentication().revocation_count));
  if (admission == Admission::kSessionKilled || admission == Admission::kAccountSuspended) {
    session_->reset();
    context_.registry.remove_pending_session(header_.account_id, get_session_number());
    return kClosedResponse;
  }
  const Result<void> recovered = recovery.recover_session();
  if (recovered.has_error(ErrorCode::kOutcomeUnknown)) {
    log_warning("cannot tell whether a statement has committed: account={}: {}",
                header_.account_name, recovered.error().message);
    return Response{.completion = Completion::kOutcomeUnknown};
  }
  TDB_TRY(recovered);
  context_.registry.remove_pending_session(header_.account_id, get_session_number());
  context_.counters.increment(&ServerStatistics::resumed_session_count);
  return Response{};
}

Result<Admission> HostedSession::apply_admission(std::uint64_t revocation_count) {
  const sql::SessionIdentity& identity = header_.identity;
  const sql::KillSubject subject{identity.session_id, identity.connection_id, identity.login_name,
                                 revocation_count, handle_.get_activity().get_statement_number()};
  TDB_ASSIGN(const Admission admission, admit_session(context_.registry.get_kill_table(),
                                                      header_.account_id, *transactions_, subject));
  if (admission == Admission::kStatementKilled) {
    handle_.cancel_statement(subject.statement_number);
  }
  return admission;
}

Response HostedSession::run_statement(const Request& request, ReplyChannel& channel) {
  transactions_->get_replay_barrier().wait_for_replays();
  const std::string_view statement = request.get_statement_text();
  const TimePoint start_time = context_.runtime.now();
  handle_.get_activity().set_statement(statement, start_time - session_->get_interrupted_duration(),
                                       request.statement_number);
  if (SessionMeter* meter = SessionMeter::get_current()) [[likely]] {
    meter->admit_statement(session_->get_status().is_in_transaction);
  }
  const Response response = runner_->run_request(request, channel);
  const TimePoint end_time = context_.runtime.now();

  context_.counters.increment(&ServerStatistics::statement_count);
  if (response.error_code != 0) {
    context_.counters.increment(&ServerStatistics::failed_statement_count);
  }
  if (end_time - start_time >= context_.options.slow_query_threshold) {
    report_slow_query(statement, end_time - start_time);
  }
  return response;
}

Result<std::shared_ptr<txn::TransactionManager>> HostedSession::find_transactions(
    Epoch pipelining_epoch) {
  TDB_ASSIGN(const auto account,
             context_.router.get_local_account(header_.account_id,
                                               context_.runtime.now() + kOwnershipTimeout));
  TDB_ASSIGN(auto transactions, account->get_transactions());
  if (pipelining_epoch != Epoch{} && pipelining_epoch < account->get_first_owner_epoch()) {
    log_info("refused a request that was sent to an earlier owner: account={} epoch={}",
             header_.account_name, to_number(pipelining_epoch));
    return Error{ErrorCode::kNotOwner, "the request's route is outdated"};
  }
  if (transactions_ == nullptr && !released_state_) {
    // This follows get_transactions(), since too low an epoch would be a false proof of a loss.
    owner_epoch_ = account->get_first_owner_epoch();
    takeover_epoch_ = transactions->get_replay_barrier().was_handed_over() ? Epoch{} : owner_epoch_;
  }
  return transactions;
}

Result<std::string> HostedSession::compute_required_token() const {
  if (!caller_ || caller_ == net::PeerRole::kServer) {
    return std::string();
  }
  return compute_resume_token(*transactions_, header_);
}

Result<void> HostedSession::create_sql_session() {
  auto session = sql::Session::create(
      {context_.runtime, context_.sql_options, services_, transactions_}, header_.identity);
  handle_.attach_session(session.get());
  session_ = std::move(session);
  if (handle_.is_connection_closed()) {
    return Error{ErrorCode::kCancelled, "the session's connection is closed"};
  }
  return {};
}

Result<void> HostedSession::create_session(const SessionRegistry::AddOptions& options) {
  TDB_TRY(create_sql_session());
  TDB_TRY(
      context_.registry.add_session(header_.account_id, get_session_number(), handle_, options));
  runner_.emplace(*session_, header_.capabilities);
  return {};
}

void HostedSession::report_slow_query(std::string_view statement, Duration duration) {
  context_.counters.increment(&ServerStatistics::slow_query_count);
  if (context_.options.slow_query_hook) {
    context_.options.slow_query_hook(
        {header_.account_name, header_.identity.login_name, session_->get_database(),
         redact_statement(statement, session_->get_status(), session_->get_client_charset()),
         duration});
  }
}

}  // namespace tenantdb::mysql
