#include "txn/transaction/transaction_transfer.h"

#include <algorithm>
#include <mutex>
#include <utility>

#include "base/log.h"
#include "base/probe.h"
#include "base/task.h"

namespace tenantdb::txn {
namespace {

constexpr std::uint8_t kFormatVersion = 4;
// However late a new owner starts to serve, gateways get this long to reach it.
constexpr Duration kMinResumeTimeout = 400ms;
// An export ahead shares a link with other accounts' commits.
constexpr std::size_t kMaxAdvanceBytes = std::size_t{256} << 10;

void append_entry_header(std::string& output, std::uint64_t stamp, Duration resume_timeout) {
  append_fixed(output, stamp);
  append_varint(output, resume_timeout.count());
}

Result<void> check_version(ByteReader& input) {
  if (const auto version = input.read_fixed<std::uint8_t>(); version != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unsupported format of carried transactions: version={}", version);
  }
  return {};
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
                                           Duration resume_timeout, Sections& sections) const {
  const std::uint64_t stamp = transaction.get_export_stamp();
  if (stamp < first_valid_stamp_) {
    return false;
  }
  append_entry_header(sections.references, stamp, resume_timeout);
  return true;
}

AdvanceExport TransactionTransfer::export_ahead(bool is_first) {
  if (is_first) {
    first_valid_stamp_ = next_stamp_;
  }
  AdvanceExport result;
  Sections sections;
  // Sessions need the lock to begin and to commit, so it is held for one transaction at a time.
  std::unique_lock lock(shared_.carried_lock);
  const TransactionId last_id =
      shared_.carried.empty() ? TransactionId{} : shared_.carried.rbegin()->first;
  for (auto entry = shared_.carried.begin();
       entry != shared_.carried.end() && entry->first <= last_id;) {
    const auto [id, transaction] = *entry;
    const std::size_t previous_size = sections.states.size();
    if (append_reference(*transaction, {}, sections)) {
      TDB_PROBE("txn.unchanged_since_export");
    } else if (previous_size >= kMaxAdvanceBytes) {
      result.is_complete = false;
    } else {
      append_entry_header(sections.states, next_stamp_, {});
      if (!transaction->export_if_idle(next_stamp_++, kMaxAdvanceBytes, sections.states)) {
        sections.states.resize(previous_size);
      }
    }
    lock.unlock();
    yield_if_due();
    lock.lock();
    entry = shared_.carried.upper_bound(id);
  }
  lock.unlock();
  append_fixed(result.bytes, kFormatVersion);
  append_length_prefixed(result.bytes, sections.references);
  result.bytes.append(sections.states);
  return result;
}

Result<std::string> TransactionTransfer::export_transactions(Sequence catalog_version, bool force) {
  Sections sections;
  Result<void> result;
  parked_.visit_deadlines([&](ParkedTransactions::DeadlineLookup find_deadline) {
    result = export_fenced(find_deadline, force, sections);
  });
  TDB_TRY(result);
  std::string output;
  append_fixed(output, kFormatVersion);
  append_fixed(output, catalog_version);
  shared_.counters.export_values(output);
  append_length_prefixed(output, sections.references);
  output.append(sections.states);
  return output;
}

Result<void> TransactionTransfer::export_fenced(ParkedTransactions::DeadlineLookup find_deadline,
                                                bool force, Sections& sections) {
  const TimePoint now = runtime_.now();
  const std::lock_guard guard(shared_.carried_lock);
  for (const auto& [id, transaction] : shared_.carried) {
    // A transaction without a session keeps its deadline, or moves would extend it without end.
    const std::optional<TimePoint> deadline = find_deadline(transaction->get_session_id());
    const Duration resume_timeout =
        deadline ? std::max(*deadline - now, Duration::zero()) : limits_.resume_timeout;
    if (append_reference(*transaction, resume_timeout, sections)) {
      continue;
    }
    std::string& output = sections.states;
    const std::size_t previous_size = output.size();
    append_entry_header(output, 0, resume_timeout);
    if (transaction->export_state(output) && output.size() <= limits_.max_export_bytes) {
      continue;
    }
    TDB_PROBE("txn.too_large_to_export");
    if (!force) {
      return make_error(ErrorCode::kResourceExhausted,
                        "an open transaction is too large to carry: id={:016x}", to_number(id));
    }
    output.resize(previous_size);
  }
  return {};
}

Result<std::vector<TransactionTransfer::Imported>> TransactionTransfer::import_sections(
    ByteReader& input, std::size_t& missing_count) {
  const auto read_entry_header = [](ByteReader& reader) {
    return Imported{reader.read_fixed<std::uint64_t>(), Duration(reader.read_varint())};
  };
  std::vector<Imported> entries;
  entries.reserve(imported_ahead_.size());
  ByteReader references(input.read_length_prefixed());
  while (!references.empty()) {
    Imported entry = read_entry_header(references);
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
  while (!input.empty()) {
    entries.push_back(read_entry_header(input));
    entries.back().transaction = LocalTransaction::import_state(shared_, input);
    if (entries.back().stamp != 0) {
      yield_if_due();  // Ahead of the fence, this loop's clients come first.
    }
  }
  if (!input.ok() || !references.ok()) {
    return Error{ErrorCode::kCorruption, "carried transactions are malformed"};
  }
  return entries;
}

Result<void> TransactionTransfer::import_ahead(std::string_view exported) {
  ByteReader input(exported);
  TDB_TRY(check_version(input));
  std::size_t missing_count = 0;
  TDB_ASSIGN(std::vector<Imported> entries, import_sections(input, missing_count));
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
  ByteReader input(exported);
  TDB_TRY(check_version(input));
  const auto catalog_version = input.read_fixed<Sequence>();
  shared_.counters.import_values(input);
  std::size_t missing_count = 0;
  TDB_ASSIGN(std::vector<Imported> entries, import_sections(input, missing_count));
  if (missing_count > 0) {
    log_warning("transactions that were sent ahead are gone: count={}", missing_count);
  }
  shared_.catalog_versions.reset(catalog_version);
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
