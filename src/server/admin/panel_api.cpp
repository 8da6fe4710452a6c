#include "server/admin/panel_api.h"

#include <absl/strings/str_split.h>
#include <curl/curl.h>

#include <boost/json/serialize.hpp>

#include "cluster/directory/placement.h"
#include "cluster/directory/registry.h"
#include "server/admin/api.h"
#include "server/admin/placement_rule.h"
#include "server/support/support_logs.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

constexpr std::string_view kTargetPrefix = "/v1/accounts";
constexpr char kCallMethod[] = "panel.v1.call";
constexpr Duration kCallTimeout = 30s;
constexpr Duration kRetryInterval = 50ms;
constexpr std::size_t kMaxBodyBytes = 64 << 10;
constexpr std::uint64_t kDefaultPageSize = 1000;
constexpr std::uint64_t kMaxPageSize = 10'000;

using OperationFunction = OperationResult (*)(const ServerParts&, Request&);

// All that one server may ask of another.
const std::map<std::string_view, OperationFunction> kForwardedOperations = {
    {"account/create", create_account},
    {"account/show", show_account},
    {"account/logins", list_account_logins},
    {"database/put", put_database},
    {"login/put", put_login}};

std::string decode_url_part(const std::string& text) {
  int length = 0;
  const std::unique_ptr<char, decltype(&curl_free)> decoded(
      curl_easy_unescape(nullptr, text.c_str(), static_cast<int>(text.size()), &length), curl_free);
  return decoded ? std::string(decoded.get(), length) : "";
}

json::object parse_query(const std::string& text) {
  json::object query;
  for (const absl::string_view part : absl::StrSplit(text, '&', absl::SkipEmpty())) {
    const std::pair<std::string, std::string> field = absl::StrSplit(part, absl::MaxSplits('=', 1));
    query[decode_url_part(field.first)] = decode_url_part(field.second);
  }
  return query;
}

// A misspelt name would otherwise have no effect, and no error.
Result<void> check_names(const json::object& object,
                         std::initializer_list<std::string_view> names) {
  for (const auto& member : object) {
    if (const std::string key(member.key()); std::ranges::count(names, key) == 0) {
      return make_error(ErrorCode::kInvalidArgument, "unknown parameter: name={}", key);
    }
  }
  return {};
}

Result<json::object> read_body(net::HttpExchange& exchange,
                               std::initializer_list<std::string_view> names) {
  std::string text;
  for (std::size_t size = SIZE_MAX; size != text.size();) {
    size = text.size();
    TDB_ASSIGN(const std::string part, exchange.read_body_part());
    if (text.append(part).size() > kMaxBodyBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the body exceeds {} bytes", kMaxBodyBytes);
    }
  }
  TDB_ASSIGN(json::object body, parse_object(text.empty() ? "{}" : text));
  TDB_TRY(check_names(body, names));
  return body;
}

Result<void> check_role(const net::HttpExchange& exchange) {
  const net::PeerRole role = exchange.get_peer_role();
  return role == net::PeerRole::kOperator ||
                 (role == net::PeerRole::kViewer && exchange.get_method() == "GET")
             ? Result<void>()
             : net::require_role(role, net::PeerRole::kPanel, "the caller");
}

json::object describe_record(const cluster::AccountRecord& record) {
  return {{"name", record.name},
          {"server", record.owner.server},
          {"required_labels", encode_texts(record.required_labels)}};
}

}  // namespace

PanelApi::PanelApi(const ServerParts& server, net::RpcNode& rpc, std::function<bool()> is_ready)
    : server_(server), rpc_(rpc), is_ready_(std::move(is_ready)) {
  rpc.register_call_handler(kCallMethod, std::bind_front(&PanelApi::answer_call, this));
}

