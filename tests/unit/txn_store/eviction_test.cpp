#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using EvictionTest = StoreTest;

constexpr std::uint64_t kCopyCount = 20;

CopyKey make_key(std::uint64_t number) {
  return {AccountId{number}, CopyId{number}};
}

TEST_F(EvictionTest, TheLeastRecentlyUsedCopiesCloseWithoutAFlush) {
  TestServer server(runtime_, [](StoreOptions& options) { options.open_memory_bytes = 1 << 20; });
  Account& busy = server.create_owner();
  for (std::uint64_t number = 2; number <= kCopyCount; ++number) {
    commit_row(busy, "key").value();
    commit_row(server.create_owner(make_key(number)), "key", std::to_string(number)).value();
    wait_until([&] { return server.get_store().get_statistics().open_count < 8; });
  }
  EXPECT_TRUE(busy.get_statistics().is_open);
  EXPECT_FALSE(server.get_copy(make_key(2)).get_statistics().is_open);
  EXPECT_TRUE(server.get_copy(make_key(kCopyCount)).get_statistics().is_open);
  EXPECT_TRUE(server.find_files(".sst").empty());

  for (std::uint64_t number = 2; number <= kCopyCount; ++number) {
    Account& account = server.get_copy(make_key(number));
    commit_row(account, "other key").value();
    EXPECT_EQ(read_rows(account), (Rows{{"key", std::to_string(number)}, {"other key", "v"}}));
    verify_history(server.get_store(), account).value();
  }
}

TEST_F(EvictionTest, CopiesCloseBeyondTheDescriptorBudget) {
  TestServer server(runtime_, [](StoreOptions& options) { options.open_descriptor_count = 10; });
  for (std::uint64_t number = 1; number <= kCopyCount; ++number) {
    // This size needs a flush, which creates an SST file.
    commit_row(server.create_owner(make_key(number)), "key", std::string(20'000, 'v')).value();
  }
  server.get_store().run_checkpoint().value();
  wait_until([&] { return server.get_store().get_statistics().open_count <= 5; });
  for (std::uint64_t number = 1; number <= kCopyCount; ++number) {
    EXPECT_EQ(read_rows(server.get_copy(make_key(number))).at("key").size(), 20'000);
  }
}

TEST_F(EvictionTest, ACopyThatOnlyAStreamHasOpenedClosesAgain) {
  TestServer server(runtime_);
  commit_row(server.create_owner(), "key", std::string(20'000, 'v')).value();
  commit_row(server.create_owner(kOtherKey), "key").value();
  server.get_store().run_checkpoint().value();
  server.restart().value();
  Account& account = server.get_copy();
  account.become_owner({.epoch = Epoch{2}}).value();
  EXPECT_EQ(read_rows(server.get_copy(kOtherKey)).size(), 1);
  auto stream = account.open_stream(Sequence{0}, StreamEnd::kApplied).value();
  EXPECT_GT(read_stream(*stream).value().size(), 20'000);
  stream.reset();
  wait_until([&] { return !account.get_statistics().is_open; });
  EXPECT_TRUE(server.get_copy(kOtherKey).get_statistics().is_open);
}

TEST_F(EvictionTest, ACopyWithAnOpenTransactionStaysOpen) {
  TestServer server(runtime_, [](StoreOptions& options) { options.open_memory_bytes = 0; });
  run_transaction(server.create_owner(), [&](Transaction& transaction) {
    commit_row(server.create_owner(kOtherKey), "key").value();
    wait_until([&] { return !server.get_copy(kOtherKey).get_statistics().is_open; });
    return write_row(transaction, kShop, "key", "v");
  }).value();
  EXPECT_EQ(read_rows(server.get_copy()).size(), 1);
}

}  // namespace
}  // namespace tenantdb::txn
