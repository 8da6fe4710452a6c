// Lexes and parses the input in two dialects. The normalizer must end a statement where the parser
// does, and a printed query, which is what a view stores, must parse.

#include <string>

#include "base/check.h"
#include "fuzz/fuzz_target.h"
#include "mysql/owner/slow_query.h"
#include "sql/error.h"
#include "sql/parser/normalizer.h"
#include "sql/parser/parser.h"
#include "sql/parser/printer.h"

namespace tenantdb::sql {
namespace {

void check_printed_query(const ast::Query& query, Arena& arena) {
  const std::string printed = print_query(query, {});
  try {
    parse_query(printed, arena);
  } catch (const SqlError& error) {
    TDB_CHECK(error.number() == ErrorNumber::kNestingTooDeep, "printed={} error={}", printed,
              error.message());
  }
}

void parse_in_dialect(std::string_view text, Dialect dialect) {
  Arena arena;
  try {
    NormalizedStatement normalized;
    const bool is_normalized = normalize_statement(text, dialect, arena, normalized);
    std::string_view remaining_text;
    const ast::Statement& statement = parse_statement(text, dialect, arena, &remaining_text);
    TDB_CHECK(remaining_text.empty() || remaining_text.size() < text.size(), "no progress");
    TDB_CHECK(!is_normalized || normalized.remaining_text == remaining_text,
              "normalizer_remainder={} parser_remainder={}", normalized.remaining_text,
              remaining_text);
    if (const auto* select = statement.try_as<ast::SelectStatement>()) {
      check_printed_query(*select->query, arena);
    }
  } catch (const SqlError&) {
  }
}

}  // namespace
}  // namespace tenantdb::sql

int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  tenantdb::sql::parse_in_dialect(text, {});
  tenantdb::sql::parse_in_dialect(text, {true, true, true, true, true});
  tenantdb::mysql::redact_statement(text, {});
  return 0;
}
