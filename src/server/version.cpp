#include "server/version.h"

namespace tenantdb::server {

const char* get_version() {
  return TENANTDB_VERSION;
}

}  // namespace tenantdb::server
