#pragma once

#include "sql/executor/program_host.h"
#include "sql/session/session_context.h"

namespace tenantdb::sql {

// See StatementFrame::defers_effects.
struct DeferredEffects {};

// Runs a session's functions and triggers, each within the statement that invokes it.
class NestedPrograms final : public ProgramHost {
 public:
  explicit NestedPrograms(SessionContext& context) : context_(context) {}

  std::shared_ptr<const ProgramDependencies> find_function_dependencies(
      CatalogCache& catalog, std::string_view database, std::string_view name) override;
  std::shared_ptr<const ProgramDependencies> get_trigger_dependencies(
      CatalogCache& catalog, const Table& table, const ProgramDefinitionPtr& trigger) override;
  FunctionSignature get_signature(CatalogCache& catalog, std::string_view database,
                                  std::string_view name, const ViewScope& scope) override;
  std::unique_ptr<FunctionCaller> open_function(const FunctionReference& function,
                                                Execution& execution) override;
  std::unique_ptr<TriggerCaller> open_trigger(const Table& table,
                                              const ProgramDefinitionPtr& trigger,
                                              Execution& execution) override;

 private:
  // Returns the definer whose privileges apply to a call that is written in `scope`.
  std::string_view get_invoker(CatalogCache& catalog, const ViewScope& scope) const;

  SessionContext& context_;
};

}  // namespace tenantdb::sql
