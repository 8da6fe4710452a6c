#include "archive/segments.h"

#include <algorithm>

#include "archive/archive.pb.h"

namespace tenantdb::archive {
namespace {

Result<stored::SegmentIndex> read_index(Repository& repository, const Extent& extent) {
  return repository.read_message<stored::SegmentIndex>(extent.key, {0, extent.block.offset},
                                                       extent.get_index_label());
}

}  // namespace

Result<void> write_segment(Repository& repository, const CommitBatch& batch) {
  FirstPositions first_positions;
  for (std::string_view rest = batch.records; !rest.empty();) {
    const changelog::RecordHeader header = changelog::take_record(rest).header;
    first_positions.try_emplace(header.database, header.position);
  }
  stored::SegmentIndex index;
  index.set_account_name(batch.account_name);
  for (const auto& [database, position] : first_positions) {
    stored::SegmentIndex::Database& entry = *index.add_databases();
    entry.set_id(to_number(database));
    entry.set_first_position(to_number(position));
  }
  Extent extent = batch.extent;
  std::string bytes = repository.encode_block(index.SerializeAsString(), extent.get_index_label());
  extent.block.offset = bytes.size();
  bytes += repository.encode_block(batch.records, extent.get_label());
  extent.block.size = bytes.size() - extent.block.offset;
  return repository.put_and_verify(
      make_segment_key(extent, repository.get_runtime().generate_random()), bytes);
}

Result<std::string> read_account_name(Repository& repository, const Extent& segment) {
  TDB_ASSIGN(const stored::SegmentIndex index, read_index(repository, segment));
  return index.account_name();
}

Result<FirstPositions> read_first_positions(Repository& repository, const Extent& segment) {
  const Result<stored::SegmentIndex> index = read_index(repository, segment);
  if (is_object_lost(index)) {
    return make_lost_range_error({segment.after.sequence, segment.through.sequence}, index.error());
  }
  TDB_TRY(index);
  FirstPositions positions;
  for (const stored::SegmentIndex::Database& database : index->databases()) {
    positions[DatabaseId{database.id()}] = LogPosition{database.first_position()};
  }
  return positions;
}

}  // namespace tenantdb::archive
