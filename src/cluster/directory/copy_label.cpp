#include "cluster/directory/copy_label.h"

#include "cluster/directory/directory.pb.h"
#include "cluster/directory/record_codec.h"
#include "txn/store.h"

namespace tenantdb::cluster {
namespace {

constexpr std::uint32_t kFormatVersion = 1;

}  // namespace

void CopyLabel::update_record(const AccountRecord& version) {
  if (version.revision > get_revision()) {
    pending_standbys.clear();
    may_be_outdated = false;
  }
  if (!record || is_newer(version, *record)) {
    record = version;
  }
}

std::string encode_label(const CopyLabel& label) {
  if (!label.record) {
    return label.account_name;
  }
  wire::CopyLabel message;
  message.set_format_version(kFormatVersion);
  message.set_record(encode_record(*label.record));
  message.set_revision(to_number(label.record->revision));
  message.set_may_be_outdated(label.may_be_outdated);
  message.set_has_diverged(label.has_diverged);
  message.set_is_witness(label.is_witness);
  message.set_min_owner_sequence(to_number(label.min_owner_sequence));
  for (const CopyLocation& standby : label.pending_standbys) {
    encode_location(standby, *message.add_pending_standbys());
  }
  return message.SerializeAsString();
}

Result<CopyLabel> decode_label(const std::string& metadata) {
  // The first byte of the message is a control character, which no name contains.
  if (!metadata.empty() && metadata.front() >= ' ') {
    return CopyLabel{.account_name = metadata};
  }
  wire::CopyLabel message;
  if (!message.ParseFromString(metadata) || message.format_version() != kFormatVersion) {
    return make_error(ErrorCode::kCorruption,
                      "unreadable label of a copy: format_version={} expected={}",
                      message.format_version(), kFormatVersion);
  }
  TDB_ASSIGN(AccountRecord record, decode_account({"(a label)", message.record(), Revision{1}}));
  record.revision = Revision{message.revision()};
  CopyLabel label{.account_name = record.name,
                  .may_be_outdated = message.may_be_outdated(),
                  .has_diverged = message.has_diverged(),
                  .is_witness = message.is_witness(),
                  .min_owner_sequence = Sequence{message.min_owner_sequence()}};
  label.record = std::move(record);
  for (const wire::CopyLocation& standby : message.pending_standbys()) {
    label.pending_standbys.push_back(decode_location(standby));
  }
  return label;
}

CopyLabel get_label(const txn::Account& copy) {
  return decode_label(copy.get_metadata()).value();
}

Result<void> set_label_flag(txn::Account& copy, bool CopyLabel::*flag, bool value) {
  CopyLabel label = get_label(copy);
  return std::exchange(label.*flag, value) == value ? Result<void>()
                                                    : copy.set_metadata(encode_label(label));
}

std::string get_account_name(const txn::Account& copy) {
  return get_label(copy).account_name;
}

bool is_witness_log(const txn::Account& copy) {
  return copy.is_awaiting_snapshot() && get_label(copy).is_witness;
}

std::vector<std::shared_ptr<txn::Account>> list_full_copies(const txn::Store& store) {
  std::vector<std::shared_ptr<txn::Account>> copies = store.list_copies();
  std::erase_if(copies, [](const auto& copy) { return is_witness_log(*copy); });
  return copies;
}

}  // namespace tenantdb::cluster
