#include "cluster/log_epoch.h"

namespace tenantdb::cluster {

Result<Epoch> read_epoch(txn::Account& account, Sequence sequence) {
  if (sequence == Sequence{}) {
    return Epoch{};
  }
  TDB_ASSIGN(const auto stream,
             account.open_stream(Sequence{to_number(sequence) - 1}, txn::StreamEnd::kSequenced));
  std::string bytes;
  TDB_TRY(stream->read_records(bytes, 1));
  std::string_view input = bytes;
  TDB_ASSIGN(const changelog::Record record, changelog::parse_record(input));
  return record.header.epoch;
}

}  // namespace tenantdb::cluster
