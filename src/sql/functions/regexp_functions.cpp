#define PCRE2_CODE_UNIT_WIDTH 8
#include <pcre2.h>

#include <algorithm>
#include <exception>
#include <memory>

#include "base/resources/session_meter.h"
#include "sql/expression/expression_states.h"
#include "sql/expression/function_tables.h"
#include "sql/functions/regexp_syntax.h"
#include "sql/preemption.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {
namespace {

constexpr std::uint32_t kMatchLimit = 10'000'000;
// Bounds on the work of PCRE that no callout can interrupt; each takes a few seconds.
constexpr std::uint64_t kMaxRangeCodePoints = std::uint64_t{1} << 28;
constexpr std::uint64_t kMaxUninterruptedSteps = std::uint64_t{1} << 33;
constexpr std::size_t kMaxCalloutInterval = 64;

// PCRE's backtracking memory is charged to the statement, and bounded by its limit.
void* allocate_charged(std::size_t byte_count, void*) {
  try {
    admit_input(byte_count);
  } catch (const SqlError&) {
    return nullptr;
  }
  return ::operator new(byte_count, std::nothrow);
}

pcre2_general_context* get_charged_allocator() {
  static pcre2_general_context* const allocator = pcre2_general_context_create(
      allocate_charged, [](void* memory, void*) { ::operator delete(memory); }, nullptr);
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

// The most recently used pattern of one node.
class Regexp {
 public:
  void compile(std::string_view pattern, const Collation& collation) {
    if (code_ && pattern == pattern_) return;
    const std::uint32_t options =
        (collation.charset == Charset::kBinary ? 0 : PCRE2_UTF | PCRE2_UCP) |
        (ignores_case(collation) ? PCRE2_CASELESS : 0) | PCRE2_NEVER_BACKSLASH_C;
    const RegexpCost cost = estimate_regexp_cost(pattern);
    if (cost.range_code_points > kMaxRangeCodePoints) {
      throw_error(ErrorNumber::kRegexpError, "Regex error 'character ranges exceed {} code points'",
                  kMaxRangeCodePoints);
    }
    leave_loop_if_large(cost.range_code_points + pattern.size() * pattern.size());
    max_class_bytes_ = cost.max_class_bytes;
    int error = 0;
    PCRE2_SIZE error_offset = 0;
    code_.reset(pcre2_compile(get_code_units(pattern), pattern.size(), options | PCRE2_AUTO_CALLOUT,
                              &error, &error_offset, get_compile_context()));
    callout_interval_ = 0;
    // A callout before each item makes the code four times as large, and PCRE limits it to 64 KiB.
    while (!code_ && error == PCRE2_ERROR_PATTERN_TOO_LARGE &&
           callout_interval_ < kMaxCalloutInterval) {
      callout_interval_ = std::max<std::size_t>(4 * callout_interval_, 1);
      const std::string sparse_pattern = insert_callouts(pattern, callout_interval_);
      code_.reset(pcre2_compile(get_code_units(sparse_pattern), sparse_pattern.size(), options,
                                &error, &error_offset, get_compile_context()));
    }
    if (!code_) {
      throw_error(ErrorNumber::kRegexpError, "Regex error '{} at offset {}'",
                  get_error_message(error), error_offset);
    }
    pattern_ = pattern;
    match_.reset(pcre2_match_data_create_from_pattern(code_.get(), nullptr));
    if (!match_) {
      code_.reset();
      throw_out_of_memory();
    }
  }

  // Searches from `offset`; `text` is validated when that is 0.
  bool search(std::string_view text, std::size_t offset, const EvaluationContext& context) {
    text_ = text;
    // A repeated class tests each of its items against each character without a callout.
    const std::uint64_t scan_steps = (text.size() + 1) * std::max<std::size_t>(max_class_bytes_, 1);
    if (scan_steps > kMaxUninterruptedSteps) throw_text_too_long();
    leave_loop_if_large(scan_steps);
    const bool lacks_callouts = callout_interval_ > 1;
    pcre2_set_match_limit(
        limits_.get(),
        lacks_callouts ? std::min<std::uint64_t>(kMatchLimit, kMaxUninterruptedSteps / scan_steps)
                       : kMatchLimit);
    MatchMonitor monitor{context.session, callout_interval_ == 0 ? 1 : pattern_.size()};
    pcre2_set_callout(limits_.get(), MatchMonitor::handle_callout, &monitor);
    group_count_ = pcre2_match(code_.get(), get_code_units(text), text.size(), offset,
                               offset > 0 ? PCRE2_NO_UTF_CHECK : 0, match_.get(), limits_.get());
    if (monitor.interruption) std::rethrow_exception(monitor.interruption);
    if (group_count_ == PCRE2_ERROR_NOMEMORY || group_count_ == PCRE2_ERROR_HEAPLIMIT)
      throw_out_of_memory();
    if (group_count_ == PCRE2_ERROR_MATCHLIMIT && lacks_callouts) throw_text_too_long();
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
  [[noreturn]] static void throw_out_of_memory() {
    throw_error(ErrorNumber::kOutOfMemory,
                "Out of memory: a regular expression exceeds the statement's memory limit");
  }

  [[noreturn]] void throw_text_too_long() const {
    throw_error(ErrorNumber::kRegexpError,
                "Regex error 'a pattern of {} bytes is too complex for a text of {} bytes'",
                pattern_.size(), text_.size());
  }

  std::string pattern_;
  PcrePointer<pcre2_code> code_{nullptr, pcre2_code_free};
  PcrePointer<pcre2_match_data> match_{nullptr, pcre2_match_data_free};
  PcrePointer<pcre2_match_context> limits_{pcre2_match_context_create(get_charged_allocator()),
                                           pcre2_match_context_free};
  std::string_view text_;
  int group_count_ = 0;
  std::size_t max_class_bytes_ = 0;
  std::size_t callout_interval_ = 0;  // Of insert_callouts(); 0 with a callout before each item.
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

ExpressionPtr build_regexp(const Call& call, ExpressionType type,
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
