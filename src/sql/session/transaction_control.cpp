#include "sql/session/transaction_control.h"

#include <absl/cleanup/cleanup.h>

#include "sql/session/exported_state.pb.h"
#include "sql/storage_error.h"
#include "txn/cutover_guard.h"

namespace tenantdb::sql {
namespace {

// No identifier can contain NUL.
constexpr std::string_view kTransactionStart("\0", 1);
// Each statement that changes the session transaction sends its whole image to the gateway.
constexpr std::uint64_t kMaxImageBytes = 64 << 10;
constexpr std::int64_t kMaxImageLockCount = 256;

bool is_savepoint_found(Result<void> result) {
  if (result.has_error(ErrorCode::kNotFound)) {
    return false;
  }
  get_or_throw(std::move(result));
  return true;
}

}  // namespace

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
  statement_.has_used_main = true;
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
  return enter_statement(main_, statement_.inputs);
}

std::optional<TransactionId> TransactionControl::get_lock_group() const {
  return session_.transaction ? std::optional(session_.transaction->get_id()) : std::nullopt;
}

void TransactionControl::run_batch(absl::FunctionRef<void(txn::Transaction&)> function) {
  Slot other{
      manager_->begin({.is_single_statement = true,
                       .lock_group = get_lock_group().value_or(main_.transaction->get_id())})};
  std::swap(main_, other);
  const absl::Cleanup restore_main = [this, &other] { std::swap(main_, other); };
  function(enter_statement(main_));
  get_or_throw(main_.transaction->commit());
}

txn::Transaction& TransactionControl::get_session_transaction() {
  statement_.has_used_session = true;
  if (session_.transaction == nullptr) {
    session_.transaction =
        manager_->begin({.isolation = txn::Isolation::kReadCommitted, .session_id = session_id_});
  }
  return enter_statement(session_, statement_.inputs);
}

