#include "link/announcer.h"

#include <utility>

namespace canopy::link {
namespace {

// Hails come on top of the beacons to all, out of the budget's margin.
constexpr double kHailsShare = 0.8;
// With this, the number that have hailed triples in a link's delay, up to so large a crowd.
constexpr double kLongestHailWaitS = 1.7;
constexpr double kLargestHailingCrowd = 600;
// By this age a device knows its crowd, and so its share of the beacons to all.
constexpr LocalNs kNewcomerNs = 3 * kNsPerSecond;
// A long step is taken for a pause only after so long without one.
constexpr LocalNs kSteadyNs = 3 * kNsPerSecond;
// A link can take the first beacons of so many at once.
constexpr double kSmallCrowd = 128;

}  // namespace

// The wait stretches as other newcomers are heard.
bool Announcer::is_hail_due(LocalNs now, const Setting& setting) const {
  const double stretch = std::max(setting.newcomers / (kHailsShare * setting.crowd_to_all), 1.0);
  return !has_spoken_to_all_ && now - *started_at_ < kNewcomerNs &&
         to_s(now - *started_at_) >= hail_wait_s_ * stretch;
}

std::optional<Beacon> Announcer::tick(LocalNs now, const Setting& setting) {
  if (!started_at_) {
    started_at_ = ticked_at_ = now;
    due_at_ = now + to_ns(draw());
    credit_ = draw();
    credit_to_all_ = draw();
    // Few draw a short wait, so that a crowd that starts at once is heard before most of it has hailed.
    hail_wait_s_ =
        kLongestHailWaitS * std::log1p(draw() * kLargestHailingCrowd) / std::log1p(kLargestHailingCrowd);
  }
  // Devices that are paused together would otherwise all be due when they wake. But one that keeps waiting
  // for a core, or owes a small crowd its first beacon, puts none off. It would be taken for absent.
  if (const LocalNs step_began = std::exchange(ticked_at_, now); now - step_began > kLongestStepNs) {
    const bool was_steady = step_began - std::exchange(woke_at_, now) > kSteadyNs;
    const bool must_be_found = !first_sent_at_ && setting.crowd_to_all < kSmallCrowd * setting.rates.to_all;
    if (was_steady && !must_be_found) due_at_ = now + to_ns(draw());
  }
  if (!setting.is_air_free) return std::nullopt;

  Beacon beacon;
  if (is_hail_due(now, setting)) {
    beacon.is_to_all = beacon.is_hail = true;
  } else {
    if (now < due_at_) return std::nullopt;
    due_at_ = std::max(due_at_ + kNsPerSecond, now);
    const bool is_newcomer = now - *started_at_ < kNewcomerNs;
    credit_ += setting.rates.in_all;
    if (has_spoken_to_all_ || !is_newcomer) credit_to_all_ += setting.rates.to_all;
    if (credit_ < 1 && first_sent_at_) return std::nullopt;
    beacon.is_to_all = credit_to_all_ >= 1;
    credit_ -= std::floor(credit_);
    credit_to_all_ -= beacon.is_to_all ? 1 : 0;
  }
  has_spoken_to_all_ = has_spoken_to_all_ || beacon.is_to_all;
  first_sent_at_ = first_sent_at_.value_or(now);
  beacon.age_s =
      static_cast<int>(std::min<double>(std::round(to_s(now - *first_sent_at_)), Beacon::kMostAgeS));
  return beacon;
}

}  // namespace canopy::link
