// An explicit-state model of an account with a witness or with two standbys; see
// journal/witnesses.md. model.h covers syncs, old disks beside a standby and replaced processes.
//
// - A, B and C can hold full copies, and C can also be the witness. A write is durable on arrival.
// - A compare-and-swap applies at any later time or never. Any timeout may fire at any moment, and
//   any search for a witness may find C or nobody. That includes every selection and back-off.
// - A new witness may inherit the replaced one's start. C keeps the last replaced log.
// - Commits do not pause while a member is replaced, since the servers bound that pause.
// - An attach, a hand-over and a fetch from the witness are atomic.
// - C may restart with any prefix of its witness's log. So may an owner with its own, if the
//   record has a witness, no standby and no `commits_alone`.

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <iostream>
#include <optional>
#include <vector>

#include "search.h"

namespace tenantdb::model {
namespace {

using Byte = std::uint8_t;
constexpr Byte kServerCount = 3;
constexpr Byte kNobody = kServerCount;
constexpr Byte kWitnessServer = 2;
constexpr Byte kWitnessFeed = kServerCount;  // Follows the servers in arrays of feeds.
constexpr Byte kPreviousWitness = kNobody + 1;

enum class MemberRule : Byte {
  kNone,
  kRecordAloneFirst,
  kConfirmWithWitness,
  kFenceWitness,
  kRequireCurrentWitness,
  kFetchBeforeServing,
  kDistrustFormerWitness,
  kDiscardOwnTail,
  kYieldIfIncomplete,
  kReadRecordAfterRestart,
  kRequireOwnerSequence,
  kExtendFromWitness,
  kStoreDurableSequence,
  kAskReplacedMemberWithoutLog,
  kAskReplacedMemberAfterShortLog,
  kWaitForEachStandby,
  kReplicateBeforeHandover,
};

struct Limits {
  Byte writes = 0;  // At most 2.
  Byte requests = 0;
  Byte restarts = 0;
  Byte handovers = 0;
};

// Each write is one bit, so that a set of writes is a mask.
struct Log {
  std::array<Byte, 2> writes{};
  Byte length = 0;

  Byte get_writes(Byte count) const {
    return (count > 0 ? writes[0] : 0) | (count > 1 ? writes[1] : 0);
  }
  Byte get_common_length(const Log& other) const {
    const auto difference = std::ranges::mismatch(writes, other.writes).in1 - writes.begin();
    return std::min({static_cast<Byte>(difference), length, other.length});
  }
  Log get_prefix(Byte count) const {
    return {{count > 0 ? writes[0] : Byte{}, count > 1 ? writes[1] : Byte{}}, count};
  }
};

struct Record {
  Byte version = 0;  // Twice the revision, plus 1 after a hand-over. 0 in an unused slot.
  Byte owner = 0;
  std::array<bool, kServerCount> is_standby{};
  Byte witness_id = 0;  // 0 without a witness.
  Byte witness_start = 0;
  Byte min_owner_length = 0;
  Byte predecessor = kNobody;
  Byte replaced_member = kNobody;  // A server, or kPreviousWitness.
  bool is_owner_incomplete = false;
  bool commits_alone = false;

