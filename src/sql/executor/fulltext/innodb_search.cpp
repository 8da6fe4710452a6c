#include "sql/executor/fulltext/innodb_search.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "sql/catalog/words.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxGroupDepth = 32;
constexpr std::string_view kTermDelimiters = " \t\n*()+-<>~@\"%";
// Gives a word that is in every row a relevance above zero.
constexpr double kMinimumFrequencyRatio = 1.0001;

[[noreturn]] void throw_syntax_error() {
  throw_error(ErrorNumber::kSyntaxError, "syntax error in a boolean full-text pattern");
}

void add_all(Relevances& target, const Relevances& source) {
  for (const auto& [row_key, relevance] : source) target[row_key] += relevance;
}

// Adds to the rows of `target` only. With `is_required`, removes those that `source` lacks.
void add_to_present(Relevances& target, const Relevances& source, bool is_required) {
  for (auto entry = target.begin(); entry != target.end();) {
    const auto found = source.find(entry->first);
    if (found != source.end()) entry->second += found->second;
    entry = found == source.end() && is_required ? target.erase(entry) : std::next(entry);
  }
}

class Searcher {
 public:
  Searcher(WordIndex& index, std::string_view pattern, bool is_boolean_mode)
      : index_(index), type_(index.get_type()), is_boolean_mode_(is_boolean_mode), rest_(pattern) {}

  // Evaluates the terms up to the end of the pattern or of the current parentheses.
  Relevances search_group(std::size_t depth) {
    if (depth > kMaxGroupDepth) throw_syntax_error();
    std::optional<Relevances> required;
    Relevances optional;
    Relevances excluded;
    char modifier = ' ';
    while (!term_words_.empty() || (skip_separators() && !starts_with_any(")"))) {
      if (term_words_.empty()) modifier = read_modifier();
      Relevances term = search_term(depth);
      const double bonus = modifier == '>' ? 1 : modifier == '<' || modifier == '~' ? -1 : 0;
      for (auto& entry : term) entry.second += bonus;
      if (modifier == '-') {
        add_all(excluded, term);
      } else if (modifier == '~') {
        add_to_present(optional, term, false);
      } else if (modifier != '+') {
        add_all(optional, term);
      } else if (required) {
        add_to_present(*required, term, true);
      } else {
        required = std::move(term);
      }
    }
    if (ascii::consume(rest_, ')') != (depth > 0)) throw_syntax_error();
    if (required) add_to_present(*required, optional, false);
    Relevances& result = required ? *required : optional;
    for (const auto& entry : excluded) result.erase(entry.first);
    return std::move(result);
  }

 private:
  bool starts_with_any(std::string_view operators) const {
    return is_boolean_mode_ && operators.find(rest_.front()) != std::string_view::npos;
  }

  // Moves to the next word, phrase or operator. Returns false at the end of the pattern.
  bool skip_separators() {
    while (!rest_.empty() && measure_word(rest_, type_.get_charset()) == 0 &&
           !starts_with_any("+-<>~@()") &&
           !(rest_.front() == '"' && rest_.find('"', 1) != std::string_view::npos)) {
      rest_.remove_prefix(decode_character(rest_, type_.get_charset()).length);
    }
    return !rest_.empty();
  }

  char read_modifier() {
    if (starts_with_any("@")) throw_syntax_error();
    if (!starts_with_any("+-<>~")) return ' ';
    const char modifier = std::exchange(rest_, rest_.substr(1)).front();
    if (!skip_separators() || starts_with_any("+-<>~@)")) throw_syntax_error();
    return modifier;
  }

  // A boolean term such as O'Connor or 3.14 has several words, each of which takes its operator.
  // Those too short to be indexed are dropped, unless none would remain.
  void read_term_words() {
    std::size_t length = measure_word(rest_, type_.get_charset());
    while (is_boolean_mode_ && length < rest_.size() &&
           kTermDelimiters.find(rest_[length]) == std::string_view::npos) {
      length += decode_character(rest_.substr(length), type_.get_charset()).length;
    }
    const WordList words = list_words(rest_.substr(0, length), type_.get_charset());
    rest_.remove_prefix(length);
    has_wildcard_ = is_boolean_mode_ && ascii::consume(rest_, '*');
    for (auto word = words.rbegin(); word != words.rend(); ++word) {
      if (count_characters(*word, type_.get_charset()) >= kMinWordCharacters)
        term_words_.push_back(*word);
    }
    if (term_words_.empty()) term_words_.push_back(words.back());
  }

  // A word that is not indexed finds no row, even where it is required.
  Relevances search_term(std::size_t depth) {
    if (term_words_.empty()) {
      if (is_boolean_mode_ && ascii::consume(rest_, '(')) return search_group(depth + 1);
      if (rest_.front() == '"') return search_phrase(read_phrase());
      read_term_words();
    }
    const std::string_view word = term_words_.back();
    term_words_.pop_back();
    return search_word(word, has_wildcard_ && term_words_.empty());
  }

  std::string_view read_phrase() {
    const std::size_t end = rest_.find('"', 1);
    const std::string_view phrase = std::exchange(rest_, rest_.substr(end + 1)).substr(1, end - 1);
    if (skip_separators() && starts_with_any("@"))
      throw_not_supported("the full-text proximity operator");
    return phrase;
  }

  Relevances search_word(std::string_view word, bool is_prefix) {
    Relevances result = index_.find_rows(word, is_prefix);
    const double row_count = index_.count_table_rows();
    const double inverse_frequency = std::log10(std::max(
        row_count / std::max(1.0, static_cast<double>(result.size())), kMinimumFrequencyRatio));
    for (auto& entry : result) entry.second *= inverse_frequency * inverse_frequency;
    return result;
  }

  Relevances search_phrase(std::string_view phrase) {
    const auto is_indexed = [&](std::string_view word) {
      return is_indexed_word(word, type_.get_charset(), TableEngine::kInnoDb);
    };
    // The phrase starts at its first indexed word.
    WordList words = list_words(phrase, type_.get_charset());
    words.erase(words.begin(), std::ranges::find_if(words, is_indexed));
    std::optional<Relevances> result;
    for (const std::string_view word : words) {
      if (!is_indexed(word)) continue;
      if (result) {
        add_to_present(*result, search_word(word, false), true);
      } else {
        result = search_word(word, false);
      }
    }
    if (result && words.size() > 1) {
      absl::erase_if(*result,
                     [&](const auto& entry) { return !index_.has_phrase(entry.first, words); });
    }
    return std::move(result).value_or(Relevances());
  }

  WordIndex& index_;
  const Type& type_;
  const bool is_boolean_mode_;
  std::string_view rest_;
  WordList term_words_;  // The current term's remaining words, in reverse order.
  bool has_wildcard_ = false;
};

}  // namespace

Relevances search_innodb_index(WordIndex& index, std::string_view pattern, bool is_boolean_mode) {
  return Searcher(index, pattern, is_boolean_mode).search_group(0);
}

}  // namespace tenantdb::sql
