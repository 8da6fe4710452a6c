#include "importer/destination/import_record.h"

#include <absl/strings/escaping.h>
#include <openssl/rand.h>

#include <boost/describe/class.hpp>
#include <boost/json.hpp>

#include "importer/row_text.h"
#include "sql/access/logins.h"

namespace tenantdb::importer {

BOOST_DESCRIBE_STRUCT(ImportRecord, (),
                      (revision, phase, source_identity, source_address, databases, created_logins,
                       fenced_logins, main_password_hash, main_requires_tls, is_main_password_known,
                       opening_statements, event_disabling_statements, event_enabling_statements,
                       switch_position, switch_time, write_pause_ms))

namespace {

namespace json = boost::json;

constexpr int kFormatVersion = 1;
constexpr int kPasswordBytes = 18;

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

Result<void> ImportTarget::load_record() {
  const Result<json::object> response = admin_.call_owner("account/import", {});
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
    json::value contents = stored.at("contents");
    contents.as_object().emplace("switch_time", 0);
    contents.as_object().emplace("source_address", "");
    record_ = json::value_to<ImportRecord>(contents);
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
                                                      {"is_importing", phase < Phase::kSealing},
                                                      {"contents", json::value_from(record_)}});
  TDB_TRY(admin_.call_owner("account/import", std::move(parameters)));
  return {};
}

Result<void> ImportTarget::store_record(Phase phase) {
  return write_record(phase, {});
}

Result<void> ImportTarget::store_record_and_open_account() {
  return write_record(Phase::kSealing, {{"password_hash", record_.main_password_hash},
                                        {"requires_tls", record_.main_requires_tls}});
}

Result<void> ImportTarget::prepare_account() {
  if (!has_account_) {
    const std::string password = generate_password();
    record_.main_password_hash = compute_hash_text(password);
    return admin_.create_account(password);
  }
  TDB_ASSIGN(const json::object account, admin_.call_owner("account/show", {}));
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
  TDB_ASSIGN(const std::string address, admin_.get_sql_address());
  TDB_ASSIGN(Endpoint endpoint, parse_url(fmt::format("mysql://{}@{}", account_name_, address)));
  endpoint.label = "destination";
  endpoint.password = password;
  endpoint.tls_mode = authority_file_.empty() ? TlsMode::kPreferred : TlsMode::kVerifyIdentity;
  endpoint.authority_file = authority_file_;
  return open_pool(endpoint, kDestinationSettings, connection_count);
}

}  // namespace tenantdb::importer
