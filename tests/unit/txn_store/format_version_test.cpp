#include "base/hash.h"
#include "engine/engine.h"
#include "store_fixture.h"
#include "txn/store/recovery.h"

namespace tenantdb::txn {
namespace {

using testing::HasSubstr;

using FormatVersionTest = StoreTest;

// Gives the first record of `records` an unknown version and a matching hash.
std::string raise_record_version(std::string records) {
  auto header = load_fixed<changelog::RecordHeader>(records.data());
  header.version = 99;
  store_fixed(records.data(), header);
  const std::string_view record = std::string_view(records).substr(0, header.size);
  store_fixed(records.data(),
              compute_hash64(record.substr(0, sizeof header).substr(sizeof header.hash),
                             changelog::hash_record_body(record)));
  return records;
}

template <typename T>
void expect_refusal(const Result<T>& result) {
  ASSERT_TRUE(result.has_error(ErrorCode::kFailedPrecondition));
  EXPECT_THAT(result.error().message, HasSubstr("=99"));
}

TEST_F(FormatVersionTest, AnUnknownCheckpointFileIsRefusedAndKept) {
  TestServer server(runtime_);
  server.crash();
  const std::string path = server.get_directory() + "/checkpoint";
  std::string contents = read_file(server.get_file_system(), path).value();
  store_fixed<std::uint32_t>(&contents[8], 99);
  store_fixed(contents.data(), compute_hash64(std::string_view(contents).substr(8)));
  replace_file(server.get_file_system(), path, contents).value();
  expect_refusal(server.restart());
  EXPECT_EQ(read_file(server.get_file_system(), path).value(), contents);
}

TEST_F(FormatVersionTest, AnUnknownRecordIsRefusedAndIsNotDamage) {
  TestServer server(runtime_);
  Account& account = server.create_owner();
  commit_row(account, "key").value();
  server.get_store().run_checkpoint().value();
  const std::string path = server.find_files("1-1.log").front();
  const std::string records = raise_record_version(*read_file(server.get_file_system(), path));
  replace_file(server.get_file_system(), path, records).value();

  expect_refusal(read_log_positions(account, kShop.database));
  EXPECT_FALSE(account.get_tolerated_damage());
  expect_refusal(server.create_replica(kOtherKey).append_records(records));

  std::string entry;
  append_fixed(entry, EntryHeader{EntryType::kRecords, kKey.account, kKey.copy, 1});
  Recovery recovery({CopyImage{.key = kKey}});
  expect_refusal(recovery.apply_entry(entry + records));
  entry[0] = 99;
  expect_refusal(recovery.apply_entry(entry));
}

TEST_F(FormatVersionTest, UnknownAccountMetadataIsRefusedWithoutAQuarantine) {
  TestServer server(runtime_);
  commit_row(server.create_owner(), "key").value();
  server.get_store().run_checkpoint().value();
  server.crash();
  {
    engine::Environment environment(runtime_, server.get_file_system(), {});
    const std::string directory = get_parent_path(server.find_files("CURRENT").front());
    const auto engine = engine::Engine::open(environment, directory).value();
    std::string metadata = engine->get_metadata();
    metadata[0] = 99;
    engine->flush(engine->get_flushed_sequence(), metadata).value();
  }
  server.restart().value();
  expect_refusal(server.get_copy().get_contents());
  EXPECT_FALSE(server.get_copy().get_quarantine_reason());
}

}  // namespace
}  // namespace tenantdb::txn
