#include "server/settings.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <toml++/toml.h>

#include <algorithm>
#include <filesystem>
#include <sstream>

#include "base/file_system.h"
#include "net/network.h"
#include "server/units.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kCommentColumns = 100;

std::string format_value(const SettingValue& value) {
  const auto format_node = [](const toml::node& node) {
    std::ostringstream output;
    output << toml::toml_formatter(node, toml::format_flags::allow_unicode_strings);
    return output.str();
  };
  return std::visit(
      [&]<typename T>(const T& content) {
        if constexpr (std::is_same_v<T, std::vector<std::string>>) {
          toml::array array;
          array.insert(array.cend(), content.begin(), content.end());
          return format_node(array);
        } else {
          return format_node(toml::value<T>(content));
        }
      },
      value);
}

template <typename T>
Result<T> get_as(const SettingValue& value, std::string_view expected) {
  if (const T* content = std::get_if<T>(&value)) {
    return *content;
  }
  return make_error(ErrorCode::kInvalidArgument, "expected {}, found {}", expected,
                    format_value(value));
}

Result<SettingValue> convert_node(const toml::node& node) {
  if (node.is_boolean()) {
    return SettingValue(node.as_boolean()->get());
  }
  if (node.is_integer()) {
    return SettingValue(node.as_integer()->get());
  }
  if (node.is_string()) {
    return SettingValue(node.as_string()->get());
  }
  const toml::array* array = node.as_array();
  if (array == nullptr || !(array->empty() || array->is_homogeneous<std::string>())) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected a boolean, an integer, a string or a list of strings");
  }
  std::vector<std::string> texts;
  for (const toml::node& element : *array) {
    texts.push_back(element.as_string()->get());
  }
  return SettingValue(std::move(texts));
}

using NamedNode = std::pair<std::string, const toml::node*>;

void flatten_table(const toml::table& table, const std::string& prefix,
                   std::vector<NamedNode>& leaves) {
  for (const auto& [key, node] : table) {
    const std::string name = prefix + std::string(key.str());
    if (node.is_table()) {
      flatten_table(*node.as_table(), name + ".", leaves);
    } else {
      leaves.emplace_back(name, &node);
    }
  }
}

Result<SettingValue> parse_argument(const std::string& text) {
  try {
    const toml::table table = toml::parse("value = " + text);
    return convert_node(*table.get("value"));
  } catch (const toml::parse_error&) {
    return SettingValue(text);
  }
}

Result<void> check_address(const std::string& address) {
  if (address.find("://") != std::string::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected host:port, found the URL {}", address);
  }
  if (!address.starts_with("unix:")) {
    TDB_TRY(net::split_address(address));
  }
  return {};
}

std::string get_section(const std::string& name) {
  const std::size_t dot = name.rfind('.');
  return dot == std::string::npos ? "" : name.substr(0, dot);
}

std::string format_assignment(const std::string& name, const SettingValue& value) {
  return fmt::format("{} = {}\n", name.substr(name.rfind('.') + 1), format_value(value));
}

std::string format_comment(const std::string& text) {
  std::string comment;
  std::string line = "#";
  for (const absl::string_view word : absl::StrSplit(text, ' ')) {
    if (line.size() + 1 + word.size() > kCommentColumns) {
      comment += std::exchange(line, "#") + "\n";
    }
    line += " " + std::string(word);
  }
  return comment + line + "\n";
}

}  // namespace

void Settings::add_flag(std::string name, bool& target, std::string description) {
  settings_.push_back({std::move(name), std::move(description), [&target] { return target; },
                       [&target](const SettingValue& value) -> Result<void> {
                         TDB_ASSIGN(target, get_as<bool>(value, "true or false"));
                         return {};
                       }});
}

void Settings::add_text(std::string name, std::string& target, std::string description) {
  add_parsed_text(
      std::move(name), [&target] { return target; },
      [&target](const std::string& text) {
        target = text;
        return Result<void>();
      },
      std::move(description));
}

