#include "sql/executor/plan_cache.h"

#include "base/check.h"
#include "sql/catalog/definition_size.h"
#include "sql/types/comparison.h"

namespace tenantdb::sql {
namespace {

constexpr std::size_t kBytesPerPlan = 4096;
constexpr std::size_t kBytesPerNode = 224;
// This much of a definition is not counted, since the plans of a table share it.
constexpr std::int64_t kSharedDefinitionBytes = 16 << 10;
// One statement may not displace more than this fraction of the cache.
constexpr std::size_t kMaxPlanFraction = 8;

bool accepts_parameters(const Plan& plan, const NormalizedStatement& statement,
                        std::span<const Value> parameters) {
  if (plan.parameters.size() != parameters.size()) return false;
  for (std::size_t index = 0; index < parameters.size(); ++index) {
    const ParameterRule& rule = plan.parameters[index];
    const Value value = parameters[index];
    if (rule.kind != value.kind() || rule.scale != get_parameter_scale(value) ||
        rule.hint != value.get_hint() || rule.collation_id != value.get_collation_id())
      return false;
    if (!rule.is_pinned) continue;
    const bool is_same =
        index < plan.marker_count
            ? are_identical(rule.value.get(), value)
            : rule.literal_text == statement.literals[index - plan.marker_count].text;
    if (!is_same) return false;
  }
  return true;
}

std::size_t estimate_size(const Plan& plan, std::string_view key) {
  std::size_t byte_count =
      kBytesPerPlan + key.size() + (plan.node_count + plan.pushdown_node_count) * kBytesPerNode;
  for (const ParameterRule& rule : plan.parameters) {
    // A pinned value is also held by its node, and often by a column name.
    byte_count +=
        sizeof rule + 3 * (rule.literal_text.size() + rule.value.get().get_external_bytes().size());
  }
  for (const auto& table : plan.tables) {
    byte_count += std::max<std::int64_t>(
        estimate_definition_bytes(*table.definition) - kSharedDefinitionBytes, 0);
  }
  return byte_count;
}

}  // namespace

PlanCache& PlanCache::get_for_thread() {
  thread_local PlanCache cache;
  return cache;
}

PlanCache::Settings PlanCache::get_settings(const StatementContext& context) {
  return {context.typing.connection_collation,      context.typing.sql_mode,
          context.typing.division_scale_increment,  context.client_charset,
          context.typing.has_time_zone_transitions, context.parameter_collation};
}

PlanCache::PlanList PlanCache::find_plans(const NormalizedStatement& statement,
                                          std::span<const Value> parameters,
                                          const StatementContext& context) {
  PlanList plans;
  const auto found = index_.find(statement.key);
  if (found == index_.end()) return plans;
  entries_.splice(entries_.begin(), entries_, found->second);
  const Settings settings = get_settings(context);
  for (const Variant& variant : found->second->variants) {
    const std::string& database = variant.plan->session_database;
    if (variant.settings == settings && (database.empty() || database == context.database) &&
        accepts_parameters(*variant.plan, statement, parameters)) {
      plans.push_back(variant.plan);
    }
  }
  return plans;
}

void PlanCache::add_plan(const NormalizedStatement& statement, const StatementContext& context,
                         PlanPtr plan) {
  TDB_CHECK(this == &get_for_thread(), "add_plan was called on the cache of another thread");
  const std::size_t size_bytes = estimate_size(*plan, statement.key);
  if (size_bytes > capacity_bytes_ / kMaxPlanFraction) return;
  auto found = index_.find(statement.key);
  if (found == index_.end()) {
    entries_.push_front({statement.key});
    found = index_.emplace(entries_.front().key, entries_.begin()).first;
  }
  const auto entry = found->second;
  entry->variants.insert(entry->variants.begin(),
                         {get_settings(context), std::move(plan), size_bytes});
  size_bytes_ += size_bytes;
  if (entry->variants.size() > kMaxVariantCount) remove_oldest_variant(entry);
  while (size_bytes_ > capacity_bytes_) remove_oldest_variant(std::prev(entries_.end()));
}

void PlanCache::remove_oldest_variant(std::list<Entry>::iterator entry) {
  size_bytes_ -= entry->variants.back().size_bytes;
  entry->variants.pop_back();
  if (!entry->variants.empty()) return;
  index_.erase(entry->key);
  entries_.erase(entry);
}

}  // namespace tenantdb::sql
