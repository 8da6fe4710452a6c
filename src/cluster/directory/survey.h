#pragma once

#include <optional>
#include <string>
#include <vector>

#include "changelog/record.h"
#include "cluster/directory/copy_label.h"
#include "cluster/directory/records.h"

// What a server reports about its disk for a rebuild of the directory.
namespace tenantdb::cluster {

// The numeric values cross the network.
enum class SurveyedCondition : std::uint8_t { kIntact, kDamaged, kIncomplete };

struct SurveyedCopy {
  AccountId account_id{};
  CopyLocation location;
  CopyLabel label;
  SurveyedCondition condition = SurveyedCondition::kIntact;
  // The running process has given it a role, so `label` is current and the log may still grow.
  bool is_active = false;
  changelog::Head head;
  Sequence committed{};
  // The hashes of the latest commits in doubt, backwards from the one before `head`.
  std::vector<std::uint64_t> earlier_hashes;
  std::optional<Epoch> last_epoch;  // Of the last record, unless retention has removed that.
  std::vector<std::string> logins;
};

struct ServerSurvey {
  ServerRecord server;
  Generation generation{};  // The highest that the server has seen.
  int copy_count = 0;       // As in ClusterOptions.
  std::vector<SurveyedCopy> copies;
  // One is active if it has been complete in the running process. Its label then has the newest
  // record that the witness has seen, which includes that of any takeover that has fenced it.
  std::vector<SurveyedCopy> witness_logs;
  DroppedAccounts dropped_accounts;
};

// Sets all members but `is_active` and `logins`. May open the copy.
SurveyedCopy survey_copy(txn::Account& copy, const std::string& server);

std::string encode_survey(const ServerSurvey& survey);
Result<ServerSurvey> decode_survey(const std::string& bytes);

}  // namespace tenantdb::cluster
