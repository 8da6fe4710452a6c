#include "base/probe.h"

#include <mutex>

namespace tenantdb {
namespace {

struct Registry {
  std::mutex mutex;
  std::map<std::string, std::atomic<std::uint64_t>> counters;
};

Registry& get_registry() {
  static auto& registry = *new Registry;
  return registry;
}

}  // namespace

std::atomic<std::uint64_t>& register_probe(const char* name) {
  Registry& registry = get_registry();
  const std::lock_guard guard(registry.mutex);
  return registry.counters[name];
}

std::map<std::string, std::uint64_t> get_probe_counts() {
  Registry& registry = get_registry();
  const std::lock_guard guard(registry.mutex);
  return {registry.counters.begin(), registry.counters.end()};
}

}  // namespace tenantdb
