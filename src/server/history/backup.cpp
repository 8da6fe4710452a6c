#include "server/history/commit_feed.h"
#include "server/history/operations.h"
#include "server/history/snapshot_archive.h"
#include "server/units.h"
#include "sql/inspect.h"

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
    TDB_TRY(server_.node.create_account(
        get_text(parameters_, "account"),
        [this](const auto& account) { return replace_logins(*account); },
        server_.runtime.now() + kRestoreTimeout, seed));
    return std::move(result_);
  }

 private:
  Result<void> read_snapshot_manifest() {
    if (get_flag(parameters_, "has_snapshot")) {
      TDB_ASSIGN(manifest_, archive_.read_manifest());
      TDB_ASSIGN(reservation_, server_.store.reserve_disk(manifest_->get_total_bytes()));
    }
    return {};
  }

  Result<void> open_history() {
    const Sequence start = manifest_ ? manifest_->head.sequence : Sequence{0};
    Sequence end = start;
    if (get_flag(parameters_, "replays")) {
      TDB_ASSIGN(source_, get_owned_copy(server_, get_text(parameters_, "source")));
      TDB_ASSIGN(feed_, CommitFeed::open(*source_.account, start));
      end = source_.account->get_progress().applied;
    }
    target_.sequence = Sequence{find_number(parameters_, "to_sequence").value_or(to_number(end))};
    if (target_.sequence < start || target_.sequence > end) {
      return make_error(ErrorCode::kInvalidArgument,
                        "cannot restore to sequence={}: sequences {} to {} are available",
                        to_number(target_.sequence), to_number(start), to_number(end));
    }
    if (const auto time = find_text(parameters_, "to_time")) {
      TDB_ASSIGN(target_.time, parse_time(*time));
      if (manifest_ && target_.time < manifest_->time) {
        return make_error(ErrorCode::kInvalidArgument,
                          "cannot restore to time={}: the snapshot includes a commit of {}",
                          format_time(target_.time), format_time(manifest_->time));
      }
    }
    return {};
  }

  Result<void> fill_copy(txn::Account& account) {
    if (manifest_) {
      TDB_TRY(archive_.extract_files(server_.runtime, [&](const std::string& name) {
        return account.open_snapshot_file(name);
      }));
      reservation_.reset();
      TDB_TRY(account.install_snapshot());
    }
    if (feed_) {
      TDB_TRY(feed_->feed_commits(target_, [&](std::string_view records) -> Result<void> {
        TDB_TRY(request_.check_connected());
        TDB_TRY(account.append_records(records));
        const Sequence sequence = account.get_progress().sequenced.sequence;
        account.commit_through(sequence);
        return account.wait_until_applied(sequence, kNoDeadline);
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

  // Login names are unique in the cluster, so the original account keeps its own.
  Result<void> replace_logins(txn::Account& account) const {
    TDB_ASSIGN(const auto transactions, account.get_transactions());
    sql::PasswordHash password_hash;
    if (const auto password = find_text(parameters_, "password")) {
      password_hash = sql::hash_password(*password);
    } else {
      TDB_ASSIGN(
          const sql::Credentials credentials,
          sql::find_credentials(*transactions, get_text(parameters_, "source"), "localhost"));
      password_hash = credentials.password_hash;
    }
    return sql::initialize_account(*transactions, get_text(parameters_, "account"), password_hash);
  }

  const ServerParts& server_;
  Request& request_;
  const json::object& parameters_;
  SnapshotArchiveReader archive_;
  std::optional<SnapshotManifest> manifest_;
  std::unique_ptr<txn::DiskReservation> reservation_;
  LocalCopy source_;
  std::optional<CommitFeed> feed_;
  ReplayTarget target_;
  json::object result_;
};

}  // namespace

OperationResult export_snapshot(const ServerParts& server, Request& request) {
  TDB_ASSIGN(const LocalCopy copy,
             get_owned_copy(server, get_text(request.get_parameters(), "account")));
  TDB_ASSIGN(const auto snapshot, copy.account->create_snapshot());
  const txn::AccountContents& contents = snapshot->get_contents();
  SnapshotManifest manifest{.account_name = copy.status.record.name,
                            .account_id = copy.status.record.id,
                            .head = contents.head,
                            .time = contents.time,
                            .files = snapshot->get_files()};
  {
    TDB_ASSIGN(const engine::Snapshot names, copy.account->get_snapshot());
    TDB_ASSIGN(manifest.databases, describe_databases(contents, names));
  }
  TDB_TRY(write_snapshot_archive(
      server.runtime, server.file_system, manifest, snapshot->get_directory(),
      [&](std::string_view part) { return request.write_output(part); }));
  return json::object();
}

OperationResult restore_account(const ServerParts& server, Request& request) {
  return Restore(server, request).run();
}

}  // namespace tenantdb::server
