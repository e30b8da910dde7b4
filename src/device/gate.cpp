#include "device/gate.h"

#include <Eigen/Cholesky>

#include "device/statistics.h"

namespace canopy::device {
namespace {

// A sound device passes this chi-square of three degrees of freedom 999 times in 1,000.
constexpr double kGateChi2 = 16.3;
constexpr int kMostPasses = 5;
// Two devices that disagree cannot tell which is wrong.
constexpr std::size_t kLeastToGate = 3;

std::vector<double> misfits(Contributions contributions, const Sky& sky, const Joint& joint) {
  std::vector<double> result;
  for (const Pull& pull : pulls(contributions, sky, joint)) result.push_back(pull.misfit());
  return result;
}

}  // namespace

double Pull::misfit() const { return score.dot(covariance.ldlt().solve(score)); }

std::vector<Pull> pulls(Contributions contributions, const Sky& sky, const Joint& joint) {
  std::vector<Pull> result(contributions.size());
  const double scatter_m2 = std::min(joint.scatter_m2, 4 * kTypicalScatterM2);
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!joint.images[s].readable) continue;
    const Prober prober(joint.images[s]);
    const Vec3 gradient(sky[s].direction.x(), sky[s].direction.y(), 1);
    const Mat3 outer = gradient * gradient.transpose();
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      const ShiftedSlice& slice = contributions[i]->slices[s];
      if (!slice.usable) continue;
      const Probe probe = prober(*contributions[i], s);
      const double variance = probe.noise_variance + probe.scatter_gain * scatter_m2;
      const double weight = slice.level / variance;
      Pull& pull = result[i];
      pull.score += weight * probe.slope * gradient;
      pull.covariance += square(weight) * variance * outer;
      pull.response += weight * 2 * slice.shape->sharpness() * slice.level * outer;
      pull.power += weight * probe.power;
      pull.level += weight * slice.level;
    }
  }
  return result;
}

std::optional<double> loudness_limit(Contributions contributions, const Suspects& suspects) {
  std::vector<double> levels;
  std::optional<double> sound;
  for (const Contribution* contribution : contributions) {
    levels.push_back(contribution->loudness);
    if (contribution->id.device == suspects.self && suspects.self_is_sound) sound = contribution->loudness;
  }
  if (const std::size_t liars = suspects.among(levels.size()); levels.size() > liars) {
    sound =
        std::max(sound.value_or(0), ranked(levels, std::min(levels.size() - 1 - liars, levels.size() / 2)));
  }
  if (!sound) return std::nullopt;
  return kLoudRatio * std::max(*sound, 0.1);
}

Gated gate(Contributions contributions, const Sky& sky) {
  Gated gated{{contributions.begin(), contributions.end()}, join(contributions, sky.size())};
  if (contributions.size() < kLeastToGate) return gated;
  for (int pass = 0; pass < kMostPasses; ++pass) {
    // Wrong devices pull the sum towards them and make sound ones look wrong, so the worst go first and
    // every device is tried again on each pass.
    const std::vector<double> misfit = misfits(contributions, sky, gated.joint);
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
    gated.joint = join(gated.kept, sky.size());
  }
  return gated;
}

bool has_signal(const Joint& joint) {
  constexpr double kLeastSigmas = 7;
  std::vector<double> deflections;
  for (const JointImage& image : joint.images) {
    if (image.noise_sigma > 0) deflections.push_back(image.deflection);
  }
  return sigmas_over_noise(deflections) > kLeastSigmas;
}

}  // namespace canopy::device
