#include "integrity/signal_track.h"

#include "base/statistics.h"

namespace canopy::integrity {
namespace {

// The track is the median of this many sightings, so a signal that is drawn off in steps cannot take it
// along.
constexpr std::size_t kSightings = 21;
// The signal's Doppler holds for this long. A longer silence may hide the start or the end of a ride.
constexpr double kSteadyS = 2.5;
// At this speed from a window's, a satellite stays in its cell only within 22 degrees of a right angle.
constexpr double kGlimpsedMS = 22;
// The envelope gives a process this long to find its signal.
constexpr double kFindingS = 3;

// How far apart two places of one signal can be.
double tolerance_m(const Place& a, const Place& b) {
  return std::min(kNoiseShare * std::max(a.level_m, b.level_m), kHalfJumpM);
}

// The length of a step, across and up, with the worst noise that lies within `noise_m` and half a jump.
double longest_m(const Vec2& step_m, const Vec2& noise_m) {
  Vec2 worst_m = kHalfJumpM * (step_m.isZero() ? Vec2::UnitX() : step_m.normalized());
  for (int axis = 0; axis < 2; ++axis) {
    if (worst_m[axis] <= noise_m[axis]) continue;
    worst_m[1 - axis] = std::sqrt(square(kHalfJumpM) - square(noise_m[axis]));
    break;
  }
  return (step_m + worst_m.cwiseMin(noise_m)).norm();
}

bool is_vague(const OwnSighting& sighting) { return sighting.place.level_m > kHalfJumpM; }

}  // namespace

// The middle of an even number of places can lie at the vaguer half's, so the value is of that half.
double SignalTrack::median_of(double Entry::*value) const {
  std::vector<double> values(entries_.size());
  std::ranges::transform(entries_, values.begin(), value);
  return ranked(values, values.size() / 2);
}

Place SignalTrack::expected() const {
  Vec3 middle;
  std::vector<double> values(entries_.size());
  for (int axis = 0; axis < 3; ++axis) {
    std::ranges::transform(entries_, values.begin(), [&](const Entry& entry) { return entry.ecef[axis]; });
    middle[axis] = median(values);
  }
  return {middle + reckoned_m_, median_of(&Entry::level_m), median_of(&Entry::vertical_m)};
}

// The height may be another sighting's. Places that are vaguer than a jump rest on the lock alone, and differ
// only in what they say of the height.
Place SignalTrack::sharpest() const {
  const Entry& across = *std::ranges::min_element(entries_, {}, [](const Entry& each) {
    return std::pair(std::min(each.level_m, kEnvelope.jump_m), each.vertical_m);
  });
  const Entry& up = *std::ranges::min_element(entries_, {}, &Entry::vertical_m);
  const Vec3 ecef = up.ecef + from_east_north(up.ecef, to_enu(up.ecef, across.ecef - up.ecef).head<2>());
  return {ecef + reckoned_m_, across.level_m, up.vertical_m};
}

// A window that has a jump in it excuses nothing, so the last second counts in full.
Place SignalTrack::reach() const {
  const Place place = sharpest();
  const double ride_m = unseen_ride_m(std::max(unseen_s_ - excused_s_, 0.0) + 1);
  return {place.ecef, place.level_m + ride_m, place.vertical_m + ride_m};
}

void SignalTrack::glimpse(const Vec2& velocity_m_s) {
  excused_s_ += 1 - kGlimpsedMS / kEnvelope.ride_m_s;
  velocity_m_s_ = velocity_m_s;
  quiet_s_ = 0;
}

void SignalTrack::advance(const Stride& stride) {
  if (empty()) return;
  unseen_s_ += stride.elapsed_s;
  if (stride.glimpsed_m) glimpse(to_enu(entries_.back().ecef, *stride.glimpsed_m).head<2>());
  quiet_s_ = stride.glimpsed_m ? stride.elapsed_s - 1 : quiet_s_ + stride.elapsed_s;
  reckoned_m_ += quiet_s_ < kSteadyS ? from_east_north(entries_.back().ecef, velocity_m_s_ * stride.elapsed_s)
                                     : stride.walked_m;
}

SignalTrack::Step SignalTrack::compare(const Place& place) const {
  const Place home = expected();
  const double step_m = horizontal_m(home.ecef, place.ecef);
  // The track does not follow a lift, so a change of height is a step only once it is a large one.
  if (vertical_m(home.ecef, place.ecef) > kHalfJumpM) return Step::kLarge;
  if (step_m <= tolerance_m(home, place)) return Step::kStayed;
  return step_m > kHalfJumpM ? Step::kLarge : Step::kSmall;
}

// The track runs on into the first such second, and the vehicle may have turned back there.
double SignalTrack::unseen_ride_m(double blind_s) const {
  return fastest_ride_m(blind_s) + velocity_m_s_.norm() * std::clamp(blind_s, 0.0, 1.0);
}

// The two windows at the ends of a loss show their own seconds' rides.
bool SignalTrack::may_hide_jump(const Place& place) const {
  const Place home = expected();
  const Vec2 step_m(horizontal_m(home.ecef, place.ecef) + unseen_ride_m(unseen_s_ - 1 - excused_s_),
                    vertical_m(home.ecef, place.ecef));
  const Vec2 noise_m = kNoiseShare * Vec2(home.level_m + place.level_m, home.vertical_m + place.vertical_m);
  return longest_m(step_m, noise_m) > kEnvelope.jump_m;
}

bool SignalTrack::is_cold() const { return fastest_ride_m(unseen_s_ - 1 - excused_s_) > kEnvelope.jump_m; }

// The velocity may have changed at any time between two windows. A few satellites can line up at a wrong
// velocity, so a vague sighting shows nothing of a ride.
double SignalTrack::slack_to_m(const OwnSighting& sighting) const {
  return unseen_ride_m(is_vague(sighting) ? unseen_s_ : unseen_s_ - 1) +
         (sighting.velocity_m_s - velocity_m_s_).norm() + kSpeedShare * sighting.velocity_m_s.norm();
}

bool SignalTrack::could_ride(const OwnSighting& sighting) const {
  const Place home = expected();
  const Place& place = sighting.place;
  const double slack_m = median_of(&Entry::slack_m) + slack_to_m(sighting);
  return horizontal_m(home.ecef, place.ecef) <= kNoiseShare * (home.level_m + place.level_m) + slack_m &&
         vertical_m(home.ecef, place.ecef) <=
             kHalfJumpM + kNoiseShare * (home.vertical_m + place.vertical_m) + slack_m;
}

void SignalTrack::follow(const OwnSighting& sighting) {
  const double slack_m = slack_to_m(sighting);
  // The satellites across a ride's way give the old place, vaguely, so such a sighting ends no loss.
  const double blind_s =
      is_vague(sighting) && !sighting.shows_most ? std::max(unseen_s_ - excused_s_, 0.0) : 0;
  std::deque<Entry> earlier = std::move(entries_);
  if (earlier.size() == kSightings) earlier.pop_front();
  for (Entry& entry : earlier) {
    entry.ecef += reckoned_m_;
    entry.slack_m += slack_m;
  }
  restart(sighting);
  excused_s_ = -blind_s;
  entries_.insert(entries_.begin(), earlier.begin(), earlier.end());
}

void SignalTrack::restart(const OwnSighting& sighting) {
  entries_ = {{sighting.place.ecef, sighting.place.level_m, sighting.place.vertical_m, 0}};
  velocity_m_s_ = sighting.velocity_m_s;
  unseen_s_ = excused_s_ = quiet_s_ = 0;
  reckoned_m_.setZero();
}

void SignalTrack::blur(double metres) {
  for (Entry& entry : entries_) entry.level_m += metres;
}

void SignalTrack::allow_for(double lost_s) {
  for (Entry& entry : entries_) entry.slack_m += fastest_ride_m(lost_s);
}

void SignalTrack::write(ByteWriter& out) const {
  out.put(static_cast<std::uint8_t>(entries_.size()));
  if (empty()) return;
  const Place home = expected();
  for (const double axis_m : home.ecef) out.put(axis_m);
  out.put(static_cast<float>(home.level_m));
  out.put(static_cast<float>(unseen_s_ - std::min(excused_s_, 0.0)));
}

void SignalTrack::read(ByteReader& in, double down_s, bool has_slips) {
  const std::size_t count = std::min<std::size_t>(in.get<std::uint8_t>(), kSightings);
  if (count == 0) return;
  Entry home{.ecef = {}, .level_m = 0, .vertical_m = kUnbounded, .slack_m = fastest_ride_m(kSteadyS)};
  for (double& axis_m : home.ecef) {
    axis_m = in.get<double>();
    if (has_slips) in.get<float>();
  }
  home.level_m = in.get<float>();
  entries_.assign(count, home);
  const double unseen_s = in.get<float>();
  unseen_s_ = quiet_s_ = unseen_s + std::max(down_s, kSteadyS);
  // If the last stored epoch had the signal in its place, the envelope covers only a move that is a whole
  // jump longer than any ride from the last process's end until 3 s after the restart. Nothing on a disk
  // can show when that end was, since a process whose writes all fail leaves the disk as it found it.
  if (unseen_s == 0) excused_s_ = kFindingS;
}

}  // namespace canopy::integrity
