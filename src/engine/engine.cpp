#include "engine/engine.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/probe.h"
#include "base/sync.h"
#include "engine/generation.h"
#include "engine/pending_ingestion.h"
#include "engine/prepared_files.h"
#include "engine/rocksdb/instance.h"
#include "engine/rocksdb/replaced_snapshots.h"
#include "engine/rocksdb/sst_builder.h"

namespace tenantdb::engine {
namespace {

class MemtableWriter final : public Writer {
 public:
  MemtableWriter(Memtable& memtable, Sequence sequence, std::uint64_t hash_seed)
      : memtable_(memtable), number_(to_number(sequence)), hash_seed_(hash_seed) {}

  void write(std::string_view key, std::optional<std::string_view> value) override {
    memtable_.write(hash_key(key, hash_seed_), number_, value);
  }
  void erase_range(KeyRange range) override { memtable_.erase_range(range, number_); }

 private:
  Memtable& memtable_;
  const std::uint64_t number_;
  const std::uint64_t hash_seed_;
};

class LayeredEngine final : public Engine {
 public:
  LayeredEngine(SharedResources& resources, std::string directory)
      : resources_(resources), directory_(std::move(directory)) {}

  ~LayeredEngine() override {
    fail_pending_reads({ErrorCode::kNotOwner, "the engine has closed: directory=" + directory_});
    if (instance_ != nullptr) {
      instance_->retire();
    }
    set_unflushed_bytes(0);
    if (generation_ != nullptr) {
      retire_memtables(generation_->layers, /*successor=*/{});
    }
    resources_.runtime.run_blocking([&] {
      generation_.reset();
      instance_.reset();
    });
  }

  // Blocks.
  Result<void> load() {
    Generation::Layers layers{.active = std::make_shared<Memtable>(),
                              .cache_owner = resources_.row_cache.create_owner(),
                              .read_recorder = read_recorder_};
    TDB_TRY(manifest_->load_files(resources_.file_system, directory_));
    if (manifest_->get_manifest()) {
      TDB_ASSIGN(instance_,
                 Instance::open(resources_, directory_, Instance::Mode::kReadOnly, manifest_));
      TDB_ASSIGN(FlushedState state, instance_->read_state());
      layers.disk_sequence = state.sequence;
      metadata_ = std::move(state.metadata);
      layers.disk = std::make_shared<DiskSnapshot>(instance_);
    }
    staged_sequence_ = published_sequence_ = flushed_sequence_ = layers.disk_sequence;
    generation_ = std::make_shared<Generation>(resources_, std::move(layers));
    return {};
  }

  void stage(Sequence sequence, absl::FunctionRef<void(Writer&)> fill) override {
    const std::lock_guard guard(write_lock_);
    TDB_CHECK(sequence > staged_sequence_, "sequence={} staged_sequence={}", to_number(sequence),
              to_number(staged_sequence_.load()));
    MemtableWriter writer(*generation_->layers.active, sequence, resources_.hash_seed);
    fill(writer);
    staged_sequence_.store(sequence, std::memory_order_release);
    update_unflushed_bytes();
  }

  void publish(Sequence sequence) override {
    TDB_CHECK(sequence <= staged_sequence_ && sequence >= published_sequence_,
              "sequence={} staged_sequence={} published_sequence={}", to_number(sequence),
              to_number(staged_sequence_.load()), to_number(published_sequence_.load()));
    published_sequence_.store(sequence, std::memory_order_release);
  }

  void discard_staged() override {
    const std::lock_guard guard(write_lock_);
    staged_sequence_ = published_sequence_.load();
    generation_->layers.active->truncate(to_number(staged_sequence_.load()));
  }

  void stage_files(Sequence sequence, const PreparedFiles& files) override {
    auto pending = std::make_shared<PendingIngestion>(sequence, files.get_written_ranges());
    {
      const std::lock_guard guard(generation_lock_);
      TDB_CHECK(pending_ == nullptr, "sequence={} pending_sequence={}", to_number(sequence),
                to_number(pending_->get_sequence()));
      pending_ = std::move(pending);
      pending_paths_ = files.get_paths();
    }
    stage(sequence, [&](Writer& writer) {
      for (const OwnedKeyRange& range : files.get_erased_ranges()) {
        writer.erase_range(range.view());
      }
    });
  }

  void replace_staged_files(const PreparedFiles& files) override {
    const std::lock_guard guard(generation_lock_);
    pending_paths_ = files.get_paths();
  }

