#include "archive/name_records.h"

#include <algorithm>

namespace tenantdb::archive {

Result<void> update_name_record(Repository& repository, const Origin& origin,
                                const AccountListing& listing, Sequence sequence,
                                const RecordedName& current, bool is_renamed) {
  TDB_ASSIGN(const auto last, read_recorded_name(repository, listing, WallTime::max()));
  if (last ? last->name == current.name : !is_renamed && listing.name_records.empty()) {
    return {};
  }
  WallTime time = std::min(current.time, repository.get_runtime().get_wall_time());
  if (!listing.name_records.empty()) {  // The previous owner's clock may be ahead.
    time = std::max(time, listing.name_records.back().time + WallTime::duration(1));
  }
  const std::string key = make_name_record_key(origin.account, {origin.timeline, sequence, time});
  TDB_TRY(repository.put_and_verify(key, repository.encode_block(current.name, key)));
  return repository.put_marker(
      make_upload_marker(origin.timeline, sequence, key).get_key(origin.account));
}

Result<std::optional<RecordedName>> read_recorded_name(Repository& repository,
                                                       const AccountListing& listing,
                                                       WallTime time) {
  const auto next = std::ranges::upper_bound(listing.name_records, time, {}, &NameRecord::time);
  if (next == listing.name_records.begin()) {
    return std::nullopt;
  }
  const NameRecord& record = *std::prev(next);
  const Result<std::string> name = repository.read_object(record.key);
  if (is_object_lost(name)) {
    return std::nullopt;
  }
  TDB_TRY(name);
  return RecordedName{*name, record.time};
}

}  // namespace tenantdb::archive
