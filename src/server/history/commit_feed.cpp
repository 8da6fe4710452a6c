#include "server/history/commit_feed.h"

#include "base/task.h"

namespace tenantdb::server {
namespace {

constexpr std::size_t kBatchBytes = 256 << 10;

}  // namespace

archive::AccountHistory open_history(const ServerParts& server, const LocalCopy& copy) {
  return {server.archive, *copy.account, {server.name, copy.status.record.owner.server}};
}

Result<CommitFeed> CommitFeed::open(archive::AccountHistory& history, Sequence after) {
  TDB_ASSIGN(auto stream, history.open_stream(after));
  return CommitFeed(std::move(stream), after);
}

Result<CommitFeed> CommitFeed::open_after_snapshot(archive::AccountHistory& history,
                                                   Sequence after) {
  Result<CommitFeed> feed = open(history, after);
  if (feed.has_error(ErrorCode::kNotFound)) {
    return make_error(ErrorCode::kNotFound,
                      "the change logs do not continue the snapshot, so it can only be restored "
                      "alone, with `restore --no-replay` or `restore --in-place`: {}",
                      feed.error().message);
  }
  return feed;
}

Result<void> CommitFeed::feed_commits(
    Sequence target, absl::FunctionRef<Result<void>(std::string_view records)> sink) {
  while (sequence_ < target) {
    if (pending_.empty()) {
      TDB_TRY(stream_->read_records(pending_, kBatchBytes));
    }
    if (pending_.empty()) {
      return make_error(ErrorCode::kCorruption,
                        "the change logs end early: last_sequence={} expected_sequence={}",
                        to_number(sequence_), to_number(target));
    }
    const std::size_t byte_count = take_records(target);
    TDB_TRY(sink(std::string_view(pending_).substr(0, byte_count)));
    pending_.erase(0, byte_count);
    yield_if_due();
  }
  return {};
}

std::size_t CommitFeed::take_records(Sequence target) {
  std::size_t byte_count = 0;
  for (std::string_view rest = pending_; !rest.empty();) {
    const changelog::RecordHeader header = changelog::take_record(rest).header;
    if (header.sequence > target) {
      break;
    }
    byte_count += header.size;
    if (header.is_last_part()) {
      sequence_ = header.sequence;
    }
  }
  return byte_count;
}

}  // namespace tenantdb::server
