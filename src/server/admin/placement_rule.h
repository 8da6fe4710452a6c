#pragma once

#include "server/admin/request.h"

namespace tenantdb::server {

// From the members "copy_count" and "required_labels" of a request, either of which may be absent.
Result<cluster::PlacementChange> parse_placement(const json::object& object);

}  // namespace tenantdb::server
