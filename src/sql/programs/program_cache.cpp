#include "sql/programs/program_cache.h"

#include <map>
#include <set>

#include "base/hash.h"
#include "base/resources/session_meter.h"
#include "sql/binder/scope.h"
#include "sql/catalog/catalog_store.h"
#include "sql/catalog/lock_space.h"
#include "sql/ddl/definers.h"
#include "sql/parser/parser.h"
#include "sql/programs/cached_programs.h"
#include "sql/types/encoding.h"

namespace tenantdb::sql {
namespace {

std::int64_t get_session_bytes() {
  const SessionMeter* const meter = SessionMeter::get_current();
  return meter != nullptr ? meter->get_required_bytes() : 0;
}

bool changes_named_locks(const ast::Call& call) {
  return call.name == "get_lock" || call.name == "release_lock" || call.name == "release_all_locks";
}

bool is_definition_error(const SqlError& error) {
  return error.number() == ErrorNumber::kNoSuchTable ||
         error.number() == ErrorNumber::kUnknownColumn;
}

// Covers all that determines a program's results; see journal/name-bindings.md.
std::uint64_t hash_program(const ProgramSource& source) {
  const ProgramDefinition& definition = *source.definition;
  std::string attributes =
      fmt::format("{} {} {} {} {} {:d} {:d} ", static_cast<int>(definition.kind),
                  definition.sql_mode.flags, get_default_collation(definition.client_charset).id,
                  definition.connection_collation->id, definition.database_collation->id,
                  definition.has_invoker_rights, definition.is_deterministic);
  if (definition.kind == ProgramKind::kFunction) {
    append_type(attributes, definition.return_type);
  }
  std::uint64_t hash = compute_hash64(attributes);
  for (const std::string* text : {&source.database, &definition.name, &definition.definer,
                                  &definition.parameters, &definition.body}) {
    hash = compute_hash64(*text, hash);
  }
  return hash;
}

}  // namespace

ProgramCache::ProgramCache(SessionContext& context, CatalogCache& catalog)
    : context_(context),
      catalog_(catalog),
      entries_(*catalog.find_entry<CachedPrograms>(
          "P", [](txn::Transaction&) { return std::make_shared<const CachedPrograms>(); })) {}

// The key has the session's settings that the types of expressions depend on.
std::string ProgramCache::make_key(ProgramKind kind, std::string_view database,
                                   std::string_view name) const {
  const SystemVariables& variables = context_.get_variables();
  std::string key{static_cast<char>(kind), static_cast<char>(variables.division_scale_increment),
                  static_cast<char>(variables.time_zone.has_transitions())};
  return key.append(database).append(1, '\0').append(name);
}

ProgramPtr ProgramCache::add_entry(const std::string& key, ProgramSource source,
                                   TableDefinitionPtr table) {
  const std::int64_t initial_bytes = get_session_bytes();
  auto program = std::make_shared<const CompiledProgram>(std::move(source), std::move(table),
                                                         context_, catalog_);
  entries_.add_program(key, program, get_session_bytes() - initial_bytes);
  return program;
}

ProgramPtr ProgramCache::find_routine(ProgramKind kind, std::string_view database,
                                      std::string_view name) {
  const std::string key = make_key(kind, database, name);
  if (ProgramPtr program = entries_.find_program(key)) {
    return program;
  }
  const auto definition = std::static_pointer_cast<const ProgramDefinition>(
      catalog_.load_entry([&](txn::Transaction& transaction) -> std::shared_ptr<const void> {
        CatalogStore store(transaction, txn::LockMode::kNone);
        const std::optional<Database> found = store.find_database(database);
        return found ? store.find_program(found->id, kind, name) : nullptr;
      }));
  return definition ? add_entry(key, {definition, std::string(database)}, nullptr) : nullptr;
}

ProgramPtr ProgramCache::get_routine(ProgramKind kind, std::string_view database,
                                     std::string_view name, const Login& invoker) {
  ProgramPtr routine = find_routine(kind, database, name);
  if (routine == nullptr && kind == ProgramKind::kFunction &&
      is_unsupported_function(std::string(name))) {
    throw_not_supported(fmt::format("function {}", name));
  }
  if (!database.empty()) {
    require_routine_privilege(catalog_, invoker, kExecutePrivilege, database, name,
                              routine ? &routine->get_definition() : nullptr);
  }
  if (routine == nullptr) {
    throw SqlError(ErrorNumber::kRoutineOrSavepointMissing,
                   describe_missing_program(kind, database, name));
  }
  return routine;
}

ProgramPtr ProgramCache::get_trigger(const Table& table, const ProgramDefinitionPtr& trigger) {
  const std::string key = make_key(ProgramKind::kTrigger, table.database_name, trigger->name);
  ProgramPtr program = entries_.find_program(key);
  return program && program->get_source().definition == trigger &&
                 program->get_table() == table.definition
             ? program
             : add_entry(key, {trigger, table.database_name}, table.definition);
}

// Visits each program and view that the first program can reach.
class ProgramCache::DependencySearch {
 public:
  explicit DependencySearch(ProgramCache& programs) : programs_(programs) {}

