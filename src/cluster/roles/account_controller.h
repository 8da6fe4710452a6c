#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/sync.h"
#include "cluster/actor.h"
#include "cluster/roles/role_executor.h"

namespace tenantdb::cluster {

// The actor that runs one account's RoleMachine on this server. It finishes once the account has
// neither a role nor a copy here. Its public functions are thread-safe.
class AccountController final : public Actor,
                                public IncomingFeed::Host,
                                public LoadSampler::Source,
                                private txn::ProgressObserver {
 public:
  struct State {
    CopyStatus status;
    bool is_confirmed = false;
    bool is_placement_settled = false;  // See RoleMachine.
    bool is_moving = false;             // This server is the source of a move that has not ended.
    bool is_finished = false;           // It has no role and no copy, and never will again.
  };

  // `copies` are all of the account's in the store. With `restart_health`, the record is confirmed
  // first. `handle_rename` runs before a state with a new name is published.
  AccountController(NodeContext& context, const AccountRecord& record,
                    std::vector<std::shared_ptr<txn::Account>> copies,
                    std::optional<CopyHealth> restart_health,
                    std::function<void(const AccountRecord&)> handle_rename);

  State get_state() const;
  bool is_finished() const { return is_finished_; }
  // Returns the state once `predicate` holds for it or the controller has finished, or at
  // `deadline`.
  State wait_for_state(absl::FunctionRef<bool(const State&)> predicate, TimePoint deadline) const;

  // These never suspend.
  void observe_record(AccountRecord record) override;
  void handle_attach(const std::shared_ptr<IncomingLink>& link, FeedId feed_id,
                     AccountRecord record, wire::Attach attach);
  void handle_rewrite_request(AccountRecord record);
  void handle_damage();
  void check_watermark(CommitWatermark watermark);
  // The log lacks a commit that an owner has acknowledged in `epoch`.
  void handle_diverged_history(Epoch epoch);
  void observe_drop();

  // See RoleMachine::handle_intent_request(). Requires: called on the role loop.
  void request_takeover_intent(const TakeoverIntents::Scope& scope);
  // Finishes the controller, and leaves its copies on the disk.
  void set_aside();
  // See RetiredCopies.
  Result<void> delete_diverged_copies();

  // Commands run one at a time. This fills in Command::copy_id.
  Result<void> run_command(Command command);
  // The copy that a recovery would use. kNotFound if there is none.
  Result<std::shared_ptr<txn::Account>> find_recovery_copy();
  // Keeps `copy` as a retired one, which a recovery prefers to an older candidate.
  Result<void> add_restored_copy(const std::shared_ptr<txn::Account>& copy);
  // Takes over with `copy`, whose log `witness` continues. Otherwise `copy` stays as a retired one.
  Result<void> promote_restored_copy(const std::shared_ptr<txn::Account>& copy,
                                     const CopyLocation& witness);

 private:
  Result<std::shared_ptr<txn::Account>> create_copy(
      const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) override;
  std::shared_ptr<Link> open_link(const std::string& server) override {
    return context_.links.open_link(server);
  }
  void handle_handover(std::shared_ptr<IncomingFeed> feed, wire::Handover handover) override;
  void handle_cutover_end(Duration delay) override;
  void handle_feed_end() override { wake(); }
  void handle_read() override { record_use(); }
  void on_progress(const txn::Progress& progress) override;
  std::uint64_t update_commit_rate(Duration elapsed) override;

  TimePoint step() override;
  // Returns when to call it again.
  TimePoint maintain_copies();
  Result<void> submit_command(Command command);
  void publish_state();
  // Tells the server's bookkeeping how `state` differs from the published one.
  void report_changes(const State& state, bool has_other_copy);

  NodeContext& context_;
  std::string name_;  // Only the actor uses it.
  const std::function<void(const AccountRecord&)> handle_rename_;
  LocalCopies copies_;
  RoleMachine machine_;
  RoleExecutor executor_;
  bool is_set_aside_ = false;
  std::atomic<bool> is_finished_ = false;
  std::atomic<std::uint64_t> observed_bytes_ = 0;  // See Progress::sequenced_bytes.
  Mutex command_mutex_;                            // Held while a command runs.

  mutable SpinLock state_lock_;
  mutable ConditionVariable state_changed_;
  State state_ TDB_GUARDED_BY(state_lock_);
  std::optional<Result<void>> command_result_ TDB_GUARDED_BY(state_lock_);
  std::shared_ptr<txn::Account> published_account_ TDB_GUARDED_BY(state_lock_);
  std::uint64_t tick_commit_count_ TDB_GUARDED_BY(state_lock_) = 0;
};

}  // namespace tenantdb::cluster
