#include "sweep/workers.h"

#include <fmt/format.h>
#include <sched.h>
#include <sys/mman.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <csignal>
#include <cstring>
#include <system_error>

namespace canopy::sweep {
namespace {

constexpr int kThrew = 70;

[[noreturn]] void fail(const char* what) { throw std::system_error(errno, std::generic_category(), what); }

[[noreturn]] void run_child(const std::function<std::string()>& work, std::FILE* output, int cpu_limit_s) {
  prctl(PR_SET_PDEATHSIG, SIGKILL);
  const rlimit cpu{static_cast<rlim_t>(cpu_limit_s), static_cast<rlim_t>(cpu_limit_s) + 1};
  setrlimit(RLIMIT_CPU, &cpu);
  std::string text;
  int status = 0;
  try {
    text = work();
  } catch (const std::exception& error) {
    text = error.what();
    status = kThrew;
  }
  const bool written =
      std::fwrite(text.data(), 1, text.size(), output) == text.size() && std::fflush(output) == 0;
  _exit(written ? status : 1);
}

std::string read_all(std::FILE* file) {
  std::fseek(file, 0, SEEK_END);
  std::string text(static_cast<std::size_t>(std::max(0L, std::ftell(file))), '\0');
  std::rewind(file);
  text.resize(std::fread(text.data(), 1, text.size(), file));
  return text;
}

double seconds(timeval time) {
  return static_cast<double>(time.tv_sec) + 1e-6 * static_cast<double>(time.tv_usec);
}

}  // namespace

int usable_cores() {
  cpu_set_t cores;
  return sched_getaffinity(0, sizeof cores, &cores) == 0 ? CPU_COUNT(&cores) : 1;
}

Workers::~Workers() {
  for (const auto& [pid, child] : children_) {
    kill(pid, SIGKILL);
    waitpid(pid, nullptr, 0);
  }
}

void Workers::start(std::uint64_t job, const std::function<std::string()>& work) {
  File output(fdopen(memfd_create("canopy-sweep", MFD_CLOEXEC), "w+"), std::fclose);
  if (!output) fail("cannot make a file for a worker");
  const pid_t pid = fork();
  if (pid < 0) fail("cannot start a worker");
  if (pid == 0) run_child(work, output.get(), cpu_limit_s_);
  children_.emplace(pid, Child{job, std::move(output)});
}

JobResult Workers::next() {
  int status = 0;
  rusage usage{};
  auto child = children_.end();
  while (child == children_.end()) {
    const pid_t pid = wait4(-1, &status, 0, &usage);
    if (pid < 0 && errno != EINTR) fail("cannot wait for a worker");
    child = children_.find(pid);
  }
  JobResult result{child->second.job, status == 0, read_all(child->second.output.get()),
                   seconds(usage.ru_utime) + seconds(usage.ru_stime)};
  children_.erase(child);
  if (WIFSIGNALED(status)) {
    result.text = fmt::format("stopped by a signal: {}", strsignal(WTERMSIG(status)));
  } else if (!result.finished && WEXITSTATUS(status) != kThrew) {
    result.text = fmt::format("ended with exit code {}", WEXITSTATUS(status));
  }
  return result;
}

}  // namespace canopy::sweep
