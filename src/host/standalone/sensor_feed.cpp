#include "standalone/sensor_feed.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <unistd.h>

#include <bit>
#include <utility>

#include "os/file.h"
#include "standalone/worker.h"

namespace canopy::standalone {
namespace {

constexpr std::int64_t kPumpNs = 25 * kNsPerMs;
// A fast sensor wakes the feed no more often than this.
constexpr std::int64_t kLeastTurnNs = 4 * kNsPerMs;
// So that a flood of lines does not hold up the requests for long.
constexpr int kMaxLinesInATurn = 1 << 15;
constexpr std::size_t kMostWaiting = 64;
constexpr LocalNs kOldestRequestNs = 2 * kNsPerSecond;

}  // namespace

SensorFeed::SensorFeed(const Settings& settings, const Warn& warn, frontend::Feeder& feeder,
                       std::optional<Boot> boot)
    : settings_(settings),
      warn_(warn),
      feeder_(feeder),
      lines_(settings.sensors, kMaxSensorLineBytes, settings.live()),
      gate_(boot                                              ? std::move(*boot)
            : settings.sensors.empty() && !settings.is_pushed ? Boot{}
                                                              : Boot::present()),
      requests_(open_stream(settings.ranging_requests, O_WRONLY | O_CREAT | O_APPEND)) {
  // Without --peers, any crowd may be near, whether or not sensors will bring a list of it.
  feeder_.set_neighbours(settings.peers, !settings.peers.empty() || settings.is_only_peer);
  std::error_code is_no_file;
  are_requests_piped_ = std::filesystem::is_fifo(settings.ranging_requests, is_no_file);
  if (lines_.is_followed_file()) find_earlier_list();
}

// What the file holds already is from before the first sample, so only its lists and its last position can
// count. It may be a log of months, and the other lines are not even parsed, except that the last shows a
// driver which names no boot.
void SensorFeed::find_earlier_list() {
  std::string last;
  // The last may be the stump of a driver that was killed.
  std::array<std::pair<std::string, std::uint64_t>, 2> positions;
  std::uint64_t number = 0;
  while (const std::optional<LineSource::Line> line = lines_.next()) {
    const bool may_be_list = line->text.find("neighbours") != std::string_view::npos;
    if (may_be_list) take(*line);
    const bool may_be_position = line->text.find("position") != std::string_view::npos;
    if (may_be_position) positions[0] = std::exchange(positions[1], {std::string(line->text), line->number});
    last = may_be_list || may_be_position ? "" : line->text;
    number = line->number;
    if (!line->was_there) break;
  }
  for (const auto& [text, line_number] : positions) take({text, line_number, true});
  take({last, number, true});
}

void SensorFeed::run(const Oscillator& oscillator, const std::stop_token& stop) {
  const std::stop_callback on_stop(stop, [this] { wake(); });
  while (!stop.stop_requested() && (!settings_.sensors.empty() || requests_ || settings_.is_pushed)) {
    if (const std::optional<LocalNs> now = oscillator.now()) {
      pump(*now);
      await_turn(settings_.is_pushed ? kNsPerSecond : kPumpNs);
    } else {
      nap(kPumpNs, stop);
    }
  }
}

// A fix needs the ranges that were asked for a link's delay before it, so neither way has time to spare.
bool SensorFeed::await_turn(std::int64_t most_ns) {
  std::array<pollfd, 2> sources{
      {{bell_.fd(), POLLIN, 0}, {settings_.live() ? lines_.pipe_fd() : -1, POLLIN, 0}}};
  const auto wait = [&](nfds_t count, std::int64_t ns) {
    const timespec span{ns / kNsPerSecond, ns % kNsPerSecond};
    return ::ppoll(sources.data(), count, &span, nullptr);
  };
  // After a line, only the bell ends the first wait.
  const bool rests = std::exchange(had_line_, false);
  int ready = rests ? wait(1, kLeastTurnNs) : 0;
  if (ready == 0) ready = wait(sources.size(), most_ns);
  if (sources[0].revents != 0) bell_.silence();
  had_line_ = sources[1].revents != 0;
  return ready > 0;
}

void SensorFeed::pump(LocalNs now) {
  gate_.set_time(now);
  write_requests(now);
  take_pushed();
  lines_.look_again();
  for (int count = 0; count < kMaxLinesInATurn; ++count) {
    hand_over_due(now);
    const std::optional<LineSource::Line> line =
        waiting_.size() < kMostWaiting ? lines_.next() : std::nullopt;
    if (!line) break;
    take(*line);
  }
  date_position();
}

void SensorFeed::push(SensorLine line) {
  {
    const std::scoped_lock lock(pushed_mutex_);
    // Readings pile up until the first sample, and are of no use then. A list or a position is.
    if (pushed_.size() >= kMaxLinesInATurn)
      std::erase_if(pushed_, [](const SensorLine& old) { return !old.is_list() && !old.is_position(); });
    if (pushed_.size() >= kMaxLinesInATurn) pushed_.clear();
    pushed_.push_back(std::move(line));
  }
  wake();
}

void SensorFeed::take_pushed() {
  std::unique_lock lock(pushed_mutex_);
  std::vector<SensorLine> lines = std::exchange(pushed_, {});
  lock.unlock();
  const bool were_early = pushed_count_ == 0;
  for (SensorLine& line : lines) take_live(std::move(line), {{}, ++pushed_count_, were_early});
}

// A live line is dated anew in each turn, because it also ages while a suspend stops the oscillator.
void SensorFeed::date_position() {
  if (!position_line_) return;
  RoughPosition position = std::get<RoughPosition>(position_line_->reading);
  if (position_line_->is_live()) position.at = gate_.local(position.at);
  const std::scoped_lock lock(position_mutex_);
  position_ = position;
}

std::optional<RoughPosition> SensorFeed::position() const {
  const std::scoped_lock lock(position_mutex_);
  return position_;
}

void SensorFeed::write_requests(LocalNs now) {
  // Old ones are taken back out of a pipe, or a driver that comes late would start them all at once.
  std::erase_if(recent_requests_,
                [&](const auto& request) { return now - request.first > kOldestRequestNs; });
  if (int old_bytes = 0; are_requests_piped_ && ::ioctl(requests_.get(), FIONREAD, &old_bytes) == 0) {
    for (const auto& [at, bytes] : recent_requests_) old_bytes -= bytes;
    std::string old(std::max(old_bytes, 0), '\0');
    if (!old.empty() && ::read(requests_.get(), old.data(), old.size()) < 0) return;
  }
  for (const frontend::RangingRequest& request : feeder_.take_ranging_requests()) {
    if (settings_.take_request) {
      settings_.take_request(request);
      continue;
    }
    const std::string line = request_json(request);
    // A request that finds the pipe full is lost, as it could be on the air.
    if (requests_ && ::write(requests_.get(), line.data(), line.size()) < 0) break;
    recent_requests_.emplace_back(now, line.size());
  }
}

void SensorFeed::take(const LineSource::Line& text) {
  if (is_blank_line(text.text)) return;
  std::optional<SensorLine> line;
  try {
    line = parse_sensor_line(os::without_byte_order_mark(text.text));
  } catch (const InputError& error) {
    drop(text.number, error.what());
    line = salvage_sensor_line(text.text);
  }
  if (!line) return;
  if (line->is_live()) return take_live(std::move(*line), text);
  if (!settings_.live()) return take_recorded(std::move(*line), text.number);
  drop(text.number,
       "with live samples a line needs `boot_id` and `boottime_ns`, since `at_ns` does not show its run");
}

void SensorFeed::take_live(SensorLine line, const LineSource::Line& text) {
  using enum SensorGate::Verdict;
  const SensorGate::Verdict verdict = gate_.admit(line);
  if (verdict == kAdmitted) return hand_over(line);
  // A driver's log holds its past, which is no fault.
  if (verdict == kSuperseded || (text.was_there && settings_.live() && verdict != kFuture)) return;
  if (verdict == kOtherBoot) return drop(text.number, "`boot_id` is not this machine's, " + gate_.boot().id);
  drop(text.number,
       fmt::format("{} is {}: CLOCK_BOOTTIME reads {} ns", verdict == kOldExchange ? "`sent_ns`" : "its time",
                   verdict == kFuture ? "in the future" : "too long ago", gate_.boot().now_ns()));
}

void SensorFeed::take_recorded(SensorLine line, std::uint64_t number) {
  if (!line.is_list() && line.at < std::exchange(last_at_, line.at) - kMostDisorderNs && !waiting_.empty())
    complain(number, "the lines are out of order: `at_ns` is earlier than the line's before");
  // Where the count starts again, the lines of that other run wait for the end of this one.
  const bool starts_again = line.at < handed_over_ - kMostDisorderNs && !waiting_.empty() && !line.is_list();
  const LocalNs due = starts_again ? waiting_.rbegin()->first : line.at;
  waiting_.emplace(due, std::move(line));
}

void SensorFeed::hand_over_due(LocalNs now) {
  for (; !waiting_.empty(); waiting_.erase(waiting_.begin())) {
    const auto& [due, line] = *waiting_.begin();
    if (due > now + kPumpNs) return;
    hand_over(line);
    handed_over_ = std::max(handed_over_, due);
  }
}

void SensorFeed::drop(std::uint64_t line_number, std::string_view why) {
  ++dropped_;
  complain(line_number, why);
}

// Ever more rarely, so that a wrong file does not flood the journal.
void SensorFeed::complain(std::uint64_t line_number, std::string_view text) {
  if (!std::has_single_bit(++complaints_)) return;
  warn_(fmt::format("{}:{}: {} ({} such lines so far)",
                    settings_.is_pushed ? "pushed reading" : settings_.sensors.string(), line_number, text,
                    complaints_));
}

void SensorFeed::hand_over(const SensorLine& line) {
  if (const auto* motion = std::get_if<hal::MotionSample>(&line.reading)) feeder_.push(*motion);
  if (const auto* felt = std::get_if<hal::AccelerationSample>(&line.reading)) feeder_.push(*felt);
  if (const auto* raw = std::get_if<reckoning::RawReading>(&line.reading)) {
    const reckoning::Derived derived = reckoner_.add(*raw);
    for (const hal::MotionSample& motion : derived.motion) feeder_.push(motion);
    for (const hal::AccelerationSample& felt : derived.acceleration) feeder_.push(felt);
  }
  if (const auto* height = std::get_if<hal::BarometerSample>(&line.reading)) feeder_.push(*height);
  if (const auto* ranging = std::get_if<hal::RangingResult>(&line.reading)) {
    feeder_.push(line.is_live()
                     ? *ranging
                     : stamps_.dated(requests_ ? *ranging : without_token(*ranging, line.at), line.at),
                 line.at);
  }
  if (line.is_position()) position_line_ = line;
  if (const auto* list = std::get_if<std::vector<frontend::Neighbour>>(&line.reading))
    feeder_.set_neighbours(*list);
}

}  // namespace canopy::standalone
