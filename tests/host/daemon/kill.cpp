#include "kill.h"

#include <sys/wait.h>
#include <unistd.h>

#include <atomic>
#include <stdexcept>

namespace {

constexpr int kKilled = 77;
std::atomic<int> steps_left = 0;  // 0 except in such a child

void step() {
  if (steps_left > 0 && --steps_left == 0) ::_exit(kKilled);
}

}  // namespace

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)
extern "C" {
int __real_fsync(int file);
int __real_fdatasync(int file);
int __real_rename(const char* from, const char* to);
int __real_renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags);

int __wrap_fsync(int file) {
  step();
  return __real_fsync(file);
}
int __wrap_fdatasync(int file) {
  step();
  return __real_fdatasync(file);
}
int __wrap_rename(const char* from, const char* to) {
  step();
  return __real_rename(from, to);
}
int __wrap_renameat2(int from_folder, const char* from, int to_folder, const char* to, unsigned flags) {
  step();
  return __real_renameat2(from_folder, from, to_folder, to, flags);
}
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming,cert-dcl37-c,cert-dcl51-cpp)

namespace canopy::daemon {

bool is_killed_at(int step, const std::function<void()>& work) {
  const pid_t child = ::fork();
  if (child == 0) {
    steps_left = step;
    try {
      work();
    } catch (const std::exception&) {
      ::_exit(0);  // the caller does the work again, and sees the error then
    }
    ::_exit(0);
  }
  int status = 0;
  if (child < 0 || ::waitpid(child, &status, 0) != child || !WIFEXITED(status))
    throw std::runtime_error("a child process has crashed");
  return WEXITSTATUS(status) == kKilled;
}

}  // namespace canopy::daemon
