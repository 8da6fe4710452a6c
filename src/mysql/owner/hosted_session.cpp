#include "mysql/owner/hosted_session.h"

#include "base/log.h"
#include "cluster/node.h"
#include "cluster/router.h"
#include "mysql/owner/reply_trace.h"
#include "mysql/owner/resume_token.h"
#include "mysql/owner/session_killer.h"
#include "mysql/owner/session_recovery.h"
#include "mysql/owner/slow_query.h"
#include "mysql/protocol/native_password.h"
#include "sql/access/logins.h"
#include "sql/inspect.h"
#include "sql/inspect/account_control.h"
#include "sql/inspect/catch_errors.h"
#include "sql/inspect/session_revocations.h"
#include "sql/types/collation.h"
#include "txn/account.h"
#include "txn/replay_barrier.h"

namespace tenantdb::mysql {
namespace {

// How long a session waits for this server to complete a cutover, before its gateway routes again.
constexpr Duration kOwnershipTimeout = 500ms;
constexpr Duration kDirectoryTimeout = 10s;
// Released settings do not count against the account's memory limit.
constexpr std::size_t kMaxReleasedSettingsBytes = 64 << 10;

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
    session_->release_transactions(retains_transactions_);
  }
  if (session_ != nullptr || released_state_) {
    context_.registry.remove_session(header_.account_id, to_number(header_.identity.session_id),
                                     *this, expects_resumption_ || retains_transactions_);
  }
}

Response HostedSession::execute(const Request& request, ReplyChannel& channel) {
  Response response = dispatch_request(request, channel);
  if (runner_) {
    if (has_reply(response.completion)) {
      known_sequence_ = std::max({known_sequence_, transactions_->get_visible_sequence(),
                                  session_->get_last_commit_sequence()});
    }
    response.session = {session_->get_status(), session_->get_wait_timeout(),
                        known_sequence_,        session_->get_transaction_id(),
                        takeover_epoch_,        session_->get_authentication().generation};
  }
  return response;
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
  activity_.set_database(state.database);
  return old_settings;
}

void HostedSession::cancel_statement(std::uint64_t statement_number) {
  const std::lock_guard guard(lock_);
  killed_statement_number_ = std::max<std::uint64_t>(killed_statement_number_, statement_number);
  if (session_ != nullptr && !is_resuming_ &&
      statement_number == activity_.get_statement_number()) {
    session_->cancel();
  }
}

void HostedSession::defer_error(std::uint64_t statement_number,
                                std::shared_ptr<KillCommit> commit) {
  const std::lock_guard guard(lock_);
  if (statement_number > deferred_statement_number_) {
    deferred_statement_number_ = statement_number;
    kill_commit_ = std::move(commit);
  }
}

bool HostedSession::wait_for_kill_commit(std::uint64_t statement_number) {
  std::unique_lock lock(lock_);
  const auto commit = statement_number == deferred_statement_number_ ? kill_commit_ : nullptr;
  lock.unlock();
  if (commit != nullptr) {
    commit->finished.wait();
  }
  return commit == nullptr || !commit->is_owner_lost;
}

bool HostedSession::is_statement_killed() const {
  const std::uint64_t number = killed_statement_number_;
  return number != 0 && !is_resuming_ && number == activity_.get_statement_number();
}

bool HostedSession::is_waiting_without_client() const {
  if (local_client_ == nullptr || !local_client_->is_closed()) {
    return false;
  }
  const std::lock_guard guard(lock_);
  return session_ != nullptr && session_->is_waiting() && get_process_info().elapsed_seconds > 0;
}

// The connection closes first, so that the client gets no error for a statement that may run again.
void HostedSession::close_connection() {
  close_connection_();
  const std::lock_guard guard(lock_);
  is_connection_closed_ = true;
  if (session_ != nullptr) {
    session_->cancel_all_statements();
  }
}

