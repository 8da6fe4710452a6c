#include "mysql/statement_class.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <algorithm>

namespace tenantdb::mysql {
namespace {

// Stops at an executable comment, and at those that end with the line.
void skip_separators(std::string_view& text) {
  while (!text.empty()) {
    if (absl::ascii_isspace(text.front())) {
      text.remove_prefix(1);
    } else if (const std::size_t end = text.starts_with("/*") ? text.find("*/", 2) : text.npos;
               end != text.npos && text[2] != '!' && !text.starts_with("/*M!")) {
      text.remove_prefix(end + 2);
    } else {
      return;
    }
  }
}

std::string_view take_word(std::string_view& text) {
  skip_separators(text);
  const std::string_view word(text.begin(), std::ranges::find_if_not(text, absl::ascii_isalpha));
  text.remove_prefix(word.size());
  return word;
}

bool is_keyword(std::string_view word, std::string_view keyword) {
  return word.size() == keyword.size() &&
         absl::EqualsIgnoreCase({word.data(), word.size()}, {keyword.data(), keyword.size()});
}

bool is_statement_end(std::string_view text) {
  skip_separators(text);
  return text.empty() || text.front() == ';';
}

}  // namespace

StatementClass classify_statement(std::string_view text) {
  using enum StatementClass;
  const std::string_view word = take_word(text);
  for (const std::string_view keyword : {"INSERT", "UPDATE", "DELETE", "REPLACE"}) {
    if (is_keyword(word, keyword)) {
      return kWrite;
    }
  }
  StatementClass result = kOther;
  if (is_keyword(word, "BEGIN") ||
      (is_keyword(word, "START") && is_keyword(take_word(text), "TRANSACTION"))) {
    result = kBegin;
  } else if (is_keyword(word, "COMMIT")) {
    result = kCommit;
  } else if (is_keyword(word, "ROLLBACK")) {
    result = kRollback;
  } else if (is_keyword(word, "SET")) {
    return kSet;
  } else {
    return is_keyword(word, "KILL") ? kKill : kOther;
  }
  return is_statement_end(text) ? result : kOther;
}

}  // namespace tenantdb::mysql
