#include "archive/s3_store.h"

#include <algorithm>
#include <pugixml.hpp>
#include <regex>

namespace tenantdb::archive {
namespace {

constexpr long kHttpPartialContent = 206;
constexpr long kHttpForbidden = 403;
constexpr long kHttpRangeNotSatisfiable = 416;
constexpr long kHttpTooManyRequests = 429;
constexpr int kMaxAttemptCount = 6;
constexpr Duration kFirstRetryDelay = 25ms;

// A timeout is not repeated, since it has already hidden an outage for its duration.
bool is_transient(const Result<S3Response>& response) {
  return response.ok() ? response->status / 100 == 5 || response->status == kHttpTooManyRequests
                       : response.has_error(ErrorCode::kUnavailable);
}

Result<void> check_response(const S3Request& request, const S3Response& response) {
  if (response.status / 100 == 2) {
    return {};
  }
  pugi::xml_document document;
  document.load_string(response.body.c_str());
  const pugi::xml_node error = document.child("Error");
  const std::string_view name = error.child_value("Code");
  // Status 404 alone could be a missing bucket, or a proxy's answer.
  const ErrorCode code = name == "NoSuchKey"                 ? ErrorCode::kNotFound
                         : response.status == kHttpForbidden ? ErrorCode::kPermissionDenied
                                                             : ErrorCode::kUnavailable;
  return make_error(code, "S3 request failed: method={} path={} status={} code={} {}",
                    request.method, request.path, response.status, name,
                    error.child_value("Message"));
}

std::string format_range(ByteRange range) {
  if (range.size < ByteRange::kToEnd - range.offset) {
    return fmt::format("bytes={}-{}", range.offset, range.offset + range.size - 1);
  }
  return range.offset > 0 ? fmt::format("bytes={}-", range.offset) : "";
}

class S3Store final : public ObjectStore {
 public:
  S3Store(Runtime& runtime, S3Service service, std::string bucket, std::string prefix)
      : runtime_(runtime),
        client_(std::move(service)),
        bucket_(std::move(bucket)),
        prefix_(std::move(prefix)) {}

  Result<void> put_object(const std::string& key, std::string_view bytes) override {
    TDB_TRY(send_checked_request({.method = "PUT", .path = get_path(key), .body = bytes}));
    return {};
  }

  Result<std::string> get_object(const std::string& key, ByteRange range) override {
    const S3Request request{.method = "GET", .path = get_path(key), .range = format_range(range)};
    TDB_ASSIGN(S3Response response, send_request(request));
    if (response.status == kHttpRangeNotSatisfiable) {
      return std::string();
    }
    TDB_TRY(check_response(request, response));
    if (request.range.empty() || response.status == kHttpPartialContent) {
      return std::move(response.body);
    }
    // HTTP lets a server ignore the range.
    return response.body.substr(std::min(range.offset, response.body.size()), range.size);
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix,
                                               const std::string& start_after) override {
    S3Request request{
        "GET", bucket_, {{"list-type", "2"}, {"max-keys", "1000"}, {"prefix", prefix_ + prefix}}};
    // Some services list directory by directory, which puts "a/" before "a-" and "a.". The bound
    // ends before the two orders can differ.
    const std::string bound =
        start_after.substr(0, start_after.find_first_of("-.", prefix.size()) - 1);
    if (bound > prefix) {
      request.query["start-after"] = prefix_ + bound;
    }
    std::vector<ObjectInfo> objects;
    while (true) {
      TDB_ASSIGN(const std::string page, send_checked_request(request));
      TDB_ASSIGN(const std::string token, parse_listing(page, prefix, objects));
      if (token.empty()) {
        std::erase_if(objects, [&](const ObjectInfo& object) { return object.key <= start_after; });
        std::ranges::sort(objects, {}, &ObjectInfo::key);
        return objects;
      }
      request.query["continuation-token"] = token;
    }
  }

  Result<void> delete_object(const std::string& key) override {
    const auto result = send_checked_request({"DELETE", get_path(key)});
    return result || result.has_error(ErrorCode::kNotFound) ? Result<void>() : result.error();
  }

 private:
  std::string get_path(const std::string& key) const { return bucket_ + '/' + prefix_ + key; }

  // Every request is idempotent.
  Result<S3Response> send_request(const S3Request& request) {
    Duration delay = kFirstRetryDelay;
    for (int attempt_count = 1;; ++attempt_count, delay *= 2) {
      Result<S3Response> response =
          runtime_.run_blocking([&] { return client_.send_request(request); });
      if (!is_transient(response) || attempt_count == kMaxAttemptCount) {
        return response;
      }
      runtime_.sleep_for(delay + Duration(runtime_.generate_random() % delay.count()));
    }
  }

  Result<std::string> send_checked_request(const S3Request& request) {
    TDB_ASSIGN(S3Response response, send_request(request));
    TDB_TRY(check_response(request, response));
    return std::move(response.body);
  }

  // Returns the continuation token, which is empty after the last page.
  Result<std::string> parse_listing(const std::string& page, const std::string& prefix,
                                    std::vector<ObjectInfo>& objects) const {
    pugi::xml_document document;
    bool is_valid = document.load_string(page.c_str());
    const pugi::xml_node listing = document.child("ListBucketResult");
    for (const pugi::xml_node entry : listing.children("Contents")) {
      const std::string key = entry.child_value("Key");
      is_valid &= key.starts_with(prefix_ + prefix);
      // Consoles store a directory as an empty object whose key ends with a slash.
      if (is_valid && !key.ends_with('/')) {
        objects.push_back({key.substr(prefix_.size()), entry.child("Size").text().as_ullong()});
      }
    }
    const bool is_truncated = listing.child("IsTruncated").text().as_bool(true);
    std::string token = is_truncated ? listing.child_value("NextContinuationToken") : "";
    if (!is_valid || (is_truncated && token.empty())) {
      return make_error(ErrorCode::kUnavailable, "malformed S3 listing: path={}", get_path(prefix));
    }
    return token;
  }

  Runtime& runtime_;
  S3Client client_;
  const std::string bucket_;
  const std::string prefix_;  // Empty, or ends with a slash.
};

}  // namespace

Result<std::unique_ptr<ObjectStore>> make_s3_store(Runtime& runtime, S3Service service,
                                                   std::string_view location) {
  static const std::regex kPattern(R"(([\w-][\w.-]*)((?:/[\w-][\w.-]*)*)/?)");
  std::cmatch parts;
  if (!std::regex_match(location.begin(), location.end(), parts, kPattern)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "expected s3://BUCKET/PREFIX with letters, digits, '_', '-' and '.' between "
                      "the slashes: url=s3://{}",
                      location);
  }
  return std::unique_ptr<ObjectStore>(std::make_unique<S3Store>(
      runtime, std::move(service), parts.str(1), (parts.str(2) + '/').substr(1)));
}

}  // namespace tenantdb::archive
