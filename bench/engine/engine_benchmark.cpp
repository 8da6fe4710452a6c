// Times the engine beside RocksDB used directly, on one thread and on the same operations.
// Usage: tenantdb-engine-benchmark SCRATCH_DIRECTORY

#include <absl/functional/function_ref.h>
#include <absl/random/zipf_distribution.h>
#include <rocksdb/cache.h>
#include <rocksdb/db.h>
#include <rocksdb/filter_policy.h>
#include <rocksdb/table.h>

#include <algorithm>
#include <random>

#include "base/coding.h"
#include "base/system_runtime.h"
#include "engine/engine.h"

namespace tenantdb::engine {
namespace {

constexpr std::uint64_t kRowCount = 500'000;
constexpr std::size_t kPrefixBytes = 8;
constexpr std::size_t kRowBytes = 192;
constexpr std::size_t kOperationCount = 200'000;
constexpr std::size_t kScanCount = 20'000;
constexpr std::uint64_t kScanRows = 100;

std::string make_key(std::uint64_t row) {
  std::string key(kPrefixBytes, '\1');
  append_big_endian(key, row);
  return key;
}

class Subject {
 public:
  virtual ~Subject() = default;
  virtual void commit_row(std::string_view key, std::string_view value) = 0;
  virtual void flush() = 0;
  // These take a snapshot, as a statement does, and return the number of value bytes.
  virtual std::size_t read_row(std::string_view key) = 0;
  virtual std::size_t scan_rows(KeyRange range) = 0;
};

class EngineSubject final : public Subject {
 public:
  EngineSubject(Runtime& runtime, const std::string& directory)
      : environment_(runtime, get_posix_file_system()),
        engine_(Engine::open(environment_, directory).value()) {}

  void commit_row(std::string_view key, std::string_view value) override {
    const Sequence sequence = get_successor(engine_->get_staged_sequence());
    engine_->stage(sequence, [&](Writer& writer) { writer.write(key, value); });
    engine_->publish(sequence);
  }
  void flush() override { engine_->flush(engine_->get_published_sequence(), "").value(); }
  std::size_t read_row(std::string_view key) override {
    return engine_->get_snapshot().get(key, buffer_, kPrefixBytes)->value.value_or("").size();
  }
  std::size_t scan_rows(KeyRange range) override {
    std::size_t byte_count = 0;
    for (const auto cursor = engine_->get_snapshot().open_cursor(range, Direction::kForward,
                                                                 ScanKind::kInteractive);
         cursor->next().value();) {
      byte_count += cursor->value().size();
    }
    return byte_count;
  }

 private:
  Environment environment_;
  std::unique_ptr<Engine> engine_;
  std::string buffer_;
};

// RocksDB's own memtable without a WAL, with Bloom filters and an ample block cache.
class RocksDbSubject final : public Subject {
 public:
  explicit RocksDbSubject(const std::string& directory) {
    rocksdb::BlockBasedTableOptions table_options;
    table_options.block_cache = rocksdb::NewLRUCache(std::size_t{512} << 20);
    table_options.filter_policy.reset(rocksdb::NewBloomFilterPolicy(10));
    rocksdb::Options options;
    options.create_if_missing = true;
    options.write_buffer_size = std::size_t{256} << 20;
    options.compression = rocksdb::kLZ4Compression;
    options.table_factory.reset(rocksdb::NewBlockBasedTableFactory(table_options));
    rocksdb::DB* db = nullptr;
    check_status(rocksdb::DB::Open(options, directory, &db));
    db_.reset(db);
    write_options_.disableWAL = true;
  }

  void commit_row(std::string_view key, std::string_view value) override {
    check_status(db_->Put(write_options_, key, value));
  }
  void flush() override { check_status(db_->Flush({})); }
  std::size_t read_row(std::string_view key) override {
    return db_->Get({}, key, &buffer_).ok() ? buffer_.size() : 0;
  }
  std::size_t scan_rows(KeyRange range) override {
    const rocksdb::Slice upper_bound = range.upper;
    rocksdb::ReadOptions options;
    options.iterate_upper_bound = &upper_bound;
    const std::unique_ptr<rocksdb::Iterator> iterator(db_->NewIterator(options));
    std::size_t byte_count = 0;
    for (iterator->Seek(range.lower); iterator->Valid(); iterator->Next()) {
      byte_count += iterator->value().size();
    }
    return byte_count;
  }