  bool has_standby() const { return std::ranges::count(is_standby, true) > 0; }
  Record make_successor() const {
    Record next = *this;
    next.version = version / 2 * 2 + 2;
    return next;
  }
  void drop_witness() {
    witness_id = witness_start = min_owner_length = 0;
    predecessor = replaced_member = kNobody;
    is_owner_incomplete = false;
  }
};

enum class Mode : Byte { kConfirming, kFollowing, kBlocked, kAttaching, kServing };

struct Server {
  Log log;
  Record request;
  // A restart resets the members below.
  Mode mode = Mode::kFollowing;
  Record view;
  bool is_current = false;
  Byte committed_length = 0;
  Byte feed_source = kNobody;
  Byte promoted_candidate = kNobody;
  std::array<bool, kServerCount + 1> has_feed{};
  std::array<Byte, kServerCount + 1> acknowledged_lengths{};
};

// `log` repeats the writes through `start`, which stand for the hash of that commit.
struct WitnessState {
  Byte id = 0;
  Byte start = 0;
  Byte min_owner_length = 0;
  Log log;
  // A restart resets the members below.
  bool is_current = false;
  Byte feed_source = kNobody;
  Byte follow_length = 0;
  Byte min_version = 0;
  Byte min_trusted_version = 0;
};

struct State {
  std::array<Server, kServerCount> servers;
  WitnessState witness;
  Log former_log;
  Record record;
  Byte exposed_writes = 0;
  Byte denied_writes = 0;  // An owner has begun to serve without these.
  Byte sequenced_writes = 0;
  bool has_single_disk_commit = false;
  Limits limits;
};

class MemberModel {
 public:
  MemberModel(int standby_count, MemberRule removed_rule)
      : standby_count_(standby_count), removed_rule_(removed_rule) {}

  State make_initial_state(Limits limits) const {
    State state{.record = {.version = 2, .is_standby = {false, true, standby_count_ == 2}},
                .limits = limits};
    for (Byte index = 0; index < kServerCount; ++index) {
      state.servers[index].view = state.record;
      if (state.record.is_standby[index]) {
        state.servers[index].is_current = state.servers[0].has_feed[index] = true;
        state.servers[index].feed_source = 0;
      }
    }
    state.servers[0].mode = Mode::kServing;
    state.servers[0].is_current = true;
    return state;
  }

  const std::vector<Step<State>>& list_transitions(const State& state) {
    steps_.clear();
    // With two copies, C is only ever the witness.
    for (Byte index = 0; index <= standby_count_; ++index) {
      add_directory_steps(state, index);
      add_takeover_steps(state, index);
      if (state.servers[index].mode >= Mode::kAttaching) {
        add_commit_steps(state, index);
        add_witness_feed_steps(state, index);
        for (Byte peer = 0; peer <= standby_count_; ++peer) {
          if (peer != index) {
            add_feed_steps(state, index, peer);
            add_membership_steps(state, index, peer);
          }
        }
      }
    }
    add_restart_steps(state);
    add_old_image_steps(state);
    return steps_;
  }

  // Makes the search continue past every other violation.
  void select_violation(Violation violation) { selected_violation_ = violation; }

  Violation find_violation(const State& state) const {
    const Violation violation = find_any_violation(state);
    return violation == selected_violation_.value_or(violation) ? violation : Violation::kNone;
  }

 private:
  Violation find_any_violation(const State& state) const {
    for (Byte index = 0; index < kServerCount; ++index) {
      const Server& server = state.servers[index];
      const bool can_read =
          server.mode == Mode::kServing &&
          std::ranges::all_of(list_required_feeds(server), [&](Byte feed) {
            return is_connected(state, index, feed) ||
                   (feed == kWitnessFeed && !has_rule(MemberRule::kConfirmWithWitness));
          });
      if (can_read &&
          (state.exposed_writes & ~server.log.get_writes(server.committed_length)) != 0) {
        return index == state.record.owner ? Violation::kLostCommit : Violation::kStaleRead;
      }
    }
    if (state.has_single_disk_commit) {
      return Violation::kSingleDisk;
    }
    return (state.exposed_writes & state.denied_writes) != 0 ? Violation::kRevivedCommit
                                                             : Violation::kNone;
  }

  bool has_rule(MemberRule rule) const { return rule != removed_rule_; }

  State& add_step(const State& state, Byte index, const char* description) {
    return steps_.emplace_back(Step<State>{state, index, description}).state;
  }

  std::vector<Byte> list_required_feeds(const Server& server) const {
    std::vector<Byte> feeds;
    for (Byte peer = 0; peer < kServerCount; ++peer) {
      if ((server.view.is_standby[peer] || server.promoted_candidate == peer) &&
          (feeds.empty() || has_rule(MemberRule::kWaitForEachStandby))) {
        feeds.push_back(peer);
      }
    }
    if (server.view.witness_id != 0) {
      feeds.push_back(kWitnessFeed);
    }
    return feeds;
  }