bool HostedSession::prepare_replacement() {
  if (!is_connection_closed_) {
    retain_transactions();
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
  std::unique_lock lock(lock_);
  const std::unique_ptr<sql::Session> session = std::move(session_);
  lock.unlock();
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
    return {.completion = is_connection_closed_ ? Completion::kClosed : Completion::kNotOwner};
  }
  if (is_connection_closed_ || (opens_session(request.kind) ? session_ != nullptr : !runner_)) {
    return {.completion = Completion::kClosed};
  }
  switch (request.kind) {
    case RequestKind::kLogIn:
      return log_in(request, channel);
    case RequestKind::kResume: {
      activity_.set_statement({}, context_.runtime.now(), request.statement_number);
      is_resuming_ = true;
      const Response response = resume_session(request, channel);
      is_resuming_ = false;
      return response;
    }
    case RequestKind::kCheckOwnership: {
      const auto current = find_transactions();
      return {.completion = current && *current == transactions_ ? Completion::kAnswered
                                                                 : Completion::kNotOwner};
    }
    case RequestKind::kReset:
      // A move may have carried the locks. The resumption on the new owner then frees them.
      session_->reset();
      if (!transactions_->confirm_serving()) {
        return {.completion = Completion::kNotOwner};
      }
      [[fallthrough]];
    default:
      return run_traced_request(request, channel);
  }
}

Response HostedSession::run_traced_request(const Request& request, ReplyChannel& channel) {
  {
    const std::lock_guard guard(lock_);
    activity_.set_statement_number(request.statement_number);
  }
  const PacketWriter::Mark reply_start = channel.get_writer().get_mark();
  channel.set_requested_timeout({});
  TracedReply reply(request, *session_, channel, traces_);
  Response response = request.kind == RequestKind::kQuery || request.kind == RequestKind::kExecute
                          ? run_statement(request, reply)
                          : runner_->run_request(request, reply);
  channel.raise_requested_timeout(session_->get_write_timeout());
  if (response.error_code != 0 && !wait_for_kill_commit(request.statement_number)) [[unlikely]] {
    // As if this server had failed before the reply: the gateway gets neither it nor the new state.
    PacketWriter& writer = channel.get_writer();
    writer.rewind(response.has_sent_rows ? PacketWriter::Mark{0, static_cast<std::uint8_t>(
                                                                     writer.get_sequence_id() - 1)}
                                         : reply_start);
    runner_.reset();
    response = {.completion = Completion::kOutcomeUnknown, .has_sent_rows = response.has_sent_rows};
  }
  // A statement that may run again can still be killed. Any reply to a remote gateway can be lost.
  activity_.set_statement(
      {}, context_.runtime.now(),
      has_reply(response.completion) && !is_forwarded() ? 0 : request.statement_number);
  if (has_reply(response.completion)) {
    if (session_->get_transaction_id() == TransactionId{} || !session_->is_statement_replayable()) {
      return response;
    }
    reply.update_trace();
  }
  response.trace = traces_.back();
  return response;
}

