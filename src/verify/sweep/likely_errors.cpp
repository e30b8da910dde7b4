#include "sweep/likely_errors.h"

#include <fmt/format.h>

#include "check/promises.h"

namespace canopy::sweep {
namespace {

constexpr double kSureConfidence = 0.99;
constexpr std::uint64_t kLeastMisses = 50;

bool deceives(const world::Event& event) {
  using enum world::EventKind;
  return std::ranges::count(std::array{kLiar, kRepeater, kForge, kBadRanging, kStorm}, event.kind) > 0;
}

}  // namespace

void check_likely_errors(const world::Scenario& scenario, const SecondsByDevice& devices,
                         check::Tally& tally) {
  if (std::ranges::any_of(scenario.events, deceives)) return;
  check::Rate far_out;
  check::Rate too_sure;
  for (const auto& [device, seconds] : devices) {
    for (const auto& [epoch, second] : seconds) {
      if (!second.fix || !second.covered) continue;
      far_out.add(second.error_h_m > 2 * second.radius95_m);
      if (second.confidence >= kSureConfidence) too_sure.add(second.error_h_m > check::kGoodErrorM);
    }
  }
  const auto hold = [&](const check::Rate& misses, std::string_view what) {
    if (misses.hits >= kLeastMisses && 2 * misses.hits > misses.of)
      tally.breach(check::promise::kLikelyError, fmt::format("{} of {} {}", misses.hits, misses.of, what));
  };
  hold(far_out, "fixes err by over twice radius95_m");
  hold(too_sure, "fixes with a confidence of 0.99 err by over 15 m");
}

}  // namespace canopy::sweep