void Settings::add_choice(std::string name, std::string& target, std::vector<std::string> choices,
                          std::string description) {
  description += fmt::format(" One of: {}.", fmt::join(choices, ", "));
  add_parsed_text(
      std::move(name), [&target] { return target; },
      [&target, choices = std::move(choices)](const std::string& text) -> Result<void> {
        const auto choice = std::ranges::find(choices, absl::AsciiStrToLower(text));
        if (choice == choices.end()) {
          return make_error(ErrorCode::kInvalidArgument, "expected one of {}, found \"{}\"",
                            fmt::join(choices, ", "), text);
        }
        target = *choice;
        return {};
      },
      std::move(description));
}

std::string Settings::resolve_path(const std::string& path) const {
  return std::filesystem::absolute(std::filesystem::path(base_directory_) / path)
      .lexically_normal();
}

void Settings::add_url(std::string name, std::string& target, std::string& text_target,
                       std::string description) {
  add_parsed_text(
      std::move(name), [&target] { return target; },
      [this, &target, &text_target](const std::string& text) {
        constexpr std::string_view kScheme = "file:";
        const bool is_relative = text.starts_with(kScheme) && !text.starts_with("file:/");
        target = is_relative ? "file://" + resolve_path(text.substr(kScheme.size())) : text;
        text_target = text;
        return Result<void>();
      },
      std::move(description));
}

void Settings::add_path(std::string name, std::string& target, std::string description) {
  add_parsed_text(
      std::move(name), [&target] { return target; },
      [this, &target](const std::string& text) {
        target = text.empty() ? "" : resolve_path(text);
        return Result<void>();
      },
      std::move(description));
}

void Settings::add_address(std::string name, std::string& target, std::string description) {
  add_parsed_text(
      std::move(name), [&target] { return target; },
      [&target](const std::string& text) {
        target = text;
        return text.empty() ? Result<void>() : check_address(text);
      },
      std::move(description));
}

void Settings::add_addresses(std::string name, std::vector<std::string>& target,
                             std::string description) {
  settings_.push_back({std::move(name), std::move(description), [&target] { return target; },
                       [&target](const SettingValue& value) -> Result<void> {
                         TDB_ASSIGN(target, get_as<std::vector<std::string>>(
                                                value, "a list such as [\"host:port\"]"));
                         for (const std::string& address : target) {
                           TDB_TRY(check_address(address));
                         }
                         return {};
                       }});
}

template <typename Quantity>
void Settings::add_quantity(std::string name, Quantity& target, Quantity minimum,
                            Result<Quantity> (*parse)(std::string_view),
                            std::string (*format)(Quantity), std::string description) {
  add_parsed_text(
      std::move(name), [&target, format] { return format(target); },
      [&target, minimum, parse, format](const std::string& text) -> Result<void> {
        TDB_ASSIGN(target, parse(text));
        if (target < minimum) {
          return make_error(ErrorCode::kInvalidArgument, "expected at least {}, found {}",
                            format(minimum), text);
        }
        return {};
      },
      std::move(description));
}

void Settings::add_duration(std::string name, Duration& target, Duration minimum,
                            std::string description) {
  add_quantity(std::move(name), target, minimum, parse_duration, format_duration,
               std::move(description));
}

void Settings::add_byte_count(std::string name, std::uint64_t& target, std::uint64_t minimum,
                              std::string description) {
  add_quantity(std::move(name), target, minimum, parse_byte_count, format_exact_byte_count,
               std::move(description));
}

void Settings::add_integer_accessors(std::string name, Getter getter,
                                     std::function<void(std::int64_t)> setter, std::int64_t minimum,
                                     std::int64_t maximum, std::string description) {
  settings_.push_back(
      {std::move(name), std::move(description), std::move(getter),
       [setter = std::move(setter), minimum, maximum](const SettingValue& value) -> Result<void> {
         TDB_ASSIGN(const std::int64_t number, get_as<std::int64_t>(value, "an integer"));
         if (number < minimum || number > maximum) {
           return make_error(ErrorCode::kInvalidArgument, "expected {} to {}, found {}", minimum,
                             maximum, number);
         }
         setter(number);
         return {};
       }});
}

