#include "sql/executor/fulltext/myisam_pattern.h"

#include <algorithm>
#include <cmath>

#include "sql/catalog/words.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kMaxGroupDepth = 100;
// Each > or < multiplies or divides a weight by the step, and ~ applies the negation factor.
constexpr double kWeightStep = 1.5;
constexpr int kMaxWeightSteps = 5;
constexpr double kNegationFactor = -0.5;
// Divides the weight of optional terms in a group that has required ones.
constexpr float kOptionalDivisor = 3;

}  // namespace

MyIsamPattern::MyIsamPattern(std::string_view text, Charset charset)
    : charset_(charset), rest_(text) {
  parse_group(root_, 0);
}

MyIsamPattern::Term MyIsamPattern::read_operators() {
  Presence presence = Presence::kOptional;
  int weight_steps = 0;
  bool is_negated = false;
  while (!rest_.empty() && measure_word(rest_, charset_) == 0) {
    const char symbol = rest_.front();
    if (symbol == '(' || symbol == ')' || symbol == '"') break;
    rest_.remove_prefix(decode_character(rest_, charset_).length);
    if (!follows_space_ || std::string_view("+- ><~").find(symbol) == std::string_view::npos) {
      follows_space_ = symbol == ' ';
      presence = Presence::kOptional;
      weight_steps = 0;
      is_negated = false;
    } else if (symbol == '>' || symbol == '<') {
      weight_steps += symbol == '>' ? 1 : -1;
    } else if (symbol == '~') {
      is_negated = !is_negated;
    } else {
      presence = symbol == '+'   ? Presence::kRequired
                 : symbol == '-' ? Presence::kExcluded
                                 : Presence::kOptional;
    }
  }
  const double weight =
      std::pow(kWeightStep, std::clamp(weight_steps, -kMaxWeightSteps, kMaxWeightSteps));
  return {presence, static_cast<float>(is_negated ? kNegationFactor * weight : weight)};
}

MyIsamPattern::Word MyIsamPattern::read_word() {
  const std::string_view text = rest_.substr(0, measure_word(rest_, charset_));
  rest_.remove_prefix(text.size());
  follows_space_ = false;
  return {text, ascii::consume(rest_, '*')};
}

void MyIsamPattern::add_word(Term& group, Term term, const Word& word) {
  if (!word.is_prefix && !is_indexed_word(word.text, charset_, TableEngine::kMyIsam)) return;
  term.word_index = words_.size();
  words_.push_back(word);
  group.children.push_back(std::move(term));
}

void MyIsamPattern::parse_phrase(Term& phrase) {
  while (!rest_.empty() && !ascii::consume(rest_, '"')) {
    if (measure_word(rest_, charset_) == 0) {
      follows_space_ = rest_.front() == ' ';
      rest_.remove_prefix(decode_character(rest_, charset_).length);
    } else {
      const Word word = read_word();
      phrase.phrase.push_back(word.text);
      add_word(phrase, {Presence::kRequired}, word);
    }
  }
}

void MyIsamPattern::parse_group(Term& group, std::size_t depth) {
  if (depth > kMaxGroupDepth) {
    throw_error(ErrorNumber::kNestingTooDeep, "A full-text pattern nests more than {} parentheses",
                kMaxGroupDepth);
  }
  while (true) {
    Term term = read_operators();
    if (rest_.empty()) return;
    if (ascii::consume(rest_, ')')) {
      if (depth > 0) return;
    } else if (ascii::consume(rest_, '(')) {
      parse_group(group.children.emplace_back(std::move(term)), depth + 1);
    } else if (ascii::consume(rest_, '"')) {
      parse_phrase(group.children.emplace_back(std::move(term)));
    } else {
      add_word(group, std::move(term), read_word());
    }
  }
}

std::optional<MyIsamPattern::Score> MyIsamPattern::match_term(const Term& term, const Row& row) {
  if (term.word_index)
    return row.has_word(*term.word_index) ? std::optional(Score{term.weight}) : std::nullopt;
  const auto required_count =
      static_cast<float>(std::ranges::count(term.children, Presence::kRequired, &Term::presence));
  std::optional<float> primary;
  float additional = 0;
  for (const Term& child : term.children) {
    const std::optional<Score> score = match_term(child, row);
    if (child.presence == (score ? Presence::kExcluded : Presence::kRequired)) return std::nullopt;
    if (!score) continue;
    if (child.presence == Presence::kRequired) {
      primary = primary.value_or(0) + score->primary / required_count;
    } else if (required_count == 0 && !primary) {
      primary = score->primary;
    } else {
      additional += score->primary;
    }
    additional += score->additional;
  }
  if (!primary || (term.phrase.size() > 1 && !row.has_phrase(term.phrase))) return std::nullopt;
  if (required_count > 0) additional /= kOptionalDivisor;
  return Score{*primary * term.weight, additional * term.weight};
}

double MyIsamPattern::compute_relevance(const Row& row) const {
  const Score score = match_term(root_, row).value_or(Score());
  return std::max(0.0F, score.primary + score.additional);
}

}  // namespace tenantdb::sql
