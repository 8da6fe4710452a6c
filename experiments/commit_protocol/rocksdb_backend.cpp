// Both forms of two-phase commit on plain RocksDB and the production WAL, so that only the protocol
// differs. Neither has change log files or checkpoints.

#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>
#include <rocksdb/utilities/transaction_db.h>
#include <rocksdb/utilities/write_batch_with_index.h>

#include <atomic>
#include <vector>

#include "backend.h"
#include "wal/wal.h"

namespace tenantdb::experiment {
namespace {

constexpr std::size_t kRowLockCount = 1 << 20;
constexpr char kRowTag = 'r';
constexpr char kIndexTag = 'i';

void check_status(const rocksdb::Status& status) {
  TDB_CHECK(status.ok(), "{}", status.ToString());
}

// One RocksDB instance, with group commit for its own WAL.
struct Instance {
  // Returns once everything written before the call is durable.
  void sync_wal(Runtime& runtime) {
    std::unique_lock lock(mutex);
    const std::uint64_t needed_count = started_count + 1;
    while (finished_count < needed_count) {
      if (started_count > finished_count) {
        sync_finished.wait(lock);
        continue;
      }
      ++started_count;
      lock.unlock();
      check_status(runtime.run_blocking([this] { return db->FlushWAL(/*sync=*/true); }));
      lock.lock();
      ++finished_count;
      sync_finished.notify_all();
    }
  }

  std::unique_ptr<rocksdb::TransactionDB> db;
  SpinLock mutex;
  ConditionVariable sync_finished;
  std::uint64_t started_count = 0;
  std::uint64_t finished_count = 0;
};

class RocksDbBackend final : public Backend {
 public:
  RocksDbBackend(Runtime& runtime, const Dataset& dataset, RocksDbOptions options)
      : runtime_(runtime),
        dataset_(dataset),
        options_(options),
        instances_(options.has_instance_per_account ? dataset.account_count : 1),
        row_locks_(kRowLockCount) {
    write_options_.disableWAL = !options.has_durable_prepare;
    create_directories(get_posix_file_system(), dataset.directory + "/wal").value();
    recover();
  }

  void increment_row(RowId id) override {
    const std::string key = get_key(id, kRowTag) + encode_index_key(0, id.row);
    const std::lock_guard row_lock(row_locks_[std::hash<std::string>()(key) % kRowLockCount]);
    const auto instance_index = static_cast<std::uint32_t>(id.account % instances_.size());
    Instance& instance = instances_[instance_index];
    std::string before;
    const bool exists = instance.db->Get({}, key, &before).ok();
    const std::uint64_t counter = exists ? decode_counter(before) : 0;

    const std::unique_ptr<rocksdb::Transaction> transaction = begin_transaction(instance);
    check_status(transaction->Put(key, encode_row(counter + 1, runtime_.generate_random())));
    check_status(transaction->Delete(get_key(id, kIndexTag) + encode_index_key(counter, id.row)));
    check_status(
        transaction->Put(get_key(id, kIndexTag) + encode_index_key(counter + 1, id.row), ""));

    // Both forms log the images, since a change log needs them.
    const std::string name = std::to_string(++transaction_count_);
    std::string entry;
    append_fixed(entry, instance_index);
    append_length_prefixed(entry, name);
    append_length_prefixed(entry, transaction->GetWriteBatch()->GetWriteBatch()->Data());
    if (options_.has_durable_prepare) {
      check_status(transaction->SetName(name));
      check_status(transaction->Prepare());
      instance.sync_wal(runtime_);
    }
    wal_->append(entry, before);
    wal_->sync().value();
    check_status(transaction->Commit());
  }

  std::uint64_t get_sync_count() override {
    std::uint64_t sync_count = wal_->get_statistics().sync_count;
    for (Instance& instance : instances_) {
      const std::lock_guard guard(instance.mutex);
      sync_count += instance.finished_count;
    }
    return sync_count;
  }

  void restart() override {
    if (options_.has_durable_prepare) {
      leave_undecided_transaction();
    }
    wal_.reset();
    for (Instance& instance : instances_) {
      instance.db.reset();
    }
    recover();
  }