  ProgramDependencies find_dependencies(const ProgramPtr& first_program) {
    for (pending_ = {first_program}; !pending_.empty() || !pending_views_.empty();) {
      if (!pending_.empty()) {
        const ProgramPtr program = std::move(pending_.back());
        pending_.pop_back();
        add_program(*program);
      } else {
        const auto [view, is_written] = pending_views_.back();
        pending_views_.pop_back();
        add_view(*view, is_written);
      }
      programs_.context_.get_timer().check_interrupt();
    }
    for (auto& [name, table] : tables_) {
      dependencies_.tables.push_back(std::move(table));
    }
    return std::move(dependencies_);
  }

 private:
  void add_program(const CompiledProgram& program) {
    const ProgramDefinition& definition = program.get_definition();
    const Database* database = programs_.catalog_.find_database(program.get_source().database);
    if (definition.kind != ProgramKind::kTrigger && database != nullptr) {
      dependencies_.routine_lock_spaces.push_back(get_lock_space(database->id, definition));
    }
    dependencies_.body_hash += hash_program(program.get_source());
    add_syntax(program.get_syntax(), program.get_source().database, false);
  }

  // As a program, the view's query has lists of its tables and functions. An invalid view is an
  // error only when it is used.
  void add_view(const Table& view, bool is_written) {
    Arena arena;
    const ast::Program* syntax = nullptr;
    try {
      syntax = &parse_program({ProgramKind::kAnonymous, "", view.definition->view.query_text}, {},
                              arena);
    } catch (const SqlError& error) {
      if (error.number() != ErrorNumber::kSyntaxError &&
          error.number() != ErrorNumber::kNotSupported) {
        throw;
      }
      return;
    }
    add_syntax(*syntax, view.database_name, is_written);
  }

  void add_syntax(const ast::Program& syntax, std::string_view default_database,
                  bool writes_all_tables) {
    const auto qualify = [&](std::string_view database, std::string_view name) {
      return QualifiedName{std::string(database.empty() ? default_database : database),
                           std::string(name)};
    };
    dependencies_.has_side_effects |= syntax.has_side_effects;
    dependencies_.has_user_variables |= syntax.has_user_variables;
    for (const ast::Call* call : syntax.function_calls) {
      dependencies_.has_side_effects |= changes_named_locks(*call);
      if (may_be_stored_call(*call)) {
        add_routine(ProgramKind::kFunction, qualify(call->database.value_or(""), call->name));
      }
    }
    for (const ast::Instruction& instruction : syntax.instructions) {
      if (instruction.operation == ast::Operation::kCall) {
        add_routine(ProgramKind::kProcedure,
                    qualify(instruction.procedure.database, instruction.procedure.name));
      }
    }
    for (const ast::TableUse& use : syntax.tables) {
      add_table(qualify(use.name.database, use.name.name), use.is_written || writes_all_tables);
    }
  }

  void add_routine(ProgramKind kind, const QualifiedName& name) {
    if (routines_.emplace(kind, name).second) {
      add_pending([&] { return programs_.find_routine(kind, name.database, name.name); });
    }
  }

  void add_table(const QualifiedName& name, bool is_written) {
    ProgramTable& used = tables_.try_emplace(name, ProgramTable{name}).first->second;
    const bool is_first_use = ++used.use_count == 1;
    const bool is_first_write = is_written && !std::exchange(used.is_written, true);
    const Table* table = programs_.catalog_.find_table(name.database, name.name);
    if (table != nullptr && table->definition->kind == TableKind::kView) {
      dependencies_.has_side_effects = true;  // The query of a view may call any function.
      if (is_first_use || is_first_write) {
        pending_views_.emplace_back(table, is_written);
      }
    }
    if (table != nullptr && is_first_write) {
      for (const ProgramDefinitionPtr& trigger : table->triggers) {
        add_pending([&] { return programs_.get_trigger(*table, trigger); });
      }
    }
  }

  // An invalid program is an error only when it is called.
  void add_pending(absl::FunctionRef<ProgramPtr()> find_program) {
    try {
      if (ProgramPtr program = find_program()) {
        pending_.push_back(std::move(program));
      }
    } catch (const SqlError& error) {
      if (!is_definition_error(error)) {
        throw;
      }
    }
  }

  ProgramCache& programs_;
  std::vector<ProgramPtr> pending_;
  std::set<std::pair<ProgramKind, QualifiedName>> routines_;
  std::vector<std::pair<const Table*, bool>> pending_views_;  // Whether each is written.
  std::map<QualifiedName, ProgramTable> tables_;
  ProgramDependencies dependencies_;
};

std::shared_ptr<const ProgramDependencies> ProgramCache::get_dependencies(
    const ProgramPtr& program) {
  if (auto dependencies = entries_.find_dependencies(program)) {
    return dependencies;
  }
  return entries_.add_dependencies(program, DependencySearch(*this).find_dependencies(program));
}

}  // namespace tenantdb::sql
