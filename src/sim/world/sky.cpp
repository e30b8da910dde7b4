#include "world/sky.h"

#include <algorithm>

#include "gnss/atmosphere.h"
#include "gnss/orbit.h"
#include "gnss/signal.h"

namespace canopy::world {
namespace {

constexpr double kKnotS = 8;
constexpr double kMarginS = 3 * kKnotS;  // of knots before the start and after the end
constexpr double kOrbitClockSigmaM = 0.6;
constexpr double kSystemOffsetSigmaM = 3;
constexpr double kTroposphereSigma = 0.05;  // of the standard atmosphere's delay
constexpr Interval kIonosphereFactor{0.7, 1.3};
// Two records of one satellite differ by about a metre. A real orbit has no such step, so it fades out.
constexpr double kRecordChangeS = 300;
// No satellite climbs as much as this in half of kSurveyStepS.
constexpr double kSurveyStepS = 600;
constexpr double kSurveyClimbDeg = 5;

enum KnotPart { kPseudorange, kIonosphere, kDistance, kDirection };
using Knot = Eigen::Matrix<double, 6, 1>;

double system_offset_m(Key key, gnss::System system) {
  if (system == gnss::System::kGps) return 0;
  return kSystemOffsetSigmaM * key.with("system offset").with(gnss::index_of(system)).normal();
}

bool has_storm(const Scenario& scenario) {
  return std::ranges::count(scenario.events, EventKind::kStorm, &Event::kind) > 0;
}

struct Surveyor {
  const Scenario& scenario;
  const gnss::NavigationData& flown;
  gnss::GpsTime start;
  const Site& site;
  IonosphereSettings more;

  // A record under which the satellite comes near the mask during the run, or null if it never does.
  const gnss::Ephemeris* first_record_in_view(gnss::SatelliteId id) const {
    const double lowest = std::sin((scenario.elevation_mask_deg - kSurveyClimbDeg) * kRadPerDeg);
    const int steps = static_cast<int>(std::ceil(scenario.duration_s / kSurveyStepS));
    for (int step = 0; step <= steps; ++step) {
      const gnss::GpsTime time = start + scenario.duration_s * step / steps;
      const gnss::Ephemeris* record = gnss::select_ephemeris(flown, id, time);
      if (record == nullptr) continue;
      const Vec3 direction = gnss::sight(*record, site.centre_ecef, time).direction;
      if ((site.enu_from_ecef * direction).z() > lowest) return record;
    }
    return nullptr;
  }

  Knot knot(const gnss::Ephemeris& record, gnss::GpsTime time) const {
    const Key key = Key(scenario.seed).with("sky");
    const gnss::Sight sight = gnss::sight(record, site.centre_ecef, time);
    const Vec3 direction = site.enu_from_ecef * sight.direction;
    const auto [offset_deg, obliquity] = gnss::pierce_point(direction);
    const double ionosphere_m = std::max(
        0.0, key.uniform(kIonosphereFactor) *
                     gnss::ionosphere_delay_m(flown.ionosphere, site.centre, direction, time) +
                 obliquity * (more.extra_m + offset_deg.dot(Vec2(more.east_m_deg, more.north_m_deg))));
    const double pseudorange_m = sight.pseudorange_m + ionosphere_m +
                                 (1 + kTroposphereSigma * key.with("troposphere").normal()) *
                                     gnss::troposphere_delay_m(site.centre, direction) +
                                 kOrbitClockSigmaM * key.with(record.id()).normal() +
                                 system_offset_m(key, record.system);
    Knot result;
    result << pseudorange_m, ionosphere_m, sight.pseudorange_m + record.af0 * kLightSpeed, direction;
    return result;
  }

  std::vector<Knot> knots(const gnss::Ephemeris* record) const {
    std::vector<Knot> result(static_cast<std::size_t>((scenario.duration_s + 2 * kMarginS) / kKnotS) + 2);
    double step_m = 0;
    for (std::size_t k = 0; k < result.size(); ++k) {
      const gnss::GpsTime time = start + (static_cast<double>(k) * kKnotS - kMarginS);
      const gnss::Ephemeris* next = gnss::select_ephemeris(flown, record->id(), time);
      if (next != nullptr && next != record) {
        if (k > 0) step_m += knot(*record, time)[kPseudorange] - knot(*next, time)[kPseudorange];
        record = next;
      }
      result[k] = knot(*record, time);
      result[k][kPseudorange] += step_m;
      step_m *= 1 - kKnotS / kRecordChangeS;
    }
    return result;
  }

  bool is_up(gnss::SatelliteId id, double time_s, const Vec3& direction) const {
    return direction.z() >= std::sin(scenario.elevation_mask_deg * kRadPerDeg) &&
           gnss::select_ephemeris(flown, id, start + time_s) != nullptr;
  }

