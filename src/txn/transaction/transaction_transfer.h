#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "txn/transaction/parked_transactions.h"
#include "txn/transaction/shared_state.h"

namespace tenantdb::txn {

namespace carried {
class Export;
}

// Implements the export and import functions of TransactionManager. One task at a time may use it.
//
// Each transaction that is exported ahead of the fence gets a unique stamp, which it loses with its
// next statement. Later exports refer to it by that stamp, so a destination that has missed an
// export can lose a transaction, but never restore an outdated one.
class TransactionTransfer {
 public:
  TransactionTransfer(SharedState& shared, ParkedTransactions& parked);

  AdvanceExport export_ahead(bool is_first);
  Result<void> import_ahead(std::string_view exported);
  Result<std::string> export_transactions(Sequence catalog_version, bool force);
  Result<void> import_transactions(std::string_view exported, Duration age);

 private:
  struct Imported {
    std::uint64_t stamp;
    Duration resume_timeout;
    std::unique_ptr<LocalTransaction> transaction;
  };

  // Returns false unless the destination holds the transaction as it is now.
  bool append_reference(const LocalTransaction& transaction, Duration resume_timeout,
                        carried::Export& output) const;
  Result<void> export_fenced(ParkedTransactions::DeadlineLookup find_deadline, bool force,
                             carried::Export& output);
  // Empties `imported_ahead_`. Adds the references that it lacks to `missing_count`.
  Result<std::vector<Imported>> import_entries(const carried::Export& input,
                                               std::size_t& missing_count);

  SharedState& shared_;
  ParkedTransactions& parked_;
  Runtime& runtime_;
  const TransactionLimits& limits_;
  std::uint64_t next_stamp_;
  std::uint64_t first_valid_stamp_;  // Lower ones went to another destination, or were lost.
  absl::btree_map<std::uint64_t, std::unique_ptr<LocalTransaction>> imported_ahead_;  // By stamp.
};

}  // namespace tenantdb::txn
