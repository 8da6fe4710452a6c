#pragma once

#include <absl/functional/function_ref.h>

#include <deque>
#include <map>
#include <string>
#include <utility>

#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/planner/nodes.h"
#include "sql/preemption.h"
#include "sql/scoped_value.h"

namespace tenantdb::sql {

// The state of a recursive common table expression while its definition is bound.
struct Recursion {
  StateId working_table = 0;
  const std::vector<ResultColumn>* columns = nullptr;  // Null until the anchor is bound.
  Slot iteration_slot = 0;
};

inline Type make_boolean_type(bool is_nullable) {
  Type type = make_integer_type(TypeId::kInt, false, 1).with_nullable(is_nullable);
  type.traits.is_boolean = true;
  return type;
}

// Binds one statement. Its methods are defined by clause, in the files named below.
class StatementBinder {
 public:
  // statement_binder.cpp
  StatementBinder(const BindInput& input, Plan& plan);
  void bind_statement(const ast::Statement& statement);
  SelectPlan bind_select_statement(const ast::Query& query);
  ExpressionPtr bind_standalone_expression(const ast::Expression& expression);
  WriteTarget bind_standalone_target(const TableDefinitionPtr& definition);
  // Reduces the parameter rules to what a cache lookup needs.
  void finish();

 private:
  // The common table expressions of one WITH clause that are visible.
  struct CommonTables {
    const CommonTables* parent = nullptr;
    const ast::Query* owner = nullptr;
    std::size_t visible_count = 0;
    Scope* outer_scope = nullptr;
    // Set within the definition of the last visible one, which is then a recursive reference.
    Recursion* recursion = nullptr;
  };

  // What depends on the text being bound: the statement's own, or a view's.
  struct TextContext {
    bool is_stored = false;
    std::string database;  // Of unqualified names; empty for the session's.
    ViewScope view_scope;
    const Collation* literal_collation = &get_default_collation(Charset::kUtf8mb4);  // If stored.
    // Set for a table's expression: that of a cast to CHAR without a character set.
    const Collation* cast_collation = nullptr;
    const CommonTables* common_tables = nullptr;
    bool has_qualified_columns = false;  // As in ViewDefinition.
  };

  // Where the tables of a FROM clause go.
  struct JoinContext {
    Scope& scope;
    JoinNest& nest;
    bool is_nullable = false;  // On the inner side of an outer join.
    ReadLock lock = ReadLock::kNone;
    txn::LockWait wait = txn::LockWait::kWait;
    std::uint8_t access = kAccessSelect;
    bool may_be_target = false;  // Listed by INSERT, UPDATE or DELETE itself, or by such a view.
    bool is_whole_inner_side = false;  // Of an outer join.
  };

  // What a column name means in one scope. At most one member is set.
  struct NameTarget {
    const NamedColumn* column = nullptr;
    SelectItem* item = nullptr;
  };

  // A query takes as much stack as this many levels of an expression.
  static constexpr std::size_t kQueryDepthWeight = 6;

  using BlockHook = absl::FunctionRef<void(Scope&)>;

  // statement_binder.cpp
  Slot allocate_slots(std::size_t count, const QueryBlock* owner);
  StateId allocate_state() { return plan_.state_count++; }
  ExpressionPtr compute_into_slot(ExpressionPtr expression, std::vector<ComputedSlot>& list,
                                  const QueryBlock* owner);
  void count_nodes(std::size_t count);
  [[nodiscard]] ScopedValue<std::size_t> descend(std::size_t weight);
  // Null unless the caller has asked for the resolution of the text being bound.
  ResolvedNames* get_resolved_names() const {
    return text_.is_stored ? nullptr : input_.resolved_names;
  }

