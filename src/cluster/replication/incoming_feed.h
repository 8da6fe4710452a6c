#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "base/sync.h"
#include "cluster/replication/incoming_link.h"
#include "cluster/replication/witness_budget.h"
#include "txn/account.h"

namespace tenantdb::cluster {

// The replica's end of a feed: it appends the owner's records and acknowledges them. Thread-safe.
class IncomingFeed final : public Link::Endpoint,
                           public std::enable_shared_from_this<IncomingFeed>,
                           private txn::ProgressObserver {
 public:
  // The account's controller on the replica's server.
  class Host {
   public:
    // Creates the copy that the record names, if `feed` is still attached.
    virtual Result<std::shared_ptr<txn::Account>> create_copy(
        const IncomingFeed& feed, std::optional<changelog::Head> snapshot_head) = 0;
    // These never suspend.
    virtual void observe_record(AccountRecord record) = 0;
    virtual std::shared_ptr<Link> open_link(const std::string& server) = 0;
    virtual void handle_handover(std::shared_ptr<IncomingFeed> feed, wire::Handover handover) = 0;
    virtual void handle_cutover_end(Duration delay) = 0;
    virtual void handle_feed_end() = 0;
    virtual void handle_read() = 0;

   protected:
    ~Host() = default;
  };

  IncomingFeed(ReplicationContext& context, std::shared_ptr<IncomingLink> link, FeedId id,
               std::string account_name, std::weak_ptr<Host> host);

  // The servers that this copy will feed after a move to it. Call it before accept().
  void set_future_replicas(std::vector<std::string> servers) {
    future_replicas_ = std::move(servers);
  }
  // Whether the account is set to one copy. Call it before the link has this feed.
  void set_only_copy(bool is_only_copy) { is_only_copy_ = is_only_copy; }
  // Makes a witness's reports include `budget`. Call it before the link has this feed.
  void set_witness_budget(std::shared_ptr<const WitnessBudget> budget) {
    witness_budget_ = std::move(budget);
  }
  // Answers the owner's Attach with `attach_reply`. `account` is nullptr without a copy.
  void accept(std::shared_ptr<txn::Account> account, wire::AttachReply attach_reply);
  void reject(const Error& error);
  // Unlike the feed's own reports, this one is sent even if the feed closes first.
  void report_durable(Sequence sequence);
  // Ends the feed without telling the owner. Afterwards it does not touch the account, and
  // confirms none of the owner's reads. Call it before this copy serves.
  void close();
  // Only an accepted feed confirms the owner's reads.
  bool is_accepted() const { return is_accepted_; }
  // A feed stays open after an error of its own, until the owner ends it.
  bool is_closed() const { return is_closed_ || link_->get_link().has_failed(); }
  // Set once the owner has begun to send on the link: a log that reaches this sequence holds every
  // committed record, and commits wait for it from then on if it is the standby's.
  std::optional<Sequence> get_current_sequence() const;

  // The owner serves reads. That keeps the copy open, as commits do, so a takeover need not open
  // it. Never suspends.
  void record_read();

  // The handlers of the feed's bulk streams.
  Result<void> serve_catch_up(net::RpcStream& stream);
  Result<void> serve_files(net::RpcStream& stream);

 private:
  bool fill_message(wire::FeedMessage& message) override;
  void handle_message(wire::FeedMessage& message) override;
  void handle_link_failure(const Error& error) override;
  void on_progress(const txn::Progress& progress) override;

  // Returns false if the feed has been accepted, so that `message` need not wait.
  bool defer_message(wire::FeedMessage& message);
  void apply_message(wire::FeedMessage& message);
  // Keeps the copy open while records arrive often.
  void record_write();
  void keep_copy_open();
  void end_and_notify();
  Result<std::shared_ptr<txn::Account>> get_account();
  // Runs `function` on the account, which close() waits for.
  Result<void> modify_account(absl::FunctionRef<Result<void>(txn::Account&)> function);
  Result<void> append_records(std::string_view records, Sequence committed, bool is_from_link);
  void release_reservation();
  void connect_to_future_replicas();
  Result<void> run_catch_up_step(const wire::CatchUpRequest& request);
  Result<void> create_copy(std::optional<changelog::Head> snapshot_head);
  Result<void> start_following(Sequence owner_sequence);
  Result<void> run_probe(Sequence sequence, std::string_view transactions_ahead);
  void answer_probe(const Result<void>& result);

  ReplicationContext& context_;
  const std::shared_ptr<IncomingLink> link_;
  const std::string account_name_;
  bool is_only_copy_ = false;
  std::vector<std::string> future_replicas_;
  std::shared_ptr<const WitnessBudget> witness_budget_;
  const std::weak_ptr<Host> host_;
  std::atomic<bool> is_accepted_ = false;
  std::atomic<bool> is_closed_ = false;
  std::atomic<TimePoint> next_open_time_ = TimePoint::min();
  // Used only by apply_message().
  int write_count_ = 0;
  TimePoint write_window_start_ = TimePoint::min();
  std::atomic<TimePoint> next_read_report_time_ = TimePoint::min();
  Sequence reported_applied_{};  // Guarded by the account's lock.

  Mutex account_mutex_;
  std::shared_ptr<txn::Account> account_ TDB_GUARDED_BY(account_mutex_);
  bool is_observing_ TDB_GUARDED_BY(account_mutex_) = false;
  bool is_writable_ TDB_GUARDED_BY(account_mutex_) = true;

  mutable SpinLock lock_;  // Taken under the account's lock.
  bool is_deferring_ TDB_GUARDED_BY(lock_) = true;
  // They arrived before accept().
  std::vector<wire::FeedMessage> deferred_messages_ TDB_GUARDED_BY(lock_);
  Sequence durable_ TDB_GUARDED_BY(lock_){};
  Sequence applied_ TDB_GUARDED_BY(lock_){};
  std::uint64_t unapplied_bytes_ TDB_GUARDED_BY(lock_) = 0;
  std::optional<Sequence> current_sequence_ TDB_GUARDED_BY(lock_);
  std::shared_ptr<txn::DiskReservation> reservation_ TDB_GUARDED_BY(lock_);
};

}  // namespace tenantdb::cluster
