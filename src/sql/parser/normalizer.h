#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "sql/parser/ast_expression.h"
#include "sql/parser/dialect.h"
#include "sql/types/arena.h"

namespace tenantdb::sql {

struct LiteralToken {
  ast::LiteralType type;   // kInteger, kDecimal, kFloat or kString.
  std::string_view value;  // As in ast::Literal.
  std::string_view text;   // As written.
};

// A statement with its number and string tokens taken out. Statements with equal keys, parsed in
// the same dialect, have syntax trees that differ only in what derives from those tokens. Some
// tokens never become an indexed ast::Literal (a type's length, an alias, a separator), so a
// cached plan is valid only if every token that it did not bind as a parameter is equal too.
struct NormalizedStatement {
  // The text, with each token replaced by a marker of its type.
  std::string key;
  std::vector<LiteralToken> literals;
  std::size_t parameter_count = 0;
  // The name in `FROM name.table` and the like, if the key has a marker for each of its
  // occurrences. Statements that differ only in it share a plan.
  std::string_view database;
  // As in ast::Statement and parse_statement().
  std::string_view text;
  std::string_view remaining_text;
};

// Scans the first statement of `text` without parsing it, reusing the buffers of `output`. Returns
// false if the statement is not worth a cache lookup: it is too long, is malformed, or is not a
// SELECT, INSERT, REPLACE, UPDATE or DELETE. Unescaped strings are allocated from `arena`.
bool normalize_statement(std::string_view text, Dialect dialect, Arena& arena,
                         NormalizedStatement& output);

}  // namespace tenantdb::sql
