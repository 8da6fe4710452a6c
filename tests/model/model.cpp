#include "model.h"

#include <algorithm>
#include <array>
#include <utility>
#include <vector>

#include "search.h"

namespace tenantdb::model {
namespace {

using Byte = std::uint8_t;
constexpr Byte kMaxServers = 3;
constexpr Byte kNobody = kMaxServers;
constexpr Byte kSuccessor = 2;

struct Record {
  Byte revision = 0;  // 0 in an unused slot.
  bool is_unstored = false;
  Byte owner = kNobody;
  Byte standby = kNobody;
  Byte destination = kNobody;

  bool is_newer_than(const Record& other) const {
    return std::pair(revision, is_unstored) > std::pair(other.revision, other.is_unstored);
  }
  bool operator==(const Record&) const = default;
};

// Each write is one bit, so that a set of writes is a mask.
struct Log {
  std::array<Byte, 2> writes{};
  Byte length = 0;
  Byte durable_length = 0;

  Byte get_writes(Byte count) const {
    return (count > 0 ? writes[0] : 0) | (count > 1 ? writes[1] : 0);
  }
  Byte get_common_length(const Log& other) const {
    const auto difference = std::ranges::mismatch(writes, other.writes).in1 - writes.begin();
    return std::min({static_cast<Byte>(difference), length, other.length});
  }
  void truncate(Byte new_length) {
    std::fill(writes.begin() + new_length, writes.end(), 0);
    length = new_length;
    durable_length = std::min(durable_length, length);
  }
};

enum class Mode : Byte { kConfirming, kYielding, kFollowing, kHandedOver, kAttaching, kServing };

struct Ownership {
  Byte promoted_candidate = kNobody;
  Byte committed_length = 0;
  std::array<bool, kMaxServers> has_feed{};
  std::array<Byte, kMaxServers> acknowledged_lengths{};
};

struct Intent {
  Byte revision = 0;  // 0 without an intent.
  Byte length = 0;
};

struct Server {
  Log log;
  Intent intent;
  Record request;  // Its unanswered compare-and-swap, with the revision that it would create.
  // A restart resets the members below.
  Mode mode = Mode::kConfirming;
  Record view;
  bool is_current = false;
  bool has_inherited_intent = false;
  Mode start_mode = Mode::kConfirming;  // To which it returns if that intent ends.
  Byte feed_source = kNobody;
  Byte catch_up_length = 0;
  Ownership ownership;

  // An inherited intent only postpones that, unless its own takeover applies.
  bool is_yielding() const { return (has_inherited_intent ? start_mode : mode) == Mode::kYielding; }
};

struct Handover {
  Record record;
  Byte length = 0;
};

struct State {
  std::array<Server, kMaxServers> servers;
  std::array<Handover, kMaxServers> handovers;  // In flight, by destination.
  Record record;
  Byte exposed_writes = 0;  // A client may have been told of these, or have read them.
  Byte replaced_index = kNobody;
  bool is_successor_known = false;  // The peer has had a feed with it, or has restarted.
  Budget budget;

  // Records name servers. Everything else is indexed by process.
  Byte get_name(Byte index) const {
    return index == kSuccessor && replaced_index != kNobody ? replaced_index : index;
  }
};

using Transition = Step<State>;

bool is_connected(const State& state, Byte owner, Byte replica) {
  return state.servers[owner].ownership.has_feed[replica] &&
         state.servers[replica].feed_source == owner;
}

void open_feed(State& state, Byte owner, Byte replica) {
  if (state.replaced_index != kNobody && (owner == kSuccessor || replica == kSuccessor)) {
    state.is_successor_known = true;
    state.servers[owner].ownership.has_feed[state.replaced_index] = false;
  }
  state.servers[owner].ownership.has_feed[replica] = true;
  state.servers[replica].mode = Mode::kFollowing;
  state.servers[replica].ownership = {};
  state.servers[replica].feed_source = owner;
  state.servers[replica].catch_up_length = state.servers[owner].log.length;
}

Record make_successor(Record record) {
  ++record.revision;
  record.is_unstored = false;
  return record;
}

Record make_sole_member(const Record& record, Byte owner) {
  return make_successor({.revision = record.revision, .owner = owner});
}

class Model {
 public:
  Model(int server_count, Rule removed_rule)
      : server_count_(static_cast<Byte>(server_count)), removed_rule_(removed_rule) {}

