#include "cluster/directory/checked_directory.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "cluster/directory/memory_directory.h"
#include "cluster/directory/rebuild.h"
#include "cluster/directory/record_codec.h"

namespace tenantdb::cluster {
namespace {

TEST(CheckedDirectoryTest, WriteOfAnEarlierGenerationFailsAlthoughTheStoreReusesItsRevisions) {
  SystemRuntime runtime(1);
  MemoryDirectory store;
  const std::string key = make_account_key("shop");
  const auto lose_and_rebuild = [&](Generation generation) {
    MemoryDirectory empty_store;
    store.copy_from(empty_store);
    DirectoryRebuild::begin(runtime, store)
        ->finish({.generation = generation, .accounts = {{"shop", {.name = "shop"}}}})
        .value();
  };
  CheckedDirectory directory(runtime, store);
  lose_and_rebuild(Generation{1});
  const DirectoryEntry before = directory.get_entries({key}, kNoDeadline)->front();

  lose_and_rebuild(Generation{2});
  EXPECT_FALSE(directory
                   .commit({.conditions = {{key, before.revision}}, .writes = {{key, "delayed"}}},
                           kNoDeadline)
                   .ok());

  const DirectoryEntry after = directory.get_entries({key}, kNoDeadline)->front();
  EXPECT_EQ(get_store_revision(after.revision), get_store_revision(before.revision));
  EXPECT_GT(after.revision, before.revision);
  EXPECT_EQ(after.value, before.value);
}

}  // namespace
}  // namespace tenantdb::cluster
