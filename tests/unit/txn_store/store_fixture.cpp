#include "store_fixture.h"

#include <filesystem>

#include "txn/replay.h"

namespace tenantdb::txn {

TestServer::TestServer(Runtime& runtime, const std::function<void(StoreOptions&)>& configure)
    : runtime_(runtime),
      options_{.directory = directory_.get_path(),
               .wal_segment_bytes = 256 << 10,
               .checkpoint_interval = 1h,
               .idle_timeout = 1h,
               .log_segment_bytes = 16 << 10} {
  if (configure) {
    configure(options_);
  }
  restart().value();
}

std::vector<std::string> TestServer::find_files(std::string_view suffix) const {
  std::vector<std::string> paths;
  std::error_code error;  // Background tasks remove files meanwhile.
  for (std::filesystem::recursive_directory_iterator entry(get_directory(), error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().string().ends_with(suffix)) {
      paths.push_back(entry->path());
    }
  }
  std::ranges::sort(paths);
  return paths;
}

Account& TestServer::create_replica(CopyKey key) {
  return *store_->create_copy(key, {}).value();
}

Account& TestServer::create_owner(CopyKey key) {
  Account& account = create_replica(key);
  account.become_owner({.epoch = Epoch{1}}).value();
  return account;
}

Result<void> TestServer::restart() {
  crash();
  TDB_ASSIGN(store_, Store::open(runtime_, file_system_, options_));
  return {};
}

Account& TestServer::restart_as_owner() {
  restart().value();
  Account& account = get_copy();
  account.become_owner({.epoch = Epoch{2}}).value();
  account.get_transactions().value();
  return account;
}

void StoreTest::wait_until(const std::function<bool()>& condition) {
  const TimePoint deadline = get_deadline();
  while (!condition()) {
    ASSERT_LT(runtime_.now(), deadline) << "timed out waiting for a condition";
    runtime_.sleep_for(2ms);
  }
}

void StoreTest::ship_records(Account& owner, Account& replica) {
  const auto stream =
      owner.open_stream(replica.get_progress().sequenced.sequence, StreamEnd::kSequenced).value();
  for (std::string records; stream->read_records(records, 4096).value() > 0; records.clear()) {
    replica.append_records(records).value();
  }
  replica.wait_until_durable(stream->get_sequence(), get_deadline()).value();
}

void StoreTest::replicate(Account& owner, Account& replica) {
  const Sequence committed = owner.get_progress().committed;
  ship_records(owner, replica);
  replica.commit_through(committed);
  replica.wait_until_applied(committed, get_deadline()).value();
}

Result<void> run_transaction(Account& account,
                             const std::function<Result<void>(Transaction&)>& body) {
  TDB_ASSIGN(const auto manager, account.get_transactions());
  const std::unique_ptr<Transaction> transaction = manager->begin();
  TDB_TRY(transaction->begin_statement({}));
  TDB_TRY(body(*transaction));
  return transaction->commit();
}

Result<void> write_row(Transaction& transaction, Space space, const std::string& key,
                       std::optional<std::string_view> value) {
  std::string buffer;
  TDB_ASSIGN(const auto current, transaction.get(space, key, buffer, {LockMode::kExclusive}));
  const std::optional<std::string> before(current);
  return transaction.write(space, key, before, value);
}

Result<void> commit_row(Account& account, const std::string& key, const std::string& value) {
  return run_transaction(
      account, [&](Transaction& transaction) { return write_row(transaction, kShop, key, value); });
}

void commit_rows(Account& account, const std::string& prefix, int count, std::size_t value_bytes) {
  const std::string value(value_bytes, 'v');
  for (int index = 0; index < count; ++index) {
    run_transaction(account, [&](Transaction& transaction) -> Result<void> {
      TDB_TRY(write_row(transaction, kShop, prefix + std::to_string(index), value));
      return write_row(transaction, kLedger, prefix + std::to_string(index), value);
    }).value();
  }
}

Rows read_rows(Account& account, Space space) {
  std::string prefix;
  append_engine_key(prefix, space);
  const engine::Snapshot snapshot = account.get_snapshot().value();
  const auto cursor = snapshot.open_cursor({prefix, get_prefix_end(prefix)});
  Rows rows;
  while (cursor->next().value()) {
    rows.emplace(cursor->key().substr(prefix.size()), cursor->value());
  }
  return rows;
}

Result<std::vector<std::uint64_t>> read_log_positions(Account& account, DatabaseId database) {
  TDB_ASSIGN(const auto reader, account.open_log(database, LogPosition{1}));
  std::vector<std::uint64_t> positions;
  while (true) {
    TDB_ASSIGN(const std::optional<changelog::Record> record, reader->read_next());
    if (!record.has_value()) {
      return positions;
    }
    positions.push_back(to_number(record->header.position));
  }
}

Result<std::string> read_stream(CommitStream& stream) {
  std::string records;
  while (true) {
    TDB_ASSIGN(const std::size_t byte_count, stream.read_records(records, 1 << 20));
    if (byte_count == 0) {
      return records;
    }
  }
}

Result<void> copy_snapshot_files(const FileSnapshot& snapshot, Account& destination) {
  for (const SnapshotFile& file : snapshot.get_files()) {
    TDB_ASSIGN(const std::string contents,
               read_file(get_posix_file_system(), snapshot.get_directory() + "/" + file.name));
    TDB_ASSIGN(const auto output, destination.open_snapshot_file(file.name));
    TDB_TRY(output->write_at(0, std::string_view(contents).substr(file.offset, file.size)));
    TDB_TRY(output->sync());
  }
  return {};
}

Result<void> verify_history(Store& store, Account& account) {
  TDB_ASSIGN(const AccountContents contents, account.verify_contents());
  TDB_ASSIGN(const auto stream, account.open_stream(Sequence{0}, StreamEnd::kApplied));
  TDB_ASSIGN(const std::string records, read_stream(*stream));
  TDB_ASSIGN(const auto replay, store.open_replay(account, ""));
  TDB_TRY(replay->apply_records(records));
  TDB_ASSIGN(const AccountContents replayed, replay->verify_contents());
  if (replayed.head != contents.head) {
    return Error{ErrorCode::kCorruption, "the replay ends at another commit"};
  }
  return {};
}

}  // namespace tenantdb::txn
