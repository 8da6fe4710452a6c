#include "txn/store/participant.h"

#include <algorithm>

#include "base/coding.h"
#include "base/resources/allocation_sampler.h"
#include "txn/store/account_state.h"

namespace tenantdb::txn {

Result<void> EngineParticipant::prepare(const PrepareRequest& request) {
  const std::int64_t growth =
      request.summary.data_byte_change - request.summary.schedule_byte_change;
  if (growth > 0 && request.data_bytes + growth > request.data_quota) {
    return make_error(ErrorCode::kResourceExhausted,
                      "the account's disk quota is exceeded: data_bytes={} added_bytes={} "
                      "quota_bytes={}",
                      request.data_bytes, growth, request.data_quota);
  }
  return {};
}

void EngineParticipant::stage(std::string_view records) {
  const UnchargedScope uncharged;
  const Sequence staged = engine_.get_staged_sequence();
  while (!records.empty()) {
    const Sequence sequence = load_fixed<changelog::RecordHeader>(records.data()).sequence;
    if (sequence <= staged) {
      changelog::take_record(records);
      continue;
    }
    engine_.stage(sequence, [&records](engine::Writer& writer) {
      for (bool is_last_part = false; !is_last_part;) {
        const changelog::Record record = changelog::take_record(records);
        write_to_engine(record, writer).value();
        is_last_part = record.header.is_last_part();
      }
    });
  }
}

void EngineParticipant::commit(std::string_view records, Sequence last) {
  if (last > engine_.get_staged_sequence()) {
    stage(records);
  }
  engine_.publish(last);
}

Result<void> ChangeLogParticipant::prepare(const PrepareRequest& request) {
  if (request.summary.uses_deletion_margin &&
      disk_budget_.check_write(request.summary.record_bytes, /*frees_space=*/true)) {
    return {};
  }
  if (request.summary.uses_disk_allowance) {
    return disk_budget_.charge_allowance(request.account, request.summary.record_bytes);
  }
  Result<void> may_start_log = disk_budget_.check_new_log(logs_.get_segment_count());
  if (!may_start_log && std::ranges::any_of(request.summary.databases, [&](DatabaseId database) {
        const changelog::LogExtent extent = logs_.get_extent(database);
        return extent.oldest_position == LogPosition{1} && extent.byte_count == 0;
      })) {
    return may_start_log;
  }
  return disk_budget_.check_write(request.summary.record_bytes, request.summary.frees_space());
}

void ChangeLogParticipant::commit(std::string_view records, Sequence last) {
  logs_.append(records);
  logs_.publish(last);
}

}  // namespace tenantdb::txn
