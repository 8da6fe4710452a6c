#include "server/admin/request.h"

#include <absl/cleanup/cleanup.h>

#include <utility>

#include "cluster/directory/membership.h"
#include "cluster/ownership.h"
#include "server/admin/operations.h"

namespace tenantdb::server {
namespace {

// A swap's parameters can have a password for each of an account's 1,000 logins.
constexpr std::size_t kMaxParameterBytes = 1 << 20;
constexpr Duration kConnectionCheckInterval = 200ms;
// A client that takes longer for one part of a large output counts as not reading.
constexpr Duration kMaxPartDuration = 2s;
constexpr std::size_t kLargeOutputPartBytes = 64 << 10;

}  // namespace

std::shared_ptr<txn::Account> find_stored_copy(const ServerParts& server,
                                               const cluster::AccountRecord& record) {
  const std::optional<CopyId> copy_id = cluster::find_copy_id(record, server.name);
  return copy_id ? server.store.find_copy({record.id, *copy_id}) : nullptr;
}

Result<LocalCopy> get_local_copy(const ServerParts& server, const std::string& account_name) {
  Result<cluster::CopyStatus> status = server.node.get_copy_status(account_name);
  auto account = status ? find_stored_copy(server, status->record) : nullptr;
  if (account == nullptr) {
    return make_error(ErrorCode::kNotOwner, "server={} has no copy of account={}", server.name,
                      account_name);
  }
  return LocalCopy{std::move(*status), std::move(account)};
}

Result<LocalCopy> get_owned_copy(const ServerParts& server, const std::string& account_name) {
  TDB_ASSIGN(LocalCopy copy, get_local_copy(server, account_name));
  if (!copy.status.serving) {
    return make_error(ErrorCode::kNotOwner, "server={} does not serve account={}: role={} {}",
                      server.name, account_name, cluster::get_role_name(copy.status.role),
                      copy.status.detail);
  }
  TDB_ASSIGN(const auto transactions, copy.account->get_transactions());
  TDB_TRY(transactions->confirm_ownership());
  return copy;
}

Result<void> check_directory_initialized(const ServerParts& server) {
  TDB_ASSIGN(const bool is_initialized, server.node.get_membership().is_directory_initialized(
                                            server.runtime.now() + kOperationTimeout));
  if (!is_initialized) {
    return Error{
        ErrorCode::kFailedPrecondition,
        "the directory has never had an account, so etcd may have lost its data; start all "
        "servers, and run `tenantdb directory rebuild --servers N`, which also initializes "
        "a new cluster"};
  }
  return {};
}

Result<Request> Request::read(net::HttpExchange& exchange) {
  Request request(exchange);
  std::string text;
  while (text.find('\n') == std::string::npos) {
    if (text.size() > kMaxParameterBytes) {
      return make_error(ErrorCode::kInvalidArgument, "the parameters exceed {} bytes",
                        kMaxParameterBytes);
    }
    TDB_ASSIGN(const std::string part, exchange.read_body_part());
    text += part.empty() ? "\n" : part;
  }
  const std::size_t line_bytes = text.find('\n');
  if (line_bytes > 0) {
    TDB_ASSIGN(request.parameters_, parse_object(text.substr(0, line_bytes)));
  }
  request.attachment_start_ = text.substr(line_bytes + 1);
  return request;
}

Result<std::string> Request::read_attachment_part() {
  if (!attachment_start_.empty()) {
    return std::exchange(attachment_start_, {});
  }
  return exchange_->read_body_part();
}

Result<void> Request::write_output(std::string_view data) {
  if (!exchange_->is_streaming()) {
    TDB_TRY(exchange_->start_stream("application/octet-stream"));
  }
  constexpr std::size_t kMaxChunkBytes = 256 << 10;  // Each has the whole write timeout.
  for (std::size_t offset = 0; offset < data.size(); offset += kMaxChunkBytes) {
    TDB_TRY(exchange_->write_chunk(data.substr(offset, kMaxChunkBytes)));
  }
  return {};
}

Result<Permit> Request::acquire_permit(Runtime& runtime, Semaphore& permits) const {
  while (!permits.acquire_until(runtime.now() + kConnectionCheckInterval)) {
    TDB_TRY(check_connected());
  }
  return Permit(&permits);
}

Result<Permit> Request::acquire_output_permit(const ServerParts& server) const {
  Semaphore& permits = *server.large_row_output_permits;
  while (!permits.acquire_until(server.runtime.now() + kConnectionCheckInterval)) {
    TDB_TRY(check_connected());
    server.large_row_outputs->close_oldest_before(server.runtime.now() - kMaxPartDuration);
  }
  return Permit(&permits);
}

Result<void> Request::write_large_output(const ServerParts& server, std::string_view data) {
  const absl::Cleanup end_output = [&] { server.large_row_outputs->remove_exchange(*exchange_); };
  for (std::size_t offset = 0; offset < data.size(); offset += kLargeOutputPartBytes) {
    server.large_row_outputs->record_write(*exchange_, server.runtime.now());
    TDB_TRY(write_output(data.substr(offset, kLargeOutputPartBytes)));
  }
  return {};
}

Result<void> Request::check_connected() const {
  if (exchange_->is_abandoned()) {
    return make_error(ErrorCode::kCancelled, "the admin connection has closed");
  }
  return {};
}

}  // namespace tenantdb::server
