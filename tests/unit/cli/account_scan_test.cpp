#include "cli/account_scan.h"

#include <gtest/gtest.h>

#include "cluster/directory/memory_directory.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cli {
namespace {

using namespace cluster;

TEST(AccountScanTest, FindsAnAccountThatAnUndropMovesToAnEarlierPage) {
  MemoryDirectory directory;
  const auto write_key = [&](const std::string& key, const std::optional<std::string>& value) {
    directory.commit({.writes = {{key, value}}}, kNoDeadline).value();
  };
  const auto write_account = [&](const AccountRecord& record) {
    write_key(make_account_key(record.name), encode_record(record));
    if (record.was_renamed) {
      write_key(make_name_key(record.id), record.name);
    }
  };
  for (std::uint64_t number = 2; number < 1500; ++number) {
    write_account(
        {.name = fmt::format("m{}", number), .id = AccountId{number}, .owner = {"s0", CopyId{1}}});
  }
  AccountRecord renamed{.name = make_dropped_name("z", AccountId{1}),
                        .id = AccountId{1},
                        .owner = {"s0", CopyId{1}},
                        .drop = DropState{.revision = Revision{1}},
                        .was_renamed = true};
  write_account(renamed);
  const auto records = list_matching_accounts(
      Registry(directory), [] { return kNoDeadline; },
      [&](const AccountRecord& record) {
        if (std::exchange(renamed.drop, std::nullopt)) {
          write_key(make_account_key(std::exchange(renamed.name, "a")), std::nullopt);
          write_account(renamed);
        }
        return record.id == renamed.id;
      });
  ASSERT_EQ(records.value().size(), 1);
  EXPECT_EQ(records->front().name, "a");
}

}  // namespace
}  // namespace tenantdb::cli
