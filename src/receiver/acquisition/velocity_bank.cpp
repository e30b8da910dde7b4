#include "acquisition/velocity_bank.h"

#include <algorithm>

#include "correlation/shape.h"

namespace canopy::device {
namespace {

// A faster oscillator lowers the Doppler shifts, so an approaching satellite lies in an earlier scan.
double bins_moved(const Satellite& satellite, const Vec2& velocity_m_s) {
  return -satellite.direction.head<2>().dot(velocity_m_s) / gnss::kWavelengthM / kGuessStepHz;
}

// Pilots need the velocity to 1 m/s, which one second barely gives, so rest is kept unless it fits clearly
// worse.
void refine(const Vec2& velocity_m_s, const Vec2& rest_m_s, Hit& hit) {
  constexpr double kVelocitySigmaMS = 5;
  constexpr double kRestLogOdds = 2.5;
  std::vector<const Patch*> patches(hit.patches.size());
  std::ranges::transform(hit.patches, patches.begin(), [](const Patch& patch) { return &patch; });
  Belief& prior = hit.belief;
  prior.mean.tail<2>() = rest_m_s;
  const PeakFit resting = fit_peaks(patches, prior, prior.mean);
  prior.mean.tail<2>() = velocity_m_s;
  prior.sigma.tail<2>().setConstant(kVelocitySigmaMS);
  const PeakFit moving = fit_peaks(patches, prior, prior.mean);
  prior.mean = moving.log_likelihood > resting.log_likelihood + kRestLogOdds ? moving.mean : resting.mean;
}

}  // namespace

void VelocityBank::add(const Guess& guess, std::vector<hal::LagProfile> profiles) {
  guesses_.push_back(guess);
  scans_.push_back(std::move(profiles));
}

long VelocityBank::bin_of(const Satellite& satellite, long bin, const Vec2& velocity_m_s) const {
  return std::clamp<long>(bin + std::lrint(bins_moved(satellite, velocity_m_s)), 0, std::ssize(scans_) - 1);
}

// The peak lies at `advance_m` in the profiles, and at the fractional `bin`.
Patch VelocityBank::patch_at(const Sky& sky, std::size_t satellite, double advance_m, double bin,
                             long base_bin) const {
  constexpr double kHalfWidth = (Patch::kBins - 1) / 2.0;
  Patch patch(Patch::Kind::kScans, sky[satellite], 0);
  const long lag = std::lround(advance_m / kLagM);
  const long last = std::lround(bin + kHalfWidth);
  for (int column = 0; column < Patch::kBins; ++column) {
    if (last - column >= 0 && last - column < std::ssize(scans_))
      copy_lags(scans_[last - column][satellite], lag, column, patch);
  }
  patch.centre_on(static_cast<double>(lag) * kLagM - advance_m,
                  (static_cast<double>(base_bin - last) + kHalfWidth) * kGuessStepHz);
  return patch;
}

std::optional<Hit> VelocityBank::best(const Reference& centre, const Sky& sky, const Lattice& lattice,
                                      std::span<const Vec2> velocities_m_s, double blocks) const {
  if (scans_.empty()) return std::nullopt;
  std::vector<std::vector<ProfileScores>> scores(scans_.size());
  std::ranges::transform(scans_, scores.begin(), [](const auto& profiles) { return scores_of(profiles); });
  const auto detector_for = [&](long bin, const Vec2& velocity_m_s) {
    std::vector<ProfileScores> chosen;
    chosen.reserve(sky.size());
    for (std::size_t s = 0; s < sky.size(); ++s)
      chosen.push_back(scores[bin_of(sky[s], bin, velocity_m_s)][s]);
    return CollectiveDetector(sky, std::move(chosen), blocks);
  };
  int best_sum = -1;
  long bin = 0;
  Vec2 velocity_m_s = Vec2::Zero();
  for (const Vec2& tried_m_s : velocities_m_s) {
    for (long tried = 0; tried < std::ssize(scans_); ++tried) {
      if (const int sum = detector_for(tried, tried_m_s).best_cell(lattice, best_sum + 1).sum; sum > best_sum)
        std::tie(best_sum, bin, velocity_m_s) = std::tuple(sum, tried, tried_m_s);
    }
  }
  const CollectiveDetector highest = detector_for(bin, velocity_m_s);
  const Detection detection = highest.refined(highest.within(lattice));
  const double cells = lattice.cells() * static_cast<double>(scans_.size() * velocities_m_s.size());
  if (Hit::margin_of(detection, cells) < Hit::kLeastMargin) return std::nullopt;

  // A strong signal scores as well on its Doppler sidelobes, and only its power tells them apart.
  double best_power = 0;
  for (const Vec2& tried_m_s : velocities_m_s) {
    for (long tried = 0; tried < std::ssize(scans_); ++tried) {
      if (const double power = detector_for(tried, tried_m_s).power(detection); power > best_power)
        std::tie(best_power, bin, velocity_m_s) = std::tuple(power, tried, tried_m_s);
    }
  }
  const CollectiveDetector detector = detector_for(bin, velocity_m_s);
  Hit hit(centre, guesses_[bin], detector, detection, cells);
  hit.is_refined = true;
  hit.knows_edge = lattice.clocks() < kClockCells;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    hit.patches.push_back(patch_at(sky, s, detector.advance_m(s, detection),
                                   static_cast<double>(bin) + bins_moved(sky[s], velocity_m_s), bin));
    hit.patches.back().blocks = blocks;
  }
  refine(velocity_m_s, velocities_m_s.front(), hit);
  return hit;
}

}  // namespace canopy::device
