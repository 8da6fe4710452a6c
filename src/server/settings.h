#pragma once

#include <concepts>
#include <cstdint>
#include <functional>
#include <map>
#include <string>
#include <string_view>
#include <variant>
#include <vector>

#include "base/result.h"
#include "base/time.h"

namespace tenantdb::server {

using SettingValue = std::variant<bool, std::int64_t, std::string, std::vector<std::string>>;

// Binds dotted setting names to variables, and fills those from TOML files and from NAME=VALUE
// arguments. The variables' initial values are the defaults. They must outlive this object.
class Settings {
 public:
  using Getter = std::function<SettingValue()>;

  void add_flag(std::string name, bool& target, std::string description);
  void add_text(std::string name, std::string& target, std::string description);
  void add_parsed_text(std::string name, Getter getter,
                       std::function<Result<void>(const std::string&)> parser,
                       std::string description);
  void add_choice(std::string name, std::string& target, std::vector<std::string> choices,
                  std::string description);
  // A relative path in a file starts at that file's directory.
  void add_path(std::string name, std::string& target, std::string description);
  // `target` gets "file:PATH" as an absolute URL, and `text_target` gets it as it is written.
  void add_url(std::string name, std::string& target, std::string& text_target,
               std::string description);
  // An address, or "" for none.
  void add_address(std::string name, std::string& target, std::string description);
  void add_addresses(std::string name, std::vector<std::string>& target, std::string description);
  void add_duration(std::string name, Duration& target, Duration minimum, std::string description);
  void add_byte_count(std::string name, std::uint64_t& target, std::uint64_t minimum,
                      std::string description);

  template <std::integral T>
  void add_integer(std::string name, T& target, std::int64_t minimum, std::int64_t maximum,
                   std::string description) {
    add_integer_accessors(
        std::move(name), [&target] { return static_cast<std::int64_t>(target); },
        [&target](std::int64_t value) { target = static_cast<T>(value); }, minimum, maximum,
        std::move(description));
  }

  // Errors name the file, the line and the setting. An unknown setting is an error.
  Result<void> load_file(const std::string& path);
  // `assignment` is NAME=VALUE, where VALUE is TOML or unquoted text.
  Result<void> apply_assignment(std::string_view assignment);

  // Omits the setting from format_assigned_values().
  void forget_assignment(const std::string& name) { assigned_values_.erase(name); }

  // Every setting as TOML.
  std::string format_current_values() const;
  // Every setting with its description and current value, as commented-out TOML.
  std::string format_reference() const;
  // What load_file() and apply_assignment() have set, as TOML, with each value as it was given.
  std::string format_assigned_values() const;

 private:
  using Setter = std::function<Result<void>(const SettingValue&)>;

  struct Setting {
    std::string name;
    std::string description;
    Getter get_value;
    Setter set_value;
  };

  void add_integer_accessors(std::string name, Getter getter,
                             std::function<void(std::int64_t)> setter, std::int64_t minimum,
                             std::int64_t maximum, std::string description);
  template <typename Quantity>
  void add_quantity(std::string name, Quantity& target, Quantity minimum,
                    Result<Quantity> (*parse)(std::string_view), std::string (*format)(Quantity),
                    std::string description);
  std::string resolve_path(const std::string& path) const;
  Result<void> set_value(const std::string& name, const SettingValue& value);
  std::string format_settings(const std::function<std::string(const Setting&)>& format) const;

  std::vector<Setting> settings_;
  std::map<std::string, SettingValue> assigned_values_;
  std::string base_directory_;  // Of the file being loaded; otherwise empty.
};

// Fails if the value of the required setting `name` is empty.
Result<void> require_setting(std::string_view name, std::string_view value);

}  // namespace tenantdb::server
