#include "generator/correlator/scan_energy.h"

#include <algorithm>

#include "generator/correlator/peak_shape.h"

namespace canopy::generator {
namespace {

constexpr int kLags = hal::kSamplesPerMs;
// A leak with less mean power than this, in a block's noise, has peaks under a tenth of it.
constexpr float kFaintLeak = 0.01F;
constexpr double kMostDriftChips = 0.25;
// Over this many lags, every second one falls within 0.03 chips of the same place in its chip.
constexpr int kLagsInRun = 64;

// In units of a full block's noise amplitude.
Complex block_gain(const Term& term) {
  return (term.gain[0] + term.gain[1] + term.gain[2] + term.gain[3]) / 2.0F;
}

}  // namespace

float ScanEnergy::add(std::span<const Term> terms, float fill) {
  float measured = fill;
  for (const Term& term : terms) measured += floor_share(term) * std::norm(block_gain(term));
  const float scale = fill / measured;
  add_peak(terms, scale);
  for (const Term& term : terms) {
    const float power = scale * std::norm(block_gain(term));
    if (term.kind == Term::Kind::kLeak && power * floor_share(term) > kFaintLeak) {
      hold_leak(term, power);
    } else {
      flat_ += power * floor_share(term);
    }
  }
  return scale * fill;
}

void ScanEnergy::add_peak(std::span<const Term> terms, float scale) {
  const auto first = std::ranges::find(terms, Term::Kind::kPeak, &Term::kind);
  if (first == terms.end()) return;
  const std::span<const Term> rays(first, kRays);
  const auto [early, late] = std::ranges::minmax_element(rays, {}, &Term::lag_chips);
  const auto from = static_cast<int>(std::floor((-late->lag_chips - kPeakReachChips) / hal::kLagChips));
  const auto to = static_cast<int>(std::ceil((kPeakReachChips - early->lag_chips) / hal::kLagChips));
  const PeakShape& shape = PeakShape::of_gps();
  std::array<Complex, kRays> gains;
  std::ranges::transform(rays, gains.begin(), block_gain);
  for (int lag = from; lag < to; ++lag) {
    Complex sum = 0;
    for (int ray = 0; ray < kRays; ++ray)
      sum += gains[ray] * shape.at(rays[ray].lag_chips + lag * hal::kLagChips);
    energy_[lag & (kLags - 1)] += scale * std::norm(sum);
  }
}

void ScanEnergy::hold_leak(const Term& term, float power) {
  auto leak = std::ranges::find_if(leaks_, [&](const Leak& each) {
    return each.values == term.leak && std::abs(term.lag_chips - each.first_lag_chips) < kMostDriftChips;
  });
  if (leak == leaks_.end()) leak = leaks_.insert(leak, {term.leak, term.lag_chips});
  leak->power += power;
  leak->weighted_drift_chips += power * (term.lag_chips - leak->first_lag_chips);
}

void ScanEnergy::add_leak(const Leak& leak) {
  constexpr int kWeights = 2 * kLeakReachChips;
  const double origin = leak.first_lag_chips + leak.weighted_drift_chips / leak.power + 2 * gnss::kCodeChips;
  for (int run = 0; run < kLags; run += kLagsInRun) {
    for (int first = run; first < run + 2; ++first) {
      const double chips = origin + (first + kLagsInRun / 2.0) * hal::kLagChips - kLagsInRun / 4.0;
      const int chip = static_cast<int>(chips) - kLeakReachChips + 1;
      std::array<Complex, kLagsInRun / 2 + kWeights> near;
      for (int k = 0; k < std::ssize(near); ++k) near[k] = (*leak.values)[(chip + k) % gnss::kCodeChips];
      std::array<float, kWeights> weights{};
      for (int k = 0; k < kWeights; ++k) weights[k] = PeakShape::of_gps().at(chips - chip - k);
      for (int step = 0; step < kLagsInRun / 2; ++step) {
        Complex sum = 0;
        for (int k = 0; k < kWeights; ++k) sum += weights[k] * near[step + k];
        energy_[first + 2 * step] += static_cast<float>(leak.power) * std::norm(sum);
      }
    }
  }
}

const hal::LagProfile& ScanEnergy::finish() {
  for (const Leak& leak : leaks_) add_leak(leak);
  for (float& energy : energy_) energy += flat_;
  leaks_.clear();
  flat_ = 0;
  return energy_;
}

}  // namespace canopy::generator
