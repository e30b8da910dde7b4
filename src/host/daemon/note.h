// Messages for whoever runs the daemon.
#pragma once

#include <functional>
#include <string>

namespace canopy::daemon {

// One line on standard error, from any thread. It is dropped if nobody is reading and the pipe is full.
void note(const std::string& text);

// From now on, notes go to this function in place of standard error. An empty one undoes that.
void divert_notes(std::function<void(const std::string&)> reader);

// While any of these lives, one thread writes the notes, so that a stalled disk holds up no other. Notes that
// would make too long a queue are dropped.
class NoteWriter {
 public:
  NoteWriter();
  NoteWriter(const NoteWriter&) = delete;
  NoteWriter& operator=(const NoteWriter&) = delete;
  // Writes what is left.
  ~NoteWriter();
};

}  // namespace canopy::daemon
