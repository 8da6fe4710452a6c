#include "mysql/gateway/routed_session.h"

#include "base/log.h"
#include "mysql/gateway/recovery_policy.h"
#include "mysql/gateway/remote_backend.h"
#include "mysql/owner/hosted_session.h"

namespace tenantdb::mysql {
namespace {

// After a switch, sessions with a statement to run change owner at once. Idle ones are woken by the
// HandoverTracker and then wait for one to two times this delay, so that they do not lengthen the
// others' stall; a command ends the wait.
constexpr Duration kIdleResumeDelay = 50ms;
constexpr Duration kIdleResumeRetryDelay = 500ms;
// Bounds each wait for a route, so that a closed client is noticed.
constexpr Duration kRouteWaitInterval = 250ms;
constexpr Duration kRouteErrorDelay = 10ms;

constexpr Response kClosedResponse{.completion = Completion::kClosed};

bool is_final(const Response& response) {
  return response.completion == Completion::kAnswered ||
         response.completion == Completion::kClosed ||
         response.completion == Completion::kNeedsFile;
}

}  // namespace

RoutedSession::RoutedSession(Context& context, net::Stream& client,
                             std::shared_ptr<cluster::AccountRoute> account, SessionHeader header)
    : context_(context),
      client_(client),
      account_(std::move(account)),
      header_(std::move(header)),
      handover_{header_.identity.session_id, [this] { request_attention(); }},
      subscription_(
          account_->subscribe([this] { context_.handovers.track_session(account_, handover_); })) {}

RoutedSession::~RoutedSession() {
  backend_.reset();
  subscription_.reset();
  context_.handovers.remove_session(*account_, handover_);
}

Response RoutedSession::log_in(const Request& request, ReplyChannel& channel) {
  const Response response =
      attach_backend(request, channel, context_.runtime.now() + context_.options.routing_timeout);
  return response.completion == Completion::kNotOwner ? report_missing_owner(channel) : response;
}

Response RoutedSession::execute(Request request, ReplyChannel& channel) {
  if ((needs_attention_ || account_->get_version() != handover_.route_version) &&
      !check_backend(channel)) {
    return kClosedResponse;
  }
  const std::size_t text_bytes = request.text.size();
  while (true) {
    Response response = attempt_request(request, channel);
    if (is_final(response)) {
      response.executed_text_bytes += text_bytes - request.text.size();
      return response;
    }
    if (!prepare_next_attempt(request, response)) {
      context_.counters.increment(&ServerStatistics::unknown_outcome_count);
      log_info("closed a connection whose commit has an unknown outcome: account={} server={}",
               header_.account_name, route_->server);
      return {.completion = Completion::kOutcomeUnknown};
    }
    if (backend_ != nullptr) {
      detach_backend();
    }
    if (client_.is_closed()) {
      return kClosedResponse;
    }
  }
}

Response RoutedSession::attempt_request(const Request& request, ReplyChannel& channel) {
  if (backend_ == nullptr) {
    const Response resumed = resume_session(
        channel, context_.runtime.now() + context_.options.routing_timeout, &request);
    if (resumed.completion == Completion::kOwnerLost) {
      return resumed;
    }
    if (backend_ == nullptr) {
      return resumed.completion == Completion::kNotOwner ? report_missing_owner(channel)
                                                         : kClosedResponse;
    }
  }
  return run_on_backend(request, channel);
}

std::optional<TimePoint> RoutedSession::follow_owner(ReplyChannel& channel) {
  if (!needs_attention_ && backend_ != nullptr) [[likely]] {
    return follow_time_ = kNoDeadline;
  }
  if (follow_time_ == kNoDeadline) {
    follow_time_ = add_jitter(kIdleResumeDelay);
  }
  if (context_.runtime.now() < follow_time_) {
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
  return follow_time_ = backend_ != nullptr ? kNoDeadline : add_jitter(kIdleResumeRetryDelay);
}

void RoutedSession::request_attention() {
  needs_attention_ = true;
  client_.interrupt_read();
}

bool RoutedSession::check_backend(ReplyChannel& channel) {
  needs_attention_ = false;
  if (backend_ == nullptr) {
    return true;
  }
  Completion health = backend_->check_health();
  const std::uint64_t version = account_->get_version();
  if (health == Completion::kAnswered && version != route_->version) {
    const auto route = account_->get_route(context_.runtime.now() + kRouteWaitInterval);
    if (route && (*route)->server != route_->server) {
      health = Completion::kNotOwner;
    } else {
      // The account may have left and come back, or have been dropped. Only the server knows.
      health = run_on_backend({RequestKind::kCheckOwnership}, channel).completion;
      if (health == Completion::kAnswered) {
        route_ = route ? *route : route_;
        handover_.route_version = std::max(version, route_->version);
      }
    }
  }
  if (health != Completion::kAnswered) {
    detach_backend();
  }
  return health != Completion::kClosed;
}

void RoutedSession::detach_backend() {
  state_ = backend_->export_state();
  backend_.reset();
}

Response RoutedSession::attach_backend(const Request& first_request, ReplyChannel& channel,
                                       TimePoint deadline, const Request* next_request) {
  for (TimePoint now = context_.runtime.now(); now < deadline; now = context_.runtime.now()) {
    const TimePoint until = std::min(deadline, now + kRouteWaitInterval);
    auto route = route_ ? account_->get_next_route(*route_, until) : account_->get_route(until);
    if (route.has_error(ErrorCode::kNotFound)) {
      return reply_with_error(channel, kAccessDenied, "Access denied: the account was dropped");
    }
    if (route) {
      // A server that has just taken the account over is as likely to answer as any owner. On a
      // retry, a write that was sent along would needlessly get an unknown outcome.
      const bool is_new_owner = route_ != nullptr && route_->server != (*route)->server;
      route_ = std::move(*route);
      backend_ = create_backend();
      const bool is_pipelined =
          next_request != nullptr && is_new_owner && backend_->pipeline_request(*next_request);
      const Response response = run_on_backend(first_request, channel);
      if (response.completion != Completion::kAnswered || response.error_code != 0) {
        backend_.reset();
      } else {
        handover_.route_version = route_->version;
      }
      if (is_final(response) || (is_pipelined && response.completion == Completion::kOwnerLost)) {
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

std::unique_ptr<Backend> RoutedSession::create_backend() {
  if (route_->local_account != nullptr) {
    return std::make_unique<HostedSession>(context_, header_, [this] { client_.shut_down(); });
  }
  return std::make_unique<RemoteBackend>(RemoteBackend::Dependencies{context_, *account_, client_},
                                         route_, header_, state_, [this] { request_attention(); });
}

Response RoutedSession::resume_session(ReplyChannel& channel, TimePoint deadline,
                                       const Request* next_request) {
  return attach_backend({RequestKind::kResume, state_.settings, state_.progress}, channel, deadline,
                        next_request);
}

Response RoutedSession::run_on_backend(const Request& request, ReplyChannel& channel) {
  const Response response = backend_->execute(request, channel);
  if (response.session) {
    summary_ = *response.session;
  }
  return response;
}

bool RoutedSession::prepare_next_attempt(Request& request, const Response& response) const {
  if (response.completion == Completion::kOutcomeUnknown) {
    return false;
  }
  if (response.completion == Completion::kNotOwner) {
    request.text.remove_prefix(std::min(request.text.size(), response.executed_text_bytes));
    request.has_file &= response.executed_text_bytes == 0;
    return true;
  }
  const Recovery recovery = choose_recovery(request, summary_.status, response.has_sent_rows);
  if (recovery == Recovery::kAbort) {
    request = {RequestKind::kAbort};
  }
  return recovery != Recovery::kDisconnect;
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
