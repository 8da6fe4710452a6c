#pragma once

#include <cstddef>
#include <cstdint>
#include <string>

// An explicit-state model of one account's ownership, as RoleMachine implements it.
//
// - A compare-and-swap applies at any later time or never, and has no reply. Its sender learns the
//   result from the directory or from a peer.
// - Any timeout may fire at any moment, so a member may always try to remove the other.
// - A hand-over may arrive after any delay, also after restarts.
// - An attach and a confirmation are atomic. A read needs an open feed at every required replica.
// - An old disk holds a prefix of the durable log. A copy that is, or is about to be, the only
//   member has no disk fault.
// - An old disk or an image may hold a takeover intent if it holds the log from that time.
// - After a forced removal, C starts from an image of A or B under the same name. The replaced
//   process goes on without the directory. It keeps its feeds, and opens new ones until its peer
//   has met C or restarted. It may get its peer's record at any time. `account recover` and a
//   rebuild of the directory are not modelled.
namespace tenantdb::model {

enum class Rule : std::uint8_t {
  kNone,
  kPublishFirst,
  kWaitForCandidate,
  kAnswerWritesFirst,
  kStopServing,
  kSyncBeforeHandover,
  kReceiveWholeLog,
  kBindToRevision,
  kStoreByCas,
  kAloneByCas,
  kCloseFeed,
  kCommitBeforeRead,
  kConfirmAfterRestart,
  kAttachBeforeRemoval,
  kSyncCatchUp,
  kKeepLongerLog,
  kCheckIncarnation,
  kDistrustReplacement,
  kCheckProcessBeforePublication,
  kCheckProcessAfterRestart,
  kConfirmLearnedOwnership,
  kKeepReplicaOnHint,
  kRefuseFeedUnderIntent,
  kBindIntentToRevision,
  kEndInheritedIntent,
};

enum class Violation : std::uint8_t {
  kNone,
  kLostCommit,
  kStaleRead,
  kSingleDisk,     // P6: a commit is on one disk, which the record does not allow.
  kRevivedCommit,  // A write commits although an owner serves without it.
};

// How often each of these may still happen.
struct Budget {
  std::uint8_t writes = 0;  // At most 2.
  std::uint8_t moves = 0;
  std::uint8_t publications = 0;
  std::uint8_t other_requests = 0;  // Removals, takeovers, and writes that store a hand-over.
  std::uint8_t disconnects = 0;
  std::uint8_t restarts = 0;
  std::uint8_t disk_faults = 0;
  std::uint8_t replacements = 0;  // At most 1, and only with 2 servers.
  std::uint8_t takeover_intents = 0;
};

struct SearchResult {
  Violation violation = Violation::kNone;
  std::string trace;  // The shortest sequence of steps that leads to the violation.
  std::size_t state_count = 0;
};

// Visits every state of 2 or 3 servers that follow all rules but `removed_rule`. At first A is the
// owner and B is its standby.
SearchResult check_model(int server_count, Budget budget, Rule removed_rule);

}  // namespace tenantdb::model
