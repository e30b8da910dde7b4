#include "relative_nav/clocks/stamp_check.h"

namespace canopy::relative_nav {
namespace {

constexpr double kSigmas = 5;
// Twice the echo delay of an ordinary venue, which one device's clock takes up and another's may not.
constexpr double kEchoesM = 30;
// A faint find that is true gives a time more often than once in so many epochs.
constexpr int kMostUnseenEpochs = 5;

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
                     square(position.sigma_m) + clocks.of(*slot).phase_m2, position.is_confirmed});
  }
  return times;
}

// A signal gives the time only within a millisecond.
double apart_m(const SignalTime& a, const SignalTime& b) {
  const LocalNs rest_ns = std::abs(a.middle - b.middle) % kNsPerMs;
  return static_cast<double>(std::min(rest_ns, kNsPerMs - rest_ns)) * 1e-9 * kLightSpeed;
}

// Without its peers' clocks a faint device may never have a time to compare again.
void StampCheck::lift_unfounded(Survey& survey, const SlotSet& renewed, std::span<const SignalTime> times) {
  for (int slot = 0; slot < kSlots; ++slot) {
    std::optional<int>& unseen = unseen_epochs_[slot];
    if (renewed[slot]) unseen.reset();
    if (!unseen) continue;
    unseen = std::ranges::count(times, slot, &SignalTime::slot) > 0 ? 0 : *unseen + 1;
    if (*unseen < kMostUnseenEpochs) continue;
    unseen.reset();
    disagreed_[slot] = false;
    survey.refute_timestamps(slot, false);
  }
}

void StampCheck::run(Survey& survey, const SlotSet& renewed, std::span<const SignalTime> times) {
  disagreed_ &= ~renewed;
  lift_unfounded(survey, renewed, times);
  if (times.size() < 2) return;
  for (const SignalTime& time : times) {
    const auto agreeing =
        std::ranges::count_if(times, [&](const SignalTime& other) { return agree(time, other); });
    const bool disagrees = 2 * agreeing <= std::ssize(times);
    // A jump of the oscillator makes it disagree once.
    const bool is_refuted = disagrees && disagreed_[time.slot];
    const bool was_sure = survey.node(time.slot).refuted_timestamps && !unseen_epochs_[time.slot];
    unseen_epochs_[time.slot] =
        is_refuted && !time.is_confirmed && !was_sure ? std::optional(0) : std::nullopt;
    survey.refute_timestamps(time.slot, is_refuted);
    disagreed_[time.slot] = disagrees;
  }
}

}  // namespace canopy::relative_nav
