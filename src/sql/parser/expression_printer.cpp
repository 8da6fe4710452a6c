#include <absl/strings/escaping.h>
#include <fmt/core.h>

#include "sql/error.h"
#include "sql/parser/tree_printer.h"
#include "sql/stack_check.h"
#include "sql/types/ascii.h"
#include "sql/types/format.h"

namespace tenantdb::sql {
namespace {

using ast::LiteralType;
using grammar::Precedence;

std::string to_hexadecimal(std::string_view bytes) {
  return absl::BytesToHexString({bytes.data(), bytes.size()});
}

bool is_truth_test(std::string_view name) {
  return name == "isnull" || name == "istrue" || name == "isfalse";
}

bool is_predicate(const ast::Call& call) {
  return call.name == "between" || call.name == "in" || call.name == "like" ||
         call.name == "regexp" || (is_truth_test(call.name) && call.arguments.size() == 1);
}

bool is_date_arithmetic(const ast::Call& call) {
  return call.name == "date_add" || call.name == "date_sub";
}

Precedence get_precedence(const ast::Expression& expression) {
  if (const auto* subquery = expression.try_as<ast::Subquery>()) {
    return subquery->operand != nullptr ? Precedence::kComparison : Precedence::kPrimary;
  }
  const auto* call = expression.try_as<ast::Call>();
  if (call == nullptr) {
    return Precedence::kPrimary;
  }
  if (call->name == "not") {
    return Precedence::kNot;
  }
  if (call->name == "negate" || call->name == "~") {
    return Precedence::kUnary;
  }
  if (is_date_arithmetic(*call)) {
    return Precedence::kAdditive;
  }
  return is_predicate(*call)
             ? Precedence::kComparison
             : grammar::find_operator_precedence(call->name).value_or(Precedence::kPrimary);
}

std::string_view get_cast_keyword(const ast::DataType& type) {
  switch (type.name) {
    case ast::TypeName::kBigInt:
      return type.is_unsigned ? "unsigned" : "signed";
    case ast::TypeName::kDecimal:
      return "decimal";
    case ast::TypeName::kFloat:
      return "float";
    case ast::TypeName::kDouble:
      return "double";
    case ast::TypeName::kDate:
      return "date";
    case ast::TypeName::kTime:
      return "time";
    case ast::TypeName::kDateTime:
      return "datetime";
    case ast::TypeName::kVarBinary:
      return "binary";
    case ast::TypeName::kJson:
      return "json";
    case ast::TypeName::kUuid:
      return "uuid";
    default:
      return "char";
  }
}

}  // namespace

void TreePrinter::write_expression(const ast::Expression& expression, Precedence minimum) {
  check_stack();
  const ResolvedNames* names = options_.resolved_names;
  if (names != nullptr && names->repeated_expressions.contains(&expression)) {
    return write_expression(*names->repeated_expressions.at(&expression), minimum);
  }
  const bool needs_parentheses = get_precedence(expression) < minimum;
  text_ += needs_parentheses ? "(" : "";
  write_node(expression);
  text_ += needs_parentheses ? ")" : "";
}

void TreePrinter::write_node(const ast::Expression& expression) {
  using Kind = ast::ExpressionKind;
  if (options_.inspect && (expression.kind == Kind::kCall || expression.kind == Kind::kCast ||
                           expression.kind == Kind::kSubquery)) {
    options_.inspect(expression);
  }
  switch (expression.kind) {
    case Kind::kLiteral:
      return write_literal(expression.as<ast::Literal>());
    case Kind::kColumn:
      return write_column(expression.as<ast::Column>());
    case Kind::kCall:
      return write_call(expression.as<ast::Call>());
    case Kind::kCast:
      return write_cast(expression.as<ast::Cast>());
    case Kind::kSubquery:
      return write_subquery(expression.as<ast::Subquery>());
    case Kind::kStar:
      write_qualifier(expression.as<ast::Star>().table);
      text_ += '*';
      return;
    case Kind::kDefault:
      text_ += "default";
      if (const ast::Column* column = expression.as<ast::Default>().column) {
        text_ += '(';
        write_column(*column);
        text_ += ')';
      }
      return;
    case Kind::kCollate:
      write_expression(*expression.as<ast::Collate>().operand, Precedence::kPrimary);
      text_ += " collate " + quote_identifier(expression.as<ast::Collate>().collation);
      return;
    case Kind::kRow:
      return write_expressions(expression.as<ast::Row>().elements);
    case Kind::kMatch: {
      const auto& match = expression.as<ast::Match>();
      text_ += "match (";
      write_list(match.columns, ",", [this](const ast::Column* column) { write_column(*column); });
      text_ += ") against (";
      write_expression(*match.pattern, Precedence::kBitOr);
      text_ += match.is_boolean_mode ? " in boolean mode)" : ")";
      return;
    }
    case Kind::kParameter:
    case Kind::kProgramVariable:
    case Kind::kUserVariable:
    case Kind::kSystemVariable:
      throw_error(ErrorNumber::kVariableInDefinition,
                  "A view or a table definition cannot contain the variable or parameter {}",
                  expression.text);
  }
}

void TreePrinter::write_expressions(ast::ExpressionList expressions) {
  text_ += '(';
  write_list(expressions, ",", [this](const ast::Expression* item) { write_expression(*item); });
  text_ += ')';
}

void TreePrinter::write_literal(const ast::Literal& literal) {
  switch (literal.type) {
    case LiteralType::kNull:
      text_ += "NULL";
      return;
    case LiteralType::kString:
      return write_string(literal.value, literal.character_set);
    case LiteralType::kHexNumber:
      text_ += "0x" + to_hexadecimal(literal.value);
      return;
    case LiteralType::kHexString:
      text_ += "X'" + to_hexadecimal(literal.value) + "'";
      return;
    case LiteralType::kBit:
      text_ += literal.value.empty() ? "b''" : "0x" + to_hexadecimal(literal.value);
      return;
    case LiteralType::kDate:
    case LiteralType::kTime:
    case LiteralType::kTimestamp:
      text_ += literal.type == LiteralType::kDate   ? "DATE"
               : literal.type == LiteralType::kTime ? "TIME"
                                                    : "TIMESTAMP";
      return append_quoted(text_, literal.value);
    default:
      text_ += literal.value;
  }
}

// Bytes that are not UTF-8 are written in hexadecimal, after an introducer.
void TreePrinter::write_string(std::string_view value, std::string_view character_set) {
  Arena arena;
  if (character_set.empty()) {
    value = convert_code_page_to_utf8(value, options_.literal_charset, arena);
  }
  const bool is_text = get_valid_length(value, Charset::kUtf8mb4) == value.size();
  if (!character_set.empty() || !is_text) {
    text_ += fmt::format("_{}", character_set.empty() ? "binary" : character_set);
  }
  if (is_text) {
    append_quoted(text_, value);
  } else {
    text_ += " X'" + to_hexadecimal(value) + "'";
  }
}

void TreePrinter::write_column(const ast::Column& column) {
  if (options_.map_column) {
    text_ += quote_identifier(options_.map_column(column));
    return;
  }
  if (options_.resolved_names != nullptr && options_.resolved_names->columns.contains(&column)) {
    return write_resolved_column(options_.resolved_names->columns.at(&column));
  }
  write_qualifier(column.table);
  text_ += quote_identifier(column.name);
}

bool TreePrinter::try_write_predicate(const ast::Call& call, bool is_negated) {
  if (!is_predicate(call)) {
    return false;
  }
  const std::string_view negation = is_negated ? "not " : "";
  write_expression(*call.arguments[0], Precedence::kBitOr);
  if (is_truth_test(call.name)) {
    text_ += fmt::format(" is {}{}", negation, call.name.substr(2));
    return true;
  }
  text_ += fmt::format(" {}{} ", negation, call.name);
  if (call.name == "in") {
    write_expressions(call.arguments.subspan(1));
  } else {
    write_list(
        call.arguments.subspan(1), call.name == "like" ? " escape " : " and ",
        [this](const ast::Expression* item) { write_expression(*item, Precedence::kBitOr); });
  }
  return true;
}

bool TreePrinter::try_write_operator(const ast::Call& call) {
  if (call.name == "not") {
    const auto* operand = call.arguments[0]->try_as<ast::Call>();
    if (operand == nullptr || !try_write_predicate(*operand, true)) {
      text_ += '!';
      write_expression(*call.arguments[0], Precedence::kPrimary);
    }
    return true;
  }
  const Precedence precedence = get_precedence(call);
  if (precedence == Precedence::kUnary) {
    text_ += call.name == "negate" ? '-' : '~';
    write_expression(*call.arguments[0], Precedence::kPrimary);
  } else if (precedence == Precedence::kPrimary) {
    return false;
  } else if (is_date_arithmetic(call)) {
    write_expression(*call.arguments[0], precedence);
    text_ += call.name == "date_add" ? " + interval " : " - interval ";
    write_expression(*call.arguments[1]);
    text_ += ' ' + ascii::to_lower(call.arguments[2]->as<ast::Literal>().value);
  } else if (!try_write_predicate(call, false)) {
    write_expression(*call.arguments[0], precedence);
    for (const ast::Expression* operand : call.arguments.subspan(1)) {
      text_ += fmt::format(" {} ", call.name);
      write_expression(*operand, grammar::get_next_tighter(precedence));
    }
  }
  return true;
}

void TreePrinter::write_case(const ast::Call& call) {
  ast::ExpressionList rest = call.arguments;
  const auto write_next = [this, &rest](std::string_view keyword) {
    text_ += keyword;
    write_expression(*rest.front());
    rest = rest.subspan(1);
  };
  text_ += "case";
  if (call.name == "case_value") {
    write_next(" ");
  }
  while (rest.size() >= 2) {
    write_next(" when ");
    write_next(" then ");
  }
  if (!rest.empty()) {
    write_next(" else ");
  }
  text_ += " end";
}

// The calls whose arguments are separated by keywords.
bool TreePrinter::try_write_keyword_call(const ast::Call& call) {
  const auto write_argument = [this, &call](std::string_view prefix, std::size_t index) {
    text_ += prefix;
    write_expression(*call.arguments[index]);
  };
  if (call.name == "extract") {
    write_argument("extract(", 0);
    write_argument(" from ", 1);
  } else if (call.arguments.size() == 2 &&
             (call.name == "trim" || call.name == "ltrim" || call.name == "rtrim")) {
    write_argument(call.name == "trim"    ? "trim(both "
                   : call.name == "ltrim" ? "trim(leading "
                                          : "trim(trailing ",
                   1);
    write_argument(" from ", 0);
  } else {
    return false;
  }
  text_ += ')';
  return true;
}

void TreePrinter::write_call(const ast::Call& call) {
  if (call.database || (options_.is_stored_call && options_.is_stored_call(call)) ||
      (options_.resolved_names && options_.resolved_names->hiding_calls.contains(&call))) {
    const std::string_view database = call.database.value_or("");
    write_qualifier({database.empty() ? options_.default_database : database, {}});
    text_ += quote_identifier(call.name);
    return write_expressions(call.arguments);
  }
  if (call.name == "case" || call.name == "case_value") {
    return write_case(call);
  }
  if (try_write_operator(call) || try_write_keyword_call(call)) {
    return;
  }
  text_ += fmt::format("{}({}", call.name, call.is_distinct ? "distinct " : "");
  text_ += call.name == "count" && call.arguments.empty() ? "*" : "";
  write_list(call.arguments, ",", [this](const ast::Expression* item) { write_expression(*item); });
  write_order(" order by ", call.order_by);
  if (call.separator) {
    text_ +=
        " separator " + (call.has_binary_separator ? "X'" + to_hexadecimal(*call.separator) + "'"
                                                   : quote_string(*call.separator));
  }
  write_limit(call.limit);
  text_ += ')';
  if (call.window != nullptr) {
    text_ += " over ";
    const ast::Window& window = *call.window;
    if (!window.base_name.empty() && window.partition_by.empty() && window.order_by.empty() &&
        window.frame_unit == ast::Window::FrameUnit::kNone) {
      text_ += quote_identifier(window.base_name);  // In parentheses, it could not have a frame.
    } else {
      write_window(window);
    }
  }
}

void TreePrinter::write_cast(const ast::Cast& cast) {
  const ast::DataType& type = cast.type;
  if (const auto* call = cast.operand->try_as<ast::Call>(); call && call->name == "char using") {
    text_ += "char(";
    write_list(call->arguments, ",",
               [this](const ast::Expression* item) { write_expression(*item); });
    text_ += fmt::format(" using {})", quote_identifier(type.character_set));
    return;
  }
  text_ += "cast(";
  write_expression(*cast.operand);
  text_ += fmt::format(" as {}", get_cast_keyword(type));
  if (type.length) {
    text_ += type.scale ? fmt::format("({},{})", *type.length, *type.scale)
                        : fmt::format("({})", *type.length);
  }
  if (!type.character_set.empty()) {
    text_ += " charset " + quote_identifier(type.character_set);
  } else if (options_.cast_charset && type.collation.empty() && get_cast_keyword(type) == "char") {
    text_ += " charset " + quote_identifier(get_charset_name(*options_.cast_charset));
    text_ += options_.has_binary_casts && !type.has_binary_collation ? " binary" : "";
  }
  if (!type.collation.empty()) {
    text_ += " collate " + quote_identifier(type.collation);
  }
  text_ += type.has_binary_collation ? " binary)" : ")";
}

void TreePrinter::write_subquery(const ast::Subquery& subquery) {
  using Type = ast::Subquery::Type;
  if (subquery.operand != nullptr) {
    write_expression(*subquery.operand, Precedence::kBitOr);
    text_ += subquery.type == Type::kAny && subquery.comparison == "="
                 ? " in "
                 : fmt::format(" {} {} ", subquery.comparison,
                               subquery.type == Type::kAny ? "any" : "all");
  }
  text_ += subquery.type == Type::kExists ? "exists(" : "(";
  if (subquery.type == Type::kExists) exists_query_ = subquery.query;
  write_query(*subquery.query);
  text_ += ')';
}

void TreePrinter::write_window(const ast::Window& window) {
  const auto write_bound = [this](const ast::FrameBound& bound) {
    if (bound.type == ast::FrameBound::Type::kCurrentRow) {
      text_ += "current row";
      return;
    }
    if (bound.distance != nullptr) {
      write_expression(*bound.distance);
    } else {
      text_ += "unbounded";
    }
    text_ += bound.type == ast::FrameBound::Type::kPreceding ? " preceding" : " following";
  };
  text_ += window.base_name.empty() ? "(" : "(" + quote_identifier(window.base_name);
  text_ += window.partition_by.empty() ? "" : " partition by ";
  write_list(window.partition_by, ",",
             [this](const ast::Expression* item) { write_expression(*item); });
  write_order(" order by ", window.order_by);
  if (window.frame_unit != ast::Window::FrameUnit::kNone) {
    text_ += window.frame_unit == ast::Window::FrameUnit::kRows ? " rows" : " range";
    text_ += " between ";
    write_bound(window.frame_start);
    text_ += " and ";
    write_bound(window.frame_end);
  }
  text_ += ')';
}

std::string print_expression(const ast::Expression& expression, const PrintOptions& options) {
  TreePrinter printer(options);
  printer.write_expression(expression);
  return printer.take_text();
}

std::string quote_identifier(std::string_view name, char quote) {
  std::string quoted(1, quote);
  for (const char byte : name) {
    quoted.append(byte == quote ? 2 : 1, byte);
  }
  return quoted + quote;
}

std::string quote_string(std::string_view text) {
  std::string quoted;
  append_quoted(quoted, text);
  return quoted;
}

}  // namespace tenantdb::sql
