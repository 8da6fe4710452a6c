#include "cli/password.h"

#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <termios.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>
#include <iostream>

namespace tenantdb::cli {
namespace {

constexpr std::size_t kGeneratedPasswordBytes = 18;

Result<std::string> read_password(std::string_view prompt) {
  termios original{};
  const bool is_terminal = tcgetattr(STDIN_FILENO, &original) == 0;
  if (is_terminal) {
    termios hidden = original;
    hidden.c_lflag = (hidden.c_lflag & ~ECHO) | ECHONL;
    tcsetattr(STDIN_FILENO, TCSANOW, &hidden);
    std::cerr << prompt;
  }
  // A shell loop such as `while read name; do ...; done <names` has read the earlier lines.
  const bool has_earlier_lines = lseek(STDIN_FILENO, 0, SEEK_CUR) > 0;
  std::string line;
  std::getline(std::cin, line);
  if (is_terminal) {
    tcsetattr(STDIN_FILENO, TCSANOW, &original);
  } else if (char character = 0; (has_earlier_lines && !line.empty()) || std::cin >> character) {
    return make_error(ErrorCode::kInvalidArgument,
                      "standard input has more than one line, so it is not a password. In a shell "
                      "loop, pass --password, or add </dev/null to generate one");
  }
  return std::string(absl::StripSuffix(absl::StripPrefix(line, "\xEF\xBB\xBF"), "\r"));
}

Result<std::string> generate_password() {
  std::string bytes(kGeneratedPasswordBytes, '\0');
  if (getentropy(bytes.data(), bytes.size()) != 0) {
    return make_error(ErrorCode::kIoError, "cannot generate a password: {}", std::strerror(errno));
  }
  return absl::WebSafeBase64Escape(bytes);
}

}  // namespace

Result<void> validate_password_option(const std::optional<std::string>& option) {
  if (option == "") {
    return make_error(ErrorCode::kInvalidArgument, "--password is empty");
  }
  return {};
}

Result<ChosenPassword> choose_password(const std::optional<std::string>& option) {
  TDB_TRY(validate_password_option(option));
  if (option) {
    return ChosenPassword{*option};
  }
  TDB_ASSIGN(std::string text, read_password("Password (empty generates one): "));
  if (!text.empty()) {
    return ChosenPassword{std::move(text)};
  }
  TDB_ASSIGN(text, generate_password());
  return ChosenPassword{.text = std::move(text), .is_generated = true};
}

}  // namespace tenantdb::cli
