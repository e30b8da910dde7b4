#include "integrity/venue_noise.h"

namespace canopy::integrity {
namespace {

// Excess paths and standing echoes wander over about this many epochs, which then count as one.
constexpr double kWanderEpochs = 60;
// A device moves on to other halls, so the residuals of about this many are kept.
constexpr double kMemoryEpochs = 300;
// A sum whose variances have changed by this factor is made of other devices or other signal.
constexpr double kMostChange = 1.5;
constexpr double kUnlikeMemoryEpochs = 3;
// The accuracy follows a change of the venue sooner, and noise renews a part of its residuals in every epoch.
constexpr double kScatterMemoryEpochs = 60;
constexpr double kScatterWanderEpochs = 10;
// An epoch whose ranges are vague speaks against a storm though it could not show one, so the evidence falls
// more slowly than it rises.
constexpr double kStormRiseEpochs = 2;
constexpr double kStormFallEpochs = 16;
// One epoch of false peaks must not widen the bounds of many.
constexpr double kMostStormEvidence = 10;

double typical_overbound_m2(std::span<const Pseudorange> ranges) {
  double information = 0;
  for (const Pseudorange& range : ranges) information += 1 / range.fit_m2();
  return static_cast<double>(ranges.size()) / information;
}

}  // namespace

bool VenueNoise::is_like(std::span<const Pseudorange> ranges) const {
  const double ratio = typical_overbound_m2(ranges) / overbound_m2_;
  return ratio < kMostChange && ratio > 1 / kMostChange;
}

// The factors are relative to the expected variances, so they outlast a change of the sum.
void VenueNoise::learn_scatter(std::span<const Pseudorange> ranges, double time_limit_s) {
  const VarianceFactors factors = earlier_.scatter.factors();
  const Scatter scatter = scatter_of(ranges, best_fit(ranges, time_limit_s, factors), factors);
  earlier_.scatter =
      Scatter{}.plus(earlier_.scatter, 1 - 1 / kScatterMemoryEpochs).plus(scatter, 1 / kScatterWanderEpochs);
}

void VenueNoise::learn(std::span<const Pseudorange> ranges, double time_limit_s) {
  const Misfit misfit = misfit_of(ranges, time_limit_s);
  if (misfit.freedom == 0) return;
  learn_scatter(ranges, time_limit_s);
  // A short spell of other ranges is passed over. A long one takes the memory's place.
  const bool like = is_like(ranges);
  const double kept = 1 - 1 / (like ? kMemoryEpochs : kUnlikeMemoryEpochs);
  Misfit& sum = earlier_.misfit;
  sum = {kept * sum.chi2, kept * sum.freedom};
  earlier_.epochs *= kept;
  if (!like && sum.freedom > 1) return;
  if (!like) earlier_ = {{}, earlier_.scatter};
  overbound_m2_ = std::lerp(overbound_m2_, typical_overbound_m2(ranges), like ? 1 / kWanderEpochs : 1);
  sum = {sum.chi2 + misfit.chi2 / kWanderEpochs, sum.freedom + misfit.freedom / kWanderEpochs};
  earlier_.noise_share = std::lerp(earlier_.noise_share, noise_share_of(ranges), 1 / ++earlier_.epochs);
}

Earlier VenueNoise::earlier(std::span<const Pseudorange> ranges) const {
  return is_like(ranges) ? earlier_ : Earlier{{}, earlier_.scatter};
}

void StormMemory::learn(std::span<const Pseudorange> ranges, double time_limit_s, double by_misfit) {
  const double evidence = std::clamp(std::max(storm_evidence(ranges, time_limit_s), by_misfit),
                                     -kMostStormEvidence, kMostStormEvidence);
  if (std::isnan(evidence)) return;
  evidence_ =
      std::lerp(evidence_, evidence, 1 / (evidence > evidence_ ? kStormRiseEpochs : kStormFallEpochs));
}

Earlier StormMemory::added_to(Earlier earlier, double by_misfit) const {
  earlier.storm = std::max(evidence_, by_misfit);
  earlier.ionosphere = measured_;
  return earlier;
}

}  // namespace canopy::integrity
