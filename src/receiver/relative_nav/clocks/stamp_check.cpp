#include "relative_nav/clocks/stamp_check.h"

namespace canopy::relative_nav {
namespace {

constexpr double kSigmas = 5;
// Twice the echo delay of an ordinary venue, which one device's clock takes up and another's may not.
constexpr double kEchoesM = 30;

struct Reading {
  int slot;
  LocalNs middle;  // on this device's oscillator, by the timestamps
  double variance_m2;
};

// A signal gives the time only within a millisecond.
bool agree(const Reading& a, const Reading& b) {
  const LocalNs rest_ns = std::abs(a.middle - b.middle) % kNsPerMs;
  const auto apart_ns = static_cast<double>(std::min(rest_ns, kNsPerMs - rest_ns));
  return apart_ns * 1e-9 * kLightSpeed < kEchoesM + kSigmas * std::sqrt(a.variance_m2 + b.variance_m2);
}

}  // namespace

void StampCheck::run(Survey& survey, const Clocks& clocks, const SlotSet& renewed,
                     std::span<const SkyPosition> sky) {
  disagreed_ &= ~renewed;
  std::vector<Reading> readings;
  for (const SkyPosition& position : sky) {
    const std::optional<int> slot = survey.slot_of(position.device);
    if (!slot || !position.middle || !clocks.of(*slot).known) continue;
    readings.push_back({*slot, *position.middle - survey.node(*slot).base_ns.value_or(0),
                        square(position.sigma_m) + clocks.of(*slot).phase_m2});
  }
  if (readings.size() < 2) return;
  for (const Reading& reading : readings) {
    const auto agreeing =
        std::ranges::count_if(readings, [&](const Reading& other) { return agree(reading, other); });
    const bool disagrees = 2 * agreeing <= std::ssize(readings);
    // A jump of the oscillator makes it disagree once.
    survey.refute_timestamps(reading.slot, disagrees && disagreed_[reading.slot]);
    disagreed_[reading.slot] = disagrees;
  }
}

}  // namespace canopy::relative_nav
