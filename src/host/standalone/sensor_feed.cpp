#include "standalone/sensor_feed.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <bit>

#include "os/file.h"
#include "standalone/earlier_lines.h"
#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

constexpr std::int64_t kPumpNs = 25 * kNsPerMs;
constexpr int kMaxLinesInATurn = 4096;
constexpr LocalNs kMostLiveLeadNs = 2 * kNsPerSecond;

// Holding both ends of a named pipe lets its driver come and go.
os::Descriptor open_stream(const std::filesystem::path& path, int file_flags) {
  if (path.empty()) return {};
  std::error_code shown_by_open;
  if (std::filesystem::is_directory(path, shown_by_open)) throw InputError(path.string() + " is a folder");
  const int flags = std::filesystem::is_fifo(path, shown_by_open) ? O_RDWR : file_flags;
  os::Descriptor stream(::open(path.c_str(), flags | O_NONBLOCK | O_CLOEXEC, 0640));
  if (!stream) os::fail("cannot open " + path.string());
  return stream;
}

}  // namespace

SensorFeed::SensorFeed(const Settings& settings, const Warn& warn, frontend::Feeder& feeder)
    : settings_(settings),
      warn_(warn),
      feeder_(feeder),
      lines_(open_stream(settings.sensors, O_RDONLY)),
      requests_(open_stream(settings.ranging_requests, O_WRONLY | O_CREAT | O_APPEND)) {
  feeder_.set_neighbours(settings.peers);
  std::error_code is_no_file;
  follows_file_ = settings.live() && std::filesystem::is_regular_file(settings.sensors, is_no_file);
  if (!follows_file_) return;
  const EarlierLines earlier = find_earlier_lines(settings.sensors);
  if (earlier.bytes == 0) return;
  ::lseek(lines_.get(), earlier.bytes, SEEK_SET);
  if (earlier.neighbours) hand_over(*earlier.neighbours);
  warn_(fmt::format("{}: its first {} bytes are from before this run, so its lines count from there",
                    settings.sensors.string(), earlier.bytes));
}

// A driver that starts after the daemon may empty the file.
void SensorFeed::follow_truncation() {
  struct stat status {};
  if (::fstat(lines_.get(), &status) != 0 || status.st_size >= ::lseek(lines_.get(), 0, SEEK_CUR)) return;
  ::lseek(lines_.get(), 0, SEEK_SET);
  unread_.clear();
  next_.reset();
  line_number_ = 0;
}

void SensorFeed::run(const Oscillator& oscillator, const std::stop_token& stop) {
  while (!stop.stop_requested() && (lines_ || requests_)) {
    if (const std::optional<LocalNs> now = oscillator.now()) pump(*now);
    nap(kPumpNs);
  }
}

void SensorFeed::pump(LocalNs now) {
  if (follows_file_) follow_truncation();
  for (int count = 0; lines_ && count < kMaxLinesInATurn; ++count) {
    if (!next_) {
      const std::optional<std::string> text = next_text();
      if (!text) break;
      parse(*text, now);
    } else if (next_->at <= now + kPumpNs) {
      hand_over(*next_);
      next_.reset();
    } else {
      break;
    }
  }
  for (const frontend::RangingRequest& request : feeder_.take_ranging_requests()) {
    const std::string line = fmt::format("{{\"at_ns\":{},\"peer\":{}}}\n", request.at, request.peer);
    // A request that finds the pipe full is lost, as it could be on the air.
    if (requests_ && ::write(requests_.get(), line.data(), line.size()) < 0) break;
  }
}

std::optional<std::string> SensorFeed::next_text() {
  std::array<char, 4096> chunk;
  while (unread_.find('\n') == std::string::npos && unread_.size() <= kMaxSensorLineBytes) {
    const ssize_t size = ::read(lines_.get(), chunk.data(), chunk.size());
    if (size == 0 && !unread_.empty() && !settings_.live()) break;
    if (size <= 0) return {};
    unread_.append(chunk.data(), size);
  }
  std::string text = unread_.substr(0, unread_.find('\n'));
  unread_.erase(0, text.size() + 1);
  ++line_number_;
  return text;
}

void SensorFeed::parse(std::string_view text, LocalNs now) {
  if (text.empty() || text == "\r") return;
  try {
    SensorLine line = parse_sensor_line(os::without_byte_order_mark(text));
    if (settings_.live() && line.at > now + kMostLiveLeadNs) {
      throw InputError(fmt::format("`at_ns` is in the future: the count from the first sample is {}", now));
    }
    next_ = std::move(line);
  } catch (const InputError& error) {
    // Ever more rarely, so that a wrong file does not flood the journal.
    if (!std::has_single_bit(++complaints_)) return;
    warn_(fmt::format("{}:{}: {} ({} skipped so far)", settings_.sensors.string(), line_number_, error.what(),
                      complaints_));
  }
}

void SensorFeed::hand_over(const SensorLine& line) {
  if (const auto* motion = std::get_if<hal::MotionSample>(&line.reading)) feeder_.push(*motion);
  if (const auto* height = std::get_if<hal::BarometerSample>(&line.reading)) feeder_.push(*height);
  if (const auto* ranging = std::get_if<hal::RangingResult>(&line.reading)) feeder_.push(*ranging, line.at);
  if (const auto* list = std::get_if<std::vector<frontend::Neighbour>>(&line.reading))
    feeder_.set_neighbours(*list);
}

}  // namespace canopy::standalone
