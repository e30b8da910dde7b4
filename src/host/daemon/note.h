// Messages for whoever runs the daemon.
#pragma once

#include <string>
#include <thread>

namespace canopy::daemon {

// One line on standard error, from any thread. It is dropped if nobody is reading and the pipe is full.
void note(const std::string& text);

// While one lives, its thread writes the notes, so that a stalled disk holds up no other. Notes that would
// make too long a queue are dropped.
class NoteWriter {
 public:
  NoteWriter();
  NoteWriter(const NoteWriter&) = delete;
  NoteWriter& operator=(const NoteWriter&) = delete;
  // Writes what is left.
  ~NoteWriter();

 private:
  std::thread thread_;
};

}  // namespace canopy::daemon