  State make_initial_state(Budget budget) const {
    State state{.record = kInitialRecord, .budget = budget};
    for (Server& server : state.servers) {
      server.view = state.record;
      server.mode = Mode::kFollowing;
    }
    state.servers[0].mode = Mode::kServing;
    state.servers[0].is_current = true;
    open_feed(state, 0, 1);
    propagate_progress(state);
    return state;
  }

  // The result is valid until the next call.
  const std::vector<Transition>& list_transitions(const State& state) {
    transitions_.clear();
    for (Byte index = 0; index < count_processes(state); ++index) {
      if (index != state.replaced_index || !has_rule(Rule::kCheckIncarnation)) {
        add_directory_transitions(state, index);
      }
      add_intent_transitions(state, index);
      add_log_transitions(state, index);
      add_restart_transitions(state, index);
      add_receipt_transition(state, index);
      for (Byte peer = 0; peer < count_processes(state); ++peer) {
        if (state.get_name(peer) != state.get_name(index)) {
          add_feed_transitions(state, index, peer);
          add_move_transitions(state, index, peer);
        }
      }
    }
    for (Transition& transition : transitions_) {
      propagate_progress(transition.state);
    }
    return transitions_;
  }

  Violation find_violation(const State& state) const {
    Byte durable_writes = 0;
    for (Byte index = 0; index < count_processes(state); ++index) {
      const Server& server = state.servers[index];
      // A successor that is the only member waits for the operator, who has the replaced disk.
      const bool is_disk_available =
          index != state.replaced_index || state.servers[kSuccessor].is_yielding();
      if (const Byte name = state.get_name(index);
          is_disk_available && (name == state.record.owner || name == state.record.standby)) {
        durable_writes |= server.log.get_writes(server.log.durable_length);
      }
      const bool can_read =
          server.mode == Mode::kServing &&
          std::ranges::all_of(get_required_replicas(server), [&](Byte peer) {
            return peer == kNobody || is_connected(state, index, peer) ||
                   (peer == state.replaced_index && is_connected(state, index, kSuccessor));
          });
      if (can_read && (state.exposed_writes & ~server.log.get_writes(server.log.length)) != 0) {
        return Violation::kLostCommit;
      }
      if (can_read &&
          (state.exposed_writes & ~server.log.get_writes(server.ownership.committed_length)) != 0) {
        return Violation::kStaleRead;
      }
    }
    return (state.exposed_writes & ~durable_writes) != 0 ? Violation::kLostCommit
                                                         : Violation::kNone;
  }

 private:
  static constexpr Record kInitialRecord{.revision = 1, .owner = 0, .standby = 1};

  bool has_rule(Rule rule) const { return rule != removed_rule_; }

  Byte count_processes(const State& state) const {
    return state.replaced_index == kNobody ? server_count_ : kMaxServers;
  }

  std::array<Byte, 2> get_required_replicas(const Server& server) const {
    return {server.mode == Mode::kHandedOver ? server.view.owner : server.view.standby,
            has_rule(Rule::kWaitForCandidate) ? server.ownership.promoted_candidate : kNobody};
  }

  // Returns the successor state for the caller to modify.
  State& add_transition(const State& state, Byte index, const char* description) {
    return transitions_.emplace_back(Transition{state, index, description}).state;
  }

