#include "sql/executor/fulltext.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "sql/catalog/words.h"
#include "sql/executor/stale_entries.h"
#include "sql/executor/table_reader.h"
#include "sql/storage_error.h"
#include "sql/types/ascii.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

using Relevances = FulltextResult::Relevances;

constexpr std::size_t kMaxGroupDepth = 32;
constexpr std::size_t kBytesPerMatch = 64;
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
  Searcher(const FulltextSearch& search, Execution& execution, std::string_view pattern)
      : execution_(execution),
        table_(execution.get_table(search.table)),
        index_(table_.definition->indexes[search.index]),
        type_(table_.definition->columns[index_.parts.front().column_index].type),
        transaction_(execution.get_transaction(table_)),
        index_position_(search.index),
        options_(execution.get_read_options(search.table)),
        is_boolean_mode_(search.is_boolean_mode),
        rest_(pattern) {}

  // Evaluates the terms up to the end of the pattern or of the current parentheses.
  Relevances search_group(std::size_t depth) {
    if (depth > kMaxGroupDepth) throw_syntax_error();
    std::optional<Relevances> required;
    Relevances optional;
    Relevances excluded;
    while (skip_separators() && !(is_boolean_mode_ && rest_.front() == ')')) {
      const char modifier = read_modifier();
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
    if (starts_with_any("@")) throw_not_supported("the full-text proximity operator");
    if (!starts_with_any("+-<>~")) return ' ';
    const char modifier = std::exchange(rest_, rest_.substr(1)).front();
    if (!skip_separators() || starts_with_any("+-<>~@)")) throw_syntax_error();
    return modifier;
  }

  // A word that is not indexed finds no row, even where it is required.
  Relevances search_term(std::size_t depth) {
    if (is_boolean_mode_ && ascii::consume(rest_, '(')) return search_group(depth + 1);
    if (rest_.front() == '"') {
      const std::size_t end = rest_.find('"', 1);
      return search_phrase(std::exchange(rest_, rest_.substr(end + 1)).substr(1, end - 1));
    }
    const std::string_view word = rest_.substr(0, measure_word(rest_, type_.get_charset()));
    rest_.remove_prefix(word.size());
    return search_word(word, is_boolean_mode_ && ascii::consume(rest_, '*'));
  }

  Relevances search_word(std::string_view word, bool is_prefix) {
    execution_.poll();
    std::string prefix;
    if (is_prefix) {
      append_key_prefix(prefix, word, type_);
    } else {
      append_key(prefix, Value::from_string(word), type_);
    }
    const std::string end = txn::get_prefix_end(prefix);
    Relevances result;
    OperatorMemory memory(execution_);
    const auto cursor =
        open_index_cursor(table_, index_position_, {prefix, end}, options_, execution_);
    while (get_or_throw(cursor->next())) {
      execution_.poll();
      result[std::string(get_entry_row_key(cursor->value()))] +=
          static_cast<double>(get_entry_word_count(cursor->value()));
      memory.update_charge(result.size() * kBytesPerMatch);
    }
    const auto row_count =
        static_cast<double>(transaction_.get_space_statistics(table_.get_row_space()).key_count);
    const double inverse_frequency = std::log10(std::max(
        row_count / std::max(1.0, static_cast<double>(result.size())), kMinimumFrequencyRatio));
    for (auto& entry : result) entry.second *= inverse_frequency * inverse_frequency;
    return result;
  }

  std::vector<std::string_view> list_words(std::string_view text) const {
    std::vector<std::string_view> words;
    visit_words(text, type_.get_charset(), [&](std::string_view word) { words.push_back(word); });
    return words;
  }

  Relevances search_phrase(std::string_view phrase) {
    const std::vector<std::string_view> words = list_words(phrase);
    std::optional<Relevances> result;
    for (const std::string_view word : words) {
      if (!is_indexed_word(word, type_.get_charset())) continue;
      if (result) {
        add_to_present(*result, search_word(word, false), true);
      } else {
        result = search_word(word, false);
      }
    }
    if (result && words.size() > 1) {
      absl::erase_if(*result, [&](const auto& entry) { return !has_phrase(entry.first, words); });
    }
    return std::move(result).value_or(Relevances());
  }

  bool has_phrase(std::string_view row_key, const std::vector<std::string_view>& phrase) {
    const RowScope scope(execution_);
    execution_.poll();
    std::string buffer;
    const auto stored =
        read_into_buffer(transaction_, table_.get_row_space(), row_key, buffer, options_);
    if (!stored) return false;
    const auto row = execution_.arena->create_array<Value>(table_.definition->columns.size());
    decode_row(*stored, *table_.definition, row, *execution_.arena);
    return std::ranges::any_of(index_.parts, [&](const KeyPart& part) {
      if (row[part.column_index].is_null()) return false;
      const std::vector<std::string_view> words = list_words(row[part.column_index].as_string());
      const auto is_same = [&](std::string_view left, std::string_view right) {
        return type_.collation->compare(left, right) == 0;
      };
      return std::search(words.begin(), words.end(), phrase.begin(), phrase.end(), is_same) !=
             words.end();
    });
  }

  Execution& execution_;
  const Table& table_;
  const IndexDefinition& index_;
  const Type& type_;
  txn::Transaction& transaction_;
  const std::uint32_t index_position_;
  const txn::ReadOptions options_;
  const bool is_boolean_mode_;
  std::string_view rest_;
};

}  // namespace

FulltextResult::FulltextResult(const FulltextSearch& search, Execution& execution)
    : memory_(execution) {
  const Value pattern = search.pattern->evaluate(execution);
  if (pattern.is_null()) return;
  relevances_ = Searcher(search, execution, pattern.as_string()).search_group(0);
  memory_.update_charge(relevances_.size() * kBytesPerMatch);
}

double FulltextResult::get_relevance(std::string_view row_key) const {
  const auto entry = relevances_.find(row_key);
  return entry == relevances_.end() ? 0 : static_cast<float>(entry->second);
}

std::vector<std::string_view> FulltextResult::list_by_relevance() const {
  std::vector<std::pair<double, std::string_view>> entries;
  for (const auto& [row_key, relevance] : relevances_) entries.emplace_back(-relevance, row_key);
  std::ranges::sort(entries);
  std::vector<std::string_view> row_keys;
  for (const auto& entry : entries) row_keys.push_back(entry.second);
  return row_keys;
}

}  // namespace tenantdb::sql
