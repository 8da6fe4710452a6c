// Which objects the periodic check marks as damaged.

#include "archive/account_check.h"

#include <gmock/gmock.h>

#include "archive/segments.h"
#include "base/system_runtime.h"

namespace tenantdb::archive {
namespace {

constexpr AccountId kAccount{7};

// Damages the next `corrupt_read_count` reads of an account's objects.
class CorruptingStore final : public ObjectStore {
 public:
  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    objects_[key] = bytes;
    return {};
  }

  Result<std::string> get_object(const std::string& key, ByteRange range) override {
    std::string bytes = objects_.at(key).substr(range.offset, range.size);
    if (key.starts_with(kAccountPrefix) && corrupt_read_count > 0) {
      --corrupt_read_count;
      bytes.back() ^= 1;
    }
    return bytes;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix,
                                               const std::string& /*start_after*/) override {
    std::vector<ObjectInfo> objects;
    for (const auto& [key, bytes] : objects_) {
      if (key.starts_with(prefix)) {
        objects.push_back({key, bytes.size()});
      }
    }
    return objects;
  }

  Result<void> delete_object(const std::string& key) override {
    objects_.erase(key);
    return {};
  }

  int corrupt_read_count = 0;

 private:
  std::map<std::string, std::string> objects_;
};

TEST(AccountCheckTest, OnlyRepeatedCorruptionMarksASegment) {
  SystemRuntime runtime(1);
  auto owned_store = std::make_unique<CorruptingStore>();
  CorruptingStore& store = *owned_store;
  Repository repository(runtime, std::move(owned_store), BlockCodec());
  repository.set_cluster_id("id");
  ASSERT_TRUE(repository.put_object(kMarkerKey, repository.encode_block("id", kMarkerKey)));
  ASSERT_TRUE(
      write_segment(repository, {"acme", {.origin = {kAccount}, .through = {Sequence{1}, 1}}}));

  for (const int corrupt_read_count : {1, 2}) {
    store.corrupt_read_count = corrupt_read_count;
    ASSERT_TRUE(mark_damaged_objects(repository, kAccount, 0, {}, [] { return Result<void>(); }));
    EXPECT_EQ(repository.list_account(kAccount)->damaged_extents.size(), corrupt_read_count - 1);
  }
}

}  // namespace
}  // namespace tenantdb::archive
