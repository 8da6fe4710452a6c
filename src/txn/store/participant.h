#pragma once

#include <cstdint>
#include <string_view>

#include "base/result.h"
#include "changelog/log_set.h"
#include "engine/engine.h"
#include "txn/store/commit_builder.h"
#include "txn/store/disk_budget.h"

namespace tenantdb::txn {

struct PrepareRequest {
  const CommitSummary& summary;
  AccountId account{};
  std::uint64_t data_bytes = 0;  // The account's, before the commit.
  std::uint64_t data_quota = UINT64_MAX;
};

// A participant in two-phase commit. The coordinator's WAL record is its redo, so it syncs nothing
// before the next checkpoint, and after a crash a missing record means abort. No call suspends.
class Participant {
 public:
  // Votes. After a yes, the participant cannot refuse the commit.
  virtual Result<void> prepare(const PrepareRequest& request) = 0;
  // Receives whole commits, once they have their sequences, in order.
  virtual void stage(std::string_view /*records*/) {}
  // Makes whole commits visible, in order; `last` is the last one. On a replica and in recovery
  // this is the only call.
  virtual void commit(std::string_view records, Sequence last) = 0;
  // Forgets what is staged and not committed.
  virtual void rollback() {}

 protected:
  ~Participant() = default;
};

// Staged writes are visible to locking reads, which lets row locks end at sequencing.
class EngineParticipant final : public Participant {
 public:
  explicit EngineParticipant(engine::Engine& engine) : engine_(engine) {}

  Result<void> prepare(const PrepareRequest& request) override;
  void stage(std::string_view records) override;
  void commit(std::string_view records, Sequence last) override;
  void rollback() override { engine_.discard_staged(); }

 private:
  engine::Engine& engine_;
};

// Stages nothing, so that no uncommitted record is ever in a change log.
class ChangeLogParticipant final : public Participant {
 public:
  ChangeLogParticipant(changelog::LogSet& logs, DiskBudget& disk_budget)
      : logs_(logs), disk_budget_(disk_budget) {
    logs.report_files_to(disk_budget.get_inode_counters());
  }

  Result<void> prepare(const PrepareRequest& request) override;
  void commit(std::string_view records, Sequence last) override;

 private:
  changelog::LogSet& logs_;
  DiskBudget& disk_budget_;
};

}  // namespace tenantdb::txn
