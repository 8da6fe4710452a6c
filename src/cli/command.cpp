#include "cli/command.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <numeric>
#include <set>

#include "server/units.h"

namespace tenantdb::cli {
namespace {

constexpr std::size_t kMaxSuggestionDistance = 2;

// The Levenshtein distance.
std::size_t compute_edit_distance(std::string_view left, std::string_view right) {
  std::vector<std::size_t> distances(right.size() + 1);
  std::iota(distances.begin(), distances.end(), 0);
  for (const char character : left) {
    std::size_t diagonal = distances[0]++;
    for (std::size_t index = 1; index <= right.size(); ++index) {
      const std::size_t substitution = diagonal + (character == right[index - 1] ? 0 : 1);
      diagonal = distances[index];
      distances[index] = std::min({substitution, diagonal + 1, distances[index - 1] + 1});
    }
  }
  return distances.back();
}

// Returns a clause that names the candidates nearest to `word`, or "" if none is near.
std::string format_suggestion(const std::string& word, const std::vector<std::string>& candidates) {
  std::map<std::size_t, std::set<std::string>> by_distance;
  for (const std::string& candidate : candidates) {
    by_distance[compute_edit_distance(absl::AsciiStrToLower(word), candidate)].insert(candidate);
  }
  if (by_distance.empty() || by_distance.begin()->first > kMaxSuggestionDistance) {
    return "";
  }
  return fmt::format(" (did you mean \"{}\"?)", fmt::join(by_distance.begin()->second, "\" or \""));
}

// The subcommands and options that are valid after `app`.
std::vector<std::string> list_words(const CLI::App& app) {
  std::vector<std::string> words;
  for (const CLI::App* subcommand : app.get_subcommands(nullptr)) {
    words.push_back(subcommand->get_name());
  }
  for (const CLI::App* scope = &app; scope != nullptr; scope = scope->get_parent()) {
    for (const CLI::Option* option : scope->get_options()) {
      for (const std::string& name : option->get_lnames()) {
        words.push_back("--" + name);
      }
    }
  }
  return words;
}

// CLI11 reports a mistyped word as the absence of the right one, so unparsed words come first.
Error make_usage_error(const CLI::App& root, const CLI::ParseError& error) {
  const CLI::App* command = &root;
  std::string path = root.get_name();
  while (!command->get_subcommands().empty()) {
    command = command->get_subcommands().front();
    path += " " + command->get_name();
  }
  std::string message = error.what();
  if (const std::vector<std::string> unparsed = root.remaining(true); !unparsed.empty()) {
    // The value of a mistyped option may be a password.
    const std::string word = unparsed.front().substr(0, unparsed.front().find('='));
    message = fmt::format("unexpected argument \"{}\"{}", word,
                          format_suggestion(word, list_words(*command)));
  }
  return make_error(ErrorCode::kInvalidArgument, "{}; see `{} --help`", message, path);
}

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
  for (const CLI::App* subcommand : app.get_subcommands(nullptr)) {
    append_completion_cases(*subcommand, path + "/" + subcommand->get_name(), cases);
  }
  cases += fmt::format("    {}) echo '{}' ;;\n", path, fmt::join(list_words(app), " "));
}

}  // namespace

Parameter& Parameter::set_required() {
  option_.required()->default_str("");
  return *this;
}

Parameter& Parameter::accept_several_values() {
  option_.allow_extra_args();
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

Result<bool> CommandLine::parse_arguments(int argument_count, const char* const* arguments) {
  try {
    app_->parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    if (error.get_exit_code() != 0) {
      return make_usage_error(*app_, error);
    }
    app_->exit(error);
    return false;
  }
  return true;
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