  // An open feed reports each sync at once. The commit that uses the report is a later step.
  void propagate_progress(State& state) const {
    for (Byte index = 0; index < count_processes(state); ++index) {
      Server& server = state.servers[index];
      if (can_write(server) && !server.request.is_unstored) {
        server.request = {};
      }
      if (server.feed_source == kNobody) {
        server.catch_up_length = 0;
        continue;
      }
      const Log& log = server.log;
      if ((has_rule(Rule::kSyncCatchUp) ? log.durable_length : log.length) >=
          server.catch_up_length) {
        server.is_current = true;
        server.catch_up_length = 0;
      }
      if (is_connected(state, server.feed_source, index)) {
        state.servers[server.feed_source].ownership.acknowledged_lengths[state.get_name(index)] =
            log.durable_length;
      }
    }
  }

  void take_role(Server& server, Byte name) const {
    if (server.view.owner != name) {
      server.mode = Mode::kFollowing;
      server.ownership = {};
      return;
    }
    if (server.mode < Mode::kAttaching) {
      server.mode = Mode::kAttaching;
      server.ownership = {};
      server.feed_source = has_rule(Rule::kCloseFeed) ? kNobody : server.feed_source;
    }
    server.ownership.promoted_candidate = kNobody;
    server.is_current |= server.view.standby == kNobody;
  }

  static void end_inherited_intent(Server& server) {
    if (std::exchange(server.has_inherited_intent, false)) {
      server.mode = server.start_mode;
      server.ownership = {};
      server.is_current = false;
    }
  }

  void adopt_record(Server& server, Byte name, const Record& record) const {
    if (server.mode >= Mode::kFollowing && record.is_newer_than(server.view)) {
      server.view = record;
      take_role(server, name);
      const bool is_own_takeover = record == server.request && record.owner == name;
      if (!is_own_takeover && has_rule(Rule::kEndInheritedIntent)) {
        end_inherited_intent(server);
      }
      server.has_inherited_intent = false;
    }
  }

  // The implementation also distrusts a much later epoch, which the model does without.
  bool may_be_for_successor(const Server& server, Byte name, const Record& record) const {
    if (record.owner != name) {
      return false;
    }
    if (server.mode < Mode::kAttaching) {
      return !record.is_unstored && has_rule(Rule::kConfirmLearnedOwnership);
    }
    const std::array<Byte, 2> replicas = get_required_replicas(server);
    const bool keeps_replica =
        record.standby != kNobody && std::ranges::count(replicas, record.standby) != 0;
    return !keeps_replica && std::ranges::count(replicas, kNobody) < 2 &&
           has_rule(Rule::kKeepReplicaOnHint);
  }

  static bool can_write(const Server& server) {
    return server.mode >= Mode::kFollowing && server.request.revision <= server.view.revision;
  }