Response HostedSession::log_in(const Request& request, ReplyChannel& channel) {
  auto transactions = find_transactions();
  if (!transactions) {
    return report_account_error(transactions.error(), channel);
  }
  known_sequence_ = (*transactions)->get_visible_sequence();
  // A replaced owner has old passwords.
  if (const Result<void> owned = (*transactions)->check_ownership(); !owned) {
    return report_account_error(owned.error(), channel);
  }
  transactions_ = std::move(*transactions);

  const sql::SessionIdentity& identity = header_.identity;
  ByteReader credentials(request.data);
  const std::string_view challenge = credentials.read_bytes(kChallengeBytes);
  const std::string_view auth_response = credentials.get_remaining();
  const auto catalog = sql::CatalogCache::get_current(*transactions_);
  const Result<const sql::Login*> match = sql::catch_errors(
      [&] { return sql::find_cached_login(*catalog, identity.login_name, identity.client_host); });
  if (!match.ok()) {
    return report_account_error(match.error(), channel);
  }
  const sql::Credentials* const login = *match != nullptr ? &(*match)->credentials : nullptr;
  if (login == nullptr || !credentials.ok() ||
      !verify_password(login->password_hash, challenge, auth_response) ||
      (login->requires_tls && (header_.capabilities & kClientSsl) == 0)) {
    return reply_with_error(channel, kAccessDenied, "Access denied");
  }
  if (login->is_locked) {
    return reply_with_error(channel, kLoginLocked, "Access denied, this account is locked");
  }
  if (login->has_password_expired(context_.runtime.get_wall_time())) {
    return reply_with_error(channel, kPasswordExpired,
                            "The password has expired; the account's main login can set a new one");
  }

  // Ids outside this range mean nothing to MariaDB either, and select the default.
  constexpr std::uint16_t kMaxKnownCollationId = 247;
  if (identity.collation_id != 0 && identity.collation_id <= kMaxKnownCollationId &&
      sql::find_collation(identity.collation_id) == nullptr) {
    return reply_with_error(channel, kNotSupported,
                            fmt::format("The client's character set or collation is not supported: "
                                        "collation_id={}",
                                        identity.collation_id));
  }

  const auto limits = sql::get_account_limits(*transactions_);
  if (!limits) {
    return report_account_error(limits.error(), channel);
  }
  auto token = compute_required_token();
  if (!token) {
    return report_account_error(token.error(), channel);
  }
  resume_token_ = std::move(*token);
  const std::size_t max_count =
      limits->max_connections.value_or(context_.sql_options.max_connections);
  if (const Result<void> created = create_session({.max_count = max_count}); !created) {
    if (!created.has_error(ErrorCode::kResourceExhausted)) {
      return report_account_error(created.error(), channel);
    }
    context_.counters.increment(&ServerStatistics::refused_connection_count);
    return reply_with_error(
        channel, kTooManyAccountConnections,
        fmt::format("User {} already has more than 'max_user_connections' active connections ({})",
                    identity.login_name, max_count));
  }
  // The session is registered by now, so a later suspension or revocation closes it.
  const Result<std::uint64_t> generation = sql::get_session_generation(*transactions_);
  if (!generation.ok()) {
    runner_.reset();
    return report_account_error(generation.error(), channel);
  }
  // COM_CHANGE_USER must not revive a killed connection.
  if (const Result<bool> is_revoked =
          sql::is_session_revoked(*transactions_, identity.session_id, *generation);
      !is_revoked.ok() || *is_revoked) {
    runner_.reset();
    return is_revoked.ok() ? Response{.completion = Completion::kClosed}
                           : report_account_error(is_revoked.error(), channel);
  }
  session_->set_authentication({sql::LoginIdentity{(*match)->host, (*match)->id}, *generation});
  transactions_->roll_back_unresumed(identity.session_id);  // Those from before COM_CHANGE_USER.
  if (const Result<bool> is_suspended = sql::is_account_suspended(*transactions_);
      !is_suspended.ok() || *is_suspended) {
    runner_.reset();
    return is_suspended.ok()
               ? reply_with_error(channel, kLoginLocked, "Access denied, this account is suspended")
               : report_account_error(is_suspended.error(), channel);
  }
  if (const Result<void> loaded =
          session_->load_account_defaults((header_.capabilities & kClientInteractive) != 0);
      !loaded) {
    runner_.reset();
    return report_account_error(loaded.error(), channel);
  }
  const Response response = request.text.empty() ? runner_->reply_with_ok(channel)
                                                 : runner_->use_database(request.text, channel);
  if (response.completion != Completion::kAnswered || response.error_code != 0) {
    runner_.reset();
  }
  return response;
}

Response HostedSession::resume_session(const Request& request, ReplyChannel& channel) {
  auto transactions = find_transactions(request.pipelining_epoch);
  if (!transactions) {
    return report_account_error(transactions.error(), channel);
  }
  known_sequence_ = (*transactions)->get_visible_sequence();
  const bool lacks_commits = known_sequence_ < request.known_sequence;
  // On a replaced owner the session must not resume, so that the gateway's routing timeout applies.
  // The first attempt at a new owner saves that round trip: its statement confirms by itself.
  if (request.pipelining_epoch == Epoch{} || lacks_commits) {
    if (const Result<void> owned = (*transactions)->check_ownership(); !owned) {
      return report_account_error(owned.error(), channel);
    }
  }
  // Sequences that repeat would match one request with the receipt of another.
  if (lacks_commits) {
    log_warning(
        "closed a session that has seen a commit which this owner lacks: account={} sequence={}",
        header_.account_name, to_number(request.known_sequence));
    return {.completion = Completion::kClosed};
  }
  transactions_ = std::move(*transactions);
  auto token = compute_required_token();
  if (!token) {
    return report_account_error(token.error(), channel);
  }
  if (!starts_with_token(request.text, *token)) {
    return reply_with_error(channel, kAccessDenied, "Access denied: invalid resume token");
  }
  resume_token_ = std::move(*token);
  Result<void> result = create_session(
      {.excludes_delayed_backends = request.is_outcome_unknown, .is_resumption = true});
  if (result) {
    if (const Result<bool> is_suspended = sql::is_account_suspended(*transactions_);
        !is_suspended.ok() || *is_suspended) {
      runner_.reset();
      return is_suspended.ok() ? Response{.completion = Completion::kClosed}
                               : report_account_error(is_suspended.error(), channel);
    }
    result = SessionRecovery({context_.counters, *transactions_, *session_, *runner_}, header_,
                             request, resume_token_.size())
                 .recover_session();
  }
  if (result) {
    result = check_connection_id();
  }
  if (result) {
    result = load_statement_revocation(request.statement_number);
  }
  if (!result) {
    runner_.reset();
    if (result.has_error(ErrorCode::kPermissionDenied)) {
      return {.completion = Completion::kClosed};
    }
    if (!result.has_error(ErrorCode::kOutcomeUnknown)) {
      return report_account_error(result.error(), channel);
    }
    log_warning("cannot tell whether a statement has committed: account={}: {}",
                header_.account_name, result.error().message);
    return {.completion = Completion::kOutcomeUnknown};
  }
  const KillOrder order = context_.registry.remove_pending_session(
      header_.account_id, to_number(header_.identity.session_id), request.statement_number);
  if (order == KillOrder::kConnection) {
    session_->reset();
    runner_.reset();
    return {.completion = Completion::kClosed};
  }
  if (order == KillOrder::kQuery) {
    cancel_statement(request.statement_number);
    session_->cancel_interrupted_statement();
  }
  context_.counters.increment(&ServerStatistics::resumed_session_count);
  return {};
}

