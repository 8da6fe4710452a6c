#include "server/process.h"

#include <fcntl.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/un.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstdlib>

#include "base/iteration_monitor.h"
#include "base/log.h"
#include "base/real_time.h"
#include "base/task_group.h"
#include "base/thread_setup.h"
#include "server/memory_holder.h"
#include "server/service.h"
#include "server/version.h"

namespace tenantdb::server {
namespace {

// For data files, change logs and peers, beyond one descriptor for each client.
constexpr rlim_t kStorageDescriptorCount = 8192;

sigset_t get_stop_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal_number : {SIGTERM, SIGINT, SIGHUP}) {
    sigaddset(&signals, signal_number);
  }
  return signals;
}

// Returns the new limit.
rlim_t raise_descriptor_limit(std::size_t max_connections) {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  if (limit.rlim_cur < max_connections + kStorageDescriptorCount) {
    log_warning("the file descriptor limit is too low for sql.max_connections: limit={} needed={}",
                limit.rlim_cur, max_connections + kStorageDescriptorCount);
  }
  // Once there are threads, each doubling of the kernel's descriptor table blocks every open() and
  // accept() for an RCU grace period, of 20 ms or more. This sizes the table beforehand.
  const rlim_t count = std::min<rlim_t>(limit.rlim_cur, max_connections + kStorageDescriptorCount);
  close(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, count - 1));
  return limit.rlim_cur;
}

// The protocol of sd_notify(3), for a unit of Type=notify.
void notify_service_manager(std::string_view message) {
  const char* path = std::getenv("NOTIFY_SOCKET");
  if (path == nullptr) {
    return;
  }
  sockaddr_un address{.sun_family = AF_UNIX};
  const std::size_t path_bytes =
      std::string_view(path).copy(address.sun_path, sizeof address.sun_path);
  if (address.sun_path[0] == '@') {
    address.sun_path[0] = '\0';
  }
  const int descriptor = socket(AF_UNIX, SOCK_DGRAM | SOCK_CLOEXEC, 0);
  sendto(descriptor, message.data(), message.size(), MSG_NOSIGNAL,
         reinterpret_cast<const sockaddr*>(&address), offsetof(sockaddr_un, sun_path) + path_bytes);
  close(descriptor);
}

Result<void> reload_certificates(Service& service, ProcessKind kind,
                                 const ConfigurationLoader& load_configuration) {
  TDB_ASSIGN(const Configuration configuration, load_configuration());
  TDB_TRY(check_credentials(kind, configuration));
  TDB_TRY(check_sql_certificate(configuration));
  return service.reload_certificates(configuration);
}

Result<void> run_service(SystemRuntime& runtime, ProcessKind kind,
                         const Configuration& configuration,
                         const ConfigurationLoader& load_configuration) {
  Service service(runtime, kind, configuration);
  TDB_TRY(service.open());

  Result<void> start_result;
  TaskGroup starter(runtime);
  starter.spawn_thread("start", [&] {
    start_result = service.start();
    if (!start_result) {
      kill(getpid(), SIGINT);
      return;
    }
    log_info("ready: sql_address={}", configuration.sql_endpoint.listen);
    notify_service_manager("READY=1");
  });

  std::optional<int> signal_number;
  while (!signal_number || signal_number == SIGHUP) {
    signal_number = wait_for_stop_signal(1h);
    if (signal_number != SIGHUP) {
      continue;
    }
    if (const Result<void> result = reload_certificates(service, kind, load_configuration);
        result) {
      log_info("reloaded the certificates");
    } else {
      log_error("keeping the previous certificates: {}", result.error().message);
    }
  }
  service.interrupt_start();
  starter.join();
  TDB_TRY(start_result);
  log_info("stopping: signal={}", *signal_number);
  notify_service_manager("STOPPING=1");
  if (signal_number != SIGINT) {
    service.hand_over_accounts();
  }
  return {};
}

}  // namespace

void block_stop_signals() {
  const sigset_t signals = get_stop_signals();
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
}

std::optional<int> wait_for_stop_signal(Duration timeout) {
  const sigset_t signals = get_stop_signals();
  const timespec interval{timeout / 1s, (timeout % 1s).count()};
  const int signal_number = sigtimedwait(&signals, nullptr, &interval);
  return signal_number > 0 ? std::optional(signal_number) : std::nullopt;
}

Result<void> check_sql_certificate(const Configuration& configuration) {
  const net::TlsFiles& files = configuration.sql_tls;
  if (files.certificate.empty()) {
    return {};
  }
  TDB_ASSIGN(const auto context, net::TlsContext::load(files));
  if (const Result<void> result = context->check_own_certificate(); !result) {
    return make_error(result.error().code, "clients would refuse sql.certificate={}: {}",
                      files.certificate, result.error().message);
  }
  return {};
}

Result<void> check_credentials(ProcessKind kind, const Configuration& configuration) {
  const net::TlsFiles& files = configuration.access.tls;
  TDB_ASSIGN(const auto context, net::TlsContext::load(files));
  if (const Result<void> result = context->check_own_certificate(); !result) {
    return make_error(result.error().code,
                      "peers would refuse tls.certificate={} with tls.authority={} and "
                      "tls.revocation_list={}: {}",
                      files.certificate, files.authority, files.revocation_list,
                      result.error().message);
  }
  // A gateway may replace a retired server, with that server's configuration.
  const net::PeerRole role = context->get_own_role();
  const bool needs_server_role = kind == ProcessKind::kServer || role == net::PeerRole::kServer;
  TDB_TRY(net::require_role(role,
                            needs_server_role ? net::PeerRole::kServer : net::PeerRole::kGateway,
                            "tls.certificate=" + configuration.access.tls.certificate));
  return check_directory_access(configuration.access, *context);
}

Result<void> run_process(ProcessKind kind, Configuration configuration,
                         const ConfigurationLoader& load_configuration) {
  block_stop_signals();
  std::signal(SIGPIPE, SIG_IGN);
  umask(S_IRWXG | S_IRWXO);  // Customers' code may run on this machine.
  configure_logging(configuration.logging);
  enable_iteration_log();
  log_info("starting: name={} version={} pid={}", configuration.name, get_version(), getpid());
  // The other half is for connections.
  configuration.store.open_descriptor_count =
      raise_descriptor_limit(configuration.mysql.max_connections) / 2;
  // An expired certificate must not keep the process from serving the clients that use no TLS.
  if (const Result<void> result = check_sql_certificate(configuration); !result) {
    log_error("{}", result.error().message);
  }
  // Without the holder, a failover is only slower.
  if (const auto result = kind == ProcessKind::kServer ? start_memory_holder() : Result<void>();
      !result) {
    log_warning("{}", result.error().message);
  }

  SystemRuntime runtime(configuration.thread_count, configuration.pins_threads,
                        configuration.busy_poll_time);
  // Fewer loops than CPUs suggest CPUs that are shared, as are those of a gateway's host.
  std::optional<RealTimeGovernor> governor;
  if (kind == ProcessKind::kServer && configuration.uses_real_time_priority &&
      runtime.get_loop_count() == list_usable_cpus().size()) {
    governor.emplace();
  }
  TDB_TRY(run_service(runtime, kind, configuration, load_configuration));
  log_info("stopped: name={}", configuration.name);
  return {};
}

}  // namespace tenantdb::server