  void add_directory_transitions(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const Byte name = state.get_name(index);
    const bool stores_handover = server.request.revision != 0 && server.request.is_unstored;
    if (server.request.revision == state.record.revision + 1 || stores_handover) {
      State& next = add_transition(state, index, "has its request applied");
      next.record = server.request;
      next.record.revision = state.record.revision + 1;
      next.record.is_unstored = next.servers[index].request.is_unstored = false;
    }
    if (server.mode < Mode::kFollowing) {
      if (name != index && server.mode == Mode::kYielding && state.record.owner == name &&
          state.record.standby == kNobody) {
        return;
      }
      State& next = add_transition(state, index, "confirms the record");
      Record& record = next.record;
      if (name == record.owner || name == record.standby) {
        const Byte peer = name == record.owner ? record.standby : record.owner;
        const bool leaves = server.mode == Mode::kYielding && peer != kNobody;
        record = leaves ? make_sole_member(record, peer) : make_successor(record);
      } else if (name != index) {
        record = make_successor(record);  // As a candidate.
      }
      next.servers[index].request = {};
      next.servers[index].view = record;
      return take_role(next.servers[index], name);
    }
    if (state.record.is_newer_than(server.view)) {
      adopt_record(add_transition(state, index, "reads the record").servers[index],
                   state.get_name(index), state.record);
    }
    const bool is_paired = server.view.standby != kNobody &&
                           (name == server.view.owner || name == server.view.standby);
    if (!is_paired || !can_write(server) || state.budget.other_requests == 0) {
      return;
    }
    State& rewritten = add_transition(state, index, "sends a rewrite of its view");
    --rewritten.budget.other_requests;
    rewritten.servers[index].request = make_successor(server.view);
    rewritten.servers[index].request.is_unstored =
        server.view.is_unstored && !has_rule(Rule::kStoreByCas);
    if (server.mode == Mode::kServing &&
        server.ownership.acknowledged_lengths[server.view.standby] >=
            server.ownership.committed_length &&
        is_connected(state, index, server.view.standby)) {
      State& next = add_transition(state, index, "sends its own removal, because of a slow disk");
      --next.budget.other_requests;
      next.servers[index].request = make_sole_member(server.view, server.view.standby);
    }
    if (server.is_current || !has_rule(Rule::kAttachBeforeRemoval)) {
      State& next = add_transition(state, index, "sends the removal of its peer");
      --next.budget.other_requests;
      next.servers[index].request = make_sole_member(server.view, name);
      if (!has_rule(Rule::kAloneByCas)) {
        adopt_record(next.servers[index], name, next.servers[index].request);
      }
    }
  }

  void add_intent_transitions(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const Byte name = state.get_name(index);
    if (state.budget.takeover_intents > 0 && server.is_current && server.mode == Mode::kFollowing &&
        server.view.standby == name && !server.view.is_unstored &&
        server.view.destination == kNobody) {
      State& next = add_transition(state, index, "adds a takeover intent");
      --next.budget.takeover_intents;
      next.servers[index].feed_source = kNobody;
      next.servers[index].intent = {server.view.revision, server.log.durable_length};
    }
    const bool is_starting = server.view.revision == 0;
    if (is_starting && server.intent.revision != 0 && state.record.standby == name &&
        (server.intent.revision == state.record.revision ||
         !has_rule(Rule::kBindIntentToRevision))) {
      Server& resumed = add_transition(state, index, "resumes its takeover").servers[index];
      resumed.view = state.record;
      resumed.start_mode = std::exchange(resumed.mode, Mode::kFollowing);
      resumed.is_current = resumed.has_inherited_intent = true;
    }
  }

  static Intent get_stored_intent(const Server& server, Byte log_length) {
    return log_length >= server.intent.length ? server.intent : Intent{};
  }

  void add_log_transitions(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const Log& log = server.log;
    if (log.durable_length < log.length) {
      ++add_transition(state, index, "syncs a write").servers[index].log.durable_length;
    }
    if (server.mode == Mode::kServing && state.budget.writes > 0) {
      State& next = add_transition(state, index, "sequences a write");
      Log& next_log = next.servers[index].log;
      next_log.writes.at(next_log.length++) = next.budget.writes--;
    }
    Byte replicated_length = log.durable_length;
    for (const Byte peer : get_required_replicas(server)) {
      if (peer != kNobody) {
        replicated_length =
            std::min(replicated_length, server.ownership.acknowledged_lengths[peer]);
      }
    }
    const bool starts =
        server.mode == Mode::kAttaching && server.is_current && replicated_length == log.length;
    if (starts || ((server.mode == Mode::kServing || server.mode == Mode::kHandedOver) &&
                   replicated_length > server.ownership.committed_length)) {
      State& next = add_transition(state, index, starts ? "starts to serve" : "commits");
      next.servers[index].mode = starts ? Mode::kServing : server.mode;
      if (!starts || has_rule(Rule::kCommitBeforeRead)) {
        next.servers[index].ownership.committed_length = replicated_length;
        next.exposed_writes |= log.get_writes(replicated_length);
      }
    }
  }

