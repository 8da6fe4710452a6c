#include "archive/repository.h"

namespace tenantdb::archive {
namespace {

// A smaller block takes less time than a loop's time slice.
constexpr std::size_t kMinBlockingBytes = std::size_t{32} << 10;

}  // namespace

Result<std::unique_ptr<Repository>> Repository::open(Runtime& runtime, FileSystem& file_system,
                                                     const ObjectStoreOptions& options,
                                                     const std::string& encryption_key_file) {
  BlockCodec codec;
  if (!encryption_key_file.empty()) {
    TDB_ASSIGN(const std::string secret,
               runtime.run_blocking([&] { return read_file(file_system, encryption_key_file); }));
    TDB_ASSIGN(codec, BlockCodec::create_encrypting(secret));
  }
  TDB_ASSIGN(auto store, open_object_store(runtime, file_system, options));
  return std::make_unique<Repository>(runtime, std::move(store), std::move(codec));
}

std::string Repository::encode_block(std::string_view plain, std::string_view label) {
  yield_if_due();
  const auto encode = [&] { return codec_.encode_block(plain, label); };
  return plain.size() < kMinBlockingBytes ? encode() : runtime_.run_blocking(encode);
}

Result<void> Repository::put_object(const std::string& key, std::string_view bytes) {
  TDB_TRY(store_->put_object(key, bytes));
  uploaded_bytes_ += bytes.size();
  return {};
}

Result<void> Repository::put_and_verify(const std::string& key, std::string_view bytes) {
  TDB_TRY(put_object(key, bytes));
  const Result<std::string> stored = store_->get_object(key, {});
  if (!stored.has_error(ErrorCode::kNotFound)) {
    TDB_TRY(stored);
    if (*stored == bytes) {
      return {};
    }
    TDB_TRY(store_->delete_object(key));
  }
  return make_error(ErrorCode::kIoError, "the archive did not return what was written: key={}",
                    key);
}

Result<std::string> Repository::read_block(const std::string& key, ByteRange range,
                                           std::string_view label) {
  Result<std::string> block = store_->get_object(key, range);
  if (block.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound, "an archived object is missing: key={}", key);
  }
  TDB_TRY(block);
  return decode_block(key, std::move(*block), label);
}

Result<std::string> Repository::decode_block(const std::string& key, std::string block,
                                             std::string_view label) {
  Result<std::string> plain =
      runtime_.run_blocking([&] { return codec_.decode_block(std::move(block), label); });
  if (!plain.ok()) {
    return make_error(plain.error().code, "{}: key={}", plain.error().message, key);
  }
  return plain;
}

Result<AccountListing> Repository::list_account(AccountId account, Sequence after) {
  TDB_ASSIGN(auto objects,
             store_->list_objects(get_account_prefix(account), make_listing_start(account, after)));
  return parse_listing(account, std::move(objects));
}

Result<AccountListing> Repository::list_checked_account(AccountId account, Sequence after) {
  TDB_TRY(check_marker());
  TDB_ASSIGN(AccountListing listing, list_account(account, after));
  TDB_TRY(check_marker());
  return listing;
}

void Repository::set_cluster_id(std::string cluster_id) {
  const std::lock_guard guard(lock_);
  cluster_id_.swap(cluster_id);
}

std::string Repository::get_cluster_id() const {
  const std::lock_guard guard(lock_);
  return cluster_id_;
}

Result<void> Repository::check_marker() {
  const std::string cluster_id = get_cluster_id();
  if (cluster_id.empty()) {
    return Error{ErrorCode::kUnavailable, "the server has not joined the archive"};
  }
  return check_marker(cluster_id);
}

Result<void> Repository::check_marker(const std::string& cluster_id) {
  const Result<std::string> marker = read_object(kMarkerKey);
  if (marker.has_error(ErrorCode::kNotFound)) {
    return Error{ErrorCode::kUnavailable,
                 "the archive lacks this cluster's marker: it is not mounted, not shared between "
                 "the servers, or lost"};
  }
  TDB_TRY(marker);
  if (*marker != cluster_id) {
    return make_error(ErrorCode::kFailedPrecondition,
                      "the archive belongs to another cluster: cluster_id={} expected={}", *marker,
                      cluster_id);
  }
  return {};
}

}  // namespace tenantdb::archive
