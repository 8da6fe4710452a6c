#include <random>

#include "base/probe.h"
#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using CompactionTest = StoreTest;

std::string make_incompressible_value(std::size_t byte_count) {
  std::string value(byte_count, '\0');
  std::ranges::generate(value, std::mt19937(byte_count));
  return value;
}

TEST_F(CompactionTest, ReclaimsADroppedTableBeforeTheIdleAccountCloses) {
  TestServer server(runtime_, [](StoreOptions& options) { options.idle_timeout = 1ms; });
  Account& account = server.create_owner();
  commit_rows(account, "row", 3);
  commit_row(account, "large", make_incompressible_value(5'000'000)).value();
  wait_until([&] { return !account.get_statistics().is_open; });
  ASSERT_GT(account.get_statistics().engine_bytes, 5'000'000);

  run_transaction(account, [](Transaction& transaction) {
    return transaction.drop_space(kShop);
  }).value();
  wait_until([&] { return !account.get_statistics().is_open; });
  EXPECT_LT(account.get_statistics().engine_bytes, 100'000);
  EXPECT_EQ(read_rows(account, kLedger).size(), 3);
  EXPECT_TRUE(verify_history(server.get_store(), account).ok());
}

TEST_F(CompactionTest, ReclaimsADeletedRowAmongManyInsertedOnes) {
  TestServer server(runtime_,
                    [](StoreOptions& options) { options.engine.sst_file_bytes = 1 << 20; });
  Account& account = server.create_owner();
  commit_row(account, "large", make_incompressible_value(1'000'000)).value();
  server.get_store().run_checkpoint().value();
  commit_rows(account, "audit", 5);
  run_transaction(account, [](Transaction& transaction) {
    return write_row(transaction, kShop, "large", std::nullopt);
  }).value();
  server.get_store().run_checkpoint().value();
  wait_until([&] { return account.get_statistics().engine_bytes < 100'000; });
}

TEST_F(CompactionTest, StartRemovesTheOutputOfAnInterruptedCompaction) {
  TestServer server(runtime_);
  commit_rows(server.create_owner(), "row", 3);
  server.get_store().run_checkpoint().value();
  server.crash();
  const std::string live_path = server.find_files(".sst").at(0);
  const std::string output_path = get_parent_path(live_path) + "/000099.sst";
  std::filesystem::copy_file(live_path, output_path);
  server.restart().value();
  wait_until([&] { return !std::filesystem::exists(output_path); });
  EXPECT_EQ(read_rows(server.restart_as_owner()).size(), 3);
}

TEST_F(CompactionTest, BacklogDelaysOnlyTheAccountThatCausesIt) {
  TestServer server(runtime_, [](StoreOptions& options) {
    options.engine.sst_file_bytes = 1 << 20;
    options.engine.max_concurrent_compactions = 0;
  });
  Account& account = server.create_owner();
  Account& neighbour = server.create_owner(kOtherKey);
  const auto count_delays = [] {
    return get_probe_counts()["store.commit_delayed_for_compaction"];
  };
  const std::uint64_t initial_count = count_delays();
  // The first file goes into the last level.
  for (int index = 0; index < 9; ++index) {
    commit_row(account, "key", make_incompressible_value(20'000 + index)).value();
    commit_row(neighbour, "key", std::to_string(index)).value();
    server.get_store().run_checkpoint().value();
  }
  commit_row(neighbour, "last").value();
  EXPECT_EQ(count_delays(), initial_count);
  commit_row(account, "last").value();
  EXPECT_EQ(count_delays(), initial_count + 1);
}

}  // namespace
}  // namespace tenantdb::txn
