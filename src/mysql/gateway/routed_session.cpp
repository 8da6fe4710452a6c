#include "mysql/gateway/routed_session.h"

#include <absl/cleanup/cleanup.h>

#include "base/log.h"
#include "base/task.h"
#include "mysql/gateway/remote_backend.h"
#include "mysql/owner/hosted_session.h"
#include "net/rpc_relay.h"

namespace tenantdb::mysql {
namespace {

// After a cutover, sessions with a statement to run change owner at once. Idle ones are woken by
// the HandoverTracker and then wait for one to two times this delay, so that they do not lengthen
// the others' stall; a command ends the wait.
constexpr Duration kIdleResumeDelay = 50ms;
constexpr Duration kIdleResumeRetryDelay = 500ms;
// After this idle time, a connection no longer keeps its account from eviction.
constexpr Duration kAccountReleaseDelay = 5s;
// Bounds each wait for a route, so that a closed client is noticed.
constexpr Duration kRouteWaitInterval = 250ms;
constexpr Duration kRouteErrorDelay = 10ms;
// The last established backend and the newest attempts, any of which may hold the transactions.
constexpr std::size_t kMaxAbandonedBackendCount = 4;

using RequestState = sql::RequestMachine::State;

constexpr Response kClosedResponse{.completion = Completion::kClosed};

bool is_final(const Response& response) {
  return has_reply(response.completion) || response.completion == Completion::kClosed;
}

}  // namespace

RoutedSession::RoutedSession(Context& context, net::Stream& client,
                             std::shared_ptr<cluster::AccountRoute> account, SessionHeader header)
    : Session(header.identity.session_id),
      context_(context),
      client_(client),
      account_(std::move(account)),
      header_(std::move(header)),
      statement_count_(context.runtime.now().time_since_epoch().count()),
      subscription_(
          account_->subscribe([this] { context_.handovers.track_session(account_, *this); })) {
  context_.handovers.add_session(*account_, *this);
}

RoutedSession::~RoutedSession() {
  replace_backend(nullptr);
  abandoned_backends_.clear();
  subscription_.reset();
  context_.handovers.remove_session(account_, *this);
}

Response RoutedSession::log_in(const Request& request, ReplyChannel& channel) {
  const Response response =
      attach_backend(request, channel, context_.runtime.now() + context_.options.routing_timeout);
  return response.completion == Completion::kNotOwner ? report_missing_owner(channel) : response;
}

// Each statement is a request of its own, so that a lost owner leaves at most one in doubt.
Response RoutedSession::execute(Request request, ReplyChannel& channel) {
  const std::size_t text_bytes = request.text.size();
  bool may_tolerate_close = false;
  const absl::Cleanup end_tolerance = [&] {
    if (may_tolerate_close) {
      client_.set_tolerates_peer_close(false);
    }
  };
  while (true) {
    request.statement_number = ++statement_count_;
    activity_.set_statement(request.get_statement_text(), context_.runtime.now(),
                            request.statement_number);
    Response response = execute_statement(request, channel);
    if (response.completion == Completion::kSuspended) [[unlikely]] {
      may_tolerate_close = true;
      response = finish_call(request, response, channel);
    }
    activity_.set_statement({}, context_.runtime.now());
    if (response.completion != Completion::kHasMoreStatements) {
      response.executed_text_bytes = text_bytes - request.text.size();
      return response;
    }
    request.text.remove_prefix(std::min(request.text.size(), response.executed_text_bytes));
    request.previous_statement_number = request.statement_number;
    request.data = {};
    request.has_file = false;
    if (channel.get_writer().get_bytes().size() >= kFlushThresholdBytes) {
      // Drivers return with the first reply, and the application may then disconnect. The script
      // is finite, so the time limit on discarded writes restarts.
      may_tolerate_close = true;
      client_.set_tolerates_peer_close(true);
      if (!channel.flush()) {
        return kClosedResponse;
      }
    }
    yield_if_due();
  }
}

Response RoutedSession::finish_call(const Request& request, const Response& suspension,
                                    ReplyChannel& channel) {
  constexpr std::size_t kMaxListedTextBytes = 1024;
  const Request continuation{.kind = RequestKind::kContinueCall,
                             .text = request.get_statement_text().substr(0, kMaxListedTextBytes),
                             .allows_multiple_statements = suspension.executed_text_bytes != 0,
                             .has_binary_rows = request.kind == RequestKind::kExecute,
                             .statement_number = request.statement_number};
  Response response = suspension;
  bool tolerates_close = false;
  while (response.completion == Completion::kSuspended) {
    const bool has_output = !channel.get_writer().get_bytes().empty();
    // Drivers return with the first result set, and the application may then disconnect. A call
    // may be endless, so it restarts the time limit on discarded writes only once.
    if ((has_output || response.has_sent_rows) && !std::exchange(tolerates_close, true)) {
      client_.set_tolerates_peer_close(true);
    }
    if (client_.is_closed() || (has_output && !channel.flush())) {
      return kClosedResponse;
    }
    yield_if_due();
    response = execute_statement(continuation, channel);
  }
  if (response.completion == Completion::kAnswered && response.error_code == 0 &&
      continuation.allows_multiple_statements) {
    response.completion = Completion::kHasMoreStatements;
    response.executed_text_bytes = suspension.executed_text_bytes;
  }
  return response;
}

Response RoutedSession::execute_statement(Request request, ReplyChannel& channel) {
  if ((is_backend_check_due_ || account_->get_version() != route_version ||
       (backend_ != nullptr && backend_->has_old_known_sequence())) &&
      !check_backend(channel)) {
    return kClosedResponse;
  }
  if (backend_ != nullptr && !is_local() &&
      deferrer_.try_defer(request, route_->version, *backend_, channel.get_writer())) {
    return {};
  }
  std::string trace;
  request_machine_ =
      sql::RequestMachine(/*continues_call=*/request.kind == RequestKind::kContinueCall);
  const bool had_transaction = has_transaction;
  while (true) {
    const Response response = attempt_request(request, channel);
    if (response.completion == Completion::kClosed && !trace.empty()) {
      channel.get_writer().clear();  // The client might take an error for the rest of a row.
    }
    if (is_final(response)) {
      deferrer_.record_response(response, channel.get_writer());
      return response;
    }
    const bool may_continue = request_machine_.record_failed_attempt(
        {.is_outcome_unknown = response.completion != Completion::kNotOwner,
         .has_ended_transaction = had_transaction && !has_transaction,
         .has_sent_untraced_rows = response.has_sent_rows && response.trace.empty(),
         .is_reply_withdrawn = response.is_withdrawn});
    if (response.has_sent_rows) {
      request.trace = trace = response.trace;
    }
    abandon_backend();
    if (client_.is_closed() || !may_continue) {
      return kClosedResponse;
    }
  }
}

Response RoutedSession::attempt_request(Request& request, ReplyChannel& channel) {
  if (backend_ == nullptr) {
    const bool may_pipeline = !request_machine_.is_session_outdated();
    request.is_outcome_only = request_machine_.is_outcome_only();
    const Epoch previous_epoch = summary_.takeover_epoch;
    const PacketWriter::Mark reply_start = channel.get_writer().get_mark();
    const Response resumed =
        resume_session(channel, context_.runtime.now() + context_.options.routing_timeout,
                       may_pipeline ? &request : nullptr);
    if (resumed.completion == Completion::kOwnerLost) {
      return {.completion = Completion::kOwnerLost};
    }
    if (resumed.completion == Completion::kOutcomeUnknown) {
      context_.counters.increment(&ServerStatistics::unknown_outcome_count);
      log_info("closed a connection whose commit has an unknown outcome: account={} server={}",
               header_.account_name, route_->server);
    }
    if (backend_ == nullptr && request_machine_.get_state() != RequestState::kNoEffect) {
      channel.get_writer().rewind(reply_start);  // An error would deny the commit.
      return kClosedResponse;
    }
    if (backend_ == nullptr) {
      return resumed.completion == Completion::kNotOwner ? report_missing_owner(channel)
                                                         : kClosedResponse;
    }
    request_machine_.record_resumption(summary_.takeover_epoch > previous_epoch);
    request.is_outcome_only = request_machine_.is_outcome_only();
  }
  return run_on_backend(request, channel);
}

std::optional<TimePoint> RoutedSession::follow_owner(ReplyChannel& channel) {
  is_watched.store(false, std::memory_order_relaxed);
  if (!is_backend_check_due_ && backend_ != nullptr) [[likely]] {
    return follow_time_ = kNoDeadline;
  }
  if (follow_time_ == kNoDeadline) {
    follow_time_ = add_jitter(kIdleResumeDelay);
  }
  if (context_.runtime.now() < follow_time_ && !needs_replay()) {
    return follow_time_;
  }
  if (!check_backend(channel)) {
    return std::nullopt;
  }
  if (backend_ == nullptr) {
    const Response response = resume_session(channel, context_.runtime.now() + kRouteWaitInterval);
    if (backend_ == nullptr && response.completion != Completion::kNotOwner) {
      return std::nullopt;
    }
  }
  follow_time_ = backend_ != nullptr ? kNoDeadline : add_jitter(kIdleResumeRetryDelay);
  return needs_replay() ? context_.runtime.now() + kRouteErrorDelay : follow_time_;
}

TimePoint RoutedSession::release_idle_account(TimePoint now) {
  release_time_ = release_time_.value_or(now + kAccountReleaseDelay);
  if (now >= *release_time_) [[unlikely]] {
    release_time_ = kNoDeadline;
    if (backend_ != nullptr) {
      backend_->release_account();
    }
  }
  return *release_time_;
}

bool RoutedSession::needs_replay() {
  return has_transaction && (backend_ == nullptr || takeover_version > route_version ||
                             backend_->check_health() != Completion::kAnswered);
}

void RoutedSession::wake_session() {
  request_backend_check();
  const std::lock_guard guard(backend_lock_);
  if (backend_ != nullptr) {
    backend_->interrupt_wait();
  }
}

sql::ProcessInfo RoutedSession::get_process_info() const {
  return activity_.get_process_info(header_.identity, context_.runtime.now());
}

void RoutedSession::kill_session(bool is_query_only, std::uint64_t statement_number) {
  if (!is_query_only) {
    client_.shut_down();
  }
  const std::lock_guard guard(backend_lock_);
  if (backend_ != nullptr) {
    backend_->cancel_statement(statement_number);
  }
}

// The lock keeps this from following a resumption.
void RoutedSession::check_connection_reset() {
  const std::lock_guard guard(backend_lock_);
  if (backend_ != nullptr && backend_->is_connection_reset()) {
    route_version = 0;
  }
}

void RoutedSession::request_backend_check() {
  is_backend_check_due_ = true;
  client_.interrupt_read();
}

bool RoutedSession::check_backend(ReplyChannel& channel) {
  is_backend_check_due_ = false;
  if (backend_ == nullptr) {
    return true;
  }
  Completion health = backend_->check_health();
  const std::uint64_t version = account_->get_version();
  if (health == Completion::kAnswered &&
      (version != route_->version || backend_->has_old_known_sequence())) {
    const auto route = account_->get_route(context_.runtime.now() + kRouteWaitInterval);
    // A session leaves its relay as soon as it can, since the relay's stop would end it.
    if (route && ((*route)->server != route_->server ||
                  (is_relayed_ && !net::is_relayed_address((*route)->peer_address)))) {
      health = Completion::kNotOwner;
    } else {
      // The account may have left and come back, or have been dropped. Only the server knows.
      health = run_on_backend({RequestKind::kCheckOwnership}, channel).completion;
      if (health == Completion::kAnswered) {
        route_ = route ? *route : route_;
        route_version = std::max(version, route_->version);
      }
    }
  }
  if (health != Completion::kAnswered) {
    abandon_backend();
  }
  return health != Completion::kClosed;
}

Response RoutedSession::attach_backend(Request first_request, ReplyChannel& channel,
                                       TimePoint deadline, const Request* next_request) {
  for (TimePoint now = context_.runtime.now(); now < deadline; now = context_.runtime.now()) {
    const TimePoint until = std::min(deadline, now + kRouteWaitInterval);
    auto route = route_ ? account_->get_next_route(*route_, until) : account_->get_route(until);
    if (route.has_error(ErrorCode::kNotFound)) {
      return reply_with_error(channel, kAccessDenied, "Access denied: the account was dropped");
    }
    if (route) {
      // A server that has just become the owner is as likely to answer as any. On a retry, a
      // request that was sent along would needlessly get an unknown outcome.
      const bool is_new_owner = route_ != nullptr && route_->server != (*route)->server;
      route_ = std::move(*route);
      create_backend();
      const bool has_next_request = next_request != nullptr && is_new_owner;
      const bool is_pipelined = has_next_request && backend_->pipeline_request(*next_request);
      first_request.pipelining_epoch = has_next_request ? route_->epoch : Epoch{};
      first_request.watermark = account_->get_watermark();
      const Response response = run_on_backend(first_request, channel);
      if (response.completion != Completion::kAnswered || response.error_code != 0) {
        abandon_backend();
      } else {
        abandoned_backends_.clear();
        route_version = route_->version;
      }
      if (is_final(response) ||
          (response.completion == Completion::kOutcomeUnknown && !response.is_withdrawn) ||
          (is_pipelined && response.completion == Completion::kOwnerLost)) {
        return response;
      }
    } else {
      context_.runtime.sleep_for(kRouteErrorDelay);
    }
    if (client_.is_closed()) {
      return kClosedResponse;
    }
  }
  return {.completion = Completion::kNotOwner};
}

void RoutedSession::create_backend() {
  deferrer_.cancel_recording();
  header_.backend_number = ++context_.last_backend_number;
  is_relayed_ = net::is_relayed_address(route_->peer_address);
  if (route_->local_account != nullptr) {
    replace_backend(std::make_unique<HostedSession>(context_, header_, client_));
  } else {
    replace_backend(std::make_unique<RemoteBackend>(
        RemoteBackend::Dependencies{context_, *account_, client_, *this, summary_}, route_, header_,
        [this] { request_backend_check(); },
        [this] {
          if (has_transaction || summary_.status.has_session_state) {
            context_.handovers.watch_session(account_, *this);
          }
        }));
  }
}

void RoutedSession::replace_backend(std::unique_ptr<Backend> backend) {
  const std::lock_guard guard(backend_lock_);
  backend_.swap(backend);
}

void RoutedSession::abandon_backend() {
  if (const std::lock_guard guard(backend_lock_); backend_ != nullptr) {
    abandoned_backends_.push_back(std::move(backend_));
  }
  std::erase_if(abandoned_backends_,
                [](const auto& backend) { return !backend->prepare_replacement(); });
  if (abandoned_backends_.size() > kMaxAbandonedBackendCount) {
    abandoned_backends_.erase(abandoned_backends_.begin() + 1);
  }
}

Response RoutedSession::resume_session(ReplyChannel& channel, TimePoint deadline,
                                       const Request* next_request) {
  const std::string journal = journal_.encode();
  return attach_backend({.kind = RequestKind::kResume,
                         .text = state_.settings,
                         .data = state_.progress,
                         .statement_number = activity_.get_statement_number(),
                         .known_sequence = summary_.known_sequence,
                         .is_outcome_unknown = request_machine_.is_session_outdated(),
                         .has_no_commit = request_machine_.get_state() == RequestState::kNoEffect,
                         .journal = journal},
                        channel, deadline, next_request);
}

Response RoutedSession::run_on_backend(const Request& request, ReplyChannel& channel) {
  may_leave_locks |= request.kind == RequestKind::kReset && has_transaction;
  const Response response = backend_->execute(request, channel);
  release_time_.reset();
  may_leave_locks |= !has_reply(response.completion);
  if (response.session) {
    // Before the client gets the reply. A refused session has not shown that it has those commits.
    if (has_reply(response.completion) &&
        (response.error_code == 0 || !opens_session(request.kind)) &&
        response.session->known_sequence != summary_.known_sequence) {
      account_->raise_watermark({response.session->owner_epoch, response.session->known_sequence});
    }
    summary_ = *response.session;
    may_leave_locks |= summary_.status.has_session_state;
    has_transaction.store(summary_.transaction_id != TransactionId{}, std::memory_order_relaxed);
    revocation_count.store(summary_.revocation_count, std::memory_order_relaxed);
    journal_.record_request(request, response, state_.progress);
    if (std::optional<std::string> old_settings = backend_->update_state(state_)) {
      activity_.set_database(state_.database);
      journal_.record_old_settings(std::move(*old_settings));
    }
  }
  return response;
}

Response RoutedSession::report_missing_owner(ReplyChannel& channel) const {
  write_error(channel.get_writer(), kAccountUnavailable,
              fmt::format("The account has no reachable server: routing_timeout={}s",
                          to_seconds(context_.options.routing_timeout)));
  return kClosedResponse;
}

TimePoint RoutedSession::add_jitter(Duration delay) {
  return context_.runtime.now() + delay +
         Duration(context_.runtime.generate_random() % delay.count());
}

}  // namespace tenantdb::mysql
