#include "daemon/input_monitor.h"

#include <fmt/core.h>

#include <algorithm>
#include <bitset>

#include "daemon/note.h"
#include "gnss/left_out.h"
#include "gnss/orbit.h"
#include "relative_nav/measurements/report.h"

namespace canopy::daemon {
namespace {

// Any sample source holds these. After a longer pause of this process, older frames say nothing of the radio.
constexpr std::int64_t kMostFramesChecked = 300;

bool is_usable_delay(double delay_s) { return delay_s >= 0 && delay_s <= hal::kMostSampleDelayS; }

void require_sample_delay(const std::optional<double>& delay_s) {
  if (!delay_s) {
    throw InputError(
        "the front end's driver does not state how late its samples are, so no deadline is sure. Give "
        "--sample-delay-s: the most seconds by which they lag the antenna, like 0.1");
  }
  if (!is_usable_delay(*delay_s)) {
    throw InputError(fmt::format("the front end's driver states a sample_delay_s of {}. It must be 0 to {}",
                                 *delay_s, hal::kMostSampleDelayS));
  }
}

// A record that is some hours old still tells that.
bool is_below_horizon(const gnss::Ephemeris& record, gnss::GpsTime time, const gnss::Geodetic& place) {
  const Vec3 sight = gnss::satellite_state(record, time).position - gnss::to_ecef(place);
  return (gnss::enu_from_ecef(place) * sight).z() < 0;
}

bool has_numbers(const hal::Assistance& told) {
  const gnss::Geodetic& place = told.position;
  return std::abs(place.lat_deg) <= 90 &&
         std::isfinite(place.lon_deg + place.height_m + told.frequency_ppm + told.time.fraction) &&
         told.position_limit_m >= 0 && told.time_limit_s >= 0 && told.frequency_limit_ppm >= 0 &&
         told.tuner_limit_hz >= 0 && told.link_kbit_s >= 0 && told.link_range_m >= 0;
}

}  // namespace

hal::Readings InputMonitor::poll() {
  hal::Readings readings = front_end_.poll();
  rangings_ += std::ranges::count_if(readings.ranging, [](const hal::RangingResult& result) {
    return relative_nav::to_ranging(result).has_value();
  });
  if (readings.assistance) {
    const bool is_bad = !has_numbers(*readings.assistance);
    if (!std::exchange(is_assistance_bad_, is_bad) && is_bad)
      note(
          "the driver's assistance is skipped: its place, time, frequency or a limit is no number, or "
          "impossible");
    if (is_bad) readings.assistance.reset();
  }
  if (readings.assistance) {
    std::optional<double>& delay_s = readings.assistance->sample_delay_s;
    if (!assistance_) require_sample_delay(delay_s);
    // A driver that has stated a usable delay may do so again. The device waits for that.
    if (!is_usable_delay(delay_s.value_or(0))) delay_s.reset();
    assistance_ = readings.assistance;
  }
  if (readings.navigation) {
    all_systems_.set_own(readings.navigation);
    navigation_ = std::make_shared<const gnss::NavigationData>(systems_.keep_used(*readings.navigation));
    readings.navigation = own_navigation_ = navigation_;
  }
  return readings;
}

void InputMonitor::follow(const bulletin::Held& held) {
  bulletin_ = held.orbits.content ? std::optional(held.orbits.label) : std::nullopt;
  // A peer may pass on a bulletin's ephemerides and withhold its venues.
  if (bulletin_ && held.venues.content)
    bulletin_->issued = std::min(bulletin_->issued, held.venues.label.issued);
  if (!assistance_) return;
  const gnss::GpsTime time = signal_time_.value_or(assistance_->time);
  if (!all_systems_.renew(held, time.seconds)) return;
  navigation_ = std::make_shared<const gnss::NavigationData>(systems_.keep_used(*all_systems_.in_force()));
  const auto orbits = held.orbits_in(time.seconds);
  const std::string left_out = orbits ? gnss::describe_left_out(systems_.keep_used(*orbits), time) : "";
  if (std::exchange(left_out_, left_out) != left_out && !left_out.empty())
    note("by the bulletin, " + left_out);
}

void InputMonitor::count_frames() {
  const std::int64_t end = front_end_.end_frame();
  if (!has_samples_ || end != end_frame_.value_or(0)) frame_seen_ns_ = os::monotonic_ns();
  const std::int64_t now_ns = os::monotonic_ns();
  const std::int64_t away_frames = (now_ns - std::exchange(counted_ns_, now_ns)) / kNsPerMs;
  if (!has_samples_ || end <= 0) return;
  // A gap that reaches further back began where the frames stopped coming while this process looked on.
  const std::int64_t older = end - end_frame_.value_or(end) - std::max(kMostFramesChecked, away_frames);
  if (older > 0 && front_end_.is_lost(end - kMostFramesChecked)) lost_frames_ += older;
  for (std::int64_t k = std::max(end_frame_.value_or(end), end - kMostFramesChecked); k < end; ++k) {
    if (front_end_.is_lost(k)) ++lost_frames_;
  }
  end_frame_ = end;
}

void InputMonitor::check_time() {
  if (assistance_ && navigation_) time_check_.poll(front_end_, *assistance_, all_systems_.in_force());
}

Inputs InputMonitor::inputs() const {
  Inputs inputs;
  inputs.sample_age_s = static_cast<double>(os::monotonic_ns() - frame_seen_ns_) / kNsPerSecond;
  inputs.lost_sample_ms = lost_frames_;
  inputs.rangings = rangings_;
  inputs.gross_time_error_s = time_check_.error_s();
  if (!assistance_) return inputs;
  inputs.time_limit_s = assistance_->time_limit_s;
  const gnss::GpsTime time = signal_time_.value_or(assistance_->time);
  const auto left_s = [&](const auto& navigation) {
    return navigation ? ephemeris_left_s(*navigation, time, assistance_->position) : 0;
  };
  if (bulletin_) {
    inputs.bulletin_issued = bulletin_->issued;
    inputs.bulletin_left_s = std::max(gnss::GpsTime{bulletin_->expires, 0} - time, 0.0);
  }
  inputs.ephemeris_left_s =
      std::max(left_s(own_navigation_), std::min(left_s(navigation_), inputs.bulletin_left_s));
  return inputs;
}

double ephemeris_left_s(const gnss::NavigationData& navigation, gnss::GpsTime time,
                        const std::optional<gnss::Geodetic>& place) {
  std::array<double, gnss::kSatelliteIndices> left_s{};
  std::bitset<gnss::kSatelliteIndices> listed;
  for (const gnss::Ephemeris& record : navigation.ephemerides) {
    if (record.prn < 1 || record.prn > gnss::kPrnsPerSystem) continue;
    if (place && is_below_horizon(record, time, *place)) continue;
    listed.set(record.id().index());
    double& most_s = left_s[record.id().index()];
    most_s = std::max(most_s, record.toe - time + gnss::kEphemerisValidS);
  }
  std::ranges::sort(left_s, std::greater{});
  return left_s[listed.count() / 2];
}

}  // namespace canopy::daemon
