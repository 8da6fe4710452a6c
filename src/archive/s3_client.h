#pragma once

#include <map>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/result.h"
#include "base/sync.h"
#include "base/thread_annotations.h"

namespace tenantdb::archive {

struct S3Service {
  std::string endpoint;  // Scheme, host and port, without a trailing slash.
  std::string region;
  std::string access_key_id;
  std::string secret_access_key;
  std::string session_token;   // May be empty.
  std::string authority_file;  // If empty, the system's authorities are trusted.
};

// Reads the AWS_* environment variables that docs/archive-s3.md lists.
Result<S3Service> read_s3_environment();

struct S3Request {
  std::string method;
  std::string path;  // BUCKET or BUCKET/KEY, of characters that need no escaping.
  std::map<std::string, std::string> query;
  std::string range;  // The Range header's value, or empty.
  std::string_view body;
};

struct S3Response {
  long status = 0;
  std::string body;
};

// Sends signed requests over pooled connections. Thread-safe. Calls block the thread.
class S3Client {
 public:
  explicit S3Client(S3Service service) : service_(std::move(service)) {}

  // Any complete HTTP response is a success. Otherwise the error is kUnavailable or kTimeout.
  Result<S3Response> send_request(const S3Request& request);

 private:
  struct HandleCloser {
    void operator()(void* handle) const;
  };
  using Handle = std::unique_ptr<void, HandleCloser>;

  Handle take_handle();

  const S3Service service_;
  ThreadMutex mutex_;
  std::vector<Handle> idle_handles_ TDB_GUARDED_BY(mutex_);
};

}  // namespace tenantdb::archive
