#include "fusion/gate.h"

#include <Eigen/Cholesky>
#include <algorithm>

#include "base/safeguard.h"

namespace canopy::device {
namespace {

// A sound device passes this chi-square of three degrees of freedom 999 times in 1,000.
constexpr double kGateChi2 = 16.3;
constexpr int kMostPasses = 5;
// One such device outweighs a whole cluster of the others, since weights go with the square of power.
constexpr double kFarStronger = 8;
// Two devices that disagree cannot tell which is wrong.
constexpr std::size_t kLeastToGate = 3;

// The weighted slopes of one device's slices, in east, north and clock.
struct Score {
  Vec3 sum = Vec3::Zero();
  Mat3 covariance = 1e-12 * Mat3::Identity();

  double chi2() const { return sum.dot(covariance.ldlt().solve(sum)); }
};

// For each device, the chi-square of the test that its signal is elsewhere in east, north or clock. It needs
// no knowledge of the power. A pilot that is far off has no slope left and only adds noise, so the wide peaks
// are also tested by themselves.
std::vector<double> misfits(Contributions contributions, const Sky& sky, const Gated& gated) {
  const Joint& joint = gated.joint;
  std::vector<Score> wide(contributions.size());
  std::vector<Score> pilots(contributions.size());
  // Wrong devices raise the measured scatter, and must not hide in it.
  const double scatter_m2 = std::min(joint.scatter_m2.expected, square(venue_limits(sky).echo_scatter_m) / 2);
  const double gps_sharpness = gps_shape().sharpness();
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!joint.images[s].readable) continue;
    const PeakProbe prober(joint.images[s]);
    const Vec3 gradient(sky[s].direction.x(), sky[s].direction.y(), 1);
    const Mat3 outer = gradient * gradient.transpose();
    // The kept are in the order of all.
    for (std::size_t i = 0, next_kept = 0; i < contributions.size(); ++i) {
      const bool is_kept = next_kept < gated.kept.size() && gated.kept[next_kept] == contributions[i];
      next_kept += is_kept ? 1 : 0;
      const ShiftedSlice& slice = contributions[i]->slices[s];
      if (!slice.usable) continue;
      const Probe probe = is_kept ? joint.probe(next_kept - 1, s) : prober(*contributions[i], s);
      const double variance = probe.noise_variance + probe.scatter_gain * scatter_m2;
      const double weight = slice.level * slice.shape->sharpness() / (gps_sharpness * variance);
      Score& score = (slice.shape->has_side_peaks() ? pilots : wide)[i];
      score.sum += weight * probe.slope * gradient;
      score.covariance += square(weight) * variance * outer;
    }
  }
  std::vector<double> result;
  result.reserve(contributions.size());
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    const Score all{wide[i].sum + pilots[i].sum, wide[i].covariance + pilots[i].covariance};
    result.push_back(std::max(all.chi2(), wide[i].chi2()));
  }
  return result;
}

// Far stronger devices draw the sum's peaks onto their own and then fit best, so the first sum leaves them
// out if they could all be wrong. They are tried against it like the rest.
std::vector<const Contribution*> first_guess(Contributions contributions) {
  std::vector<const Contribution*> all(contributions.begin(), contributions.end());
  const std::size_t suspects = integrity::fifth_of(all.size());
  if (suspects == 0) return all;
  std::vector<const Contribution*> ranked = all;
  std::ranges::sort(ranked, std::greater(), &Contribution::peak_power);
  const double limit = kFarStronger * ranked[suspects]->peak_power;
  std::erase_if(all, [&](const Contribution* each) { return each->peak_power > limit; });
  return all;
}

}  // namespace

Gated gate(Contributions contributions, const Sky& sky) {
  Gated gated{first_guess(contributions), {}};
  gated.joint = join(gated.kept, sky.size(), venue_limits(sky));
  if (!CANOPY_SAFEGUARD(gate_misfits, contributions.size() >= kLeastToGate)) return gated;
  for (int pass = 0; pass < kMostPasses; ++pass) {
    // Wrong devices pull the sum towards them and make sound ones look wrong, so the worst go first and
    // every device is tried again on each pass.
    const std::vector<double> misfit = misfits(contributions, sky, gated);
    double worst_kept = 0;
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      if (std::ranges::find(gated.kept, contributions[i]) != gated.kept.end())
        worst_kept = std::max(worst_kept, misfit[i]);
    }
    const double limit = std::max(kGateChi2, pass + 1 < kMostPasses ? worst_kept / 2.5 : 0);
    std::vector<const Contribution*> kept;
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      if (misfit[i] <= limit) kept.push_back(contributions[i]);
    }
    if (kept == gated.kept) break;
    gated.kept = std::move(kept);
    gated.joint = join(gated.kept, sky.size(), venue_limits(sky));
  }
  return gated;
}

}  // namespace canopy::device
