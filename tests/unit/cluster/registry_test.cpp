#include "cluster/directory/registry.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "base/system_runtime.h"
#include "base/task_group.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/directory_writer.h"
#include "cluster/directory/memory_directory.h"
#include "cluster/directory/name_claims.h"
#include "cluster/directory/placement.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

ServerRecord make_server(std::string name, std::string zone = "", std::uint64_t free_gib = 100) {
  return {.identity = {.name = std::move(name), .zone = std::move(zone)},
          .load = {.total_disk_bytes = std::uint64_t{1000} << 30,
                   .available_disk_bytes = free_gib << 30}};
}

class RegistryTest : public testing::Test {
 protected:
  RegistryTest() {
    writer_.acquire_name(writer_.read_entry(make_incarnation_key("a")).value()).value();
  }

  void add_server(const ServerRecord& server) {
    directory_
        .commit({.writes = {{make_server_key(server.identity.name), encode_record(server)}}},
                kNoDeadline)
        .value();
  }

  AccountRecord add_account(const std::string& name) {
    return claim_account(writer_, {.name = name,
                                   .id = AccountId{runtime_.generate_random()},
                                   .owner = {"a", CopyId{1}}})
        .value();
  }

  std::size_t count_accounts(const std::string& server) {
    return registry_.list_accounts_on_server(server, kNoDeadline)->size();
  }

  SystemRuntime runtime_{2};
  MemoryDirectory directory_;
  Registry registry_{directory_};
  DirectoryWriter writer_{runtime_, directory_, "a", 10s};
};

TEST_F(RegistryTest, ConcurrentWritesSucceedOrConflictIndividuallyAndKeepTheIndex) {
  std::vector<AccountRecord> records;
  for (int index = 0; index < 1200; ++index) {
    records.push_back(add_account(fmt::format("account{}", index)));
  }
  run_in_parallel(runtime_, records.size(), 300, [&](std::size_t index) {
    AccountRecord before = records[index];
    const bool is_stale = index % 10 == 0;
    before.revision = is_stale ? Revision{1} : before.revision;
    AccountRecord after = before;
    after.owner.server = "b";
    const auto outcome = writer_.write_account(before, &after, {}).value();
    EXPECT_EQ(outcome.applied, !is_stale);
    EXPECT_EQ(outcome.record, registry_.get_account(before.name, kNoDeadline).value());
  });
  EXPECT_EQ(count_accounts("a"), 120);
  EXPECT_EQ(count_accounts("b"), 1080);
}

TEST_F(RegistryTest, PagesCoverEachAccountOnce) {
  const std::vector<std::string> expected = {"a", "a-", "a0", "b", "c"};
  for (const std::string& name : expected) {
    add_account(name);
  }
  std::vector<std::string> names;
  for (std::optional<std::string> start_after = ""; start_after;) {
    const AccountPage page = registry_.list_accounts(*start_after, 2, kNoDeadline).value();
    for (const AccountRecord& account : page.accounts) {
      names.push_back(account.name);
    }
    start_after = page.next_start_after;
  }
  EXPECT_EQ(names, expected);
}

// Counts the keys that etcd 3.4 would visit: all those in a range, whatever the limit.
class CountingDirectory final : public Directory {
 public:
  explicit CountingDirectory(std::size_t account_count) {
    for (std::size_t index = 0; index < account_count; ++index) {
      keys_.push_back(make_account_key(fmt::format("site{}", index)));
    }
    std::ranges::sort(keys_);
  }

  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint) override {
    auto key = std::ranges::lower_bound(keys_, begin_key);
    const auto end = std::ranges::lower_bound(keys_, end_key);
    visited_count += end - key;
    DirectoryPage page;
    for (; key != end && page.entries.size() < limit; ++key) {
      page.entries.push_back(
          {*key, encode_record(AccountRecord{.name = key->substr(kAccountPrefix.size())}),
           Revision{1}});
    }
    page.has_more = key != end;
    return page;
  }
  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>&,
                                                  TimePoint) override {
    return Error{ErrorCode::kInternal, "unused"};
  }
  Result<DirectoryOutcome> commit(const DirectoryTransaction&, TimePoint) override {
    return Error{ErrorCode::kInternal, "unused"};
  }

  std::size_t visited_count = 0;

 private:
  std::vector<std::string> keys_;
};

TEST(ListingTest, PagesVisitEachKeyABoundedNumberOfTimes) {
  constexpr std::size_t kAccountCount = 50'000;
  CountingDirectory directory(kAccountCount);
  std::size_t listed_count = 0;
  for (std::optional<std::string> start_after = ""; start_after;) {
    const AccountPage page =
        Registry(directory).list_accounts(*start_after, 100, kNoDeadline).value();
    listed_count += page.accounts.size();
    start_after = page.next_start_after;
  }
  EXPECT_EQ(listed_count, kAccountCount);
  EXPECT_LT(directory.visited_count / kAccountCount, 40);  // 250 with ranges that reach the end.
}

TEST_F(RegistryTest, ServerWithAnAccountCannotBeRemoved) {
  add_server(make_server("a"));
  add_server(make_server("b"));
  add_account("shop");
  EXPECT_TRUE(registry_.remove_server("a", kNoDeadline).has_error(ErrorCode::kFailedPrecondition));
  EXPECT_TRUE(registry_.remove_server("b", kNoDeadline).ok());
  EXPECT_EQ(registry_.list_servers(kNoDeadline)->size(), 1);
}