  void fail_pending_reads(const Error& error) override {
    if (const auto pending = find_pending_ingestion(staged_sequence_)) {
      pending->set_outcome(error);
    }
  }

  Snapshot get_snapshot() const override {
    const std::lock_guard guard(generation_lock_);
    return {generation_, published_sequence_.load(std::memory_order_acquire), pending_};
  }
  Snapshot get_latest() const override {
    const std::lock_guard guard(generation_lock_);
    return {generation_, staged_sequence_.load(std::memory_order_acquire), pending_};
  }
  ReadRecorder& get_read_recorder() override { return *read_recorder_; }
  std::vector<std::string> list_cached_keys(std::size_t max_bytes) override {
    std::unique_lock lock(generation_lock_);
    const RowCache::Owner owner = generation_->layers.cache_owner;
    lock.unlock();
    return resources_.row_cache.list_keys(owner.id, max_bytes);
  }

  Sequence get_staged_sequence() const override { return staged_sequence_; }
  Sequence get_published_sequence() const override { return published_sequence_; }
  Sequence get_flushed_sequence() const override { return flushed_sequence_; }
  std::string get_metadata() const override {
    const std::lock_guard guard(metadata_mutex_);
    return metadata_;
  }

  Result<void> flush(Sequence through, std::string_view metadata) override {
    const std::lock_guard guard(flush_mutex_);
    TDB_CHECK(through >= get_flushed_sequence() && through <= published_sequence_,
              "through={} flushed_sequence={} published_sequence={}", to_number(through),
              to_number(get_flushed_sequence()), to_number(published_sequence_.load()));
    // Reads may be waiting for an ingestion, so it does not queue for a permit.
    if (const std::shared_ptr<PendingIngestion> pending = find_pending_ingestion(through)) {
      TDB_CHECK(through == pending->get_sequence(), "through={} pending_sequence={}",
                to_number(through), to_number(pending->get_sequence()));
      TDB_TRY(flush_memtable(through, metadata, pending_paths_));
      pending->set_outcome(generation_);
      return {};
    }
    resources_.flush_permits.acquire();
    const absl::Cleanup release_permit = [&] { resources_.flush_permits.release(); };
    return flush_memtable(through, metadata, {});
  }

  std::size_t get_unflushed_bytes() const override {
    return unflushed_bytes_.load(std::memory_order_relaxed);
  }

  std::uint64_t get_disk_bytes() const override {
    const std::lock_guard guard(generation_lock_);
    const DiskSnapshot* disk = generation_->layers.disk.get();
    return disk == nullptr ? 0 : disk->get_instance().get_disk_bytes();
  }

  std::size_t get_sst_file_count() const override {
    const std::lock_guard guard(generation_lock_);
    const DiskSnapshot* disk = generation_->layers.disk.get();
    return disk == nullptr ? 0 : disk->get_instance().get_file_count();
  }

  std::size_t get_backlog_file_count() const override {
    if (resources_.backlogged_instance_count.load(std::memory_order_relaxed) == 0) {
      return 0;
    }
    const std::lock_guard guard(generation_lock_);
    const DiskSnapshot* disk = generation_->layers.disk.get();
    return disk == nullptr ? 0 : disk->get_instance().get_backlog_file_count();
  }

  bool is_compacting() const override {
    const std::lock_guard guard(generation_lock_);
    const DiskSnapshot* disk = generation_->layers.disk.get();
    return disk != nullptr && disk->get_instance().is_compacting();
  }

  Result<void> check_compactions() override {
    const std::unique_lock lock(flush_mutex_, std::try_to_lock);
    if (!lock.owns_lock() || instance_ == nullptr) {
      return {};
    }
    has_read_error_ |= instance_->take_read_error();
    if (std::exchange(has_read_error_, false)) {
      return make_error(ErrorCode::kIoError, "cannot read an SST file: directory={}", directory_);
    }
    return instance_->get_damage();
  }

  Result<void> resume_compaction() override {
    const std::lock_guard guard(flush_mutex_);
    if (instance_ == nullptr || instance_->is_writable()) {
      return {};
    }
    TDB_ASSIGN(const bool has_unlisted_files,
               resources_.runtime.run_blocking([&] { return instance_->has_unlisted_files(); }));
    const bool is_due =
        has_unlisted_files || instance_->get_level0_file_count() >= kLevel0CompactionFileCount;
    return is_due ? replace_instance() : Result<void>();
  }

