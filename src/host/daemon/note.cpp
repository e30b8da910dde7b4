#include "daemon/note.h"

#include <poll.h>
#include <unistd.h>

#include <climits>
#include <condition_variable>
#include <cstdio>
#include <mutex>
#include <thread>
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

  std::mutex writers_mutex;
  int writers = 0;
  std::thread thread;

  std::mutex reader_mutex;
  std::function<void(const std::string&)> reader;
};

Queue& queue() {
  // A program may exit while a device runs, so the queue and its thread are never destroyed.
  static Queue& only = *new Queue;
  return only;
}

void write_line(const std::string& text) {
  if (const std::lock_guard lock(queue().reader_mutex); queue().reader) return queue().reader(text);
  const std::string line = ("canopyd: " + text).substr(0, PIPE_BUF - 1) + "\n";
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
  std::unique_lock lock(queue().mutex);
  if (!queue().open) {
    lock.unlock();
    write_line(text);
  } else if (queue().lines.size() < kMostQueued) {
    queue().lines.push_back(text);
    queue().changed.notify_one();
  }
}

void divert_notes(std::function<void(const std::string&)> reader) {
  const std::lock_guard lock(queue().reader_mutex);
  queue().reader = std::move(reader);
}

NoteWriter::NoteWriter() {
  const std::lock_guard lock(queue().writers_mutex);
  if (queue().writers == 0) {
    set_open(true);
    queue().thread = std::thread(write_queued);
  }
  ++queue().writers;
}

NoteWriter::~NoteWriter() {
  const std::lock_guard lock(queue().writers_mutex);
  if (--queue().writers > 0) return;
  set_open(false);
  queue().thread.join();
}

}  // namespace canopy::daemon
