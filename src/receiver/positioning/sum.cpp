#include "positioning/sum.h"

#include <algorithm>

#include "integrity/dense.h"

namespace canopy::device {

namespace {

// No noise makes a peak this high.
constexpr double kClearDeflection = 8;

bool is_tied(const Contribution* grid) { return grid->alignment.clock_known; }

integrity::Influence influence_on(Contributions grids, const Joint& joint,
                                  std::span<const std::size_t> satellites, Contributions others,
                                  bool trusts_ties) {
  const auto ranges = std::ssize(satellites);
  const auto summed = std::ssize(grids);
  const auto devices = summed + std::ssize(others);
  const auto zero = Eigen::ArrayXXd::Zero(ranges, devices);
  integrity::Influence influence{{}, Eigen::ArrayXd(ranges), zero, zero, zero, zero};
  for (Eigen::Index r = 0; r < ranges; ++r) {
    const std::size_t s = satellites[static_cast<std::size_t>(r)];
    const JointImage& image = joint.images[s];
    const double pull_m2 = 1 / (2 * image.shape->sharpness());
    influence.deflection[r] = image.deflection;
    for (Eigen::Index d = 0; d < devices; ++d) {
      const auto i = static_cast<std::size_t>(d < summed ? d : d - summed);
      const Contribution& grid = d < summed ? *grids[i] : *others[i];
      const double weight = d < summed ? joint.weights[i][s] : weight_in(image, grid, s);
      if (weight == 0) continue;
      const Probe probe = d < summed ? joint.probe(i, s) : PeakProbe(image)(grid, s);
      const double scatter_m2 = joint.scatter_m2.overbound + square(grid.alignment.sigma_m);
      influence.power(r, d) = weight * probe.power;
      influence.pull_m(r, d) = weight * probe.slope * pull_m2;
      influence.noise(r, d) = square(weight) / grid.slices[s].looks;
      influence.variance(r, d) = square(weight) * (probe.noise_variance + probe.scatter_gain * scatter_m2);
    }
  }
  const Eigen::VectorXd ones = Eigen::VectorXd::Ones(summed);
  const auto by_totals = [&](const Eigen::ArrayXXd& parts) -> Eigen::ArrayXd {
    return integrity::product(parts.leftCols(summed), ones).cwiseInverse();
  };
  influence.pull_m.colwise() *= by_totals(influence.power);
  for (Eigen::ArrayXXd* shares : {&influence.power, &influence.noise, &influence.variance})
    shares->colwise() *= by_totals(*shares);
  influence.devices.reserve(static_cast<std::size_t>(devices));
  for (const Contributions some : {grids, others}) {
    for (const Contribution* grid : some) {
      influence.devices.push_back({.witness = grid->witness,
                                   .is_tied = trusts_ties && grid->alignment.clock_known,
                                   .is_summed = std::ssize(influence.devices) < summed});
    }
  }
  return influence;
}

// Whether the clocks' patterns add more to the ranges than fading does in one room. The devices then either
// cannot check each other's clocks, or show them to differ.
bool has_clear_pattern(std::span<const integrity::Pseudorange> ranges) {
  constexpr double kLeastChi2 = 4;
  double chi2 = 0;
  for (const integrity::Pseudorange& range : ranges)
    chi2 += range.clocks.patterns_m.squaredNorm() / range.own_m2.expected;
  return chi2 > kLeastChi2;
}

// Timestamps may be a sample or so off, which only the signals can show. So they give rooms with different
// skies no common clock.
void allow_for_clocks(Contributions grids, const Sky& sky, Joint& joint) {
  std::vector<std::size_t> readable;
  std::vector<integrity::Pseudorange> ranges;
  readable.reserve(sky.size());
  ranges.reserve(sky.size());
  const integrity::VenueLimits& limits = venue_limits(sky);
  for (std::size_t s = 0; s < sky.size(); ++s) {
    if (!joint.images[s].readable) continue;
    readable.push_back(s);
    ranges.push_back(range_of(sky[s], joint.images[s], limits));
  }
  integrity::allow_for_clocks(ranges, influence_on(grids, joint, readable, {}, false).shares_in_sum());
  if (!has_clear_pattern(ranges)) {
    if (are_tied(grids)) return;
    if (std::ranges::count_if(grids, is_tied) > 1)
      integrity::allow_for_clocks(ranges, influence_on(grids, joint, readable, {}, true).shares_in_sum());
  }
  for (std::size_t i = 0; i < readable.size(); ++i) joint.images[readable[i]].clocks = ranges[i].clocks;
}

}  // namespace

bool are_tied(Contributions grids) { return std::ranges::all_of(grids, is_tied); }

bool has_signal(const Joint& joint) {
  constexpr double kLeastSigmas = 7;
  std::vector<double> deflections;
  for (const JointImage& image : joint.images) {
    if (image.noise_sigma > 0) deflections.push_back(image.deflection);
  }
  return sigmas_over_noise(deflections) > kLeastSigmas;
}

std::optional<Sum> solve_sum(Contributions grids, Joint joint, const Sky& sky, const Priors& priors) {
  if (!has_signal(joint)) return std::nullopt;
  if (grids.size() > 1 || !are_tied(grids)) allow_for_clocks(grids, sky, joint);
  std::optional<Solution> solution = solve_position(sky, joint.images, priors);
  if (!solution) return std::nullopt;
  return Sum{{grids.begin(), grids.end()}, std::move(joint), std::move(*solution)};
}

std::optional<Sum> solve_sum(Contributions grids, const Sky& sky, const Priors& priors) {
  return solve_sum(grids, join(grids, sky.size(), venue_limits(sky)), sky, priors);
}

// Five satellites leave too little over to tell a new lock from a false one, unless no peak could be noise.
bool proves_lock(const Sum& sum) {
  const Joint& joint = sum.joint;
  const Solution& solution = sum.solution;
  if (solution.used.size() < kLeastSatellites) return false;

  const auto clear = [&](std::size_t s) { return joint.images[s].deflection >= kClearDeflection; };
  // A strong satellite's cross-correlation is clear too, and fits more easily where a peak is left out. It
  // has under a hundredth of that satellite's power.
  constexpr double kLeastShare = 0.05;
  const double strongest = std::ranges::max(joint.images, {}, &JointImage::power).power;
  const auto is_true = [&](std::size_t s) { return joint.images[s].power > kLeastShare * strongest; };
  // Any five of six satellites fit a free time, or a height that is far off.
  constexpr double kKnownTimeS = 0.1;
  const bool is_reflection = solution.excluded.size() == 1 && solution.time_limit_s < kKnownTimeS &&
                             std::abs(solution.position_m.z()) < kTapM &&
                             std::ranges::all_of(solution.used, is_true);
  if ((solution.excluded.empty() || is_reflection) && std::ranges::all_of(solution.used, clear)) return true;
  // A search can line up any three true peaks at a false place, and a fourth if that is a reflection, so the
  // others must show the signal without them.
  constexpr std::size_t kFitted = 4;
  std::vector<double> deflections;
  for (std::size_t s = 0; s < joint.images.size(); ++s) {
    // A peak that was left out speaks against this place.
    const JointImage& image = joint.images[s];
    const bool excluded = image.readable && std::ranges::find(solution.used, s) == solution.used.end();
    if (image.noise_sigma > 0 && !excluded) deflections.push_back(image.deflection);
  }
  std::ranges::sort(deflections, std::greater{});
  return solution.used.size() > kLeastSatellites &&
         log_odds_over_noise(std::span(deflections).subspan(kFitted)) > std::log(integrity::kTrueLockOdds);
}

int unexplained_peaks(const Sum& sum, const Sky& sky) {
  int count = 0;
  for (std::size_t s = 0; s < sky.size(); ++s) {
    const JointImage& image = sum.joint.images[s];
    const double reach_m = image.shape->readable_reach_m();
    const double expected_m = sky[s].direction.dot(sum.solution.position_m) + sum.solution.clock_m;
    if (image.deflection >= kClearDeflection && std::abs(image.advance_m) > reach_m &&
        std::abs(expected_m) < reach_m / 2)
      ++count;
  }
  return count;
}

integrity::Influence influence_on(const Sum& sum, Contributions others) {
  return influence_on(sum.grids, sum.joint, sum.solution.used, others,
                      !has_clear_pattern(sum.solution.ranges));
}

std::vector<integrity::Power> powers_of(const Joint& joint) {
  std::vector<integrity::Power> powers;
  powers.reserve(joint.images.size());
  for (const JointImage& image : joint.images) {
    // The highest point of mere noise would pass for power.
    const double found = image.readable ? image.power : image.taps[hal::kPromptTap];
    powers.push_back({found, image.expected_power, image.peak_sigma()});
  }
  return powers;
}

}  // namespace canopy::device
