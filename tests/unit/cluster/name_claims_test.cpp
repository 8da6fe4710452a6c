#include "cluster/directory/name_claims.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "cluster/directory/memory_directory.h"
#include "cluster/directory/record_codec.h"
#include "cluster/directory/registry.h"

namespace tenantdb::cluster {
namespace {

// Keeps the latest transaction, so that a test can deliver it late or twice.
class RecordingDirectory final : public Directory {
 public:
  Result<std::vector<DirectoryEntry>> get_entries(const std::vector<std::string>& keys,
                                                  TimePoint deadline) override {
    auto entries = contents.get_entries(keys, deadline);
    if (const auto callback = std::exchange(after_read, nullptr)) {
      callback();
    }
    return entries;
  }
  Result<DirectoryPage> get_range(const std::string& begin_key, const std::string& end_key,
                                  std::size_t limit, TimePoint deadline) override {
    return contents.get_range(begin_key, end_key, limit, deadline);
  }
  Result<DirectoryOutcome> commit(const DirectoryTransaction& transaction,
                                  TimePoint deadline) override {
    last_transaction = transaction;
    if (std::exchange(delays_next_commit, false)) {
      return Error{ErrorCode::kOutcomeUnknown, "the request timed out"};
    }
    return contents.commit(transaction, deadline);
  }

  MemoryDirectory contents;
  DirectoryTransaction last_transaction;
  bool delays_next_commit = false;
  std::function<void()> after_read;
};

class NameClaimsTest : public testing::Test {
 protected:
  NameClaimsTest() {
    writer_.acquire_name(writer_.read_entry(make_incarnation_key("a")).value()).value();
  }

  static AccountRecord make_draft(const std::string& name, std::uint64_t id) {
    return {.name = name, .id = AccountId{id}, .owner = {"a", CopyId{1}}};
  }

  std::vector<DirectoryEntry> read_name_entries(const AccountRecord& draft) {
    return writer_.read_keys(list_name_keys(draft.name, draft.id)).value();
  }

  // Leaves neither the account's key nor its login's. Without `new_name`, it is a purge.
  void free_name(const AccountRecord& record, const std::string& new_name = "") {
    AccountRecord renamed = record;
    renamed.name = new_name;
    auto writes = make_account_writes(&record, new_name.empty() ? nullptr : &renamed);
    writes.push_back({make_login_key(record.name), std::nullopt});
    directory_.contents.commit({.writes = writes}, kNoDeadline).value();
  }

  bool apply_transaction(const DirectoryTransaction& transaction) {
    return directory_.contents.commit(transaction, kNoDeadline).value().applied;
  }

  SystemRuntime runtime_{1};
  RecordingDirectory directory_;
  DirectoryWriter writer_{runtime_, directory_, "a", 10s};
};

TEST_F(NameClaimsTest, DuplicateOfACreationDoesNotApplyAfterADropOrAPurge) {
  std::uint64_t id = 0;
  for (const std::string new_name : {"", "dropped"}) {
    const AccountRecord record = claim_account(writer_, make_draft("shop", ++id)).value();
    EXPECT_FALSE(apply_transaction(directory_.last_transaction));
    free_name(record, new_name);
    EXPECT_FALSE(apply_transaction(directory_.last_transaction)) << new_name;
  }
}

TEST_F(NameClaimsTest, DelayedRequestOfARefusedCreationDoesNotApplyOnceTheNameIsFree) {
  directory_.delays_next_commit = true;
  ASSERT_TRUE(claim_account(writer_, make_draft("shop", 1)).has_error(ErrorCode::kOutcomeUnknown));
  const DirectoryTransaction delayed = directory_.last_transaction;
  const AccountRecord other = claim_account(writer_, make_draft("shop", 2)).value();
  ASSERT_TRUE(claim_account(writer_, make_draft("shop", 1)).has_error(ErrorCode::kAlreadyExists));
  free_name(other);
  EXPECT_FALSE(apply_transaction(delayed));
}

TEST_F(NameClaimsTest, CreationsThatShareACreationKeyDoNotConflict) {
  std::string name;
  for (int index = 0; name.empty() || make_creation_key(name) != make_creation_key("shop");
       ++index) {
    name = fmt::format("site{}", index);
  }
  const AccountRecord draft = make_draft("shop", 1);
  const std::vector<DirectoryEntry> entries = read_name_entries(draft);
  ASSERT_TRUE(claim_account(writer_, make_draft(name, 2)).ok());
  EXPECT_TRUE(Registry(directory_).is_initialized(kNoDeadline).value());
  EXPECT_TRUE(claim_account(writer_, draft, entries).ok());
  ASSERT_TRUE(claim_account(writer_, make_draft("third", 3)).ok());
  EXPECT_EQ(directory_.last_transaction.writes.size(), 3);  // The record, its index, its login.
}

TEST_F(NameClaimsTest, ConcurrentCreationOfOneNameReportsTheAccount) {
  directory_.after_read = [&] { claim_account(writer_, make_draft("shop", 2)).value(); };
  Result<AccountRecord> result = claim_account(writer_, make_draft("shop", 1));
  ASSERT_TRUE(result.has_error(ErrorCode::kAborted));
  result = claim_account(writer_, make_draft("shop", 1));
  EXPECT_EQ(result.error().message, "the account exists: name=shop");
}

}  // namespace
}  // namespace tenantdb::cluster
