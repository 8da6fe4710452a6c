#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "cluster/directory/records.h"
#include "cluster/status.h"

// Every legal change of an account's record, as pure functions. Each returns the record to write in
// place of its argument, by a compare-and-swap on the argument's revision.
namespace tenantdb::cluster {

// Beyond this, the record does not keep a witness that has failed to end the commits on one disk,
// or has added no commit. Those attempts repeat, which would grow the record without a bound.
inline constexpr std::size_t kMaxFormerWitnesses = 16;

CopyRole get_role(const AccountRecord& record, const std::string& server);
// The copy that `record` places on `server`, if any.
std::optional<CopyId> find_copy_id(const AccountRecord& record, const std::string& server);
bool is_destination(const AccountRecord& record, const std::string& server);

enum class CopyHealth : std::uint8_t {
  kIntact,
  kDamaged,   // Quarantined.
  kOutdated,  // Possibly without commits that it once held.
  kMissing,
};

// By a named server after a restart, or when its copy is no longer intact. The higher epoch voids
// every request that was based on the old record.
//
//   role       intact     damaged              outdated             missing
//   owner      unchanged  standby takes over   standby takes over   standby takes over
//   sole owner unchanged  unchanged            needs_recovery       unchanged
//   standby    unchanged  is removed           is removed           is removed, new identifier
//   candidate  unchanged  unchanged            unchanged            new identifier
//
// The disk that holds a missing copy may return, and no identifier may exist on two disks. The
// standby that takes over is the one on `successor` if there is one, and otherwise the first.
AccountRecord confirm_record(AccountRecord record, const std::string& server, CopyHealth health,
                             const std::string& successor = "");

// By the standby on `server`, once the owner has failed. The former owner becomes a candidate, so
// that it catches up instead of being copied again if it returns.
AccountRecord promote_standby(AccountRecord record, const std::string& server);
// By the owner. The standby on `server` becomes a candidate.
AccountRecord remove_standby(AccountRecord record, const std::string& server);
// By the owner of an account without a standby or a witness, also in the write that removes the
// last of those. Without `witness`, the record allows commits on one disk if `may_commit_alone`.
AccountRecord assign_witness(AccountRecord record, std::optional<Witness> witness,
                             bool may_commit_alone);
// By the owner: the witness becomes a former one. Its log has the commits through `committed`,
// unless the record has `commits_alone`.
AccountRecord supersede_witness(AccountRecord record, Sequence committed);
// By the owner, once the witness holds every commit after its start. This releases the former
// witnesses whose logs it has received, and ends the commits on one disk.
AccountRecord confirm_witness(AccountRecord record);
// By the owner, once the archive also reaches that start or, without a witness, the end of the
// former logs. Requires: there is a former witness.
AccountRecord release_former_witnesses(AccountRecord record);
// Once a standby holds every commit: retires the witness, the former ones and the predecessor.
AccountRecord retire_witnesses(AccountRecord record);
// By the witness's predecessor, once the owner has failed. The owner becomes the standby, since it
// holds every committed record, unless the record says otherwise. Requires: a witness, a
// predecessor and no standby.
AccountRecord promote_predecessor(AccountRecord record);
// By the owner of an account that should have fewer copies.
AccountRecord retire_standby(AccountRecord record, const std::string& server);
// By the owner, once it waits for the candidate on `server` at every commit. With that, the account
// has at most `standby_limit` standbys: the one on `replaced_server` is retired, or else the first.
// The witness is retired. At the limit, so are the other candidates, except a move's destination.
// If that is the one published, the previous standby becomes a candidate, and so regains its role
// without a copy.
AccountRecord publish_candidate(AccountRecord record, const std::string& server,
                                std::size_t standby_limit = 1,
                                const std::string& replaced_server = "");
// By the owner. Replaces any candidate on the same server.
AccountRecord add_candidate(AccountRecord record, CopyLocation candidate);
AccountRecord retire_candidate(AccountRecord record, const std::string& server);
// By the owner, if the operator has decided for one copy: retires all others, which ends any move.
AccountRecord retire_replicas(AccountRecord record);

// By the owner. A destination that has no copy yet gets the candidate `new_copy_id`.
AccountRecord begin_move(AccountRecord record, MoveRequest move, CopyId new_copy_id);
// By the owner. The destination's candidate is retired, unless it is the predecessor.
AccountRecord cancel_move(AccountRecord record);
// By the fenced source, in memory: it exchanges roles with the destination. The result keeps the
// revision, and holds until a write on that revision either stores or replaces it. Requires:
// allows_handover(record).
AccountRecord hand_over(AccountRecord record);

// By an operator's command.
AccountRecord force_owner(AccountRecord record, CopyLocation owner);
// Stops the account until force_owner(). No replica remains that could take over meanwhile.
AccountRecord require_recovery(AccountRecord record);

}  // namespace tenantdb::cluster
