#include "relative_nav/clocks/own_delay.h"

namespace canopy::relative_nav {
namespace {

// As beside any ride.
constexpr double kNoiseSigmas = 2;
// A signal whose path changes faster than this has lost more than half of its power in a block.
constexpr double kUnseenMS = 5;
// Ranges show a slower ride that has lasted longer.
constexpr double kUnrangedS = 1;
constexpr LocalNs kLongestStepNs = 1500 * kNsPerMs;
// Longer than a silent partner is remembered.
constexpr std::size_t kMostEpochs = 35;
// Over more, the windows add up to more than a good fix can afford.
constexpr std::size_t kMostSeconds = 3;
// From the start of an epoch to the solved instant. A window's reach covers a steady ride for the rest.
constexpr double kInstantS = 0.43;

}  // namespace

// At speed v, the path changes by less than u a second over a stretch of 2 u d / v. The fastest ride adds
// that to what the window leaves open, and for a slower one the stretch is at most v times its time.
double IfRepeated::ride_m(double window_m, double distance_m) {
  constexpr double kFastestMS = 100;
  const double stretch_m2_s = 2 * kUnseenMS * distance_m;
  return std::max(window_m + stretch_m2_s / kFastestMS, std::sqrt(stretch_m2_s * kUnrangedS));
}

// Either side may be the one that rides. An antenna stands still, so the peers' way shows against it.
double IfRepeated::parted_m(double since_s, double ride_m_s) const {
  double own_m = 0;
  for (double start_s = -kInstantS; const Second& second : seconds) {
    const double from_s = std::max(since_s, start_s);
    own_m += second.reach_m * std::max((std::min(start_s + 1, 0.0) - from_s) / (1 - kInstantS), 1.0) +
             ride_m_s * std::max(start_s + second.gap_s - from_s, 0.0);
    if (since_s >= start_s) return std::max(own_m, second.crowd_m);
    start_s -= 1;
  }
  return INFINITY;
}

void OwnDelay::observe(std::span<const SignalTime> times, LocalNs instant) {
  instant_ = instant;
  delays_m_.clear();
  const auto own = std::ranges::find(times, kSelf, &SignalTime::slot);
  if (own == times.end()) return;
  for (const SignalTime& time : times) {
    // A signal that seems early shows wrong timestamps, which prove nothing.
    if (time.slot != kSelf)
      delays_m_.push_back(apart_m(*own, time) + kNoiseSigmas * std::sqrt(own->variance_m2));
  }
  std::ranges::sort(delays_m_);
}

// Wrong peers may share the repeater, or forge their times to match.
std::optional<double> OwnDelay::delay_m(int wrong_peers) const {
  if (delays_m_.empty()) return std::nullopt;
  return delays_m_[std::min<std::size_t>(wrong_peers, delays_m_.size() - 1)];
}

void OwnDelay::note(const Faults& faults) {
  // An epoch may be solved more than once.
  while (!history_.empty() && history_.front().instant > instant_ - kNsPerSecond / 2) history_.pop_front();
  if (faults.older_ride_before_s ||
      (!history_.empty() && instant_ - history_.front().instant > kLongestStepNs))
    history_.clear();
  if (faults.older_ride_before_s) return;
  double most_m = delay_m(faults.peers).value_or(0);
  if (std::ssize(delays_m_) <= faults.peers) {
    // No sound peer need have measured it, but beside a repeater the window shows how far the device went.
    if (history_.empty()) return;
    const double last_m = history_.front().delay_m;
    most_m = std::max(most_m, last_m + IfRepeated::ride_m(faults.own_ride_m, last_m));
  }
  history_.push_front({instant_, most_m, faults.own_ride_m, faults.own_gap_s, residual_});
  if (history_.size() > kMostEpochs) history_.pop_back();
}

// Under one repeater, two places are no further apart than their distances from it add up to. A repeater may
// also have begun after a ride, which must then have fitted into two windows.
IfRepeated OwnDelay::if_repeated(int wrong_peers, LocalNs since) const {
  IfRepeated result{delay_m(wrong_peers)};
  if (history_.empty() || history_.front().instant != instant_) return result;
  const std::optional<SkyPlace>& residual = history_.front().residual;
  double crowd_m = 0;
  for (std::size_t i = 0; residual && i < kMostSeconds && i + 1 < history_.size(); ++i) {
    const std::optional<SkyPlace>& before = history_[i + 1].residual;
    if (!before) break;
    crowd_m = std::max(crowd_m, (residual->position_m - before->position_m).norm() +
                                    kNoiseSigmas * std::sqrt(residual->variance_m2 + before->variance_m2));
    result.seconds.push_back(
        {IfRepeated::ride_m(history_[i].window_m, history_[i].delay_m), history_[i].gap_s, crowd_m});
  }
  double way_m = 0;
  for (double later_window_m = 0; const Epoch& epoch : history_) {
    way_m = std::max({way_m, history_.front().delay_m + epoch.delay_m, later_window_m + epoch.window_m});
    // The peers may have left this device instead, and so have come to agree with a distant antenna.
    if (residual && epoch.residual)
      way_m = std::max(way_m, (residual->position_m - epoch.residual->position_m).norm());
    later_window_m = epoch.window_m;
    if (epoch.instant > since) continue;
    result.way_m = way_m;
    break;
  }
  return result;
}

}  // namespace canopy::relative_nav
