#include "daemon/note.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <utility>
#include <vector>

namespace canopy::daemon {
namespace {

constexpr std::size_t kMostQueued = 64;

struct Queue {
  std::mutex mutex;
  std::condition_variable changed;
  std::vector<std::string> lines;
  bool open = false;
};

Queue& queue() {
  static Queue only;
  return only;
}

void write_line(const std::string& line) {
  pollfd writable{STDERR_FILENO, POLLOUT, 0};
  if (::poll(&writable, 1, 0) > 0) std::fputs(line.c_str(), stderr);
}

void write_queued() {
  for (bool open = true; open;) {
    std::unique_lock lock(queue().mutex);
    queue().changed.wait(lock, [] { return !queue().open || !queue().lines.empty(); });
    open = queue().open;
    const std::vector<std::string> lines = std::exchange(queue().lines, {});
    lock.unlock();
    for (const std::string& line : lines) write_line(line);
  }
}

void set_open(bool open) {
  const std::lock_guard lock(queue().mutex);
  queue().open = open;
  queue().changed.notify_one();
}

}  // namespace

void note(const std::string& text) {
  std::string line = ("canopyd: " + text).substr(0, PIPE_BUF - 1) + "\n";
  std::unique_lock lock(queue().mutex);
  if (!queue().open) {
    lock.unlock();
    write_line(line);
  } else if (queue().lines.size() < kMostQueued) {
    queue().lines.push_back(std::move(line));
    queue().changed.notify_one();
  }
}

NoteWriter::NoteWriter() {
  set_open(true);
  thread_ = std::thread(write_queued);
}

NoteWriter::~NoteWriter() {
  set_open(false);
  thread_.join();
}

}  // namespace canopy::daemon