void Settings::add_parsed_text(std::string name, Getter getter,
                               std::function<Result<void>(const std::string&)> parser,
                               std::string description) {
  settings_.push_back({std::move(name), std::move(description), std::move(getter),
                       [parser = std::move(parser)](const SettingValue& value) -> Result<void> {
                         if (const auto* number = std::get_if<std::int64_t>(&value)) {
                           return parser(std::to_string(*number));
                         }
                         TDB_ASSIGN(const std::string text, get_as<std::string>(value, "a string"));
                         return parser(text);
                       }});
}

Result<void> Settings::set_value(const std::string& name, const SettingValue& value) {
  const auto setting = std::ranges::find(settings_, name, &Setting::name);
  if (setting == settings_.end()) {
    return make_error(ErrorCode::kInvalidArgument, "unknown setting");
  }
  assigned_values_[name] = value;
  return setting->set_value(value);
}

Result<void> Settings::load_file(const std::string& path) {
  TDB_ASSIGN(const std::string text, read_file(get_posix_file_system(), path));
  toml::table document;
  try {
    document = toml::parse(text);
  } catch (const toml::parse_error& error) {
    return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}", path, error.source().begin.line,
                      error.description());
  }
  std::vector<NamedNode> leaves;
  flatten_table(document, "", leaves);
  base_directory_ = std::filesystem::path(path).parent_path();
  for (const auto& [name, node] : leaves) {
    const Result<SettingValue> value = convert_node(*node);
    if (const Result<void> result = value ? set_value(name, *value) : value.error(); !result) {
      return make_error(ErrorCode::kInvalidArgument, "{}:{}: {}: {}", path,
                        node->source().begin.line, name, result.error().message);
    }
  }
  return {};
}

Result<void> Settings::apply_assignment(std::string_view assignment) {
  const std::size_t separator = assignment.find('=');
  if (separator == std::string_view::npos) {
    return make_error(ErrorCode::kInvalidArgument, "expected NAME=VALUE, found \"{}\"", assignment);
  }
  const std::string name(assignment.substr(0, separator));
  const Result<SettingValue> value = parse_argument(std::string(assignment.substr(separator + 1)));
  base_directory_.clear();
  if (const Result<void> result = value ? set_value(name, *value) : value.error(); !result) {
    return make_error(ErrorCode::kInvalidArgument, "{}: {}", name, result.error().message);
  }
  return {};
}

std::string Settings::format_current_values() const {
  return format_settings(
      [](const Setting& setting) { return format_assignment(setting.name, setting.get_value()); });
}

std::string Settings::format_reference() const {
  return format_settings([](const Setting& setting) {
    return fmt::format("{}#{}\n", format_comment(setting.description),
                       format_assignment(setting.name, setting.get_value()));
  });
}

std::string Settings::format_assigned_values() const {
  return format_settings([this](const Setting& setting) {
    const auto entry = assigned_values_.find(setting.name);
    return entry == assigned_values_.end() ? "" : format_assignment(setting.name, entry->second);
  });
}

// Requires: settings without a section were added first, and each section's are adjacent.
std::string Settings::format_settings(
    const std::function<std::string(const Setting&)>& format) const {
  std::string document;
  std::string section;
  for (const Setting& setting : settings_) {
    const std::string text = format(setting);
    if (!text.empty() && get_section(setting.name) != section) {
      section = get_section(setting.name);
      const bool needs_separator = !document.empty() && !document.ends_with("\n\n");
      document += fmt::format("{}[{}]\n", needs_separator ? "\n" : "", section);
    }
    document += text;
  }
  return document;
}

Result<void> require_setting(std::string_view name, std::string_view value) {
  if (value.empty()) {
    return make_error(ErrorCode::kInvalidArgument, "{}: required setting is missing", name);
  }
  return {};
}

}  // namespace tenantdb::server
