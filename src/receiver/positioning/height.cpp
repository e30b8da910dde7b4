#include "positioning/height.h"

#include "fusion/accuracy.h"

namespace canopy::device {
namespace {

constexpr double kMostRiseSigmaM = 12;
// Two heights that are further apart than this contradict each other.
constexpr double kMostSigmas = 3;
constexpr double kSigmas95 = 1.96;

bool is_pool(const Sums& sums, const Sum& sum) { return sums.pool && &sum == &*sums.pool; }

}  // namespace

bool is_rise_in_doubt(const Setting& setting, const Sums& sums) {
  return sums.pool && setting.geometry().expected_up_m2 > square(kMostRiseSigmaM);
}

// The solution has weighed the barometer against the pool's signal as if the rise between them were exact.
double up_m(const Setting& setting, const Sums& sums, const Sum& sum) {
  const Solution& solution = sum.solution;
  const Priors& priors = setting.priors;
  if (!is_pool(sums, sum) || !is_rise_in_doubt(setting, sums) || !priors.up_m) return solution.position_m.z();
  const double by_pool_m2 = square(solution.signal_up_sigma_m) + setting.geometry().expected_up_m2;
  const double both_m2 = by_pool_m2 + square(priors.up_sigma_m);
  const double apart_m = *priors.up_m - solution.signal_up_m;
  const bool agrees = square(apart_m) < square(kMostSigmas) * both_m2 && std::isfinite(both_m2);
  return agrees ? solution.signal_up_m + apart_m * by_pool_m2 / both_m2 : solution.position_m.z();
}

double height95_by_signals_m(const Setting& setting, const Sums& sums, const Sum& sum) {
  const double fix_m = up_m(setting, sums, sum);
  const double rise_m2 = is_pool(sums, sum) ? setting.geometry().expected_up_m2 : 0;
  const double by_sum_m = height95_by_signal_m(sum.solution, rise_m2, fix_m);
  if (!sums.own || sums.own->solution.used.size() < kLeastSatellites) return by_sum_m;
  // The own signal needs no barometer. Where it contradicts the fix, either may be right.
  const Solution& own = sums.own->solution;
  const double apart_m = std::abs(fix_m - own.signal_up_m);
  const bool contradicts =
      apart_m > kMostSigmas * std::hypot(own.signal_up_sigma_m, sum.solution.signal_up_sigma_m);
  return contradicts ? std::max(by_sum_m, apart_m + kSigmas95 * own.signal_up_sigma_m) : by_sum_m;
}

}  // namespace canopy::device
