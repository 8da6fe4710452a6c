#pragma once

#include <memory>
#include <string>

#include "base/runtime.h"
#include "importer/source/account.h"
#include "txn/store.h"

namespace tenantdb::importer {

// Finds what tenantdb does not support by creating an account's definitions in a private store, in
// a temporary directory. It uses the SQL layer of this program, and needs no cluster.
class DefinitionTrial {
 public:
  static Result<std::unique_ptr<DefinitionTrial>> open(Runtime& runtime);
  DefinitionTrial(Runtime& runtime, std::string directory)
      : runtime_(runtime), directory_(std::move(directory)) {}
  ~DefinitionTrial();

  // Adds a blocker to `account.findings` for each definition that fails. Thread-safe.
  Result<void> try_definitions(const std::string& account_name, SourceAccount& account);
  // Runs `text` as the main login of an empty account.
  Result<void> try_statement(std::string_view text);

 private:
  Runtime& runtime_;
  const std::string directory_;
  std::unique_ptr<txn::Store> store_;
  std::atomic<std::uint64_t> account_count_ = 0;
};

}  // namespace tenantdb::importer
