#pragma once

// The syntax tree of one statement. Nodes are trivially destructible and live in the parser's
// arena. Their views point into the arena or into the statement text, so both must outlive them.
// Identifiers are unquoted UTF-8 and keep their letter case; an absent identifier is empty.

#include "sql/parser/ast_command.h"
#include "sql/parser/ast_ddl.h"
#include "sql/parser/ast_expression.h"
#include "sql/parser/ast_program.h"
#include "sql/parser/ast_query.h"
#include "sql/parser/ast_statement.h"
