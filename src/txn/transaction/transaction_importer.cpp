#include "txn/transaction/transaction_importer.h"

#include <algorithm>
#include <utility>

#include "base/log.h"
#include "base/task.h"
#include "txn/transaction/transfer.pb.h"
#include "txn/transaction/transfer_format.h"

namespace tenantdb::txn {
namespace {

// However late a new owner starts to serve, gateways get this long to reach it.
constexpr Duration kMinResumeTimeout = 400ms;
// After this time a move goes ahead, and the next reads of old snapshots wait for the remainder.
constexpr Duration kReconstructionTimeout = 10s;

Result<transfer::Export> parse_export(std::string_view bytes) {
  transfer::Export input;
  if (!input.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_transfer_error();
  }
  if (input.format_version() != kTransferFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unsupported format of carried transactions: version={}",
                      input.format_version());
  }
  return input;
}

std::vector<LockReservation> read_reservations(const transfer::Export& input, TimePoint now) {
  std::vector<LockReservation> reservations;
  for (const transfer::Export::LockReservation& entry : input.lock_reservations()) {
    reservations.push_back(
        {unpack_space(entry.space()), SessionId{entry.session_id()},
         std::min(static_cast<SpaceLockMode>(entry.mode()), SpaceLockMode::kExclusive),
         now + std::chrono::nanoseconds(entry.timeout_nanoseconds())});
  }
  return reservations;
}

}  // namespace

Result<void> TransactionImporter::import_ahead(std::string_view exported) {
  TDB_ASSIGN(const transfer::Export input, parse_export(exported));
  TDB_TRY(receive_piece(input));
  if (input.is_complete() && advance_reconstructions()) {
    return Error{ErrorCode::kUnavailable, "reconstructing the snapshots of open transactions"};
  }
  return {};
}

bool TransactionImporter::advance_reconstructions() {
  std::erase_if(stream_.reconstructions, [](const std::weak_ptr<SnapshotUndo>& reference) {
    const std::shared_ptr<SnapshotUndo> undo = reference.lock();
    return undo == nullptr || !undo->is_building();
  });
  // Old snapshots arrive with the first probe, which is never the last. New ones are cheap.
  const TimePoint now = shared_.write_sets.runtime.now();
  const bool should_wait =
      !stream_.reconstructions.empty() && now < stream_.reconstruction_deadline;
  std::vector<ReadView*> views;
  for (const auto& [id, transaction] : stream_.transactions) {
    transaction->visit_idle_view([&](ReadView& view) { views.push_back(&view); });
  }
  if (const auto undo = ReadView::begin_reconstruction(views, shared_)) {
    stream_.reconstructions.push_back(undo);
    stream_.reconstruction_deadline =
        stream_.reconstruction_deadline.value_or(now + kReconstructionTimeout);
  }
  return should_wait;
}

Result<void> TransactionImporter::receive_piece(const transfer::Export& input) {
  Result<void> result = apply_piece(input);
  if (!result.ok()) {
    stream_ = {};
  }
  return result;
}

Result<void> TransactionImporter::apply_piece(const transfer::Export& input) {
  if (input.stream_offset() == 0) {
    stream_ = {.id = input.stream_id()};
  }
  if (input.stream_id() != stream_.id || input.stream_offset() != stream_.end_offset) {
    return make_error(ErrorCode::kAborted, "transactions that were sent ahead are gone: offset={}",
                      input.stream_offset());
  }
  stream_.end_offset += input.stream_bytes().size();
  std::string& bytes = stream_.incomplete_update.append(input.stream_bytes());
  transfer::Update update;
  for (ByteReader reader(bytes);; yield_if_due()) {
    const std::size_t unread_bytes = reader.get_remaining().size();
    const std::string_view encoded = reader.read_bytes(reader.read_fixed<std::uint32_t>());
    if (!reader.ok()) {
      bytes.erase(0, bytes.size() - unread_bytes);
      return {};
    }
    if (!update.ParseFromArray(encoded.data(), static_cast<int>(encoded.size()))) {
      return make_malformed_transfer_error();
    }
    TDB_TRY(apply_update(update));
  }
}

Result<void> TransactionImporter::apply_update(const transfer::Update& update) {
  if (update.has_lock_history()) {
    get_lock_history().import_piece(update.lock_history());
    return {};
  }
  const TransactionId id{update.id()};
  if (update.has_ended()) {
    stream_.transactions.erase(id);
    return {};
  }
  std::unique_ptr<LocalTransaction>& transaction = stream_.transactions[id];
  if (update.has_options() != (transaction == nullptr)) {
    return make_malformed_transfer_error();
  }
  if (transaction == nullptr) {
    transaction = LocalTransaction::create_for_import(shared_, update);
  }
  return transaction->import_update(update);
}

LockHistory& TransactionImporter::get_lock_history() {
  return stream_.lock_history ? *stream_.lock_history
                              : stream_.lock_history.emplace(shared_.write_sets.runtime);
}

LockHistory TransactionImporter::complete_lock_history(const transfer::Export& input,
                                                       bool is_stream_intact) {
  LockHistory history = get_lock_history();
  if (!is_stream_intact) {
    history.skip_to_index(1);
  }
  for (const std::uint64_t id : input.uncarried_transaction_ids()) {
    history.record_loss(TransactionId{id});
  }
  for (const transfer::Export::OpenTransaction& open : input.open_transactions()) {
    if (!stream_.transactions.contains(TransactionId{open.id()})) {
      history.record_loss(TransactionId{open.id()});
    }
  }
  return history;
}

Result<void> TransactionImporter::import_transactions(std::string_view exported, Duration age) {
  TDB_ASSIGN(const transfer::Export input, parse_export(exported));
  for (const transfer::Counter& counter : input.counters()) {
    shared_.counters.import_value(counter);
  }
  const Result<void> result = receive_piece(input);
  if (!result.ok()) {
    log_warning("carried transactions are rolled back: {}", result.error().message);
  }
  LockHistory lock_history = complete_lock_history(input, result.ok());
  const Duration max_age =
      std::max(shared_.write_sets.limits.resume_timeout - kMinResumeTimeout, Duration::zero());
  const TimePoint start_time = shared_.write_sets.runtime.now() - std::min(age, max_age);
  bool has_dropped_transactions = false;
  std::vector<ParkedTransactions::Entry> entries;
  entries.reserve(input.open_transactions_size());
  for (const transfer::Export::OpenTransaction& open : input.open_transactions()) {
    if (auto imported = stream_.transactions.extract(TransactionId{open.id()})) {
      entries.push_back({std::move(imported.mapped()),
                         start_time + std::chrono::nanoseconds(open.resume_timeout_nanoseconds())});
    } else {
      has_dropped_transactions = true;
    }
  }
  // The others have ended on the source. Dropping them adds lock losses, so it comes first.
  stream_ = {};
  shared_.replay_validator.import_evidence(input, has_dropped_transactions);
  shared_.locks.replace_history(std::move(lock_history));
  shared_.locks.import_reservations(read_reservations(input, shared_.write_sets.runtime.now()));
  shared_.catalog_versions.reset(Sequence{input.catalog_version()});
  parked_.add_transactions(std::move(entries));
  return {};
}

}  // namespace tenantdb::txn
