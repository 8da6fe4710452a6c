// Runs simulations, each in a child process, and summarizes their failures and probes.

#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <cstring>
#include <fstream>
#include <map>
#include <optional>
#include <span>

#include "base/check.h"
#include "base/descriptor.h"
#include "base/probe.h"
#include "simulator/environment/scheduler.h"
#include "simulator/scenario.h"
#include "simulator/simulation.h"

namespace tenantdb::simulator {
namespace {

// CPU time, so that a loaded machine causes no failure. It ends a task that never suspends.
constexpr rlim_t kCpuLimitSeconds = 300;
constexpr int kMaxControlRunCount = 5;
// Far more, so that a rare stall which occurs at any load shows in these too.
constexpr int kHalfLoadRunCount = 100;
// More overloads than one in this many seeds show that the system has become slower.
constexpr std::uint64_t kSeedsPerOverload = 2000;

struct Options {
  std::uint64_t first_seed = 1;
  std::uint64_t seed_count = 100;
  std::size_t job_count = 2;
  std::size_t max_failure_count = 10;
  std::size_t log_line_count = 1;
  bool prints_probes = false;
  std::vector<std::string> scenario_texts;
};

// A simulation draws its scenario first.
Scenario draw_scenario(std::uint64_t seed) {
  Scheduler scheduler(seed);
  return Scenario::draw(scheduler.get_random());
}

std::ifstream reopen_file(const Descriptor& descriptor) {
  return std::ifstream(fmt::format("/proc/self/fd/{}", descriptor.get()));
}

std::vector<std::string> read_lines(const Descriptor& descriptor) {
  std::vector<std::string> lines;
  std::ifstream file = reopen_file(descriptor);
  for (std::string line; std::getline(file, line);) {
    lines.push_back(line);
  }
  return lines;
}

class SeedRunner {
 public:
  explicit SeedRunner(const Options& options) : options_(options) {}

  // Returns whether all seeds passed.
  bool run() {
    for (std::uint64_t index = 0;
         index < options_.seed_count && failure_count_ < options_.max_failure_count; ++index) {
      const std::uint64_t seed = options_.first_seed + index;
      if (std::ranges::all_of(options_.scenario_texts,
                              [description = draw_scenario(seed).describe()](const auto& text) {
                                return description.find(text) != std::string::npos;
                              })) {
        start_child(seed);
      }
      if (children_.size() == options_.job_count) {
        reap_child();
      }
    }
    while (!children_.empty()) {
      reap_child();
    }
    print_summary();
    return failure_count_ == 0;
  }

 private:
  struct Child {
    std::uint64_t seed;
    Descriptor log;
    Descriptor report;  // The fingerprint, then each probe's name and count.
    int status = 0;
  };
  struct ProbeTotal {
    std::uint64_t hit_count = 0;
    std::uint64_t seed_count = 0;
  };

  [[noreturn]] static void run_child(const Child& child, const Variation& variation) {
    const rlimit cpu_limit{kCpuLimitSeconds, kCpuLimitSeconds};
    const rlimit core_limit{0, 0};
    setrlimit(RLIMIT_CPU, &cpu_limit);
    setrlimit(RLIMIT_CORE, &core_limit);
    dup2(child.log.get(), STDERR_FILENO);
    dup2(child.report.get(), STDOUT_FILENO);
    fmt::print("{}\n", run_simulation(child.seed, variation, /*logs_debug_messages=*/false));
    for (const auto& [name, count] : get_probe_counts()) {
      fmt::print("{} {}\n", name, count);
    }
    std::fflush(stdout);
    _exit(0);
  }

  pid_t start_child(std::uint64_t seed, const Variation& variation = {}) {
    Child child{seed, Descriptor(memfd_create("log", 0)), Descriptor(memfd_create("report", 0))};
    std::fflush(stdout);
    const pid_t pid = fork();
    TDB_CHECK(pid >= 0, "fork failed: {}", std::strerror(errno));
    if (pid == 0) {
      run_child(child, variation);
    }
    children_.emplace(pid, std::move(child));
    return pid;
  }

  // With `pid` -1, for any child.
  Child wait_for_child(pid_t pid) {
    int status = 0;
    Child child = std::move(children_.extract(waitpid(pid, &status, 0)).mapped());
    child.status = status;
    return child;
  }

  static bool has_stalled(const Child& child) {
    const std::vector<std::string> lines = read_lines(child.log);
    return !lines.empty() && lines.back().find(kStallMessage) != std::string::npos;
  }

