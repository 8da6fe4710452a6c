#include "cluster/directory/survey.h"

#include <algorithm>

#include "cluster/directory/directory.pb.h"
#include "cluster/directory/record_codec.h"
#include "cluster/log_epoch.h"
#include "txn/account.h"
#include "txn/history_backfill.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;
constexpr std::size_t kMaxHashCount = 256;

void encode_copy(const SurveyedCopy& copy, wire::SurveyedCopy& message) {
  message.set_account_id(to_number(copy.account_id));
  message.set_copy_id(to_number(copy.location.copy_id));
  message.set_label(encode_label(copy.label));
  message.set_condition(to_number(copy.condition));
  message.set_is_active(copy.is_active);
  message.set_sequence(to_number(copy.head.sequence));
  message.set_hash(copy.head.hash);
  message.set_committed(to_number(copy.committed));
  if (copy.last_epoch) {
    message.set_last_epoch(to_number(*copy.last_epoch));
  }
  message.mutable_earlier_hashes()->Assign(copy.earlier_hashes.begin(), copy.earlier_hashes.end());
  message.mutable_logins()->Assign(copy.logins.begin(), copy.logins.end());
}

Result<SurveyedCopy> decode_copy(const wire::SurveyedCopy& message, const std::string& server) {
  TDB_ASSIGN(CopyLabel label, decode_label(message.label()));
  return SurveyedCopy{
      .account_id = AccountId{message.account_id()},
      .location = {server, CopyId{message.copy_id()}},
      .label = std::move(label),
      .condition = static_cast<SurveyedCondition>(message.condition()),
      .is_active = message.is_active(),
      .head = {Sequence{message.sequence()}, message.hash()},
      .committed = Sequence{message.committed()},
      .earlier_hashes = {message.earlier_hashes().begin(), message.earlier_hashes().end()},
      .last_epoch =
          message.has_last_epoch() ? std::optional(Epoch{message.last_epoch()}) : std::nullopt,
      .logins = {message.logins().begin(), message.logins().end()}};
}

// Without its head, the log must count as longer than every copy. Requires: `label` has a record.
SurveyedCopy describe_unsurveyed_log(const CopyLabel& label, const std::string& server) {
  const AccountRecord& record = *label.record;
  return {.account_id = record.id,
          .location = {server, record.witness ? record.witness->location.copy_id : CopyId{}},
          .label = label,
          .head = {Sequence{UINT64_MAX}}};
}

// A read of such a record would wait for a fetch that starts only after the rebuild.
bool is_record_missing(txn::Account& copy, Sequence sequence) {
  if (const Result<std::string> sources = copy.read_history_sources();
      sources.ok() && sources->empty()) {
    return false;
  }
  const auto backfill = copy.open_backfill();
  return !backfill.ok() ||
         std::ranges::any_of((*backfill)->get_missing_files().list_files(),
                             [&](const auto& file) { return file.last_sequence >= sequence; });
}

}  // namespace

SurveyedCopy survey_copy(txn::Account& copy, const std::string& server) {
  const txn::Progress progress = copy.get_progress();
  SurveyedCopy survey{.account_id = copy.get_key().account,
                      .location = {server, copy.get_key().copy},
                      .label = get_label(copy),
                      .head = progress.sequenced,
                      .committed = progress.committed};
  if (copy.is_awaiting_snapshot()) {
    survey.condition = SurveyedCondition::kIncomplete;
    return survey;
  }
  if (!is_record_missing(copy, survey.head.sequence)) {
    if (const Result<Epoch> epoch = read_epoch(copy, survey.head.sequence); epoch.ok()) {
      survey.last_epoch = *epoch;
    }
  }
  for (std::uint64_t sequence = to_number(survey.head.sequence);
       sequence > to_number(survey.committed) + 1 &&
       survey.earlier_hashes.size() < kMaxHashCount;) {
    const Result<changelog::Head> head = copy.find_head(Sequence{--sequence});
    if (!head.ok()) {
      break;
    }
    survey.earlier_hashes.push_back(head->hash);
    yield_if_due();
  }
  if (copy.get_quarantine_reason()) {
    survey.condition = SurveyedCondition::kDamaged;
  }
  return survey;
}

std::string encode_survey(const ServerSurvey& survey) {
  wire::Survey message;
  message.set_format_version(kFormatVersion);
  message.set_server(encode_record(survey.server));
  message.set_generation(to_number(survey.generation));
  message.set_copy_count(survey.copy_count);
  for (const SurveyedCopy& log : survey.witness_logs) {
    message.add_witness_labels(encode_label(log.label));
    encode_copy(log, *message.add_witness_logs());
  }
  for (const SurveyedCopy& copy : survey.copies) {
    encode_copy(copy, *message.add_copies());
  }
  for (const auto& [id, generation] : survey.dropped_accounts) {
    wire::DroppedAccount& account = *message.add_dropped_accounts();
    account.set_id(to_number(id));
    account.set_generation(to_number(generation));
  }
  return message.SerializeAsString();
}

Result<ServerSurvey> decode_survey(const std::string& bytes) {
  wire::Survey message;
  if (!message.ParseFromString(bytes) || message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kInvalidArgument,
                      "unreadable survey: format_version={} expected={}", message.format_version(),
                      kFormatVersion);
  }
  ServerSurvey survey{.generation = Generation{message.generation()},
                      .copy_count = message.copy_count()};
  TDB_ASSIGN(survey.server, decode_server({"(a survey)", message.server(), Revision{1}}));
  for (const wire::SurveyedCopy& log : message.witness_logs()) {
    TDB_ASSIGN(survey.witness_logs.emplace_back(), decode_copy(log, survey.server.identity.name));
  }
  if (message.witness_logs().empty()) {
    for (const std::string& encoded_label : message.witness_labels()) {
      TDB_ASSIGN(const CopyLabel label, decode_label(encoded_label));
      if (label.record) {
        survey.witness_logs.push_back(describe_unsurveyed_log(label, survey.server.identity.name));
      }
    }
  }
  for (const wire::SurveyedCopy& copy : message.copies()) {
    TDB_ASSIGN(survey.copies.emplace_back(), decode_copy(copy, survey.server.identity.name));
  }
  for (const wire::DroppedAccount& account : message.dropped_accounts()) {
    survey.dropped_accounts[AccountId{account.id()}] = Generation{account.generation()};
  }
  return survey;
}

}  // namespace tenantdb::cluster
