#include "archive/s3_client.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/escaping.h>
#include <absl/strings/strip.h>
#include <curl/curl.h>
#include <fmt/ranges.h>
#include <openssl/evp.h>
#include <openssl/sha.h>

#include <array>
#include <cstdlib>
#include <mutex>

namespace tenantdb::archive {
namespace {

// For connecting, and for a transfer without progress.
constexpr long kStallTimeoutSeconds = 10;

std::string read_variable(const char* name, std::string_view default_value = "") {
  const char* const value = std::getenv(name);
  return std::string(value != nullptr && *value != '\0' ? value : default_value);
}

std::string compute_sha256_text(std::string_view bytes) {
  std::array<unsigned char, SHA256_DIGEST_LENGTH> digest{};
  SHA256(reinterpret_cast<const unsigned char*>(bytes.data()), bytes.size(), digest.data());
  return fmt::format("{:02x}", fmt::join(digest, ""));
}

// Empty if OpenSSL's configuration has no MD5.
std::string compute_md5_base64(std::string_view bytes) {
  std::array<unsigned char, EVP_MAX_MD_SIZE> digest{};
  unsigned int size = 0;
  EVP_Digest(bytes.data(), bytes.size(), digest.data(), &size, EVP_md5(), nullptr);
  return absl::Base64Escape({reinterpret_cast<const char*>(digest.data()), size});
}

// libcurl before 8.3 signs the query as given, so it must be sorted and escaped already.
std::string format_query(CURL* handle, const std::map<std::string, std::string>& parameters) {
  std::string query;
  for (const auto& [name, value] : parameters) {
    const std::unique_ptr<char, void (*)(void*)> escaped(curl_easy_escape(handle, value.c_str(), 0),
                                                         curl_free);
    query += fmt::format("{}{}={}", query.empty() ? '?' : '&', name, escaped.get());
  }
  return query;
}

std::size_t append_to_body(char* bytes, std::size_t /*item_size*/, std::size_t size, void* body) {
  static_cast<std::string*>(body)->append(bytes, size);
  return size;
}

}  // namespace

Result<S3Service> read_s3_environment() {
  S3Service service{.region = read_variable("AWS_REGION", "us-east-1"),
                    .access_key_id = read_variable("AWS_ACCESS_KEY_ID"),
                    .secret_access_key = read_variable("AWS_SECRET_ACCESS_KEY"),
                    .session_token = read_variable("AWS_SESSION_TOKEN"),
                    .authority_file = read_variable("AWS_CA_BUNDLE")};
  service.endpoint = std::string(absl::StripSuffix(read_variable("AWS_ENDPOINT_URL"), "/"));
  if (service.access_key_id.empty() || service.secret_access_key.empty() ||
      !(service.endpoint.starts_with("https://") || service.endpoint.starts_with("http://"))) {
    return make_error(ErrorCode::kInvalidArgument,
                      "an s3:// archive needs the environment variables AWS_ACCESS_KEY_ID, "
                      "AWS_SECRET_ACCESS_KEY and AWS_ENDPOINT_URL=https://HOST[:PORT]: endpoint={}",
                      service.endpoint);
  }
  return service;
}

void S3Client::HandleCloser::operator()(void* handle) const {
  curl_easy_cleanup(handle);
}

S3Client::Handle S3Client::take_handle() {
  {
    const std::lock_guard guard(mutex_);
    if (!idle_handles_.empty()) {
      Handle handle = std::move(idle_handles_.back());
      idle_handles_.pop_back();
      return handle;
    }
  }
  Handle handle(curl_easy_init());
  TDB_CHECK(handle != nullptr, "curl_easy_init failed");
  return handle;
}

Result<S3Response> S3Client::send_request(const S3Request& request) {
  Handle owned_handle = take_handle();
  CURL* const handle = owned_handle.get();
  curl_slist* headers = nullptr;
  const absl::Cleanup release_handle = [&] {
    curl_easy_reset(handle);  // Keeps the connection.
    curl_slist_free_all(headers);
    const std::lock_guard guard(mutex_);
    idle_handles_.push_back(std::move(owned_handle));
  };
  const auto add_header = [&headers](std::string_view name, std::string_view value) {
    if (!value.empty()) {
      headers = curl_slist_append(headers, fmt::format("{}: {}", name, value).c_str());
    }
  };
  // The service refuses a body that does not match this hash.
  add_header("x-amz-content-sha256", compute_sha256_text(request.body));
  add_header("x-amz-security-token", service_.session_token);
  add_header("Range", request.range);
  if (request.method == "PUT") {
    add_header("Content-Type", "application/octet-stream");
    add_header("Content-MD5", compute_md5_base64(request.body));  // Object Lock requires it.
    curl_easy_setopt(handle, CURLOPT_POSTFIELDS, request.body.empty() ? "" : request.body.data());
    curl_easy_setopt(handle, CURLOPT_POSTFIELDSIZE_LARGE, curl_off_t{std::ssize(request.body)});
  }
  const std::string url =
      fmt::format("{}/{}{}", service_.endpoint, request.path, format_query(handle, request.query));
  curl_easy_setopt(handle, CURLOPT_URL, url.c_str());
  curl_easy_setopt(handle, CURLOPT_CUSTOMREQUEST, request.method.c_str());
  curl_easy_setopt(handle, CURLOPT_HTTPHEADER, headers);
  curl_easy_setopt(handle, CURLOPT_AWS_SIGV4,
                   fmt::format("aws:amz:{}:s3", service_.region).c_str());
  curl_easy_setopt(handle, CURLOPT_USERNAME, service_.access_key_id.c_str());
  curl_easy_setopt(handle, CURLOPT_PASSWORD, service_.secret_access_key.c_str());
  if (!service_.authority_file.empty()) {
    curl_easy_setopt(handle, CURLOPT_CAINFO, service_.authority_file.c_str());
    curl_easy_setopt(handle, CURLOPT_CAPATH, nullptr);  // The default names the system's.
  }
  curl_easy_setopt(handle, CURLOPT_NOSIGNAL, 1L);
  curl_easy_setopt(handle, CURLOPT_CONNECTTIMEOUT, kStallTimeoutSeconds);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_LIMIT, 1L);
  curl_easy_setopt(handle, CURLOPT_LOW_SPEED_TIME, kStallTimeoutSeconds);

  S3Response response;
  std::array<char, CURL_ERROR_SIZE> message{};
  curl_easy_setopt(handle, CURLOPT_ERRORBUFFER, message.data());
  curl_easy_setopt(handle, CURLOPT_WRITEFUNCTION, append_to_body);
  curl_easy_setopt(handle, CURLOPT_WRITEDATA, &response.body);
  if (const CURLcode code = curl_easy_perform(handle); code != CURLE_OK) {
    return make_error(
        code == CURLE_OPERATION_TIMEDOUT ? ErrorCode::kTimeout : ErrorCode::kUnavailable,
        "S3 request failed: method={} url={} curl_code={} {}", request.method, url,
        static_cast<int>(code), message.data());
  }
  curl_easy_getinfo(handle, CURLINFO_RESPONSE_CODE, &response.status);
  return response;
}

}  // namespace tenantdb::archive
