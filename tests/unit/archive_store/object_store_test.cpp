// The contract of ObjectStore. It runs on a directory, or on the store that TENANTDB_TEST_STORE_URL
// names, which tests/integration/test_s3_store.py sets.

#include "archive/object_store.h"

#include <gmock/gmock.h>

#include <cstdlib>

#include "base/system_runtime.h"
#include "base/task_group.h"
#include "support/temporary_directory.h"

namespace tenantdb::archive {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;

class ObjectStoreTest : public ::testing::Test {
 protected:
  void SetUp() override {
    const char* const base_url = std::getenv("TENANTDB_TEST_STORE_URL");
    const std::string url = base_url != nullptr
                                ? fmt::format("{}/{}", base_url, runtime_.generate_random())
                                : "file://" + directory_.get_path();
    auto store = open_object_store(runtime_, get_posix_file_system(), {url});
    ASSERT_TRUE(store) << store.error().message;
    store_ = std::move(*store);
    const Result<void> result = store_->put_object("a/digits", "0123456789");
    ASSERT_TRUE(result) << result.error().message;
  }

  SystemRuntime runtime_{1};
  TemporaryDirectory directory_;
  std::unique_ptr<ObjectStore> store_;
};

TEST_F(ObjectStoreTest, RangesEndWithTheObject) {
  EXPECT_EQ(*store_->get_object("a/digits", {}), "0123456789");
  EXPECT_EQ(*store_->get_object("a/digits", {0, 1}), "0");
  EXPECT_EQ(*store_->get_object("a/digits", {3, 4}), "3456");
  EXPECT_EQ(*store_->get_object("a/digits", {8}), "89");
  EXPECT_EQ(*store_->get_object("a/digits", {8, 100}), "89");
  EXPECT_EQ(*store_->get_object("a/digits", {10, 1}), "");
  EXPECT_EQ(*store_->get_object("a/digits", {50}), "");
}

TEST_F(ObjectStoreTest, ObjectsAreReplacedAndDeleted) {
  std::string large(20 << 20, '\0');
  large.back() = 'x';
  for (const std::string& contents : {large, std::string()}) {
    ASSERT_TRUE(store_->put_object("a/digits", contents));
    EXPECT_TRUE(*store_->get_object("a/digits", {}) == contents);
  }
  ASSERT_TRUE(store_->delete_object("a/digits"));
  EXPECT_TRUE(store_->delete_object("a/digits"));
  EXPECT_TRUE(store_->get_object("a/digits", {}).has_error(ErrorCode::kNotFound));
  EXPECT_TRUE(store_->get_object("b/absent", {1, 1}).has_error(ErrorCode::kNotFound));
  EXPECT_THAT(*store_->list_objects("a/", ""), IsEmpty());
}

TEST_F(ObjectStoreTest, ListingIsRecursiveAndOrdered) {
  for (const char* key : {"a/b/c", "a/b-c", "a/z", "ab/c"}) {
    ASSERT_TRUE(store_->put_object(key, "x"));
  }
  EXPECT_THAT(*store_->list_objects("a/", ""),
              ElementsAre(ObjectInfo{"a/b-c", 1}, ObjectInfo{"a/b/c", 1},
                          ObjectInfo{"a/digits", 10}, ObjectInfo{"a/z", 1}));
  EXPECT_THAT(*store_->list_objects("a/", "a/digits"), ElementsAre(ObjectInfo{"a/z", 1}));
  EXPECT_THAT(*store_->list_objects("a/", "a/b/c"),
              ElementsAre(ObjectInfo{"a/digits", 10}, ObjectInfo{"a/z", 1}));
  EXPECT_EQ(store_->list_objects("a/", "a/b-c")->size(), 3);
  EXPECT_THAT(*store_->list_objects("absent/", ""), IsEmpty());
}

TEST_F(ObjectStoreTest, ListingSpansPages) {
  constexpr std::size_t kObjectCount = 1100;
  run_in_parallel(runtime_, kObjectCount, 16, [&](std::size_t index) {
    EXPECT_TRUE(store_->put_object(fmt::format("many/{:04}", index), "x"));
  });
  EXPECT_EQ(store_->list_objects("many/", "")->size(), kObjectCount);
  EXPECT_EQ(store_->list_objects("many/", "many/0009")->size(), kObjectCount - 10);
}

}  // namespace
}  // namespace tenantdb::archive
