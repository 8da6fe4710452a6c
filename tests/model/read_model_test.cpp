// Every interleaving of a gateway's reads from one owner's term with takeovers, a hand-over, failed
// feeds and changes of the members. See journal/parallel-confirmation.md. No step reads a clock,
// and each may be delayed without limit, which covers pauses and partitions.

#include <gtest/gtest.h>

#include <array>
#include <compare>
#include <cstdint>
#include <optional>
#include <set>
#include <vector>

namespace tenantdb::model {
namespace {

enum class ReadRule : std::uint8_t {
  kWaitForProof,
  kCompareTicket,
  kAskEveryReplica,
  kAskAfterArrival,
  kCloseFeedBeforeServing,
  kPassGate,
  kAwaitAcceptance,
  kCount,
};

constexpr std::size_t kReplicaCount = 2;
constexpr int kMaxFeedCount = 4;
constexpr int kRequestCount = 2;

using Feeds = std::array<std::uint8_t, kReplicaCount>;  // By replica; 0 stands for none.
constexpr std::uint8_t kFailedFeed = UINT8_MAX;

enum class Term : std::uint8_t { kServing, kFenced, kHandoverSent, kHandoverAccepted };
enum class Phase : std::uint8_t { kIdle, kSent, kDelegated, kAskingOwner, kOwnerConfirming };

struct State {
  // The directory. The first replica starts as the only member.
  std::array<bool, kReplicaCount> is_member{true, false};
  bool is_record_taken = false;
  // The owner. `required` includes every member, and is its ticket unless a feed has failed.
  Term term = Term::kServing;
  Feeds required{1, 0};
  std::uint8_t feed_count = 1;
  // The replicas.
  Feeds open{1, 0};
  std::array<bool, kReplicaCount> has_served{};
  bool has_accepted_handover = false;
  // The gateway and its client.
  std::uint8_t request_count = 0;
  Phase phase = Phase::kIdle;
  Feeds ticket{1, 0};
  Feeds asked{};                // By the owner, in Phase::kOwnerConfirming.
  Feeds confirmed{};            // The answers to whoever is asking.
  bool must_see_write = false;  // A new owner had served when the request arrived.

  auto operator<=>(const State&) const = default;
};

struct Findings {
  bool has_stale_read = false;
  std::size_t parallel_reply_count = 0;
};

class ReadModel {
 public:
  explicit ReadModel(std::optional<ReadRule> removed_rule) : removed_rule_(removed_rule) {}

  Findings explore_states() {
    for (add_state({}); !pending_.empty() && !findings_.has_stale_read;) {
      const State state = pending_.back();
      pending_.pop_back();
      for (std::size_t index = 0; index < kReplicaCount; ++index) {
        step_membership(state, index);
        step_replica(state, index);
      }
      step_handover(state);
      step_request(state);
    }
    return findings_;
  }

 private:
  bool has_rule(ReadRule rule) const { return removed_rule_ != rule; }

  void add_state(const State& state) {
    if (visited_.insert(state).second) {
      pending_.push_back(state);
    }
  }

  void add_change(State state, const auto& change) {
    change(state);
    add_state(state);
  }

  void step_membership(const State& state, std::size_t index) {
    if (state.term != Term::kServing) {
      return;
    }
    const std::uint8_t feed = state.required[index];
    if ((feed == 0 || feed == kFailedFeed) && !state.has_served[index] &&
        state.feed_count < kMaxFeedCount) {
      add_change(state,
                 [&](State& next) { next.required[index] = next.open[index] = ++next.feed_count; });
    }
    if (feed != 0 && feed != kFailedFeed) {
      add_change(state, [&](State& next) { next.required[index] = kFailedFeed; });
    }
    if (feed != 0 && !state.is_record_taken) {
      add_change(state, [&](State& next) { next.is_member[index] = !next.is_member[index]; });
    }
    if (feed != 0 && !state.is_member[index]) {
      add_change(state, [&](State& next) { next.required[index] = 0; });
    }
    if (feed == 0) {
      add_change(state, [&](State& next) { next.open[index] = 0; });
    }
  }

  void step_replica(const State& state, std::size_t index) {
    if (state.is_member[index] && !state.is_record_taken) {
      add_change(state, [&](State& next) {
        next.is_record_taken = next.has_served[index] = true;
        if (has_rule(ReadRule::kCloseFeedBeforeServing)) {
          next.open[index] = 0;
        }
      });
    }
    const Feeds& asked = state.phase == Phase::kOwnerConfirming ? state.asked : state.ticket;
    if (state.phase != Phase::kIdle && asked[index] == state.open[index]) {
      add_change(state, [&](State& next) { next.confirmed[index] = asked[index]; });
    }
  }