  // Whether the seed has no faults, and its scenario exceeds the stall limit without any move, but
  // never at half the arrival rate.
  bool is_overloaded(std::uint64_t seed) {
    bool is_confirmed = false;
    for (int index = 1;
         !is_confirmed && draw_scenario(seed).faults.empty() && index <= kMaxControlRunCount;
         ++index) {
      is_confirmed =
          has_stalled(wait_for_child(start_child(seed, {.index = index, .omits_moves = true})));
    }
    for (int index = 1; is_confirmed && index <= kHalfLoadRunCount; ++index) {
      is_confirmed =
          wait_for_child(start_child(seed, {.index = index, .halves_load = true})).status == 0;
    }
    return is_confirmed;
  }

  void reap_child() {
    Child child = wait_for_child(-1);
    if (child.status != 0 && has_stalled(child) &&
        overload_count_ < options_.seed_count / kSeedsPerOverload && is_overloaded(child.seed)) {
      fmt::print("OVERLOADED: seed={}\n", child.seed);
      ++overload_count_;
      return;
    }
    if (child.status != 0) {
      ++failure_count_;
      print_failure(child);
      return;
    }
    ++pass_count_;
    std::ifstream report = reopen_file(child.report);
    std::uint64_t number = 0;
    report >> number;
    fingerprint_ += number;
    for (std::string name; report >> name >> number;) {
      probes_[name].hit_count += number;
      ++probes_[name].seed_count;
    }
  }

  void print_failure(const Child& child) const {
    fmt::print("FAILED ({}); reproduce with: tenantdb-simulator --seed {}\n",
               WIFSIGNALED(child.status) ? strsignal(WTERMSIG(child.status)) : "exit status",
               child.seed);
    const std::vector<std::string> lines = read_lines(child.log);
    for (const std::string& line :
         std::span(lines).last(std::min(lines.size(), options_.log_line_count))) {
      fmt::print("  {}\n", line);
    }
  }

  void print_summary() const {
    if (options_.prints_probes) {
      fmt::print("{:<48}{:>12}{:>8}\n", "probe", "hits", "seeds");
      for (const auto& [name, total] : probes_) {
        fmt::print("{:<48}{:>12}{:>8}\n", name, total.hit_count, total.seed_count);
      }
    }
    fmt::print("passed={} failed={} fingerprint={:016x}\n", pass_count_, failure_count_,
               fingerprint_);
  }

  const Options options_;
  std::map<pid_t, Child> children_;
  std::map<std::string, ProbeTotal> probes_;
  std::uint64_t pass_count_ = 0;
  std::uint64_t failure_count_ = 0;
  std::uint64_t overload_count_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace
}  // namespace tenantdb::simulator

int main(int argument_count, char** arguments) {
  tenantdb::simulator::Options options;
  std::optional<std::uint64_t> seed;
  tenantdb::simulator::Variation variation;
  bool is_verbose = false;
  CLI::App app("Runs tenantdb's storage and cluster code in a deterministic simulation.");
  app.option_defaults()->always_capture_default();
  app.add_option("--seed", seed, "Run only this seed, in this process, and print its log");
  app.add_flag("--verbose", is_verbose, "With --seed: include debug messages");
  app.add_option("--variation", variation.index, "With --seed: other transactions and timing");
  app.add_flag("--no-moves", variation.omits_moves, "With --seed: move no account");
  app.add_flag("--half-load", variation.halves_load, "With --seed: halve the arrival rate");
  app.add_option("--first", options.first_seed, "The first seed");
  app.add_option("--count", options.seed_count, "The number of seeds");
  app.add_option("--scenario", options.scenario_texts,
                 "Skip the seeds whose scenario lacks one of these texts, such as a fault's name");
  app.add_option("--jobs", options.job_count, "Seeds to run at a time")->check(CLI::PositiveNumber);
  app.add_option("--max-failures", options.max_failure_count, "Stop after this many failures");
  app.add_option("--log-lines", options.log_line_count, "Log lines to print for each failure");
  app.add_flag("--probes", options.prints_probes, "Print how often each TDB_PROBE branch ran");
  CLI11_PARSE(app, argument_count, arguments);

  if (seed) {
    fmt::print("passed fingerprint={:016x}\n",
               tenantdb::simulator::run_simulation(*seed, variation, is_verbose));
    std::fflush(stdout);
    _exit(0);  // Killed servers have left RocksDB instances open.
  }
  return tenantdb::simulator::SeedRunner(options).run() ? 0 : 1;
}
