#include "server/admin/placement_rule.h"

namespace tenantdb::server {

Result<cluster::PlacementChange> parse_placement(const json::object& object) {
  cluster::PlacementChange change;
  if (const std::optional<std::uint64_t> copy_count = find_number(object, "copy_count")) {
    if (*copy_count > cluster::kMaxCopyCount) {
      return make_error(ErrorCode::kInvalidArgument, "too many copies: copy_count={} maximum={}",
                        *copy_count, cluster::kMaxCopyCount);
    }
    change.copy_count = static_cast<int>(*copy_count);
  }
  if (auto texts = find_texts(object, "required_labels")) {
    TDB_ASSIGN(change.required_labels, cluster::parse_labels(std::move(*texts)));
  }
  return change;
}

}  // namespace tenantdb::server