  static bool is_connected(const State& state, Byte owner, Byte feed) {
    return state.servers[owner].has_feed[feed] &&
           (feed == kWitnessFeed ? state.witness.feed_source : state.servers[feed].feed_source) ==
               owner;
  }

  static void adopt_record(Server& server, Byte index, const Record& record) {
    if (record.witness_id != server.view.witness_id) {
      server.has_feed[kWitnessFeed] = false;
      server.acknowledged_lengths[kWitnessFeed] = 0;
    }
    server.view = record;
    server.promoted_candidate = kNobody;
    if (server.request.version <= record.version) {
      server.request = {};
    }
    if (record.owner != index) {
      server.mode = Mode::kFollowing;
      server.has_feed = {};
      server.acknowledged_lengths = {};
    } else if (server.mode < Mode::kBlocked) {
      server.mode = Mode::kBlocked;
      server.feed_source = kNobody;
      server.is_current &= !record.is_owner_incomplete;
    } else if (server.mode >= Mode::kAttaching) {
      server.is_current |= !record.has_standby() && !record.is_owner_incomplete;
    }
  }

  static bool can_write(const State& state, Byte index) {
    const Server& server = state.servers[index];
    return server.mode != Mode::kConfirming && server.request.version == 0 &&
           state.limits.requests > 0;
  }

  State& send_request(const State& state, Byte index, const char* description, Record record) {
    State& next = add_step(state, index, description);
    --next.limits.requests;
    const Server& server = state.servers[index];
    record.is_owner_incomplete &= !(server.mode >= Mode::kAttaching && server.is_current);
    next.servers[index].request = record;
    return next;
  }

  // Sends `record` with a witness, and with none, if it needs one.
  void send_protected(const State& state, Byte index, const char* description, Record record,
                      Byte predecessor) {
    if (record.witness_id != 0) {
      record.predecessor = predecessor;
    }
    if (record.witness_id != 0 || record.has_standby()) {
      send_request(state, index, description, record);
      return;
    }
    Record alone = record;
    alone.commits_alone = has_rule(MemberRule::kRecordAloneFirst);
    send_request(state, index, description, alone);
    if (index != kWitnessServer) {
      record.witness_id = record.version * kServerCount + index;
      const Server& server = state.servers[index];
      record.witness_start = record.min_owner_length = server.committed_length;
      if (server.mode != Mode::kServing && has_rule(MemberRule::kStoreDurableSequence)) {
        record.min_owner_length = server.log.length;
      }
      record.predecessor = predecessor;
      if (!server.view.commits_alone) {
        record.replaced_member = server.view.witness_id != 0 ? kPreviousWitness
                                 : server.view.has_standby() ? predecessor
                                                             : kNobody;
      }
      send_request(state, index, description, record);
      if (server.view.witness_id != 0 && server.view.witness_start < record.witness_start) {
        record.witness_start = server.view.witness_start;
        send_request(state, index, description, record);
      }
    }
  }

  void add_directory_steps(const State& state, Byte index) {
    const Server& server = state.servers[index];
    if (server.request.version == state.record.version + 2) {
      add_step(state, index, "has its request applied").record = server.request;
    }
    if (server.mode == Mode::kConfirming) {
      State& next = add_step(state, index, "confirms the record");
      next.record = state.record.make_successor();
      adopt_record(next.servers[index], index, next.record);
    } else if (state.record.version > server.view.version) {
      adopt_record(add_step(state, index, "reads the record").servers[index], index, state.record);
    }
  }

