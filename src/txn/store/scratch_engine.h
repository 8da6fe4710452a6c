#pragma once

#include <absl/functional/function_ref.h>

#include <memory>

#include "engine/engine.h"
#include "txn/store/store_context.h"

namespace tenantdb::txn {

// An engine that no log backs, for a replay. All of a store's scratch engines share the memory of
// one account's memtable, and leave the disk's headroom free. Used by one task at a time.
class ScratchEngine {
 public:
  ScratchEngine(StoreContext& context, ScratchSpace::Path directory,
                std::unique_ptr<engine::Engine> engine);
  ScratchEngine(const ScratchEngine&) = delete;
  ~ScratchEngine() { --context_.scratch_engine_count; }

  engine::Snapshot get_snapshot() const { return engine_->get_snapshot(); }
  Result<void> verify_files() { return engine_->verify_files(); }
  // Publishes what `fill` writes as the next commit. Suspends.
  Result<void> commit_writes(absl::FunctionRef<void(engine::Writer&)> fill);

 private:
  StoreContext& context_;
  const ScratchSpace::Path directory_;
  const std::unique_ptr<engine::Engine> engine_;
};

}  // namespace tenantdb::txn
