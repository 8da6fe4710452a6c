// Measures the latency of a WAL's syncs beside one kind of background I/O, for
// journal/io-scheduler.md.
//
// Usage: background_io DIRECTORY MODE STEP_KIB THREAD_COUNT [IDLE_PERCENT]
// MODE is none, buffered, direct, sync (a write and an fdatasync) or discard. After each step, a
// thread pauses for IDLE_PERCENT of the time that the step took.

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <string>
#include <thread>
#include <vector>

namespace {

using Clock = std::chrono::steady_clock;
constexpr off_t kBlockBytes = 4096;
constexpr off_t kWalBytes = off_t{16} << 20;
constexpr off_t kTotalBytes = off_t{1} << 30;
constexpr std::chrono::seconds kMaxDuration(2);

void check(bool condition) {
  if (!condition) {
    std::perror("background_io");
    std::abort();
  }
}

int create_file(const std::string& directory, int flags, off_t size, const void* buffer) {
  const int descriptor = open(directory.c_str(), O_TMPFILE | O_RDWR | flags, 0600);
  check(descriptor >= 0);
  for (off_t offset = 0; offset < size; offset += kWalBytes) {
    check(pwrite(descriptor, buffer, kWalBytes, offset) == kWalBytes);
  }
  check(fsync(descriptor) == 0);
  return descriptor;
}

void run_step(const std::string& mode, int descriptor, const void* buffer, off_t offset,
              off_t step_bytes, off_t file_bytes) {
  if (mode == "none") {
    std::this_thread::sleep_for(kMaxDuration);
  } else if (mode == "discard") {
    check(ftruncate(descriptor, file_bytes - offset - step_bytes) == 0);
  } else {
    check(pwrite(descriptor, buffer, step_bytes, offset) == step_bytes);
  }
  if (mode == "buffered") {
    check(sync_file_range(descriptor, offset, step_bytes, SYNC_FILE_RANGE_WRITE_AND_WAIT) == 0);
  } else if (mode == "sync" || mode == "discard") {
    check(fdatasync(descriptor) == 0);
  }
}

}  // namespace

int main(int argument_count, char** arguments) {
  check(argument_count >= 5);
  const std::string directory = arguments[1];
  const std::string mode = arguments[2];
  const off_t step_bytes = std::stol(arguments[3]) << 10;
  const int thread_count = std::stoi(arguments[4]);
  const int idle_percent = argument_count > 5 ? std::stoi(arguments[5]) : 0;
  const off_t file_bytes = kTotalBytes / thread_count;

  void* buffer = std::memset(std::aligned_alloc(kBlockBytes, kWalBytes), 1, kWalBytes);
  const int wal = create_file(directory, O_DIRECT, kWalBytes, buffer);
  std::vector<int> descriptors(thread_count);
  for (int& descriptor : descriptors) {
    descriptor = create_file(directory, mode == "direct" ? O_DIRECT : 0,
                             mode == "discard" ? file_bytes : 0, buffer);
  }

  const Clock::time_point start_time = Clock::now();
  std::atomic<off_t> total_bytes = 0;
  std::atomic<int> running_count = thread_count;
  std::vector<std::jthread> threads;
  threads.reserve(thread_count);
  for (const int descriptor : descriptors) {
    threads.emplace_back([&, descriptor] {
      for (off_t offset = 0;
           offset + step_bytes <= file_bytes && Clock::now() < start_time + kMaxDuration;
           offset += step_bytes) {
        const Clock::time_point step_time = Clock::now();
        run_step(mode, descriptor, buffer, offset, step_bytes, file_bytes);
        total_bytes += step_bytes;
        std::this_thread::sleep_for((Clock::now() - step_time) * idle_percent / 100);
      }
      --running_count;
    });
  }

  std::vector<double> latencies;
  for (off_t offset = 0; running_count > 0; offset = (offset + kBlockBytes) % kWalBytes) {
    const Clock::time_point write_time = Clock::now();
    check(pwrite(wal, buffer, kBlockBytes, offset) == kBlockBytes && fdatasync(wal) == 0);
    latencies.push_back(
        std::chrono::duration<double, std::milli>(Clock::now() - write_time).count());
  }
  const double seconds = std::chrono::duration<double>(Clock::now() - start_time).count();
  std::ranges::sort(latencies);
  std::printf(
      "%s step_kib=%ld threads=%d idle=%d%% mb_per_second=%.0f wal_ms: p50=%.2f p99=%.2f "
      "max=%.1f\n",
      mode.c_str(), step_bytes >> 10, thread_count, idle_percent,
      static_cast<double>(total_bytes) / 1e6 / seconds, latencies[latencies.size() / 2],
      latencies[latencies.size() * 99 / 100], latencies.back());
}
