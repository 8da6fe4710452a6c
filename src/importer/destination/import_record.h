#pragma once

#include <boost/describe/enum.hpp>
#include <cstdint>
#include <string>
#include <vector>

#include "importer/connection.h"
#include "importer/destination/account_admin.h"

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

// The names of the members and of the phases are part of the stored format.
struct ImportRecord {
  std::uint64_t revision = 0;  // It is 0 if no record is stored.
  Phase phase = Phase::kCopying;
  std::string source_identity;
  std::string source_address;  // HOST:PORT of the last run. Release 0.4.0 has none.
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
  std::int64_t switch_time = 0;  // In Unix seconds of the source's clock. Release 0.4.0 has none.
  double write_pause_ms = 0;     // It is 0 if the switch was interrupted.
};

// The destination account and its import record. Each write of the record fails with kAborted if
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
  Result<void> prepare_account();
  // Stores the record, replaces the main login's password, closes all sessions, and logs in.
  Result<ConnectionPool> take_over_account(std::size_t connection_count);

 private:
  Result<void> write_record(Phase phase, boost::json::object parameters);

  AccountAdmin& admin_;
  const std::string account_name_;
  const std::string authority_file_;
  bool has_account_ = false;
  ImportRecord record_;
};

}  // namespace tenantdb::importer
