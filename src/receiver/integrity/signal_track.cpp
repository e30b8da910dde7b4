#include "integrity/signal_track.h"

#include "base/statistics.h"

namespace canopy::integrity {
namespace {

// The track is the median of this many sightings, so a signal that is drawn off in steps cannot take it
// along.
constexpr std::size_t kSightings = 21;
// The signal's Doppler holds for this long. A longer silence may hide the start or the end of a ride.
constexpr double kSteadyS = 2.5;
// Doppler shows a vehicle from this speed on.
constexpr double kRidingMS = 3;

// How far apart two places of one signal can be.
double tolerance_m(const Place& a, const Place& b) {
  return std::min(kNoiseShare * std::max(a.level_m, b.level_m), kHalfJumpM);
}

}  // namespace

Vec3 SignalTrack::median_of(Vec3 Entry::*place) const {
  Vec3 middle;
  std::vector<double> values(entries_.size());
  for (int axis = 0; axis < 3; ++axis) {
    std::ranges::transform(entries_, values.begin(),
                           [&](const Entry& entry) { return (entry.*place)[axis]; });
    middle[axis] = median(values);
  }
  return middle;
}

Place SignalTrack::expected() const {
  std::vector<double> levels_m(entries_.size());
  std::ranges::transform(entries_, levels_m.begin(), &Entry::level_m);
  // The middle of an even number of places can lie at the vaguer half's, so the level is of that half.
  return {median_of(&Entry::ecef) + reckoned_m_, ranked(levels_m, levels_m.size() / 2)};
}

Place SignalTrack::sharpest() const {
  const Entry& entry = *std::ranges::min_element(entries_, {}, &Entry::level_m);
  return {entry.ecef + reckoned_m_, entry.level_m, entry.vertical_m};
}

bool SignalTrack::is_riding(const OwnSighting& sighting) const {
  return std::max(velocity_m_s_.norm(), sighting.velocity_m_s.norm()) > kRidingMS;
}

void SignalTrack::advance(double elapsed_s, const Vec2& walked_m, const Vec3& ridden_m, double wander_m) {
  ridden_m_ = ridden_m;
  wander_m_ = wander_m;
  if (empty()) return;
  unseen_s_ += elapsed_s;
  reckoned_m_ += from_east_north(entries_.back().ecef,
                                 unseen_s_ < kSteadyS ? Vec2(velocity_m_s_ * elapsed_s) : walked_m);
}

SignalTrack::Step SignalTrack::compare(const Place& place) const {
  const Place home = expected();
  const double step_m = horizontal_m(home.ecef, place.ecef);
  const double slip_m = horizontal_m(by_assistance(), place.ecef);
  if (step_m <= tolerance_m(home, place))
    return unseen_s_ > kSteadyS && slip_m > kHalfJumpM + wander_m_ ? Step::kHidden : Step::kStayed;
  // The assistance has gone the same way, so it was a ride.
  if (slip_m < step_m / 2 && slip_m <= std::min(tolerance_m(home, place) + wander_m_, kHalfJumpM))
    return Step::kStayed;
  return step_m > kHalfJumpM ? Step::kLarge : Step::kSmall;
}

void SignalTrack::follow(const OwnSighting& sighting) {
  const Place home = expected();
  const bool has_ridden = horizontal_m(home.ecef, sighting.place.ecef) > tolerance_m(home, sighting.place);
  std::deque<Entry> earlier = std::move(entries_);
  if (earlier.size() == kSightings) earlier.pop_front();
  for (Entry& entry : earlier)
    entry.ecef = has_ridden ? entry.less_ridden + ridden_m_ : entry.ecef + reckoned_m_;
  restart(sighting);
  entries_.insert(entries_.begin(), earlier.begin(), earlier.end());
}

void SignalTrack::restart(const OwnSighting& sighting) {
  entries_ = {{sighting.place.ecef, sighting.place.ecef - ridden_m_, sighting.place.level_m,
               sighting.place.vertical_m}};
  velocity_m_s_ = sighting.velocity_m_s;
  unseen_s_ = 0;
  reckoned_m_.setZero();
}

void SignalTrack::blur(double metres) {
  for (Entry& entry : entries_) entry.level_m += metres;
}

void SignalTrack::write(ByteWriter& out) const {
  out.put(static_cast<std::uint8_t>(entries_.size()));
  if (empty()) return;
  const Place home = expected();
  const Vec3 slip_m = by_assistance() - home.ecef;
  for (int axis = 0; axis < 3; ++axis) {
    out.put(home.ecef[axis]);
    out.put(static_cast<float>(slip_m[axis]));
  }
  out.put(static_cast<float>(home.level_m));
  out.put(static_cast<float>(unseen_s_));
}

void SignalTrack::read(ByteReader& in, double down_s, const Vec3& ridden_m) {
  const std::size_t count = std::min<std::size_t>(in.get<std::uint8_t>(), kSightings);
  if (count == 0) return;
  Entry home{};
  for (int axis = 0; axis < 3; ++axis) {
    home.ecef[axis] = in.get<double>();
    home.less_ridden[axis] = home.ecef[axis] + in.get<float>() + ridden_m[axis];
  }
  home.level_m = in.get<float>();
  home.vertical_m = kUnbounded;
  unseen_s_ = in.get<float>();
  // If the signal was in its place when the process ended, the envelope covers only a move that is longer
  // than any ride since. After a long time, no search finds a signal that far off.
  if (unseen_s_ < kSteadyS && kEnvelope.ride_m_s * down_s > kFurthestSignalM) return;
  unseen_s_ += std::max(down_s, kSteadyS);
  entries_.assign(count, home);
}

}  // namespace canopy::integrity
