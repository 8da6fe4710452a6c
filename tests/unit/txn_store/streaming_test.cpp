// Staging while a transaction is open.

#include <random>

#include "changelog/fragment.h"
#include "store_fixture.h"

namespace tenantdb::txn {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using FragmentKind = changelog::FragmentHeader::Kind;

constexpr std::size_t kMemoryBytes = 64 << 10;
constexpr SessionId kSession{7};

std::string read_all_records(Account& account) {
  return read_stream(*account.open_stream(Sequence{0}, StreamEnd::kApplied).value()).value();
}

// The kind of each staging's last fragment.
std::vector<FragmentKind> list_stagings(Account& account) {
  std::map<changelog::StagingId, FragmentKind> last_kinds;
  const std::string records = read_all_records(account);
  for (std::string_view rest = records; !rest.empty();) {
    if (const changelog::Record record = changelog::take_record(rest);
        record.header.is_fragment()) {
      const changelog::FragmentHeader header = changelog::get_fragment_header(record.bytes);
      last_kinds[header.staging] = header.kind;
    }
  }
  std::vector<FragmentKind> kinds(last_kinds.size());
  std::ranges::transform(last_kinds, kinds.begin(), [](const auto& entry) { return entry.second; });
  return kinds;
}

// Each write as its key and the first bytes of its images.
std::vector<std::string> list_logged_writes(Account& account) {
  std::vector<std::string> writes;
  const auto add_write = [&](const changelog::Mutation& mutation) {
    if (mutation.kind == changelog::Mutation::Kind::kWrite) {
      writes.push_back(fmt::format("{}:{:.1}{:.1}", mutation.key, mutation.before.value_or("-"),
                                   mutation.after.value_or("-")));
    }
    return Result<void>();
  };
  const auto reader = account.open_log(kShop.database, LogPosition{1}).value();
  while (const std::optional<changelog::Record> record = reader->read_next().value()) {
    record->visit_mutations(add_write).value();
  }
  return writes;
}

class StreamingTest : public StoreTest {
 protected:
  static void configure(StoreOptions& options) {
    options.transactions.write_set_memory_bytes = kMemoryBytes;
    options.transactions.resume_timeout = 60s;
    options.account_flush_bytes = 4 * kMemoryBytes;
    options.fragment_bytes = 16 << 10;
  }

  // The row fills a run, and so a batch, of its own.
  void write_large_row(const std::string& key, char value) {
    transaction_->begin_statement({}).value();
    write_row(*transaction_, kShop, key, std::string(kMemoryBytes, value)).value();
    transaction_->end_statement().value();
  }

  void wait_until_streamed(char value) {
    wait_until([&] {
      return std::cmp_greater_equal(std::ranges::count(read_all_records(owner_), value),
                                    kMemoryBytes);
    });
  }

  void expect_rows(const Rows& shop_rows, const Rows& ledger_rows = {}) {
    replicate(owner_, replica_);
    for (TestServer* server : {&server_, &standby_}) {
      EXPECT_TRUE(read_rows(server->get_copy(), kShop) == shop_rows);
      EXPECT_TRUE(read_rows(server->get_copy(), kLedger) == ledger_rows);
      verify_history(server->get_store(), server->get_copy()).value();
    }
  }

