#include "realtime/child.h"

#include <fmt/core.h>
#include <sched.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <unistd.h>

#include <algorithm>
#include <csignal>
#include <cstring>

namespace canopy::realtime {
namespace {

constexpr std::size_t kStackBytes = 64 << 10;

struct Launch {
  std::vector<char*> arguments;
  std::vector<char*> environment;
  int output = -1;
  pid_t parent = 0;
  int error = 0;
};

// Runs in the parent's memory, so it may do nothing but system calls.
__attribute__((no_sanitize("address"))) int become_program(void* data) {
  Launch& launch = *static_cast<Launch*>(data);
  if (prctl(PR_SET_PDEATHSIG, SIGKILL) == 0 && getppid() == launch.parent && setpgid(0, 0) == 0 &&
      dup2(launch.output, STDOUT_FILENO) >= 0 && dup2(launch.output, STDERR_FILENO) >= 0) {
    execve(launch.arguments[0], launch.arguments.data(), launch.environment.data());
  }
  launch.error = errno;
  return 1;
}

std::vector<char*> pointers_to(std::vector<std::string>& texts) {
  std::vector<char*> pointers(texts.size() + 1);
  std::ranges::transform(texts, pointers.begin(), [](std::string& text) { return text.data(); });
  return pointers;
}

void inherit_environment(std::vector<std::string>& environment) {
  for (char** entry = environ; *entry != nullptr; ++entry) {
    const std::string_view text = *entry;
    const std::string_view name = text.substr(0, text.find('=') + 1);
    if (std::ranges::none_of(environment, [&](const std::string& set) { return set.starts_with(name); })) {
      environment.emplace_back(text);
    }
  }
}

double seconds(const timeval& time) {
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) * 1e-6;
}

}  // namespace

// fork() would copy the page tables of a world of thousands of devices, and posix_spawn() cannot ask for
// a signal at the parent's death.
Child::Child(std::vector<std::string> arguments, std::vector<std::string> environment,
             const os::Descriptor& output) {
  inherit_environment(environment);
  Launch launch{pointers_to(arguments), pointers_to(environment), output.get(), getpid()};
  std::vector<std::max_align_t> stack(kStackBytes / sizeof(std::max_align_t));
  pid_ = clone(become_program, stack.data() + stack.size(), CLONE_VM | CLONE_VFORK | SIGCHLD, &launch);
  if (pid_ > 0 && launch.error == 0) return;
  if (pid_ > 0) {
    reap(0);
    errno = launch.error;
  }
  os::fail("cannot start " + arguments[0]);
}

Child::~Child() { kill(); }

void Child::signal(int number) const {
  if (pid_ > 0) ::kill(pid_, number);
}

std::optional<Ending> Child::ended() { return reap(WNOHANG); }

Ending Child::kill() {
  signal(SIGKILL);
  return reap(0).value_or(Ending{});
}

std::optional<Ending> Child::reap(int flags) {
  int status = 0;
  rusage usage{};
  if (pid_ <= 0 || TEMP_FAILURE_RETRY(wait4(pid_, &status, flags, &usage)) == 0) return std::nullopt;
  pid_ = 0;
  return Ending{WIFSIGNALED(status)
                    ? fmt::format("signal {} ({})", WTERMSIG(status), strsignal(WTERMSIG(status)))
                    : fmt::format("exit code {}", WEXITSTATUS(status)),
                seconds(usage.ru_utime) + seconds(usage.ru_stime)};
}

}  // namespace canopy::realtime
