#include "sql/session/transaction_control.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>

#include "sql/session/exported_state.pb.h"
#include "sql/storage_error.h"

namespace tenantdb::sql {
namespace {

// No identifier can contain NUL.
constexpr std::string_view kTransactionStart("\0", 1);
// Each reply to a gateway carries their names.
constexpr std::size_t kMaxOpeningSavepointCount = 32;

bool is_savepoint_found(Result<void> result) {
  if (result.has_error(ErrorCode::kNotFound)) {
    return false;
  }
  get_or_throw(std::move(result));
  return true;
}

}  // namespace

void TransactionControl::require_writable() const {
  if (is_read_only()) {
    throw_error(ErrorNumber::kReadOnlyTransaction,
                "Cannot execute statement in a READ ONLY transaction");
  }
}

txn::Transaction& TransactionControl::enter_statement(Slot& slot, txn::StatementInputs* inputs) {
  if (!slot.is_in_statement) {
    txn::StatementOptions options = options_;
    options.inputs = inputs;
    get_or_throw(slot.transaction->begin_statement(options));
    slot.is_in_statement = true;
  }
  return *slot.transaction;
}

Result<void> TransactionControl::leave_statement(Slot& slot,
                                                 Result<void> (txn::Transaction::*end)()) {
  if (!std::exchange(slot.is_in_statement, false)) {
    return {};
  }
  TDB_TRY((*slot.transaction.*end)());
  slot.has_history = true;
  return {};
}

txn::Transaction& TransactionControl::enter_main_transaction() {
  if (main_.transaction == nullptr) {
    if (is_multi_statement() && !is_open_) {
      begin(std::nullopt);
    }
    main_.transaction = manager_->begin({
        .isolation = get_isolation() >= IsolationLevel::kRepeatableRead
                         ? txn::Isolation::kRepeatableRead
                         : txn::Isolation::kReadCommitted,
        .is_single_statement = !is_open_,
        .lock_group = get_lock_group(),
        .session_id = session_id_,
    });
  }
  main_.is_unused = false;
  return enter_statement(main_, statement_.inputs);
}

std::optional<TransactionId> TransactionControl::get_lock_group() const {
  const Slot& slot = session_.transaction ? session_ : main_;
  return slot.transaction ? std::optional(slot.transaction->get_lock_group()) : std::nullopt;
}

void TransactionControl::run_batch(absl::FunctionRef<void(txn::Transaction&)> function,
                                   std::uint64_t replaced_bytes) {
  Slot other{manager_->begin(
      {.is_single_statement = true, .lock_group = get_lock_group(), .session_id = session_id_})};
  std::swap(main_, other);
  const absl::Cleanup restore_main = [this, &other] { std::swap(main_, other); };
  function(enter_statement(main_));
  constexpr std::uint64_t kUnlimited = txn::CommitLimits::kUnlimited;
  // The rate counts only the statement's own commit, because batches may keep writers waiting.
  get_or_throw(main_.transaction->commit(
      {std::min(commit_limits_.max_data_bytes, kUnlimited - replaced_bytes) + replaced_bytes,
       commit_limits_.max_commits_per_second == 0 ? 0 : kUnlimited}));
}

void TransactionControl::wait_for_metadata_lock(txn::Space space, txn::LockWait wait) {
  if (statement_.inputs != nullptr && statement_.inputs->is_repeated) {
    return;
  }
  Slot slot{manager_->begin(
      {.is_single_statement = true, .lock_group = get_lock_group(), .session_id = session_id_})};
  get_or_throw(enter_statement(slot).lock_space(space, txn::SpaceLockMode::kMetadata, wait));
}

// An error must not make the committed statement run again. It means that the account has moved,
// and on the new owner no statement waits for a dropped table.
void TransactionControl::unlock_dropped_tables(std::span<const txn::Space> spaces) {
  const auto unlock_spaces = [&]() -> Result<void> {
    TDB_TRY(session_.transaction->begin_statement(options_));
    for (const txn::Space space : spaces) {
      TDB_TRY(session_.transaction->unlock_space(space));
    }
    return session_.transaction->end_statement();
  };
  if (!spaces.empty()) {
    std::ignore = unlock_spaces();
  }
}

txn::Transaction& TransactionControl::get_session_transaction() {
  note_external_effect();
  if (session_.transaction == nullptr) {
    session_.transaction = manager_->begin({.isolation = txn::Isolation::kReadCommitted,
                                            .lock_group = get_lock_group(),
                                            .session_id = session_id_});
  }
  return enter_statement(session_, statement_.inputs);
}

txn::Transaction& TransactionControl::get_temporary_transaction() {
  main_.is_unused = false;
  return enter_temporary_transaction();
}

txn::Transaction& TransactionControl::enter_temporary_transaction() {
  txn::Transaction& transaction = get_session_transaction();
  if (is_multi_statement() && !has_temporary_savepoint_) {
    if (!is_open_) {
      begin(std::nullopt);
    }
    // In a statement of its own, so that it survives the failure of this one. In a function or a
    // trigger, that would also end the earlier named lock calls, which a move must be able to undo.
    get_or_throw(transaction.set_savepoint(kTransactionStart));
    statement_.has_own_temporary_savepoint = is_nested_;
    if (!is_nested_) {
      get_or_throw(leave_statement(session_, &txn::Transaction::end_statement));
    }
    has_temporary_savepoint_ = true;
  }
  return enter_statement(session_, statement_.inputs);
}

txn::Transaction& TransactionControl::get_catalog_transaction() {
  if (catalog_.transaction == nullptr) {
    catalog_.transaction = manager_->begin({.is_single_statement = true});
  }
  return enter_statement(catalog_);
}

void TransactionControl::release_session_transaction() {
  if (named_lock_count_ <= 0) {
    session_ = {};
    has_temporary_savepoint_ = false;
  }
}

// A repetition does as its original, which has begun a transaction if release 0.4.0 has run it.
bool TransactionControl::try_run_outside_transaction() {
  txn::StatementInputs& inputs = *statement_.inputs;
  if (is_open_ || !is_multi_statement() || (inputs.is_repeated && !inputs.is_outside_transaction)) {
    return false;
  }
  statement_.commits_at_end = statement_.is_outside_transaction = true;
  inputs.is_outside_transaction = true;
  return true;
}

void TransactionControl::run_inside_transaction() {
  main_ = {};
  statement_.commits_at_end = statement_.is_outside_transaction = false;
  statement_.inputs->is_outside_transaction = false;
}

void TransactionControl::isolate_statement() {
  commit();
  statement_.commits_at_end = true;
}

Result<void> TransactionControl::end_main_statement() {
  if (!main_.is_in_statement) {
    return {};
  }
  return is_open_ ? leave_statement(main_, &txn::Transaction::end_statement) : commit_main();
}

Result<txn::Gate::Entry> TransactionControl::exclude_cutover() {
  if (main_.is_in_statement && session_.is_in_statement && statement_.writes_session) {
    return manager_->get_cutover_guard().get_outer_gate().enter();
  }
  return txn::Gate::Entry();
}

// kNotOwner must mean that nothing has happened. If the statement has changed both transactions, no
// cutover may therefore fall between their ends; otherwise the changed one ends last.
void TransactionControl::finish_statement() {
  if (is_nested_) [[unlikely]] {
    return;
  }
  if (catalog_.transaction != nullptr) {
    catalog_ = {};
  }
  if (!session_.is_in_statement) [[likely]] {
    return get_or_throw(end_main_statement());
  }
  const txn::Gate::Entry entry = get_or_throw(exclude_cutover());
  if (entry != nullptr) {
    get_or_throw(end_main_statement());
  }
  Result<void> result = leave_statement(session_, &txn::Transaction::end_statement);
  if (!result && entry != nullptr && statement_.writes_main) {
    result = make_error(ErrorCode::kOutcomeUnknown, "the statement took effect only in part: {}",
                        result.error().message);
  }
  get_or_throw(std::move(result));
  get_or_throw(end_main_statement());
}

void TransactionControl::finish_statement_and_commit() {
  finish_prefix();
  txn::Gate::Entry entry;
  // With a temporary savepoint, commit_main() enters the gate and ends the session's statement.
  if (session_.is_in_statement && !has_temporary_savepoint_) {
    entry = get_or_throw(manager_->get_cutover_guard().get_outer_gate().enter());
  }
  commit_open_transaction();
  finish_statement();
}

void TransactionControl::finish_prefix() {
  catalog_ = {};
  get_or_throw(end_main_statement());
}

Result<void> TransactionControl::abort_statement(bool rolls_back_transaction) {
  catalog_ = {};
  TDB_ASSIGN(const txn::Gate::Entry entry, exclude_cutover());  // Named locks outlast the failure.
  TDB_TRY(leave_statement(session_, &txn::Transaction::rollback_statement));
  has_temporary_savepoint_ &= !statement_.has_own_temporary_savepoint;
  if (rolls_back_transaction || (!is_open_ && main_.transaction != nullptr)) {
    return roll_back_main();
  }
  Result<void> result = leave_statement(main_, &txn::Transaction::rollback_statement);
  if (result.has_error(ErrorCode::kAborted)) {
    TDB_TRY(roll_back_main());
  }
  return result;
}

void TransactionControl::abandon_statement() {
  statement_.is_abandoned = true;
  catalog_ = {};
  if (!is_open_) {
    main_ = {};
  }
  main_.is_in_statement = false;
  session_.is_in_statement = false;
  named_lock_count_ = statement_.initial_named_lock_count;
  has_temporary_savepoint_ &= !statement_.has_own_temporary_savepoint;
}

void TransactionControl::discard_transaction() {
  main_ = {};
  opening_savepoints_.clear();
  is_open_ = has_explicit_snapshot_ = false;
  overrides_ = {};
}

void TransactionControl::begin(std::optional<bool> is_read_only) {
  is_open_ = true;
  overrides_ = {get_isolation(), is_read_only.value_or(this->is_read_only())};
}

// After a commit, a failure here must not make the statement run again; the savepoint is then left
// behind, and the next transaction replaces it. A rollback can run again.
Result<void> TransactionControl::close_transaction(bool keeps_temporary_writes) {
  if (statement_.is_outside_transaction && !is_open_) [[unlikely]] {
    main_ = {};
    return {};
  }
  if (!std::exchange(has_temporary_savepoint_, false)) [[likely]] {
    discard_transaction();
    return {};
  }
  txn::Transaction& transaction = *session_.transaction;
  const auto remove_savepoint = [&]() -> Result<void> {
    if (!std::exchange(session_.is_in_statement, true)) {
      TDB_TRY(transaction.begin_statement(options_));
    }
    if (!keeps_temporary_writes) {
      TDB_TRY(transaction.rollback_to_savepoint(kTransactionStart));
    }
    TDB_TRY(transaction.release_savepoint(kTransactionStart));
    return leave_statement(session_, &txn::Transaction::end_statement);
  };
  Result<void> result = remove_savepoint();
  session_.is_in_statement = false;
  if (result.has_error(ErrorCode::kNotOwner) && !keeps_temporary_writes) {
    has_temporary_savepoint_ = true;
    return result;
  }
  discard_transaction();
  return {};
}

Result<void> TransactionControl::commit_main() {
  if (main_.transaction == nullptr && !is_open_) {
    return {};
  }
  if (main_.transaction == nullptr) {
    return close_transaction(true);
  }
  const bool has_writes = main_.transaction->has_writes();
  if (has_writes && statement_.inputs->is_repeated) [[unlikely]] {
    return Error{ErrorCode::kAborted, "a statement that is only repeated must not commit"};
  }
  const std::string outcome = has_writes && !is_open_ ? encode_outcome_() : std::string();
  if (has_writes && commit_hook_) [[unlikely]] {
    commit_hook_(enter_statement(main_), outcome);
  }
  txn::Gate::Entry entry;  // The temporary tables' writes end with the transaction.
  if (has_temporary_savepoint_) {
    TDB_ASSIGN(entry, manager_->get_cutover_guard().get_outer_gate().enter());
  }
  Result<void> result = main_.transaction->commit(commit_limits_, outcome);
  if (result.has_error(ErrorCode::kNotOwner) || result.has_error(ErrorCode::kOutcomeUnknown)) {
    return result;
  }
  if (const Sequence sequence = main_.transaction->get_commit_sequence(); sequence != Sequence{}) {
    last_commit_sequence_ = sequence;
    (is_open_ ? statement_.has_committed_transaction : statement_.has_committed_statement) = true;
  }
  TDB_TRY(close_transaction(result.ok()));
  return result;
}

// If the account moves after the main transaction's rollback, the exported state still names that
// transaction. The next owner then finds it lost, and completes the rollback.
Result<void> TransactionControl::roll_back_main() {
  Result<void> result = main_.transaction ? main_.transaction->rollback() : Result<void>();
  if (!result.has_error(ErrorCode::kNotOwner)) {
    TDB_TRY(close_transaction(false));
  }
  return result;
}

void TransactionControl::commit() {
  commit_open_transaction();
  overrides_ = {};
}

void TransactionControl::commit_open_transaction() {
  if (is_nested_) {
    throw_error(ErrorNumber::kCommitInFunction, "A stored function or a trigger cannot commit");
  }
  get_or_throw(commit_main());
}

void TransactionControl::roll_back() {
  get_or_throw(roll_back_main());
}

txn::Transaction& TransactionControl::get_savepoint_transaction() {
  const bool is_unused = main_.transaction == nullptr ? !has_temporary_savepoint_ : main_.is_unused;
  const absl::Cleanup restore_flag = [&] { main_.is_unused = is_unused; };
  return get_main_transaction();
}

// The new identifier restarts the gateway's journal, so no replay takes the released locks again.
void TransactionControl::restart_main() {
  if (main_.transaction != nullptr) {
    get_or_throw(main_.transaction->rollback());
  }
  main_ = {};
  for (const std::string& name : opening_savepoints_) {
    get_or_throw(get_savepoint_transaction().set_savepoint(name));
  }
  main_.is_unused = true;
}

void TransactionControl::set_savepoint(const std::string& name, bool has_temporary_tables) {
  if (!is_multi_statement()) {
    return;
  }
  get_or_throw(get_savepoint_transaction().set_savepoint(name));
  std::erase(opening_savepoints_, name);
  main_.is_unused &= opening_savepoints_.size() < kMaxOpeningSavepointCount;
  if (main_.is_unused) {
    opening_savepoints_.push_back(name);
  }
  if (has_temporary_tables) {
    get_or_throw(enter_temporary_transaction().set_savepoint(name));
  }
}

bool TransactionControl::roll_back_to_savepoint(const std::string& name) {
  if (const auto opening = std::ranges::find(opening_savepoints_, name);
      opening != opening_savepoints_.end()) {
    opening_savepoints_.erase(opening + 1, opening_savepoints_.end());
    restart_main();
  } else if (!is_open_ ||
             !is_savepoint_found(get_savepoint_transaction().rollback_to_savepoint(name))) {
    return false;
  }
  // If the session transaction lacks the savepoint, it had no table when that was set.
  if (has_temporary_savepoint_ &&
      !is_savepoint_found(get_session_transaction().rollback_to_savepoint(name))) {
    get_or_throw(get_session_transaction().rollback_to_savepoint(kTransactionStart));
  }
  return true;
}

bool TransactionControl::release_savepoint(const std::string& name) {
  if (has_temporary_savepoint_) {
    is_savepoint_found(get_session_transaction().release_savepoint(name));
  }
  const bool is_found =
      is_open_ && is_savepoint_found(get_savepoint_transaction().release_savepoint(name));
  opening_savepoints_.erase(std::ranges::find(opening_savepoints_, name),
                            opening_savepoints_.end());
  return is_found;
}

void TransactionControl::reset() {
  discard_transaction();
  catalog_ = {};
  named_lock_count_ = 0;
  release_session_transaction();
}

void TransactionControl::park_transactions() {
  for (Slot* const slot : {&main_, &session_}) {
    if (slot->transaction != nullptr) {
      manager_->park_transaction(std::move(slot->transaction));
    }
  }
  reset();
}

void TransactionControl::export_state(exported::Progress& output) const {
  output.set_is_in_transaction(is_open_);
  output.set_lacks_explicit_snapshot(!has_explicit_snapshot_);
  output.set_has_temporary_savepoint(has_temporary_savepoint_);
  output.mutable_opening_savepoints()->Add(opening_savepoints_.begin(), opening_savepoints_.end());
  output.set_named_lock_count(named_lock_count_);
  if (overrides_.isolation) {
    output.set_isolation(static_cast<std::uint32_t>(*overrides_.isolation));
  }
  if (overrides_.is_read_only) {
    output.set_is_read_only(*overrides_.is_read_only);
  }
  if (main_.transaction) {
    output.set_main_transaction_id(to_number(main_.transaction->get_id()));
    output.set_has_main_history(main_.has_history);
    output.set_is_main_unused(main_.is_unused);
    output.set_main_version(main_.transaction->get_version());
  }
  if (session_.transaction) {
    output.set_session_transaction_id(to_number(session_.transaction->get_id()));
    output.set_has_session_history(session_.has_history);
    output.set_session_version(session_.transaction->get_version());
  }
}

void TransactionControl::export_committed_session(exported::Progress& output,
                                                  bool has_temporary_tables) const {
  output.set_has_temporary_savepoint(false);
  output.set_named_lock_count(named_lock_count_);
  if (!has_temporary_tables && named_lock_count_ <= 0) {
    output.clear_session_transaction_id();  // It ends with the statement.
    return;
  }
  output.set_session_transaction_id(to_number(session_.transaction->get_id()));
  output.set_has_session_history(true);
  output.set_session_version(session_.transaction->predict_version(
      /*releases_savepoint=*/has_temporary_savepoint_));
}

// A transaction without history may have begun after the move's export, and so be missing here.
// If it was carried it is resumed all the same, because it may hold locks.
Result<bool> TransactionControl::resume_slot(Slot& slot, TransactionId id, bool has_history,
                                             std::optional<std::uint64_t> version) {
  auto transaction = manager_->resume(session_id_, id);
  // A replay would release the locks to their waiters. The session transaction is not restored,
  // since a commit may have followed its write.
  if (transaction && version && &slot == &main_) {
    TDB_TRY((*transaction)->try_restore_version(*version));
  }
  if (transaction.has_error(ErrorCode::kAborted) ||
      (transaction && version && (*transaction)->get_version() != *version)) {
    return has_history;
  }
  TDB_ASSIGN(slot.transaction, std::move(transaction));
  slot.has_history = has_history;
  return false;
}

Result<TransactionControl::Losses> TransactionControl::import_state(const exported::Progress& input,
                                                                    bool may_be_outdated) {
  const auto get_required_version = [may_be_outdated](std::uint64_t version) {
    return may_be_outdated ? std::optional(version) : std::nullopt;
  };
  is_open_ = input.is_in_transaction();
  has_explicit_snapshot_ = is_open_ && !input.lacks_explicit_snapshot();
  if (input.has_isolation()) {
    overrides_.isolation = static_cast<IsolationLevel>(
        std::min(input.isolation(), static_cast<std::uint32_t>(IsolationLevel::kSerializable)));
  }
  if (input.has_is_read_only()) {
    overrides_.is_read_only = input.is_read_only();
  }
  Losses losses;
  if (input.has_session_transaction_id()) {
    TDB_ASSIGN(
        losses.has_lost_session,
        resume_slot(session_, TransactionId{input.session_transaction_id()},
                    input.has_session_history(), get_required_version(input.session_version())));
  }
  if (input.has_main_transaction_id() && !losses.has_lost_session) {
    TDB_ASSIGN(losses.has_lost_main,
               resume_slot(main_, TransactionId{input.main_transaction_id()},
                           input.has_main_history(), get_required_version(input.main_version())));
    main_.is_unused = input.is_main_unused();
  }
  opening_savepoints_.assign(input.opening_savepoints().begin(), input.opening_savepoints().end());
  // The transaction may rely on the session's locks.
  losses.has_lost_main |= is_open_ && losses.has_lost_session;
  if (session_.transaction != nullptr) {
    named_lock_count_ = input.named_lock_count();
    has_temporary_savepoint_ = input.has_temporary_savepoint();
  }
  return losses;
}

}  // namespace tenantdb::sql
