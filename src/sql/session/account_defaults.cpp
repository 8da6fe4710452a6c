#include "sql/session/account_defaults.h"

#include "sql/session/stored_defaults.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kDefaultsKey = "g";

void assign_by_name(SystemVariables& variables, std::string_view name, std::string_view text) {
  assign_variable(variables, get_variable_definition(name), std::string(text));
}

SystemVariables decode_defaults(txn::Transaction::OptionalValue bytes) {
  stored::Defaults message;
  if (bytes && (!message.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) ||
                message.format_version() != kFormatVersion)) {
    throw_error(ErrorNumber::kStorageError,
                "The account's default variables are malformed: format_version={}",
                message.format_version());
  }
  SystemVariables defaults;
  for (const stored::Defaults::Assignment& assignment : message.assignments()) {
    assign_by_name(defaults, assignment.name(), assignment.value());
  }
  return defaults;
}

std::string encode_defaults(const SystemVariables& defaults) {
  stored::Defaults message;
  message.set_format_version(kFormatVersion);
  for (const auto& [definition, text] : defaults.assignments) {
    stored::Defaults::Assignment& assignment = *message.add_assignments();
    assignment.set_name(std::string(definition->name));
    assignment.set_value(text);
  }
  return message.SerializeAsString();
}

bool is_set_by_handshake_collation(std::string_view name) {
  return name == "character_set_client" || name == "character_set_connection" ||
         name == "character_set_results" || name == "collation_connection";
}

}  // namespace

const SystemVariables& get_cached_defaults(CatalogCache& catalog) {
  return *catalog.find_entry<SystemVariables>(kDefaultsKey, [](txn::Transaction& transaction) {
    std::string buffer;
    return std::make_shared<const SystemVariables>(
        decode_defaults(get_or_throw(transaction.get(kSystemSpace, kDefaultsKey, buffer))));
  });
}

void store_defaults(txn::Transaction& transaction, const SystemVariables& changes) {
  std::string buffer;
  const auto before = get_or_throw(
      transaction.get(kSystemSpace, kDefaultsKey, buffer, {.lock = txn::LockMode::kExclusive}));
  SystemVariables defaults = decode_defaults(before);
  for (const auto& [definition, text] : changes.assignments) {
    assign_variable(defaults, *definition, text);
  }
  if (const std::string after = encode_defaults(defaults);
      !defaults.assignments.empty() && before != after) {
    get_or_throw(transaction.put(kSystemSpace, kDefaultsKey, before, after));
  }
}

SystemVariables make_initial_defaults(const NewAccountDefaults& settings) {
  const NewAccountDefaults built_in;
  SystemVariables defaults;
  if (settings.time_zone != built_in.time_zone) {
    assign_by_name(defaults, "time_zone", settings.time_zone);
  }
  if (settings.sql_mode != built_in.sql_mode) {
    assign_by_name(defaults, "sql_mode", settings.sql_mode);
  }
  const Collation& collation =
      resolve_collation(settings.character_set, settings.collation, *defaults.server_collation);
  if (&collation != defaults.server_collation) {
    assign_by_name(defaults, "collation_server", collation.name);
  }
  return defaults;
}

void inherit_defaults(const SystemVariables& defaults, HandshakeOptions handshake,
                      SystemVariables& variables) {
  for (const auto& [definition, text] : defaults.assignments) {
    const std::string_view name = definition->name;
    if ((handshake.has_collation && is_set_by_handshake_collation(name)) ||
        (handshake.is_interactive && name == "wait_timeout")) {
      continue;
    }
    if (handshake.is_interactive && name == "interactive_timeout") {
      assign_by_name(variables, "wait_timeout", text);
    }
    const bool keeps_ignore_space =
        name == "sql_mode" && variables.sql_mode.has(SqlMode::kIgnoreSpace);
    assign_variable(variables, *definition,
                    keeps_ignore_space
                        ? format_sql_mode({defaults.sql_mode.flags | SqlMode::kIgnoreSpace})
                        : text);
  }
}

}  // namespace tenantdb::sql
