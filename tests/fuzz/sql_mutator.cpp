// Most byte mutations of SQL are syntax errors. This mutator replaces whole tokens, so that more
// inputs reach the binder and the executor.

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <random>
#include <string>
#include <vector>

#include "sql/parser/lexer.h"

extern "C" std::size_t LLVMFuzzerMutate(std::uint8_t* data, std::size_t size, std::size_t max_size);

namespace tenantdb::sql {
namespace {

// Each "$" stands for the replaced operand. The letters are the columns of the sample table.
constexpr std::string_view kOperands[] = {
    "id",
    "n",
    "s",
    "m",
    "f",
    "d",
    "h",
    "z",
    "y",
    "e",
    "g",
    "i",
    "b",
    "j",
    "NULL",
    "@a",
    "0",
    "-1",
    "65",
    "65536",
    "2147483648",
    "9223372036854775807",
    "-9223372036854775808",
    "18446744073709551615",
    "99999999999999999999999999999999999999999999999999999999999999999",
    "0.00000000000000000000000000000000000001",
    "1.7e308",
    "-1e-320",
    "''",
    "'%_'",
    "x'ff'",
    "'\xf0\x9f\x8d\xae'",
    "'9999-12-31 23:59:59.9999995'",
    "'0000-01-00'",
    "'-838:59:59'",
    "'$.a[last]'",
    "'[[], {}]'",
    "-$",
    "~$",
    "NOT $",
    "($ + $)",
    "($ * $)",
    "($ / m)",
    "($ DIV n)",
    "($ < s)",
    "($, n)",
    "$ IS NULL",
    "$ IN (1, s)",
    "$ LIKE s",
    "BINARY $",
    "MAX($)",
    "SUM($)",
    "MIN($) OVER ()",
    "IF(n, $, d)",
    "COALESCE($, m)",
    "GREATEST($, h)",
    "CONCAT($, s)",
    "CAST($ AS DATE)",
    "CAST($ AS UNSIGNED)",
    "CAST($ AS DECIMAL(65,38))",
    "CAST($ AS CHAR(1))",
    "CONVERT($ USING latin1)",
    "(d + INTERVAL $ MONTH)",
    "(h - INTERVAL $ DAY_MICROSECOND)",
    "r($)",
    "x($)",
    "(SELECT $)",
    "(SELECT $ FROM u LIMIT 1)",
    "n IN (SELECT $ FROM u)",
    "(@a := $)"};

std::vector<std::string_view> find_operands(std::string_view text) {
  std::vector<std::string_view> operands;
  Lexer lexer(text, {});
  for (Token token = lexer.read_token(); token.type > TokenType::kInvalid;
       token = lexer.read_token()) {
    const bool is_column = token.type == TokenType::kWord && token.text.size() == 1 &&
                           token.text != "t" && token.text != "u";
    if (is_column || token.type >= TokenType::kInteger) {
      operands.push_back(token.text);
    }
  }
  return operands;
}

// Returns an empty string if `text` has no operand.
std::string replace_operand(std::string_view text, std::minstd_rand& random) {
  const std::vector<std::string_view> operands = find_operands(text);
  if (operands.empty()) {
    return {};
  }
  const std::string_view operand = operands[random() % operands.size()];
  const std::string_view pattern = kOperands[random() % std::size(kOperands)];
  std::string mutated(text.data(), operand.data());
  for (const char& character : pattern) {
    const bool is_marker = character == '$' && !pattern.starts_with('\'');
    mutated.append(is_marker ? operand : std::string_view(&character, 1));
  }
  return mutated.append(operand.data() + operand.size(), text.data() + text.size());
}

}  // namespace
}  // namespace tenantdb::sql

extern "C" std::size_t LLVMFuzzerCustomMutator(std::uint8_t* data, std::size_t size,
                                               std::size_t max_size, unsigned seed) {
  std::minstd_rand random(seed);
  const std::string mutated =
      tenantdb::sql::replace_operand({reinterpret_cast<const char*>(data), size}, random);
  if (mutated.empty() || mutated.size() > max_size || random() % 8 == 0) {
    return LLVMFuzzerMutate(data, size, max_size);
  }
  std::ranges::copy(mutated, data);
  return mutated.size();
}
