#include "standalone/earlier_lines.h"

#include <fcntl.h>
#include <sys/stat.h>

#include <cmath>
#include <fstream>
#include <utility>

#include "os/file.h"

namespace canopy::standalone {
namespace {

// A file that took longer to write is a driver's, and can be of any size, so only its end is read.
constexpr double kMostWritingS = 10;
constexpr std::int64_t kEndBytes = 1 << 20;
// Lines of one run are in order to within this.
constexpr LocalNs kRestartNs = 2 * kNsPerSecond;

// From the file's creation to its last change. It is infinite if the file system or the clock cannot tell.
double writing_s(const struct statx& status) {
  const double span_s = static_cast<double>(status.stx_mtime.tv_sec - status.stx_btime.tv_sec) +
                        1e-9 * (static_cast<double>(status.stx_mtime.tv_nsec) - status.stx_btime.tv_nsec);
  return (status.stx_mask & STATX_BTIME) != 0 && span_s >= 0 ? span_s : INFINITY;
}

std::optional<SensorLine> readable(std::string_view text) {
  try {
    return parse_sensor_line(os::without_byte_order_mark(text));
  } catch (const InputError&) {
    return std::nullopt;
  }
}

}  // namespace

EarlierLines find_earlier_lines(const std::filesystem::path& file) {
  struct statx status {};
  if (::statx(AT_FDCWD, file.c_str(), 0, STATX_BASIC_STATS | STATX_BTIME, &status) != 0)
    os::fail("cannot open " + file.string());
  const auto size = static_cast<std::int64_t>(status.stx_size);
  const bool is_long = writing_s(status) > kMostWritingS;
  EarlierLines all{size, {}};
  EarlierLines before_restart;
  LocalNs last_at = 0;
  std::int64_t offset = is_long ? std::max<std::int64_t>(size - kEndBytes, 0) : 0;
  std::ifstream in(file);
  in.seekg(offset);
  for (std::string text; offset < size && std::getline(in, text); offset += std::ssize(text) + 1) {
    std::optional<SensorLine> line = readable(text);
    if (!line) continue;
    if (line->at < std::exchange(last_at, line->at) - kRestartNs) before_restart = {offset, all.neighbours};
    if (std::holds_alternative<std::vector<frontend::Neighbour>>(line->reading))
      all.neighbours = std::move(line);
  }
  return is_long || 2 * writing_s(status) >= 1e-9 * static_cast<double>(last_at) ? all : before_restart;
}

}  // namespace canopy::standalone