  void add_restart_transitions(const State& state, Byte index) {
    const Server& server = state.servers[index];
    if (index == state.replaced_index) {
      return;
    }
    const auto is_sole_member = [&](const Record& record) {
      return record.revision >= state.record.revision && record.owner == state.get_name(index) &&
             record.standby == kNobody;
    };
    const bool may_lose_writes =
        !is_sole_member(state.record) &&
        std::ranges::none_of(state.servers, is_sole_member, &Server::request) &&
        std::ranges::none_of(state.servers, &Server::is_yielding);
    const Byte durable_length = server.log.durable_length;
    for (Byte length = 0;
         may_lose_writes && state.budget.replacements > 0 && length <= durable_length; ++length) {
      State& next = add_transition(state, index, "is replaced by C");
      --next.budget.replacements;
      next.replaced_index = index;
      next.servers[kSuccessor] = {
          .log = server.log,
          .intent = get_stored_intent(server, length),
          .mode = has_rule(Rule::kDistrustReplacement) ? Mode::kYielding : Mode::kConfirming};
      next.servers[kSuccessor].log.truncate(length);
    }
    if (state.budget.restarts == 0) {
      return;
    }
    for (Byte length = may_lose_writes && state.budget.disk_faults > 0 ? 0 : durable_length;
         length <= durable_length; ++length) {
      const bool is_old_disk = length < durable_length;
      State& next =
          add_transition(state, index, is_old_disk ? "restarts from an old disk" : "restarts");
      --next.budget.restarts;
      next.budget.disk_faults -= is_old_disk ? 1 : 0;
      Server& restarted = next.servers[index] = {.log = server.log,
                                                 .intent = get_stored_intent(server, length),
                                                 .request = server.request};
      restarted.log.truncate(length);
      if (state.get_name(index) == index) {
        next.is_successor_known =
            state.replaced_index != kNobody && has_rule(Rule::kCheckProcessAfterRestart);
      } else if (server.is_yielding()) {
        restarted.mode = Mode::kYielding;  // Its registration keeps that.
      }
      if (!has_rule(Rule::kConfirmAfterRestart)) {
        restarted.view = kInitialRecord;
        take_role(restarted, index);
      }
    }
  }

  void add_feed_transitions(const State& state, Byte index, Byte peer_index) {
    const Server& server = state.servers[index];
    const Server& peer = state.servers[peer_index];
    if (server.mode < Mode::kFollowing || peer.mode < Mode::kFollowing) {
      return;
    }
    if (peer.view.is_newer_than(server.view) &&
        !may_be_for_successor(server, state.get_name(index), peer.view)) {
      adopt_record(add_transition(state, index, "learns a peer's record").servers[index],
                   state.get_name(index), peer.view);
    }
    if (state.is_successor_known &&
        (index == state.replaced_index || peer_index == state.replaced_index)) {
      return;
    }
    if (is_connected(state, index, peer_index)) {
      if (peer.log.length < server.log.length) {
        Log& log = add_transition(state, peer_index, "receives a write").servers[peer_index].log;
        log.writes.at(log.length) = server.log.writes.at(log.length);
        ++log.length;
      }
      if (state.budget.disconnects > 0) {
        State& next = add_transition(state, peer_index, "loses its feed");
        --next.budget.disconnects;
        next.servers[peer_index].feed_source = kNobody;
      }
      return;
    }
    const bool is_standby = state.get_name(peer_index) == server.view.standby;
    if (server.mode < (is_standby ? Mode::kAttaching : Mode::kServing) ||
        peer.view != server.view) {
      return;
    }
    if (!server.is_current && server.log.durable_length < server.log.length &&
        has_rule(Rule::kSyncCatchUp)) {
      return;
    }
    if (peer.intent.revision == peer.view.revision && has_rule(Rule::kRefuseFeedUnderIntent)) {
      Server& refusing = add_transition(state, peer_index, "refuses a feed").servers[peer_index];
      refusing.mode = Mode::kConfirming;
      return end_inherited_intent(refusing);
    }
    State& next =
        add_transition(state, index, is_standby ? "attaches its standby" : "attaches a candidate");
    const Byte common_length = server.log.get_common_length(peer.log);
    if (!server.is_current && common_length < peer.log.length && has_rule(Rule::kKeepLongerLog)) {
      next.servers[index].mode = Mode::kYielding;
      next.servers[index].ownership = {};
      return;
    }
    next.servers[index].is_current = true;
    next.servers[peer_index].log.truncate(common_length);
    open_feed(next, index, peer_index);
  }

