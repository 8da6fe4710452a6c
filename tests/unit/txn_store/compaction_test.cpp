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
