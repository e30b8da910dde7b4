#include "steering/resume_plan.h"

#include "steering/likely_carrier.h"

namespace canopy::device {
namespace {

// By then the carrier may be anywhere in the usual limit of an oscillator.
constexpr double kLongestLossS = 900;
// The place is summed as far as a fast metro goes. Satellites that stand out are found much further off.
constexpr double kTrainMS = 35;
constexpr double kMostRadiusM = 5000;
// A peer with a fix is no further off than a link reaches.
constexpr double kByPeersM = 500;
// A train is no faster than this where a station's signal begins. Velocities this far apart lose 0.3 dB.
constexpr double kPullingInMS = 12;
constexpr double kVelocityStepMS = 6;
// The bank allows for this much Doppler shift from a velocity, beside the last ride's.
constexpr double kSpareHz = 50;
// Fourteen scans, which cost about two fixes among forty.
constexpr double kWidestBankHz = 7 * kGuessStepHz;
// An oscillator's ramp follows its temperature, and keeps its trend for about a minute. In most tunnels the
// rate then ends within this share of the worst drift from where that trend leads.
constexpr double kRampLastsS = 60;
constexpr double kUsualDriftShare = 0.6;
// The error of the code's rate, behind a tuner whose offset has only just been measured.
constexpr double kCodeRateErrorMS = 15;

// After a restart only the assistance gives the time, and it may be wrong.
constexpr double kRestartedTimeS = 2.5;
// Sums of all satellites in a round, which take about 7 ms.
constexpr double kMostSums = 1.6e8;

void add_disc(const Vec2& middle_m_s, double radius_m_s, std::vector<Vec2>& velocities_m_s) {
  const Lattice disc({}, radius_m_s, kVelocityStepMS);
  for (const Vec2& point_m_s : disc.points()) {
    const auto is_near = [&](const Vec2& m_s) {
      return (m_s - middle_m_s - point_m_s).norm() < kVelocityStepMS / 2;
    };
    if (std::ranges::none_of(velocities_m_s, is_near)) velocities_m_s.emplace_back(middle_m_s + point_m_s);
  }
}

// The likeliest first: rest, the last ride, others on its heading, those around it, and slow ones anywhere.
std::vector<Vec2> likely_velocities_m_s(const Vec2& ride_m_s) {
  std::vector<Vec2> velocities_m_s{Vec2::Zero()};
  add_disc(ride_m_s, 0, velocities_m_s);
  const auto steps = static_cast<int>(
      (std::fmin(ride_m_s.norm(), integrity::kEnvelope.ride_m_s) + kPullingInMS) / kVelocityStepMS);
  for (int step = 1; step <= steps; ++step)
    add_disc(step * kVelocityStepMS * ride_m_s.normalized(), 0, velocities_m_s);
  add_disc(ride_m_s, kVelocityStepMS, velocities_m_s);
  add_disc(Vec2::Zero(), kPullingInMS, velocities_m_s);
  return velocities_m_s;
}

// Moves the centre to the middle of where the device can be, and gives the ride that it is likeliest to be
// on.
Vec2 choose_place(const LastFix& last, const Tracker& tracker, const Reference& assisted,
                  const std::optional<Reference>& peers_place, RoundPlan& plan) {
  const hal::Assistance& assistance = tracker.assistance();
  const double lost_s = last.age_s(assisted);
  Vec2 ride_m_s = last.reference.velocity_m_s - last.assisted.value_or(assisted).velocity_m_s;
  double& radius_m = plan.limits.radius_m;
  radius_m = std::min(kNearbyM + std::max(kTrainMS, ride_m_s.norm()) * lost_s, kMostRadiusM);
  Vec3 travel_m = last.assisted.value_or(last.reference).offset_to(assisted);
  if (peers_place) {
    travel_m = last.reference.offset_to(*peers_place);
    radius_m = kByPeersM;
    plan.is_at_peers = true;
    // Peers at rest may be on the platform.
    const Vec2 peers_m_s = peers_place->velocity_m_s - assisted.velocity_m_s;
    if (peers_m_s.norm() > kVelocityStepMS / 2) ride_m_s = peers_m_s;
  } else if (assistance.position_follows) {
    radius_m = std::clamp(assistance.position_limit_m, kNearbyM, last.assisted ? radius_m : kMostRadiusM);
    ride_m_s = tracker.assisted_ride_m_s();
  } else {
    travel_m.head<2>() = ride_m_s.normalized() * std::min(ride_m_s.norm() * lost_s, radius_m) / 2;
  }
  // No line climbs so far, so the barometer or the assistance is wrong.
  if (std::abs(travel_m.z()) > kNearbyM) travel_m.z() = 0;
  plan.centre = plan.centre.moved(travel_m);
  return ride_m_s;
}

// Moves the centre's clock rate to its likeliest value, and gives how far the carrier usually is from that.
double predict_carrier_hz(const LastFix& last, const hal::Assistance& assistance, const Reference& assisted,
                          RoundPlan& plan) {
  const double lost_s = last.age_s(assisted);
  const double ramp_hz_s = std::max(kUsualRampHzPerS, std::abs(last.mean_ramp) * gnss::kCarrierHz);
  const double drift_hz = kUsualDriftShare * ramp_hz_s * lost_s;
  if (!last.assisted) return drift_hz;
  plan.limits.clock_m = kNearbyM + (kCodeRateErrorMS + ramp_hz_s * lost_s * gnss::kWavelengthM / 2) * lost_s;
  if (const double assisted_hz = assisted_limit_hz(assistance) / 2; assisted_hz < drift_hz) {
    // The assistance's error changes slowly, so its change is the oscillator's.
    plan.centre.clock_rate += assisted.clock_rate - last.assisted->clock_rate;
    return assisted_hz;
  }
  plan.centre.clock_rate -= last.mean_ramp * kRampLastsS * std::expm1(-lost_s / kRampLastsS);
  return drift_hz;
}

}  // namespace

double LastFix::age_s(const Reference& now) const {
  return assisted ? std::round(reference.since_middle_s(now.middle))
                  : static_cast<double>(now.epoch) - static_cast<double>(reference.epoch);
}

bool LastFix::is_recent(const Reference& now) const { return age_s(now) >= 1 && age_s(now) <= kLongestLossS; }

std::optional<RoundPlan> plan_resume(const LastFix& last, const Tracker& tracker, Epoch epoch,
                                     const std::optional<Reference>& peers_place, std::mt19937_64& random) {
  const Reference assisted = tracker.assisted(epoch);
  if (!last.is_recent(assisted) || tracker.slept_s() > 0 ||
      !is_oscillators_rate(last.reference.clock_rate, tracker.assistance()))
    return std::nullopt;
  RoundPlan plan{last.reference, {}, {{integrity::kEnvelope.assistance_m, Tracker::kSameWindowS}}, true};
  Reference& centre = plan.centre;
  if (last.assisted) {
    centre =
        centre.for_epoch(centre.epoch + std::llround(centre.since_middle_s(tracker.clock(epoch).middle)));
  } else {
    // The edges of the bits are unknown, so each round tries another.
    constexpr int kEdgeStepMs = 7;
    std::tie(centre.epoch, centre.middle) = std::tuple(assisted.epoch, assisted.middle);
    centre.advance_clock(static_cast<double>((assisted.epoch % 3 - 1) * kEdgeStepMs) * 1e-3);
    plan.limits.far.time_s = std::max(tracker.assistance().time_limit_s, kRestartedTimeS);
  }
  centre.clock_ramp = 0;

  const Vec2 ride_m_s = choose_place(last, tracker, assisted, peers_place, plan);
  // Half the ride puts both rest and that ride within the bank. A faster one takes turns with rest.
  const bool is_shown = tracker.assistance().position_follows;
  const bool spans_both = !is_shown && ride_m_s.norm() < kTrainMS;
  const Vec2 centre_m_s = ride_m_s * (spans_both ? 0.5 : is_shown || random() % 2 == 0 ? 1 : 0);
  centre.velocity_m_s = assisted.velocity_m_s + centre_m_s;

  const double limit_hz =
      (peers_place ? 2 : 1) * predict_carrier_hz(last, tracker.assistance(), assisted, plan) + kSpareHz +
      (spans_both ? centre_m_s.norm() / gnss::kWavelengthM : 0);
  // A band that is too wide is covered by turns. Peers with a signal show that a wider one is worth its cost.
  const double widest_hz = (peers_place ? 2 : 1) * kWidestBankHz;
  if (const double beyond_hz = limit_hz - widest_hz; beyond_hz > 0)
    centre.clock_rate += std::uniform_real_distribution<>(-beyond_hz, beyond_hz)(random) / gnss::kCarrierHz;
  centre = rounded(centre);
  plan.guesses = SearchPlanner::bank(std::min(limit_hz, widest_hz));

  const double sums =
      SearchRound::sums_of_guess(plan.limits) * static_cast<double>(plan.guesses.guesses.size());
  for (const Vec2& m_s : likely_velocities_m_s(ride_m_s)) {
    if (sums * static_cast<double>(plan.limits.velocities_m_s.size()) > kMostSums) break;
    plan.limits.velocities_m_s.emplace_back(m_s - centre_m_s);
  }
  return plan;
}

}  // namespace canopy::device