bool PanelApi::serve_request(net::HttpExchange& exchange) const {
  const std::string_view target = exchange.get_target();
  if (target.substr(0, target.find_first_of("/?", kTargetPrefix.size())) != kTargetPrefix) {
    return false;
  }
  std::string operation;
  json::object parameters;
  const OperationResult result =
      catch_invalid_parameters([&] { return route_request(exchange, operation, parameters); });
  if (!operation.empty()) {
    server_.logs->record_change({exchange.get_peer_name(), exchange.get_peer_address(), operation,
                                 parameters, result ? Result<void>() : result.error()});
  }
  send_result(exchange, result);
  return true;
}

OperationResult PanelApi::route_request(net::HttpExchange& exchange, std::string& operation,
                                        json::object& parameters) const {
  TDB_TRY(check_role(exchange));
  if (!is_ready_()) {
    return make_error(ErrorCode::kUnavailable, "server={} is starting", server_.name);
  }
  const std::string method(exchange.get_method());
  const std::pair<std::string, std::string> target = absl::StrSplit(
      std::string(exchange.get_target().substr(kTargetPrefix.size())), absl::MaxSplits('?', 1));
  std::vector<std::string> path = absl::StrSplit(target.first, '/', absl::SkipEmpty());
  std::ranges::transform(path, path.begin(), decode_url_part);
  if (path.empty() && method == "GET") {
    return list_accounts(parse_query(target.second));
  }
  if (path.empty() && method == "POST") {
    TDB_ASSIGN(parameters,
               read_body(exchange, {"name", "password", "server", "namespace", "required_labels"}));
    parameters["account"] = get_text(parameters, "name");
    parameters.erase("name");
    operation = "account/create";
    return create_account(parameters);
  }
  if (path.size() == 1 && method == "GET") {
    return show_account(path[0]);
  }
  const std::string collection = path.size() > 1 ? path[1] : "";
  if (path.size() == 2 && method == "GET" && collection == "databases") {
    TDB_ASSIGN(const json::object account, show_account(path[0]));
    return json::object{{"databases", account.at("databases")}};
  }
  if (path.size() == 2 && method == "GET" && collection == "logins") {
    return call_owner("account/logins", {{"account", path[0]}});
  }
  if (path.size() == 3 && method == "PUT" &&
      (collection == "databases" || collection == "logins")) {
    const bool is_login = collection == "logins";
    TDB_ASSIGN(parameters,
               is_login ? read_body(exchange, {"password", "databases"}) : read_body(exchange, {}));
    parameters.insert({{"account", path[0]}, {is_login ? "login" : "database", path[2]}});
    operation = is_login ? "login/put" : "database/put";
    TDB_TRY(call_owner(operation, parameters));
    return json::object{{"name", path[2]}};
  }
  return make_error(ErrorCode::kNotFound, "no such resource: method={} target={}", method,
                    exchange.get_target());
}

OperationResult PanelApi::list_accounts(const json::object& query) const {
  TDB_TRY(check_names(query, {"after", "limit"}));
  TDB_ASSIGN(const std::uint64_t limit,
             query.contains("limit") ? parse_count(get_text(query, "limit")) : kDefaultPageSize);
  if (limit == 0 || limit > kMaxPageSize) {
    return make_error(ErrorCode::kInvalidArgument, "limit={} is not from 1 to {}", limit,
                      kMaxPageSize);
  }
  TDB_ASSIGN(const cluster::AccountPage page,
             cluster::Registry(*server_.directory)
                 .list_accounts(find_text(query, "after").value_or(""), limit,
                                server_.runtime.now() + kOperationTimeout));
  json::array accounts;
  for (const cluster::AccountRecord& record : page.accounts) {
    if (!record.drop) {
      accounts.push_back(describe_record(record));
    }
  }
  return json::object{{"accounts", std::move(accounts)},
                      {"next_after", encode_optional(page.next_start_after)}};
}

OperationResult PanelApi::show_account(const std::string& name) const {
  TDB_ASSIGN(const json::object details, call_owner("account/show", {{"account", name}}));
  TDB_ASSIGN(const cluster::AccountRecord record,
             cluster::Registry(*server_.directory)
                 .get_account(name, server_.runtime.now() + kOperationTimeout));
  json::object account = describe_record(record);
  json::array databases;
  for (const json::value& database : details.at("databases").as_array()) {
    databases.push_back({{"name", database.at("name")}, {"data_bytes", database.at("data_bytes")}});
  }
  account.insert({{"namespace", details.at("namespace")},
                  {"state", details.at("state")},
                  {"data_bytes", details.at("data_bytes")},
                  {"disk_bytes", details.at("disk_bytes")},
                  {"databases", std::move(databases)}});
  return account;
}

