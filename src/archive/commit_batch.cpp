#include "archive/commit_batch.h"

#include "archive/block_codec.h"
#include "changelog/fragment.h"

namespace tenantdb::archive {
namespace {

constexpr std::size_t kReadBytes = std::size_t{128} << 10;

Result<void> add_to_extent(const changelog::Record& record, bool is_first, Extent& extent) {
  const changelog::RecordHeader& header = record.header;
  if (is_first) {
    extent.after.hash = header.previous_hash;
    extent.first_time = header.time;
  }
  extent.through = {header.sequence, header.hash};
  extent.last_time = std::max(extent.last_time, header.time);
  if (header.is_staged()) {
    TDB_ASSIGN(const changelog::StagedWrites writes, changelog::decode_staged_writes(record));
    const Sequence staging{to_number(writes.staging)};
    if (extent.oldest_staging == Sequence{0} || staging < extent.oldest_staging) {
      extent.oldest_staging = staging;
    }
  }
  return {};
}

}  // namespace

Result<CommitBatch> read_batch(txn::CommitStream& stream, const Origin& origin,
                               const std::string& account_name, std::size_t target_bytes) {
  CommitBatch batch{remove_drop_suffix(account_name),
                    {.origin = origin, .after = {stream.get_sequence()}}};
  Extent& extent = batch.extent;
  bool is_too_large = false;
  for (bool is_in_commit = false;
       is_in_commit || (!is_too_large && batch.records.size() < target_bytes);) {
    const std::size_t offset = batch.records.size();
    const std::size_t max_bytes =
        is_too_large || offset >= target_bytes ? 1 : std::min(kReadBytes, target_bytes - offset);
    TDB_ASSIGN(const std::size_t byte_count, stream.read_records(batch.records, max_bytes));
    if (byte_count == 0 && is_in_commit) {
      return make_error(ErrorCode::kAborted, "the stream ends inside a commit: sequence={}",
                        to_number(extent.through.sequence));
    }
    if (byte_count == 0) {
      break;
    }
    for (auto rest = std::string_view(batch.records).substr(offset); !rest.empty();) {
      const bool is_first = rest.size() == batch.records.size();
      const changelog::Record record = changelog::take_record(rest);
      TDB_TRY(add_to_extent(record, is_first, extent));
      is_in_commit = !record.header.is_last_part();
    }
    if (batch.records.size() > BlockCodec::kMaxPlainBytes) {
      is_too_large = true;
      batch.records.clear();
    }
    yield_if_due();
  }
  if (is_too_large) {
    return make_error(ErrorCode::kResourceExhausted,
                      "a commit is too large for the archive: sequence={} max_bytes={}",
                      to_number(extent.through.sequence), BlockCodec::kMaxPlainBytes);
  }
  return batch;
}

}  // namespace tenantdb::archive
