#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <algorithm>
#include <exception>
#include <memory>

#include "sql/expression/expression_states.h"
#include "sql/expression/function_tables.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kMatchLimit = 10'000'000;
constexpr std::uint32_t kHeapLimitKibibytes = 64 * 1024;

// Allocates with operator new, so that the statement is charged for PCRE's backtracking memory.
pcre2_general_context* get_charged_allocator() {
  static pcre2_general_context* const allocator = pcre2_general_context_create(
      [](std::size_t size, void*) { return ::operator new(size, std::nothrow); },
      [](void* memory, void*) { ::operator delete(memory); }, nullptr);
  return allocator;
}

pcre2_compile_context* get_compile_context() {
  static pcre2_compile_context* const context =
      pcre2_compile_context_create(get_charged_allocator());
  return context;
}

// Gives a long match the chance to yield and to be cancelled. The match limit does not bound its
// time, because it applies to each start position anew.
struct MatchMonitor {
  static constexpr std::size_t kStepsPerCheck = 1 << 14;

  SessionAccess* session = nullptr;
  std::size_t steps_per_callout = 1;
  std::size_t position = 0;
  std::size_t step_count = 0;
  std::exception_ptr interruption;  // Exceptions must not pass through PCRE.

  static int handle_callout(pcre2_callout_block* callout, void* data) {
    MatchMonitor& monitor = *static_cast<MatchMonitor*>(data);
    const std::size_t previous = std::exchange(monitor.position, callout->current_position);
    monitor.step_count +=
        monitor.steps_per_callout + monitor.position - std::min(previous, monitor.position);
    if (monitor.step_count < kStepsPerCheck) return 0;
    monitor.step_count = 0;
    try {
      monitor.session->check_interrupt();
    } catch (...) {
      monitor.interruption = std::current_exception();
    }
    return monitor.interruption ? PCRE2_ERROR_CALLOUT : 0;
  }
};

template <typename T>
using PcrePointer = std::unique_ptr<T, void (*)(T*)>;

PCRE2_SPTR get_code_units(std::string_view text) {
  return reinterpret_cast<PCRE2_SPTR>(text.empty() ? "" : text.data());
}

std::string get_error_message(int error) {
  PCRE2_UCHAR message[256] = {};
  pcre2_get_error_message(error, message, sizeof message);
  return reinterpret_cast<const char*>(message);
}

// MariaDB ignores case under every uca1400 collation. Those without padding stand for MySQL's here.
bool ignores_case(const Collation& collation) {
  const std::string_view name = collation.name;
  return !collation.is_case_sensitive() ||
         (name.find("_uca1400_") != name.npos && name.find("_nopad_") == name.npos);
}

// The length of the escape, quoted text, comment, class or single byte that starts `pattern`.
std::size_t get_token_length(std::string_view pattern, bool is_in_class = false) {
  const auto find_end = [pattern](std::string_view terminator) {
    const std::size_t offset = pattern.find(terminator, 2);
    return offset == std::string_view::npos ? pattern.size() : offset + terminator.size();
  };
  if (pattern.starts_with("\\Q")) return find_end("\\E");
  if (pattern.starts_with('\\')) return std::min<std::size_t>(2, pattern.size());
  if (is_in_class) return pattern.starts_with("[:") ? find_end("]") : 1;
  if (pattern.starts_with("(?#") || pattern.starts_with("(*")) return find_end(")");
  if (pattern.starts_with("(?")) return std::min<std::size_t>(3, pattern.size());
  if (!pattern.starts_with('[')) return 1;
  std::size_t length = pattern.starts_with("[^]") ? 3 : pattern.starts_with("[]") ? 2 : 1;
  while (length < pattern.size() && pattern[length] != ']') {
    length += get_token_length(pattern.substr(length), true);
  }
  return std::min(length + 1, pattern.size());
}

