#include "device/witness.h"

#include <Eigen/Eigenvalues>
#include <Eigen/LU>
#include <numeric>

#include "device/position.h"
#include "device/statistics.h"

namespace canopy::device {
namespace {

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

Corroboration by_power(const Gated& gated, const Suspects& suspects, std::size_t heard) {
  // The peaks were picked where the sum is highest, which gives even noise about 3 sigma. That matters if
  // liars may have made them.
  const auto least_sigmas = [](std::size_t liars) { return liars > 0 ? 6.0 : 4.0; };
  std::vector<Taps> weights;
  weights.reserve(gated.joint.images.size());
  for (const JointImage& image : gated.joint.images)
    weights.push_back(image.shape->value_weights(image.advance_m));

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

// The devices that would do the most harm as liars.
struct Heaviest {
  std::vector<const Contribution*> devices;
  double share = 0;
  double loudness = 0;  // times that share
};

Heaviest heaviest(const Gated& gated, const Suspects& suspects, std::size_t heard) {
  std::vector<std::size_t> order(gated.kept.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, std::greater{}, [&](std::size_t i) { return gated.joint.shares[i]; });
  Heaviest result;
  std::size_t liars = std::min(most_liars(suspects.neighbours), suspects.among(heard));
  for (const std::size_t i : order) {
    const bool is_self = gated.kept[i]->id.device == suspects.self;
    if (is_self ? suspects.self_is_sound : liars == 0) continue;
    liars -= is_self ? 0 : 1;
    result.devices.push_back(gated.kept[i]);
    result.share += gated.joint.shares[i];
    result.loudness += gated.joint.shares[i] * net_loudness(gated.kept[i]->loudness, gated.kept[i]->looks);
  }
  return result;
}

// The sum, in which none counts for more than the typical one: a liar may have been missed.
Pull evenly(const std::vector<Pull>& pulls) {
  std::vector<double> sizes;
  sizes.reserve(pulls.size());
  for (const Pull& pull : pulls) sizes.push_back(std::max(pull.power, pull.level));
  const double typical = median(std::vector(sizes));
  Pull sum;
  for (std::size_t i = 0; i < pulls.size(); ++i) {
    const double weight = sizes[i] > typical ? typical / sizes[i] : 1;
    sum.score += weight * pulls[i].score;
    sum.covariance += square(weight) * pulls[i].covariance;
    sum.response += weight * pulls[i].response;
    sum.power += weight * pulls[i].power;
    sum.level += weight * pulls[i].level;
  }
  return sum;
}

// How far from the joint peaks the signal that pulls so may be. Slope over power grows with that distance.
double reach_m(const Pull& pull) {
  constexpr double kSigmas = 4;
  // A faint liar or two may be among them, and pull the other way.
  constexpr double kDilution = 2;
  constexpr double kMostM = 5 * kTapM;
  const Mat3 to_metres = (pull.response * pull.power / pull.level).inverse();
  const Mat2 plane_m2 = (to_metres * pull.covariance * to_metres).topLeftCorner<2, 2>();
  const double major_m2 = Eigen::SelfAdjointEigenSolver<Mat2>().computeDirect(plane_m2).eigenvalues()[1];
  const double reach = kDilution * (to_metres * pull.score).head<2>().norm() + kSigmas * std::sqrt(major_m2);
  return pull.power > 0 && reach < kMostM ? reach : kMostM;
}

}  // namespace

Corroboration corroborate(Contributions candidates, const Gated& gated, const Sky& sky,
                          const Suspects& suspects, std::size_t heard) {
  constexpr double kHarmlessShare = 0.4;
  // A sound group passes the first 19 times in 20, and is seldom outshone by the second.
  constexpr double kDissentChi2 = 7.8;
  constexpr double kOutshoneRatio = 3;
  constexpr double kLeastLoudness = 0.1;
  constexpr double kBlindM = 160;
  Corroboration result = by_power(gated, suspects, heard);
  const Heaviest suspected = heaviest(gated, suspects, heard);
  if (suspected.share < kHarmlessShare) return result;
  std::vector<const Contribution*> others;
  double loudness = 0;
  for (const Contribution* candidate : candidates) {
    if (std::ranges::find(suspected.devices, candidate) != suspected.devices.end()) continue;
    others.push_back(candidate);
    loudness += net_loudness(candidate->loudness, candidate->looks);
  }
  const Pull together = evenly(pulls(others, sky, gated.joint));
  result.reach_m = reach_m(together);
  const double typical =
      std::max(kLeastLoudness, loudness / static_cast<double>(std::max<std::size_t>(others.size(), 1)));
  const bool outshone = suspected.loudness / suspected.share > kOutshoneRatio * typical;
  if (outshone || together.misfit() > kDissentChi2 || result.reach_m > kBlindM)
    result.least_bound_m = result.reach_m;
  return result;
}

}  // namespace canopy::device