  bool is_blocked(const Vec3& direction) const {
    const Interval sector = scenario.venues[site.venue].sky_blocked_deg;
    const auto clockwise = [](double deg) { return deg - 360 * std::floor(deg / 360); };
    const double span_deg = sector.high - sector.low;
    const double azimuth_deg = std::atan2(direction.x(), direction.y()) / kRadPerDeg;
    return span_deg >= 360 || clockwise(azimuth_deg - sector.low) < clockwise(span_deg);
  }
};

bool contain(const std::vector<Interval>& spans_s, double time_s) {
  return std::ranges::any_of(spans_s,
                             [&](Interval span) { return time_s >= span.low && time_s < span.high; });
}

}  // namespace

Sky::Sky(const Scenario& scenario, const gnss::NavigationData& flown, gnss::GpsTime start, const Site& site)
    : tracks_(gnss::kSatelliteIndices) {
  if (has_storm(scenario)) storms_.emplace(scenario);
  const Surveyor surveyor{scenario, flown, start, site, storms_ ? IonosphereSettings{} : scenario.ionosphere};
  for (const gnss::SatelliteId id : gnss::satellites_of(scenario.systems)) {
    const gnss::Ephemeris* record = surveyor.first_record_in_view(id);
    if (record == nullptr) continue;
    Track& track = tracks_[id.index()];
    track.knots = surveyor.knots(record);
    for (int second = -static_cast<int>(kKnotS); second < scenario.duration_s + kKnotS; ++second) {
      const auto time_s = static_cast<double>(second);
      const Vec3 direction = path(id, time_s, {}).direction;
      if (!surveyor.is_up(id, time_s, direction)) continue;
      std::vector<Interval>& spans_s = surveyor.is_blocked(direction) ? track.blocked_s : track.visible_s;
      if (spans_s.empty() || spans_s.back().high != time_s) spans_s.push_back({time_s, 0});
      spans_s.back().high = time_s + 1;
    }
    if (!track.visible_s.empty()) satellites_.push_back(id);
  }
}

bool Sky::visible(gnss::SatelliteId id, double time_s) const {
  return contain(tracks_.at(id.index()).visible_s, time_s);
}

std::vector<gnss::SatelliteId> Sky::blocked(double time_s) const {
  std::vector<gnss::SatelliteId> ids;
  for (std::size_t index = 0; index < tracks_.size(); ++index) {
    if (contain(tracks_[index].blocked_s, time_s)) ids.push_back(gnss::SatelliteId::from_index(index));
  }
  return ids;
}

DirectPath Sky::path(gnss::SatelliteId id, double time_s, const Motion& antenna) const {
  const std::vector<Knot>& knots = tracks_.at(id.index()).knots;
  if (knots.empty()) throw std::logic_error("the path of a satellite that never rises");
  const double position = (time_s + kMarginS) / kKnotS;
  const double whole = std::clamp(std::floor(position), 1.0, static_cast<double>(knots.size() - 3));
  const double x = position - whole;
  const Knot* at = &knots[static_cast<std::size_t>(whole)];

  // The cubic through four knots, in differences so that a range of 20,000 km loses no precision.
  const Knot back = at[-1] - at[0];
  const Knot ahead = at[1] - at[0];
  const Knot second = (ahead + back) / 2;
  const Knot third = ((at[2] - at[0]) - 3 * ahead - back) / 6;
  const Knot first = ahead - second - third;
  const Knot value = at[0] + x * (first + x * (second + x * third));
  const Knot rate = (first + x * (2 * second + 3 * x * third)) / kKnotS;

  // From the site's centre to the antenna, with the curvature of the wavefront.
  const Vec3 direction = value.segment<3>(kDirection);
  const double along_m = direction.dot(antenna.position);
  const Vec3 across = antenna.position - along_m * direction;
  DirectPath result;
  result.pseudorange_m = value[kPseudorange] - along_m + across.squaredNorm() / (2 * value[kDistance]);
  result.rate_m_s = rate[kPseudorange] - (direction - across / value[kDistance]).dot(antenna.velocity) -
                    rate.segment<3>(kDirection).dot(antenna.position);
  result.ionosphere_m = value[kIonosphere];
  result.direction = direction;
  if (storms_) add_storm(result, time_s);
  return result;
}

void Sky::add_storm(DirectPath& path, double time_s) const {
  path.storm_m = std::max(storms_->extra_delay_m(path.direction, time_s), -path.ionosphere_m);
  path.pseudorange_m += path.storm_m;
  path.ionosphere_m += path.storm_m;
}

}  // namespace canopy::world
