#include "sql/show/show.h"

#include "sql/show/information_schema.h"

namespace tenantdb::sql {

ExecutionResult run_show(SessionContext&, const ast::Show&, std::span<const Value>, ResultSink&) {
  throw_not_supported("SHOW");
}

Table make_virtual_table(std::string_view, std::vector<ColumnDefinition>) {
  throw_not_supported("information_schema");
}

const Table& get_information_table(std::string_view) {
  throw_not_supported("information_schema");
}

void scan_information_table(SessionContext&, const Table&, std::span<const VirtualTableFilter>,
                            RowConsumer) {
  throw_not_supported("information_schema");
}

}  // namespace tenantdb::sql