// Adds a callout at the start and after each group and quantifier. Every path of a backtracking
// search then reaches one within a single pass over the pattern.
std::string insert_callouts(std::string_view pattern) {
  constexpr std::string_view kCallout = "(?C)";
  const auto is_one_of = [](std::string_view token, std::string_view characters) {
    return token.size() == 1 && characters.find(token) != std::string_view::npos;
  };
  std::string result(kCallout);
  while (!pattern.empty()) {
    const std::string_view token = pattern.substr(0, get_token_length(pattern));
    pattern.remove_prefix(token.size());
    result += token;
    if (is_one_of(token, ")*+?}") && !is_one_of(pattern.substr(0, 1), "*+?{")) result += kCallout;
  }
  return result;
}

// The most recently used pattern of one node.
class Regexp {
 public:
  void compile(std::string_view pattern, const Collation& collation) {
    if (code_ && pattern == pattern_) return;
    const std::uint32_t options =
        (collation.charset == Charset::kBinary ? 0 : PCRE2_UTF | PCRE2_UCP) |
        (ignores_case(collation) ? PCRE2_CASELESS : 0) | PCRE2_NEVER_BACKSLASH_C;
    int error = 0;
    PCRE2_SIZE error_offset = 0;
    code_.reset(pcre2_compile(get_code_units(pattern), pattern.size(), options | PCRE2_AUTO_CALLOUT,
                              &error, &error_offset, get_compile_context()));
    steps_per_callout_ = 1;
    // A callout before each item makes the code four times as large, and PCRE limits it to 64 KiB.
    if (!code_ && error == PCRE2_ERROR_PATTERN_TOO_LARGE) {
      const std::string sparse_pattern = insert_callouts(pattern);
      code_.reset(pcre2_compile(get_code_units(sparse_pattern), sparse_pattern.size(), options,
                                &error, &error_offset, get_compile_context()));
      steps_per_callout_ = pattern.size();
    }
    if (!code_) {
      throw_error(ErrorNumber::kRegexpError, "Regex error '{} at offset {}'",
                  get_error_message(error), error_offset);
    }
    pattern_ = pattern;
    match_.reset(pcre2_match_data_create_from_pattern(code_.get(), nullptr));
    pcre2_set_match_limit(limits_.get(), kMatchLimit);
    pcre2_set_heap_limit(limits_.get(), kHeapLimitKibibytes);
  }

  // Searches from `offset`; `text` is validated when that is 0.
  bool search(std::string_view text, std::size_t offset, const EvaluationContext& context) {
    text_ = text;
    MatchMonitor monitor{context.session, steps_per_callout_};
    pcre2_set_callout(limits_.get(), MatchMonitor::handle_callout, &monitor);
    group_count_ = pcre2_match(code_.get(), get_code_units(text), text.size(), offset,
                               offset > 0 ? PCRE2_NO_UTF_CHECK : 0, match_.get(), limits_.get());
    if (monitor.interruption) std::rethrow_exception(monitor.interruption);
    if (group_count_ < PCRE2_ERROR_NOMATCH) {
      context.warn(ErrorNumber::kRegexpError,
                   fmt::format("Regex error '{}'", get_error_message(group_count_)));
    }
    return group_count_ > 0;
  }

  std::size_t get_match_offset() const { return pcre2_get_ovector_pointer(match_.get())[0]; }

  // Group 0 is the whole match.
  std::string_view get_group(int index) const {
    if (index >= group_count_) return "";
    const PCRE2_SIZE* bounds = pcre2_get_ovector_pointer(match_.get()) + 2 * std::ptrdiff_t{index};
    return bounds[0] < bounds[1] ? text_.substr(bounds[0], bounds[1] - bounds[0]) : "";
  }

 private:
  std::string pattern_;
  PcrePointer<pcre2_code> code_{nullptr, pcre2_code_free};
  PcrePointer<pcre2_match_data> match_{nullptr, pcre2_match_data_free};
  PcrePointer<pcre2_match_context> limits_{pcre2_match_context_create(get_charged_allocator()),
                                           pcre2_match_context_free};
  std::string_view text_;
  int group_count_ = 0;
  std::size_t steps_per_callout_ = 1;
};

