// ANALYZE, CHECK, CHECKSUM, OPTIMIZE and REPAIR TABLE. Statistics are always current and compaction
// is continuous, so only CHECK, CHECKSUM and REPAIR read the rows, and OPTIMIZE after DROP COLUMN.

#include <array>

#include <algorithm>
#include "sql/catalog/catalog_store.h"
#include "sql/ddl/index_write_order.h"
#include "sql/ddl/row_check.h"
#include "sql/ddl/statements.h"
#include "sql/executor/open_tables.h"
#include "sql/executor/read_locks.h"
#include "sql/inspect/table_check.h"
#include "sql/session/session_context.h"
#include "sql/show/result_table.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

using Operation = ast::MaintainTable::Operation;

constexpr std::array<std::string_view, 5> kOperationNames{"analyze", "check", "checksum",
                                                          "optimize", "repair"};

ResultTable make_empty_result(Operation operation) {
  return ResultTable(parse_columns(
      operation == Operation::kChecksum ? "Table,Checksum#" : "Table,Op,Msg_type,Msg_text*"));
}

class Maintenance {
 public:
  Maintenance(SessionContext& context, const ast::MaintainTable& statement)
      : context_(context),
        statement_(statement),
        operation_(statement.operation),
        result_(make_empty_result(operation_)) {}

  ResultTable& get_result() { return result_; }

  void process_table(const QualifiedName& name) {
    const std::string label = name.database + '.' + name.name;
    if (operation_ == Operation::kChecksum) {
      result_.add_row({label, compute_checksum(name)});
      return;
    }
    const TablePtr table = find_table(name);
    const bool is_base_table = table != nullptr && table->definition->kind == TableKind::kBase;
    // Reads the snapshot from which the table's definition came.
    const auto scan = [this, &table](txn::Space space, EntryVisitor visit) {
      scan_space(table->is_temporary() ? context_.get_transactions().get_temporary_transaction()
                                       : context_.get_catalog_transaction(),
                 space, visit);
    };
    const auto add_message = [&](std::string_view type, std::string_view text) {
      result_.add_row({label, kOperationNames[static_cast<std::size_t>(operation_)], type, text});
    };
    if (table == nullptr) {
      add_message("Error", fmt::format("Table '{}' doesn't exist", label));
      return add_message("status", "Operation failed");
    }
    const bool checks =
        is_base_table && (operation_ == Operation::kCheck || operation_ == Operation::kRepair);
    std::vector<TableDefect> defects;
    if (checks) {
      defects = find_row_defects(*table, scan, context_.make_statement_context());
      if (const auto index = find_inconsistent_index(*table, scan)) {
        defects.push_back({fmt::format("Index '{}' does not match the rows", *index), true});
      }
    }
    const bool repairs = operation_ == Operation::kRepair;
    // The order of a table's indexes decides whether a row can reference itself.
    const bool optimizes = is_base_table && operation_ == Operation::kOptimize &&
                           (table->definition->has_dropped_fields() ||
                            (std::ranges::count(table->child_tables, name) != 0 &&
                             !has_initial_write_positions(*table->definition)));
    if (optimizes || (repairs && std::ranges::any_of(defects, &TableDefect::is_repairable))) {
      rebuild_table(context_, statement_, name);
    }
    bool is_corrupt = false;
    for (const TableDefect& defect : defects) {
      if (repairs && defect.is_repairable) {
        add_message("Info", "Repaired: " + defect.message);
      } else {
        add_message("Warning", defect.message + (defect.is_repairable ? "; run REPAIR TABLE" : ""));
        is_corrupt = true;
      }
    }
    add_message(is_corrupt ? "error" : "status", is_corrupt ? "Corrupt" : "OK");
  }

 private:
  TablePtr find_table(const QualifiedName& name) {
    if (TablePtr table = context_.find_temporary_table(name.database, name.name)) {
      return table;
    }
    context_.get_session_login().require_table_privileges(name.database, name.name,
                                                          kSelectPrivilege);
    if (operation_ != Operation::kCheck) {
      context_.get_session_login().require_table_privileges(name.database, name.name,
                                                            kInsertPrivilege);
    }
    CatalogStore store(context_.get_catalog_transaction(), txn::LockMode::kNone);
    const std::optional<Database> database = store.find_database(name.database);
    return database ? store.find_table(*database, name.name) : nullptr;
  }

  // Reads the table as a SELECT does.
  Cell compute_checksum(const QualifiedName& name) {
    const Table* table = context_.find_temporary_table(name.database, name.name).get();
    txn::Transaction& transaction = table != nullptr
                                        ? context_.get_transactions().get_temporary_transaction()
                                        : context_.get_transactions().get_main_transaction();
    const StatementContext statement_context = context_.make_statement_context();
    TableResolver resolver(statement_context, {});
    if (table == nullptr) {
      context_.get_session_login().require_table_privileges(name.database, name.name,
                                                            kSelectPrivilege);
      table = lock_base_table(name.database, name.name, txn::SpaceLockMode::kMetadata, transaction,
                              resolver);
    }
    if (table == nullptr) {
      return {};
    }
    const txn::ReadOptions options{.uses_statement_snapshot =
                                       uses_statement_snapshot(*table, statement_context)};
    open_snapshot(*table, table->get_row_space(), transaction, resolver, options);
    return compute_table_checksum(*table, [&](txn::Space space, EntryVisitor visit) {
      scan_space(transaction, space, visit, options);
    });
  }

  void scan_space(txn::Transaction& transaction, txn::Space space, EntryVisitor visit,
                  txn::ReadOptions options = {}) {
    const std::unique_ptr<txn::Cursor> cursor =
        transaction.open_cursor(space, {}, txn::Direction::kForward, options);
    for (std::uint64_t count = 0; get_or_throw(cursor->next()); ++count) {
      visit(cursor->key(), cursor->value());
      if (count % 256 == 0) {
        context_.get_timer().check_interrupt();
      }
    }
  }

  SessionContext& context_;
  const ast::MaintainTable& statement_;
  Operation operation_;
  ResultTable result_;
};

}  // namespace

void describe_maintenance(SessionContext& context, const ast::MaintainTable& statement,
                          ResultSink& sink) {
  make_empty_result(statement.operation).send_columns(context, sink);
}

ExecutionResult maintain_tables(SessionContext& context, const ast::MaintainTable& statement,
                                ResultSink& sink) {
  if (statement.operation != Operation::kChecksum) {
    context.get_transactions().isolate_statement();
  }
  Maintenance maintenance(context, statement);
  for (const ast::TableName& name : statement.names) {
    maintenance.process_table(context.resolve_table(name));
  }
  return maintenance.get_result().send(context, sink);
}

}  // namespace tenantdb::sql
