#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/result.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace tenantdb::cli {

class Context;

using Action = std::function<Result<void>(Context&)>;

// Constrains an option or a positional argument.
class Parameter {
 public:
  explicit Parameter(CLI::Option& option) : option_(option) {}

  Parameter& set_required();
  // The option takes all values up to the next option.
  Parameter& accept_several_values();
  Parameter& set_range(std::uint64_t minimum, std::uint64_t maximum);
  Parameter& set_environment_variable(const std::string& name);
  Parameter& exclude_option(const std::string& name);

 private:
  CLI::Option& option_;
};

// A node of the command tree. It confines CLI11's large header to one translation unit. Names that
// start with "--" are options, and others are positional arguments.
class Command {
 public:
  Command(CLI::App& app, Action& selected_action) : app_(app), selected_action_(selected_action) {}

  Command add_subcommand(const std::string& name, const std::string& description);

  // Returns the object that the command's parameters fill and `function` receives.
  template <typename Options>
  Options& set_action(Result<void> (*function)(Context&, const Options&)) {
    auto options = std::make_shared<Options>();
    set_action([function, options](Context& context) { return function(context, *options); });
    return *options;
  }
  void set_action(Action action);

  Parameter add_parameter(const std::string& name, std::string& target,
                          const std::string& description);
  Parameter add_parameter(const std::string& name, std::optional<std::string>& target,
                          const std::string& description);
  Parameter add_parameter(const std::string& name, std::uint64_t& target,
                          const std::string& description);
  Parameter add_parameter(const std::string& name, std::optional<std::uint64_t>& target,
                          const std::string& description);
  // May be repeated.
  Parameter add_parameter(const std::string& name, std::vector<std::string>& target,
                          const std::string& description);
  Parameter add_flag(const std::string& name, bool& target, const std::string& description);

 private:
  CLI::App& app_;
  Action& selected_action_;
};

class CommandLine {
 public:
  CommandLine(const std::string& description, const std::string& version);
  ~CommandLine();

  Command get_root() { return {*app_, selected_action_}; }
  // Returns false if it has printed the help or the version instead of selecting an action.
  Result<bool> parse_arguments(int argument_count, const char* const* arguments);
  // Requires: parse_arguments() returned true.
  const Action& get_selected_action() const { return selected_action_; }
  // A bash completion script for the whole command tree.
  std::string format_completion_script() const;

 private:
  std::unique_ptr<CLI::App> app_;
  Action selected_action_;
};

}  // namespace tenantdb::cli
