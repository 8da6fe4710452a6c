#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "sql/parser/ast_statement.h"

namespace tenantdb::sql::ast {

struct Query;

// Synonyms are resolved: BOOL is TINYINT(1), NUMERIC is DECIMAL, FLOAT(30) is DOUBLE, and so on.
enum class TypeName : std::uint8_t {
  kTinyInt,
  kSmallInt,
  kMediumInt,
  kInt,
  kBigInt,
  kDecimal,
  kFloat,
  kDouble,
  kBit,
  kDate,
  kTime,
  kDateTime,
  kTimestamp,
  kYear,
  kChar,
  kVarChar,
  kBinary,
  kVarBinary,
  kTinyText,
  kText,
  kMediumText,
  kLongText,
  kTinyBlob,
  kBlob,
  kMediumBlob,
  kLongBlob,
  kEnum,
  kSet,
  kJson,
  kUuid,
  // In the order of GeometryKind.
  kPoint,
  kLineString,
  kPolygon,
  kMultiPoint,
  kMultiLineString,
  kMultiPolygon,
  kGeometryCollection,
  kGeometry,
};

// A column type or a cast target. As a cast target, SIGNED and UNSIGNED are kBigInt, CHAR is
// kVarChar and BINARY is kVarBinary.
struct DataType {
  TypeName name = TypeName::kInt;
  // Display width, precision, length or fractional second digits, as written.
  std::optional<std::uint32_t> length;
  std::optional<std::uint32_t> scale;
  bool is_unsigned = false;
  bool is_zerofill = false;
  // The BINARY attribute of a character type, which selects the _bin collation.
  bool has_binary_collation = false;
  std::string_view character_set;
  std::string_view collation;
  // The members of an ENUM or a SET.
  List<std::string_view> members;
};

enum class ExpressionKind : std::uint8_t {
  kLiteral,
  kParameter,
  kColumn,
  kStar,
  kDefault,
  kUserVariable,
  kSystemVariable,
  kProgramVariable,
  kCall,
  kCast,
  kCollate,
  kRow,
  kSubquery,
  kMatch,
};

struct Expression : Node<ExpressionKind> {
  // The source text, with enclosing parentheses.
  std::string_view text;
};

using ExpressionList = List<const Expression*>;

enum class LiteralType : std::uint8_t {
  kNull,
  kBoolean,    // `value` is "1" or "0".
  kInteger,    // Digits without a sign; the number may exceed 64 bits.
  kDecimal,    // Digits and a decimal point.
  kFloat,      // With an exponent.
  kString,     // Unescaped bytes in character_set_client; adjacent strings are concatenated.
  kHexNumber,  // 0x41: decoded bytes, which are a number in a numeric context.
  kHexString,  // x'41': decoded bytes, always a string.
  kBit,        // b'1' and 0b1: decoded bytes, which are a number in a numeric context.
  kDate,       // DATE '...'; `value` is the string, as for the next two.
  kTime,
  kTimestamp,
  kKeyword,  // Only as the argument of a Call: an upper-case unit such as DAY_HOUR.
};

inline constexpr std::uint32_t kNoLiteralIndex = UINT32_MAX;

struct Literal : NodeOf<Expression, ExpressionKind::kLiteral> {
  LiteralType type = LiteralType::kNull;
  std::string_view value;
  // The introducer without its underscore; "utf8mb3" for N'...'.
  std::string_view character_set;
  // The index in NormalizedStatement::literals (normalizer.h), if this node is exactly one plain
  // kInteger, kDecimal, kFloat or kString token.
  std::uint32_t literal_index = kNoLiteralIndex;
};

struct Parameter : NodeOf<Expression, ExpressionKind::kParameter> {
  std::uint32_t index = 0;
};

struct Column : NodeOf<Expression, ExpressionKind::kColumn> {
  TableName table;
  std::string_view name;
};

// `*` or `table.*`, only as a select item.
struct Star : NodeOf<Expression, ExpressionKind::kStar> {
  TableName table;
};

// DEFAULT as a whole assigned or inserted value, or DEFAULT(column) anywhere.
struct Default : NodeOf<Expression, ExpressionKind::kDefault> {
  const Column* column = nullptr;
};

// `@name` or `@name := assigned_value`.
struct UserVariable : NodeOf<Expression, ExpressionKind::kUserVariable> {
  std::string_view name;
  const Expression* assigned_value = nullptr;
};

enum class VariableScope : std::uint8_t { kUnspecified, kSession, kGlobal };

struct SystemVariable : NodeOf<Expression, ExpressionKind::kSystemVariable> {
  VariableScope scope = VariableScope::kUnspecified;
  std::string_view name;  // Lower case.
};

// A parameter or a local variable of a stored program, or a column of a trigger's row.
struct ProgramVariable : NodeOf<Expression, ExpressionKind::kProgramVariable> {
  std::uint32_t index = 0;  // Into Program::variables.
};

// What INTO, FETCH or GET DIAGNOSTICS assigns: a user variable, unless `index` is set.
struct VariableTarget {
  std::string_view user_variable;
  std::optional<std::uint32_t> index;  // As in ProgramVariable.
};

struct OrderItem {
  const Expression* expression = nullptr;
  bool is_descending = false;
};

// Each operand is an integer Literal or a Parameter.
struct Limit {
  const Expression* row_count = nullptr;
  const Expression* offset = nullptr;
};

struct FrameBound {
  enum class Type : std::uint8_t { kPreceding, kCurrentRow, kFollowing };
  Type type = Type::kCurrentRow;
  const Expression* distance = nullptr;  // Null for UNBOUNDED and CURRENT ROW.
};

struct Window {
  enum class FrameUnit : std::uint8_t { kNone, kRows, kRange };
  std::string_view base_name;  // A window of Select::windows that this one extends.
  ExpressionList partition_by;
  List<OrderItem> order_by;
  FrameUnit frame_unit = FrameUnit::kNone;
  FrameBound frame_start;
  FrameBound frame_end;
};

// A function, an aggregate, an operator or special syntax. `name` is lower case.
//
//   a + b, also - * / % div | & ^ << >>   "+"(a, b) and so on; MOD is "%"
//   -a, ~a, NOT a and !a                  "negate", "~", "not"; unary plus is dropped
//   = <=> <> < <= > >=                    "="(a, b) and so on; != is "<>"; operands may be Rows
//   a AND b AND c, OR; XOR                "and"(a, b, c), "or"(a, b, c); "xor"(a, b)
//   IS NULL, IS UNKNOWN; IS TRUE, FALSE   "isnull"; "istrue", "isfalse"
//   a BETWEEN b AND c; a IN (b, ...)      "between"(a, b, c); "in"(a, b, ...)
//   a LIKE b [ESCAPE c]; REGEXP, RLIKE    "like"(a, b[, c]); "regexp"(a, b)
//   IS NOT ..., NOT IN, NOT LIKE, ...     "not"(the positive form)
//   CASE WHEN a THEN b ... [ELSE c] END   "case"(a, b, ...[, c])
//   CASE x WHEN a THEN b ... [ELSE c] END "case_value"(x, a, b, ...[, c])
//   a + INTERVAL n UNIT, DATE_ADD, ADDDATE   "date_add"(a, n, UNIT); likewise "date_sub"
//   EXTRACT(UNIT FROM a)                  "extract"(UNIT, a)
//   TIMESTAMPADD, TIMESTAMPDIFF, GET_FORMAT  the first argument is a kKeyword literal
//   TRIM([BOTH|LEADING|TRAILING] r FROM a)   "trim", "ltrim" or "rtrim"(a[, r])
//   SUBSTRING(a FROM b FOR c); POSITION(a IN b)   "substr"(a, b, c); "locate"(a, b)
//   CURRENT_TIMESTAMP, CURRENT_USER, ...  a call of that name, with or without parentheses
//   a->b; a->>b                           "json_extract"(a, b); "json_unquote" of that
//   VALUES(column), VALUE(column)         "values"(Column)
//   COUNT(*)                              "count"()
struct Call : NodeOf<Expression, ExpressionKind::kCall> {
  std::string_view name;
  // It is set if the name is qualified or quoted, and is empty in the second case.
  std::optional<std::string_view> database;
  ExpressionList arguments;
  bool is_distinct = false;
  // GROUP_CONCAT and JSON_ARRAYAGG.
  List<OrderItem> order_by;
  std::optional<std::string_view> separator;
  bool has_binary_separator = false;  // A hexadecimal literal. Any other is in UTF-8.
  Limit limit;
  const Window* window = nullptr;
};

// CAST, CONVERT and the BINARY operator. CONVERT(a USING c) is CAST(a AS CHAR CHARACTER SET c).
struct Cast : NodeOf<Expression, ExpressionKind::kCast> {
  const Expression* operand = nullptr;
  DataType type;
};

struct Collate : NodeOf<Expression, ExpressionKind::kCollate> {
  const Expression* operand = nullptr;
  std::string_view collation;
};

struct Row : NodeOf<Expression, ExpressionKind::kRow> {
  ExpressionList elements;
};

// `a IN (query)` is `a = ANY (query)`, and `a NOT IN (query)` is "not" of that.
struct Subquery : NodeOf<Expression, ExpressionKind::kSubquery> {
  enum class Type : std::uint8_t { kScalar, kExists, kAny, kAll };
  Type type = Type::kScalar;
  const Query* query = nullptr;
  // For kAny and kAll: the left operand and the comparison, named as in Call.
  const Expression* operand = nullptr;
  std::string_view comparison;
};

struct Match : NodeOf<Expression, ExpressionKind::kMatch> {
  List<const Column*> columns;
  const Expression* pattern = nullptr;
  bool is_boolean_mode = false;
};

}  // namespace tenantdb::sql::ast
