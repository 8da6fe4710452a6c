#include "server/history/commit_feed.h"
#include "server/history/copy_loader.h"
#include "server/history/operations.h"
#include "server/history/restore_point.h"
#include "server/history/snapshot_archive.h"
#include "server/units.h"
#include "sql/inspect/restored_logins.h"

namespace tenantdb::server {
namespace {

// A restore takes as long as its data needs; a client that disconnects cancels it.
constexpr Duration kRestoreTimeout = 24h;

class Restore {
 public:
  Restore(const ServerParts& server, Request& request)
      : server_(server),
        request_(request),
        parameters_(request.get_parameters()),
        archive_([&request] { return request.read_attachment_part(); }) {}

  OperationResult run() {
    TDB_TRY(read_snapshot_manifest());
    TDB_TRY(open_history());
    cluster::AccountSeed seed{.fill = [this](txn::Account& account) { return fill_copy(account); }};
    if (manifest_) {
      seed.snapshot_head = manifest_->head;
    }
    TDB_ASSIGN(const cluster::AccountRecord record,
               server_.node.create_account(
                   get_text(parameters_, "account"),
                   [this](const auto& account) { return replace_logins(*account); },
                   server_.runtime.now() + kRestoreTimeout, seed));
    if (const Result<void> result = activate_logins(record); !result) {
      return make_error(ErrorCode::kInternal,
                        "account={} has its data but not all of its logins; drop it and repeat the "
                        "restore: {}",
                        record.name, result.error().message);
    }
    return std::move(result_);
  }

 private:
  Result<void> read_snapshot_manifest() {
    if (get_flag(parameters_, "has_snapshot")) {
      TDB_ASSIGN(manifest_, archive_.read_manifest());
    } else if (const auto id = find_number(parameters_, "dropped_account_id")) {
      TDB_ASSIGN(dropped_, server_.dropped_snapshots.find_snapshot(AccountId{*id}));
      manifest_ = dropped_->manifest;
    }
    return {};
  }

  Result<void> open_history() {
    const Sequence start = manifest_ ? manifest_->head.sequence : Sequence{0};
    Sequence end = start;
    // Every commit up to this time has been sequenced.
    const WallTime now = server_.runtime.get_wall_time();
    if (get_flag(parameters_, "has_source")) {
      TDB_ASSIGN(source_, get_owned_copy(server_, get_text(parameters_, "source")));
    }
    if (source_.account && get_flag(parameters_, "replays")) {
      TDB_ASSIGN(feed_, CommitFeed::open(*source_.account, start));
      end = source_.account->get_progress().sequenced.sequence;
      TDB_TRY(source_.account->wait_until_applied(end, server_.runtime.now() + kOperationTimeout));
    }
    target_ = Sequence{find_number(parameters_, "to_sequence").value_or(to_number(end))};
    if (target_ < start || target_ > end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot restore to sequence={}: sequences {} to {} are available",
                        to_number(target_), to_number(start), to_number(end));
    }
    if (const auto text = find_text(parameters_, "to_time")) {
      TDB_ASSIGN(const WallTime time, parse_time(*text));
      TDB_ASSIGN(
          target_,
          find_sequence_at(server_.runtime, request_, feed_ ? source_.account.get() : nullptr, time,
                           {start, manifest_ ? manifest_->time : WallTime::min()}, {end, now}));
    }
    return {};
  }

  Result<void> fill_copy(txn::Account& account) {
    if (manifest_) {
      TDB_TRY(dropped_ ? install_dropped_snapshot(server_, *dropped_, account)
                       : install_archive(server_, archive_, *manifest_, account));
    }
    if (last_attached_) {
      TDB_TRY(archive_.read_records(Sequence{*last_attached_},
                                    std::bind_front(apply_records, std::ref(account))));
    }
    if (feed_) {
      TDB_TRY(feed_->feed_commits(target_, [&](std::string_view records) -> Result<void> {
        TDB_TRY(request_.check_connected());
        return apply_records(account, records);
      }));
      feed_.reset();
    }
    TDB_ASSIGN(const txn::AccountContents contents, account.get_contents());
    if (contents.head.sequence == Sequence{0}) {
      return make_error(ErrorCode::kInvalidArgument, "account={} did not exist at that point",
                        get_text(parameters_, "source"));
    }
    TDB_ASSIGN(const engine::Snapshot snapshot, account.get_snapshot());
    TDB_ASSIGN(json::array databases, describe_databases(contents, snapshot));
    result_ = {{"server", server_.name},
               {"sequence", to_number(contents.head.sequence)},
               {"time", format_time(contents.time)},
               {"databases", std::move(databases)}};
    return {};
  }

  // The passwords are read last, so that a change during a long restore counts too.
  Result<void> replace_logins(txn::Account& account) {
    std::optional<sql::LatestCredentials> latest;
    if (source_.account) {
      TDB_ASSIGN(latest, sql::read_latest_credentials(*source_.account));
    }
    TDB_ASSIGN(const auto transactions, account.get_transactions());
    TDB_ASSIGN(logins_, sql::begin_restored_account(*transactions, get_text(parameters_, "account"),
                                                    find_text(parameters_, "password"), latest));
    return {};
  }

  // Only an account that exists can claim a login name.
  Result<void> activate_logins(const cluster::AccountRecord& record) {
    json::array states;
    for (const sql::RestoredLogin& login : logins_) {
      TDB_ASSIGN(const bool is_active, try_activate_login(record, login.name));
      const char* active_state = login.has_password ? "restored" : "needs_password";
      states.push_back({{"name", login.name}, {"state", is_active ? active_state : "name_in_use"}});
    }
    result_["logins"] = std::move(states);
    return {};
  }

  // Returns false if the name is not free.
  Result<bool> try_activate_login(const cluster::AccountRecord& record, const std::string& name) {
    if (name == record.name) {
      return false;
    }
    const Result<void> claim =
        server_.node.claim_login(record.id, name, server_.runtime.now() + kOperationTimeout,
                                 cluster::LoginOrigin::kRestored);
    if (claim.has_error(ErrorCode::kAlreadyExists)) {
      return false;
    }
    TDB_TRY(claim);
    TDB_ASSIGN(const LocalCopy copy, get_owned_copy(server_, record.name));
    TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
    TDB_TRY(sql::activate_restored_login(*transactions, name));
    return true;
  }

  const ServerParts& server_;
  Request& request_;
  const json::object& parameters_;
  SnapshotArchiveReader archive_;
  std::optional<SnapshotManifest> manifest_;
  std::optional<DroppedSnapshot> dropped_;
  const std::optional<std::uint64_t> last_attached_ =
      find_number(parameters_, "last_attached_sequence");
  LocalCopy source_;
  std::optional<CommitFeed> feed_;
  Sequence target_{};
  std::vector<sql::RestoredLogin> logins_;
  json::object result_;
};

}  // namespace

OperationResult restore_account(const ServerParts& server, Request& request) {
  return Restore(server, request).run();
}

}  // namespace tenantdb::server
