#include <mysql.h>
#include <sys/prctl.h>
#include <sys/resource.h>

#include <csignal>
#include <iostream>
#include <iterator>

#include "load/report.h"

namespace tenantdb::load {
namespace {

void configure_process() {
  std::signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 1);  // Otherwise each scheduled operation starts 50 microseconds late.
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
  mysql_library_init(0, nullptr, nullptr);
}

int run_command(std::string_view command) {
  if (command != "prepare" && command != "run") {
    std::cerr << "usage: tenantdb-load prepare|run < scenario.json (see bench/README.md)\n";
    return 2;
  }
  const Scenario scenario = parse_scenario({std::istreambuf_iterator(std::cin), {}});
  configure_process();
  SystemRuntime runtime(scenario.thread_count);
  if (command == "prepare") {
    for (const Group& group : scenario.groups) {
      create_dataset(runtime, group);
    }
    return 0;
  }
  TrafficLog log = run_traffic(runtime, scenario);
  std::cout << format_report(scenario, log) << '\n';
  return has_failure(log) ? 1 : 0;
}

}  // namespace
}  // namespace tenantdb::load

int main(int argument_count, char** arguments) {
  try {
    return tenantdb::load::run_command(argument_count == 2 ? arguments[1] : "");
  } catch (const std::exception& error) {
    std::cerr << "tenantdb-load: " << error.what() << '\n';
    return 2;
  }
}
