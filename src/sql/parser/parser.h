#pragma once

#include <cstddef>
#include <string_view>

#include "sql/parser/ast.h"
#include "sql/parser/dialect.h"
#include "sql/types/arena.h"

// Every function throws SqlError: 1064 for a syntax error, 1235 for an unsupported feature, and
// 1436 past kMaxNestingDepth. Nodes are allocated from `arena` and never deallocated.
namespace tenantdb::sql {

// Bounds the height of a syntax tree, and so the recursion of everything that walks one.
inline constexpr std::size_t kMaxNestingDepth = 400;

// Parses the first statement of `text`. Unless `remaining_text` is null, it receives what follows
// the semicolon, or an empty view if that is blank; otherwise a second statement is an error.
const ast::Statement& parse_statement(std::string_view text, Dialect dialect, Arena& arena,
                                      std::string_view* remaining_text = nullptr);

// For text stored in the catalog: views, defaults, checks and generated columns. That text is
// always written in the default dialect.
const ast::Query& parse_query(std::string_view text, Arena& arena);
const ast::Expression& parse_expression(std::string_view text, Arena& arena);

struct ProgramText {
  ProgramKind kind;
  std::string_view parameters;
  std::string_view body;
  std::size_t marker_count = 0;  // Only an anonymous program can have `?` markers.
};

const ast::Program& parse_program(const ProgramText& text, Dialect dialect, Arena& arena);

}  // namespace tenantdb::sql