  std::uint64_t sum_counters() override {
    std::uint64_t sum = 0;
    for (Instance& instance : instances_) {
      const std::unique_ptr<rocksdb::Iterator> iterator(instance.db->NewIterator({}));
      for (iterator->SeekToFirst(); iterator->Valid(); iterator->Next()) {
        sum += iterator->value().empty() ? 0 : decode_counter(iterator->value().ToStringView());
      }
    }
    return sum;
  }

 private:
  static std::string get_key(RowId id, char tag) {
    std::string key;
    append_big_endian(key, id.account);
    append_big_endian(key, id.database);
    return key + tag;
  }

  std::unique_ptr<rocksdb::Transaction> begin_transaction(Instance& instance) const {
    rocksdb::TransactionOptions options;
    options.skip_concurrency_control = true;  // RocksDB's lock waits would block the event loop.
    return std::unique_ptr<rocksdb::Transaction>(
        instance.db->BeginTransaction(write_options_, options));
  }

  // Recovery must roll it back, or the sum of the counters is wrong.
  void leave_undecided_transaction() {
    const auto transaction = begin_transaction(instances_.front());
    check_status(transaction->Put("undecided", encode_row(1, 0)));
    check_status(transaction->SetName("undecided"));
    check_status(transaction->Prepare());
    instances_.front().sync_wal(runtime_);
  }

  void open_instance(std::size_t index) {
    rocksdb::Options options;
    options.create_if_missing = true;
    options.manual_wal_flush = true;
    options.two_write_queues = true;
    options.allow_fallocate = instances_.size() == 1;
    options.avoid_flush_during_shutdown = true;
    options.max_background_jobs = 4;
    options.arena_block_size = 64 << 10;
    options.compression = rocksdb::kLZ4Compression;
    rocksdb::BlockBasedTableOptions table_options;
    table_options.block_cache = block_cache_;
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
    rocksdb::TransactionDB* db = nullptr;
    check_status(rocksdb::TransactionDB::Open(
        options, {}, fmt::format("{}/engine-{}", dataset_.directory, index), &db));
    instances_[index].db.reset(db);
  }

  // With durable prepares, the WAL says which prepared transactions commit. Without, it is redone.
  void recover() {
    run_in_parallel(runtime_, instances_.size(), 16, [this](std::size_t index) {
      runtime_.run_blocking([&] { open_instance(index); });
    });
    const auto visit_entry = [this](std::string_view entry) {
      ByteReader reader(entry);
      rocksdb::TransactionDB& db = *instances_[reader.read_fixed<std::uint32_t>()].db;
      const std::string name(reader.read_length_prefixed());
      if (!options_.has_durable_prepare) {
        rocksdb::WriteBatch batch{std::string(reader.read_length_prefixed())};
        check_status(db.GetBaseDB()->Write(write_options_, &batch));
      } else if (const std::unique_ptr<rocksdb::Transaction> prepared{
                     db.GetTransactionByName(name)}) {
        check_status(prepared->Commit());
      }
      return Result<void>();
    };
    const wal::WalOptions options{.directory = dataset_.directory + "/wal",
                                  .segment_bytes = std::uint64_t{16} << 20,
                                  .incarnation = ++incarnation_};
    wal_ = wal::Wal::open(runtime_, get_posix_file_system(), options, Lsn{0}, visit_entry).value();
    for (Instance& instance : instances_) {
      std::vector<rocksdb::Transaction*> undecided;
      instance.db->GetAllPreparedTransactions(&undecided);
      for (rocksdb::Transaction* transaction : undecided) {
        check_status(std::unique_ptr<rocksdb::Transaction>(transaction)->Rollback());
      }
    }
  }

  Runtime& runtime_;
  const Dataset dataset_;
  const RocksDbOptions options_;
  const std::shared_ptr<rocksdb::Cache> block_cache_ = rocksdb::NewLRUCache(512 << 20);
  rocksdb::WriteOptions write_options_;
  std::vector<Instance> instances_;
  std::vector<Mutex> row_locks_;
  std::unique_ptr<wal::Wal> wal_;
  std::uint64_t incarnation_ = 0;
  std::atomic<std::uint64_t> transaction_count_ = 0;
};

}  // namespace

std::unique_ptr<Backend> create_rocksdb_backend(Runtime& runtime, const Dataset& dataset,
                                                RocksDbOptions options) {
  return std::make_unique<RocksDbBackend>(runtime, dataset, options);
}

}  // namespace tenantdb::experiment
