#include "device/estimate/estimator.h"

#include "relative_nav/measurements/report.h"

namespace canopy::device {
namespace {

constexpr double kMotionSpanS = 0.1;
// A faster reading has failed, as docs/hardware.md says.
constexpr double kFastestMotionMS = 120;
// On real walks a count of steps is within 21 to 28 degrees and 25 to 40% at 95%. The heading's error also
// wanders, so even a walk that returns leaves some.
constexpr double kErrorOfMove = 0.5;
constexpr double kErrorOfPath = 0.1;
// While the sensor reports nothing.
constexpr double kUnfeltWalkMS = 2;
// A metro at its hardest. No sensor feels it, so any device may be in one that leaves as the signal goes.
constexpr double kRideMS2 = 1.3;
constexpr double kRideMS = 30;
// Of a fix's velocity, which is the mean over a second in which a ride may gain speed.
constexpr double kDopplerDoubtMS = 1.5;
// A ride is measured over at most this many sightings and epochs.
constexpr std::size_t kSightings = 5;
// A wider estimate says no more than the rough position does.
constexpr double kWidestM = 3000;
constexpr double kOldestRangeS = 1.5;
// Noise hardly makes a range shorter than this, and no path does. An anchor with a few such ranges has been
// moved.
constexpr double kShortM = 6;
constexpr int kShortRangesOfMoved = 3;
constexpr std::size_t kMostRanges = 64;

double seconds(LocalNs span_ns) { return static_cast<double>(span_ns) * 1e-9; }

Vec2 level_offset_m(const Vec3& origin, const Vec3& point) {
  return (gnss::enu_from_ecef(gnss::to_geodetic(origin)) * (point - origin)).head<2>();
}

Vec3 moved(const Vec3& origin, const Vec2& offset_m) {
  return origin + gnss::enu_from_ecef(gnss::to_geodetic(origin)).topRows<2>().transpose() * offset_m;
}

// How far a ride can stray from its last velocity. It may stop, or reach a metro's speed.
double ride_reach_m(double speed_m_s, double doubt_m_s, double age_s) {
  const double most_m_s = std::max({kRideMS, speed_m_s, doubt_m_s});
  const double gaining_s = std::min(age_s, (most_m_s - doubt_m_s) / kRideMS2);
  return (doubt_m_s + kRideMS2 * gaining_s / 2) * gaining_s + most_m_s * (age_s - gaining_s);
}

hal::Estimate estimate_at(const Vec3& ecef, double radius95_m, double age_s, hal::Estimate::Source source) {
  const gnss::Geodetic place = gnss::to_geodetic(ecef);
  return {place.lat_deg, place.lon_deg, radius95_m, age_s, source};
}

}  // namespace

void Estimator::add_readings(const hal::Readings& readings,
                             const std::shared_ptr<const bulletin::Venues>& venues) {
  for (const hal::MotionSample& sample : readings.motion) {
    const Vec2 velocity_m_s(sample.east_m_s, sample.north_m_s);
    if (!(velocity_m_s.norm() <= kFastestMotionMS)) continue;
    walking_m_s_ += 2 * kMotionSpanS * (velocity_m_s - walking_m_s_);
    walk_.moved_m += kMotionSpanS * velocity_m_s;
    walk_.path_m += kMotionSpanS * velocity_m_s.norm();
    walk_.felt_s += kMotionSpanS;
  }
  if (venues != venues_) {
    venues_ = venues;
    anchors_.clear();
    too_short_.clear();
    ranges_.clear();
    for (const bulletin::Venue& venue : venues ? std::span(*venues) : std::span<const bulletin::Venue>()) {
      for (const bulletin::Anchor& anchor : venue.anchors.anchors) anchors_[anchor.id] = anchor.ecef;
    }
  }
  for (const hal::RangingResult& result : readings.ranging) {
    if (!anchors_.contains(result.peer)) continue;
    const std::optional<relative_nav::Ranging> ranging = relative_nav::to_ranging(result);
    if (!ranging || !(result.token || result.distance_m || result.sent_is_local)) continue;
    if (ranges_.size() == kMostRanges) ranges_.erase(ranges_.begin());
    ranges_.push_back({result.peer, ranging->range_m, result.token.value_or(result.sent), walk_.moved_m});
  }
}

void Estimator::complete(hal::Output& output, LocalNs at) {
  // The device has corrected its time, so it cannot tell how old they are.
  if (!sightings_.empty() && output.epoch <= sightings_.back().epoch) sightings_.clear();
  if (output.status == hal::Status::kFix) note_fix(output.epoch, output.fix);
  if (output.status == hal::Status::kNoFix) output.estimate = by_anchors(output.epoch, at);
  ranges_.clear();
  if (output.status != hal::Status::kNoFix || output.estimate || sightings_.empty()) return;
  const Sighting& last = sightings_.back();
  if (const LikelyPlace place = reckon(output.epoch); place.radius95_m <= kWidestM) {
    output.estimate =
        estimate_at(moved(last.ecef, place.centre_m), place.radius95_m,
                    static_cast<double>(output.epoch - last.epoch), hal::Estimate::Source::kDeadReckoning);
  }
}

void Estimator::note_fix(Epoch epoch, const hal::Fix& fix) {
  Sighting seen =
      sighting(epoch, gnss::to_ecef(fix.position), fix.radius95_m > 0 ? fix.radius95_m : fix.bound_h_m);
  // The last fixes of a fading signal are wide, and say less than the way since a good one.
  if (!sightings_.empty()) {
    const LikelyPlace reckoned = reckon(epoch);
    const double apart_m = (level_offset_m(sightings_.back().ecef, seen.ecef) - reckoned.centre_m).norm();
    if (seen.radius95_m > 2 * reckoned.radius95_m && apart_m < seen.radius95_m) return;
  }
  if (fix.has_horizontal_velocity()) {
    seen.ride_m_s = fix.velocity_enu_m_s.head<2>() - walking_m_s_;
    seen.ride_doubt_m_s = kDopplerDoubtMS;
  }
  note_moved_anchors(seen);
  keep(seen);
}

void Estimator::note_moved_anchors(const Sighting& fix) {
  const double slack_m = kShortM + fix.radius95_m + fix.ride_m_s.norm();
  for (const Range& range : ranges_) {
    if (range.range_m + slack_m < level_offset_m(fix.ecef, anchors_.at(range.anchor)).norm())
      ++too_short_[range.anchor];
  }
}

Estimator::Sighting Estimator::sighting(Epoch epoch, const Vec3& ecef, double radius95_m) const {
  Sighting seen{epoch, ecef, radius95_m, walk_, Vec2::Zero(), kRideMS};
  for (const Sighting& earlier : sightings_) {
    const auto span_s = static_cast<double>(epoch - earlier.epoch);
    const Vec2 mean_m_s =
        (level_offset_m(earlier.ecef, ecef) - (walk_.moved_m - earlier.walk.moved_m)) / span_s;
    // The mean velocity since then is that of half the time ago.
    const double doubt_m_s = std::hypot(radius95_m, earlier.radius95_m) / span_s + kRideMS2 * span_s / 2;
    // The velocity of that time is better if it was sharp, unless the way since then belies it.
    const double aged_m_s = earlier.ride_doubt_m_s + kRideMS2 * span_s;
    const bool is_earlier_better = aged_m_s < doubt_m_s && (mean_m_s - earlier.ride_m_s).norm() < doubt_m_s;
    const double least_m_s = is_earlier_better ? aged_m_s : doubt_m_s;
    if (!(least_m_s < seen.ride_doubt_m_s)) continue;
    seen.ride_doubt_m_s = least_m_s;
    seen.ride_m_s = is_earlier_better ? earlier.ride_m_s : mean_m_s;
  }
  return seen;
}

// A ride that is within its doubt is most likely none, and would only make the estimate drift.
void Estimator::keep(const Sighting& sighting) {
  if (sightings_.size() == kSightings) sightings_.pop_front();
  Sighting& kept = sightings_.emplace_back(sighting);
  if (kept.ride_m_s.norm() > kept.ride_doubt_m_s) return;
  kept.ride_doubt_m_s = std::hypot(kept.ride_doubt_m_s, kept.ride_m_s.norm());
  kept.ride_m_s.setZero();
}

LikelyPlace Estimator::reckon(Epoch epoch) const {
  const Sighting& last = sightings_.back();
  const auto age_s = static_cast<double>(epoch - last.epoch);
  const Vec2 walked_m = walk_.moved_m - last.walk.moved_m;
  const double walk_error_m = kErrorOfMove * walked_m.norm() +
                              kErrorOfPath * (walk_.path_m - last.walk.path_m) +
                              kUnfeltWalkMS * std::max(age_s - (walk_.felt_s - last.walk.felt_s), 0.0);
  return {walked_m + age_s * last.ride_m_s,
          std::hypot(last.radius95_m, walk_error_m,
                     ride_reach_m(last.ride_m_s.norm(), last.ride_doubt_m_s, age_s))};
}

std::optional<hal::Estimate> Estimator::by_anchors(Epoch epoch, LocalNs at) {
  std::erase_if(ranges_,
                [&](const Range& range) { return std::abs(seconds(at - range.at)) > kOldestRangeS; });
  if (ranges_.empty()) return std::nullopt;
  std::optional<LikelyPlace> prior = sightings_.empty() ? std::nullopt : std::optional(reckon(epoch));
  if (prior && prior->radius95_m > kWidestM) prior.reset();
  const Vec3 origin = prior ? sightings_.back().ecef : anchors_.at(ranges_.back().anchor);
  const Vec2 ride_m_s = prior ? sightings_.back().ride_m_s : Vec2::Zero();
  const double doubt_m_s = prior ? sightings_.back().ride_doubt_m_s : kRideMS;

  // An anchor's exchanges share their path, so they count as one. Each anchor moves along with the device.
  std::map<DeviceId, std::vector<AnchorRange>> exchanges;
  double newest_s = kOldestRangeS;
  for (const Range& range : ranges_) {
    const double age_s = seconds(at - range.at);
    newest_s = std::min(newest_s, std::max(age_s, 0.0));
    exchanges[range.anchor].push_back({level_offset_m(origin, anchors_.at(range.anchor)) + walk_.moved_m -
                                           range.walked_m + age_s * ride_m_s,
                                       range.range_m, std::abs(age_s) * doubt_m_s / 2});
  }
  // If half of them seem to have been moved, it was more likely the fixes that were wrong.
  const auto is_moved = [&](const auto& anchor) { return too_short_[anchor.first] >= kShortRangesOfMoved; };
  if (2 * std::ranges::count_if(exchanges, is_moved) < std::ssize(exchanges))
    std::erase_if(exchanges, is_moved);
  std::vector<AnchorRange> ranges;
  for (auto& [anchor, all] : exchanges) {
    std::ranges::sort(all, {}, &AnchorRange::range_m);
    ranges.push_back(all[(all.size() - 1) / 2]);
  }
  const std::optional<LikelyPlace> place = trilaterate(ranges, prior);
  if (!place || !(place->radius95_m <= kWidestM)) return std::nullopt;
  const Vec3 ecef = moved(origin, place->centre_m);
  keep(sighting(epoch, ecef, place->radius95_m));
  return estimate_at(ecef, place->radius95_m, newest_s, hal::Estimate::Source::kAnchors);
}

}  // namespace canopy::device
