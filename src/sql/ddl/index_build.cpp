// An index is built beside writers as follows. Each batch reads the next rows from a snapshot, and
// then replays the commits since the previous batch on the rows that have been read. A commit on a
// later row is skipped, because the next snapshot contains it. The snapshot may already contain a
// replayed commit, so replay removes and adds entries whether or not they exist. For the same
// reason, a build that continues after a move may replay the change log from an earlier commit.

#include "sql/ddl/index_build.h"

#include "sql/catalog/row_codec.h"
#include "sql/storage_error.h"
#include "txn/space_watcher.h"

namespace tenantdb::sql {
namespace {

class IndexBuild {
 public:
  IndexBuild(SchemaChange& change, SpaceBuilder& builder, Table& table,
             std::span<const std::uint32_t> indexes)
      : change_(change),
        context_(change.get_context()),
        builder_(builder),
        table_(table),
        indexes_(indexes) {}

  void run_without_writers() {
    change_.exclude_writers(table_);
    builder_.open_spaces(indexes_.size());
    assign_index_spaces();
    builder_.fill_spaces([this](SpaceBuilder::Progress& progress) { add_rows(progress.scan); });
  }

  // Returns false if changes were lost. Resuming or creating the spaces makes every commit that the
  // watcher has missed visible to the first snapshot.
  bool run_with_writers() {
    const auto watcher = std::make_shared<txn::SpaceWatcher>(table_.get_row_space(),
                                                             SpaceBuilder::kMaxWaitingChangeBytes);
    // A session that took LOCK TABLES WRITE meanwhile could deadlock on the table's name.
    get_or_throw(change_.get_transaction().lock_space(table_.get_row_space(),
                                                      txn::SpaceLockMode::kMetadata));
    change_.get_transaction().add_watcher(watcher);
    if (auto changes = builder_.resume_spaces(indexes_.size())) {
      changes_ = std::move(*changes);
    } else {
      builder_.create_spaces(indexes_.size());
    }
    assign_index_spaces();
    TableScan& scan = builder_.get_progress().scan;
    scan.max_bytes = SpaceBuilder::kBatchBytes;
    scan.reads_snapshot = true;
    while (!scan.is_complete || !changes_.empty()) {
      if (!run_batch(*watcher, scan)) {
        return false;
      }
    }
    change_.exclude_readers(table_);
    return run_batch(*watcher, scan);
  }

 private:
  void assign_index_spaces() {
    for (std::size_t position = 0; position < indexes_.size(); ++position) {
      table_.index_spaces[indexes_[position]] = builder_.get_spaces()[position];
    }
  }

  void add_rows(TableScan& scan) {
    const TableScan start = scan;
    for (const std::uint32_t index : indexes_) {
      scan = start;
      context_.get_executor().build_index(table_, index, scan, context_.make_statement_context());
    }
  }

  bool run_batch(txn::SpaceWatcher& watcher, TableScan& scan) {
    const Sequence sequence = change_.get_transaction().get_reported_sequence();
    auto changes = watcher.take_changes();
    if (!changes) {
      return false;
    }
    std::ranges::move(*changes, std::back_inserter(changes_));
    get_or_throw(change_.get_transaction().wait_until_visible(watcher.get_last_sequence()));
    builder_.run_batch(sequence, [&](txn::Transaction& transaction) {
      if (!scan.is_complete) {
        add_rows(scan);
      }
      for (const txn::SpaceWatcher::Change& change : std::exchange(changes_, {})) {
        if (scan.is_complete || change.key < scan.next_key) {
          context_.get_timer().check_interrupt();
          set_entries(transaction, change.key, change.before, false);
          set_entries(transaction, change.key, change.after, true);
        }
      }
    });
    return true;
  }

  void set_entries(txn::Transaction& transaction, std::string_view row_key,
                   const std::optional<std::string>& row_bytes, bool are_present) {
    if (!row_bytes) {
      return;
    }
    const TableDefinition& definition = *table_.definition;
    std::vector<Value> row(definition.columns.size());
    Arena arena;
    decode_row(*row_bytes, definition, row, arena);
    std::string key_buffer;
    std::string value_buffer;
    std::string read_buffer;
    for (const std::uint32_t index : indexes_) {
      const txn::Space space = table_.get_index_space(index);
      const auto set_entry = [&](std::string_view key, std::string_view value) {
        const auto before = get_or_throw(
            transaction.get(space, key, read_buffer, {.lock = txn::LockMode::kExclusive}));
        const txn::Transaction::OptionalValue after =
            are_present ? std::optional(value) : std::nullopt;
        if (before != after) {
          get_or_throw(transaction.write(space, key, before, after));
        }
      };
      visit_index_entries(definition, definition.indexes[index], row, row_key, key_buffer,
                          value_buffer, set_entry);
    }
  }

  SchemaChange& change_;
  SessionContext& context_;
  SpaceBuilder& builder_;
  Table& table_;
  const std::span<const std::uint32_t> indexes_;
  SpaceBuilder::Changes changes_;  // For the next batch.
};

}  // namespace

void build_indexes(SchemaChange& change, SpaceBuilder& builder, Table& table,
                   std::span<const std::uint32_t> indexes, WriterPolicy policy) {
  IndexBuild build(change, builder, table, indexes);
  if (policy != WriterPolicy::kExclude && builder.is_batched()) {
    if (build.run_with_writers()) {
      return;
    }
    if (policy == WriterPolicy::kAdmit) {
      throw_error(
          ErrorNumber::kOnlineLogTooBig,
          "Creating the index with LOCK=NONE required more than {} bytes of modification log",
          SpaceBuilder::kMaxWaitingChangeBytes);
    }
  }
  build.run_without_writers();
}

}  // namespace tenantdb::sql
