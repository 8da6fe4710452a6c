#pragma once

#include <chrono>
#include <map>
#include <string>

#include "server/configuration.h"

namespace tenantdb::server {

// By the name of the setting that holds the file's path.
using CertificateExpiries = std::map<std::string, std::chrono::sys_seconds>;

// Reads the earliest end of validity in each certificate file of `configuration`.
Result<CertificateExpiries> read_certificate_expiries(const Configuration& configuration);

}  // namespace tenantdb::server