  // expressions.cpp
  ExpressionPtr bind(const ast::Expression& expression, Scope& scope);
  // For where NULL has the effect of FALSE.
  ExpressionPtr bind_condition(const ast::Expression& expression, Scope& scope);
  ExpressionPtr bind_clause(const ast::Expression& expression, Scope& scope, Clause clause);
  ExpressionList bind_list(ast::ExpressionList expressions, Scope& scope);
  // The elements of a row, which may be nested; otherwise the one expression.
  ExpressionList bind_row(const ast::Expression& expression, Scope& scope);
  ExpressionPtr bind_call(const ast::Call& call, Scope& scope);
  void use_indexed_expression(const ast::Expression& syntax, ExpressionPtr& bound, Scope& scope);
  bool needs_decimal_negation(const ast::Expression& syntax, const ExpressionPtr& operand);
  ExpressionPtr bind_special_call(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_case(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_null_test(const ast::Expression& operand, Scope& scope, bool is_negated);
  ExpressionPtr bind_row_comparison(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_match(const ast::Match& match, Scope& scope);

  // constants.cpp
  ExpressionPtr bind_literal(const ast::Literal& literal);
  ExpressionPtr bind_string_literal(const ast::Literal& literal);
  ExpressionPtr bind_parameter(std::size_t index);
  Type get_parameter_type(Value value, bool is_marker = false) const;
  // A type that fits every value of the same kind and scale.
  Type make_general_type(Value value, bool is_marker = false) const;
  ExpressionPtr bind_user_variable(const ast::UserVariable& variable, Scope& scope);
  ExpressionPtr bind_system_variable(const ast::SystemVariable& variable);
  Type make_cast_type(const ast::DataType& type) const;
  std::string convert_to_utf8(std::string_view client_text);

  // names.cpp
  const NamedColumn* find_column(const ast::Column& column, const Relation& relation,
                                 Clause clause);
  const NamedColumn& get_column(const ast::Column& column, const Relation& relation, Clause clause);
  bool is_table_named(const NamedTable& table, const ast::TableName& name);
  SelectItem* find_item(const ast::Column& column, Scope& scope);
  ExpressionPtr bind_column(const ast::Column& column, Scope& scope);
  NameTarget resolve_in_scope(const ast::Column& column, Scope& scope);
  NameTarget resolve_in_having(const ast::Column& column, Scope& scope);
  bool names_one_column(const ast::Column& name, const Scope& scope);
  bool is_column_named(const NamedColumn& column, const ast::Column& name, const Scope& scope);
  // `column` belongs to `relation`, which is that of `scope` or of an enclosing one if that is set.
  // Requires: get_resolved_names().
  ResolvedNames::Column qualify_column(const NamedColumn& column, const Relation& relation,
                                       const Scope* scope = nullptr);
  void record_column(const ast::Column& name, const NamedColumn& column, const Relation& relation,
                     const Scope* scope = nullptr);
  // Counts a further use of a bound expression against the limits of size and depth.
  void count_reuse(const Expression& expression);
  ExpressionPtr use_column(const NamedColumn& column, Scope& scope);
  ExpressionPtr use_item(SelectItem& item, Scope& scope);
  void compute_item_early(SelectItem& item, Scope& scope);

  // aggregates.cpp
  AggregateCall bind_aggregate_call(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_aggregate(const ast::Call& call, Scope& scope);
  ExpressionPtr bind_window_call(const ast::Call& call, Scope& scope);
  void bind_window(const ast::Window& window, Scope& scope, WindowFunction& function);
  ExpressionPtr bind_window_key(const ast::Expression& key, Scope& scope);
  Type bind_window_arguments(const ast::Call& call, Scope& scope, WindowFunction& function);

  // subqueries.cpp
  ExpressionPtr bind_subquery(const ast::Subquery& syntax, Scope& scope, bool is_null_false);
  ExpressionPtr bind_subquery_comparison(Subquery::Kind kind, std::string_view comparison,
                                         const ast::Expression& operand, const ast::Query& query,
                                         Scope& scope, bool is_null_false);
  QueryPtr bind_nested_query(const ast::Query& syntax, Scope& scope);
  ExpressionPtr decorrelate_exists(const QueryPtr& query);
  ExpressionPtr make_subquery_comparison(Subquery subquery, std::string_view comparison,
                                         const ExpressionList& operands);
  void add_probe_join(Subquery& subquery, const ExpressionList& operands);
  ExpressionPtr make_subquery_node(Subquery subquery, Type type, const ExpressionList& operands);

  // from_clause.cpp
  Relation bind_from(const ast::TableReference& reference, const JoinContext& join);
  Relation bind_join(const ast::Join& syntax, const JoinContext& join);
  Relation bind_using(const ast::Join& syntax, const Relation& outer, const Relation& inner,
                      JoinNest& nest);
  void check_unique_aliases(const Relation& left, const Relation& right);
  NamedTable& bind_named_table(const ast::NamedTable& syntax, const JoinContext& join);
  std::string get_plan_database(std::string_view written_name);
  std::uint32_t add_table_reference(const ast::TableName& name, std::string_view alias,
                                    std::uint8_t access);
  NamedTable& bind_base_table(std::uint32_t reference, ast::List<ast::IndexHint> hints,
                              const JoinContext& join);
  NamedTable& name_table_columns(std::uint32_t reference, Slot first_slot, bool is_nullable);
  Source& add_source(Source source, const JoinContext& join);

  // virtual_columns.cpp
  // Binds a check, a default or a generated column alike for every session.
  ExpressionPtr bind_table_expression(const std::string& text, const TableDefinition& definition,
                                      const Relation& relation, bool is_index_expression = false);
  // Makes the VIRTUAL columns of `table` that depend on the session read their expressions.
  void recompute_virtual_columns(NamedTable& table, const Source& source, bool is_nullable);

  // derived_tables.cpp
  // Renames the columns unless `names` is empty, and checks that their names differ.
  static void name_derived_columns(NamedTable& table, ast::List<std::string_view> names);
  NamedTable& bind_view(std::uint32_t reference, const JoinContext& join);
  NamedTable* bind_common_table(const ast::NamedTable& syntax, const JoinContext& join);
  NamedTable& bind_recursive_reference(Recursion& recursion, std::string_view alias,
                                       const JoinContext& join);
  NamedTable& bind_common_table_query(const CommonTables& clause, std::size_t index,
                                      std::string_view alias, const JoinContext& join);
  // Returns null unless `table` is a UNION of which an operand refers to `table`.
  QueryPtr bind_recursive_query(const ast::CommonTable& table, Recursion& recursion, Scope* outer);
  // Leaves the operands' types to be unified by the caller.
  QueryPtr bind_union_all(std::span<const ast::Query* const> operands, Scope* outer,
                          std::string_view role);
  NamedTable& bind_derived_table(const ast::Query& query, std::string_view alias, Scope* outer,
                                 JoinContext join, const ViewDefinition* view = nullptr);
  NamedTable& merge_derived_table(const ast::Select& select, std::string_view alias, Scope* outer,
                                  const JoinContext& join);
  NamedTable& add_derived_source(const QueryPtr& query, std::string_view alias,
                                 const JoinContext& join);
  NamedTable& add_materialized_table(Source source, const std::vector<ResultColumn>& columns,
                                     const JoinContext& join);

  // queries.cpp
  QueryPtr bind_query(
      const ast::Query& query, Scope* outer, std::string_view role,
      BlockHook before_analysis = [](Scope&) {});
  QueryPtr bind_set_operand(const ast::Query& query, Scope* outer, std::string_view role);
  QueryPtr make_set_operation(ast::SetOperation::Type type, bool is_distinct, QueryPtr left,
                              QueryPtr right);
  void unify_set_operation(Query& root);
  void convert_columns(Query& query, const std::vector<ResultColumn>& columns);
  QueryPtr bind_values(const ast::Values& syntax, Scope* outer);
  // SELECT * FROM `query`, with the ORDER BY and LIMIT of `clauses`.
  std::shared_ptr<QueryBlock> wrap_query(QueryPtr query, const ast::Query* clauses, Scope* outer);

  // select.cpp
  std::shared_ptr<QueryBlock> create_block(std::string_view role);
  std::shared_ptr<QueryBlock> bind_select(const ast::Select& select, Scope* outer,
                                          std::string_view role, BlockHook before_analysis);
  JoinContext make_join_context(const ast::Select& select, Scope& scope) const;
  void list_items(ast::List<ast::SelectItem> items, Scope& scope);
  void expand_star(const ast::Star& star, Scope& scope);
  std::string make_item_name(const ast::Expression& expression);
  void bind_items(Scope& scope);
  void bind_item(SelectItem& item, Scope& scope);
  // The index that a key of ORDER BY or GROUP BY stands for, if the key is an ordinal.
  std::optional<std::size_t> find_position(const ast::Expression& key, std::size_t count,
                                           Clause clause);
  SelectItem* find_key_item(const ast::Expression& key, Scope& scope);
  void bind_group_by(const ast::Select& select, Scope& scope);
  void check_full_grouping(const Scope& scope) const;
  void bind_where(const ast::Expression* condition, Scope& scope, JoinNest& nest);
  void bind_order_by(ast::List<ast::OrderItem> order_by, Scope& scope);
  void bind_limit(const ast::Limit& limit, QueryBlock& block);
  void set_outputs(Scope& scope);
  // For a query whose values are stored or computed with: its decimals keep all of their digits.
  static void use_exact_outputs(Query& query);

  // writes.cpp
  WriteTarget bind_write_target(std::uint32_t reference, Slot first_slot);
  ExpressionPtr bind_default(const ast::Default& syntax, Scope& scope);
  ExpressionPtr bind_assigned_value(const ast::Expression& value, Scope& scope);
  Returning bind_returning(ast::List<ast::SelectItem> items, const Relation& relation);
  void bind_modify_where(const ast::Expression* condition, Scope& scope);
  ModifyPlan bind_update(const ast::UpdateStatement& statement);
  ModifyPlan bind_delete(const ast::DeleteStatement& statement);
  void claim_target(const NamedTable& table, std::uint32_t reference, std::uint8_t access);
  // The plan's other references to the same table.
  std::vector<const TableReference*> list_other_uses(std::uint32_t reference);
  const NamedTable& get_delete_target(const ast::TableName& name, const Relation& relation);
  void check_primary_key_assignments(const ModifyPlan& modify);
  void finish_modify(ModifyPlan& modify, Scope& scope);

  // temporal_keys.cpp
  void exclude_invalid_temporal_keys(const ast::Expression& condition, Scope& scope);

  // insert.cpp
  InsertPlan bind_insert(const ast::InsertStatement& statement);
  const NamedTable& bind_insert_table(const ast::InsertStatement& statement, InsertPlan& insert);
  void bind_insert_columns(const ast::InsertStatement& statement, const Relation& relation,
                           InsertPlan& insert);
  void bind_local_file(const ast::LocalFile& syntax, const Relation& relation, InsertPlan& insert);
  void bind_insert_rows(const ast::InsertStatement& statement, const Relation& relation,
                        InsertPlan& insert);
  InsertPlan::Cell bind_insert_cell(const ast::Expression& value, Scope& scope);
  void bind_insert_query(const ast::InsertStatement& statement, const Relation& relation,
                         InsertPlan& insert);
  void bind_on_duplicate_key(const ast::InsertStatement& statement, const Relation& target,
                             const Relation& visible, InsertPlan& insert);
  ExpressionPtr bind_inserted_value(const ast::Expression& argument);

  const BindInput& input_;
  const StatementContext& context_;
  Plan& plan_;
  ExpressionFactory factory_;
  Arena arena_;  // For the syntax trees of stored text.

  TextContext text_;
  InterruptPoller poller_;
  std::size_t depth_ = 0;
  std::size_t max_depth_ = 0;  // Within the innermost subquery.
  bool is_in_materialized_table_ = false;
  ReadLock default_lock_ = ReadLock::kNone;
  // Set where the value of a literal can show in a result's names or types.
  bool pins_literals_ = false;
  // User variables are bound as their values, and subqueries without tables as their select items.
  bool inlines_constants_ = false;
  std::deque<NamedTable> named_tables_;
  // The collation of the latest bound assignment to each user variable, by lower-case name.
  std::map<std::string, const Collation*> assigned_collations_;
  std::vector<const QueryBlock*> slot_owners_;
  std::vector<const Table*> open_views_;
  SlotList iteration_slots_;  // Of the recursive queries.

  // Set within ON DUPLICATE KEY UPDATE.
  const InsertPlan* insert_ = nullptr;
  InsertPlan::File* file_ = nullptr;  // While the SET clause of LOAD DATA is bound.
  const Relation* insert_relation_ = nullptr;
};

}  // namespace tenantdb::sql
