#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "cluster/commit_watermark.h"
#include "mysql/protocol/packet_writer.h"
#include "sql/session.h"

// The boundary between the gateway, which holds a client's socket and protocol state, and the
// account's owner, which holds the SQL session. Requests are self-contained, so any owner can run
// them; replies are in wire form, so a gateway relays them without decoding.
namespace tenantdb::mysql {

using txn::SessionId;

// Who a session belongs to.
struct SessionHeader {
  AccountId account_id{};
  std::string account_name;
  std::uint32_t capabilities = 0;
  sql::SessionIdentity identity;
  // Rises with each backend that the gateway creates, so that an owner can refuse a delayed one.
  std::uint64_t backend_number = 0;
  // That of the login before COM_CHANGE_USER, which must not revive a killed connection.
  std::optional<std::uint64_t> previous_revocation_count;
  bool is_event = false;  // It is the run of an event, and has no client.
};

// The parts that sql::Session exports.
struct SessionState {
  std::string settings;
  std::string progress;
  std::string database;  // For the process list.
};

// The numeric values cross the network: append new ones at the end.
enum class RequestKind : std::uint8_t {
  // A backend's first request is one of these two.
  kLogIn,   // text: the database. data: the challenge, then the client's response.
  kResume,  // text, data: SessionState's parts. Writes a reply only for an error.

  kCheckOwnership,  // Writes no reply.
  kQuery,        // text: statements, of which it runs the first. data: the file, with `has_file`.
  kPrepare,      // text: the statement.
  kExecute,      // data: a parameter block.
  kUseDatabase,  // text: the database.
  kListFields,   // text: the table. data: a LIKE pattern, or empty.
  kReset,
  kCancel,  // Its arrival cancels the running request. It has no reply.
  // Follows Completion::kSuspended. text: the start of the CALL, for the process list.
  kContinueCall,
};

inline bool opens_session(RequestKind kind) {
  return kind == RequestKind::kLogIn || kind == RequestKind::kResume;
}

inline bool runs_statement(RequestKind kind) {
  return kind == RequestKind::kQuery || kind == RequestKind::kExecute ||
         kind == RequestKind::kContinueCall;
}

struct Request {
  std::string_view get_statement_text() const {
    return kind == RequestKind::kExecute ? statement->text : text;
  }

  RequestKind kind = RequestKind::kQuery;
  std::string_view text;
  std::string_view data;
  bool allows_multiple_statements = false;  // For kContinueCall: statements follow the CALL.
  bool has_binary_rows = false;             // For kContinueCall.
  bool has_file = false;                    // For the first statement, a LOAD DATA LOCAL.
  std::uint32_t statement_id = 0;           // For kPrepare's reply.
  // kExecute reads it and kPrepare fills it.
  sql::PreparedStatement* statement = nullptr;
  // See sql::ProcessInfo. For kResume, that of the statement which waits for it.
  std::uint64_t statement_number = 0;
  // For kQuery: the statement of the same command whose text precedes `text`, or 0.
  std::uint64_t previous_statement_number = 0;

  // The gateway confirms this ticket's feeds in parallel, if it is not 0; see ConfirmedReply.
  txn::TicketId ticket_id{};

  bool releases_account = false;  // For kCancel between requests; see Backend::release_account().

  // For a request whose earlier attempt was lost with its owner.

  std::string_view trace;  // Of the part of the reply that the client has; see ReplyTrace.
  // Unless that attempt has committed, roll back and reply with error 1213.
  bool is_outcome_only = false;

  cluster::CommitWatermark watermark;  // For kLogIn and kResume; see Router::check_watermark().

  // For kResume.