  TestServer server_{runtime_, configure};
  TestServer standby_{runtime_, configure};
  Account& owner_ = server_.create_owner();
  Account& replica_ = standby_.create_replica();
  const std::shared_ptr<TransactionManager> transactions_ = owner_.get_transactions().value();
  std::unique_ptr<Transaction> transaction_ = transactions_->begin({.session_id = kSession});
};

TEST_F(StreamingTest, WritesReachTheStandbyWithoutEffectBeforeTheCommit) {
  write_large_row("key", 'a');
  wait_until_streamed('a');
  write_large_row("key", 'b');
  wait_until_streamed('b');
  expect_rows({});
  EXPECT_THAT(list_stagings(replica_), ElementsAre(FragmentKind::kPartial));
  EXPECT_THAT(*read_log_positions(replica_, kShop.database), IsEmpty());

  const std::uint64_t streamed_bytes = owner_.get_progress().sequenced_bytes;
  transaction_->commit().value();
  EXPECT_LT(owner_.get_progress().sequenced_bytes - streamed_bytes, 1000);
  expect_rows({{"key", std::string(kMemoryBytes, 'b')}});
}

TEST_F(StreamingTest, TheChangeLogHasNetChangesInKeyOrder) {
  write_large_row("3", 'a');
  write_large_row("2", 'a');
  write_large_row("1", 'a');
  write_large_row("3", 'b');
  wait_until_streamed('b');
  write_row(*transaction_, kShop, "3", "c").value();
  write_row(*transaction_, kShop, "2", std::nullopt).value();
  transaction_->commit().value();
  EXPECT_THAT(list_logged_writes(owner_), ElementsAre("1:-a", "3:-c"));
  expect_rows({{"1", std::string(kMemoryBytes, 'a')}, {"3", "c"}});
}

TEST_F(StreamingTest, ARollbackRemovesTheFragmentsFromAllCopies) {
  write_large_row("key", 'a');
  wait_until_streamed('a');
  expect_rows({});
  transaction_->rollback().value();
  wait_until([&] { return list_stagings(owner_).front() == FragmentKind::kAbandonment; });
  expect_rows({});
  for (TestServer* server : {&server_, &standby_}) {
    server->get_store().run_checkpoint().value();
    EXPECT_THAT(server->find_files(".fragments"), IsEmpty());
  }
}

TEST_F(StreamingTest, ARollbackToASavepointRetainsNoLaterWrite) {
  write_large_row("key", 'a');
  transaction_->set_savepoint("first").value();
  write_large_row("key", 'b');
  wait_until_streamed('b');
  transaction_->rollback_to_savepoint("first").value();
  transaction_->commit().value();
  wait_until([&] { return list_stagings(owner_).front() == FragmentKind::kAbandonment; });
  expect_rows({{"key", std::string(kMemoryBytes, 'a')}});
  EXPECT_EQ(read_all_records(owner_).find(std::string(100, 'b')), std::string::npos);
}

TEST_F(StreamingTest, TheNextOwnerContinuesTheStaging) {
  write_large_row("first", 'a');
  wait_until_streamed('a');
  std::string exported;
  // The export is refused until the batch has ended.
  wait_until([&] {
    transactions_->fence(get_deadline()).value();
    const Result<std::string> result = transactions_->export_transactions(/*force=*/false);
    if (result.ok()) {
      exported = *result;
    } else {
      transactions_->unfence();
    }
    return result.ok();
  });
  replicate(owner_, replica_);
  owner_.become_replica();
  replica_.become_owner({.epoch = Epoch{2}, .carried_transactions = exported}).value();
  transaction_ =
      replica_.get_transactions().value()->resume(kSession, transaction_->get_id()).value();
  write_large_row("second", 'b');
  transaction_->commit().value();
  EXPECT_THAT(list_stagings(replica_), ElementsAre(FragmentKind::kLast));
  EXPECT_EQ(read_rows(replica_).size(), 2);
  verify_history(standby_.get_store(), replica_).value();
}

TEST_F(StreamingTest, TheCommitStagesEverythingAfterABatchHasFailed) {
  server_.get_file_system().fail_syncs(".fragments");
  Rows expected;
  for (int index = 0; index < 20; ++index) {
    write_large_row(std::to_string(index), 'a');
    expected[std::to_string(index)] = std::string(kMemoryBytes, 'a');
  }
  wait_until([&] { return list_stagings(owner_) == std::vector{FragmentKind::kAbandonment}; });
  server_.get_file_system().fail_syncs("");
  transaction_->commit().value();
  expect_rows(expected);
}

TEST_F(StreamingTest, ADropDiscardsStreamedWrites) {
  write_large_row("key", 'a');
  wait_until_streamed('a');
  transaction_->drop_space(kShop).value();
  write_row(*transaction_, kLedger, "key", "v").value();
  transaction_->commit().value();
  wait_until([&] { return list_stagings(owner_).front() == FragmentKind::kAbandonment; });
  expect_rows({}, {{"key", "v"}});
}

TEST_F(StreamingTest, RandomOverwritesAndRollbacksMatchAModel) {
  using Model = std::array<Rows, 2>;
  std::mt19937 random(1);
  Model model;
  for (int transaction_index = 0; transaction_index < 4; ++transaction_index) {
    transaction_ = transactions_->begin({});
    transaction_->set_savepoint("last").value();
    Model saved_model = model;
    for (int statement_index = 0; statement_index < 60; ++statement_index) {
      const Model previous_model = model;
      transaction_->begin_statement({}).value();
      for (std::size_t count = random() % 80; count > 0; --count) {
        const std::size_t space_index = random() % 2;
        const std::string key = std::to_string(random() % 200);
        std::optional<std::string> value;
        model[space_index].erase(key);
        if (random() % 4 != 0) {
          value = model[space_index][key] = fmt::format("{:500}", random());
        }
        write_row(*transaction_, space_index == 0 ? kShop : kLedger, key, value).value();
      }
      const std::size_t choice = random() % 20;
      if (choice < 2) {
        transaction_->rollback_statement().value();
        model = previous_model;
        continue;
      }
      transaction_->end_statement().value();
      if (choice == 2) {
        transaction_->rollback_to_savepoint("last").value();
        model = saved_model;
      } else if (choice < 8) {
        transaction_->set_savepoint("last").value();
        saved_model = model;
      }
    }
    transaction_->commit().value();
    wait_until(
        [&] { return std::ranges::count(list_stagings(owner_), FragmentKind::kPartial) == 0; });
    expect_rows(model[0], model[1]);
  }
}

}  // namespace
}  // namespace tenantdb::txn