  // To the only member. It accepts only while it follows the owner.
  void step_handover(const State& state) {
    const std::size_t destination = state.is_member[0] ? 0 : 1;
    if (state.term == Term::kServing && state.is_member[0] != state.is_member[1]) {
      add_change(state, [](State& next) { next.term = Term::kFenced; });
    } else if (state.term == Term::kFenced) {
      add_change(state, [](State& next) { next.term = Term::kServing; });
      add_change(state, [](State& next) { next.term = Term::kHandoverSent; });
    } else if (state.term == Term::kHandoverSent && state.has_accepted_handover) {
      add_change(state, [](State& next) { next.term = Term::kHandoverAccepted; });
    } else if (state.term == Term::kHandoverSent && !state.is_record_taken) {
      add_change(state, [&](State& next) {
        next.has_accepted_handover = next.is_record_taken = next.has_served[destination] = true;
        next.open = {};
      });
    }
  }

  bool has_answers(const State& state, const Feeds& asked) const {
    bool has_all = true;
    bool has_any = asked == Feeds{};
    for (std::size_t index = 0; index < kReplicaCount; ++index) {
      const bool is_confirmed = asked[index] != 0 && state.confirmed[index] == asked[index];
      has_all &= asked[index] == 0 || is_confirmed;
      has_any |= is_confirmed;
    }
    return has_rule(ReadRule::kAskEveryReplica) ? has_all : has_any;
  }

  void send_reply(const State& state) {
    findings_.has_stale_read |= state.must_see_write;
    add_change(state, [&](State& next) {
      next.phase = Phase::kIdle;
      next.asked = {};
      if (next.required != Feeds{}) {
        next.ticket = next.required;
      }
    });
  }

  void step_request(const State& state) {
    switch (state.phase) {
      case Phase::kIdle:
        if (state.request_count < kRequestCount) {
          add_change(state, [&](State& next) {
            ++next.request_count;
            next.phase = Phase::kSent;
            next.must_see_write = next.is_record_taken;
            if (has_rule(ReadRule::kAskAfterArrival)) {
              next.confirmed = {};
            }
          });
        }
        return;
      case Phase::kSent:
        if (state.term == Term::kServing || !has_rule(ReadRule::kPassGate)) {
          const bool is_delegated =
              state.ticket == state.required || !has_rule(ReadRule::kCompareTicket);
          add_change(state, [&](State& next) {
            next.phase = is_delegated ? Phase::kDelegated : Phase::kAskingOwner;
          });
        }
        return;
      case Phase::kDelegated:
        if (has_answers(state, state.ticket) || !has_rule(ReadRule::kWaitForProof)) {
          ++findings_.parallel_reply_count;
          send_reply(state);
        }
        return add_change(state, [](State& next) { next.phase = Phase::kAskingOwner; });
      case Phase::kAskingOwner:
      case Phase::kOwnerConfirming:
        return step_term_confirmation(state);
    }
  }

  void step_term_confirmation(const State& state) {
    if (state.term <= Term::kFenced) {
      add_change(state, [](State& next) {
        next.phase = Phase::kOwnerConfirming;
        next.asked = next.required;
        next.confirmed = {};
      });
    }
    if ((state.phase == Phase::kOwnerConfirming && has_answers(state, state.asked)) ||
        state.term == Term::kHandoverAccepted ||
        (state.term == Term::kHandoverSent && !has_rule(ReadRule::kAwaitAcceptance))) {
      send_reply(state);
    }
  }

  const std::optional<ReadRule> removed_rule_;
  std::set<State> visited_;
  std::vector<State> pending_;
  Findings findings_;
};

TEST(ReadModelTest, NoReadIsStale) {
  const Findings findings = ReadModel(std::nullopt).explore_states();
  EXPECT_FALSE(findings.has_stale_read);
  EXPECT_GT(findings.parallel_reply_count, 0);
}

TEST(ReadModelTest, EachRuleIsNeeded) {
  for (int index = 0; index < static_cast<int>(ReadRule::kCount); ++index) {
    EXPECT_TRUE(ReadModel(static_cast<ReadRule>(index)).explore_states().has_stale_read)
        << "rule_index=" << index;
  }
}

}  // namespace
}  // namespace tenantdb::model
