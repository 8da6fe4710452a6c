#pragma once

#include "archive/object_store.h"
#include "archive/s3_client.h"

namespace tenantdb::archive {

// `location` is BUCKET or BUCKET/PREFIX. A missing bucket is an error, and not an empty store.
Result<std::unique_ptr<ObjectStore>> make_s3_store(Runtime& runtime, S3Service service,
                                                   std::string_view location);

}  // namespace tenantdb::archive
