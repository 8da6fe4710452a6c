// Column types and cast targets.

#include <array>

#include "sql/error.h"
#include "sql/parser/grammar.h"

namespace tenantdb::sql::grammar {
namespace {

using ast::TypeName;

struct TypeKeyword {
  std::string_view spelling;
  TypeName name;
};

constexpr auto kTypeKeywords = std::to_array<TypeKeyword>({
    {"TINYINT", TypeName::kTinyInt},
    {"INT1", TypeName::kTinyInt},
    {"SMALLINT", TypeName::kSmallInt},
    {"INT2", TypeName::kSmallInt},
    {"MEDIUMINT", TypeName::kMediumInt},
    {"INT3", TypeName::kMediumInt},
    {"MIDDLEINT", TypeName::kMediumInt},
    {"INT", TypeName::kInt},
    {"INTEGER", TypeName::kInt},
    {"INT4", TypeName::kInt},
    {"BIGINT", TypeName::kBigInt},
    {"INT8", TypeName::kBigInt},
    {"DECIMAL", TypeName::kDecimal},
    {"DEC", TypeName::kDecimal},
    {"NUMERIC", TypeName::kDecimal},
    {"FIXED", TypeName::kDecimal},
    {"FLOAT", TypeName::kFloat},
    {"FLOAT4", TypeName::kFloat},
    {"DOUBLE", TypeName::kDouble},
    {"FLOAT8", TypeName::kDouble},
    {"BIT", TypeName::kBit},
    {"DATE", TypeName::kDate},
    {"TIME", TypeName::kTime},
    {"DATETIME", TypeName::kDateTime},
    {"TIMESTAMP", TypeName::kTimestamp},
    {"YEAR", TypeName::kYear},
    {"CHAR", TypeName::kChar},
    {"CHARACTER", TypeName::kChar},
    {"NCHAR", TypeName::kChar},
    {"VARCHAR", TypeName::kVarChar},
    {"VARCHARACTER", TypeName::kVarChar},
    {"NVARCHAR", TypeName::kVarChar},
    {"BINARY", TypeName::kBinary},
    {"VARBINARY", TypeName::kVarBinary},
    {"TINYTEXT", TypeName::kTinyText},
    {"TEXT", TypeName::kText},
    {"MEDIUMTEXT", TypeName::kMediumText},
    {"LONGTEXT", TypeName::kLongText},
    {"TINYBLOB", TypeName::kTinyBlob},
    {"BLOB", TypeName::kBlob},
    {"MEDIUMBLOB", TypeName::kMediumBlob},
    {"LONGBLOB", TypeName::kLongBlob},
    {"ENUM", TypeName::kEnum},
    {"SET", TypeName::kSet},
    {"JSON", TypeName::kJson},
    {"UUID", TypeName::kUuid},
    {"POINT", TypeName::kPoint},
    {"LINESTRING", TypeName::kLineString},
    {"POLYGON", TypeName::kPolygon},
    {"MULTIPOINT", TypeName::kMultiPoint},
    {"MULTILINESTRING", TypeName::kMultiLineString},
    {"MULTIPOLYGON", TypeName::kMultiPolygon},
    {"GEOMETRYCOLLECTION", TypeName::kGeometryCollection},
    {"GEOMETRY", TypeName::kGeometry},
    {"GEOMCOLLECTION", TypeName::kGeometryCollection},
});

// FLOAT(p) with more significant bits than this is DOUBLE.
constexpr std::uint32_t kFloatPrecisionBits = 24;
constexpr std::uint32_t kDoublePrecisionBits = 53;

bool is_numeric(TypeName name) {
  return name <= TypeName::kDouble;
}

bool has_scale(TypeName name) {
  return name >= TypeName::kDecimal && name <= TypeName::kDouble;
}

bool has_character_set(TypeName name) {
  return name == TypeName::kChar || name == TypeName::kVarChar || name == TypeName::kEnum ||
         name == TypeName::kSet || (name >= TypeName::kTinyText && name <= TypeName::kLongText);
}

bool has_length(TypeName name) {
  return (name <= TypeName::kVarBinary && name != TypeName::kDate) || name == TypeName::kText ||
         name == TypeName::kBlob;
}

TypeName parse_type_name(TokenStream& tokens) {
  if (tokens.accept("REAL")) {
    return tokens.get_dialect().real_as_float ? TypeName::kFloat : TypeName::kDouble;
  }
  if (tokens.accept("DOUBLE", "PRECISION")) {
    return TypeName::kDouble;
  }
  if (tokens.accept("LONG", "VARBINARY")) {
    return TypeName::kMediumBlob;
  }
  if (tokens.accept("LONG", "VARCHAR") || tokens.accept("LONG")) {
    return TypeName::kMediumText;
  }
  for (const TypeKeyword& keyword : kTypeKeywords) {
    if (tokens.accept(keyword.spelling)) {
      const bool is_varying = keyword.name == TypeName::kChar && tokens.accept("VARYING");
      return is_varying ? TypeName::kVarChar : keyword.name;
    }
  }
  tokens.reject_any({"INET4", "INET6", "VECTOR"}, "type ");
  tokens.throw_syntax_error();
}

void parse_length_and_scale(TokenStream& tokens, ast::DataType& type) {
  if (type.name >= TypeName::kPoint && tokens.accept("REF_SYSTEM_ID", "=")) {
    tokens.read_unsigned();  // MariaDB does not enforce it either.
  }
  if (!has_length(type.name) || !tokens.accept("(")) {
    return;
  }
  type.length = tokens.read_length();
  if (type.name == TypeName::kDouble && !tokens.is_at(",")) {
    tokens.throw_syntax_error();
  }
  if (has_scale(type.name) && tokens.accept(",")) {
    type.scale = tokens.read_length();
  }
  tokens.expect(")");
  if (type.name == TypeName::kFloat && !type.scale) {
    if (*type.length > kDoublePrecisionBits) {
      throw_error(ErrorNumber::kWrongColumnSpecifier, "Incorrect column specifier FLOAT({})",
                  *type.length);
    }
    type.name = *type.length > kFloatPrecisionBits ? TypeName::kDouble : TypeName::kFloat;
    type.length.reset();
  }
}

void parse_sign(TokenStream& tokens, ast::DataType& type) {
  while (tokens.is_at_any({"UNSIGNED", "ZEROFILL", "SIGNED"})) {
    type.is_zerofill |= tokens.is_at("ZEROFILL");
    type.is_unsigned |= !tokens.is_at("SIGNED");
    tokens.advance();
  }
}

void parse_character_set(TokenStream& tokens, ast::DataType& type) {
  while (true) {
    if (accept_character_set_keyword(tokens)) {
      type.character_set = tokens.read_name();
    } else if (tokens.accept("COLLATE")) {
      type.collation = tokens.read_name();
    } else if (tokens.accept("BINARY")) {
      type.has_binary_collation = true;
    } else if (tokens.accept("ASCII")) {
      type.character_set = "latin1";
    } else if (tokens.accept("BYTE")) {
      type.character_set = "binary";
    } else {
      return;
    }
  }
}

std::string_view parse_member(TokenStream& tokens) {
  const TokenType type = tokens.get_token().type;
  const bool is_binary = type == TokenType::kHexNumber || type == TokenType::kHexString;
  return is_binary ? tokens.read_contents() : tokens.read_string();
}

}  // namespace

bool accept_character_set_keyword(TokenStream& tokens) {
  return tokens.accept("CHARACTER", "SET") || tokens.accept("CHARSET") ||
         tokens.accept("CHAR", "SET");
}

ast::DataType parse_column_type(TokenStream& tokens) {
  if (tokens.accept_any({"BOOL", "BOOLEAN"})) {
    return {.name = TypeName::kTinyInt, .length = 1};
  }
  ast::DataType type;
  if (tokens.accept("NATIONAL") || tokens.is_at_any({"NCHAR", "NVARCHAR"})) {
    type.character_set = "utf8mb3";
  }
  type.name = parse_type_name(tokens);
  if (type.name == TypeName::kEnum || type.name == TypeName::kSet) {
    tokens.expect("(");
    type.members = tokens.read_list(parse_member);
    tokens.expect(")");
  }
  parse_length_and_scale(tokens, type);
  if ((type.name == TypeName::kVarChar || type.name == TypeName::kVarBinary) && !type.length) {
    tokens.throw_syntax_error();
  }
  if (is_numeric(type.name) || type.name == TypeName::kYear) {
    parse_sign(tokens, type);
  } else if (has_character_set(type.name)) {
    parse_character_set(tokens, type);
  }
  return type;
}

ast::DataType parse_cast_type(TokenStream& tokens) {
  ast::DataType type;
  if (tokens.is_at_any({"SIGNED", "UNSIGNED", "INT", "INTEGER"})) {
    type.name = TypeName::kBigInt;
    type.is_unsigned = tokens.is_at("UNSIGNED");
    tokens.accept_any({"SIGNED", "UNSIGNED"});
    tokens.accept_any({"INT", "INTEGER"});
    return type;
  }
  if (!tokens.is_at_any({"BINARY", "CHAR", "CHARACTER", "NCHAR", "VARCHAR", "DATE", "DATETIME",
                         "TIME", "DECIMAL", "DEC", "DOUBLE", "FLOAT", "JSON", "UUID"})) {
    tokens.reject_any({"INTERVAL", "INET4", "INET6"}, "CAST to ");
    tokens.throw_syntax_error();
  }
  type = parse_column_type(tokens);
  if (type.name == TypeName::kChar) {
    type.name = TypeName::kVarChar;
  } else if (type.name == TypeName::kBinary) {
    type.name = TypeName::kVarBinary;
  }
  return type;
}

}  // namespace tenantdb::sql::grammar
