// The lines of a named pipe or a file, without waiting. A file that is followed may be trimmed, written anew,
// rotated or replaced at any time. It is then read again from its start, so a line may come more than once.
#pragma once

#include <deque>
#include <filesystem>
#include <optional>
#include <string>

#include "os/descriptor.h"

namespace canopy::standalone {

// Holding both ends of a named pipe lets its driver come and go. No path gives no descriptor. Throws
// InputError.
os::Descriptor open_stream(const std::filesystem::path& path, int file_flags);

class LineSource {
 public:
  struct Line {
    std::string_view text;  // until the next call
    std::uint64_t number = 0;
    bool was_there = false;  // when the file or pipe was opened, or found to have been written anew
  };

  // A line of over `most_bytes` comes in pieces. Throws InputError.
  LineSource(std::filesystem::path path, std::size_t most_bytes, bool follows);

  bool is_followed_file() const { return follows_; }
  // Readable when a line may have come. It is -1 unless the lines come through a pipe.
  int pipe_fd() const { return is_pipe_ ? streams_.back().file.get() : -1; }
  // Opens the file that now has the name, if that is another. Call it once a turn.
  void look_again();
  std::optional<Line> next();

 private:
  struct Stream {
    os::Descriptor file;
    std::int64_t first_size = 0;
    std::int64_t offset = 0;  // of the end of `read`
    std::string read{};       // the last bytes, of which the first `taken` have been given out
    std::size_t taken = 0;
    std::uint64_t lines = 0;
    int idle_turns = 0;
  };

  static Stream start(os::Descriptor file);
  std::optional<Line> next_of(Stream& stream) const;
  // False if there is nothing new.
  bool read_on(Stream& stream) const;

  std::filesystem::path path_;
  std::size_t most_bytes_;
  bool follows_;
  bool is_pipe_;
  // The last has the name. A driver may still write to one that has been rotated away.
  std::deque<Stream> streams_;
};

}  // namespace canopy::standalone
