#include "sql/programs/cached_programs.h"

#include <algorithm>
#include <mutex>
#include <utility>
#include <vector>

#include "base/resources/resource_governor.h"
#include "base/resources/session_meter.h"

namespace tenantdb::sql {
namespace {

// It bounds the text of one account's cached programs.
constexpr std::size_t kMaxTextBytes = std::size_t{1} << 20;
constexpr std::size_t kTextBytesPerEntry = 128;
// The usual ratio of a compiled program's size to that of its text.
constexpr std::int64_t kCompiledSizeFactor = 30;
// The programs of all accounts together get this fraction of the sessions' memory.
constexpr std::int64_t kMemoryBudgetDivisor = 8;

// The memory of each instance. Its mutex precedes theirs.
struct CacheCharges {
  void erase_charge(const CachedPrograms* cache) TDB_REQUIRES(mutex) {
    if (const auto entry = byte_counts.extract(cache)) {
      total_bytes -= entry.mapped();
    }
  }

  ThreadMutex mutex;
  absl::flat_hash_map<const CachedPrograms*, std::int64_t> byte_counts TDB_GUARDED_BY(mutex);
  std::int64_t total_bytes TDB_GUARDED_BY(mutex) = 0;
};

CacheCharges& get_charges() {
  static auto& charges = *new CacheCharges;
  return charges;
}

}  // namespace

CachedPrograms::~CachedPrograms() {
  CacheCharges& charges = get_charges();
  const std::lock_guard lock(charges.mutex);
  charges.erase_charge(this);
}

ProgramPtr CachedPrograms::find_program(const std::string& key) const {
  const std::lock_guard lock(mutex_);
  const auto entry = programs_.find(key);
  return entry != programs_.end() ? entry->second : nullptr;
}

void CachedPrograms::add_program(const std::string& key, const ProgramPtr& program,
                                 std::int64_t allocated_bytes) const {
  const ProgramDefinition& definition = program->get_definition();
  const std::size_t text_bytes =
      kTextBytesPerEntry + definition.parameters.size() + definition.body.size();
  ProgramMap evicted;  // It is destroyed outside the locks.
  {
    CacheCharges& charges = get_charges();
    const std::lock_guard charges_lock(charges.mutex);
    const std::lock_guard lock(mutex_);
    if (text_bytes_ > kMaxTextBytes) {
      evicted.swap(programs_);
      text_bytes_ = 0;
      charges.erase_charge(this);
    }
    text_bytes_ += text_bytes;
    programs_[key] = program;
  }
  charge_bytes(
      std::max(allocated_bytes, kCompiledSizeFactor * static_cast<std::int64_t>(text_bytes)));
}

std::shared_ptr<const ProgramDependencies> CachedPrograms::find_dependencies(
    const ProgramPtr& program) const {
  const std::lock_guard lock(mutex_);
  return program->dependencies;
}

std::shared_ptr<const ProgramDependencies> CachedPrograms::add_dependencies(
    const ProgramPtr& program, ProgramDependencies dependencies) const {
  const std::size_t byte_count = std::span(dependencies.tables).size_bytes() +
                                 std::span(dependencies.routine_lock_spaces).size_bytes();
  auto shared = std::make_shared<const ProgramDependencies>(std::move(dependencies));
  {
    const std::lock_guard lock(mutex_);
    if (program->dependencies) {
      return program->dependencies;
    }
    program->dependencies = shared;
  }
  charge_bytes(static_cast<std::int64_t>(byte_count));
  return shared;
}

CachedPrograms::ProgramMap CachedPrograms::take_programs() const {
  const std::lock_guard lock(mutex_);
  text_bytes_ = 0;
  return std::exchange(programs_, {});
}

void CachedPrograms::charge_bytes(std::int64_t byte_count) const {
  const SessionMeter* const meter = SessionMeter::get_current();
  const std::int64_t max_bytes =
      meter != nullptr ? meter->get_governor().get_memory_budget() / kMemoryBudgetDivisor
                       : INT64_MAX;
  std::vector<ProgramMap> evicted;  // It is destroyed outside the lock.
  CacheCharges& charges = get_charges();
  const std::lock_guard lock(charges.mutex);
  charges.byte_counts[this] += byte_count;
  charges.total_bytes += byte_count;
  while (charges.total_bytes > max_bytes) {
    const CachedPrograms* const largest =
        std::ranges::max_element(charges.byte_counts, {}, [](const auto& entry) {
          return entry.second;
        })->first;
    evicted.push_back(largest->take_programs());
    charges.erase_charge(largest);
  }
}

}  // namespace tenantdb::sql
