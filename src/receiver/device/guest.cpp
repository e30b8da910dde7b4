#include "device/guest.h"

#include "device/ranging_pace.h"

namespace canopy::device {
namespace {

// A guest's doubt in the time already costs it the last grids, so it gives up this much of its margin for
// waking late.
constexpr double kHasteS = 0.02;
// A radio may take the rest of the second to start an exchange.
constexpr double kLatestRangingS = 0.96;
constexpr double kRoundS = (hal::kRangingsPerSecond - 1) * RangingPace::kRoundStepNs * 1e-9;
constexpr LocalNs kPauseNs = 100 * kNsPerMs;

}  // namespace

void Guest::check_time(LocalNs now) {
  if (!clock_.sure() && navigator_.tracker().knows_time()) navigator_.borrow_time(std::nullopt, now);
}

void Guest::open_epoch(LocalNs now) {
  for (const link::HostTime& time : link_.guest().take_times()) clock_.add(time);
  clock_.update(now, [this](std::span<const DeviceId> hosts) { return navigator_.most_wrong_among(hosts); });
  navigator_.borrow_time(clock_.sure(), now);
  link_.guest().favour(partners_.favourites(link_.peers()));
  link_.guest().want_predictions(navigator_.records().needs_predictions());
}

// A guest has only its ranges to limit a ride, so it makes all at once, as late as brings the results back.
// Whatever its clock lags, none may be further from the fix's instant than it seems.
EpochPlan Guest::plan(Situation situation, const Budget& budget, double result_delay_s) const {
  const double lag_s = navigator_.tracker().lag_s();
  situation.lead_s -= std::min(kHasteS, lag_s);
  EpochPlan plan = plan_epoch(std::move(situation), budget);
  plan.takes_signal = false;
  plan.ranging = {std::min(plan.table.fuse_s - result_delay_s - kRoundS, kLatestRangingS - lag_s / 2),
                  RangingPace::kRoundStepNs};
  // Its passes must not wait to be read.
  plan.closes_after_deadline = false;
  return plan;
}

DeviceId Guest::next_host(LocalNs now) {
  const DeviceId host = partners_.next(link_.guest().ranging_hosts(now), now);
  if (host != 0) link_.guest().note_ranging(host, now);
  return host;
}

bool Guest::was_stopped(LocalNs waited_ns, LocalNs now) const {
  return !clock_.is_steady(now) || waited_ns > kPauseNs;
}

}  // namespace canopy::device
