#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <vector>

#include "sql/executor/fulltext/word_index.h"

namespace tenantdb::sql {

// A boolean pattern with MyISAM's semantics: any text is valid, operators count only after a space,
// words that are not indexed are ignored, and relevance depends only on which terms match.
class MyIsamPattern {
 public:
  struct Word {
    std::string_view text;
    bool is_prefix = false;
  };

  // The tests that a row must answer. `has_word` takes an index into get_words().
  struct Row {
    absl::FunctionRef<bool(std::size_t)> has_word;
    absl::FunctionRef<bool(const WordList&)> has_phrase;
  };

  // `text` must outlive the pattern.
  MyIsamPattern(std::string_view text, Charset charset);

  const std::vector<Word>& get_words() const { return words_; }
  // Returns 0 if the row does not match.
  double compute_relevance(const Row& row) const;

 private:
  enum class Presence : std::uint8_t { kOptional, kRequired, kExcluded };

  // A word, or else a group. A phrase is a group that requires its indexed words.
  struct Term {
    Presence presence = Presence::kOptional;
    float weight = 1;
    std::optional<std::size_t> word_index;
    std::vector<Term> children;
    WordList phrase;
  };

  // The weight with which a term first matches, and that of its further optional words.
  struct Score {
    float primary = 0;
    float additional = 0;
  };

  // Skips to the next word, parenthesis or quote, and returns a term with the operators before it.
  Term read_operators();
  Word read_word();
  void add_word(Term& group, Term term, const Word& word);
  void parse_phrase(Term& phrase);
  void parse_group(Term& group, std::size_t depth);
  static std::optional<Score> match_term(const Term& term, const Row& row);

  const Charset charset_;
  std::string_view rest_;
  bool follows_space_ = true;
  std::vector<Word> words_;
  Term root_;
};

}  // namespace tenantdb::sql
