#include "sql/session/account_defaults.h"

#include <algorithm>

#include "sql/session/stored_defaults.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr txn::Space kSystemSpace{kSystemDatabase, txn::kCatalogSpace};
constexpr std::string_view kDefaultsKey = "g";
// An interrupted statement runs again at once, long before this many other sessions make a change.
constexpr std::size_t kMaxRecentChangeCount = 100;

using Assignments = google::protobuf::RepeatedPtrField<stored::Defaults::Assignment>;

struct Change {
  StatementId statement;
  SystemVariables previous_values;
};

struct Defaults {
  const Change* find_change(StatementId statement) const {
    const auto change = std::ranges::find(recent_changes, statement, &Change::statement);
    return change == recent_changes.end() ? nullptr : &*change;
  }

  SystemVariables values;
  std::vector<Change> recent_changes;
};

void assign_by_name(SystemVariables& variables, std::string_view name, std::string_view text) {
  assign_variable(variables, get_variable_definition(name), std::string(text));
}

SystemVariables decode_assignments(const Assignments& assignments) {
  SystemVariables variables;
  for (const stored::Defaults::Assignment& assignment : assignments) {
    assign_by_name(variables, assignment.name(), assignment.value());
  }
  return variables;
}

void encode_assignments(const SystemVariables& variables, Assignments& output) {
  for (const auto& [definition, text] : variables.assignments) {
    stored::Defaults::Assignment& assignment = *output.Add();
    assignment.set_name(std::string(definition->name));
    assignment.set_value(text);
  }
}

Defaults decode_defaults(txn::Transaction::OptionalValue bytes) {
  stored::Defaults message;
  if (bytes && (!message.ParseFromArray(bytes->data(), static_cast<int>(bytes->size())) ||
                message.format_version() != kFormatVersion)) {
    throw_error(ErrorNumber::kStorageError,
                "The account's default variables are malformed: format_version={}",
                message.format_version());
  }
  Defaults defaults{decode_assignments(message.assignments())};
  for (const stored::Defaults::Change& change : message.recent_changes()) {
    defaults.recent_changes.push_back(
        {{txn::SessionId{change.session_id()}, change.statement_number()},
         decode_assignments(change.previous_assignments())});
  }
  return defaults;
}

std::string encode_defaults(const Defaults& defaults) {
  stored::Defaults message;
  message.set_format_version(kFormatVersion);
  encode_assignments(defaults.values, *message.mutable_assignments());
  for (const auto& [statement, previous_values] : defaults.recent_changes) {
    stored::Defaults::Change& change = *message.add_recent_changes();
    change.set_session_id(tenantdb::to_number(statement.session_id));
    change.set_statement_number(statement.statement_number);
    encode_assignments(previous_values, *change.mutable_previous_assignments());
  }
  return message.SerializeAsString();
}

void record_change(std::vector<Change>& changes, Change change) {
  std::erase_if(changes, [&](const Change& other) {
    return other.statement.session_id == change.statement.session_id;
  });
  if (changes.size() >= kMaxRecentChangeCount) {
    changes.erase(changes.begin());
  }
  changes.push_back(std::move(change));
}

bool is_set_by_handshake_collation(std::string_view name) {
  return name == "character_set_client" || name == "character_set_connection" ||
         name == "character_set_results" || name == "collation_connection";
}

}  // namespace

const SystemVariables& get_cached_defaults(CatalogCache& catalog, StatementId reader) {
  const Defaults& defaults =
      *catalog.find_entry<Defaults>(kDefaultsKey, [](txn::Transaction& transaction) {
        std::string buffer;
        return std::make_shared<const Defaults>(
            decode_defaults(get_or_throw(transaction.get(kSystemSpace, kDefaultsKey, buffer))));
      });
  const Change* const change = defaults.find_change(reader);
  return change != nullptr ? change->previous_values : defaults.values;
}

void check_announced_variables(const SystemVariables& defaults) {
  if (!defaults.is_autocommit || defaults.sql_mode.has(SqlMode::kNoBackslashEscapes)) {
    throw_error(ErrorNumber::kNotSupported,
                "{} cannot be an account's default, because drivers would not notice it; set it in "
                "each session",
                defaults.is_autocommit ? "sql_mode=NO_BACKSLASH_ESCAPES" : "autocommit=0");
  }
}

SystemVariables reset_announced_variables(const SystemVariables& defaults) {
  SystemVariables changes;
  if (!defaults.is_autocommit) assign_by_name(changes, "autocommit", "ON");
  if (defaults.sql_mode.has(SqlMode::kNoBackslashEscapes)) {
    assign_by_name(changes, "sql_mode",
                   format_sql_mode({defaults.sql_mode.flags & ~SqlMode::kNoBackslashEscapes}));
  }
  return changes;
}

void store_defaults(txn::Transaction& transaction, const SystemVariables& changes,
                    StatementId writer) {
  std::string buffer;
  const auto before = get_or_throw(
      transaction.get(kSystemSpace, kDefaultsKey, buffer, {.lock = txn::LockMode::kExclusive}));
  Defaults defaults = decode_defaults(before);
  SystemVariables previous_values = defaults.values;
  for (const auto& [definition, text] : changes.assignments) {
    assign_variable(defaults.values, *definition, text);
  }
  if (defaults.find_change(writer) != nullptr ||
      defaults.values.assignments == previous_values.assignments) {
    return;
  }
  if (writer.statement_number != 0) {
    record_change(defaults.recent_changes, {writer, std::move(previous_values)});
  }
  get_or_throw(transaction.put(kSystemSpace, kDefaultsKey, before, encode_defaults(defaults)));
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
  check_announced_variables(defaults);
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
