#include "cluster/etcd/directory.h"

#include <gtest/gtest.h>

#include "base/system_runtime.h"
#include "cluster/directory/checked_directory.h"
#include "cluster/etcd/api.pb.h"

namespace tenantdb::cluster::etcd {
namespace {

// Answers from an empty store at `revision`.
class EmptyMember final : public net::GrpcConnection {
 public:
  explicit EmptyMember(const std::atomic<std::int64_t>& revision) : revision_(revision) {}

  Result<net::GrpcResponse> call(std::string_view method, std::string_view message,
                                 TimePoint) override {
    if (method.ends_with("/Range")) {
      return encode_response(RangeResponse());
    }
    TxnResponse response;
    response.set_succeeded(true);
    TxnRequest request;
    request.ParseFromString(std::string(message));
    for (int index = 0; index < request.success_size(); ++index) {
      response.add_responses()->mutable_response_range();
    }
    return encode_response(response);
  }

  bool is_reusable() const override { return true; }
  void shut_down() override {}

 private:
  template <typename Response>
  net::GrpcResponse encode_response(Response response) const {
    response.mutable_header()->set_revision(revision_);
    return {net::GrpcStatus::kOk, response.SerializeAsString()};
  }

  const std::atomic<std::int64_t>& revision_;
};

TEST(EtcdDirectoryTest, RefusesAReadThatIsOlderThanAnEarlierAnswer) {
  SystemRuntime runtime(1);
  std::atomic<std::int64_t> revision = 10;
  const auto connect = [&](const std::string&,
                           TimePoint) -> Result<std::unique_ptr<net::GrpcConnection>> {
    return std::make_unique<EmptyMember>(revision);
  };
  const auto store = make_directory(runtime, connect, {{"member"}});
  const auto directory = std::make_unique<CheckedDirectory>(runtime, *store);
  ASSERT_TRUE(directory->commit({.writes = {{"key", "value"}}}, kNoDeadline).value().applied);

  revision = 9;
  EXPECT_TRUE(directory->get_entries({"key"}, kNoDeadline).has_error(ErrorCode::kUnavailable));
  EXPECT_TRUE(directory->get_range("a", "z", 1, kNoDeadline).has_error(ErrorCode::kUnavailable));

  revision = 10;
  EXPECT_EQ(directory->get_entries({"key"}, kNoDeadline).value().at(0).revision, kAbsent);
  revision = 12;
  EXPECT_TRUE(directory->get_range("a", "z", 1, kNoDeadline).ok());
  revision = 11;
  EXPECT_TRUE(directory->get_entries({"key"}, kNoDeadline).has_error(ErrorCode::kUnavailable));
}

}  // namespace
}  // namespace tenantdb::cluster::etcd