  void add_takeover_steps(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const Record& view = server.view;
    if (server.mode == Mode::kFollowing && can_write(state, index)) {
      Record record = view.make_successor();
      record.owner = index;
      record.is_standby[index] = false;
      if (view.is_standby[index] && server.is_current) {
        record.is_owner_incomplete = false;
        send_protected(state, index, "sends a takeover", record, view.owner);
      } else if (view.predecessor == index && !view.has_standby()) {
        // The check before this write serves only availability.
        record.is_standby[view.owner] = !view.is_owner_incomplete;
        record.predecessor = view.owner;
        record.is_owner_incomplete = has_rule(MemberRule::kFetchBeforeServing);
        send_request(state, index, "sends a takeover with the witness", record);
      }
    }
    if (server.mode != Mode::kBlocked) {
      return;
    }
    if (!server.is_current && !view.is_owner_incomplete && has_only_witness(view)) {
      add_restarted_owner_steps(state, index);
    } else if (!view.is_owner_incomplete || view.has_standby()) {
      Server& owner = add_step(state, index, "begins to attach").servers[index];
      owner.mode = Mode::kAttaching;
      owner.is_current |= !view.has_standby();
    }
    if (view.is_owner_incomplete && !server.is_current &&
        server.log.get_common_length(state.former_log) < state.former_log.length) {
      Server& owner = add_step(state, index, "fetches a former witness's log").servers[index];
      owner.log = state.former_log;
      if (!has_rule(MemberRule::kDistrustFormerWitness)) {
        owner.is_current = true;
        owner.mode = Mode::kAttaching;
      }
    }
    const WitnessState& witness = state.witness;
    if (view.is_owner_incomplete && witness.id == view.witness_id &&
        (witness.is_current || !has_rule(MemberRule::kRequireCurrentWitness)) &&
        server.log.get_common_length(witness.log) >= witness.start) {
      State& next = add_step(state, index, "fetches the witness's log");
      if (has_rule(MemberRule::kFenceWitness) && witness.min_version < view.version) {
        next.witness.min_version = view.version;
        next.witness.feed_source = kNobody;
      }
      Server& owner = next.servers[index];
      if (has_rule(MemberRule::kDiscardOwnTail) ||
          server.log.get_common_length(witness.log) < witness.log.length) {
        owner.log = witness.log;
      }
      owner.committed_length = std::min(owner.committed_length, owner.log.length);
      owner.is_current = true;
      owner.mode = Mode::kAttaching;
    }
  }

  static bool has_only_witness(const Record& record) {
    return record.witness_id != 0 && !record.has_standby();
  }

  // As RoleMachine::check_restarted_log().
  void add_restarted_owner_steps(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const WitnessState& witness = state.witness;
    const bool reads_log =
        witness.id == server.view.witness_id && has_rule(MemberRule::kExtendFromWitness);
    const bool extends_log = reads_log && witness.log.length > server.log.length;
    if ((server.log.length < server.view.min_owner_length &&
         has_rule(MemberRule::kRequireOwnerSequence)) ||
        (extends_log && server.log.get_common_length(witness.log) < witness.start)) {
      return;
    }
    State& next = add_step(state, index, "compares its log with the witness's");
    if (reads_log && witness.min_version < server.view.version) {
      next.witness.min_version = server.view.version;
      next.witness.feed_source = kNobody;
    }
    Server& owner = next.servers[index];
    owner.log = extends_log ? witness.log : server.log;
    owner.is_current = true;
    owner.mode = Mode::kAttaching;
    const bool has_log = witness.id == server.view.witness_id;
    const bool asks_member = has_log ? owner.log.length < witness.min_owner_length &&
                                           has_rule(MemberRule::kAskReplacedMemberAfterShortLog)
                                     : has_rule(MemberRule::kAskReplacedMemberWithoutLog);
    if (const Byte member = server.view.replaced_member; member != kNobody && asks_member) {
      const Log& log = member != kPreviousWitness ? state.servers[member].log
                       : has_log                  ? state.former_log
                                                  : witness.log;
      if (log.length > owner.log.length && log.get_common_length(owner.log) == owner.log.length) {
        owner.log = log;
      }
    }
  }

  static void commit_writes(State& state, Byte index, Byte length) {
    Server& server = state.servers[index];
    const Byte new_writes = server.log.get_writes(length) & ~state.exposed_writes;
    Byte other_writes =
        index == kWitnessServer ? 0 : state.witness.log.get_writes(state.witness.log.length);
    for (const Server& other : state.servers) {
      other_writes |= &other == &server ? 0 : other.log.get_writes(other.log.length);
    }
    state.has_single_disk_commit |= (new_writes & ~other_writes) != 0 && !server.view.commits_alone;
    server.committed_length = length;
    state.exposed_writes |= new_writes;
  }

