#include "cli/cluster_admin.h"

#include "cluster/directory/name_claims.h"
#include "sql/access/login_namespace.h"

namespace tenantdb::cli {
namespace {

class ClusterAdmin final : public importer::AccountAdmin {
 public:
  ClusterAdmin(const ClusterClient& cluster, std::string name, std::string server,
               std::string login_namespace)
      : cluster_(cluster),
        name_(std::move(name)),
        namespace_(std::move(login_namespace)),
        server_(std::move(server)) {}

  Result<void> create_account(const std::string& password) override {
    TDB_ASSIGN(const std::string server, cluster_.choose_server(server_));
    TDB_TRY(cluster_.call_server(
        server, {"account/create",
                 {{"account", name_}, {"password", password}, {"namespace", namespace_}}}));
    return {};
  }

  Result<json::object> call_owner(std::string_view operation, json::object parameters) override {
    parameters.emplace("account", name_);
    const AdminRequest request{operation, std::move(parameters)};
    // A switch makes several calls while writes are paused. A server refuses them unless it is the
    // owner, and each is safe to repeat.
    if (owner_client_) {
      if (Result<json::object> body = owner_client_->call(request)) {
        return body;
      }
      owner_client_.reset();
    }
    TDB_ASSIGN(OwnerResponse response, cluster_.call_owner(name_, request));
    server_ = response.record.owner.server;
    if (Result<AdminClient> client = cluster_.make_client(server_)) {
      owner_client_.emplace(std::move(*client));
    }
    return std::move(response.body);
  }

  Result<std::string> get_sql_address() override {
    TDB_ASSIGN(const cluster::ServerRecord server, cluster_.get_server(server_));
    return server.identity.sql_address;
  }

  Result<void> check_login_name(const std::string& account_name,
                                const std::string& login_name) override {
    // An account's own name is also in the default namespace.
    for (const std::string& name : {namespace_, login_name == account_name ? "" : namespace_}) {
      TDB_ASSIGN(const auto holder,
                 cluster_.get_registry().find_login_holder(
                     sql::make_directory_name(name, login_name), cluster_.make_deadline()));
      if (holder && holder != account_name) {
        return make_error(ErrorCode::kAlreadyExists,
                          "login {} exists in account {}, and login names are unique in a "
                          "namespace; see --namespace",
                          login_name, *holder);
      }
      if (holder) {
        return {};
      }
    }
    const auto has_account = [this](const std::string& name) -> Result<bool> {
      const auto record = cluster_.get_account(name);
      return record || record.has_error(ErrorCode::kNotFound) ? Result<bool>(record.ok())
                                                              : record.error();
    };
    return login_name == account_name || !namespace_.empty()
               ? Result<void>()
               : cluster::check_login_prefix(account_name, login_name, has_account);
  }

  const std::string& get_server_name() const override { return server_; }

 private:
  const ClusterClient& cluster_;
  const std::string name_;
  const std::string namespace_;
  std::string server_;  // The requested server, and later the last known owner.
  std::optional<AdminClient> owner_client_;  // Keeps a connection to `server_`.
};

}  // namespace

std::unique_ptr<importer::AccountAdmin> make_account_admin(const ClusterClient& cluster,
                                                           std::string account_name,
                                                           std::string server,
                                                           std::string login_namespace) {
  return std::make_unique<ClusterAdmin>(cluster, std::move(account_name), std::move(server),
                                        std::move(login_namespace));
}

}  // namespace tenantdb::cli
