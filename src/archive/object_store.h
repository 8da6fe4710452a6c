#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/file_system.h"
#include "base/result.h"
#include "base/runtime.h"

namespace tenantdb::archive {

struct ObjectInfo {
  std::string key;
  std::uint64_t size = 0;

  bool operator==(const ObjectInfo&) const = default;
};

struct ByteRange {
  static constexpr std::uint64_t kToEnd = std::numeric_limits<std::uint64_t>::max();

  std::uint64_t offset = 0;
  std::uint64_t size = kToEnd;  // At least 1.
};

// Whole objects under keys. A key is one or more components, joined by '/', of ASCII letters,
// digits, '_', '-' and '.', none of which starts with '.'. Every call sees the effects of the calls
// that succeeded before it began, from any server. Thread-safe. Calls suspend.
//
// Errors name the key. Only an object that is known to be absent is kNotFound. A failed write or
// deletion may still take effect.
class ObjectStore {
 public:
  virtual ~ObjectStore() = default;

  // Creates or replaces the object, atomically and durably. At most 64 MiB.
  virtual Result<void> put_object(const std::string& key, std::string_view bytes) = 0;
  // Returns fewer bytes than `range.size`, or none, only at the end of the object.
  virtual Result<std::string> get_object(const std::string& key, ByteRange range) = 0;
  // All objects whose keys start with `prefix` and are greater than `start_after`, ascending by
  // key. `prefix` ends with '/'.
  virtual Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix,
                                                       const std::string& start_after) = 0;
  // Succeeds if the object does not exist.
  virtual Result<void> delete_object(const std::string& key) = 0;
};

struct ObjectStoreOptions {
  std::string url;
};

// Chooses the implementation by the URL's scheme, without any I/O. A malformed URL is
// kInvalidArgument. The references must outlive the result.
Result<std::unique_ptr<ObjectStore>> open_object_store(Runtime& runtime, FileSystem& file_system,
                                                       const ObjectStoreOptions& options);

}  // namespace tenantdb::archive
