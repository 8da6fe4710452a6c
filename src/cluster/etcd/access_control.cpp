#include "cluster/etcd/access_control.h"

#include "cluster/etcd/api.pb.h"
#include "net/peer_role.h"

namespace tenantdb::cluster::etcd {
namespace {

constexpr const char* kAuthenticateMethod = "/etcdserverpb.Auth/Authenticate";
constexpr const char* kAddRoleMethod = "/etcdserverpb.Auth/RoleAdd";
constexpr const char* kGrantPermissionMethod = "/etcdserverpb.Auth/RoleGrantPermission";
constexpr const char* kAddUserMethod = "/etcdserverpb.Auth/UserAdd";
constexpr const char* kGrantRoleMethod = "/etcdserverpb.Auth/UserGrantRole";
constexpr const char* kEnableMethod = "/etcdserverpb.Auth/AuthEnable";
// etcd requires a user and a role of this name. No certificate has it.
constexpr const char* kRoot = "root";

// etcd 3.4 has no request for this, but refuses a login without a name in two different ways.
Result<bool> is_enabled(Client& client, TimePoint deadline) {
  const Request request{kAuthenticateMethod, "", Priority::kUrgent, "etcdserver: authentication "};
  TDB_ASSIGN(const std::string refusal, client.send_request(request, Delivery::kRead, deadline));
  return !refusal.ends_with("is not enabled");
}

// Adds the user `name` with `role`, which has `type` access to all keys.
void add_user(std::vector<Request>& requests, std::string_view name, std::string_view role,
              std::optional<Permission::Type> type) {
  RoleRequest role_request;
  role_request.set_name(std::string(role));
  requests.push_back({kAddRoleMethod, role_request.SerializeAsString()});
  if (type) {
    Permission& permission = *role_request.mutable_permission();
    permission.set_type(*type);
    permission.set_key(std::string(1, '\0'));
    permission.set_range_end(std::string(1, '\0'));
    requests.push_back({kGrantPermissionMethod, role_request.SerializeAsString()});
  }
  AddUserRequest user_request;
  user_request.set_name(std::string(name));
  user_request.mutable_options()->set_no_password(true);
  requests.push_back({kAddUserMethod, user_request.SerializeAsString()});
  GrantRoleRequest grant_request;
  grant_request.set_user(std::string(name));
  grant_request.set_role(std::string(role));
  requests.push_back({kGrantRoleMethod, grant_request.SerializeAsString()});
}

}  // namespace

Result<void> enable_access_control(Client& client, TimePoint deadline) {
  TDB_ASSIGN(const bool was_enabled, is_enabled(client, deadline));
  if (was_enabled) {
    return {};
  }
  std::vector<Request> requests;
  add_user(requests, kRoot, kRoot, std::nullopt);
  add_user(requests, get_role_name(net::PeerRole::kOperator), kRoot, std::nullopt);
  add_user(requests, get_role_name(net::PeerRole::kServer), "readwrite", Permission::READWRITE);
  requests.push_back({kEnableMethod});
  for (Request& request : requests) {
    request.priority = Priority::kUrgent;
    request.expected_error = "already exists";
    const auto result = client.send_request(request, Delivery::kRepeatedWrite, deadline);
    if (!result.ok()) {
      // Once another process has finished, a server may send none of these requests.
      const Result<bool> has_finished = is_enabled(client, deadline);
      return has_finished.ok() && *has_finished ? Result<void>() : result.error();
    }
  }
  return {};
}

}  // namespace tenantdb::cluster::etcd
