#include "pool/recorded_hardware.h"

#include <fmt/core.h>

#include "frontend/neighbour.h"
#include "os/descriptor.h"
#include "os/file.h"
#include "standalone/assistant.h"

namespace canopy::pool {
namespace {

constexpr LocalNs kMotionPeriodNs = 100 * kNsPerMs;
constexpr LocalNs kNavigationPeriodNs = 600 * kNsPerSecond;

}  // namespace

RecordedHardware::RecordedHardware(const Trial& trial, const Receiver& receiver, const recording::Warn& warn)
    : trial_(trial), receiver_(receiver) {
  pending_.site = std::make_shared<const hal::Site>(trial.site);
  const std::filesystem::path& file = receiver.settings.sensors;
  if (file.empty()) return;
  log_.open(file, std::ios::binary);
  if (!log_) os::fail("cannot read " + file.string());
  read_through(warn);
  next_line_ = read_line();
}

// A line waits until it is due, so one that is dated too late would hold back all after it.
void RecordedHardware::read_through(const recording::Warn& warn) {
  const std::string file = receiver_.settings.sensors;
  std::optional<LocalNs> last_at;
  while (const std::optional<standalone::SensorLine> line = read_line()) {
    if (line->at < std::exchange(last_at, line->at).value_or(0) - standalone::kMostDisorderNs) {
      throw InputError(
          fmt::format("{}:{}: the lines are out of order: `at_ns` is earlier than the line's before", file,
                      line_number_));
    }
    if (const auto* motion = std::get_if<hal::MotionSample>(&line->reading)) moves_.add(*motion);
    if (const auto* raw = std::get_if<reckoning::RawReading>(&line->reading)) {
      for (const hal::MotionSample& motion : reckoner_.add(*raw).motion) moves_.add(motion);
    }
    if (const auto* height = std::get_if<hal::BarometerSample>(&line->reading)) moves_.add(*height);
  }
  if (!last_at) throw InputError(skipped_ > 0 ? first_fault_ : file + " holds no readings");
  if (skipped_ > 0 && warn)
    warn(fmt::format("{}. That line is skipped{}", first_fault_,
                     skipped_ > 1 ? fmt::format(", and so are {} more", skipped_ - 1) : ""));
  log_.clear();
  reckoner_ = {};
  if (!log_.seekg(0)) throw InputError(file + " must be a file, since it is read several times");
  line_number_ = 0;
}

void RecordedHardware::set_neighbours(std::vector<DeviceId> neighbours) {
  const std::optional<standalone::LiveFacts>& live = receiver_.live;
  if (live) std::erase_if(neighbours, [&](DeviceId id) { return !live->neighbours.contains(id); });
  if (live && live->neighbours_are_exact) neighbours.assign(live->neighbours.begin(), live->neighbours.end());
  std::erase(neighbours, receiver_.id);
  pending_.neighbours = std::move(neighbours);
  pending_.neighbours_are_exact = !live || live->neighbours_are_exact;
}

hal::Readings RecordedHardware::poll() {
  receiver_.settings.sensors.empty() ? add_standing_readings() : add_logged_readings();
  add_assistance();
  return std::exchange(pending_, {});
}

void RecordedHardware::request_ranging(DeviceId peer, hal::RangingToken token) {
  if (const auto distance_m = trial_.distances.between(receiver_.id, peer)) {
    pending_.ranging.push_back({.peer = peer, .sent = now_, .distance_m = distance_m, .token = token});
  }
}

void RecordedHardware::add_assistance() {
  if (now_ < next_assistance_) return;
  next_assistance_ = now_ + kNsPerSecond;
  pending_.assistance = standalone::with_position(
      standalone::assistance_at(receiver_.settings, trial_.navigation, now_), position_);
  if (receiver_.live) {
    pending_.assistance->sample_delay_s = receiver_.live->sample_delay_s;
    pending_.assistance->time_covers_present = receiver_.live->time_covers_present;
  }
  if (now_ < next_navigation_) return;
  next_navigation_ = now_ + kNavigationPeriodNs;
  pending_.navigation = std::make_shared<const gnss::NavigationData>(
      gnss::records_near(trial_.navigation, pending_.assistance->time, frontend::kMaxEphemerides));
}

// A surveyed antenna stands still. Its height tells it from its peers', and is no more absolute than the
// rough position.
void RecordedHardware::add_standing_readings() {
  if (!receiver_.up_m && !trial_.distances.includes(receiver_.id)) return;
  for (; next_motion_ <= now_; next_motion_ += kMotionPeriodNs) {
    pending_.motion.push_back({next_motion_, 0, 0});
    if (receiver_.up_m && next_motion_ % kNsPerSecond == 0) {
      pending_.barometer.push_back(
          {.at = next_motion_, .height_m = trial_.origin_height_m + *receiver_.up_m, .relative_only = true});
    }
  }
}

void RecordedHardware::add_logged_readings() {
  for (; next_line_ && next_line_->at <= now_; next_line_ = read_line()) {
    const auto* reading = &next_line_->reading;
    if (const auto* motion = std::get_if<hal::MotionSample>(reading)) pending_.motion.push_back(*motion);
    if (const auto* felt = std::get_if<hal::AccelerationSample>(reading))
      pending_.acceleration.push_back(*felt);
    if (const auto* height = std::get_if<hal::BarometerSample>(reading))
      pending_.barometer.push_back(*height);
    if (const auto* raw = std::get_if<reckoning::RawReading>(reading)) {
      const reckoning::Derived derived = reckoner_.add(*raw);
      std::ranges::copy(derived.motion, std::back_inserter(pending_.motion));
      std::ranges::copy(derived.acceleration, std::back_inserter(pending_.acceleration));
    }
    if (const auto* position = std::get_if<standalone::RoughPosition>(reading)) position_ = *position;
    if (const auto* ranging = std::get_if<hal::RangingResult>(reading))
      pending_.ranging.push_back(
          stamps_.dated(standalone::without_token(*ranging, next_line_->at), next_line_->at));
  }
}

void RecordedHardware::skip(std::string_view why) {
  if (skipped_++ == 0)
    first_fault_ = fmt::format("{}:{}: {}", receiver_.settings.sensors.string(), line_number_, why);
}

// As in the daemon, a bad line costs only its own reading.
std::optional<standalone::SensorLine> RecordedHardware::parse(std::string_view text) {
  std::optional<standalone::SensorLine> line;
  try {
    line = standalone::parse_sensor_line(os::without_byte_order_mark(text));
  } catch (const InputError& error) {
    skip(error.what());
    line = standalone::salvage_sensor_line(text);
  }
  if (!line || !line->is_live()) return line;
  skip("a recording's line has `at_ns`, in place of `boot_id` and `boottime_ns`");
  return std::nullopt;
}

// Lists of neighbours are passed over: every receiver that is recording is one.
std::optional<standalone::SensorLine> RecordedHardware::read_line() {
  line_.resize(standalone::kMaxSensorLineBytes + 1);
  while (log_.getline(line_.data(), std::ssize(line_))) {
    ++line_number_;
    const std::string_view text(line_.data(), log_.gcount() - (log_.eof() ? 0 : 1));
    if (standalone::is_blank_line(text)) continue;
    if (std::optional<standalone::SensorLine> line = parse(text); line && !line->is_list()) return line;
  }
  const std::string file = receiver_.settings.sensors;
  if (log_.bad()) os::fail("cannot read " + file);
  if (!log_.eof()) {
    throw InputError(fmt::format(
        "{}:{}: the line is longer than the limit of {} bytes. A sensor log has one reading on each line",
        file, line_number_ + 1, standalone::kMaxSensorLineBytes));
  }
  return {};
}

}  // namespace canopy::pool