  void reclaim_space(std::uint64_t live_bytes) override {
    const std::lock_guard guard(flush_mutex_);
    if (instance_ == nullptr) {
      return;
    }
    resources_.runtime.run_blocking([&] { instance_->reclaim_space(live_bytes); });
    if (instance_->is_compaction_retry_due()) {
      repeat_compaction();
    }
  }

  Result<void> compact_all_files(Sequence through,
                                 absl::FunctionRef<Result<void>()> check_cancelled) override {
    constexpr Duration kPollInterval = 10ms;
    std::unique_lock lock(flush_mutex_);
    if (instance_ == nullptr || compacted_sequence_ >= through) {
      return {};
    }
    const Sequence flushed_sequence = flushed_sequence_;
    TDB_TRY(replace_instance());  // The snapshots keep the old one, and its open files.
    const std::shared_ptr<Instance> instance = instance_;
    instance->request_full_compaction();
    lock.unlock();
    std::optional<Result<void>> result;
    while (!(result = instance->get_full_compaction_result())) {
      TDB_TRY(check_cancelled());
      resources_.runtime.sleep_for(kPollInterval);
    }
    lock.lock();
    // The MANIFEST has the boundary keys of replaced files. This also ends a cancellation.
    TDB_TRY(replace_instance());
    TDB_TRY(*result);
    compacted_sequence_ = std::max(compacted_sequence_, flushed_sequence);
    return {};
  }

  std::uint64_t get_old_snapshot_bytes(TimePoint flush_time) const override {
    if (!replaced_snapshots_.has_old_snapshot(flush_time) && !has_expired_snapshots_) {
      return 0;
    }
    std::unique_lock lock(generation_lock_);
    const std::shared_ptr<Instance> instance = generation_->layers.disk->share_instance();
    lock.unlock();
    const bool is_repeat_due = has_expired_snapshots_ && instance->is_compaction_cancelled();
    if (!replaced_snapshots_.has_old_snapshot(flush_time)) {
      return is_repeat_due ? instance->get_reclaimable_bytes() : 0;
    }
    return resources_.runtime.run_blocking([&] {
      const bool is_compaction_delayed =
          is_repeat_due || replaced_snapshots_.has_old_snapshot_in(flush_time, *instance);
      return (is_compaction_delayed ? instance->get_reclaimable_bytes() : 0) +
             replaced_snapshots_.count_deleted_bytes(flush_time, *instance);
    });
  }

  void expire_old_snapshots(TimePoint flush_time) override {
    if (resources_.runtime.run_blocking(
            [&] { return replaced_snapshots_.expire_snapshots(flush_time); })) {
      has_expired_snapshots_ = true;
    }
    // A compaction that had to keep their versions may have run out of space, or may yet do so.
    const std::lock_guard guard(flush_mutex_);
    if (instance_->is_compaction_cancelled() && has_expired_snapshots_.exchange(false)) {
      repeat_compaction();
    }
  }

  Result<SnapshotFiles> create_snapshot_files(const std::string& output_directory) override {
    const std::lock_guard guard(flush_mutex_);
    if (instance_ != nullptr) {
      TDB_TRY(ensure_writable());
    }
    return resources_.runtime.run_blocking([&]() -> Result<SnapshotFiles> {
      SnapshotFiles snapshot;
      TDB_TRY(resources_.file_system.create_directory(output_directory));
      if (instance_ != nullptr) {
        TDB_ASSIGN(const FlushedState state, instance_->read_state());
        snapshot.sequence = state.sequence;
        TDB_ASSIGN(snapshot.files, instance_->link_files(output_directory));
      }
      return snapshot;
    });
  }

  Result<void> verify_files(FileFilter is_verified) override {
    std::unique_lock lock(flush_mutex_);
    if (instance_ == nullptr) {
      return {};
    }
    TDB_TRY(repair_manifest());
    // Files are verified by name, and an instance that has failed does not know which are live.
    if (was_opened_for_writing_) {
      TDB_TRY(ensure_writable());
    }
    const std::shared_ptr<Instance> instance = instance_;
    lock.unlock();
    Result<void> result = resources_.runtime.run_blocking(
        [&] { return instance->run_checked([&] { return instance->verify_files(is_verified); }); });
    if (result.ok()) {
      return {};
    }
    // Nor does one that was replaced meanwhile, as a read-only one is by the first flush.
    lock.lock();
    const bool was_replaced = instance != instance_;
    lock.unlock();
    return was_replaced ? verify_files(is_verified) : result;
  }