TEST_F(RegistryTest, PeerSetsOfALargeFleetAreBoundedBalancedAndInOtherZones) {
  std::vector<ServerRecord> servers;
  for (int index = 0; index < 300; ++index) {
    servers.push_back(make_server(fmt::format("s{:03}", index), std::to_string(index / 100)));
    add_server(servers.back());
  }
  std::map<std::string, int> owner_counts;
  for (const ServerRecord& server : servers) {
    const auto successors = registry_.list_ring_successors(server.identity.name, 48, kNoDeadline);
    const auto peers = select_peers(server.identity.zone, *successors, 8, WallTime());
    EXPECT_EQ(peers.size(), 8);
    for (const ServerRecord& peer : peers) {
      EXPECT_NE(peer.identity.zone, server.identity.zone);
      EXPECT_LE(++owner_counts[peer.identity.name], 24);
    }
  }
}

TEST(PlacementTest, FavoursFreeDiskAndLowLoadAndSkipsUnfitServers) {
  std::vector<ServerRecord> servers = {make_server("idle"),          make_server("busy"),
                                       make_server("small", "", 25), make_server("full", "", 0),
                                       make_server("draining"),      make_server("silent")};
  servers[1].load.commits_per_second = 30'000;
  servers[4].draining = true;
  servers[5].update_time -= 1h;
  std::mt19937_64 random;
  std::map<std::string, int> counts;
  for (int draw = 0; draw < 6000; ++draw) {
    ++counts[choose_server(servers, WallTime(), random()).value()];
  }
  EXPECT_EQ(counts.size(), 3);
  EXPECT_NEAR(counts["idle"], 4000, 200);
  EXPECT_NEAR(counts["busy"], 1000, 200);
  EXPECT_FALSE(choose_server(std::span(servers).subspan(3), WallTime(), 0));
}

TEST(RecordsTest, RefusesNamesThatCouldEscapeAKeyOrAPath) {
  for (const std::string& name : {std::string(), std::string("../x"), std::string("a/b"),
                                  std::string("-a"), std::string("a\n"), std::string(65, 'a')}) {
    EXPECT_TRUE(validate_name("account", name).has_error(ErrorCode::kInvalidArgument)) << name;
  }
  EXPECT_TRUE(validate_name("account", "_Shop-1.example").ok());
}

TEST(RecordsTest, RewriteKeepsUnknownFields) {
  const std::string field = "\xa2\x06\x05later";  // Field 100, with 5 bytes.
  const auto add_field = [&](const auto& record) {
    return DirectoryEntry{"key", encode_record(record) + field, Revision{1}};
  };
  AccountRecord account =
      decode_account(add_field(AccountRecord{.owner = {"a", CopyId{1}, field}})).value();
  account.standbys = {std::exchange(account.owner, {"b", CopyId{2}})};
  EXPECT_TRUE(encode_record(account).ends_with(field));
  EXPECT_EQ(
      decode_account({"key", encode_record(account), Revision{2}})->standbys.at(0).unknown_fields,
      field);
  EXPECT_TRUE(encode_record(*decode_server(add_field(ServerRecord()))).ends_with(field));
  EXPECT_TRUE(encode_record(*decode_login(add_field(LoginRecord()))).ends_with(field));
}

TEST_F(RegistryTest, RepeatedClaimOfALoginKeepsUnknownFields) {
  const AccountRecord account = add_account("shop");
  claim_login(writer_, {"shop", account.id, "\xa2\x06\x05later"}, "web").value();
  claim_login(writer_, {"shop", account.id}, "web").value();
  EXPECT_EQ(registry_.get_login("web", kNoDeadline)->unknown_fields, "\xa2\x06\x05later");
}

TEST_F(RegistryTest, OnlyATombstoneProvesADrop) {
  const AccountRecord lost = add_account("lost");
  directory_.commit({.writes = {{make_account_key("lost"), std::nullopt}}}, kNoDeadline).value();
  EXPECT_TRUE(writer_.read_account("lost", lost.id).has_error(ErrorCode::kUnavailable));
  const AccountRecord dropped = add_account("dropped");
  writer_.write_account(dropped, nullptr, {}).value();
  EXPECT_EQ(writer_.read_account("dropped", dropped.id).value(), std::nullopt);
}

TEST(RecordsTest, RefusesAnUnknownFormat) {
  const DirectoryEntry entry{"key", "\x08\x02", Revision{1}};
  EXPECT_TRUE(decode_server(entry).has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_login(entry).has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_generation(entry).has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_label(entry.value).has_error(ErrorCode::kCorruption));
  EXPECT_TRUE(decode_account({"key", "\x08\x02", Revision{1}}).has_error(ErrorCode::kCorruption));
}

TEST_F(RegistryTest, OnlyAProcessFromAfterTheIncarnationIsAReplacement) {
  const std::string key = make_incarnation_key("a");
  add_account("shop");
  const Revision earlier_revision = writer_.read_entry(key)->read_revision;
  writer_.acquire_name(writer_.read_entry(key).value()).value();
  const Revision rebuilt_revision = make_revision(Generation{1}, Revision{1});
  EXPECT_TRUE(
      writer_
          .check_replacement(
              {key, encode_incarnation(Incarnation{to_number(earlier_revision)}), rebuilt_revision})
          .ok());
  EXPECT_FALSE(
      writer_
          .check_replacement(
              {key, encode_incarnation(Incarnation{to_number(rebuilt_revision)}), rebuilt_revision})
          .ok());
}

}  // namespace
}  // namespace tenantdb::cluster