  void add_move_transitions(const State& state, Byte index, Byte peer_index) {
    const Byte peer = state.get_name(peer_index);
    const Server& server = state.servers[index];
    const Record& view = server.view;
    if (server.mode != Mode::kServing) {
      return;
    }
    if (can_write(server) && view.destination == kNobody && state.budget.moves > 0) {
      State& next = add_transition(state, index, "sends the start of a move");
      --next.budget.moves;
      (next.servers[index].request = make_successor(view)).destination = peer;
    }
    const Ownership& ownership = server.ownership;
    if (!ownership.has_feed[peer_index]) {
      return;
    }
    if (can_write(server) && peer != view.standby && state.budget.publications > 0 &&
        (peer_index != state.replaced_index || !has_rule(Rule::kCheckProcessBeforePublication)) &&
        ownership.acknowledged_lengths[peer] >= ownership.committed_length) {
      State& next = add_transition(state, index, "sends a publication");
      --next.budget.publications;
      next.servers[index].ownership.promoted_candidate = peer;
      (next.servers[index].request = make_successor(view)).standby = peer;
    }
    if (peer == view.destination && (peer == view.standby || !has_rule(Rule::kPublishFirst)) &&
        (can_write(server) || !has_rule(Rule::kAnswerWritesFirst)) &&
        (server.log.durable_length == server.log.length || !has_rule(Rule::kSyncBeforeHandover))) {
      State& next = add_transition(state, index, "sends the hand-over");
      const Record record{view.revision, /*is_unstored=*/true, /*owner=*/peer,
                          /*standby=*/state.get_name(index)};
      next.handovers[peer_index] = {record, server.log.length};
      if (has_rule(Rule::kStopServing)) {
        next.servers[index].view = record;
        next.servers[index].mode = Mode::kHandedOver;
      }
    }
  }

  void add_receipt_transition(const State& state, Byte index) {
    const Server& server = state.servers[index];
    const auto& [record, length] = state.handovers[index];
    if (record.revision == 0) {
      return;
    }
    State& next = add_transition(state, index, "receives the hand-over");
    Server& destination = next.servers[index];
    next.handovers[index] = {};
    const bool has_whole_log =
        state.get_name(server.feed_source) == record.standby && server.log.length == length;
    if (server.mode == Mode::kFollowing && server.is_current &&
        (has_whole_log || !has_rule(Rule::kReceiveWholeLog)) &&
        (record.is_newer_than(server.view) || !has_rule(Rule::kBindToRevision))) {
      destination.view = record;
      destination.view.revision = std::max(record.revision, server.view.revision);
      take_role(destination, state.get_name(index));
      destination.ownership.acknowledged_lengths[record.standby] = length;
    } else {
      adopt_record(destination, state.get_name(index), record);
    }
  }

  const Byte server_count_;
  const Rule removed_rule_;
  std::vector<Transition> transitions_;
};

}  // namespace

SearchResult check_model(int server_count, Budget budget, Rule removed_rule) {
  Model model(server_count, removed_rule);
  return search_states(model, model.make_initial_state(budget));
}

}  // namespace tenantdb::model
