// The epochs that recordings have used on a data folder. The log forgets them after half an hour, so they
// have a file of their own, with a line for each play.
#pragma once

#include <filesystem>
#include <future>
#include <vector>

#include "hal/grid_log.h"

namespace canopy::daemon {

// A file that cannot be read or written is reported, and stops nothing: a device goes on without its disk.
class PlayedSpans {
 public:
  // The last play may have stopped anywhere. `log` shows where, so this must come before it forgets anything.
  PlayedSpans(const std::filesystem::path& data, const hal::GridLog& log);

  // By an earlier run.
  bool holds(Epoch epoch) const;
  // A recording answers its first epoch, and will end before `end`. Call once. Another thread waits for the
  // disk.
  void begin(Epoch first, Epoch end);

 private:
  struct Span {
    Epoch first = 0;
    Epoch end = 0;
    bool is_open = false;  // `end` is that of the recording, and not of the play
  };

  void read();
  void write(std::span<const Span> spans) const;

  std::filesystem::path file_;
  std::vector<Span> spans_;
  bool is_whole_ = true;  // otherwise the file is left as it is
  std::future<void> writing_;
};

}  // namespace canopy::daemon