 private:
  static void check_status(const rocksdb::Status& status) {
    TDB_CHECK(status.ok(), "{}", status.ToString());
  }

  std::unique_ptr<rocksdb::DB> db_;
  rocksdb::WriteOptions write_options_;
  std::string buffer_;
};

class Benchmark {
 public:
  Benchmark(Runtime& runtime, Subject& subject) : runtime_(runtime), subject_(subject) {
    absl::zipf_distribution<std::uint64_t> zipf(kRowCount - 1, 1.01);
    for (std::size_t index = 0; index < kOperationCount; ++index) {
      uniform_rows_.push_back(random_() % kRowCount);
      skewed_rows_.push_back(zipf(random_));
    }
  }

  void run() {
    measure("insert", kRowCount, [&](std::size_t row) { write_row(row); });
    measure("flush of the inserts", 1, [&](std::size_t) { subject_.flush(); });
    // Both warm the caches. The stride visits each row once.
    measure("first read of each row", kRowCount,
            [&](std::size_t index) { subject_.read_row(make_key(index * 7919 % kRowCount)); });
    measure("first scan of each row", kRowCount / kScanRows, [&](std::size_t index) {
      subject_.scan_rows({make_key(index * kScanRows), make_key((index + 1) * kScanRows)});
    });
    measure_reads("flushed");
    measure("update, skewed", kOperationCount, [&](auto index) { write_row(skewed_rows_[index]); });
    measure_reads("updated");
    measure("flush of the updates", 1, [&](std::size_t) { subject_.flush(); });
    measure("read beyond the last row", kOperationCount, [&](std::size_t index) {
      TDB_CHECK(subject_.read_row(make_key(kRowCount + index)) == 0, "index={}", index);
    });
  }

 private:
  void write_row(std::uint64_t row) {
    std::string value;
    while (value.size() < kRowBytes) {
      append_fixed(value, random_());
    }
    subject_.commit_row(make_key(row), value);
  }

  void measure_reads(const char* state) {
    for (const auto* rows : {&uniform_rows_, &skewed_rows_}) {
      const char* distribution = rows == &uniform_rows_ ? "uniform" : "skewed";
      measure(fmt::format("read, {}, {}", state, distribution), kOperationCount, [&](auto index) {
        TDB_CHECK(subject_.read_row(make_key((*rows)[index])) == kRowBytes, "index={}", index);
      });
      measure(fmt::format("scan, {}, {}", state, distribution), kScanCount, [&](auto index) {
        const std::uint64_t first = std::min((*rows)[index], kRowCount - kScanRows);
        const std::size_t byte_count =
            subject_.scan_rows({make_key(first), make_key(first + kScanRows)});
        TDB_CHECK(byte_count == kScanRows * kRowBytes, "first={}", first);
      });
    }
  }

  void measure(std::string_view name, std::size_t count,
               absl::FunctionRef<void(std::size_t)> operation) {
    const TimePoint start = runtime_.now();
    for (std::size_t index = 0; index < count; ++index) {
      operation(index);
    }
    fmt::print("  {:<28}{:>12.2f} us\n", name,
               1e6 * to_seconds(runtime_.now() - start) / static_cast<double>(count));
  }

  Runtime& runtime_;
  Subject& subject_;
  std::mt19937_64 random_{1};
  std::vector<std::uint64_t> uniform_rows_;
  std::vector<std::uint64_t> skewed_rows_;
};

void run_benchmarks(const std::string& parent_directory) {
  SystemRuntime runtime(1);
  const std::string directory = fmt::format("{}/{:x}", parent_directory, runtime.generate_random());
  {
    fmt::print("engine\n");
    EngineSubject subject(runtime, directory);
    Benchmark(runtime, subject).run();
  }
  remove_tree(get_posix_file_system(), directory).value();
  {
    fmt::print("RocksDB\n");
    RocksDbSubject subject(directory);
    Benchmark(runtime, subject).run();
  }
  remove_tree(get_posix_file_system(), directory).value();
}

}  // namespace
}  // namespace tenantdb::engine

int main(int argument_count, char** arguments) {
  if (argument_count != 2) {
    fmt::print(stderr, "usage: {} SCRATCH_DIRECTORY\n", arguments[0]);
    return 2;
  }
  tenantdb::engine::run_benchmarks(arguments[1]);
}
