#include "sql/programs/program_cache.h"

#include <absl/container/flat_hash_map.h>

#include <set>

#include "sql/binder/scope.h"
#include "sql/catalog/catalog_store.h"
#include "sql/ddl/definers.h"

namespace tenantdb::sql {
namespace {

// It bounds the text of the cached programs. A compiled program takes about 30 times as much.
constexpr std::size_t kMaxCachedBytes = std::size_t{1} << 20;
constexpr std::size_t kBytesPerEntry = 128;

bool changes_named_locks(const ast::Call& call) {
  return call.name == "get_lock" || call.name == "release_lock" || call.name == "release_all_locks";
}

}  // namespace

struct ProgramCache::Entries {
  mutable ThreadMutex mutex;
  mutable absl::flat_hash_map<std::string, ProgramPtr> programs TDB_GUARDED_BY(mutex);
  mutable std::size_t byte_count TDB_GUARDED_BY(mutex) = 0;
};

ProgramCache::ProgramCache(SessionContext& context, CatalogCache& catalog)
    : context_(context),
      catalog_(catalog),
      entries_(*catalog.find_entry<Entries>(
          "P", [](txn::Transaction&) { return std::make_shared<const Entries>(); })) {}

// The key has the session's settings that the types of expressions depend on.
std::string ProgramCache::make_key(ProgramKind kind, std::string_view database,
                                   std::string_view name) const {
  const SystemVariables& variables = context_.get_variables();
  std::string key{static_cast<char>(kind), static_cast<char>(variables.division_scale_increment),
                  static_cast<char>(variables.time_zone.has_transitions())};
  return key.append(database).append(1, '\0').append(name);
}

ProgramPtr ProgramCache::find_entry(const std::string& key) const {
  const std::lock_guard lock(entries_.mutex);
  const auto entry = entries_.programs.find(key);
  return entry != entries_.programs.end() ? entry->second : nullptr;
}

ProgramPtr ProgramCache::add_entry(const std::string& key, ProgramSource source,
                                   TableDefinitionPtr table) {
  const std::size_t byte_count =
      kBytesPerEntry + source.definition->parameters.size() + source.definition->body.size();
  auto program = std::make_shared<const CompiledProgram>(std::move(source), std::move(table),
                                                         context_, catalog_);
  absl::flat_hash_map<std::string, ProgramPtr> evicted;  // It is destroyed outside the lock.
  const std::lock_guard lock(entries_.mutex);
  if (entries_.byte_count > kMaxCachedBytes) {
    evicted.swap(entries_.programs);
    entries_.byte_count = 0;
  }
  entries_.byte_count += byte_count;
  entries_.programs[key] = program;
  return program;
}

ProgramPtr ProgramCache::find_routine(ProgramKind kind, std::string_view database,
                                      std::string_view name) {
  const std::string key = make_key(kind, database, name);
  if (ProgramPtr program = find_entry(key)) {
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
  ProgramPtr program = find_entry(key);
  return program && program->get_source().definition == trigger &&
                 program->get_table() == table.definition
             ? program
             : add_entry(key, {trigger, table.database_name}, table.definition);
}

bool ProgramCache::has_side_effects(const ProgramPtr& function) {
  if (const std::optional<bool> known = function->has_side_effects) {
    return *known;
  }
  bool has_effects = false;
  std::set<QualifiedName> visited;
  for (std::vector<ProgramPtr> pending{function}; !pending.empty() && !has_effects;) {
    const ProgramPtr program = std::move(pending.back());
    pending.pop_back();
    has_effects = program->get_syntax().has_side_effects;
    for (const ast::Call* call : program->get_syntax().function_calls) {
      has_effects |= changes_named_locks(*call);
      const std::string_view database = call->database.value_or("");
      const QualifiedName name{
          database.empty() ? program->get_source().database : std::string(database),
          std::string(call->name)};
      if (!is_stored_call(*call) || !visited.insert(name).second) {
        continue;
      }
      if (ProgramPtr callee = find_routine(ProgramKind::kFunction, name.database, name.name)) {
        pending.push_back(std::move(callee));
      }
    }
  }
  function->has_side_effects = has_effects;
  return has_effects;
}

}  // namespace tenantdb::sql
