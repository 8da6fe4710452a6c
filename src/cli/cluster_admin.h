#pragma once

#include <memory>
#include <string>

#include "cli/cluster_client.h"
#include "importer/destination/account_admin.h"

namespace tenantdb::cli {

// `server` is the owner of an account that it creates. If that is empty, it chooses one.
std::unique_ptr<importer::AccountAdmin> make_account_admin(const ClusterClient& cluster,
                                                           std::string account_name,
                                                           std::string server = {},
                                                           std::string login_namespace = {});

}  // namespace tenantdb::cli