  void add_commit_steps(const State& state, Byte index) {
    const Server& server = state.servers[index];
    if (server.mode == Mode::kServing && state.limits.writes > 0 && server.log.length < 2) {
      State& next = add_step(state, index, "sequences a write");
      Log& log = next.servers[index].log;
      next.sequenced_writes |= log.writes.at(log.length++) = next.limits.writes--;
    }
    Byte length = server.log.length;
    bool is_attached = true;
    for (const Byte feed : list_required_feeds(server)) {
      length = std::min(length, server.acknowledged_lengths[feed]);
      is_attached &= server.has_feed[feed];
    }
    if (server.mode == Mode::kServing && length > server.committed_length) {
      commit_writes(add_step(state, index, "commits"), index, length);
    } else if (server.mode == Mode::kAttaching && server.is_current && is_attached &&
               length == server.log.length) {
      State& next = add_step(state, index, "starts to serve");
      next.servers[index].mode = Mode::kServing;
      commit_writes(next, index, length);
      const bool is_confirmed = server.view.version / 2 == state.record.version / 2;
      next.denied_writes |=
          is_confirmed ? state.sequenced_writes & ~server.log.get_writes(length) : 0;
    }
  }

  void add_witness_feed_steps(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const Record& view = server.view;
    const WitnessState& witness = state.witness;
    if (view.witness_id == 0 || !server.is_current) {
      return;
    }
    if (can_write(state, index)) {
      Record record = view.make_successor();
      record.drop_witness();
      if (!view.has_standby() || std::ranges::all_of(list_required_feeds(server), [&](Byte feed) {
            return feed == kWitnessFeed || server.has_feed[feed];
          })) {
        send_protected(state, index, "sends the replacement of its witness", record,
                       view.predecessor);
      }
    }
    State* next = nullptr;
    if (is_connected(state, index, kWitnessFeed) && witness.id == view.witness_id) {
      if (witness.log.length == server.log.length) {
        return;
      }
      next = &add_step(state, index, "sends a write to the witness");
      next->witness.log = server.log.get_prefix(witness.log.length + 1);
    } else {
      const bool is_refused =
          view.version < witness.min_version ||
          (view.version < witness.min_trusted_version &&
           (state.record.owner != index || state.record.witness_id != view.witness_id));
      if (is_refused || (witness.id == view.witness_id &&
                         witness.log.get_common_length(server.log) < witness.log.length)) {
        return;
      }
      next = &add_step(state, index, "attaches the witness");
      if (witness.id != view.witness_id) {
        next->former_log = witness.log;
        next->witness = {.id = view.witness_id,
                         .start = view.witness_start,
                         .min_owner_length = server.log.length,
                         .log = server.log.get_prefix(view.witness_start),
                         .min_trusted_version = witness.min_trusted_version};
      }
      next->witness.feed_source = index;
      next->witness.follow_length = server.log.length;
      next->witness.min_version = view.version;
      next->servers[index].has_feed[kWitnessFeed] = true;
    }
    next->witness.is_current |= next->witness.log.length >= next->witness.follow_length;
    next->servers[index].acknowledged_lengths[kWitnessFeed] = next->witness.log.length;
  }

