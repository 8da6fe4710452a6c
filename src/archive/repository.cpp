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

Result<AccountListing> Repository::list_account(AccountId account) {
  TDB_ASSIGN(const auto objects, list_objects(get_account_prefix(account)));
  return parse_listing(account, objects);
}

}  // namespace tenantdb::archive
