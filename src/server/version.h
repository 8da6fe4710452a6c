#pragma once

namespace tenantdb::server {

// The project's version, such as "0.1.0".
const char* get_version();

}  // namespace tenantdb::server