  void add_feed_steps(const State& state, Byte index, Byte peer_index) {
    const Server& server = state.servers[index];
    const Server& peer = state.servers[peer_index];
    const bool is_standby = server.view.is_standby[peer_index];
    State* next = nullptr;
    if (is_connected(state, index, peer_index)) {
      if (peer.log.length == server.log.length) {
        return;
      }
      next = &add_step(state, peer_index, "receives a write");
      next->servers[peer_index].log = server.log.get_prefix(peer.log.length + 1);
    } else {
      if (peer.mode == Mode::kConfirming || peer.view.version > server.view.version ||
          (!is_standby && server.mode != Mode::kServing)) {
        return;
      }
      const Byte common_length = server.log.get_common_length(peer.log);
      if (!server.is_current &&
          (common_length < peer.log.length ||
           (server.view.is_owner_incomplete && has_rule(MemberRule::kYieldIfIncomplete)))) {
        if (can_write(state, index)) {
          Record record = server.view.make_successor();
          record.owner = peer_index;
          record.is_standby[peer_index] = record.is_owner_incomplete = false;
          record.commits_alone = record.witness_id == 0 && !record.has_standby();
          send_request(state, index, "yields to its standby", record).servers[index].mode =
              Mode::kFollowing;
        }
        return;
      }
      next = &add_step(state, index, is_standby ? "attaches a standby" : "attaches a candidate");
      Server& replica = next->servers[peer_index];
      adopt_record(replica, peer_index, server.view);
      replica.log = peer.log.get_prefix(common_length);
      replica.feed_source = index;
      next->servers[index].is_current = next->servers[index].has_feed[peer_index] = true;
    }
    Server& replica = next->servers[peer_index];
    replica.is_current |= replica.log.length == server.log.length;
    replica.committed_length = std::min(replica.log.length, server.committed_length);
    next->servers[index].acknowledged_lengths[peer_index] = replica.log.length;
  }

  void add_membership_steps(const State& state, Byte index, Byte peer) {
    const Server& server = state.servers[index];
    const Record& view = server.view;
    Record record = view.make_successor();
    if (view.is_standby[peer] && server.is_current && can_write(state, index)) {
      record.is_standby[peer] = false;
      send_protected(state, index, "sends the removal of a standby", record, peer);
    }
    if (server.mode != Mode::kServing || !is_connected(state, index, peer)) {
      return;
    }
    if (!view.is_standby[peer] && can_write(state, index) &&
        server.acknowledged_lengths[peer] >= server.committed_length) {
      record.is_standby[peer] = true;
      record.drop_witness();
      record.commits_alone = false;
      send_request(state, index, "sends a publication", record).servers[index].promoted_candidate =
          peer;
    }
    const Byte length = server.log.length;
    if (view.is_standby[peer] && view.witness_id == 0 && view.version % 2 == 0 &&
        server.request.version == 0 && state.limits.handovers > 0 &&
        state.servers[peer].is_current && state.servers[peer].view.version <= view.version &&
        server.acknowledged_lengths[peer] == length &&
        (server.committed_length == length || !has_rule(MemberRule::kReplicateBeforeHandover))) {
      State& next = add_step(state, index, "hands the account over");
      --next.limits.handovers;
      record = view;
      ++record.version;
      record.owner = peer;
      std::swap(record.is_standby[peer], record.is_standby[index]);
      adopt_record(next.servers[index], index, record);
      adopt_record(next.servers[peer], peer, record);
      next.servers[peer].mode = Mode::kServing;
      commit_writes(next, peer, length);
    }
  }

  void add_restart_steps(const State& state) {
    for (Byte index = 0; index < kServerCount && state.limits.restarts > 0; ++index) {
      const WitnessState& witness = state.witness;
      for (Byte length = index == kWitnessServer ? witness.start : witness.log.length;
           length <= witness.log.length; ++length) {
        State& next = add_step(
            state, index,
            length < witness.log.length ? "restarts with an old witness's log" : "restarts");
        --next.limits.restarts;
        next.servers[index] = {.log = state.servers[index].log,
                               .request = state.servers[index].request,
                               .mode = Mode::kConfirming};
        if (index == kWitnessServer) {
          next.witness = {.id = witness.id,
                          .start = witness.start,
                          .min_owner_length = witness.min_owner_length,
                          .log = witness.log.get_prefix(length)};
          next.witness.min_trusted_version =
              has_rule(MemberRule::kReadRecordAfterRestart) ? state.record.version + 1 : 0;
          // The owner's next commit would otherwise count as a breach of P6.
          for (Server& server : next.servers) {
            server.acknowledged_lengths[kWitnessFeed] =
                std::min(server.acknowledged_lengths[kWitnessFeed], length);
          }
        }
      }
    }
  }

