#include "txn/transaction/transaction_transfer.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/probe.h"
#include "base/task.h"
#include "txn/transaction/transfer.pb.h"

namespace tenantdb::txn {
namespace {

// Added fields do not change it.
constexpr std::uint32_t kFormatVersion = 5;
// However late a new owner starts to serve, gateways get this long to reach it.
constexpr Duration kMinResumeTimeout = 400ms;
// An export ahead shares a link with other accounts' commits.
constexpr std::size_t kMaxAdvanceBytes = std::size_t{256} << 10;

carried::Entry& fill_entry(carried::Entry& entry, std::uint64_t stamp, Duration resume_timeout) {
  entry.set_stamp(stamp);
  entry.set_resume_timeout_nanoseconds(resume_timeout / 1ns);
  return entry;
}

std::string serialize_export(carried::Export& output) {
  output.set_format_version(kFormatVersion);
  return output.SerializeAsString();
}

Error make_malformed_error() {
  return {ErrorCode::kCorruption, "carried transactions are malformed"};
}

Result<carried::Export> parse_export(std::string_view bytes) {
  carried::Export input;
  if (!input.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return make_malformed_error();
  }
  if (input.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unsupported format of carried transactions: version={}",
                      input.format_version());
  }
  return input;
}

}  // namespace

TransactionTransfer::TransactionTransfer(SharedState& shared, ParkedTransactions& parked)
    : shared_(shared),
      parked_(parked),
      runtime_(shared.write_sets.runtime),
      limits_(shared.write_sets.limits),
      next_stamp_(runtime_.generate_random() / 2 + 1),
      first_valid_stamp_(next_stamp_) {}

bool TransactionTransfer::append_reference(const LocalTransaction& transaction,
                                           Duration resume_timeout, carried::Export& output) const {
  const std::uint64_t stamp = transaction.get_export_stamp();
  if (stamp < first_valid_stamp_) {
    return false;
  }
  fill_entry(*output.add_references(), stamp, resume_timeout);
  return true;
}

AdvanceExport TransactionTransfer::export_ahead(bool is_first) {
  if (is_first) {
    first_valid_stamp_ = next_stamp_;
  }
  AdvanceExport result;
  carried::Export output;
  std::size_t state_bytes = 0;
  // Sessions need the lock to begin and to commit, so it is held for one transaction at a time.
  std::unique_lock lock(shared_.carried_lock);
  const TransactionId last_id =
      shared_.carried.empty() ? TransactionId{} : shared_.carried.rbegin()->first;
  for (auto entry = shared_.carried.begin();
       entry != shared_.carried.end() && entry->first <= last_id;) {
    const auto [id, transaction] = *entry;
    if (append_reference(*transaction, {}, output)) {
      TDB_PROBE("txn.unchanged_since_export");
    } else if (state_bytes >= kMaxAdvanceBytes) {
      result.is_complete = false;
    } else {
      carried::Entry& state = fill_entry(*output.add_states(), next_stamp_++, {});
      if (transaction->export_if_idle(state.stamp(), kMaxAdvanceBytes,
                                      *state.mutable_transaction())) {
        state_bytes += state.ByteSizeLong();
      } else {
        output.mutable_states()->RemoveLast();
      }
    }
    lock.unlock();
    yield_if_due();
    lock.lock();
    entry = shared_.carried.upper_bound(id);
  }
  lock.unlock();
  result.bytes = serialize_export(output);
  return result;
}

Result<std::string> TransactionTransfer::export_transactions(Sequence catalog_version, bool force) {
  if (!force && shared_.large_commit_count > 0) {
    return Error{ErrorCode::kResourceExhausted, "a large transaction is committing"};
  }
  carried::Export output;
  Result<void> result;
  parked_.visit_deadlines([&](ParkedTransactions::DeadlineLookup find_deadline) {
    result = export_fenced(find_deadline, force, output);
  });
  TDB_TRY(result);
  output.set_catalog_version(to_number(catalog_version));
  shared_.counters.export_values([&] { return output.add_counters(); });
  const LockLosses losses = shared_.lock_losses.get_losses();
  for (const TransactionId id : losses.transaction_ids) {
    output.add_lost_transaction_ids(to_number(id));
  }
  if (losses.last_lost_id) {
    output.set_last_lost_transaction_id(to_number(*losses.last_lost_id));
  }
  return serialize_export(output);
}

