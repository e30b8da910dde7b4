// `store_bench FOLDER DEVICES`: that many processes each make a grid durable at the same instant, twice a
// second. FOLDER must be new, and is removed.
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <thread>

#include "store/folder_disk.h"
#include "store/log_writer.h"

namespace canopy::store {
namespace {

constexpr int kWarmRounds = 12;
constexpr int kRounds = 24;
constexpr std::int64_t kPeriodNs = 500 * kNsPerMs;

struct Result {
  std::array<double, kRounds> latency_ms;
  double cpu_us;
  double written_kb;
};

double cpu_us() {
  timespec time{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &time);
  return static_cast<double>(time.tv_sec) * 1e6 + static_cast<double>(time.tv_nsec) / 1e3;
}

double written_kb() {
  rusage usage{};
  ::getrusage(RUSAGE_SELF, &usage);
  return static_cast<double>(usage.ru_oublock) / 2;
}

bool be_a_device(const std::filesystem::path& folder, std::int64_t start_ns, Result& result) {
  FolderDisk disk(folder, FolderDisk::Access::kWrite);
  LogWriter writer(disk, 1);
  for (int round = -kWarmRounds; round < kRounds; ++round) {
    if (round == 0) result = {{}, -cpu_us(), -written_kb()};
    const std::int64_t at_ns = start_ns + (round + kWarmRounds) * kPeriodNs;
    std::this_thread::sleep_for(std::chrono::nanoseconds(at_ns - os::monotonic_ns()));
    const hal::GridRecord record{
        round + kWarmRounds, 'a', gnss::SatelliteSet::of_mask(gnss::System::kGps, 0xFFF), 0, 860,
        Bytes(170, 7)};
    if (!writer.write({&record, 1}) || !writer.sync()) return false;
    if (round >= 0) result.latency_ms[round] = static_cast<double>(os::monotonic_ns() - at_ns) / kNsPerMs;
  }
  result.cpu_us += cpu_us();
  result.written_kb += written_kb();
  return true;
}

void report(std::span<const Result> results) {
  std::vector<double> latencies_ms;
  Result sum{};
  for (const Result& result : results) {
    latencies_ms.insert(latencies_ms.end(), result.latency_ms.begin(), result.latency_ms.end());
    sum.cpu_us += result.cpu_us;
    sum.written_kb += result.written_kb;
  }
  std::ranges::sort(latencies_ms);
  const std::size_t count = latencies_ms.size();
  fmt::print(
      "durable after {:.1f} ms (median), {:.1f} ms (p99); a grid costs {:.0f} us of CPU, {:.1f} KiB "
      "written\n",
      latencies_ms[count / 2], latencies_ms[count * 99 / 100], sum.cpu_us / static_cast<double>(count),
      sum.written_kb / static_cast<double>(count));
}

int run(const std::filesystem::path& folder, int devices) {
  if (devices < 1 || !std::filesystem::create_directory(folder))
    throw InputError("give a new folder and a count");
  const std::size_t bytes = devices * sizeof(Result);
  const os::SharedMapping memory(os::memory_file("results", bytes), bytes);
  const std::span results(static_cast<Result*>(memory.data()), devices);
  const std::int64_t start_ns = os::monotonic_ns() + kNsPerSecond;
  for (int k = 0; k < devices; ++k) {
    if (::fork() == 0) ::_exit(be_a_device(folder / std::to_string(k), start_ns, results[k]) ? 0 : 1);
  }
  int succeeded = 0;
  for (int status = 0; ::wait(&status) > 0;) succeeded += status == 0 ? 1 : 0;
  std::filesystem::remove_all(folder);
  if (succeeded != devices) throw InputError("a device could not write its log");
  report(results);
  return 0;
}

}  // namespace
}  // namespace canopy::store

int main(int argc, char** argv) try {
  if (argc != 3) throw canopy::InputError("usage: store_bench FOLDER DEVICES");
  return canopy::store::run(argv[1], std::stoi(argv[2]));
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
