#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "sql/executor/statement_context.h"
#include "sql/parser/ast.h"
#include "sql/parser/normalizer.h"
#include "sql/parser/resolved_names.h"
#include "sql/result_sink.h"

namespace tenantdb::sql {

struct Plan;

struct ExecutionResult {
  bool has_result_set = false;
  bool has_deferred_rows = false;  // See Executor::send_deferred_rows.
  std::uint64_t affected_rows = 0;
  std::uint64_t insert_id = 0;                // For the OK packet.
  std::uint64_t generated_id = 0;             // Unless 0, the new value of LAST_INSERT_ID().
  std::optional<std::uint64_t> found_rows;    // The new value of FOUND_ROWS().
  std::optional<std::string> requested_file;  // LOAD DATA cannot run without it.
  std::string info;                           // "Rows matched: 1  Changed: 1  Warnings: 0"
  // A SET whose reply and effect depend only on its text and on the session's exported state.
  bool is_constant_set = false;
};

// The progress of a scan of a whole table that may take several calls.
struct TableScan {
  // A call returns after the row that takes it past this many bytes.
  std::uint64_t max_bytes = std::numeric_limits<std::uint64_t>::max();
  bool reads_snapshot = false;  // Otherwise the table must be locked against writers.
  std::string next_key;
  std::uint64_t row_count = 0;
  bool is_complete = false;
  bool keeps_unfit_generated_values = false;  // See RowEditor::recompute_generated_columns().
  bool has_changed_generated_value = false;   // Set by a copy.
};

// Runs one session's queries and data changes. It locks the tables that a statement uses, and
// leaves ending, committing or rolling back the statement to the caller. Every method throws
// SqlError, and StorageError (sql/storage_error.h) for errors of the transaction.
// Cheap to construct. Calls must not nest: each StatementFrame has an executor of its own.
class Executor {
 public:
  Executor();
  ~Executor();

  // Runs a statement that normalize_statement() has accepted, through the plan cache; parses it on
  // a miss. `parameters` are the values of the `?` markers, with text in the client's character
  // set. SELECT ... INTO assigns its variables here. The result is valid until the next call.
  const ExecutionResult& execute(const NormalizedStatement& statement,
                                 std::span<const Value> parameters, const StatementContext& context,
                                 ResultSink& sink);
  // Runs SELECT, INSERT, UPDATE, DELETE or EXPLAIN without the cache.
  const ExecutionResult& execute(const ast::Statement& statement, std::span<const Value> parameters,
                                 const StatementContext& context, ResultSink& sink);

  // Runs a statement of a stored program. The plan cache has it under `key`, which has no literals.
  const ExecutionResult& execute(const ast::Statement& statement, const NormalizedStatement& key,
                                 const StatementContext& context, ResultSink& sink);

  // Sends the result set of a locking read or of RETURNING. Call it once the statement has ended
  // or committed, since until then the rows may rest on commits that are not durable.
  void send_deferred_rows(ResultSink& sink);
  // As send_deferred_rows(), but keeps the rows.
  void copy_deferred_rows(ResultSink& sink) const;

  // Both bind without running, taking each `?` without a value as NULL. The list is empty if there
  // is no result set.
  std::vector<ResultColumn> describe(const ast::Statement& statement,
                                     const StatementContext& context);
  std::vector<ResultColumn> describe(const ast::Query& query, const StatementContext& context,
                                     std::span<const Value> parameters = {},
                                     std::string_view statement_text = {},
                                     ResolvedNames* resolved_names = nullptr);
  // Throws the errors that evaluate() would find before it reads a row.
  void resolve_expression(const ast::Expression& expression, const StatementContext& context);
  // Describes the query of an INSERT, and locks its tables so that the description stays true.
  std::vector<ResultColumn> open_insert_source(const ast::Query& query,
                                               const StatementContext& context,
                                               std::span<const Value> parameters,
                                               std::string_view statement_text);

  // For SET, DO and DEFAULT; may contain subqueries. The value is valid until the next call.
  TypedValue evaluate(const ast::Expression& expression, std::span<const Value> parameters,
                      const StatementContext& context);

  // The rest serves DDL, whose caller has locked the tables. They need not be in the catalog.

  // Checks the default, generated and check expressions.
  // Returns the type of each column's expression, if it has one.
  std::vector<ExpressionType> validate_expressions(const TableDefinition& definition,
                                                   const StatementContext& context);
  // Inserts the next rows of `source` into `target` in bounded memory, with the conversions
  // and checks of INSERT except foreign keys, and returns their number. Column i of `target` takes
  // column source_columns[i] of `source`, or else its default or implicit default. If it is NOT
  // NULL, it takes null_replacements[i] for a NULL, or its implicit default if that is NULL too.
  // Only an AUTO_INCREMENT column takes its replacement without a warning.
  std::uint64_t copy_rows(const Table& source, const Table& target,
                          std::span<const std::optional<std::uint32_t>> source_columns,
                          std::span<const OwnedValue> null_replacements, bool ignores_duplicates,
                          TableScan& scan, const StatementContext& context);
  // Adds the table's next rows to the new space of a secondary index.
  void build_index(const Table& table, std::uint32_t index, TableScan& scan,
                   const StatementContext& context);
  // Throws error 1452 unless every row of `child` satisfies `foreign_key`.
  void validate_foreign_key(const Table& child, const ForeignKeyDefinition& foreign_key,
                            const Table& parent, const StatementContext& context);

 private:
  struct DeferredRows;
  struct Preparation;

  const ExecutionResult& run_plan(const std::shared_ptr<const Plan>& plan, Preparation& preparation,
                                  ResultSink& sink);

  ExecutionResult result_;
  std::unique_ptr<DeferredRows> deferred_rows_;
  OwnedValue value_;
};

}  // namespace tenantdb::sql
