#include "cluster/log_epoch.h"

namespace tenantdb::cluster {

Result<Epoch> read_epoch(txn::Account& account, Sequence sequence) {
  if (sequence == Sequence{}) {
    return Epoch{};
  }
  TDB_ASSIGN(const changelog::RecordHeader header, read_header(account, sequence));
  return header.epoch;
}

Result<changelog::RecordHeader> read_header(txn::Account& account, Sequence sequence) {
  if (sequence == Sequence{}) {
    return Error{ErrorCode::kNotFound, "the log is empty"};
  }
  TDB_ASSIGN(const auto stream,
             account.open_stream(Sequence{to_number(sequence) - 1}, txn::StreamEnd::kSequenced));
  std::string bytes;
  TDB_TRY(stream->read_records(bytes, 1));
  std::string_view input = bytes;
  TDB_ASSIGN(const changelog::Record record, changelog::parse_record(input));
  return record.header;
}

std::optional<LogEnd> find_log_end(txn::Account& account) {
  const Sequence sequence = account.get_progress().sequenced.sequence;
  const Result<Epoch> epoch = read_epoch(account, sequence);
  return epoch.ok() ? std::optional(LogEnd{*epoch, sequence}) : std::nullopt;
}

}  // namespace tenantdb::cluster