  Sequence known_sequence{};        // From the last SessionSummary.
  bool is_outcome_unknown = false;  // The next request may have run before.
  bool has_no_commit = false;       // With `is_outcome_unknown`: its reply was withdrawn.
  std::string_view journal;         // From ReplayJournal::encode().
  // The route's, if the next request follows at once; otherwise 0. A server that became the owner
  // later refuses both: they were delayed, and another owner may have run the request meanwhile.
  Epoch pipelining_epoch{};
};

// The numeric values cross the network: append new ones at the end.
enum class Completion : std::uint8_t {
  kAnswered,           // The whole reply has been written.
  kNotOwner,           // The request has had no effect. Run it on the owner.
  kOwnerLost,          // The request may have run in whole or in part, or not at all.
  kOutcomeUnknown,     // A commit may or may not take effect.
  kClosed,             // The session was killed, or the client is gone.
  kNeedsFile,          // The reply requests a file for the statement.
  kHasMoreStatements,  // As kAnswered, but statements follow after `executed_text_bytes`.
  // A CALL has not ended, and has written only complete result sets. If statements follow it, its
  // first response has `executed_text_bytes`.
  kSuspended,
};

// Whether the request has run, and its reply has been written.
inline bool has_reply(Completion completion) {
  return completion == Completion::kAnswered || completion == Completion::kNeedsFile ||
         completion == Completion::kHasMoreStatements || completion == Completion::kSuspended;
}

// No revocation of all sessions or of a connection id applies to it.
inline constexpr std::uint64_t kUnknownRevocationCount = UINT64_MAX;

// What the gateway needs to know about a session between requests.
struct SessionSummary {
  sql::SessionStatus status;
  Duration wait_timeout{};
  // A final commit that follows all commits of the answered requests, and precedes any other's.
  Sequence known_sequence{};
  TransactionId transaction_id{};  // See sql::Session::get_transaction_id().
  // The epoch in which the server became the owner, by a failover or a restart; 0 after a
  // hand-over.
  Epoch takeover_epoch{};
  std::uint64_t revocation_count = kUnknownRevocationCount;  // See sql::Authentication.
  Epoch owner_epoch{};                                       // As in cluster::CommitWatermark.
  std::size_t resume_token_bytes = 0;  // At the start of SessionState::settings.
};

struct Response {
  Completion completion = Completion::kAnswered;
  std::uint16_t error_code = 0;  // Of the error packet that ends the reply, if there is one.
  std::size_t executed_text_bytes = 0;
  bool has_sent_rows = false;  // The client has received part of a result.
  bool is_withdrawn = false;   // With kOutcomeUnknown: the reply is unconfirmed, and has no commit.
  bool is_constant_set = false;  // See sql::Reply.
  // Of the reply so far; empty for a whole reply that no replay needs or allows. Valid until the
  // next request.
  std::string_view trace;
  std::optional<SessionSummary> session;  // After the request, if it reached the session.
};

// A reply is sent in pieces of about this size. A client that reads slowly suspends its statement,
// so a result of any size takes bounded memory.
inline constexpr std::size_t kFlushThresholdBytes = 48 << 10;

// Where reply packets go: to a client, or to its gateway.
class ReplyChannel {
 public:
  ReplyChannel(const ReplyChannel&) = delete;

  PacketWriter& get_writer() { return writer_; }
  // Sends and clears the writer's packets. After one failure, every call fails.
  virtual Result<void> flush() = 0;

  // The largest sql::Session::get_write_timeout() of the last request, so that the value of SET
  // STATEMENT also applies to the end of its reply.
  Duration get_requested_timeout() const { return requested_timeout_; }
  void set_requested_timeout(Duration timeout) { requested_timeout_ = timeout; }
  void raise_requested_timeout(Duration timeout) {
    requested_timeout_ = std::max(requested_timeout_, timeout);
  }
  // Whether the request's reply so far may be used only once Request::ticket_id is confirmed.
  bool needs_gateway_confirmation() const { return needs_gateway_confirmation_; }
  void set_needs_gateway_confirmation(bool is_needed) { needs_gateway_confirmation_ = is_needed; }

 protected:
  ReplyChannel() = default;
  // For a channel that stands in front of another.
  explicit ReplyChannel(PacketWriter& shared_writer) : writer_(shared_writer) {}
  ~ReplyChannel() = default;

 private:
  PacketWriter own_writer_;
  PacketWriter& writer_ = own_writer_;
  Duration requested_timeout_{};
  bool needs_gateway_confirmation_ = false;
};

// One stay of a session on one server. Destroying it ends the session there.
class Backend {
 public:
  virtual ~Backend() = default;

  // Flushes `channel` only within a long reply.
  virtual Response execute(const Request& request, ReplyChannel& channel) = 0;
  // Announces the request that will follow the next one if that succeeds. Returns true if both will
  // be sent together; after kOwnerLost for the first, `request` may then have run.
  virtual bool pipeline_request(const Request& /*request*/) { return false; }
  // Returns true if `text` will run before the next request. Requires: the last response has
  // sql::SessionStatus::next_isolation.
  virtual bool defer_statement(std::string_view /*text*/) { return false; }
  // Brings `state` up to date with the last response. Returns the old settings if it replaces them.
  virtual std::optional<std::string> update_state(SessionState& state) = 0;
  // Makes the request with that number fail, and no other. Callable from any task; never suspends.
  virtual void cancel_statement(std::uint64_t statement_number) = 0;
  // Prepares for a replacement, which takes over the session's transactions if it reaches the same
  // owner. Returns whether this backend must exist until then.
  virtual bool prepare_replacement() = 0;
  // Between requests: lets the account close until the next one, unless the session has a
  // transaction, locks, temporary tables or large settings.
  virtual void release_account() = 0;
  // Makes a waiting request check its route at once. Callable from any task; never suspends.
  virtual void interrupt_wait() {}
  // Whether a kCheckOwnership should precede the next request.
  virtual bool has_old_known_sequence() const { return false; }
  // While no request is running: kAnswered if the backend is usable, or else kNotOwner or kClosed.
  virtual Completion check_health() = 0;
  virtual bool is_connection_reset() const { return false; }  // Callable from any task.
};

// The protocol's form of `status`.
std::uint16_t get_status_flags(const sql::SessionStatus& status);

}  // namespace tenantdb::mysql
