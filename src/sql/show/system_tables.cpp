#include "sql/show/system_tables.h"

#include <absl/strings/str_join.h>

#include <algorithm>

#include "sql/access/access_statements.h"
#include "sql/session/session_context.h"
#include "sql/show/information_rows.h"

namespace tenantdb::sql {
namespace {

// A privilege of 0 is one that no login can have.
struct PrivilegeLabel {
  std::string_view label;
  Privileges privilege = 0;
};

constexpr PrivilegeLabel kUserColumns[] = {{"Select", kSelectPrivilege},
                                           {"Insert", kInsertPrivilege},
                                           {"Update", kUpdatePrivilege},
                                           {"Delete", kDeletePrivilege},
                                           {"Create", kCreatePrivilege},
                                           {"Drop", kDropPrivilege},
                                           {"Reload"},
                                           {"Shutdown"},
                                           {"Process", kProcessPrivilege},
                                           {"File"},
                                           {"Grant", kGrantPrivilege},
                                           {"References", kReferencesPrivilege},
                                           {"Index", kIndexPrivilege},
                                           {"Alter", kAlterPrivilege},
                                           {"Show_db", kShowDatabasesPrivilege},
                                           {"Super"},
                                           {"Create_tmp_table", kTemporaryTablesPrivilege},
                                           {"Lock_tables", kLockTablesPrivilege},
                                           {"Execute", kExecutePrivilege},
                                           {"Repl_slave"},
                                           {"Repl_client"},
                                           {"Create_view", kCreateViewPrivilege},
                                           {"Show_view", kShowViewPrivilege},
                                           {"Create_routine", kCreateRoutinePrivilege},
                                           {"Alter_routine", kAlterRoutinePrivilege},
                                           {"Create_user", kCreateUserPrivilege},
                                           {"Event", kEventPrivilege},
                                           {"Trigger", kTriggerPrivilege},
                                           {"Create_tablespace"},
                                           {"Delete_history"}};

constexpr PrivilegeLabel kDatabaseColumns[] = {{"Select", kSelectPrivilege},
                                               {"Insert", kInsertPrivilege},
                                               {"Update", kUpdatePrivilege},
                                               {"Delete", kDeletePrivilege},
                                               {"Create", kCreatePrivilege},
                                               {"Drop", kDropPrivilege},
                                               {"Grant", kGrantPrivilege},
                                               {"References", kReferencesPrivilege},
                                               {"Index", kIndexPrivilege},
                                               {"Alter", kAlterPrivilege},
                                               {"Create_tmp_table", kTemporaryTablesPrivilege},
                                               {"Lock_tables", kLockTablesPrivilege},
                                               {"Create_view", kCreateViewPrivilege},
                                               {"Show_view", kShowViewPrivilege},
                                               {"Create_routine", kCreateRoutinePrivilege},
                                               {"Alter_routine", kAlterRoutinePrivilege},
                                               {"Execute", kExecutePrivilege},
                                               {"Event", kEventPrivilege},
                                               {"Trigger", kTriggerPrivilege},
                                               {"Delete_history"}};

// The members of the SET columns of tables_priv, columns_priv and procs_priv.
constexpr PrivilegeLabel kSetMembers[] = {{"Select", kSelectPrivilege},
                                          {"Insert", kInsertPrivilege},
                                          {"Update", kUpdatePrivilege},
                                          {"Delete", kDeletePrivilege},
                                          {"Create", kCreatePrivilege},
                                          {"Drop", kDropPrivilege},
                                          {"Execute", kExecutePrivilege},
                                          {"Alter Routine", kAlterRoutinePrivilege},
                                          {"Grant", kGrantPrivilege},
                                          {"References", kReferencesPrivilege},
                                          {"Index", kIndexPrivilege},
                                          {"Alter", kAlterPrivilege},
                                          {"Create View", kCreateViewPrivilege},
                                          {"Show view", kShowViewPrivilege},
                                          {"Trigger", kTriggerPrivilege}};

std::string list_flag_columns(std::span<const PrivilegeLabel> columns) {
  std::string names;
  for (const PrivilegeLabel& column : columns) names += fmt::format(",{}_priv", column.label);
  return names;
}

void append_flags(std::vector<Cell>& row, std::span<const PrivilegeLabel> columns,
                  Privileges privileges) {
  for (const PrivilegeLabel& column : columns)
    row.emplace_back((privileges & column.privilege) != 0 ? "Y" : "N");
}

std::string format_privilege_set(Privileges privileges) {
  std::vector<std::string> labels;
  for (const PrivilegeLabel& member : kSetMembers) {
    if ((privileges & member.privilege) != 0) labels.emplace_back(member.label);
  }
  return absl::StrJoin(labels, ",");
}

Cell make_zero_time_cell() {
  return Cell(Value::from_datetime(0));
}

void add_user_row(const RowOutput& output, const Login& login) {
  const Credentials& credentials = login.credentials;
  const std::string hash = format_password_hash(credentials.password_hash);
  std::vector<Cell> row{login.host, login.name, hash};
  append_flags(row, kUserColumns, login.account_privileges);
  row.insert(row.end(),
             {credentials.requires_tls ? "ANY" : "", "", "", "", 0, 0, 0, login.max_connections,
              "mysql_native_password", hash, credentials.is_password_expired ? "Y" : "N", "N", "",
              make_seconds_cell(login.max_statement_time)});
  output.consume(row);
}

void add_database_grant_rows(const RowOutput& output, const Login& login) {
  for (const auto& [pattern, privileges] : login.database_privileges) {
    std::vector<Cell> row{login.host, pattern, login.name};
    append_flags(row, kDatabaseColumns, privileges);
    output.consume(row);
  }
}

void add_table_grant_rows(const RowOutput& output, const Login& login) {
  for (const ObjectGrant& grant : login.object_grants) {
    if (grant.kind != ObjectGrant::Kind::kTable) continue;
    output.add_row({login.host, grant.database, login.name, grant.name, "", make_zero_time_cell(),
                    format_privilege_set(grant.privileges),
                    format_privilege_set(grant.get_column_privileges())});
  }
}

void add_column_grant_rows(const RowOutput& output, const Login& login) {
  for (const ObjectGrant& grant : login.object_grants) {
    for (const ObjectGrant::Column& column : grant.columns) {
      output.add_row({login.host, grant.database, login.name, grant.name, column.name,
                      make_zero_time_cell(), format_privilege_set(column.privileges)});
    }
  }
}

void add_routine_grant_rows(const RowOutput& output, const Login& login) {
  for (const ObjectGrant& grant : login.object_grants) {
    if (grant.kind == ObjectGrant::Kind::kTable) continue;
    output.add_row({login.host, grant.database, login.name, grant.name,
                    grant.kind == ObjectGrant::Kind::kFunction ? "FUNCTION" : "PROCEDURE", "",
                    format_privilege_set(grant.privileges), make_zero_time_cell()});
  }
}

void add_zone_name_rows(const RowOutput& output) {
  std::uint64_t id = 0;
  for (const std::string& name : TimeZone::list_names()) output.add_row({name, ++id});
}

void add_zone_rows(const RowOutput& output) {
  const std::size_t zone_count = TimeZone::list_names().size();
  for (std::size_t id = 1; id <= zone_count; ++id) output.add_row({id, "N"});
}

// A table without a function is empty: it lists objects that cannot exist here.
struct SystemTable {
  std::string_view name;
  std::string columns;  // For parse_columns().
  void (*add_rows_of_login)(const RowOutput&, const Login&) = nullptr;
  void (*add_rows)(const RowOutput&) = nullptr;
};

const std::vector<SystemTable>& list_sources() {
  static const std::vector<SystemTable> sources{
      {"columns_priv", "Host,Db,User,Table_name,Column_name,Timestamp@,Column_priv",
       add_column_grant_rows},
      {"db", "Host,Db,User" + list_flag_columns(kDatabaseColumns), add_database_grant_rows},
      {"func", "name,ret#,dl,type"},
      {"plugin", "name,dl"},
      {"procs_priv", "Host,Db,User,Routine_name,Routine_type,Grantor,Proc_priv,Timestamp@",
       add_routine_grant_rows},
      {"proxies_priv", "Host,User,Proxied_host,Proxied_user,With_grant#,Grantor,Timestamp@"},
      {"roles_mapping", "Host,User,Role,Admin_option"},
      {"tables_priv", "Host,Db,User,Table_name,Grantor,Timestamp@,Table_priv,Column_priv",
       add_table_grant_rows},
      {"time_zone", "Time_zone_id#,Use_leap_seconds", nullptr, add_zone_rows},
      {"time_zone_name", "Name,Time_zone_id#", nullptr, add_zone_name_rows},
      {"user",
       "Host,User,Password" + list_flag_columns(kUserColumns) +
           ",ssl_type,ssl_cipher,x509_issuer,x509_subject,max_questions#,max_updates#,max_"
           "connections#,max_user_connections#,plugin,authentication_string,password_expired,is_"
           "role,default_role,max_statement_time%",
       add_user_row},
  };
  return sources;
}

const SystemTable* find_source(std::string_view name) {
  const auto source = std::ranges::find(list_sources(), name, &SystemTable::name);
  return source != list_sources().end() ? &*source : nullptr;
}

}  // namespace

bool has_own_system_database(SessionContext& context) {
  return context.get_catalog().find_database(kSystemDatabaseName) != nullptr;
}

std::span<const TablePtr> list_system_tables() {
  static const std::vector<TablePtr> tables = [] {
    std::vector<TablePtr> result;
    for (const SystemTable& source : list_sources()) {
      result.push_back(std::make_shared<const Table>(
          make_virtual_table(source.name, parse_columns(source.columns), kSystemDatabaseName)));
    }
    return result;
  }();
  return tables;
}

const Table* find_system_table(std::string_view name) {
  const SystemTable* source = find_source(name);
  return source != nullptr ? list_system_tables()[source - list_sources().data()].get() : nullptr;
}

void require_system_table_access(SessionContext& context, std::string_view name,
                                 std::uint8_t access) {
  SessionLogin& session = context.get_session_login();
  const SystemTable* source = find_source(name);
  const bool may_read = source == nullptr || source->add_rows_of_login == nullptr ||
                        session.has_account_privilege(kCreateUserPrivilege);
  const Privileges denied = access & (may_read ? ~kSelectPrivilege : ~Privileges{0});
  if (denied != 0) {
    throw_error(ErrorNumber::kTableAccessDenied,
                "{} command denied to user '{}'@'{}' for table `{}`.`{}`",
                list_privilege_names(denied).front(), session.get_login().name,
                context.get_identity().client_host, kSystemDatabaseName, name);
  }
}

void scan_system_table(SessionContext& context, const Table& table, CellConsumer consume) {
  const SystemTable& source = *find_source(table.definition->name);
  const RowOutput output{context, consume};
  if (source.add_rows != nullptr) source.add_rows(output);
  if (source.add_rows_of_login == nullptr) return;
  for (const Login& login : list_visible_logins(context)) source.add_rows_of_login(output, login);
}

}  // namespace tenantdb::sql
