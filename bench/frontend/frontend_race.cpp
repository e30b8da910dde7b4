// Moves 2.048 Msps from one process to 40 others in real time, and prints the CPU that both ends spend.
// `frontend_race shared|pipe|socket MS`, where MS is the length of each delivery.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <cstring>
#include <deque>
#include <thread>

#include "frontend/receiver.h"

namespace {

using namespace canopy;
constexpr int kDevices = 40;
constexpr int kMs = 8000;
constexpr int kFrameBytes = 4096;
constexpr int kStepMs = 100;

double cpu_ms(int who) {
  rusage usage{};
  ::getrusage(who, &usage);
  return static_cast<double>(usage.ru_utime.tv_sec + usage.ru_stime.tv_sec) * 1e3 +
         static_cast<double>(usage.ru_utime.tv_usec + usage.ru_stime.tv_usec) / 1e3;
}

void sleep_until(std::int64_t ns) {
  std::this_thread::sleep_for(std::chrono::nanoseconds(ns - os::monotonic_ns()));
}

int touch(const void* frame) {
  int sum = 0;
  for (int k = 0; k < kFrameBytes; k += 64) sum += static_cast<const char*>(frame)[k];
  return sum;
}

// Each reader wakes ten times a second, and looks at every cache line.
[[noreturn]] void read(bool shared, const std::string& path, int fd, std::int64_t start_ns) {
  frontend::Receiver receiver(path);
  std::vector<char> ring(shared ? 0 : 500 * kFrameBytes);
  std::int64_t sum = 0;
  std::int64_t next = 0;
  std::size_t filled = 0;
  for (int ms = kStepMs; ms <= kMs + 3 * kStepMs; ms += kStepMs) {
    sleep_until(start_ns + ms * kNsPerMs);
    for (const std::int64_t end = receiver.end_frame(); shared && next < end; ++next)
      sum += touch(receiver.frame(next).data());
    for (ssize_t size = 0; !shared && (size = ::read(fd, &ring[filled % ring.size()],
                                                     ring.size() - filled % ring.size())) > 0;) {
      for (filled += size; (next + 1) * kFrameBytes <= static_cast<std::int64_t>(filled); ++next)
        sum += touch(&ring[next % 500 * kFrameBytes]);
    }
  }
  ::_exit(sum == std::int64_t{kMs} * 64 ? 0 : 1);
}

}  // namespace

int main(int /*argc*/, char** argv) try {
  const std::string kind = argv[1];
  const int batch_ms = std::stoi(argv[2]);
  const std::int64_t start_ns = os::monotonic_ns() + 300 * kNsPerMs;
  std::deque<frontend::Feeder> feeders;
  std::vector<int> outs;
  for (int k = 0; k < kDevices; ++k) {
    feeders.emplace_back(2048).set_clock(start_ns, 0);
    std::array<int, 2> ends{};
    const int bytes = 1 << 20;
    if (kind == "pipe" && (::pipe(ends.data()) != 0 || ::fcntl(ends[0], F_SETPIPE_SZ, bytes) < 0)) return 1;
    if (kind != "pipe" && ::socketpair(AF_UNIX, SOCK_STREAM, 0, ends.data()) != 0) return 1;
    ::setsockopt(ends[1], SOL_SOCKET, SO_SNDBUF, &bytes, sizeof bytes);
    ::fcntl(ends[0], F_SETFL, O_NONBLOCK);
    outs.push_back(ends[1]);
    if (::fork() == 0) read(kind == "shared", feeders.back().path(), ends[0], start_ns);
  }
  std::vector<char> batch(batch_ms * kFrameBytes);
  const double before_ms = cpu_ms(RUSAGE_SELF);
  for (int ms = 0; ms < kMs; ms += batch_ms) {
    sleep_until(start_ns + ms * kNsPerMs);
    for (int k = 0; k < kDevices; ++k) {
      for (int frame = ms; kind == "shared" && frame < ms + batch_ms; ++frame) {
        std::ranges::fill(feeders[k].begin_frame(frame), hal::Sample{1, 1});
        feeders[k].commit_frame(frame);
      }
      if (kind == "shared") continue;
      std::memset(batch.data(), 1, batch.size());
      if (::write(outs[k], batch.data(), batch.size()) < 0) return 1;
    }
  }
  const double writer_ms = cpu_ms(RUSAGE_SELF) - before_ms;
  int whole = 0;
  for (int status = 0; ::wait(&status) > 0;) whole += status == 0 ? 1 : 0;
  const double seconds = kDevices * kMs / 1e3;
  fmt::print("{} {} ms: writer {:.2f}, reader {:.2f} ms of CPU a second; {} of {} got every frame\n", kind,
             batch_ms, writer_ms / seconds, cpu_ms(RUSAGE_CHILDREN) / seconds, whole, kDevices);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
