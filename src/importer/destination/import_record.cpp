#include "importer/destination/import_record.h"

#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include <boost/describe/class.hpp>
#include <boost/json.hpp>

#include "importer/row_text.h"
#include "sql/inspect/catch_errors.h"

namespace tenantdb::importer {

BOOST_DESCRIBE_STRUCT(OwnedNames, (), (databases, logins))
BOOST_DESCRIBE_STRUCT(RollbackRecord, (),
                      (start_position, host, port, user, tls_mode, authority_file, owned,
                       grant_patterns))
BOOST_DESCRIBE_STRUCT(ExportRecord, (),
                      (phase, is_rollback, destination_identity, reader_login, state_database,
                       owned, unlocked_logins, event_enabling_statements, write_pause_ms))
BOOST_DESCRIBE_STRUCT(ImportRecord, (),
                      (revision, phase, source_identity, databases, created_logins, fenced_logins,
                       main_password_hash, main_requires_tls, is_main_password_known,
                       opening_statements, event_disabling_statements, event_enabling_statements,
                       switch_position, write_pause_ms, rollback, outgoing))

namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 2;
constexpr int kPasswordBytes = 18;
constexpr std::string_view kReaderLoginPrefix = "tenantdb_export_";

std::string generate_password() {
  std::string bytes(kPasswordBytes, '\0');
  TDB_CHECK(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), kPasswordBytes) == 1,
            "RAND_bytes failed");
  return absl::BytesToHexString(bytes);
}

std::string compute_hash_text(const std::string& password) {
  return sql::format_password_hash(sql::hash_password(password));
}

}  // namespace

Result<json::object> ImportTarget::call_owner(json::object parameters) {
  TDB_ASSIGN(json::object response, admin_.call_owner("account/import", std::move(parameters)));
  logins_.clear();
  for (const auto& entry : response.at("logins").as_object()) {
    const std::string name(entry.key());
    if (std::string bytes; !name.starts_with(kReaderLoginPrefix) &&
                           absl::Base64Unescape(entry.value().as_string().c_str(), &bytes)) {
      TDB_TRY(sql::catch_errors([&] { sql::decode_logins(name, bytes, logins_); }));
    }
  }
  return response;
}

Result<void> ImportTarget::load_record() {
  const Result<json::object> response = call_owner({});
  if (!response && !response.has_error(ErrorCode::kNotFound)) {
    return response.error();
  }
  record_ = {};
  has_account_ = response.ok();
  if (!has_account_) {
    return {};
  }
  const json::object& stored = response->at("record").as_object();
  if (stored.empty()) {
    record_.main_password_hash = response->at("password_hash").as_string();
    record_.main_requires_tls = response->at("requires_tls").as_bool();
    record_.is_main_password_known = true;
  } else if (stored.at("format_version") == kFormatVersion) {
    record_ = json::value_to<ImportRecord>(stored.at("contents"));
    // A restored copy does not own what its original has at a MariaDB server.
    if (stored.at("account").as_string() != account_name_) {
      record_.rollback = {};
      record_.outgoing = {};
    }
  } else {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the import record has the unknown format_version={}",
                      json::serialize(stored.at("format_version")));
  }
  return {};
}

Result<void> ImportTarget::write_record(Phase phase, json::object parameters) {
  record_.phase = phase;
  ++record_.revision;
  parameters["record"] = json::serialize(json::object{{"format_version", kFormatVersion},
                                                      {"revision", record_.revision},
                                                      {"account", account_name_},
                                                      {"is_importing", phase < Phase::kSealing},
                                                      {"contents", json::value_from(record_)}});
  TDB_TRY(call_owner(std::move(parameters)));
  return {};
}

Result<void> ImportTarget::store_record(Phase phase) {
  return write_record(phase, {});
}

Result<void> ImportTarget::store_record_and_open_account() {
  return write_record(Phase::kSealing, {{"password_hash", record_.main_password_hash},
                                        {"requires_tls", record_.main_requires_tls}});
}

Result<void> ImportTarget::prepare_account(const std::string& login_namespace) {
  if (!has_account_) {
    const std::string password = generate_password();
    record_.main_password_hash = compute_hash_text(password);
    return admin_.create_account(password);
  }
  TDB_ASSIGN(const json::object account, admin_.call_owner("account/show", {}));
  if (account.at("namespace").as_string() != login_namespace) {
    return make_error(ErrorCode::kAlreadyExists, "account={} has another --namespace: namespace={}",
                      account_name_, json::serialize(account.at("namespace")));
  }
  if (const std::size_t count = account.at("databases").as_array().size(); count > 0) {
    return make_error(ErrorCode::kAlreadyExists,
                      "an import needs a new or empty account: name={} database_count={}",
                      account_name_, count);
  }
  return {};
}

Result<ConnectionPool> ImportTarget::take_over_account(std::size_t connection_count) {
  const std::string password = generate_password();
  TDB_TRY(write_record(record_.phase, {{"password_hash", compute_hash_text(password)}}));
  TDB_TRY(admin_.call_owner("account/kill", {}));
  TDB_ASSIGN(Endpoint endpoint, make_endpoint(account_name_, password));
  endpoint.label = "destination";
  // The binlog has the rows that triggers wrote, so they must not run again.
  return open_pool(endpoint, fmt::format("{}, tenantdb_run_triggers = 0", kDestinationSettings),
                   connection_count);
}

Result<Endpoint> ImportTarget::make_endpoint(const std::string& user, const std::string& password) {
  TDB_ASSIGN(const std::string address, admin_.get_sql_address());
  TDB_ASSIGN(Endpoint endpoint, parse_url(fmt::format("mysql://{}@{}", user, address)));
  endpoint.label = "source";
  endpoint.password = password;
  endpoint.tls_mode = authority_file_.empty() ? TlsMode::kPreferred : TlsMode::kVerifyIdentity;
  endpoint.authority_file = authority_file_;
  return endpoint;
}

Result<Endpoint> ImportTarget::begin_export() {
  ExportRecord& outgoing = record_.outgoing;
  if (outgoing.reader_login.empty()) {
    outgoing.reader_login = fmt::format("{}{:.12}", kReaderLoginPrefix, generate_password());
  }
  outgoing.phase = ExportPhase::kCopying;
  const std::string password = generate_password();
  TDB_TRY(write_record(Phase::kCompleted, {{"export_login", outgoing.reader_login},
                                           {"export_password_hash", compute_hash_text(password)},
                                           {"is_fenced", false}}));
  return make_endpoint(outgoing.reader_login, password);
}

Result<void> ImportTarget::fence_account() {
  record_.outgoing.phase = ExportPhase::kFenced;
  return write_record(Phase::kCompleted,
                      {{"export_login", record_.outgoing.reader_login}, {"is_fenced", true}});
}

Result<void> ImportTarget::store_export_phase(ExportPhase phase) {
  record_.outgoing.phase = phase;
  return write_record(Phase::kCompleted, phase < ExportPhase::kFenced
                                             ? json::object{{"is_fenced", false}}
                                             : json::object());
}

Result<void> ImportTarget::end_export(ExportPhase phase) {
  json::object parameters{{"export_login", record_.outgoing.reader_login},
                          {"export_password_hash", ""}};
  if (phase == ExportPhase::kNone) {
    record_.outgoing = {};
  }
  record_.outgoing.phase = phase;
  return write_record(Phase::kCompleted, std::move(parameters));
}

}  // namespace tenantdb::importer
