#pragma once

#include <absl/functional/function_ref.h>

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "sql/session/memory_limits.h"
#include "sql/session/session_state.h"

namespace tenantdb::sql {

// Holds a session's settings, counts their memory, and can undo the running statement's assignments
// and what its stored programs change. Methods throw SqlError.
class SettingsStore {
 public:
  SettingsStore(const SessionLogin& login, const MemoryLimits& memory)
      : login_(login), memory_(memory) {}
  SettingsStore(const SettingsStore&) = delete;
  ~SettingsStore() { set_settings_charge(0); }

  const SessionSettings& get_settings() const { return settings_; }
  SessionSettings& change_settings() {
    ++settings_version_;
    return settings_;
  }
  std::uint64_t get_version() const { return settings_version_; }
  // For what each session derives from its handshake, which needs no new version.
  SystemVariables& get_initial_variables() { return settings_.variables; }
  void clear_settings();
  // Throws unless user variables, named statements and the definitions of temporary tables have
  // room for `byte_count` more bytes.
  void require_settings_space(std::size_t byte_count);

  // The value stays valid until the variable changes. An unset variable is NULL.
  TypedValue get_user_variable(std::string_view name) const;
  void set_user_variable(std::string_view name, Value value, const ExpressionType& type,
                         const ConversionContext& context);
  // These concern the assignments since the last end_statement().
  void visit_assigned_variables(
      absl::FunctionRef<void(const std::string&, const UserVariable&)> visitor) const;
  void undo_assignments();
  // Call it before a function or a trigger changes system variables or temporary tables.
  void save_nested_settings();
  // Returns the system variables that they have changed, with the new values.
  std::vector<std::pair<const VariableDefinition*, std::string>> list_nested_assignments() const;
  // Removes the temporary tables that they have created, and restores those that they have dropped.
  void restore_temporary_tables();
  void end_statement();

 private:
  std::size_t count_settings_bytes() const;
  void set_settings_charge(std::size_t byte_count);

  const SessionLogin& login_;
  const MemoryLimits& memory_;
  SessionSettings settings_;
  std::uint64_t settings_version_ = 0;
  // What `settings_` counts in the account's memory, from its first large value on.
  std::size_t settings_charge_ = 0;
  // count_settings_bytes(), once the running statement has needed it. Assignments update it.
  std::optional<std::size_t> cached_settings_bytes_;
  std::uint64_t charged_version_ = 0;
  std::unique_ptr<SessionSettings> saved_settings_;  // From save_nested_settings().
  // The user variables that the running statement has assigned, with their earlier values.
  std::map<std::string, std::optional<UserVariable>> replaced_user_variables_;
};

}  // namespace tenantdb::sql
