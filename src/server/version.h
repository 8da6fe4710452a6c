#pragma once

#include <string>

namespace tenantdb::server {

// The project's version, such as "0.1.0".
const char* get_version();
// The start of the program's GNU build identifier, which tells the builds of one version apart.
std::string get_build_id();

}  // namespace tenantdb::server
