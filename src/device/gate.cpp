#include "device/gate.h"

#include <Eigen/Cholesky>
#include <numeric>

#include "device/position.h"
#include "device/statistics.h"

namespace canopy::device {
namespace {

// A sound device passes this chi-square of three degrees of freedom 999 times in 1,000.
constexpr double kGateChi2 = 16.3;
constexpr int kMostPasses = 5;
// Two devices that disagree cannot tell which is wrong.
constexpr std::size_t kLeastToGate = 3;

// The score test for a device being elsewhere than its alignment says, in east, north and clock. It needs no
// knowledge of the signal's power.
std::vector<double> misfits(Contributions contributions, const Sky& sky, const Joint& joint) {
  std::vector<Vec3> scores(contributions.size(), Vec3::Zero());
  std::vector<Mat3> covariances(contributions.size(), 1e-12 * Mat3::Identity());
  const double scatter_m2 = std::min(joint.scatter_m2, 4 * kTypicalScatterM2);
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!joint.images[s].readable) continue;
    const Prober prober(joint.images[s].advance_m);
    const Vec3 gradient(sky[s].direction.x(), sky[s].direction.y(), 1);
    const Mat3 outer = gradient * gradient.transpose();
    for (std::size_t i = 0; i < contributions.size(); ++i) {
      const Contribution& contribution = *contributions[i];
      if (!contribution.slices[s].usable) continue;
      const Probe probe = prober(contribution, s);
      const double variance = probe.noise_variance + probe.scatter_gain * scatter_m2;
      const double weight = contribution.slices[s].level / variance;
      scores[i] += weight * probe.slope * gradient;
      covariances[i] += square(weight) * variance * outer;
    }
  }
  std::vector<double> result;
  for (std::size_t i = 0; i < contributions.size(); ++i) {
    result.push_back(scores[i].dot(covariances[i].ldlt().solve(scores[i])));
  }
  return result;
}

}  // namespace

std::size_t Suspects::among(std::size_t heard) const {
  // Peers in a crowd are a sample that no liar can choose, and half of 30 is far in that sample's tail.
  constexpr std::size_t kLargeSample = 30;
  const std::size_t liars = neighbours / 5 + (self_is_sound ? 0 : 1);
  return heard >= kLargeSample ? std::min(liars, heard / 2) : liars;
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

bool is_corroborated(const Gated& gated, const Suspects& suspects, std::size_t heard) {
  constexpr double kLeastSigmas = 4;
  // Each device's power at the joint peaks, in standard deviations of its noise.
  std::vector<double> sums(gated.kept.size());
  std::vector<double> variances(gated.kept.size(), 1e-12);
  // Peers who look elsewhere still overlap on a few satellites, which proves nothing of the rest.
  const std::size_t liars = suspects.among(heard);
  std::size_t shared_satellites = 0;
  for (std::size_t s = 0; s < gated.joint.images.size(); ++s) {
    if (!gated.joint.images[s].readable) continue;
    const Taps& weights = value_weights(gated.joint.images[s].advance_m);
    std::size_t witnesses = 0;
    for (std::size_t i = 0; i < gated.kept.size(); ++i) {
      const ShiftedSlice& slice = gated.kept[i]->slices[s];
      if (!slice.usable) continue;
      sums[i] += weights.dot(slice.taps);
      variances[i] += 1 / slice.looks;
      ++witnesses;
    }
    shared_satellites += witnesses > liars ? 1 : 0;
  }
  std::vector<double> deflections;
  for (std::size_t i = 0; i < gated.kept.size(); ++i) {
    deflections.push_back(sums[i] / std::sqrt(variances[i]));
    if (suspects.self_is_sound && gated.kept[i]->id.device == suspects.self &&
        deflections.back() > kLeastSigmas) {
      return true;
    }
  }
  if (shared_satellites < kLeastSatellites) return false;
  std::ranges::sort(deflections);
  deflections.resize(deflections.size() - liars);
  // The peaks were picked where the sum is highest, which gives even noise about 3 sigma here.
  const double least_sigmas = liars > 0 ? kLeastSigmas + 2 : kLeastSigmas;
  return std::reduce(deflections.begin(), deflections.end()) >
         least_sigmas * std::sqrt(static_cast<double>(deflections.size()));
}

}  // namespace canopy::device
