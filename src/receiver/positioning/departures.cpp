#include "positioning/departures.h"

#include "base/work.h"
#include "integrity/threats.h"

namespace canopy::device {
namespace {

constexpr std::array kSpeedsMS{1.5, 3.0, 6.0, 12.0, 25.0, 50.0, integrity::kEnvelope.ride_m_s};
constexpr int kHeadings = 12;
// Between two ways near the pool. Further out it grows by this share of the distance.
constexpr double kSpacingM = 8;
constexpr double kSpacingShare = 0.2;
// No slice reaches so far, so all places beyond look alike.
constexpr double kLostM = 400;

const Vec2& heading(int k) {
  static const auto all = [] {
    std::array<Vec2, kHeadings> units;
    for (int i = 0; i < kHeadings; ++i)
      units[i] = {std::cos(2 * kPi * i / kHeadings), std::sin(2 * kPi * i / kHeadings)};
    return units;
  }();
  return all[k];
}

double ring_of(double distance_m) {
  return std::log1p(kSpacingShare * std::min(distance_m, kLostM) / kSpacingM) / kSpacingShare;
}

constexpr int kRings = 13;  // which reach to kLostM

std::size_t cell_of(const Vec2& place_m) {
  const long sector = std::lround(std::atan2(place_m.y(), place_m.x()) * kHeadings / (2 * kPi));
  const long ring = std::clamp<long>(std::lround(ring_of(place_m.norm())), 0, kRings - 1);
  return ring * kHeadings + static_cast<std::size_t>(sector + kHeadings) % kHeadings;
}

}  // namespace

void Departures::scatter() {
  ways_.clear();
  for (const double distance_m : {30.0, 45.0, 65.0, 90.0, 125.0, 170.0, 230.0, 300.0, 2 * kLostM}) {
    for (int k = 0; k < kHeadings; ++k) ways_.push_back({distance_m * heading(k)});
  }
}

// They begin with the window, so their places at the last window's middle lie behind the start.
void Departures::begin_rides(const Vec2& from_m) {
  for (const double speed_m_s : kSpeedsMS) {
    if (epochs_ % static_cast<int>(std::ceil(kSpacingM / speed_m_s)) != 0) continue;
    for (int k = 0; k < kHeadings; ++k)
      ways_.push_back({from_m - kMiddleToFixS * speed_m_s * heading(k), speed_m_s * heading(k)});
  }
  ++epochs_;
}

// Any ride may end with this window. Of those that end in one cell, the furthest stands for all.
void Departures::stop_rides(const Vec2& hop_from_m, double hop_m) {
  std::array<std::optional<Way>, kRings * kHeadings> stopped;
  const auto stop = [&](const Vec2& place_m, double log_odds) {
    std::optional<Way>& cell = stopped[cell_of(place_m)];
    Way& way = cell ? *cell : cell.emplace(Way{place_m, Vec2::Zero(), log_odds});
    if (place_m.norm() > way.place_m.norm()) way.place_m = place_m;
    way.log_odds = std::max(way.log_odds, log_odds);
  };
  for (const Way& way : ways_) stop(way.place_m + kMiddleToFixS * way.velocity_m_s, way.log_odds);
  for (int k = 0; k < kHeadings; ++k) stop(hop_from_m + hop_m * heading(k), 0);
  std::erase_if(ways_,
                [](const Way& way) { return way.velocity_m_s.isZero() || way.place_m.norm() > kLostM; });
  for (const std::optional<Way>& way : stopped) {
    if (way) ways_.push_back(*way);
  }
}

void Departures::add(const Epoch& epoch, const OwnOffset& stay) {
  const integrity::ThreatRow& ride = integrity::row_of(integrity::Threat::kRide);
  const double least_log_odds = std::log(ride.risk / ride.prior);
  const Vec2 stay_m = stay.place_m.head<2>();
  stop_rides(stay_m, epoch.unseen_m);
  begin_rides(stay_m);
  work::count_us(0.3, ways_.size());
  OwnPower::Fitter fit(epoch.own, stay);
  const OwnPower::Fit stayed = fit(stay_m, -epoch.window_m_s);
  for (Way& way : ways_) {
    way.place_m += (kMiddleS + kMiddleToFixS) * way.velocity_m_s - epoch.step_m;
    const OwnPower::Fit gone = fit(way.place_m, way.velocity_m_s - epoch.window_m_s);
    // A way that has passed the true place earns no credit by that.
    way.log_odds = std::min(way.log_odds + epoch.own.log_odds(gone, stayed), 0.0);
  }
  std::erase_if(ways_, [&](const Way& way) { return way.log_odds < least_log_odds; });
}

void Departures::keep_within(double distance_m) {
  std::erase_if(ways_, [&](const Way& way) { return way.place_m.norm() > distance_m; });
}

double Departures::furthest_m() const {
  double furthest_m = 0;
  for (const Way& way : ways_)
    furthest_m = std::max(furthest_m, (way.place_m + kMiddleToFixS * way.velocity_m_s).norm());
  return furthest_m < kLostM ? furthest_m : integrity::kUnbounded;
}

}  // namespace canopy::device
