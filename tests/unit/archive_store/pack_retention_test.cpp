// Which packs a reader searches, and which may be deleted.

#include <gmock/gmock.h>

#include "archive/deletion_check.h"
#include "archive/pack_search.h"
#include "archive/packs.h"
#include "archive/server_state.h"
#include "base/system_runtime.h"
#include "support/temporary_directory.h"

namespace tenantdb::archive {
namespace {

constexpr AccountId kAccount{7};

Head make_head(std::uint64_t sequence) {
  return {Sequence{sequence}, sequence};
}

Extent make_extent(std::uint64_t after, std::uint64_t through) {
  return {.origin = {kAccount},
          .after = make_head(after),
          .through = make_head(through),
          .block = {0, 0}};
}

class PackRetentionTest : public ::testing::Test {
 protected:
  void write_empty_segment(std::uint64_t after, std::uint64_t through) {
    ASSERT_TRUE(repository_->put_object(make_segment_key(make_extent(after, through), 0), ""));
  }

  void write_empty_snapshot(std::uint64_t sequence) {
    ASSERT_TRUE(repository_->put_object(Snapshot{{kAccount}, make_head(sequence)}.get_key(), ""));
  }

  void write_one_pack(const std::string& server) {
    ASSERT_TRUE(write_pack(*repository_, server, {{{"acme", make_extent(0, 1)}}}));
    runtime_.sleep_for(1ms);
  }

  bool is_replaced(std::uint64_t after, std::uint64_t through) {
    return DeletionCheck(*repository_).is_replaced(make_extent(after, through)).value();
  }

  std::vector<std::string> list_searched_servers(const std::set<std::string>& likely_servers) {
    AccountListing listing;
    EXPECT_TRUE(add_packed_extents(*repository_, likely_servers, kAccount, Sequence{0}, listing));
    std::vector<std::string> servers;
    for (const Extent& extent : listing.extents) {
      const std::string path = extent.key.substr(std::string_view(kPackPrefix).size());
      servers.push_back(path.substr(0, path.find('/')));
    }
    return servers;
  }

  SystemRuntime runtime_{1};
  TemporaryDirectory directory_;
  std::unique_ptr<Repository> repository_ =
      Repository::open(runtime_, get_posix_file_system(), {"file://" + directory_.get_path()}, "")
          .value();
};

TEST_F(PackRetentionTest, LaterSnapshotReplacesNoCommit) {
  write_empty_segment(0, 2);
  write_empty_snapshot(6);
  write_empty_segment(6, 8);
  EXPECT_TRUE(is_replaced(0, 2));
  EXPECT_FALSE(is_replaced(1, 3));
  EXPECT_FALSE(is_replaced(5, 7));
  EXPECT_TRUE(is_replaced(6, 8));
  EXPECT_FALSE(is_replaced(7, 9));

  write_empty_segment(2, 4);
  EXPECT_TRUE(is_replaced(1, 3));
  EXPECT_FALSE(is_replaced(5, 7));
  ASSERT_TRUE(repository_->put_marker(make_floor_key(kAccount, Timeline{0}, Sequence{6})));
  EXPECT_TRUE(is_replaced(5, 7));
}

TEST_F(PackRetentionTest, StatesSelectThePacksToSearch) {
  const PackedAccounts complete{.start_time = WallTime()};
  for (const char* server : {"former", "likely", "unrecorded", "unrelated"}) {
    write_one_pack(server);
  }
  PackedAccounts former = complete;
  former.add_extent(make_extent(0, 1), runtime_.get_wall_time(), /*is_written=*/true);
  ASSERT_TRUE(write_server_state(*repository_, "former", {}, former));
  ASSERT_TRUE(write_server_state(*repository_, "unrecorded", {}, PackedAccounts()));
  ASSERT_TRUE(write_server_state(*repository_, "unrelated", {}, complete));
  ASSERT_TRUE(write_server_state(*repository_, "recent", {}, complete));
  write_one_pack("recent");
  ASSERT_TRUE(repository_->put_object("states/damaged/state-1", "damaged"));
  write_one_pack("damaged");

  EXPECT_THAT(list_searched_servers({"likely"}),
              ::testing::ElementsAre("damaged", "former", "likely", "recent", "unrecorded"));
}

}  // namespace
}  // namespace tenantdb::archive
