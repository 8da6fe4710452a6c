// Drives a commit protocol in process, without SQL or sockets. See journal/commit-protocol.md.

#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <cmath>
#include <filesystem>
#include <random>
#include <vector>

#include "backend.h"
#include "base/check.h"
#include "base/system_runtime.h"
#include "base/task_group.h"

namespace tenantdb::experiment {
namespace {

struct Settings {
  Dataset dataset;
  std::string protocol = "store";
  bool has_instance_per_account = false;
  bool measures_replay = false;
  std::size_t client_count = 512;
  double seconds = 5;
  double rate = 0;
  std::size_t blob_client_count = 0;
  int checkpoint_seconds = 30;
};

Duration to_duration(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

double get_cpu_seconds() {
  rusage usage{};
  getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e6;
}

// Databases follow Zipf 0.99, ranked across accounts first; rows are uniform.
class Traffic {
 public:
  explicit Traffic(const Dataset& dataset) : dataset_(dataset) {
    double total = 0;
    for (std::uint32_t rank = 1; rank <= dataset.account_count * dataset.databases_per_account;
         ++rank) {
      cumulative_weights_.push_back(total += std::pow(rank, -0.99));
    }
  }

  RowId choose_row(std::mt19937_64& random) const {
    const double weight = std::uniform_real_distribution(0.0, cumulative_weights_.back())(random);
    const auto rank = static_cast<std::uint32_t>(
        std::ranges::lower_bound(cumulative_weights_, weight) - cumulative_weights_.begin());
    return {rank % dataset_.account_count, rank / dataset_.account_count,
            static_cast<std::uint32_t>(random() % dataset_.rows_per_database)};
  }

 private:
  const Dataset dataset_;
  std::vector<double> cumulative_weights_;
};

// Returns the latencies, sorted. With a rate, each starts at the commit's scheduled time.
std::vector<Duration> run_clients(Runtime& runtime, Backend& backend, const Settings& settings) {
  const Traffic traffic(settings.dataset);
  const TimePoint end_time = runtime.now() + to_duration(settings.seconds);
  std::vector<std::vector<Duration>> latencies(settings.client_count);
  run_in_parallel(runtime, settings.client_count, settings.client_count, [&](std::size_t client) {
    std::mt19937_64 random(runtime.generate_random());
    for (TimePoint start_time = runtime.now(); start_time < end_time;) {
      if (settings.rate > 0) {
        const double client_rate = settings.rate / static_cast<double>(settings.client_count);
        start_time += to_duration(std::exponential_distribution(client_rate)(random));
        runtime.sleep_until(std::min(start_time, end_time));
      } else {
        start_time = runtime.now();
      }
      if (start_time < end_time) {
        backend.increment_row(traffic.choose_row(random));
        latencies[client].push_back(runtime.now() - start_time);
      }
    }
  });
  std::vector<Duration> merged;
  for (const std::vector<Duration>& client_latencies : latencies) {
    merged.insert(merged.end(), client_latencies.begin(), client_latencies.end());
  }
  std::ranges::sort(merged);
  return merged;
}

// An abusive neighbour: inserts incompressible blobs until `end_time`, as fast as it is allowed to.
void run_blob_clients(Runtime& runtime, Backend& backend, std::size_t client_count,
                      TimePoint end_time) {
  constexpr std::size_t kBlobBytes = 200'000;
  std::string blob;
  while (blob.size() < kBlobBytes) {
    append_fixed(blob, runtime.generate_random());
  }
  std::atomic<std::uint64_t> blob_count = 0;
  run_in_parallel(runtime, client_count, client_count, [&](std::size_t) {
    while (runtime.now() < end_time && backend.insert_blob(blob)) {
      ++blob_count;
    }
  });
  fmt::print("blob_megabytes={} ", blob_count * kBlobBytes / 1'000'000);
}

void run_experiment(const Settings& settings) {
  SystemRuntime runtime;
  const std::unique_ptr<Backend> backend =
      settings.protocol == "store"
          ? create_store_backend(runtime, settings.dataset,
                                 std::chrono::seconds(settings.checkpoint_seconds))
          : create_rocksdb_backend(
                runtime, settings.dataset,
                {settings.protocol == "durable-prepare", settings.has_instance_per_account});

  const double start_cpu_seconds = get_cpu_seconds();
  const std::uint64_t start_sync_count = backend->get_sync_count();
  TaskGroup neighbour(runtime);
  if (settings.blob_client_count > 0) {
    neighbour.spawn("blobs", [&] {
      run_blob_clients(runtime, *backend, settings.blob_client_count,
                       runtime.now() + to_duration(settings.seconds));
    });
  }
  const std::vector<Duration> latencies = run_clients(runtime, *backend, settings);
  neighbour.join();
  const auto commit_count = static_cast<double>(latencies.size());
  const auto get_percentile = [&](double fraction) {
    return to_milliseconds(latencies.at(static_cast<std::size_t>(fraction * (commit_count - 1))));
  };
  fmt::print(
      "commits_per_second={:.0f} p50_ms={:.2f} p99_ms={:.2f} p999_ms={:.2f} max_ms={:.1f} "
      "cpu_us_per_commit={:.1f} syncs_per_second={:.0f}",
      commit_count / settings.seconds, get_percentile(0.5), get_percentile(0.99),
      get_percentile(0.999), get_percentile(1),
      (get_cpu_seconds() - start_cpu_seconds) * 1e6 / commit_count,
      static_cast<double>(backend->get_sync_count() - start_sync_count) / settings.seconds);

  const TimePoint restart_time = runtime.now();
  backend->restart();
  fmt::print(" restart_seconds={:.2f}", to_seconds(runtime.now() - restart_time));
  if (settings.measures_replay) {
    fmt::print(" replayed_per_second={:.0f}", backend->measure_replay().value_or(0));
  }
  fmt::print("\n");
  const std::uint64_t sum = backend->sum_counters();
  TDB_CHECK(sum == latencies.size(), "counter_sum={} commit_count={}", sum, latencies.size());
}

}  // namespace
}  // namespace tenantdb::experiment

int main(int argc, char** argv) {
  tenantdb::experiment::Settings settings;
  CLI::App app(
      "Compares commit protocols on one-row updates, and checks the result after a restart");
  app.option_defaults()->always_capture_default();
  app.add_option("--directory", settings.dataset.directory, "Created, and removed at the end")
      ->required()
      ->check(CLI::NonexistentPath);
  app.add_option("--protocol", settings.protocol)
      ->check(CLI::IsMember({"store", "coordinator-log", "durable-prepare"}));
  app.add_flag("--instance-per-account", settings.has_instance_per_account,
               "For the RocksDB protocols; the default is one shared instance");
  app.add_flag("--replay", settings.measures_replay, "Also replay the first account on a replica");
  app.add_option("--accounts", settings.dataset.account_count)->check(CLI::PositiveNumber);
  app.add_option("--databases", settings.dataset.databases_per_account)->check(CLI::PositiveNumber);
  app.add_option("--rows", settings.dataset.rows_per_database)->check(CLI::PositiveNumber);
  app.add_option("--clients", settings.client_count)->check(CLI::PositiveNumber);
  app.add_option("--seconds", settings.seconds)->check(CLI::PositiveNumber);
  app.add_option("--rate", settings.rate, "Commits per second, open loop; 0 for a closed loop");
  app.add_option("--checkpoint-seconds", settings.checkpoint_seconds, "For the store");
  app.add_option("--blob-clients", settings.blob_client_count, "For the store: an abusive tenant");
  CLI11_PARSE(app, argc, argv);

  tenantdb::experiment::run_experiment(settings);
  std::filesystem::remove_all(settings.dataset.directory);
}
