#pragma once

#include <atomic>

#include "archive/block_codec.h"
#include "archive/layout.h"
#include "archive/object_store.h"
#include "base/sync.h"

namespace tenantdb::archive {

// An object store together with the codec of its objects. Thread-safe. Calls suspend.
class Repository {
 public:
  // `encryption_key_file` may be empty. Does not access the store.
  static Result<std::unique_ptr<Repository>> open(Runtime& runtime, FileSystem& file_system,
                                                  const ObjectStoreOptions& options,
                                                  const std::string& encryption_key_file);
  Repository(Runtime& runtime, std::unique_ptr<ObjectStore> store, BlockCodec codec)
      : runtime_(runtime), store_(std::move(store)), codec_(std::move(codec)) {}

  Runtime& get_runtime() { return runtime_; }
  std::uint64_t get_uploaded_bytes() const { return uploaded_bytes_; }

  std::string encode_block(std::string_view plain, std::string_view label);
  Result<void> put_object(const std::string& key, std::string_view bytes);
  // Also reads the object back. One that differs is deleted.
  Result<void> put_and_verify(const std::string& key, std::string_view bytes);
  // For an object whose key is all that it says. It is empty, so it also fits on a full volume.
  Result<void> put_marker(const std::string& key) { return put_object(key, ""); }
  Result<void> delete_object(const std::string& key) { return store_->delete_object(key); }

  // Unchecked and as stored.
  Result<std::string> read_bytes(const std::string& key) { return store_->get_object(key, {}); }
  Result<std::string> decode_block(const std::string& key, std::string block,
                                   std::string_view label);
  Result<std::string> read_block(const std::string& key, ByteRange range, std::string_view label);
  // For an object of one block, whose label is its key.
  Result<std::string> read_object(const std::string& key) { return read_block(key, {}, key); }
  template <typename Message>
  Result<Message> read_message(const std::string& key, ByteRange range, std::string_view label) {
    TDB_ASSIGN(const std::string bytes, read_block(key, range, label));
    Message message;
    if (!message.ParseFromString(bytes)) {
      return make_error(ErrorCode::kCorruption, "an archived object is malformed: key={}", key);
    }
    return message;
  }

  Result<std::vector<ObjectInfo>> list_objects(const std::string& prefix,
                                               const std::string& start_after = "") {
    return store_->list_objects(prefix, start_after);
  }
  // Omits the segments that end by `after`.
  Result<AccountListing> list_account(AccountId account, Sequence after = {});
  // The same between two calls of check_marker(), so that the result shows this cluster's archive.
  Result<AccountListing> list_checked_account(AccountId account, Sequence after = {});

  void set_cluster_id(std::string cluster_id);
  std::string get_cluster_id() const;
  // Fails unless the archive's marker has that identifier.
  Result<void> check_marker();
  Result<void> check_marker(const std::string& cluster_id);

 private:
  Runtime& runtime_;
  const std::unique_ptr<ObjectStore> store_;
  const BlockCodec codec_;
  std::atomic<std::uint64_t> uploaded_bytes_ = 0;
  mutable SpinLock lock_;
  std::string cluster_id_ TDB_GUARDED_BY(lock_);
};

// Whether a read has failed because of the object itself, and not of the store or the key.
template <typename T>
bool is_object_lost(const Result<T>& result) {
  return result.has_error(ErrorCode::kCorruption) || result.has_error(ErrorCode::kNotFound);
}

}  // namespace tenantdb::archive
