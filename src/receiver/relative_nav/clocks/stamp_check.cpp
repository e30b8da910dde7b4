#include "relative_nav/clocks/stamp_check.h"

namespace canopy::relative_nav {
namespace {

constexpr double kSigmas = 5;
// Twice the echo delay of an ordinary venue, which one device's clock takes up and another's may not.
constexpr double kEchoesM = 30;

bool agree(const SignalTime& a, const SignalTime& b) {
  return apart_m(a, b) < kEchoesM + kSigmas * std::sqrt(a.variance_m2 + b.variance_m2);
}

}  // namespace

std::vector<SignalTime> signal_times(const Survey& survey, const Clocks& clocks,
                                     std::span<const SkyPosition> sky) {
  std::vector<SignalTime> times;
  for (const SkyPosition& position : sky) {
    const std::optional<int> slot = survey.slot_of(position.device);
    if (!slot || !position.middle || !clocks.of(*slot).known) continue;
    times.push_back({*slot, *position.middle - survey.node(*slot).base_ns.value_or(0),
                     square(position.sigma_m) + clocks.of(*slot).phase_m2});
  }
  return times;
}

// A signal gives the time only within a millisecond.
double apart_m(const SignalTime& a, const SignalTime& b) {
  const LocalNs rest_ns = std::abs(a.middle - b.middle) % kNsPerMs;
  return static_cast<double>(std::min(rest_ns, kNsPerMs - rest_ns)) * 1e-9 * kLightSpeed;
}

void StampCheck::run(Survey& survey, const SlotSet& renewed, std::span<const SignalTime> times) {
  disagreed_ &= ~renewed;
  if (times.size() < 2) return;
  for (const SignalTime& time : times) {
    const auto agreeing =
        std::ranges::count_if(times, [&](const SignalTime& other) { return agree(time, other); });
    const bool disagrees = 2 * agreeing <= std::ssize(times);
    // A jump of the oscillator makes it disagree once.
    survey.refute_timestamps(time.slot, disagrees && disagreed_[time.slot]);
    disagreed_[time.slot] = disagrees;
  }
}

}  // namespace canopy::relative_nav