txn::Transaction& TransactionControl::get_temporary_transaction() {
  txn::Transaction& transaction = get_session_transaction();
  if (is_multi_statement() && !has_temporary_savepoint_) {
    get_main_transaction();  // The gateway records a transaction from its first use on.
    // In a statement of its own, so that it survives the failure of this one.
    get_or_throw(transaction.set_savepoint(kTransactionStart));
    get_or_throw(leave_statement(session_, &txn::Transaction::end_statement));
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

std::optional<std::string> TransactionControl::export_session_image() const {
  if (session_.transaction == nullptr || named_lock_count_ > kMaxImageLockCount) {
    return std::nullopt;
  }
  Result<std::string> image = session_.transaction->export_image(kMaxImageBytes);
  return image ? std::optional(std::move(*image)) : std::nullopt;
}

void TransactionControl::release_session_transaction() {
  if (named_lock_count_ <= 0) {
    session_ = {};
    has_temporary_savepoint_ = false;
  }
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
  txn::Gate::Entry entry;
  if (main_.is_in_statement && statement_.writes_session) {
    entry = get_or_throw(manager_->get_cutover_guard().get_outer_gate().enter());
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

Result<void> TransactionControl::abort_statement(bool rolls_back_transaction) {
  catalog_ = {};
  TDB_TRY(leave_statement(session_, &txn::Transaction::rollback_statement));
  if (rolls_back_transaction || (!is_open_ && main_.transaction != nullptr)) {
    return roll_back_main();
  }
  return leave_statement(main_, &txn::Transaction::rollback_statement);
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
}

void TransactionControl::discard_transaction() {
  main_ = {};
  is_open_ = false;
  overrides_ = {};
}

Result<void> TransactionControl::check_ownership() {
  TDB_TRY(manager_->begin({.is_single_statement = true})->begin_statement(options_));
  return manager_->check_ownership();
}

void TransactionControl::begin(std::optional<bool> is_read_only) {
  is_open_ = true;
  overrides_ = {get_isolation(), is_read_only.value_or(this->is_read_only())};
}

// After a commit, a failure here must not make the statement run again; the savepoint is then left
// behind, and the next transaction replaces it. A rollback can run again.
Result<void> TransactionControl::close_transaction(bool keeps_temporary_writes) {
  if (!std::exchange(has_temporary_savepoint_, false)) [[likely]] {
    discard_transaction();
    return {};
  }
  statement_.has_used_session = true;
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
  if (main_.transaction == nullptr) {
    return is_open_ ? close_transaction(true) : Result<void>();
  }
  const bool has_writes = main_.transaction->has_writes();
  if (has_writes && statement_.inputs->is_repeated) [[unlikely]] {
    return Error{ErrorCode::kAborted, "a statement that is only repeated must not commit"};
  }
  Result<void> result = main_.transaction->commit(
      commit_limits_, has_writes ? encode_outcome_(!is_open_) : std::string());
  if (result.has_error(ErrorCode::kNotOwner) || result.has_error(ErrorCode::kOutcomeUnknown)) {
    return result;
  }
  if (!close_transaction(result.ok())) {
    discard_transaction();
  }
  return result;
}

Result<void> TransactionControl::roll_back_main() {
  Result<void> result = main_.transaction ? main_.transaction->rollback() : Result<void>();
  if (result.has_error(ErrorCode::kNotOwner)) {
    return result;
  }
  main_ = {};
  TDB_TRY(close_transaction(false));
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

void TransactionControl::set_savepoint(const std::string& name, bool has_temporary_tables) {
  if (!is_multi_statement()) {
    return;
  }
  get_or_throw(get_main_transaction().set_savepoint(name));
  if (has_temporary_tables) {
    get_or_throw(get_temporary_transaction().set_savepoint(name));
  }
}

bool TransactionControl::roll_back_to_savepoint(const std::string& name) {
  if (!is_open_ || !is_savepoint_found(get_main_transaction().rollback_to_savepoint(name))) {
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
  return is_open_ && is_savepoint_found(get_main_transaction().release_savepoint(name));
}

void TransactionControl::reset() {
  discard_transaction();
  catalog_ = {};
  named_lock_count_ = 0;
  release_session_transaction();
}

void TransactionControl::export_state(exported::Progress& output) const {
  output.set_is_in_transaction(is_open_);
  output.set_has_temporary_savepoint(has_temporary_savepoint_);
  output.set_named_lock_count(named_lock_count_);
  if (overrides_.isolation) {
    output.set_isolation(static_cast<std::uint32_t>(*overrides_.isolation));
  }
  if (overrides_.is_read_only) {
    output.set_is_read_only(*overrides_.is_read_only);
  }
  if (main_.transaction) {
    output.set_main_transaction_id(to_number(main_.transaction->get_id()));
    output.set_main_change_count(main_.transaction->get_change_count());
    output.set_has_main_history(main_.has_history);
  }
  if (session_.transaction) {
    output.set_session_transaction_id(to_number(session_.transaction->get_id()));
    output.set_session_change_count(session_.transaction->get_change_count());
    output.set_has_session_history(session_.has_history);
  }
}

// A transaction without history may have begun after the move's export, and so be missing here.
// If it was carried it is resumed all the same, because it may hold locks.
// Another `change_count` means that it includes a statement whose reply was lost.
Result<bool> TransactionControl::resume_slot(Slot& slot, TransactionId id,
                                             std::uint64_t change_count, bool has_history) {
  auto transaction = manager_->resume(session_id_, id);
  if (transaction.has_error(ErrorCode::kAborted) ||
      (transaction && (*transaction)->get_change_count() != change_count)) {
    return has_history;
  }
  TDB_ASSIGN(slot.transaction, std::move(transaction));
  slot.has_history = has_history;
  return false;
}

Result<TransactionControl::Losses> TransactionControl::import_state(
    const exported::Progress& input) {
  is_open_ = input.is_in_transaction();
  if (input.has_isolation()) {
    overrides_.isolation = static_cast<IsolationLevel>(
        std::min(input.isolation(), static_cast<std::uint32_t>(IsolationLevel::kSerializable)));
  }
  if (input.has_is_read_only()) {
    overrides_.is_read_only = input.is_read_only();
  }
  Losses losses;
  if (input.has_session_transaction_id()) {
    TDB_ASSIGN(losses.has_lost_session,
               resume_slot(session_, TransactionId{input.session_transaction_id()},
                           input.session_change_count(), input.has_session_history()));
  }
  if (input.has_main_transaction_id() && !losses.has_lost_session) {
    TDB_ASSIGN(losses.has_lost_main,
               resume_slot(main_, TransactionId{input.main_transaction_id()},
                           input.main_change_count(), input.has_main_history()));
  }
  // The transaction may rely on the session's locks.
  losses.has_lost_main |= input.has_main_history() && losses.has_lost_session;
  if (session_.transaction != nullptr) {
    // A replay starts from the session transaction's earlier image.
    losses.has_lost_session = losses.has_lost_main;
    named_lock_count_ = input.named_lock_count();
    has_temporary_savepoint_ = input.has_temporary_savepoint();
  }
  return losses;
}

}  // namespace tenantdb::sql