 private:
  // Returns null unless a commit up to `through` awaits its ingestion.
  std::shared_ptr<PendingIngestion> find_pending_ingestion(Sequence through) const {
    const std::lock_guard guard(generation_lock_);
    return pending_ != nullptr && pending_->get_sequence() <= through ? pending_ : nullptr;
  }

  // Requires: `write_lock_`.
  void update_unflushed_bytes() {
    const Generation::Layers& layers = generation_->layers;
    set_unflushed_bytes(staged_sequence_ == layers.disk_sequence ? 0 : layers.get_memtable_bytes());
  }

  void set_unflushed_bytes(std::size_t byte_count) {
    if (const std::size_t old_count = get_unflushed_bytes(); byte_count != old_count) {
      unflushed_bytes_ = byte_count;
      resources_.unflushed_bytes += byte_count - old_count;
    }
  }

  // Takes `write_lock_` without spinning for the length of a large stage().
  void lock_writes() TDB_ACQUIRE(write_lock_) {
    while (!write_lock_.try_lock()) {
      resources_.runtime.sleep_for(20us);
    }
  }

  void retire_memtables(const Generation::Layers& layers, const Generation::Layers& successor) {
    for (const Memtable* memtable : {&std::as_const(*layers.active), layers.frozen.get()}) {
      if (memtable != nullptr && memtable != successor.active.get() &&
          memtable != successor.frozen.get()) {
        memtable->get_pinnable_memory().retire(memtable->get_allocated_bytes(),
                                               resources_.retired_bytes);
      }
    }
  }

  // Returns the previous generation, to be destroyed without locks.
  // Requires: `flush_mutex_` and `write_lock_`.
  std::shared_ptr<const Generation> replace_generation(Generation::Layers layers) {
    std::shared_ptr<const Generation> generation =
        std::make_shared<Generation>(resources_, std::move(layers));
    generation_->is_current = false;
    {
      const std::lock_guard guard(generation_lock_);
      generation_.swap(generation);
      flushed_sequence_ = generation_->layers.disk_sequence;
      if (pending_ != nullptr && pending_->get_sequence() <= flushed_sequence_) {
        pending_.reset();
      }
    }
    if (const auto& disk = generation->layers.disk;
        disk != nullptr && disk != generation_->layers.disk) {
      replaced_snapshots_.add_snapshot(disk, resources_.runtime.now());
    }
    update_unflushed_bytes();
    retire_memtables(generation->layers, generation_->layers);
    return generation;
  }

  // The remaining functions require `flush_mutex_`.

  void install_generation(Generation::Layers layers) {
    std::shared_ptr<const Generation> previous;
    lock_writes();
    const std::unique_lock lock(write_lock_, std::adopt_lock);
    previous = replace_generation(std::move(layers));
  }

  // Installs `layers` after adding the commits above `after` to their active memtable. Published
  // commits are immutable, so most of the copying does not hold up stage().
  void install_with_newer_commits(Generation::Layers layers, Sequence after) {
    const Memtable& source = *generation_->layers.active;
    const std::uint64_t published = to_number(published_sequence_.load());
    if (published > to_number(after)) {
      resources_.runtime.run_blocking(
          [&] { source.copy_writes(to_number(after), published, *layers.active); });
    }
    std::shared_ptr<const Generation> previous;
    lock_writes();
    const std::unique_lock lock(write_lock_, std::adopt_lock);
    source.copy_writes(published, Memtable::kNewest, *layers.active);
    previous = replace_generation(std::move(layers));
  }

  void freeze_memtable(Sequence through) {
    Generation::Layers layers = generation_->layers;
    layers.frozen = std::exchange(layers.active, std::make_shared<Memtable>());
    layers.frozen_sequence = through;
    install_with_newer_commits(std::move(layers), through);
  }

  // Merges both memtables into a new active one.
  void unfreeze_memtable() {
    Generation::Layers layers = generation_->layers;
    const Sequence through = layers.frozen_sequence;
    layers.active = std::make_shared<Memtable>();
    resources_.runtime.run_blocking(
        [&] { layers.frozen->copy_writes(0, to_number(through), *layers.active); });
    layers.frozen.reset();
    install_with_newer_commits(std::move(layers), through);
  }

