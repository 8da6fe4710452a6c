#pragma once

#include <cstdint>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "importer/source/schema.h"

namespace tenantdb::importer {

// Starts the names of the triggers that refuse writes at the source after a switch.
inline constexpr std::string_view kFenceTriggerPrefix = "tenantdb_fence_";

// A view, a routine, a trigger or an event.
struct StoredObject {
  std::string kind;  // As in DROP statements.
  ObjectName name;
  std::string sql_mode;
  std::string client_charset;
  std::string connection_collation;
  std::string settings;    // The SET statement for the session that creates it.
  std::string definition;  // It creates an event disabled, and with ON COMPLETION PRESERVE.
  // That of its database when it was created, which its variables have. Empty for a view.
  std::string database_collation;
  // Quoted. The second names the login that matches the first, or the main login if that one is not
  // imported.
  std::string source_definer;
  std::string destination_definer;
  std::string definer_name;           // Of `source_definer`, unquoted and without the host.
  bool is_enabled_event = false;      // It is enabled, and the source runs it.
  bool is_disabled_by_fence = false;  // It is an enabled event, whether or not it runs.
  bool is_dropped_on_completion = false;

  bool is_fence_trigger() const {
    return kind == "TRIGGER" && name.name.starts_with(kFenceTriggerPrefix);
  }
};

// Returns only kinds and names, with triggers in firing order. It works on either side.
Result<std::vector<StoredObject>> list_stored_objects(Connection& connection,
                                                      std::span<const std::string> databases);

// Fails with kNotFound if concurrent DDL removes an object.
Result<std::vector<StoredObject>> read_stored_objects(Connection& source,
                                                      std::span<const std::string> databases,
                                                      std::string_view main_login,
                                                      const std::set<std::string>& imported_logins,
                                                      Findings& findings);

// Whether `text` has `name` as a whole word. It also searches strings, which may become dynamic
// SQL.
bool contains_name(std::string_view text, std::string_view name);

}  // namespace tenantdb::importer
