#include "unit/txn_store/store_fixture.h"

namespace tenantdb::txn {
namespace {

using CatalogVersionTest = StoreTest;

TEST_F(CatalogVersionTest, CoversTheCommitsThatRedoApplies) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  for (int round = 0; round < 50; ++round) {
    run_transaction(account, [round](Transaction& transaction) -> Result<void> {
      for (int index = 0; index < 1000; ++index) {
        TDB_TRY(write_row(transaction, {kShop.database, kCatalogSpace}, std::to_string(index),
                          std::to_string(round)));
      }
      return {};
    }).value();
  }
  const Sequence expected = account.get_transactions().value()->get_catalog_version();
  EXPECT_EQ(server.restart_as_owner().get_transactions().value()->get_catalog_version(), expected);
}

}  // namespace
}  // namespace tenantdb::txn