// Results are computed in UTF-8, which PCRE needs, and converted back.
Value make_text_result(const Arguments& arguments, std::string_view text) {
  return arguments.make_string(convert_charset(text, arguments.charset,
                                               arguments.node.type().get_charset(),
                                               *arguments.context.arena)
                                   .text);
}

Value test_match(const Arguments& arguments, Regexp& regexp) {
  return Value::from_boolean(regexp.search(arguments.get_text(0), 0, arguments.context));
}

Value find_match_position(const Arguments& arguments, Regexp& regexp) {
  const std::string_view text = arguments.get_text(0);
  if (!regexp.search(text, 0, arguments.context)) return Value::from_integer(0);
  const std::size_t offset =
      count_characters(text.substr(0, regexp.get_match_offset()), arguments.charset);
  return Value::from_integer(static_cast<std::int64_t>(offset) + 1);
}

Value get_matched_text(const Arguments& arguments, Regexp& regexp) {
  const bool is_found = regexp.search(arguments.get_text(0), 0, arguments.context);
  return make_text_result(arguments, is_found ? regexp.get_group(0) : "");
}

void append_replacement(std::string& output, std::string_view replacement, const Regexp& regexp) {
  for (std::size_t index = 0; index < replacement.size() && output.size() <= kMaxResultBytes;
       ++index) {
    if (replacement[index] != '\\') {
      output += replacement[index];
    } else if (++index < replacement.size()) {
      output += ascii::is_digit(replacement[index]) ? regexp.get_group(replacement[index] - '0')
                                                    : replacement.substr(index, 1);
    }
  }
}

// As in MariaDB, an empty match ends the replacing.
Value replace_matches(const Arguments& arguments, Regexp& regexp) {
  const std::string_view text = arguments.get_text(0);
  const std::string_view replacement = arguments.get_text(2);
  std::string result;
  std::size_t offset = 0;
  while (regexp.search(text, offset, arguments.context) && !regexp.get_group(0).empty()) {
    result += text.substr(offset, regexp.get_match_offset() - offset);
    append_replacement(result, replacement, regexp);
    if (!arguments.check_result_size(result.size())) return {};
    offset = regexp.get_match_offset() + regexp.get_group(0).size();
    arguments.context.session->check_interrupt();
  }
  return make_text_result(arguments, result.append(text.substr(offset)));
}

ExpressionPtr build_regexp(const Call& call, Type type,
                           Value (*evaluate)(const Arguments&, Regexp&)) {
  const Collation* collation = &call.get_comparison_collation();
  const bool is_binary = collation->charset == Charset::kBinary;
  return call.build(std::move(type),
                    [collation, evaluate](const Arguments& arguments) {
                      auto& regexp = get_state<Regexp>(arguments.node, arguments.context);
                      regexp.compile(arguments.get_text(1), *collation);
                      return evaluate(arguments, regexp);
                    },
                    {.charset = is_binary ? Charset::kBinary : Charset::kUtf8mb4});
}

constexpr FunctionDefinition kFunctions[] = {
    {"regexp,regexp_like", 2, 2,
     [](const Call& call) { return build_regexp(call, get_boolean_result(), test_match); }},
    {"regexp_instr", 2, 2,
     [](const Call& call) {
       return build_regexp(call, get_integer_result(), find_match_position);
     }},
    {"regexp_substr", 2, 2,
     [](const Call& call) {
       return build_regexp(call, call.get_string_result(call.get_type(0).get_display_length()),
                           get_matched_text);
     }},
    {"regexp_replace", 3, 3,
     [](const Call& call) {
       return build_regexp(call, call.get_string_result(kMaxResultBytes), replace_matches);
     }},
};

}  // namespace

FunctionTable get_regexp_functions() {
  return kFunctions;
}

}  // namespace tenantdb::sql
