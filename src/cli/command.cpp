#include "cli/command.h"

#include <fmt/format.h>

#include <CLI/CLI.hpp>

#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr int kUsageExitCode = 2;

// CLI11 would read "010" as octal and "-1" as the largest unsigned value.
std::string normalize_decimal(std::string& text) {
  const Result<std::uint64_t> value = server::parse_count(text);
  if (!value) {
    return value.error().message;
  }
  text = std::to_string(*value);
  return "";
}

// Appends one `case` branch per command, keyed by its path, that lists the words valid after it.
void append_completion_cases(const CLI::App& app, const std::string& path, std::string& cases) {
  std::vector<std::string> words;
  for (const CLI::App* subcommand : app.get_subcommands(nullptr)) {
    words.push_back(subcommand->get_name());
    append_completion_cases(*subcommand, path + "/" + subcommand->get_name(), cases);
  }
  for (const CLI::App* scope = &app; scope != nullptr; scope = scope->get_parent()) {
    for (const CLI::Option* option : scope->get_options()) {
      for (const std::string& name : option->get_lnames()) {
        words.push_back("--" + name);
      }
    }
  }
  cases += fmt::format("    {}) echo '{}' ;;\n", path, fmt::join(words, " "));
}

}  // namespace

Parameter& Parameter::set_required() {
  option_.required()->default_str("");
  return *this;
}

Parameter& Parameter::set_range(std::uint64_t minimum, std::uint64_t maximum) {
  option_.check(CLI::Range(minimum, maximum).description(fmt::format("{}..{}", minimum, maximum)));
  return *this;
}

Parameter& Parameter::set_environment_variable(const std::string& name) {
  option_.envname(name);
  return *this;
}

Parameter& Parameter::exclude_option(const std::string& name) {
  option_.excludes(name);
  return *this;
}

Command Command::add_subcommand(const std::string& name, const std::string& description) {
  return {*app_.add_subcommand(name, description)->require_subcommand(1), selected_action_};
}

void Command::set_action(Action action) {
  app_.require_subcommand(0, 1);
  // Callbacks run from the innermost command outward.
  app_.callback([&selected = selected_action_, action = std::move(action)] {
    if (!selected) {
      selected = action;
    }
  });
}

Parameter Command::add_parameter(const std::string& name, std::string& target,
                                 const std::string& description) {
  return Parameter(*app_.add_option(name, target, description)->capture_default_str());
}

Parameter Command::add_parameter(const std::string& name, std::optional<std::string>& target,
                                 const std::string& description) {
  return Parameter(*app_.add_option_function<std::string>(
      name, [&target](const std::string& value) { target = value; }, description));
}

Parameter Command::add_parameter(const std::string& name, std::uint64_t& target,
                                 const std::string& description) {
  return Parameter(*app_.add_option(name, target, description)
                        ->transform(CLI::Validator(normalize_decimal, ""))
                        ->capture_default_str());
}

Parameter Command::add_parameter(const std::string& name, std::optional<std::uint64_t>& target,
                                 const std::string& description) {
  return Parameter(*app_.add_option_function<std::uint64_t>(
                            name, [&target](std::uint64_t value) { target = value; }, description)
                        ->transform(CLI::Validator(normalize_decimal, "")));
}

Parameter Command::add_parameter(const std::string& name, std::vector<std::string>& target,
                                 const std::string& description) {
  return Parameter(*app_.add_option(name, target, description)->allow_extra_args(false));
}

Parameter Command::add_flag(const std::string& name, bool& target, const std::string& description) {
  return Parameter(*app_.add_flag(name, target, description));
}

CommandLine::CommandLine(const std::string& description, const std::string& version)
    : app_(std::make_unique<CLI::App>(description, "tenantdb")) {
  app_->set_version_flag("--version", version);
  app_->require_subcommand(1);
  app_->fallthrough();  // Global options may follow a subcommand.
  app_->footer("Every command accepts --cluster DIR and --json.");
}

CommandLine::~CommandLine() = default;

std::optional<int> CommandLine::parse_arguments(int argument_count, const char* const* arguments) {
  try {
    app_->parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app_->exit(error) == 0 ? 0 : kUsageExitCode;
  }
  return std::nullopt;
}

std::string CommandLine::format_completion_script() const {
  std::string cases;
  append_completion_cases(*app_, "tenantdb", cases);
  return fmt::format(R"sh(_tenantdb_list_words() {{
  case $1 in
{}    *) return 1 ;;
  esac
}}

_tenantdb_complete() {{
  local path=tenantdb word
  for word in "${{COMP_WORDS[@]:1:COMP_CWORD-1}}"; do
    _tenantdb_list_words "$path/$word" >/dev/null && path+=/$word
  done
  case $3 in
    --cluster | --config | --data-dir | --directory | --output | --snapshot) return ;;
  esac
  mapfile -t COMPREPLY < <(compgen -W "$(_tenantdb_list_words "$path")" -- "$2")
}}

complete -o default -F _tenantdb_complete tenantdb
)sh",
                     cases);
}

}  // namespace tenantdb::cli