Response HostedSession::run_statement(const Request& request, ReplyChannel& channel) {
  transactions_->get_replay_barrier().wait_for_replays();
  const std::string_view statement = request.get_statement_text();
  const TimePoint start_time = context_.runtime.now();
  activity_.set_statement(statement, start_time - session_->get_interrupted_duration(),
                          request.statement_number);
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
  if (transactions_ == nullptr && !released_state_ &&
      !transactions->get_replay_barrier().was_handed_over()) {
    takeover_epoch_ = account->get_first_owner_epoch();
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
      {context_.runtime, context_.sql_options, *this, transactions_}, header_.identity);
  const std::lock_guard guard(lock_);
  session_.swap(session);
  if (is_connection_closed_) {
    return Error{ErrorCode::kCancelled, "the session's connection is closed"};
  }
  return {};
}

Result<void> HostedSession::create_session(const SessionRegistry::Admission& admission) {
  TDB_TRY(create_sql_session());
  TDB_TRY(context_.registry.add_session(header_.account_id, to_number(header_.identity.session_id),
                                        *this, admission));
  runner_.emplace(*session_, header_.capabilities);
  return {};
}

Result<void> HostedSession::check_connection_id() {
  TDB_ASSIGN(const bool is_revoked,
             sql::is_connection_id_revoked(*transactions_, header_.identity.connection_id,
                                           header_.identity.login_name,
                                           session_->get_authentication().generation));
  if (is_revoked) {
    session_->reset();
    return Error{ErrorCode::kPermissionDenied, "the session's connection id has been revoked"};
  }
  return {};
}

Result<void> HostedSession::load_statement_revocation(std::uint64_t statement_number) {
  TDB_ASSIGN(
      const bool is_revoked,
      sql::is_statement_revoked(*transactions_, header_.identity.session_id, statement_number));
  if (is_revoked) {
    cancel_statement(statement_number);
  }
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

sql::ProcessInfo HostedSession::get_process_info() const {
  return activity_.get_process_info(header_.identity, context_.runtime.now());
}

Result<void> HostedSession::claim_login_name(std::string_view name) {
  return context_.node->claim_login(header_.account_id, std::string(name),
                                    context_.runtime.now() + kDirectoryTimeout);
}

Result<void> HostedSession::release_login_name(std::string_view name) {
  return context_.node->release_login(header_.account_id, std::string(name),
                                      context_.runtime.now() + kDirectoryTimeout,
                                      [this] { return transactions_->confirm_serving(); });
}

std::vector<sql::ProcessInfo> HostedSession::list_processes() {
  return context_.registry.list_processes(header_.account_id);
}

Result<void> HostedSession::kill_connection(const sql::KillRequest& request,
                                            absl::FunctionRef<bool()> is_interrupted) {
  std::optional<sql::KillOrigin> origin;
  if (const std::uint64_t statement_number = activity_.get_statement_number()) {
    origin = {header_.identity.session_id, statement_number};
  }
  return SessionKiller(context_.runtime, context_.registry, header_.account_id, *transactions_,
                       is_interrupted, origin)
      .kill_connection(request);
}

}  // namespace tenantdb::mysql
