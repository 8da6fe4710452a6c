#pragma once

#include <functional>
#include <optional>

#include "base/result.h"
#include "base/time.h"

namespace tenantdb::server {

struct Configuration;
enum class ProcessKind : std::uint8_t;

// Defers SIGTERM, SIGINT and SIGHUP to wait_for_stop_signal(). Requires: no other thread exists.
void block_stop_signals();
// Returns the signal's number, or nullopt after `timeout`.
std::optional<int> wait_for_stop_signal(Duration timeout);

// Reads the configuration again, for the certificates that it names.
using ConfigurationLoader = std::function<Result<Configuration>()>;

// Runs a server or a gateway until a signal stops it. SIGTERM first hands the accounts to their
// standbys, and SIGINT does not. SIGHUP reloads the certificates. Requires: no other thread exists.
Result<void> run_process(ProcessKind kind, Configuration configuration,
                         const ConfigurationLoader& load_configuration);

// Checks that the certificates and keys load, and that the certificate's role suits `kind`.
Result<void> check_credentials(ProcessKind kind, const Configuration& configuration);
// The same for the certificate that MySQL clients see, if there is one.
Result<void> check_sql_certificate(const Configuration& configuration);

}  // namespace tenantdb::server
