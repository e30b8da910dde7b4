#include "realtime/host.h"

#include <fmt/core.h>
#include <sys/resource.h>
#include <unistd.h>

#include <ctime>
#include <fstream>

#include "frontend/layout.h"

namespace canopy::realtime {
namespace {

constexpr rlim_t kFilesPerDevice = 6;
constexpr rlim_t kOtherFiles = 256;
// Of a daemon and its part of the world, besides the front end: less than any run has needed.
constexpr double kLeastBytesPerDevice = 2e6;
constexpr const char* kAdvice = "use --virtual, or spread the run over more machines with --hosts";

}  // namespace

std::filesystem::path find_daemon() {
  std::filesystem::path path = std::filesystem::read_symlink("/proc/self/exe").parent_path() / "canopyd";
  if (access(path.c_str(), X_OK) != 0) os::fail("cannot run " + path.string());
  return path;
}

void reserve_room(int devices, int samples_per_frame) {
  const double needed = devices * (kLeastBytesPerDevice +
                                   static_cast<double>(frontend::Layout::total_bytes(samples_per_frame)));
  const auto memory = static_cast<double>(sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE));
  if (needed > memory) {
    throw InputError(fmt::format("{} devices need at least {:.0f} GB, and this machine has {:.0f}: {}",
                                 devices, needed / 1e9, memory / 1e9, kAdvice));
  }
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  files.rlim_cur = files.rlim_max;
  const rlim_t wanted = kFilesPerDevice * devices + kOtherFiles;
  if (wanted > files.rlim_max || setrlimit(RLIMIT_NOFILE, &files) != 0) {
    throw InputError(
        fmt::format("{} devices need {} open files, and the limit (ulimit -Hn) is {}: raise it, {}", devices,
                    wanted, files.rlim_max, kAdvice));
  }
}

double own_cpu_s() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

double own_peak_mb() {
  rusage use{};
  getrusage(RUSAGE_SELF, &use);
  return static_cast<double>(use.ru_maxrss) * 1024 / 1e6;
}

std::string processor_name() {
  std::ifstream in("/proc/cpuinfo");
  for (std::string line; std::getline(in, line);) {
    const std::size_t colon = line.find(": ");
    if (line.starts_with("model name") && colon != std::string::npos) return line.substr(colon + 2);
  }
  return "unknown";
}

}  // namespace canopy::realtime
