// Times durable transactions on one account of a Store, without SQL or a network, or measures the
// memory that a 1 GB transaction needs.
// Usage: tenantdb-transaction-benchmark SCRATCH_DIRECTORY (THREAD_COUNT | large)

#include <sys/resource.h>

#include <atomic>
#include <string>

#include "base/system_runtime.h"
#include "base/task_group.h"
#include "txn/store.h"

namespace tenantdb::txn {
namespace {

constexpr Space kTable{DatabaseId{1}, SpaceId{1}};
constexpr std::uint64_t kRowCount = 100'000;
constexpr std::size_t kRowBytes = 192;
constexpr std::size_t kSessionsPerThread = 32;
constexpr Duration kRunTime = 2s;

std::string make_key(std::uint64_t row) {
  std::string key;
  append_big_endian(key, row);
  return key;
}

long get_peak_resident_mebibytes() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return usage.ru_maxrss / 1024;
}

class Benchmark {
 public:
  Benchmark(Runtime& runtime, Account& account) : runtime_(runtime), account_(account) {}

  void run(bool is_large) {
    if (is_large) {
      return measure_large_transaction();
    }
    run_statement([&](Transaction& transaction) { insert_rows(transaction, kTable, kRowCount); });
    measure("point read", [&](Transaction& transaction) {
      std::string buffer;
      transaction.lock_space(kTable, SpaceLockMode::kMetadata).value();
      TDB_CHECK(transaction.get(kTable, make_key(draw_row()), buffer).value(), "row is missing");
    });
    measure("update", [&](Transaction& transaction) { update_row(transaction, draw_row()); });
    measure("update of one row", [&](Transaction& transaction) { update_row(transaction, 0); });
  }

 private:
  using Statement = absl::FunctionRef<void(Transaction&)>;

  std::uint64_t draw_row() { return runtime_.generate_random() % kRowCount; }

  std::string draw_value() {
    std::string value;
    while (value.size() < kRowBytes) {
      append_fixed(value, runtime_.generate_random());
    }
    return value;
  }

  void run_statement(Statement statement) {
    const auto transaction =
        account_.get_transactions().value()->begin({.is_single_statement = true});
    transaction->begin_statement({}).value();
    statement(*transaction);
    transaction->commit().value();
  }

  void insert_rows(Transaction& transaction, Space space, std::uint64_t row_count) {
    for (std::uint64_t row = 0; row < row_count; ++row) {
      transaction.put(space, make_key(row), std::nullopt, draw_value()).value();
    }
  }

  void update_row(Transaction& transaction, std::uint64_t row) {
    std::string buffer;
    const std::string key = make_key(row);
    transaction.lock_space(kTable, SpaceLockMode::kIntentionExclusive).value();
    const auto before = transaction.get(kTable, key, buffer, {LockMode::kExclusive}).value();
    transaction.put(kTable, key, before, draw_value()).value();
  }

  void measure_large_transaction() {
    const long initial_mebibytes = get_peak_resident_mebibytes();
    const TimePoint start = runtime_.now();
    run_statement([&](Transaction& transaction) {
      insert_rows(transaction, {DatabaseId{2}, SpaceId{1}}, 1'000'000'000 / (8 + kRowBytes));
    });
    fmt::print("{:<20}{:>12.1f} s; peak resident memory from {} to {} MiB\n", "1 GB insert",
               to_seconds(runtime_.now() - start), initial_mebibytes,
               get_peak_resident_mebibytes());
  }

  void measure(std::string_view name, Statement statement) {
    const std::size_t session_count = kSessionsPerThread * runtime_.get_loop_count();
    const TimePoint start = runtime_.now();
    std::atomic<std::uint64_t> total_count = 0;
    run_in_parallel(runtime_, session_count, session_count, [&](std::size_t) {
      std::uint64_t count = 0;
      for (; runtime_.now() < start + kRunTime; ++count) {
        run_statement(statement);
        yield_if_due();
      }
      total_count += count;
    });
    fmt::print("{:<20}{:>12.0f} per second\n", name,
               static_cast<double>(total_count) / to_seconds(runtime_.now() - start));
  }

  Runtime& runtime_;
  Account& account_;
};

void run_benchmark(const std::string& parent_directory, std::size_t thread_count, bool is_large) {
  SystemRuntime runtime(thread_count);
  const std::string directory = fmt::format("{}/{:x}", parent_directory, runtime.generate_random());
  {
    const auto store =
        Store::open(runtime, get_posix_file_system(), {.directory = directory}).value();
    const auto account = store->create_copy({AccountId{1}, CopyId{1}}, {}).value();
    account->become_owner({.epoch = Epoch{1}}).value();
    Benchmark(runtime, *account).run(is_large);
  }
  remove_tree(get_posix_file_system(), directory).value();
}

}  // namespace
}  // namespace tenantdb::txn

int main(int argument_count, char** arguments) {
  if (argument_count != 3) {
    fmt::print(stderr, "usage: {} SCRATCH_DIRECTORY (THREAD_COUNT | large)\n", arguments[0]);
    return 2;
  }
  const bool is_large = std::string_view(arguments[2]) == "large";
  tenantdb::txn::run_benchmark(arguments[1], is_large ? 1 : std::stoul(arguments[2]), is_large);
}
