#include "sql/ddl/definers.h"

#include "sql/session/session_context.h"
#include "sql/types/ascii.h"

namespace tenantdb::sql {

Definer resolve_definer(SessionContext& context, const ast::UserName& stated) {
  const Login& creator = context.get_session_login().get_login();
  Definer definer{creator.is_main ? std::string(kMainDefiner) : creator.get_qualified_name()};
  const std::string stated_name = fmt::format("{}@{}", stated.name, ascii::to_lower(stated.host));
  const Login* login = find_cached_definer(context.get_catalog(), stated_name);
  const Login* main_login = find_cached_definer(context.get_catalog(), kMainDefiner);
  if (stated.name.empty() || stated_name == creator.get_qualified_name() ||
      (login == nullptr && stated.name == "root") ||
      (main_login != nullptr && stated.name == main_login->name)) {
    return definer;
  }
  if (!creator.is_main) {
    definer.is_refused = true;
    return definer;
  }
  if (login == nullptr) {
    context.add_note(ErrorNumber::kUnknownDefiner,
                     fmt::format("The user specified as a definer ('{}'@'{}') does not exist",
                                 stated.name, stated.host));
  }
  return {stated_name, login == nullptr};
}

std::string_view choose_definer(CatalogCache& catalog, std::string_view definer,
                                bool allows_missing, std::string_view invoker) {
  if (find_cached_definer(catalog, definer) != nullptr) {
    return definer;
  }
  if (!allows_missing) {
    throw_unknown_definer(definer);
  }
  return invoker;
}

bool is_definer(CatalogCache& catalog, const Login& login, const ProgramDefinition& program) {
  const Login* definer = find_cached_definer(catalog, program.definer);
  return definer != nullptr && definer->name == login.name && definer->host == login.host;
}

void require_routine_privilege(CatalogCache& catalog, const Login& login, Privilege privilege,
                               std::string_view database, std::string_view name,
                               const ProgramDefinition* routine) {
  if ((login.get_privileges(database) & privilege) == 0 &&
      (routine == nullptr || !is_definer(catalog, login, *routine))) {
    throw_error(ErrorNumber::kRoutineAccessDenied,
                "{} command denied to user '{}'@'{}' for routine '{}.{}'",
                ascii::to_lower(list_privilege_names(privilege).front()), login.name, login.host,
                database, name);
  }
}

std::string describe_missing_program(ProgramKind kind, std::string_view database,
                                     std::string_view name) {
  return fmt::format("{} {}{}{} does not exist", get_keyword(kProgramKeywords, kind), database,
                     database.empty() ? "" : ".", name);
}

}  // namespace tenantdb::sql
