#include "steering/resume_plan.h"

#include "steering/likely_carrier.h"

namespace canopy::device {
namespace {

// By then the carrier may be anywhere in the usual limit of an oscillator.
constexpr double kLongestLossS = 900;
// The place is summed as far as a fast metro goes. Satellites that stand out are found much further off.
constexpr double kTrainMS = 35;
constexpr double kMostRadiusM = 5000;
// A train is no faster than this where a station's signal begins. Velocities this far apart lose 0.3 dB.
constexpr double kPullingInMS = 12;
constexpr double kVelocityStepMS = 6;
// The bank allows for this much Doppler shift from a velocity, beside the last ride's.
constexpr double kSpareHz = 50;
// Fourteen scans, which cost about what a fix among forty does.
constexpr double kWidestBankHz = 7 * kGuessStepHz;
// An oscillator's ramp follows its temperature, and keeps its trend for about a minute. In most tunnels the
// rate then ends within this share of the worst drift from where that trend leads.
constexpr double kRampLastsS = 60;
constexpr double kUsualDriftShare = 0.75;
// The error of the code's rate, behind a tuner whose offset has only just been measured.
constexpr double kCodeRateErrorMS = 15;

void add_disc(const Vec2& middle_m_s, double radius_m_s, std::vector<Vec2>& velocities_m_s) {
  const Lattice disc({}, radius_m_s, kVelocityStepMS);
  for (const Vec2& point_m_s : disc.points()) {
    const auto is_near = [&](const Vec2& m_s) {
      return (m_s - middle_m_s - point_m_s).norm() < kVelocityStepMS / 2;
    };
    if (std::ranges::none_of(velocities_m_s, is_near)) velocities_m_s.emplace_back(middle_m_s + point_m_s);
  }
}

// Rest, slow ones in any direction, those near the last ride's, and all on the way to a faster one.
std::vector<Vec2> likely_velocities_m_s(const Vec2& ride_m_s) {
  std::vector<Vec2> velocities_m_s{Vec2::Zero()};
  add_disc(ride_m_s, kVelocityStepMS, velocities_m_s);
  const auto steps = static_cast<int>((ride_m_s.norm() + kPullingInMS) / kVelocityStepMS);
  for (int step = 1; step <= steps; ++step)
    add_disc(step * kVelocityStepMS * ride_m_s.normalized(), 0, velocities_m_s);
  add_disc(Vec2::Zero(), kPullingInMS, velocities_m_s);
  return velocities_m_s;
}

}  // namespace

std::optional<RoundPlan> plan_resume(const LastFix& last, const Tracker& tracker, Epoch epoch,
                                     const std::optional<Reference>& peers_place, std::mt19937_64& random) {
  const hal::Assistance& assistance = tracker.assistance();
  const Reference assisted = tracker.assisted(epoch);
  const double lost_s = std::round(last.reference.since_middle_s(tracker.clock(epoch).middle));
  if (lost_s < 1 || lost_s > kLongestLossS || tracker.slept_s() > 0) return std::nullopt;
  Reference centre = last.reference.for_epoch(last.reference.epoch + std::llround(lost_s));
  centre.clock_ramp = 0;

  Vec2 ride_m_s = last.reference.velocity_m_s - last.assisted.velocity_m_s;
  double radius_m = std::min(kNearbyM + std::max(kTrainMS, ride_m_s.norm()) * lost_s, kMostRadiusM);
  Vec3 travel_m = last.assisted.offset_to(assisted);
  // Half the ride puts both rest and that ride within the bank.
  double ridden_share = ride_m_s.norm() < kTrainMS ? 0.5 : static_cast<double>(random() % 2);
  if (peers_place) {
    travel_m = centre.offset_to(*peers_place);
    ride_m_s = peers_place->velocity_m_s - assisted.velocity_m_s;
    ridden_share = 1;
  } else if (assistance.position_follows) {
    radius_m = std::min(radius_m, std::max(assistance.position_limit_m, kNearbyM));
    ride_m_s = tracker.assisted_ride_m_s();
    ridden_share = 1;
  } else {
    travel_m.head<2>() = ride_m_s.normalized() * std::min(ride_m_s.norm() * lost_s, radius_m) / 2;
  }
  // No line climbs so far, so the barometer or the assistance has gone wrong.
  if (std::abs(travel_m.z()) > kNearbyM) travel_m.z() = 0;
  centre = centre.moved(travel_m);
  const Vec2 centre_m_s = ridden_share * ride_m_s;
  centre.velocity_m_s = assisted.velocity_m_s + centre_m_s;
  std::vector<Vec2> velocities_m_s = likely_velocities_m_s(ride_m_s);
  for (Vec2& m_s : velocities_m_s) m_s -= centre_m_s;

  const double ramp_hz_s = std::max(kUsualRampHzPerS, std::abs(last.reference.clock_ramp) * gnss::kCarrierHz);
  const double clock_m = kNearbyM + (kCodeRateErrorMS + ramp_hz_s * lost_s * gnss::kWavelengthM / 2) * lost_s;
  double drift_hz = kUsualDriftShare * ramp_hz_s * lost_s;
  if (const double assisted_hz = assisted_limit_hz(assistance); assisted_hz < 2 * drift_hz) {
    // The assistance's error changes slowly, so its change is the oscillator's.
    centre.clock_rate += assisted.clock_rate - last.assisted.clock_rate;
    drift_hz = assisted_hz / 2;
  } else {
    centre.clock_rate -= last.mean_ramp * kRampLastsS * std::expm1(-lost_s / kRampLastsS);
  }
  const double ride_hz = ridden_share == 0.5 ? centre_m_s.norm() / gnss::kWavelengthM : 0;
  const double limit_hz = drift_hz + kSpareHz + ride_hz;
  // A band that is too wide is covered by turns.
  if (const double beyond_hz = limit_hz - kWidestBankHz; beyond_hz > 0)
    centre.clock_rate += std::uniform_real_distribution<>(-beyond_hz, beyond_hz)(random) / gnss::kCarrierHz;
  return RoundPlan{rounded(centre),
                   SearchPlanner::bank(std::min(limit_hz, kWidestBankHz)),
                   {{integrity::kEnvelope.assistance_m, Tracker::kSameWindowS},
                    radius_m,
                    clock_m,
                    std::move(velocities_m_s)},
                   true};
}

}  // namespace canopy::device
