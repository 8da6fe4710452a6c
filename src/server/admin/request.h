#pragma once

#include <memory>
#include <string>

#include "base/sync.h"
#include "cluster/node.h"
#include "net/http/server.h"
#include "server/admin/blocked_outputs.h"
#include "server/admin/protocol.h"
#include "sql/inspect.h"
#include "sql/session.h"
#include "txn/store.h"

namespace tenantdb {
class ResourceGovernor;
}

namespace tenantdb::archive {
class Archiver;
class Repository;
struct ArchiveOptions;
}  // namespace tenantdb::archive

namespace tenantdb::mysql {
class SessionRegistry;
}

namespace tenantdb::server {

// The parts of a running server that admin operations use.
struct ServerParts {
  Runtime& runtime;
  FileSystem& file_system;
  txn::Store& store;
  cluster::Node& node;
  std::string name;
  std::string upload_directory;
  // These bound the memory of requests that hold several copies of a row. Restores take neither, so
  // that no long verification delays them.
  std::unique_ptr<Semaphore> verification_permits;
  std::unique_ptr<Semaphore> large_row_output_permits;
  sql::NewAccountDefaults account_defaults;
  std::unique_ptr<BlockedOutputs> large_row_outputs = std::make_unique<BlockedOutputs>();
  // These are set before the first request.
  const ResourceGovernor* governor = nullptr;
  mysql::SessionRegistry* sessions = nullptr;
  sql::SqlOptions sql_options;
  cluster::Directory* directory = nullptr;
  const archive::ArchiveOptions* archive_options = nullptr;
  archive::Repository* archive = nullptr;  // Both are null without an archive.
  archive::Archiver* archiver = nullptr;
};

struct LocalCopy {
  cluster::CopyStatus status;
  std::shared_ptr<txn::Account> account;
};

// Returns nullptr if the store has no such copy.
std::shared_ptr<txn::Account> find_stored_copy(const ServerParts& server,
                                               const cluster::AccountRecord& record);
// This server's copy of the account, in any role. kNotOwner if there is none.
Result<LocalCopy> get_local_copy(const ServerParts& server, const std::string& account_name);
// As get_local_copy(), but kNotOwner also unless this server serves the account. Waits until the
// copy has applied every commit acknowledged before the call, and is confirmed as the owner.
Result<LocalCopy> get_owned_copy(const ServerParts& server, const std::string& account_name);

// Precedes the creation of an account, after which an emptied directory would deny valid logins.
Result<void> check_directory_initialized(const ServerParts& server);

struct PermitReleaser {
  void operator()(Semaphore* semaphore) const { semaphore->release(); }
};
using Permit = std::unique_ptr<Semaphore, PermitReleaser>;

// One call of an admin operation.
class Request {
 public:
  // Reads the parameters from the start of the body.
  static Result<Request> read(net::HttpExchange& exchange);

  const json::object& get_parameters() const { return parameters_; }
  // Returns "" at the end of the attachment.
  Result<std::string> read_attachment_part();
  // Streams a part of the response. The operation's result is then not sent, but its error is.
  Result<void> write_output(std::string_view data);
  // As write_output(), for the holder of a permit from acquire_output_permit().
  Result<void> write_large_output(const ServerParts& server, std::string_view data);
  // kCancelled once the client has disconnected or the server is stopping.
  Result<void> check_connected() const;
  // Waits while the client is connected.
  Result<Permit> acquire_permit(Runtime& runtime, Semaphore& permits) const;
  // Waits for one of `large_row_output_permits`, and meanwhile closes the connections of holders
  // whose clients do not read. Those clients resume their requests later.
  Result<Permit> acquire_output_permit(const ServerParts& server) const;
  void set_write_timeout(Duration timeout) { exchange_->set_write_timeout(timeout); }

 private:
  explicit Request(net::HttpExchange& exchange) : exchange_(&exchange) {}

  net::HttpExchange* exchange_;
  json::object parameters_;
  std::string attachment_start_;
};

}  // namespace tenantdb::server
