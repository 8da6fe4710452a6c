#include "sql/session/binlog_status.h"

#include "sql/session/session_context.h"
#include "sql/storage_error.h"
#include "sql/types/format.h"

namespace tenantdb::sql {
namespace {

std::optional<std::string> read_user_variable(SessionContext& context, std::string_view name) {
  const TypedValue variable = context.get_settings_store().get_user_variable(name);
  return variable.value.is_null() ? std::nullopt
                                  : std::optional(format_value(variable.value, variable.type));
}

}  // namespace

BinlogPosition get_binlog_end(SessionContext& context) {
  const Sequence sequence = context.get_transactions().get_manager().get_visible_sequence();
  if (sequence == Sequence{0}) {
    throw_storage_error(Error{ErrorCode::kNotOwner, "the account has moved"});
  }
  return {context.get_host().get_binlog_source(),
          Sequence{context.get_inputs().record_count(to_number(sequence))}};
}

BinlogPosition get_binlog_snapshot_position(SessionContext& context) {
  TransactionControl& transactions = context.get_transactions();
  if (!transactions.is_in_transaction() ||
      !transactions.get_main_transaction().has_lasting_snapshot()) {
    return get_binlog_end(context);
  }
  get_or_throw(transactions.get_main_transaction().acquire_snapshot());
  return {context.get_host().get_binlog_source(),
          context.get_inputs().get_transaction_inputs().snapshot->sequence};
}

BinlogDumpSettings authorize_binlog_dump(SessionContext& context) {
  context.get_session_login().require_account_privilege(kReplicationPrivilege);
  if (context.get_transactions().is_in_transaction()) {
    throw_error(ErrorNumber::kLockOrActiveTransaction,
                "Can't execute the given command because you have an active transaction");
  }
  if (read_user_variable(context, "slave_until_gtid")) {
    throw_not_supported("START SLAVE UNTIL master_gtid_pos");
  }
  return {read_user_variable(context, "slave_connect_state"),
          read_user_variable(context, "master_heartbeat_period").value_or("0") != "0"};
}

}  // namespace tenantdb::sql
