#include "sql/ddl/space_builder.h"

#include "base/hash.h"
#include "sql/ddl/build_progress.pb.h"
#include "sql/session/exported_state.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

constexpr std::string_view kProgressKey = "progress";

}  // namespace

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

std::optional<SpaceBuilder::Changes> SpaceBuilder::resume_spaces(std::size_t count) {
  if (!is_batched_) {
    return std::nullopt;
  }
  std::vector<SpaceId> spaces;
  stored::BuildProgress message;
  bool has_progress = false;
  transactions_.run_batch([&](txn::Transaction& transaction) {
    spaces = CatalogStore(transaction, txn::LockMode::kExclusive).list_pending_spaces(source_);
    if (spaces.size() == count + 1) {
      std::string buffer;
      const auto bytes =
          get_or_throw(transaction.get({target_.database, spaces.back()}, kProgressKey, buffer,
                                       {.lock = txn::LockMode::kShared}));
      has_progress = bytes && message.ParseFromString(std::string(*bytes));
    }
  });
  exported::Diagnostics diagnostics;
  if (!has_progress || message.statement_hash() != compute_statement_hash() ||
      !diagnostics.ParseFromString(message.diagnostics())) {
    return std::nullopt;
  }
  txn::SpaceWatcher watcher(source_.get_row_space(), kMaxWaitingChangeBytes);
  get_or_throw(change_.get_transaction().report_history(watcher, Sequence{message.sequence()}));
  std::optional<Changes> changes = watcher.take_changes();
  if (!changes) {
    return std::nullopt;
  }
  std::erase_if(*changes, [&](const txn::SpaceWatcher::Change& change) {
    return !message.is_complete() && change.key >= message.next_key();
  });
  progress_space_ = {target_.database, spaces.back()};
  spaces.pop_back();
  spaces_ = std::move(spaces);
  for (const SpaceId space : spaces_) {
    change_.get_transaction().reload_counter({target_.database, space});
  }
  progress_ = {.scan = {.next_key = message.next_key(),
                        .row_count = message.read_row_count(),
                        .is_complete = message.is_complete(),
                        .has_changed_generated_value = message.has_changed_generated_value()},
               .copied_row_count = message.copied_row_count()};
  change_.get_context().get_inputs().skip_draws(message.draw_count());
  change_.get_context().get_diagnostics() = decode_diagnostics(diagnostics);
  return changes;
}

void SpaceBuilder::create_spaces(std::size_t count) {
  spaces_.clear();
  progress_ = {};
  const auto create = [this](txn::Transaction& transaction, std::size_t total_count) {
    while (spaces_.size() < total_count) {
      spaces_.push_back(get_or_throw(transaction.create_space(target_.database)).id);
    }
  };
  if (!is_batched_) {
    return create(change_.get_transaction(target_), count);
  }
  transactions_.run_batch(
      [&](txn::Transaction& transaction) {
        create(transaction, count + 1);
        replace_pending_spaces(transaction, source_, spaces_);
      },
      count_source_bytes({}));
  progress_space_ = {target_.database, spaces_.back()};
  spaces_.pop_back();
}

const std::vector<SpaceId>& SpaceBuilder::open_spaces(std::size_t count) {
  Diagnostics& diagnostics = change_.get_context().get_diagnostics();
  const Diagnostics initial_diagnostics = diagnostics;
  if (const std::optional<Changes> changes = resume_spaces(count); !changes || !changes->empty()) {
    diagnostics = initial_diagnostics;
    create_spaces(count);
  }
  return spaces_;
}

// A move keeps the start time of the statement that it interrupts.
std::uint64_t SpaceBuilder::compute_statement_hash() const {
  return compute_hash64(fmt::format("{} {} {}", change_.get_context().get_inputs().get_start_time(),
                                    source_.version, change_.get_statement_text()));
}

void SpaceBuilder::store_progress(txn::Transaction& transaction, Sequence sequence) {
  stored::BuildProgress message;
  message.set_statement_hash(compute_statement_hash());
  message.set_sequence(to_number(sequence));
  message.set_next_key(progress_.scan.next_key);
  message.set_is_complete(progress_.scan.is_complete);
  message.set_read_row_count(progress_.scan.row_count);
  message.set_copied_row_count(progress_.copied_row_count);
  message.set_has_changed_generated_value(progress_.scan.has_changed_generated_value);
  message.set_draw_count(change_.get_context().get_inputs().get_draw_count());
  exported::Diagnostics diagnostics;
  encode_diagnostics(change_.get_context().get_diagnostics(), diagnostics);
  message.set_diagnostics(diagnostics.SerializeAsString());
  std::string buffer;
  const auto before = get_or_throw(
      transaction.get(progress_space_, kProgressKey, buffer, {.lock = txn::LockMode::kExclusive}));
  if (const std::string after = message.SerializeAsString(); before != after) {
    get_or_throw(transaction.write(progress_space_, kProgressKey, before, after));
  }
}

// Locks on whole spaces make locks on their keys unnecessary.
void SpaceBuilder::run_batch(Sequence sequence,
                             absl::FunctionRef<void(txn::Transaction&)> function) {
  change_.get_context().get_timer().check_interrupt();
  transactions_.run_batch(
      [&](txn::Transaction& transaction) {
        for (const SpaceId space : spaces_) {
          get_or_throw(
              transaction.lock_space({target_.database, space}, txn::SpaceLockMode::kExclusive));
        }
        function(transaction);
        store_progress(transaction, sequence);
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

void SpaceBuilder::fill_spaces(absl::FunctionRef<void(Progress&)> process_rows) {
  if (!is_batched_) {
    return process_rows(progress_);
  }
  progress_.scan.max_bytes = kBatchBytes;
  while (!progress_.scan.is_complete) {
    run_batch(change_.get_transaction().get_reported_sequence(),
              [&](txn::Transaction& transaction) {
                get_or_throw(
                    transaction.lock_space(source_.get_row_space(), txn::SpaceLockMode::kShared));
                process_rows(progress_);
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