  void add_old_image_steps(const State& state) {
    const Record& record = state.record;
    const Server& owner = state.servers[record.owner];
    if (state.limits.restarts == 0 || !has_only_witness(record) || record.is_owner_incomplete ||
        record.commits_alone || owner.request.commits_alone) {
      return;
    }
    for (Byte length = 0; length < owner.log.length; ++length) {
      State& next = add_step(state, record.owner, "restarts from an old image");
      --next.limits.restarts;
      next.servers[record.owner] = {
          .log = owner.log.get_prefix(length), .request = owner.request, .mode = Mode::kConfirming};
      for (Server& server : next.servers) {
        server.acknowledged_lengths[record.owner] =
            std::min(server.acknowledged_lengths[record.owner], length);
      }
    }
  }

  const int standby_count_;
  const MemberRule removed_rule_;
  std::optional<Violation> selected_violation_;
  std::vector<Step<State>> steps_;
};

// Within `limits`, all rules together are enough, and each of `rules` is needed.
void expect_needed_rules(int standby_count, Limits limits,
                         std::vector<std::pair<MemberRule, Violation>> rules) {
  rules.emplace_back(MemberRule::kNone, Violation::kNone);
  for (const auto& [rule, violation] : rules) {
    MemberModel model(standby_count, rule);
    const SearchResult result = search_states(model, model.make_initial_state(limits));
    EXPECT_EQ(result.violation, violation) << "rule=" << static_cast<int>(rule) << '\n'
                                           << result.trace;
    std::cout << "rule=" << static_cast<int>(rule) << " state_count=" << result.state_count << '\n';
  }
}

TEST(MemberModelTest, WitnessJoinsLeavesAndEnablesATakeover) {
  expect_needed_rules(1, {.writes = 2, .requests = 3, .restarts = 1},
                      {{MemberRule::kRecordAloneFirst, Violation::kSingleDisk},
                       {MemberRule::kConfirmWithWitness, Violation::kStaleRead},
                       {MemberRule::kFenceWitness, Violation::kLostCommit},
                       {MemberRule::kRequireCurrentWitness, Violation::kLostCommit},
                       {MemberRule::kFetchBeforeServing, Violation::kSingleDisk},
                       {MemberRule::kDistrustFormerWitness, Violation::kLostCommit},
                       {MemberRule::kDiscardOwnTail, Violation::kRevivedCommit},
                       {MemberRule::kYieldIfIncomplete, Violation::kRevivedCommit},
                       {MemberRule::kReadRecordAfterRestart, Violation::kRevivedCommit},
                       {MemberRule::kRequireOwnerSequence, Violation::kLostCommit},
                       {MemberRule::kExtendFromWitness, Violation::kLostCommit},
                       {MemberRule::kStoreDurableSequence, Violation::kLostCommit},
                       {MemberRule::kAskReplacedMemberWithoutLog, Violation::kLostCommit},
                       {MemberRule::kAskReplacedMemberAfterShortLog, Violation::kLostCommit}});
}

// The shortest trace without this rule ends in kSingleDisk.
TEST(MemberModelTest, TakeoverWithoutAFetchLosesACommit) {
  MemberModel model(1, MemberRule::kFetchBeforeServing);
  model.select_violation(Violation::kLostCommit);
  const SearchResult result =
      search_states(model, model.make_initial_state({.writes = 2, .requests = 3, .restarts = 1}));
  EXPECT_EQ(result.violation, Violation::kLostCommit);
}

TEST(MemberModelTest, TwoStandbysWithAHandover) {
  expect_needed_rules(2, {.writes = 1, .requests = 2, .restarts = 1, .handovers = 1},
                      {{MemberRule::kWaitForEachStandby, Violation::kSingleDisk},
                       {MemberRule::kReplicateBeforeHandover, Violation::kLostCommit}});
}

}  // namespace
}  // namespace tenantdb::model
