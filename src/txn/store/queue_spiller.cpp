#include "txn/store/queue_spiller.h"

#include <algorithm>
#include <vector>

#include "base/log.h"
#include "base/probe.h"

namespace tenantdb::txn {
namespace {

constexpr std::size_t kSpillConcurrency = 8;

struct QueueSize {
  std::uint64_t memory_bytes;
  AccountLog* log;
};

}  // namespace

void spill_largest_queues(StoreContext& context, const CopyTable& copies) {
  const QueueBudget& budget = context.unapplied_budget;
  if (!budget.is_exceeded()) {
    return;
  }
  TDB_PROBE("store.queue_budget_exceeded");
  const CopyTable::Copies listed_copies = copies.list();
  std::vector<QueueSize> queues;
  for (const std::shared_ptr<AccountCopy>& copy : listed_copies) {
    yield_if_due();
    AccountLog& log = copy->get_log();
    if (const std::uint64_t size = log.get_queue_memory_bytes(); size >= QueueBudget::kStepBytes) {
      queues.push_back({size, &log});
    }
  }
  std::ranges::stable_sort(queues, std::greater(), &QueueSize::memory_bytes);
  const std::uint64_t target_bytes = budget.get_limit_bytes() / 4 * 3;
  std::atomic<bool> has_failed = false;
  context.is_spilling_largest_queues = true;
  run_in_parallel(
      context.runtime, queues.size(), kSpillConcurrency,
      [&](std::size_t index) {
        if (budget.get_used_bytes() <= target_bytes || has_failed || context.is_stopping) {
          return;
        }
        const Result<void> result = queues[index].log->spill_queue(/*max_memory_bytes=*/0);
        if (!result.ok() && !has_failed.exchange(true)) {
          log_warning("cannot spill a record queue: {}", result.error().message);
        }
      },
      Placement::kBulkLoop);
  context.is_spilling_largest_queues = false;
}

}  // namespace tenantdb::txn
