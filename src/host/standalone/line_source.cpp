#include "standalone/line_source.h"

#include <fcntl.h>
#include <sys/ioctl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/types.h"

namespace canopy::standalone {
namespace {

// A file whose last bytes are still in their place has only grown.
constexpr std::size_t kComparedBytes = 4096;
constexpr std::size_t kChunkBytes = 32 << 10;
// A minute of the feed's turns. A deleted file keeps its room on the disk for as long as it is open.
constexpr int kMostIdleTurns = 2400;
constexpr std::size_t kMostStreams = 8;

struct stat status_of(const os::Descriptor& file) {
  struct stat status {};
  ::fstat(file.get(), &status);
  return status;
}

}  // namespace

os::Descriptor open_stream(const std::filesystem::path& path, int file_flags) {
  if (path.empty()) return {};
  std::error_code shown_by_open;
  if (std::filesystem::is_directory(path, shown_by_open)) throw InputError(path.string() + " is a folder");
  const int flags = std::filesystem::is_fifo(path, shown_by_open) ? O_RDWR : file_flags;
  os::Descriptor stream(::open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC, 0640));
  if (!stream) os::fail("cannot open " + path.string());
  return stream;
}

LineSource::LineSource(std::filesystem::path path, std::size_t most_bytes, bool follows)
    : path_(std::move(path)), most_bytes_(most_bytes) {
  os::Descriptor file = open_stream(path_, O_RDONLY);
  follows_ = follows && S_ISREG(status_of(file).st_mode);
  is_pipe_ = S_ISFIFO(status_of(file).st_mode);
  if (file) streams_.push_back(start(std::move(file)));
}

LineSource::Stream LineSource::start(os::Descriptor file) {
  const struct stat status = status_of(file);
  // A driver that holds a pipe open keeps what it wrote there while the daemon was down.
  int piped = 0;
  if (S_ISFIFO(status.st_mode)) ::ioctl(file.get(), FIONREAD, &piped);
  return {std::move(file), status.st_size + piped};
}

void LineSource::look_again() {
  if (!follows_) return;
  for (Stream& stream : streams_) stream.idle_turns += &stream == &streams_.back() ? 0 : 1;
  std::erase_if(streams_, [](const Stream& stream) { return stream.idle_turns > kMostIdleTurns; });
  os::Descriptor file(::open(path_.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  const struct stat named = status_of(file);
  const struct stat held = status_of(streams_.back().file);
  if (!S_ISREG(named.st_mode) || (named.st_dev == held.st_dev && named.st_ino == held.st_ino)) return;
  if (streams_.size() == kMostStreams)
    streams_.erase(std::ranges::max_element(streams_, {}, &Stream::idle_turns));
  streams_.push_back(start(std::move(file)));
}

std::optional<LineSource::Line> LineSource::next() {
  for (Stream& stream : streams_) {
    if (std::optional<Line> line = next_of(stream)) return line;
  }
  return std::nullopt;
}

std::optional<LineSource::Line> LineSource::next_of(Stream& stream) const {
  std::size_t end = 0;
  bool is_whole = true;
  while ((end = stream.read.find('\n', stream.taken)) == std::string::npos) {
    if (stream.read.size() - stream.taken > most_bytes_) {
      // The piece ends where another line may have been joined to it.
      end = stream.read.rfind('{');
      if (end == std::string::npos || end <= stream.taken) end = stream.read.size();
    } else if (read_on(stream)) {
      continue;
    } else if (!follows_ && stream.taken < stream.read.size() &&
               stream.offset == status_of(stream.file).st_size) {
      // An editor may leave out the last newline.
      end = stream.read.size();
    } else {
      return std::nullopt;
    }
    is_whole = false;
    break;
  }
  const Line line{std::string_view(stream.read).substr(stream.taken, end - stream.taken), stream.lines + 1,
                  stream.offset - static_cast<std::int64_t>(stream.read.size() - end) < stream.first_size};
  stream.taken = end + (is_whole ? 1 : 0);
  stream.lines += is_whole ? 1 : 0;
  return line;
}

bool LineSource::read_on(Stream& stream) const {
  const std::size_t dropped = stream.taken - std::min(stream.taken, kComparedBytes);
  stream.read.erase(0, dropped);
  stream.taken -= dropped;
  // One call reads the known bytes and the new ones, so no rewrite can come between the two.
  const std::size_t known = follows_ ? std::min(stream.read.size(), kComparedBytes) : 0;
  std::array<char, kComparedBytes + kChunkBytes> chunk;
  const ssize_t size = follows_ ? ::pread(stream.file.get(), chunk.data(), chunk.size(),
                                          stream.offset - static_cast<off_t>(known))
                                : ::read(stream.file.get(), chunk.data(), chunk.size());
  if (size < 0) return false;
  const std::string_view bytes(chunk.data(), size);
  if (!bytes.starts_with(std::string_view(stream.read).substr(stream.read.size() - known))) {
    stream = start(std::move(stream.file));
    return true;
  }
  if (bytes.size() == known) return false;
  // A driver that does not append leaves a hole, as long as all that it wrote before its file was trimmed.
  if (follows_ && bytes[known] == '\0') {
    if (const off_t data = ::lseek(stream.file.get(), stream.offset, SEEK_DATA); data > stream.offset) {
      stream.read.clear();
      stream.taken = 0;
      stream.offset = data;
      return true;
    }
  }
  stream.read += bytes.substr(known);
  stream.offset += static_cast<std::int64_t>(bytes.size() - known);
  stream.idle_turns = 0;
  return true;
}

}  // namespace canopy::standalone
