// Preloaded into canopyd by `canopy run`. It stands between the log's thread and the C library, so faults are
// injected and syncs are witnessed without any hook in the product.
#include <dlfcn.h>
#include <fcntl.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <climits>
#include <cstdio>
#include <cstdlib>
#include <cstring>
#include <ctime>

#include "diskshim/control.h"

namespace {

using canopy::diskshim::Control;
using canopy::diskshim::Write;
using Name = decltype(Write::name);

constexpr std::int64_t kNsPerSecond = 1'000'000'000;
Control* control = nullptr;

// Running on unwatched would pass for a sound disk, so a failure here stops the process.
__attribute__((constructor)) void attach() {
  const char* path = std::getenv(canopy::diskshim::kControlVariable);
  const int fd = path == nullptr ? -1 : open(path, O_RDWR | O_CLOEXEC);
  void* memory = mmap(nullptr, sizeof(Control), PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (memory == MAP_FAILED) {
    std::perror("the disk shim cannot reach its monitor");
    _exit(1);
  }
  close(fd);
  control = static_cast<Control*>(memory);
  ++control->life;
}

template <typename Function>
Function* next(const char* symbol) {
  return reinterpret_cast<Function*>(dlsym(RTLD_NEXT, symbol));
}

Name name_of(int fd) {
  std::array<char, 32> link{};
  std::snprintf(link.data(), link.size(), "/proc/self/fd/%d", fd);
  std::array<char, PATH_MAX> path{};
  Name name{};
  if (readlink(link.data(), path.data(), path.size() - 1) < 0) return name;
  const char* slash = std::strrchr(path.data(), '/');
  if (slash != nullptr) std::memcpy(name.data(), slash + 1, strnlen(slash + 1, name.size() - 1));
  return name;
}

std::int64_t monotonic_ns() {
  timespec now{};
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * kNsPerSecond + now.tv_nsec;
}

thread_local std::int64_t stalled_ns = 0;  // which its CPU clock counts as computing

// Under `slow_cpu`, a thread stands still for its computing so far whenever it reads a clock. It cannot tell
// that from a slow core, and takes no core from the other daemons.
void stall_for_work(int (*read_clock)(clockid_t, timespec*)) {
  constexpr std::int64_t kShortestStallNs = 500'000;  // a sleep overruns by about 50 µs
  thread_local std::int64_t paid_ns = -1;             // the thread's CPU time at its last stall
  const double stall_per_cpu_s = control != nullptr ? control->stall_per_cpu_s.load() : 0;
  if (stall_per_cpu_s <= 0) {
    paid_ns = -1;
    return;
  }
  const auto cpu_ns = [&] {
    timespec used{};
    read_clock(CLOCK_THREAD_CPUTIME_ID, &used);
    return used.tv_sec * kNsPerSecond + used.tv_nsec;
  };
  if (paid_ns >= 0) {
    const auto stall_ns =
        static_cast<std::int64_t>(stall_per_cpu_s * static_cast<double>(cpu_ns() - paid_ns));
    if (stall_ns < kShortestStallNs) return;
    const timespec stall{stall_ns / kNsPerSecond, stall_ns % kNsPerSecond};
    nanosleep(&stall, nullptr);
    stalled_ns += stall_ns;
  }
  paid_ns = cpu_ns();
}

int watched_sync(int fd, int (*real)(int)) {
  const std::uint64_t end = control->written;
  if (const std::int64_t delay_ns = control->sync_delay_ns; delay_ns > 0) {
    const timespec delay{delay_ns / kNsPerSecond, delay_ns % kNsPerSecond};
    nanosleep(&delay, nullptr);
  }
  if (real(fd) != 0) return -1;
  const Name name = name_of(fd);
  const std::int64_t now_ns = monotonic_ns();
  for (std::uint64_t k = Control::oldest_held(end); k < end; ++k) {
    Write& write = control->writes[k % Control::kWrites];
    if (write.synced_ns == 0 && write.life == control->life && write.name == name) write.synced_ns = now_ns;
  }
  return 0;
}

}  // namespace

extern "C" ssize_t pwrite(int fd, const void* bytes, size_t size, off_t offset) {
  static auto* const real = next<ssize_t(int, const void*, size_t, off_t)>("pwrite");
  if (control->full) {
    errno = ENOSPC;
    return -1;
  }
  Write& write = control->writes[control->written % Control::kWrites];
  write.synced_ns = 0;
  write.life = control->life;
  write.offset = offset;
  write.size = size;
  write.name = name_of(fd);
  std::memcpy(write.bytes.data(), bytes, std::min(size, write.bytes.size()));
  ++control->written;
  return real(fd, bytes, size, offset);
}

extern "C" int fdatasync(int fd) {
  static auto* const real = next<int(int)>("fdatasync");
  return watched_sync(fd, real);
}

extern "C" int fsync(int fd) {
  static auto* const real = next<int(int)>("fsync");
  return watched_sync(fd, real);
}

extern "C" int clock_gettime(clockid_t clock, timespec* now) noexcept {
  static auto* const real = next<int(clockid_t, timespec*)>("clock_gettime");
  stall_for_work(real);
  const int result = real(clock, now);
  const bool is_wall_clock = clock == CLOCK_REALTIME || clock == CLOCK_REALTIME_COARSE;
  if (result != 0 || control == nullptr || (!is_wall_clock && clock != CLOCK_THREAD_CPUTIME_ID))
    return result;
  const std::int64_t stepped_ns = now->tv_sec * kNsPerSecond + now->tv_nsec +
                                  (is_wall_clock ? control->clock_step_ns.load() : stalled_ns);
  *now = {stepped_ns / kNsPerSecond, stepped_ns % kNsPerSecond};
  return 0;
}

extern "C" int gettimeofday(timeval* now, void* /*zone*/) noexcept {
  timespec exact{};
  clock_gettime(CLOCK_REALTIME, &exact);
  *now = {exact.tv_sec, exact.tv_nsec / 1000};
  return 0;
}

extern "C" time_t time(time_t* now) noexcept {
  timespec exact{};
  clock_gettime(CLOCK_REALTIME, &exact);
  if (now != nullptr) *now = exact.tv_sec;
  return exact.tv_sec;
}
