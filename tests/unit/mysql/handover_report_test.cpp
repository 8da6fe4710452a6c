#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "cluster/router.h"
#include "mysql/forwarding.h"
#include "mysql/server.h"
#include "net/socket_network.h"
#include "support/temporary_directory.h"
#include "txn/store.h"
#include "unit/net/test_tls.h"

namespace tenantdb::mysql {
namespace {

// Its account begins to serve immediately after a lookup has arrived.
class StartingRouter final : public cluster::Router {
 public:
  StartingRouter(Runtime& runtime, std::shared_ptr<txn::Account> account)
      : runtime_(runtime), account_(std::move(account)) {}

  Result<std::shared_ptr<cluster::AccountRoute>> resolve_login(const std::string&,
                                                               cluster::LoginLookup,
                                                               TimePoint) override {
    return Error{ErrorCode::kNotFound, "no routes"};
  }
  void set_login_fallback(LoginFallback) override {}
  Result<std::shared_ptr<txn::Account>> get_local_account(AccountId, TimePoint deadline) override {
    if (deadline <= runtime_.now()) {
      return Error{ErrorCode::kUnavailable, "the owner does not serve yet"};
    }
    return account_;
  }
  Result<void> check_watermark(AccountId, cluster::CommitWatermark) override { return {}; }
  void stop() override {}

 private:
  Runtime& runtime_;
  const std::shared_ptr<txn::Account> account_;
};

TEST(HandoverReportTest, OwnerThatIsAboutToServeReportsItsTakeover) {
  const TemporaryDirectory directory;
  SystemRuntime runtime(1);
  const auto store =
      txn::Store::open(runtime, get_posix_file_system(), {.directory = directory.get_path()})
          .value();
  const auto account = store->create_copy({AccountId{1}, CopyId{1}}, {}).value();
  account->become_owner({.epoch = Epoch{1}}).value();
  const auto sockets = net::make_socket_network(runtime);
  const auto network = net::make_tls_network(runtime, *sockets,
                                             net::create_tls_context(net::create_test_authority()));
  net::RpcNode rpc(runtime, *network);
  StartingRouter router(runtime, account);
  const Server server({runtime, *sockets, rpc, router}, {}, {});

  const Result<std::string> reply =
      rpc.call(rpc.listen("127.0.0.1:0").value(), net::Lane::kControl, kHandoverMethod,
               encode_handover_report({.account_id = AccountId{1}}), kNoDeadline);
  rpc.stop();
  ASSERT_TRUE(reply.ok()) << reply.error().message;
  EXPECT_TRUE(decode_handover_reply(*reply).value().is_takeover);
}

}  // namespace
}  // namespace tenantdb::mysql
