#pragma once

#include <list>
#include <mutex>
#include <thread>

#include "unit/txn_transaction/fixture.h"

namespace tenantdb::mysql {

// While it is set on a thread, it runs before each of that thread's steps: an entry of a Gate, a
// call of the commit pipeline, or a flush of a reply.
extern thread_local std::function<void()> step_callback;
void pass_step();

// One account whose owners follow each other on the same engine. Thread-safe.
class FaultyAccount {
 public:
  static constexpr std::string_view kLoginName = "main";
  // A larger commit fails, as it would at the storage limit.
  static constexpr std::uint64_t kMaxCommitBytes = 30'000;

  FaultyAccount();
  ~FaultyAccount();

  Runtime& get_runtime() { return runtime_; }
  std::shared_ptr<txn::TransactionManager> get_owner();
  // Returns false if the calling thread holds an entry of a Gate.
  bool try_move();
  // Replaces the owner without a hand-over.
  void take_over();
  // While `is_full` is set, the current owner's commits fail with kNoSpace.
  void set_disk_full(bool is_full);

 private:
  class Owner;

  void replace_owner(const std::optional<std::string>& exported);

  TemporaryDirectory directory_;
  SystemRuntime runtime_{1};
  engine::Environment environment_{runtime_, get_posix_file_system()};
  const std::unique_ptr<engine::Engine> engine_;
  txn::EnginePipeline pipeline_{*engine_};
  TaskGroup tasks_{runtime_};
  std::mutex mutex_;
  std::list<Owner> owners_;
};

}  // namespace tenantdb::mysql
