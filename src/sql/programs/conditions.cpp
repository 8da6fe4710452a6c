#include "sql/programs/conditions.h"

#include <algorithm>

namespace tenantdb::sql {
namespace {

using ConditionType = ast::HandlerCondition::Type;

constexpr auto kSignalItemCount = static_cast<std::size_t>(DiagnosticsItem::kMessageText);
constexpr std::size_t kMaxMessageLength = 512;
constexpr std::size_t kMaxItemLength = 64;

bool matches_condition(const ast::HandlerCondition& expected, const Condition& condition) {
  const std::string_view state = condition.get_sql_state();
  switch (expected.type) {
    case ConditionType::kErrorNumber:
      return expected.error_number == static_cast<std::uint32_t>(condition.number);
    case ConditionType::kSqlState:
      return expected.sql_state == state;
    case ConditionType::kWarning:
      return state.starts_with("01") || condition.severity == Severity::kWarning;
    case ConditionType::kNotFound:
      return state.starts_with("02");
    case ConditionType::kException:
      break;
  }
  return condition.severity == Severity::kError && !state.starts_with("01") &&
         !state.starts_with("02");
}

std::string& get_signal_item(Condition& condition, DiagnosticsItem item) {
  if (condition.signal_items.empty()) {
    condition.signal_items.resize(kSignalItemCount);
    condition.signal_items.front() = get_sql_state(condition.number);
  }
  return condition.signal_items.at(static_cast<std::size_t>(item));
}

}  // namespace

std::optional<std::uint32_t> find_handler(const ast::Program& program, std::uint32_t position,
                                          const Condition& condition) {
  std::optional<std::uint32_t> found;
  ConditionType found_type = ConditionType::kException;
  for (std::uint32_t index = 0; index < program.handlers.size(); ++index) {
    const ast::Handler& handler = program.handlers[index];
    if (position < handler.scope_begin || position >= handler.scope_end) {
      continue;
    }
    if (found && program.handlers[*found].scope_begin != handler.scope_begin) {
      break;
    }
    for (const ast::HandlerCondition& expected : handler.conditions) {
      const ConditionType type = std::min(expected.type, ConditionType::kWarning);
      if (type < found_type && matches_condition(expected, condition)) {
        found = index;
        found_type = type;
      }
    }
  }
  return found;
}

void set_sql_state(Condition& condition, std::string_view sql_state) {
  get_signal_item(condition, DiagnosticsItem::kSqlState) = sql_state;
  const bool is_warning = sql_state.starts_with("01");
  const bool is_not_found = sql_state.starts_with("02");
  condition.severity = is_warning ? Severity::kWarning : Severity::kError;
  condition.number = is_warning     ? ErrorNumber::kSignalWarning
                     : is_not_found ? ErrorNumber::kSignalNotFound
                                    : ErrorNumber::kSignalException;
  if (condition.message.empty()) {
    condition.message =
        fmt::format("Unhandled user-defined {} condition", is_warning     ? "warning"
                                                           : is_not_found ? "not found"
                                                                          : "exception");
  }
}

void set_condition_item(Condition& condition, DiagnosticsItem item, Value value,
                        const ExpressionType& type, const ConversionContext& context) {
  const std::string_view name = get_keyword(ast::kDiagnosticsItemKeywords, item);
  const auto reject_value = [name](std::string_view text) {
    throw_error(ErrorNumber::kWrongValueForVariable,
                "Variable '{}' can't be set to the value of '{}'", name, text);
  };
  if (value.is_null()) {
    return reject_value("NULL");
  }
  if (item == DiagnosticsItem::kErrorNumber) {
    const __int128 number = to_integer(value, type, context);
    if (number <= 0 || number >= UINT16_MAX) {
      return reject_value(describe_value(value, type, context));
    }
    get_signal_item(condition,
                    DiagnosticsItem::kSqlState);  // It no longer follows from the number.
    condition.number = static_cast<ErrorNumber>(number);
    return;
  }
  const bool is_message = item == DiagnosticsItem::kMessageText;
  const std::string_view text = to_text_in_charset(value, type, Charset::kUtf8mb3, context);
  const std::string_view prefix =
      get_prefix(text, is_message ? kMaxMessageLength : kMaxItemLength, Charset::kUtf8mb3);
  if (prefix.size() != text.size()) {
    if (context.sql_mode.is_strict()) {
      throw_error(ErrorNumber::kSignalItemTooLong, "Data too long for condition item '{}'", name);
    }
    context.warn(ErrorNumber::kSignalItemTruncated,
                 fmt::format("Data truncated for condition item '{}'", name));
  }
  (is_message ? condition.message : get_signal_item(condition, item)) = prefix;
}

TypedValue get_condition_item(const Condition& condition, DiagnosticsItem item) {
  if (item == DiagnosticsItem::kErrorNumber) {
    return {Value::from_integer(static_cast<std::int64_t>(condition.number)),
            make_integer_type(TypeId::kBigInt)};
  }
  std::string_view text;
  if (item == DiagnosticsItem::kMessageText) {
    text = condition.message;
  } else if (item == DiagnosticsItem::kSqlState) {
    text = condition.get_sql_state();
  } else if (!condition.signal_items.empty()) {
    text = condition.signal_items.at(static_cast<std::size_t>(item));
  }
  return {Value::from_string(text),
          make_string_type(TypeId::kVarchar, get_default_collation(Charset::kUtf8mb3),
                           kMaxMessageLength)};
}

}  // namespace tenantdb::sql
