#include "server/crash_reporter.h"

#include <absl/strings/numbers.h>
#include <semaphore.h>
#include <unistd.h>

#include <array>
#include <csignal>
#include <thread>

#include "base/log.h"
#include "base/resources/session_meter.h"
#include "sql/session/crash_guard.h"

namespace tenantdb::server {
namespace {

constexpr char kReportMethod[] = "report_crash";
// The crashed thread may hold a lock that the report needs.
constexpr Duration kReportTimeout = 2s;
constexpr std::array kFatalSignals = {SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGABRT};

std::array<struct sigaction, NSIG> previous_actions;
sem_t reporter_semaphore;
constinit std::atomic<const SessionMeter*> crashed_session = nullptr;
constinit std::atomic<bool> is_report_done = false;

// To the other threads, the wait looks like a preemption just before the fault.
void handle_fatal_signal(int signal_number, siginfo_t* info, void* /*context*/) {
  const bool is_fault = info->si_code > 0;
  const SessionMeter* session = SessionMeter::get_current();
  if ((is_fault || info->si_pid == getpid()) && session != nullptr &&
      !session->get_statement().empty()) {
    crashed_session = session;
    sem_post(&reporter_semaphore);
    const TimePoint deadline = std::chrono::steady_clock::now() + kReportTimeout;
    while (!is_report_done && std::chrono::steady_clock::now() < deadline) {
      std::this_thread::sleep_for(1ms);
    }
  }
  sigaction(signal_number, &previous_actions[signal_number], nullptr);
  // A fault recurs when the handler returns.
  if (!is_fault) {
    (void)raise(signal_number);
  }
}

}  // namespace

CrashReporter::CrashReporter(Runtime& runtime, net::RpcNode& rpc, cluster::Node& node,
                             StatementQuarantine& quarantine)
    : runtime_(runtime), rpc_(rpc), node_(node), tasks_(runtime) {
  rpc.register_call_handler(kReportMethod, [&](std::string_view request) -> Result<std::string> {
    std::uint64_t fingerprint = 0;
    if (!absl::SimpleAtoi(std::string(request), &fingerprint)) {
      return Error{ErrorCode::kInvalidArgument, "the crash report has no fingerprint"};
    }
    quarantine.add_statement(fingerprint, runtime.now());
    log_warning("refusing a statement that has crashed its owner: fingerprint={}", fingerprint);
    return std::string();
  });
  sem_init(&reporter_semaphore, 0, 0);
  tasks_.spawn_thread("crash reporter", [this] {
    while (sem_wait(&reporter_semaphore) != 0) {
    }
    if (const SessionMeter* session = crashed_session) {
      const std::string& account_name = session->get_account()->name;
      const std::uint64_t fingerprint =
          sql::compute_statement_fingerprint(account_name, session->get_statement());
      const Result<void> result = notify_standby(account_name, fingerprint);
      log_error("a statement has crashed the server: account={} fingerprint={} report={}",
                account_name, fingerprint, result ? "sent" : result.error().message);
      is_report_done = true;
    }
  });
  struct sigaction action {};
  action.sa_sigaction = handle_fatal_signal;
  action.sa_flags = SA_SIGINFO | SA_ONSTACK;
  for (const int signal_number : kFatalSignals) {
    sigaction(signal_number, &action, &previous_actions[signal_number]);
  }
}

CrashReporter::~CrashReporter() {
  for (const int signal_number : kFatalSignals) {
    sigaction(signal_number, &previous_actions[signal_number], nullptr);
  }
  sem_post(&reporter_semaphore);
}

Result<void> CrashReporter::notify_standby(const std::string& account_name,
                                           std::uint64_t fingerprint) {
  TDB_ASSIGN(const cluster::CopyStatus copy, node_.get_copy_status(account_name));
  Result<void> result = Error{ErrorCode::kNotFound, "the account has no standby"};
  for (const cluster::CopyLocation& standby : copy.record.standbys) {
    if (const auto address = node_.find_peer_address(standby.server)) {
      // The control loop runs no statement, so it is not the one that has stopped.
      const auto reply = rpc_.call(*address, net::Lane::kControl, kReportMethod,
                                   std::to_string(fingerprint), runtime_.now() + kReportTimeout);
      result = reply.ok() || result.ok() ? Result<void>() : reply.error();
    }
  }
  return result;
}

}  // namespace tenantdb::server
