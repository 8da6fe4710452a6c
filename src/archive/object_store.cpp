#include "archive/object_store.h"

#include <absl/strings/strip.h>

#include "archive/directory_store.h"
#include "archive/s3_store.h"

namespace tenantdb::archive {

Result<std::unique_ptr<ObjectStore>> open_object_store(Runtime& runtime, FileSystem& file_system,
                                                       const ObjectStoreOptions& options) {
  if (absl::string_view path = options.url;
      absl::ConsumePrefix(&path, "file://") && path.size() > 1 && path.front() == '/') {
    return make_directory_store(runtime, file_system, std::string(absl::StripSuffix(path, "/")));
  }
  if (constexpr std::string_view kScheme = "s3://"; options.url.starts_with(kScheme)) {
    TDB_ASSIGN(S3Service service, read_s3_environment());
    return make_s3_store(runtime, std::move(service), options.url.substr(kScheme.size()));
  }
  return make_error(ErrorCode::kInvalidArgument,
                    "the archive's URL must be file:///PATH or s3://BUCKET/PREFIX: url={}",
                    options.url);
}

}  // namespace tenantdb::archive