OperationResult PanelApi::create_account(const json::object& parameters) const {
  const std::string name = get_text(parameters, "account");
  TDB_TRY(cluster::validate_name("account", name));
  if (get_text(parameters, "password").empty()) {
    return Error{ErrorCode::kInvalidArgument, "the password is empty"};
  }
  TDB_ASSIGN(const cluster::PlacementChange placement, parse_placement(parameters));
  std::optional<std::string> server = find_text(parameters, "server");
  if (!server) {
    TDB_ASSIGN(auto servers, cluster::Registry(*server_.directory)
                                 .list_servers(server_.runtime.now() + kOperationTimeout));
    TDB_ASSIGN(server,
               cluster::choose_first_owner(
                   std::move(servers), placement.required_labels.value_or(cluster::Labels()),
                   server_.runtime, [this](const cluster::ServerRecord& candidate) {
                     return call_server(candidate.identity.name, "", {}).ok();
                   }));
  }
  TDB_TRY(call_server(*server, "account/create", parameters));
  return json::object{{"name", name}, {"server", *server}};
}

OperationResult PanelApi::call_owner(std::string_view operation,
                                     const json::object& parameters) const {
  const std::string name = get_text(parameters, "account");
  TDB_TRY(cluster::validate_name("account", name));
  Runtime& runtime = server_.runtime;
  for (const TimePoint deadline = runtime.now() + kOperationTimeout;;
       runtime.sleep_for(kRetryInterval)) {
    TDB_ASSIGN(
        const cluster::AccountRecord record,
        cluster::Registry(*server_.directory).get_account(name, runtime.now() + kOperationTimeout));
    OperationResult result = call_server(record.owner.server, operation, parameters);
    if (result || !is_transient(result.error())) {
      return result;
    }
    if (runtime.now() >= deadline) {
      return Error{ErrorCode::kUnavailable, result.error().message};
    }
  }
}

// An empty `operation` only asks whether the server is ready.
OperationResult PanelApi::call_server(const std::string& server, std::string_view operation,
                                      const json::object& parameters) const {
  const TimePoint deadline = server_.runtime.now() + (operation.empty() ? 1s : kCallTimeout);
  TDB_ASSIGN(const cluster::ServerRecord record,
             cluster::Registry(*server_.directory).get_server(server, deadline));
  const json::object request = {
      {"server", server}, {"operation", operation}, {"parameters", parameters}};
  TDB_ASSIGN(const std::string answer, rpc_.call(record.identity.peer_address, net::Lane::kBulk,
                                                 kCallMethod, json::serialize(request), deadline));
  return parse_object(answer);
}

Result<std::string> PanelApi::answer_call(std::string_view request) const {
  TDB_ASSIGN(const json::object call, parse_object(request));
  TDB_ASSIGN(const json::object result, catch_invalid_parameters([&]() -> OperationResult {
               if (!is_ready_() || get_text(call, "server") != server_.name) {
                 return make_error(ErrorCode::kUnavailable, "server={} is not ready",
                                   get_text(call, "server"));
               }
               const std::string name = get_text(call, "operation");
               if (name.empty()) {
                 return json::object();
               }
               const auto operation = kForwardedOperations.find(name);
               const json::value* parameters = call.if_contains("parameters");
               if (operation == kForwardedOperations.end() || parameters == nullptr ||
                   !parameters->is_object()) {
                 return make_error(ErrorCode::kInvalidArgument, "unknown operation: name={}", name);
               }
               Request forwarded(parameters->get_object());
               return operation->second(server_, forwarded);
             }));
  return json::serialize(result);
}

}  // namespace tenantdb::server
