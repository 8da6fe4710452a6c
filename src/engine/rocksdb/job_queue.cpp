#include "engine/rocksdb/job_queue.h"

#include <algorithm>
#include <mutex>
#include <utility>

namespace tenantdb::engine {

JobQueue::JobQueue(SharedResources& resources, std::unique_ptr<rocksdb::Env> base,
                   CompactionRunner run_compaction)
    : EnvWrapper(std::move(base)),
      resources_(resources),
      run_compaction_(std::move(run_compaction)),
      tasks_(resources.runtime) {
  file_system_ = target()->GetFileSystem();
}

// RocksDB calls this with its own mutex held, so it must neither suspend nor run the job.
void JobQueue::Schedule(void (*function)(void*), void* argument, Priority priority, void*,
                        void (*)(void*)) {
  const std::lock_guard guard(lock_);
  jobs_.push_back({function, argument, priority != HIGH});
  spawn_runner_if_needed();
}

void JobQueue::request_compaction() {
  const std::lock_guard guard(lock_);
  queue_deferred_jobs();
  if (std::ranges::none_of(jobs_, &Job::is_compaction)) {
    jobs_.push_back({[](void*) {}, nullptr, /*is_compaction=*/true});
  }
  spawn_runner_if_needed();
}

void JobQueue::defer_job() {
  const std::lock_guard guard(lock_);
  deferred_jobs_.push_back(jobs_.front());
  jobs_.pop_front();
}

void JobQueue::queue_deferred_jobs() {
  jobs_.insert(jobs_.end(), deferred_jobs_.begin(), deferred_jobs_.end());
  deferred_jobs_.clear();
}

bool JobQueue::has_deferred_jobs() {
  const std::lock_guard guard(lock_);
  return !deferred_jobs_.empty();
}

bool JobQueue::has_jobs() {
  const std::lock_guard guard(lock_);
  return has_runner_ && !is_stopped_;
}

void JobQueue::start() {
  const std::lock_guard guard(lock_);
  is_stopped_ = false;
  spawn_runner_if_needed();
}

void JobQueue::spawn_runner_if_needed() {
  if (!is_stopped_ && !jobs_.empty() && !std::exchange(has_runner_, true)) {
    tasks_.spawn(
        "compaction", [this] { run_jobs(); }, Placement::kBulkLoop);
  }
}

std::optional<JobQueue::Job> JobQueue::peek_job() {
  const std::lock_guard guard(lock_);
  has_runner_ = !jobs_.empty();
  return has_runner_ ? std::optional(jobs_.front()) : std::nullopt;
}

void JobQueue::run_first_job() {
  std::unique_lock lock(lock_);
  const Job job = jobs_.front();
  jobs_.pop_front();
  lock.unlock();
  job.function(job.argument);
}

void JobQueue::run_deletions() {
  while (true) {
    std::unique_lock lock(lock_);
    const auto entry = std::ranges::find(jobs_, false, &Job::is_compaction);
    if (entry == jobs_.end()) {
      return;
    }
    const Job job = *entry;
    jobs_.erase(entry);
    lock.unlock();
    job.function(job.argument);
  }
}

void JobQueue::run_jobs() {
  while (const std::optional<Job> job = peek_job()) {
    if (!job->is_compaction) {
      resources_.runtime.run_blocking([&] { run_first_job(); });
      continue;
    }
    if (!resources_.compaction_limiter.acquire(is_stopped_)) {
      return;
    }
    resources_.runtime.run_blocking([&] { run_compaction_([&] { run_first_job(); }); });
    resources_.compaction_limiter.release();
    ++resources_.compaction_count;
  }
}

void JobQueue::stop() {
  {
    const std::lock_guard guard(lock_);
    is_stopped_ = true;
  }
  resources_.compaction_limiter.wake_waiters();
  tasks_.join();
}

void JobQueue::drain() {
  {
    const std::lock_guard guard(lock_);
    queue_deferred_jobs();
  }
  while (peek_job()) {
    run_first_job();
  }
}

}  // namespace tenantdb::engine
