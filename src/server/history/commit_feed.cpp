#include "server/history/commit_feed.h"

#include "base/task.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kBatchBytes = 256 << 10;

std::string_view cut_at_target(std::string_view records, const ReplayTarget& target) {
  for (std::string_view rest = records; !rest.empty();) {
    const std::size_t offset = records.size() - rest.size();
    const changelog::RecordHeader header = changelog::take_record(rest).header;
    if (header.sequence > target.sequence || header.time > target.time) {
      return records.substr(0, offset);
    }
  }
  return records;
}

}  // namespace

Result<void> feed_commits(txn::CommitStream& stream, const ReplayTarget& target,
                          absl::FunctionRef<Result<void>(std::string_view records)> sink) {
  std::string batch;
  while (stream.get_sequence() < target.sequence) {
    batch.clear();
    TDB_TRY(stream.read_records(batch, kBatchBytes));
    if (batch.empty()) {
      return make_error(ErrorCode::kCorruption,
                        "the change logs end early: last_sequence={} expected_sequence={}",
                        to_number(stream.get_sequence()), to_number(target.sequence));
    }
    const std::string_view records = cut_at_target(batch, target);
    if (!records.empty()) {
      TDB_TRY(sink(records));
    }
    if (records.size() < batch.size()) {
      break;
    }
    yield_if_due();
  }
  return {};
}

}  // namespace tenantdb::server
