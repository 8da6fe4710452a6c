#pragma once

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "base/system_runtime.h"
#include "support/faulty_file_system.h"
#include "support/temporary_directory.h"
#include "txn/store.h"

namespace tenantdb::txn {

inline constexpr CopyKey kKey{AccountId{1}, CopyId{1}};
inline constexpr CopyKey kOtherKey{AccountId{2}, CopyId{2}};
inline constexpr Space kShop{DatabaseId{1}, SpaceId{1}};
inline constexpr Space kLedger{DatabaseId{2}, SpaceId{1}};

using Rows = std::map<std::string, std::string>;

// A store in a directory of its own, with small segments. Nothing is flushed unless a test asks.
class TestServer {
 public:
  explicit TestServer(Runtime& runtime, const std::function<void(StoreOptions&)>& configure = {});

  Store& get_store() { return *store_; }
  FaultyFileSystem& get_file_system() { return file_system_; }
  const std::string& get_directory() const { return directory_.get_path(); }
  // The paths of the files whose names end in `suffix`.
  std::vector<std::string> find_files(std::string_view suffix) const;

  Account& get_copy(CopyKey key = kKey) { return *store_->find_copy(key); }
  Account& create_owner(CopyKey key = kKey);
  Account& create_replica(CopyKey key = kKey);
  // Loses everything that is only in memory.
  void crash() { store_.reset(); }
  Result<void> restart();
  Account& restart_as_owner();

 private:
  Runtime& runtime_;
  TemporaryDirectory directory_;
  FaultyFileSystem file_system_;
  StoreOptions options_;
  std::unique_ptr<Store> store_;
};

class StoreTest : public testing::Test {
 protected:
  TimePoint get_deadline() const { return runtime_.now() + 60s; }
  void wait_until(const std::function<bool()>& condition);
  // Sends all that `replica` lacks, and waits until it is durable there.
  void ship_records(Account& owner, Account& replica);
  // Also passes on the commit watermark, and waits for replay.
  void replicate(Account& owner, Account& replica);

  SystemRuntime runtime_{2};
};

Result<void> run_transaction(Account& account,
                             const std::function<Result<void>(Transaction&)>& body);
// Reads the before image itself.
Result<void> write_row(Transaction& transaction, Space space, const std::string& key,
                       std::optional<std::string_view> value);
Result<void> commit_row(Account& account, const std::string& key, const std::string& value = "v");
// Commits "<prefix>0" to "<prefix><count - 1>", one by one, in kShop and kLedger alike.
void commit_rows(Account& account, const std::string& prefix, int count,
                 std::size_t value_bytes = 8);

// Works in every role.
Rows read_rows(Account& account, Space space = kShop);
Result<std::vector<std::uint64_t>> read_log_positions(Account& account, DatabaseId database);
Result<std::string> read_stream(CommitStream& stream);
Result<void> copy_snapshot_files(const FileSnapshot& snapshot, Account& destination);
// Checks the data against its checksums, and against a replay of the whole history.
Result<void> verify_history(Store& store, Account& account);

}  // namespace tenantdb::txn
