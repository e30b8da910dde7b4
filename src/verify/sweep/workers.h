// Runs each job in a process of its own, so that a crash or a hang costs one job and names it.
#pragma once

#include <sys/types.h>

#include <cstdio>
#include <functional>
#include <map>
#include <memory>
#include <string>

namespace canopy::sweep {

struct JobResult {
  std::uint64_t job = 0;
  bool finished = false;
  std::string text;  // what the job returned, or why it did not finish
  double cpu_s = 0;
};

// The cores that this process may run on.
int usable_cores();

// For a program with one thread and no other children.
class Workers {
 public:
  explicit Workers(int cpu_limit_s) : cpu_limit_s_(cpu_limit_s) {}
  Workers(const Workers&) = delete;
  Workers& operator=(const Workers&) = delete;
  ~Workers();

  void start(std::uint64_t job, const std::function<std::string()>& work);
  std::size_t running() const { return children_.size(); }
  // Waits for the next job to end. One must be running.
  JobResult next();

 private:
  using File = std::unique_ptr<std::FILE, int (*)(std::FILE*)>;
  struct Child {
    std::uint64_t job;
    File output;
  };

  int cpu_limit_s_;
  std::map<pid_t, Child> children_;
};

}  // namespace canopy::sweep
