#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/result.h"
#include "base/time.h"
#include "mysql/protocol/packet_writer.h"
#include "sql/session.h"

// The boundary between the gateway, which holds a client's socket and protocol state, and the
// account's owner, which holds the SQL session. Requests are self-contained, so any owner can run
// them; replies are in wire form, so a gateway relays them without decoding.
namespace tenantdb::mysql {

using txn::SessionId;

// Who a session belongs to; the same on every server that it runs on.
struct SessionHeader {
  AccountId account_id{};
  std::string account_name;
  std::uint32_t capabilities = 0;
  sql::SessionIdentity identity;
};

// The parts that sql::Session exports.
struct SessionState {
  std::string settings;
  std::string progress;
};

// The numeric values cross the network: append new ones at the end.
enum class RequestKind : std::uint8_t {
  // A backend's first request is one of these two.
  kLogIn,   // text: the database. data: the challenge, then the client's response.
  kResume,  // text, data: SessionState's parts. Writes a reply only for an error.

  kCheckOwnership,  // Writes no reply.
  kAbort,           // Rolls back and replies with error 1213.
  kQuery,           // text: one or more statements. data: the file, with `has_file`.
  kPrepare,         // text: the statement.
  kExecute,         // data: a parameter block.
  kUseDatabase,     // text: the database.
  kListFields,      // text: the table. data: a LIKE pattern, or empty.
  kReset,
};

inline bool opens_session(RequestKind kind) {
  return kind == RequestKind::kLogIn || kind == RequestKind::kResume;
}

struct Request {
  RequestKind kind = RequestKind::kQuery;
  std::string_view text;
  std::string_view data;
  bool allows_multiple_statements = false;
  bool has_file = false;           // For the first statement, a LOAD DATA LOCAL.
  std::uint32_t statement_id = 0;  // For kPrepare's reply.
  // kExecute reads it and kPrepare fills it.
  sql::PreparedStatement* statement = nullptr;
};

// The numeric values cross the network: append new ones at the end.
enum class Completion : std::uint8_t {
  kAnswered,  // The whole reply has been written.
  // The request has had no effect, apart from the statements in `executed_text_bytes`, whose
  // replies have been written. Run the rest on the owner.
  kNotOwner,
  kOwnerLost,       // The request may have run in whole or in part, or not at all.
  kOutcomeUnknown,  // A commit may or may not take effect.
  kClosed,          // The session was killed, or the client is gone.
  // The reply ends by requesting a file, for the statement after `executed_text_bytes`.
  kNeedsFile,
};

// What the gateway needs to know about a session between requests.
struct SessionSummary {
  sql::SessionStatus status;
  Duration wait_timeout{};
};

struct Response {
  Completion completion = Completion::kAnswered;
  std::uint16_t error_code = 0;  // Of the error packet that ends the reply, if there is one.
  std::size_t executed_text_bytes = 0;
  bool has_sent_rows = false;  // With kOwnerLost: the client has received part of a result.
  std::optional<SessionSummary> session;  // After the request, if it reached the session.
};

// Where reply packets go: to a client, or to its gateway.
class ReplyChannel {
 public:
  PacketWriter& get_writer() { return writer_; }
  // Sends and clears the writer's packets. After one failure, every call fails.
  virtual Result<void> flush() = 0;

 protected:
  ~ReplyChannel() = default;

 private:
  PacketWriter writer_;
};

// One stay of a session on one server. Destroying it ends the session there.
class Backend {
 public:
  virtual ~Backend() = default;

  // Flushes `channel` only within a long reply, after a row or a whole statement.
  virtual Response execute(const Request& request, ReplyChannel& channel) = 0;
  // Announces the request that will follow the next one if that succeeds. Returns true if both will
  // be sent together; after kOwnerLost for the first, `request` may then have run.
  virtual bool pipeline_request(const Request& /*request*/) { return false; }
  // The state as of the last response that arrived.
  virtual SessionState export_state() const = 0;
  // While no request is running: kAnswered if the backend is usable, or else kNotOwner or kClosed.
  virtual Completion check_health() = 0;
};

// The protocol's form of `status`.
std::uint16_t get_status_flags(const sql::SessionStatus& status);

}  // namespace tenantdb::mysql
