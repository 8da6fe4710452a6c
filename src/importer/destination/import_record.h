#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "importer/connection.h"
#include "importer/destination/account_admin.h"
#include "sql/access/logins.h"

namespace tenantdb::importer {

// What a run does with the phase that it finds:
//
//   Phase       The source       The destination   Action
//   kCopying    serves           is closed         Continue the copy.
//   kFencing    may be fenced    is closed         Unfence the source, and continue the copy.
//   kSwitched   is fenced        may be closed     Open the destination, and continue.
//   kSealing    is fenced        serves            Seal the source, and check for late writes.
//   kCompleted  seals itself     serves            If a restart has ended that, as for kSealing.
//   kCancelled  may be fenced    is suspended      Refuse; only a repeated --cancel continues.
//
// The commit of kSwitched decides the import.
BOOST_DEFINE_ENUM_CLASS(Phase, kCopying, kFencing, kSwitched, kSealing, kCompleted, kCancelled)

// The same for an export or a rollback:
//
//   Phase       tenantdb       MariaDB          Action
//   kNone       serves         is closed        Start.
//   kCopying    serves         is closed        Continue the copy.
//   kFenced     is suspended   is closed        End the suspension, and continue the copy.
//   kSwitched   is suspended   may be closed    Open MariaDB.
//   kCompleted  is suspended   serves           Nothing.
//
// The suspension begins and ends in the commit of the phase. That of kSwitched decides the export.
BOOST_DEFINE_ENUM_CLASS(ExportPhase, kNone, kCopying, kFenced, kSwitched, kCompleted)

// The names at a MariaDB server that belong to the account. An export touches no others.
struct OwnedNames {
  std::set<std::string> databases;
  std::set<std::string> logins;
};

struct RollbackRecord {
  // In tenantdb's binlog, where the tables equal the old server's. Empty if no rollback is allowed.
  std::string start_position;
  std::string host;
  std::uint16_t port = 0;
  std::string user;
  TlsMode tls_mode = TlsMode::kVerifyIdentity;
  std::string authority_file;
  OwnedNames owned;
  std::set<std::string> grant_patterns;  // The old server's operator had granted these.
};

struct ExportRecord {
  ExportPhase phase = ExportPhase::kNone;
  bool is_rollback = false;
  std::string destination_identity;
  std::string reader_login;  // The export's own, in tenantdb.
  std::string state_database;
  OwnedNames owned;                          // Each name is stored before it is created.
  std::vector<std::string> unlocked_logins;  // Quoted.
  std::vector<std::string> event_enabling_statements;
  double write_pause_ms = 0;
};

// The names of the members and of the phases are part of the stored format.
struct ImportRecord {
  std::uint64_t revision = 0;  // It is 0 if no record is stored.
  Phase phase = Phase::kCopying;
  std::string source_identity;
  std::vector<std::string> databases;
  // Quoted. They may exist at the destination.
  std::vector<std::string> created_logins;
  // Quoted. The fence locks these logins at the source.
  std::vector<std::string> fenced_logins;
  // The main login gets these at the switch. Until then only the import knows its password.
  std::string main_password_hash;
  bool main_requires_tls = false;
  bool is_main_password_known = false;
  // These statements may be repeated. The first run at the destination, and the rest at the source.
  std::string opening_statements;
  std::vector<std::string> event_disabling_statements;
  std::vector<std::string> event_enabling_statements;
  std::string switch_position;
  double write_pause_ms = 0;  // It is 0 if the switch was interrupted.
  RollbackRecord rollback;
  ExportRecord outgoing;
};

// The account in tenantdb and its import record. Each write of the record fails with kAborted if
// another has come between, so that an interrupted run's delayed request has no effect.
class ImportTarget {
 public:
  ImportTarget(AccountAdmin& admin, std::string account_name, std::string authority_file)
      : admin_(admin),
        account_name_(std::move(account_name)),
        authority_file_(std::move(authority_file)) {}

  Result<void> load_record();
  ImportRecord& get_record() { return record_; }
  Result<void> store_record(Phase phase);
  // Also gives the main login its final password.
  Result<void> store_record_and_open_account();

  // Creates the account, or accepts one without databases. Requires: no record is stored.
  Result<void> prepare_account(const std::string& login_namespace);
  // Stores the record, replaces the main login's password, closes all sessions, and logs in.
  Result<ConnectionPool> take_over_account(std::size_t connection_count);

  // These store the record too. The first ends an export's suspension, and gives its login a new
  // password. After the second no session is left, and only that login can connect.
  Result<Endpoint> begin_export();
  Result<void> fence_account();
  Result<void> store_export_phase(ExportPhase phase);
  // Drops the export's login. Requires: `phase` is kNone or kCompleted.
  Result<void> end_export(ExportPhase phase);
  // As of the last call, without an export's login.
  const std::vector<sql::Login>& get_logins() const { return logins_; }
  bool has_account() const { return has_account_; }

 private:
  Result<Endpoint> make_endpoint(const std::string& user, const std::string& password);
  Result<boost::json::object> call_owner(boost::json::object parameters);
  Result<void> write_record(Phase phase, boost::json::object parameters);

  AccountAdmin& admin_;
  const std::string account_name_;
  const std::string authority_file_;
  bool has_account_ = false;
  ImportRecord record_;
  std::vector<sql::Login> logins_;
};

}  // namespace tenantdb::importer