Result<void> TransactionTransfer::export_fenced(ParkedTransactions::DeadlineLookup find_deadline,
                                                bool force, carried::Export& output) {
  std::size_t state_bytes = 0;
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(shared_.carried_lock);
  for (const auto& [id, transaction] : shared_.carried) {
    // A transaction without a session keeps its deadline, or moves would extend it without end.
    const std::optional<TimePoint> deadline = find_deadline(transaction->get_session_id());
    const Duration resume_timeout =
        deadline ? std::max(*deadline - now, Duration::zero()) : limits_.resume_timeout;
    if (append_reference(*transaction, resume_timeout, output)) {
      continue;
    }
    carried::Entry& state = fill_entry(*output.add_states(), 0, resume_timeout);
    if (transaction->export_state(*state.mutable_transaction()) &&
        state_bytes + state.ByteSizeLong() <= limits_.max_export_bytes) {
      state_bytes += state.GetCachedSize();
      continue;
    }
    TDB_PROBE("txn.too_large_to_export");
    if (!force) {
      return make_error(ErrorCode::kResourceExhausted,
                        "an open transaction is too large to carry: id={:016x}", to_number(id));
    }
    output.mutable_states()->RemoveLast();
    output.add_lost_transaction_ids(to_number(id));
  }
  return {};
}

Result<std::vector<TransactionTransfer::Imported>> TransactionTransfer::import_entries(
    const carried::Export& input, std::size_t& missing_count) {
  const auto read_entry_header = [](const carried::Entry& entry) {
    return Imported{entry.stamp(), std::chrono::nanoseconds(entry.resume_timeout_nanoseconds())};
  };
  std::vector<Imported> entries;
  entries.reserve(imported_ahead_.size());
  for (const carried::Entry& reference : input.references()) {
    Imported entry = read_entry_header(reference);
    if (const auto held = imported_ahead_.find(entry.stamp);
        held != imported_ahead_.end() && held->second != nullptr) {
      entry.transaction = std::move(held->second);
      entries.push_back(std::move(entry));
    } else {
      ++missing_count;
    }
  }
  // The others have ended, or their newer states follow.
  imported_ahead_.clear();
  for (const carried::Entry& state : input.states()) {
    entries.push_back(read_entry_header(state));
    entries.back().transaction = LocalTransaction::import_state(shared_, state.transaction());
    if (entries.back().transaction == nullptr) {
      return make_malformed_error();
    }
    if (entries.back().stamp != 0) {
      yield_if_due();  // Ahead of the fence, this loop's clients come first.
    }
  }
  return entries;
}

Result<void> TransactionTransfer::import_ahead(std::string_view exported) {
  TDB_ASSIGN(const carried::Export input, parse_export(exported));
  std::size_t missing_count = 0;
  TDB_ASSIGN(std::vector<Imported> entries, import_entries(input, missing_count));
  for (Imported& entry : entries) {
    imported_ahead_.emplace(entry.stamp, std::move(entry.transaction));
  }
  if (missing_count > 0) {
    return make_error(ErrorCode::kAborted, "transactions that were sent ahead are gone: count={}",
                      missing_count);
  }
  return {};
}

Result<void> TransactionTransfer::import_transactions(std::string_view exported, Duration age) {
  TDB_ASSIGN(const carried::Export input, parse_export(exported));
  for (const carried::Counter& counter : input.counters()) {
    shared_.counters.import_value(counter);
  }
  std::size_t missing_count = 0;
  TDB_ASSIGN(std::vector<Imported> entries, import_entries(input, missing_count));
  LockLosses losses;
  for (const std::uint64_t id : input.lost_transaction_ids()) {
    losses.transaction_ids.push_back(TransactionId{id});
  }
  if (input.has_last_lost_transaction_id()) {
    losses.last_lost_id = TransactionId{input.last_lost_transaction_id()};
  }
  if (missing_count > 0) {
    log_warning("transactions that were sent ahead are gone: count={}", missing_count);
    losses.last_lost_id = shared_.allocate_transaction_id();
  }
  shared_.lock_losses.replace_losses(std::move(losses));
  shared_.catalog_versions.reset(Sequence{input.catalog_version()});
  const Duration max_age = std::max(limits_.resume_timeout - kMinResumeTimeout, Duration::zero());
  const TimePoint start_time = runtime_.now() - std::min(age, max_age);
  std::vector<ParkedTransactions::Entry> parked_entries;
  parked_entries.reserve(entries.size());
  for (Imported& entry : entries) {
    parked_entries.push_back({std::move(entry.transaction), start_time + entry.resume_timeout});
  }
  parked_.add_transactions(std::move(parked_entries));
  return {};
}

}  // namespace tenantdb::txn
