#include "integrity/signal_track.h"

#include "base/statistics.h"

namespace canopy::integrity {
namespace {

// The track is the median of this many sightings, so a signal that is drawn off in steps cannot take it
// along.
constexpr std::size_t kSightings = 21;
// The noise of a place stays within this share of its level. The rest of the level is for wrong satellites.
constexpr double kNoiseShare = 0.5;
// The signal's Doppler holds for this long. A longer silence may hide the start or the end of a ride.
constexpr double kSteadyS = 2.5;

double noise_m(const Place& a, const Place& b) { return kNoiseShare * std::max(a.level_m, b.level_m); }

}  // namespace

Place SignalTrack::expected() const {
  const auto median_of = [&](const auto& part) {
    std::vector<double> values;
    values.reserve(places_.size());
    for (const Place& place : places_) values.push_back(part(place));
    return median(values);
  };
  Place middle{reckoned_m_, median_of([](const Place& place) { return place.level_m; })};
  for (int axis = 0; axis < 3; ++axis)
    middle.ecef[axis] += median_of([&](const Place& place) { return place.ecef[axis]; });
  return middle;
}

Vec3 SignalTrack::by_assistance(const Place& expected, const AssistedTrack& assisted) const {
  return expected.ecef - reckoned_m_ + assisted.ridden_m() - ridden_before_m_;
}

void SignalTrack::advance(double elapsed_s, const Vec2& walked_m) {
  if (empty()) return;
  unseen_s_ += elapsed_s;
  reckoned_m_ +=
      from_east_north(places_.back().ecef, unseen_s_ < kSteadyS ? Vec2(velocity_m_s_ * elapsed_s) : walked_m);
}

SignalTrack::Step SignalTrack::compare(const Place& place, const AssistedTrack& assisted) const {
  const Place home = expected();
  const double step_m = horizontal_m(home.ecef, place.ecef);
  const double slip_m = horizontal_m(by_assistance(home, assisted), place.ecef);
  const double tolerance_m = std::min(noise_m(home, place), kHalfJumpM);
  if (step_m <= tolerance_m)
    return unseen_s_ > kSteadyS && slip_m > kHalfJumpM + assisted.wander_m() ? Step::kHidden : Step::kStayed;
  // The assistance has gone the same way, so it was a ride.
  if (slip_m < step_m / 2 && slip_m <= std::min(tolerance_m + assisted.wander_m(), kHalfJumpM))
    return Step::kStayed;
  return step_m > kHalfJumpM ? Step::kLarge : Step::kSmall;
}

void SignalTrack::follow(const OwnSighting& sighting, const AssistedTrack& assisted) {
  const Place home = expected();
  const bool has_ridden =
      horizontal_m(home.ecef, sighting.place.ecef) > std::min(noise_m(home, sighting.place), kHalfJumpM);
  const Vec3 way_m =
      reckoned_m_ + (has_ridden ? Vec3(by_assistance(home, assisted) - home.ecef) : Vec3::Zero());
  std::deque<Place> earlier = std::move(places_);
  if (earlier.size() == kSightings) earlier.pop_front();
  for (Place& place : earlier) place.ecef += way_m;
  restart(sighting, assisted);
  places_.insert(places_.begin(), earlier.begin(), earlier.end());
}

void SignalTrack::restart(const OwnSighting& sighting, const AssistedTrack& assisted) {
  places_ = {sighting.place};
  velocity_m_s_ = sighting.velocity_m_s;
  unseen_s_ = 0;
  reckoned_m_.setZero();
  ridden_before_m_ = assisted.ridden_m();
}

void SignalTrack::blur(double metres) {
  for (Place& place : places_) place.level_m += metres;
}

void SignalTrack::write(ByteWriter& out, const AssistedTrack& assisted) const {
  out.put(static_cast<std::uint8_t>(places_.size()));
  if (empty()) return;
  const Place home = expected();
  const Vec3 ridden_m = assisted.ridden_m() - ridden_before_m_;
  for (int axis = 0; axis < 3; ++axis) {
    out.put(home.ecef[axis] - reckoned_m_[axis]);
    out.put(static_cast<float>(ridden_m[axis]));
  }
  out.put(static_cast<float>(home.level_m));
  out.put(static_cast<float>(unseen_s_));
}

void SignalTrack::read(ByteReader& in, double down_s, const Vec3& ridden_m, const AssistedTrack& assisted) {
  const std::size_t count = std::min<std::size_t>(in.get<std::uint8_t>(), kSightings);
  if (count == 0) return;
  Place home;
  ridden_before_m_ = assisted.ridden_m() - ridden_m;
  for (int axis = 0; axis < 3; ++axis) {
    home.ecef[axis] = in.get<double>();
    ridden_before_m_[axis] -= in.get<float>();
  }
  home.level_m = in.get<float>();
  unseen_s_ = in.get<float>();
  // A signal that was in its place when the process ended counts as moved only if it is further off than any
  // ride could have taken it. After so long a time, no search reaches that far.
  if (unseen_s_ < kSteadyS && kEnvelope.ride_m_s * down_s > kFurthestSignalM) return;
  unseen_s_ += std::max(down_s, kSteadyS);
  places_.assign(count, home);
}

}  // namespace canopy::integrity
