#include "sql/ddl/space_builder.h"

#include "sql/storage_error.h"

namespace tenantdb::sql {

void replace_pending_spaces(txn::Transaction& transaction, const Table& table,
                            const std::vector<SpaceId>& spaces) {
  for (const SpaceId space : CatalogStore(transaction, txn::LockMode::kExclusive)
                                 .exchange_pending_spaces(table, spaces)) {
    get_or_throw(transaction.drop_space({table.database, space}));
  }
}

// The rows of a table that enters another database must appear in that one's change log. A
// batch must not write a catalog entry that the statement has written too.
SpaceBuilder::SpaceBuilder(SchemaChange& change, const Table& source, const Table& target)
    : change_(change),
      transactions_(change.get_context().get_transactions()),
      source_(source),
      target_(target),
      is_batched_(!source.is_temporary() && source.database == target.database &&
                  !change.has_replaced(source) &&
                  change.get_transaction().get_space_statistics(source.get_row_space()).byte_count >
                      kBatchBytes) {}

std::vector<SpaceId> SpaceBuilder::create_spaces(std::size_t count) {
  spaces_.clear();
  const auto create = [this, count](txn::Transaction& transaction) {
    while (spaces_.size() < count) {
      spaces_.push_back(get_or_throw(transaction.create_space(target_.database)).id);
    }
  };
  if (!is_batched_) {
    create(change_.get_transaction(target_));
    return spaces_;
  }
  transactions_.run_batch(
      [&](txn::Transaction& transaction) {
        create(transaction);
        replace_pending_spaces(transaction, source_, spaces_);
      },
      count_source_bytes({}));
  return spaces_;
}

// Locks on whole spaces make locks on their keys unnecessary.
void SpaceBuilder::run_batch(absl::FunctionRef<void(txn::Transaction&)> function) {
  change_.get_context().get_timer().check_interrupt();
  transactions_.run_batch(
      [&](txn::Transaction& transaction) {
        for (const SpaceId space : spaces_) {
          get_or_throw(
              transaction.lock_space({target_.database, space}, txn::SpaceLockMode::kExclusive));
        }
        function(transaction);
      },
      count_source_bytes(list_spaces(target_)));
}

std::uint64_t SpaceBuilder::count_source_bytes(const std::set<SpaceId>& excluded_spaces) const {
  std::uint64_t byte_count = 0;
  for (const SpaceId space : list_spaces(source_)) {
    if (!excluded_spaces.contains(space)) {
      byte_count +=
          change_.get_transaction().get_space_statistics({source_.database, space}).byte_count;
    }
  }
  return byte_count;
}

void SpaceBuilder::fill_spaces(absl::FunctionRef<void(TableScan&)> process_rows) {
  TableScan scan;
  if (!is_batched_) {
    return process_rows(scan);
  }
  scan.max_bytes = kBatchBytes;
  while (!scan.is_complete) {
    run_batch([&](txn::Transaction& transaction) {
      get_or_throw(transaction.lock_space(source_.get_row_space(), txn::SpaceLockMode::kShared));
      process_rows(scan);
    });
  }
}

void SpaceBuilder::discard_spaces() {
  if (is_batched_ && !spaces_.empty()) {
    discard_pending_spaces(change_, source_);
  }
}

void discard_pending_spaces(SchemaChange& change, const Table& table) {
  try {
    change.get_context().get_transactions().run_batch([&table](txn::Transaction& transaction) {
      replace_pending_spaces(transaction, table, {});
    });
  } catch (const SqlError&) {
    // They stay pending.
  }
}

}  // namespace tenantdb::sql