  Result<void> flush_memtable(Sequence through, std::string_view metadata,
                              std::span<const std::string> prepared_paths) {
    TDB_TRY(repair_manifest());
    TDB_TRY(ensure_writable());
    freeze_memtable(through);
    Result<void> status = resources_.runtime.run_blocking(
        [&] { return flush_frozen_memtable(metadata, prepared_paths); });
    if (!status.ok()) {
      unfreeze_memtable();
    }
    return status;
  }

  Result<void> flush_frozen_memtable(std::string_view metadata,
                                     std::span<const std::string> prepared_paths) {
    const Generation::Layers previous = generation_->layers;
    Generation::Layers layers = previous;
    const bool has_tombstones = layers.frozen->get_newest_tombstone() != nullptr;
    const auto ingestion = find_pending_ingestion(layers.frozen_sequence);
    if (has_tombstones || ingestion != nullptr) {
      layers.cache_owner = resources_.row_cache.create_owner();
    }
    TDB_ASSIGN(layers.disk, write_to_disk(layers, metadata, prepared_paths));
    layers.disk_sequence = layers.frozen_sequence;
    layers.frozen.reset();
    install_generation(std::move(layers));
    if (previous.disk != nullptr && !has_tombstones) {
      keep_unchanged_pages(previous, ingestion.get());
    }
    return {};
  }

  // Moves the cached pages in which the last flush wrote no key to the new flushed state.
  void keep_unchanged_pages(const Generation::Layers& previous, const PendingIngestion* ingestion) {
    MemtableIterator iterator;
    generation_->layers.disk->get_pages().adopt_pages(
        previous.disk->get_pages(), [&](KeyRange range) {
          iterator.seek(previous.frozen.get(), range, Direction::kReverse,
                        to_number(previous.frozen_sequence));
          return std::max(iterator.get_version() ? std::optional(iterator.get_key()) : std::nullopt,
                          ingestion != nullptr ? ingestion->find_last_key(range) : std::nullopt);
        });
  }

  // Writes only the newest version of each key, and brings the row cache up to date with it.
  void write_frozen_memtable(const Generation::Layers& layers, Writer& writer) {
    const Memtable& memtable = *layers.frozen;
    const std::uint64_t max_number = to_number(layers.frozen_sequence);
    for (const Memtable::RangeTombstone* tombstone = memtable.get_newest_tombstone();
         tombstone != nullptr; tombstone = tombstone->older) {
      if (tombstone->number <= max_number) {
        writer.erase_range(tombstone->range);
      }
    }
    MemtableIterator iterator;
    iterator.seek(&memtable, {}, Direction::kForward, max_number);
    while (const Memtable::Version* version = iterator.get_version()) {
      const HashedKey key = version->get_node().get_hashed_key();
      resources_.row_cache.prefetch_set(layers.cache_owner.id, key);
      iterator.advance();  // Its cache misses overlap with the prefetch.
      if (version->get_number() >= memtable.find_tombstone(key.bytes, max_number)) {
        writer.write(key.bytes, version->get_value());
        resources_.row_cache.update(layers.cache_owner.id, key, layers.frozen_sequence,
                                    version->get_value());
      }
    }
  }

  Result<std::shared_ptr<const DiskSnapshot>> write_to_disk(
      const Generation::Layers& layers, std::string_view metadata,
      std::span<const std::string> prepared_paths) {
    TDB_TRY(ensure_writable());
    SstBuilder builder(*instance_);
    builder.write_state(layers.frozen_sequence, metadata);
    write_frozen_memtable(layers, builder);
    if (const Result<void> status = builder.ingest_files(prepared_paths); !status.ok()) {
      // The MANIFEST may hold a record whose sync failed. A new instance will rewrite it.
      TDB_PROBE("engine.flush_failed");
      instance_->retire();
      return status.error();
    }
    ++resources_.flush_count;
    const std::lock_guard guard(metadata_mutex_);
    metadata_ = metadata;
    return std::make_shared<const DiskSnapshot>(instance_);
  }

  // Rewrites CURRENT and the MANIFEST from memory, if they are damaged or unreadable.
  Result<void> repair_manifest() {
    const auto compare = [&] {
      return manifest_->compare_files(resources_.file_system, directory_);
    };
    if (instance_ == nullptr || resources_.runtime.run_blocking(compare).ok()) {
      return {};
    }
    instance_->retire();  // A compaction may have been replacing the MANIFEST.
    if (const Result<void> result = resources_.runtime.run_blocking(compare); !result.ok()) {
      TDB_PROBE("engine.manifest_repaired");
      log_error("rewriting the MANIFEST from memory: {}", result.error().message);
    }
    return replace_instance();
  }

