#include "cluster/replication/copy_check.h"

#include "base/probe.h"
#include "cluster/peer_protocol.h"

namespace tenantdb::cluster {
namespace {

constexpr Duration kRequestTimeout = 10s;
constexpr Duration kCancelPollInterval = 100ms;

void compare_head(txn::Account& copy, const changelog::Head& head, wire::CopyCondition& reply) {
  const bool is_beyond_end = head.sequence > copy.get_progress().sequenced.sequence;
  const Result<changelog::Head> own_head = copy.find_head(head.sequence);
  reply.set_lacks_commits(own_head.ok() ? *own_head != head : is_beyond_end);
  reply.set_cannot_compare(!own_head.ok());
}

Result<CopyCondition> run_check(ReplicationContext& context, const CopyCheck::Request& request,
                                const std::atomic<bool>& is_cancelled) {
  if (request.damaged_copy) {
    const std::lock_guard guard(context.verification_mutex);
    if (is_cancelled || request.damaged_copy->verify_contents().ok()) {
      return Error{ErrorCode::kCancelled, "the check is no longer needed"};
    }
  }
  if (!request.location) {
    return Error{ErrorCode::kNotFound, "there is no other copy"};
  }
  if (request.retired_copy) {
    TDB_TRY(context.registration.save_placement_revision(request.retirement_revision));
  }
  for (const CopyLocation& standby : request.standbys) {
    TDB_ASSIGN(
        const CopyCondition condition,
        run_check(context,
                  {.account_id = request.account_id, .location = standby, .requires_history = true},
                  is_cancelled));
    if (condition == CopyCondition::kNeedsHistory) {
      return condition;
    }
  }
  TDB_ASSIGN(const std::string address,
             context.addresses.resolve_address(request.location->server,
                                               context.directory.make_deadline()));
  const auto stream = context.rpc.open_stream(address, net::Lane::kBulk, kCopyCheckMethod);
  wire::CopyCheck message;
  message.set_account_id(to_number(request.account_id));
  message.set_copy_id(to_number(request.location->copy_id));
  message.set_requires_history(request.requires_history);
  if (const auto& copy = request.retired_copy) {
    // A crash leaves acknowledged commits in doubt, and a recovery may have omitted them.
    const txn::Progress progress = copy->get_progress();
    if (const Result<changelog::Head> head =
            request.may_have_diverged ? progress.sequenced : copy->find_head(progress.committed);
        head.ok()) {
      *message.mutable_committed_head() = to_wire(*head);
    }
  }
  if (request.max_age) {
    message.set_max_age_ns(request.max_age->count());
  }
  TDB_TRY(send_message(*stream, message));
  wire::CopyCondition reply;
  Result<void> received;
  do {
    received = receive_message(*stream, reply, context.runtime.now() + kCancelPollInterval);
  } while (received.has_error(ErrorCode::kTimeout) && !is_cancelled);
  if (received.has_error(ErrorCode::kUnavailable)) {
    // The server may have restarted at another address.
    std::ignore = context.addresses.refresh_address(request.location->server,
                                                    context.directory.make_deadline());
  }
  TDB_TRY(received);
  if (reply.needs_history()) {
    return CopyCondition::kNeedsHistory;
  }
  const bool is_compared = message.has_committed_head() && !reply.cannot_compare();
  if (reply.lacks_commits() || (request.may_have_diverged && !is_compared)) {
    return CopyCondition::kLacksCommits;
  }
  return reply.has_log_damage() ? CopyCondition::kLogDamaged : CopyCondition::kIntact;
}

}  // namespace

CopyCheckService::CopyCheckService(ReplicationContext& context) : context_(context) {
  context.rpc.register_stream_handler(kCopyCheckMethod,
                                      std::bind_front(&CopyCheckService::serve_check, this));
}

Result<void> CopyCheckService::serve_check(net::RpcStream& stream) {
  wire::CopyCheck request;
  TDB_TRY(receive_message(stream, request, context_.runtime.now() + kRequestTimeout));
  const auto copy =
      context_.store.find_copy({AccountId{request.account_id()}, CopyId{request.copy_id()}});
  if (!copy || copy->is_awaiting_snapshot()) {
    return make_error(ErrorCode::kNotFound, "the copy is missing: server={} copy_id={:016x}",
                      context_.identity.name, request.copy_id());
  }
  wire::CopyCondition reply;
  // No weaker condition is safe: a source that lacks a file now may be about to receive it.
  if (request.requires_history()) {
    TDB_ASSIGN(const std::string history_sources, copy->read_history_sources());
    if (!history_sources.empty()) {
      reply.set_needs_history(true);
      return send_message(stream, reply);
    }
  }
  if (request.has_committed_head()) {
    compare_head(*copy, from_wire(request.committed_head()), reply);
  }
  if (reply.lacks_commits()) {
    return send_message(stream, reply);
  }
  const TimePoint min_time = context_.runtime.now() - Duration(request.max_age_ns());
  if (request.has_max_age_ns() && copy->get_verification_time() < min_time) {
    const std::lock_guard guard(context_.verification_mutex);
    if (stream.is_closed()) {
      return {};
    }
    TDB_PROBE("cluster.copy_verified_for_peer");
    const Result<txn::AccountContents> contents = copy->verify_contents();
    // The verification time advances if the error is only in the change logs.
    if (!copy->get_tolerated_damage() || copy->get_verification_time() < min_time) {
      TDB_TRY(contents);
    }
  }
  if (std::optional<Error> reason = copy->get_quarantine_reason()) {
    return std::move(*reason);
  }
  const std::optional<txn::ToleratedDamage> damage = copy->get_tolerated_damage();
  if (damage && damage->affects_tables) {
    return damage->error;
  }
  reply.set_has_log_damage(damage.has_value());
  return send_message(stream, reply);
}

CopyCheck::CopyCheck(ReplicationContext& context, Request request, std::function<void()> notify) {
  context.copy_checks.submit(
      [&context, state = state_, request = std::move(request), notify = std::move(notify)] {
        if (!state->is_cancelled) {
          state->result = run_check(context, request, state->is_cancelled);
          state->has_ended = true;
          notify();
        }
      });
}

}  // namespace tenantdb::cluster
