// The production commit path, below SQL.

#include <atomic>
#include <vector>

#include "backend.h"
#include "base/task_group.h"
#include "txn/store.h"

namespace tenantdb::experiment {
namespace {

constexpr SpaceId kRowSpace{1};
constexpr SpaceId kIndexSpace{2};
constexpr SpaceId kBlobSpace{3};
constexpr std::size_t kShippedBatchBytes = std::size_t{256} << 10;

txn::CopyKey get_copy_key(std::uint32_t account) {
  return {AccountId{account}, CopyId{1}};
}

class StoreBackend final : public Backend {
 public:
  StoreBackend(Runtime& runtime, const Dataset& dataset, Duration checkpoint_interval)
      : runtime_(runtime),
        dataset_(dataset),
        checkpoint_interval_(checkpoint_interval),
        store_(open_store("owner")) {
    for (std::uint32_t account = 0; account <= dataset.account_count; ++account) {
      store_->create_copy(get_copy_key(account), {}).value();
    }
    serve_accounts();
  }

  void increment_row(RowId id) override {
    const txn::Space rows{DatabaseId{id.database + 1}, kRowSpace};
    const txn::Space index{rows.database, kIndexSpace};
    const auto manager = accounts_[id.account]->get_transactions().value();
    const auto transaction = manager->begin({.is_single_statement = true});
    transaction->begin_statement({}).value();
    std::string key;
    append_big_endian(key, id.row);
    std::string buffer;
    const auto before = transaction->get(rows, key, buffer, {txn::LockMode::kExclusive}).value();
    const std::uint64_t counter = decode_counter(before);
    transaction->put(rows, key, before, encode_row(counter + 1, runtime_.generate_random()))
        .value();
    if (counter > 0) {
      transaction->erase(index, encode_index_key(counter, id.row), "").value();
    }
    transaction->put(index, encode_index_key(counter + 1, id.row), std::nullopt, "").value();
    transaction->commit().value();
  }

  bool insert_blob(std::string_view value) override {
    const auto manager = accounts_.back()->get_transactions().value();
    const auto transaction = manager->begin({.is_single_statement = true});
    transaction->begin_statement({}).value();
    const std::string key = std::to_string(++blob_count_);
    transaction->put({DatabaseId{1}, kBlobSpace}, key, std::nullopt, value).value();
    transaction->commit().value();
    return true;
  }

  std::uint64_t get_sync_count() override { return store_->get_statistics().wal_sync_count; }

  std::optional<double> measure_replay() override {
    const auto store = open_store("replica");
    const auto replica = store->create_copy(get_copy_key(0), {}).value();
    const auto stream = accounts_[0]->open_stream(Sequence{0}, txn::StreamEnd::kApplied).value();
    const TimePoint start_time = runtime_.now();
    for (std::string records; stream->read_records(records, kShippedBatchBytes).value() > 0;
         records.clear()) {
      replica->append_records(records).value();
      replica->commit_through(stream->get_sequence());
    }
    replica->wait_until_applied(stream->get_sequence(), kNoDeadline).value();
    return static_cast<double>(to_number(stream->get_sequence())) /
           to_seconds(runtime_.now() - start_time);
  }

  void restart() override {
    accounts_.clear();
    store_.reset();
    store_ = open_store("owner");
    serve_accounts();
  }

  std::uint64_t sum_counters() override {
    std::uint64_t sum = 0;
    for (const std::shared_ptr<txn::Account>& account : accounts_) {
      account->verify_contents().value();
      const auto cursor = account->get_snapshot()->open_cursor({});
      while (cursor->next().value()) {
        sum +=
            txn::get_key_space(cursor->key()).id == kRowSpace ? decode_counter(cursor->value()) : 0;
      }
    }
    return sum;
  }

 private:
  std::unique_ptr<txn::Store> open_store(const std::string& name) {
    return txn::Store::open(runtime_, get_posix_file_system(),
                            {.directory = dataset_.directory + "/" + name,
                             .checkpoint_interval = checkpoint_interval_,
                             .log_retention_bytes = std::uint64_t{1} << 40})
        .value();
  }

  void serve_accounts() {
    accounts_ = store_->list_copies();
    run_in_parallel(runtime_, accounts_.size(), 16, [&](std::size_t index) {
      accounts_[index]->become_owner({}).value();
      accounts_[index]->get_transactions().value();
    });
  }

  Runtime& runtime_;
  const Dataset dataset_;
  const Duration checkpoint_interval_;
  std::unique_ptr<txn::Store> store_;
  std::vector<std::shared_ptr<txn::Account>> accounts_;  // The last one takes the blobs.
  std::atomic<std::uint64_t> blob_count_ = 0;
};

}  // namespace

std::unique_ptr<Backend> create_store_backend(Runtime& runtime, const Dataset& dataset,
                                              Duration checkpoint_interval) {
  return std::make_unique<StoreBackend>(runtime, dataset, checkpoint_interval);
}

}  // namespace tenantdb::experiment