  // The next flush repeats and reports a failure.
  void repeat_compaction() {
    const std::uint64_t live_bytes = instance_->get_live_bytes();
    if (replace_instance().ok()) {
      resources_.runtime.run_blocking([&] { instance_->reclaim_space(live_bytes); });
    }
  }

  // Also moves reads to the new instance, because the old one keeps replaced files open.
  Result<void> replace_instance() {
    instance_->retire();
    TDB_TRY(ensure_writable());
    return resources_.runtime.run_blocking([&]() -> Result<void> {
      TDB_ASSIGN(const FlushedState state, instance_->read_state());
      // A failed flush may have taken effect.
      if (state.sequence == flushed_sequence_) {
        Generation::Layers layers = generation_->layers;
        layers.disk = std::make_shared<DiskSnapshot>(instance_);
        install_generation(std::move(layers));
      }
      return {};
    });
  }

  Result<void> ensure_writable() {
    if (instance_ != nullptr) {
      if (instance_->is_writable()) {
        return {};
      }
      instance_->retire();
      has_read_error_ |= instance_->take_read_error();
      // Later flushes go on without compactions, which would all fail.
      if (Result<void> damage = instance_->get_damage();
          !damage.ok() && !std::exchange(is_damaged_, true)) {
        return damage;
      }
    }
    was_opened_for_writing_ = true;
    return resources_.runtime.run_blocking([&]() -> Result<void> {
      TDB_ASSIGN(instance_, Instance::open(resources_, directory_,
                                           is_damaged_ ? Instance::Mode::kIngestOnly
                                                       : Instance::Mode::kWritable,
                                           manifest_));
      return {};
    });
  }

  SharedResources& resources_;
  const std::string directory_;
  const std::shared_ptr<ManifestCache> manifest_ = std::make_shared<ManifestCache>();
  const std::shared_ptr<ReadRecorder> read_recorder_ = std::make_shared<ReadRecorder>();

  ReplacedSnapshots replaced_snapshots_;
  std::atomic<bool> has_expired_snapshots_ = false;  // Since the last repeat of a compaction.

  // Lock order: `flush_mutex_`, `write_lock_`, `generation_lock_`. Replacing `generation_` takes
  // all three, so any one of them suffices to read it.
  Mutex flush_mutex_;
  std::shared_ptr<Instance> instance_;   // Guarded by `flush_mutex_`. Null without files.
  bool was_opened_for_writing_ = false;  // Guarded by `flush_mutex_`.
  bool is_damaged_ = false;              // Guarded by `flush_mutex_`.
  bool has_read_error_ = false;          // Guarded by `flush_mutex_`.
  Sequence compacted_sequence_{};        // Guarded by `flush_mutex_`.
  SpinLock write_lock_;
  std::atomic<std::size_t> unflushed_bytes_ = 0;
  alignas(64) mutable SpinLock generation_lock_;
  std::shared_ptr<const Generation> generation_;
  std::shared_ptr<PendingIngestion> pending_ TDB_GUARDED_BY(generation_lock_);
  std::span<const std::string> pending_paths_;  // Constant while `pending_` is set.
  std::atomic<Sequence> staged_sequence_{};
  std::atomic<Sequence> published_sequence_{};

  alignas(64) std::atomic<Sequence> flushed_sequence_{};
  mutable Mutex metadata_mutex_;
  std::string metadata_;
};

}  // namespace

Result<std::unique_ptr<Engine>> Engine::open(Environment& environment, std::string directory) {
  SharedResources& resources = environment.get_resources();
  auto engine = std::make_unique<LayeredEngine>(resources, std::move(directory));
  TDB_TRY(resources.runtime.run_blocking([&] { return engine->load(); }));
  return engine;
}

bool is_sst_file_name(std::string_view name) {
  return name.ends_with(".sst") || name.ends_with(kStagingSuffix);
}

Result<void> verify_sst_file(Environment& environment, const std::string& directory,
                             const std::string& name) {
  Instance instance(environment.get_resources(), directory, Instance::Mode::kReadOnly);
  return instance.run_checked([&] { return instance.verify_file(name); });
}

}  // namespace tenantdb::engine
