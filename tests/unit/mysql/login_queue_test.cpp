#include "mysql/login_queue.h"

#include <gmock/gmock.h>

#include <thread>

#include "base/system_runtime.h"

namespace tenantdb::mysql {
namespace {

// Everything runs on one loop.
class LoginQueueTest : public testing::Test {
 protected:
  void start_login(std::uint64_t account) {
    logins_.spawn("login", [this, account] {
      (queue_.wait_for_turn(AccountId{account}) ? admitted_ : refused_).push_back(account);
    });
  }

  void run_on_loop(TaskFunction function) {
    TaskGroup(runtime_).spawn("clients", std::move(function));
    logins_.join();
  }

  SystemRuntime runtime_{1};
  LoginQueue queue_{runtime_, 400ms};
  std::vector<std::uint64_t> admitted_;
  std::vector<std::uint64_t> refused_;
  TaskGroup logins_{runtime_};
};

TEST_F(LoginQueueTest, BurstIsServedInFullAndAccountsTakeTurns) {
  run_on_loop([&] {
    for (int count = 0; count < 1000; ++count) {
      start_login(1);
    }
    start_login(2);
  });
  EXPECT_EQ(admitted_.size(), 1001);
  EXPECT_LT(std::ranges::find(admitted_, 2) - admitted_.begin(), 100);
}

TEST_F(LoginQueueTest, LastingOverloadRefusesOnlyTheAccountThatCausesIt) {
  run_on_loop([&] {
    for (int iteration = 0; refused_.size() < 100 && iteration < 4000; ++iteration) {
      std::this_thread::sleep_for(2ms);  // The work of established sessions.
      start_login(1);
      start_login(1);
      if (iteration % 10 == 0) {
        start_login(2);
      }
      get_current_task().yield();
    }
  });
  EXPECT_THAT(refused_, testing::AllOf(testing::SizeIs(testing::Ge(100)), testing::Each(1)));
}

}  // namespace
}  // namespace tenantdb::mysql
