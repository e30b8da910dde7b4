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

// A device's power at the joint peaks, in standard deviations of its noise.
double deflection(const Contribution& contribution, const Joint& joint, std::span<const Taps> weights) {
  double sum = 0;
  double variance = 1e-12;
  for (std::size_t s = 0; s < joint.images.size(); ++s) {
    const ShiftedSlice& slice = contribution.slices[s];
    if (!joint.images[s].readable || !slice.usable) continue;
    sum += weights[s].dot(slice.taps);
    variance += 1 / slice.looks;
  }
  return sum / std::sqrt(variance);
}

// A peak is wide, so a peer that looks elsewhere still has power at a few of these, which proves nothing.
bool looks_here(const Alignment& alignment) {
  constexpr double kReachM = 120;
  return std::hypot(alignment.position_m.head<2>().norm(), alignment.clock_m) < kReachM;
}

// How many of them have a slice of the typical satellite.
std::size_t coverage(Contributions witnesses, const Joint& joint) {
  std::vector<double> counts;
  for (std::size_t s = 0; s < joint.images.size(); ++s) {
    if (!joint.images[s].readable) continue;
    counts.push_back(static_cast<double>(
        std::ranges::count_if(witnesses, [&](const Contribution* c) { return c->slices[s].usable; })));
  }
  return static_cast<std::size_t>(typical_satellite(counts));
}

}  // namespace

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

Corroboration corroborate(const Gated& gated, const Suspects& suspects, std::size_t heard) {
  // The peaks were picked where the sum is highest, which gives even noise about 3 sigma. That matters if
  // liars may have made them.
  const auto least_sigmas = [](std::size_t liars) { return liars > 0 ? 6.0 : 4.0; };
  std::vector<Taps> weights;
  weights.reserve(gated.joint.images.size());
  for (const JointImage& image : gated.joint.images) weights.push_back(value_weights(image.advance_m));

  Corroboration result;
  std::vector<const Contribution*> witnesses;
  std::vector<double> peers;
  for (const Contribution* contribution : gated.kept) {
    const double sigmas = deflection(*contribution, gated.joint, weights);
    if (contribution->id.device != suspects.self) {
      if (!looks_here(contribution->alignment)) continue;
      witnesses.push_back(contribution);
      peers.push_back(sigmas);
    } else if (suspects.self_is_sound) {
      result.by_self =
          sigmas > least_sigmas(std::min(most_liars(suspects.neighbours), gated.kept.size() - 1));
    }
  }
  // Liars would be the strongest.
  std::ranges::sort(peers);
  const std::size_t most_spare = coverage(witnesses, gated.joint);
  double sum = std::reduce(peers.begin(), peers.end());
  for (std::size_t spare = 0; spare < most_spare; ++spare) {
    if (!(sum > least_sigmas(spare) * std::sqrt(static_cast<double>(peers.size())))) break;
    result.by_peers = {spare, heard};
    sum -= peers.back();
    peers.pop_back();
  }
  return result;
}

}  // namespace canopy::device
