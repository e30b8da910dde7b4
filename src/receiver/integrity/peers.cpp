#include "integrity/peers.h"

#include <algorithm>
#include <numeric>

#include "base/statistics.h"
#include "base/work.h"
#include "gnss/signal.h"
#include "integrity/dense.h"
#include "integrity/subsets.h"

namespace canopy::integrity {
namespace {

// A set that pulls between two of these directions pulls at most 8% harder than along the nearer.
constexpr int kDirections = 8;
// With no more sets of wrong peers than this, every one is tried. Six peers have at most so many.
constexpr std::size_t kMostSets = 20;
// One step of Newton's method reaches this far down a peak's side.
constexpr double kMostStepM = 0.5 * gnss::kChipM;
// The peaks were picked where the sum is highest, which lends even noise about 3 deviations.
constexpr double kPresenceSigmas = 6;
// So that one or two strong satellites cannot stand for the rest.
constexpr double kMostDeflection = 4.5;

// What each device does to the position.
struct Pulls {
  Eigen::Matrix3Xd position_m;
  Eigen::VectorXd share;
  Vec3 own_sigma_m;  // of the part of the position's error that pooling averages
};

// How far the position moves for a metre of each range.
Eigen::Matrix3Xd gains_of(std::span<const Pseudorange> ranges, double time_limit_s) {
  Eigen::Matrix<double, kStates, Eigen::Dynamic> weighted(kStates, ranges.size());
  for (Eigen::Index s = 0; s < weighted.cols(); ++s) {
    const Pseudorange& range = ranges[static_cast<std::size_t>(s)];
    weighted.col(s) = gradient(range) / range.fit_m2();
  }
  return NormalEquations(ranges, time_limit_s).solve().covariance.topRows<3>().lazyProduct(weighted);
}

Pulls pulls_of(std::span<const Pseudorange> ranges, const Influence& influence, double time_limit_s) {
  Eigen::VectorXd weights(ranges.size());
  Eigen::VectorXd own_m2(ranges.size());
  for (Eigen::Index s = 0; s < weights.size(); ++s) {
    const Pseudorange& range = ranges[static_cast<std::size_t>(s)];
    weights[s] = 1 / range.fit_m2();
    own_m2[s] = range.own_m2.overbound - range.echo_margin_m2;
  }
  const Eigen::Matrix3Xd gains = gains_of(ranges, time_limit_s);
  return {product(gains, influence.pull_m), influence.power.matrix().transpose() * weights / weights.sum(),
          (gains.cwiseAbs2() * own_m2).cwiseSqrt()};
}

// Each peer's squared shares of the peaks' power, added up.
Eigen::VectorXd sole_shares(const Influence& influence, const Suspects& suspects) {
  Eigen::ArrayXXd power = influence.power.max(0.0);
  for (Eigen::Index i = 0; i < power.cols(); ++i) {
    if (suspects.self && influence.devices[static_cast<std::size_t>(i)].is_self) power.col(i) = 0;
  }
  const Eigen::ArrayXd scales =
      product(power, Eigen::VectorXd::Ones(power.cols()).eval()).array().max(1e-12).inverse();
  return (power.colwise() * scales).square().colwise().sum();
}

// A harm of 1 for the members of each set of `count` peers, if there are few enough sets to try them all.
std::vector<Eigen::VectorXd> all_sets(const Influence& influence, std::size_t count) {
  std::vector<Eigen::Index> peers;
  for (Eigen::Index i = 0; i < std::ssize(influence.devices); ++i) {
    if (!influence.devices[static_cast<std::size_t>(i)].is_self) peers.push_back(i);
  }
  std::vector<char> is_member(peers.size());
  std::fill_n(is_member.begin(), std::min(count, peers.size()), 1);
  std::vector<Eigen::VectorXd> sets;
  do {
    if (sets.size() == kMostSets) return {};
    Eigen::VectorXd& harm = sets.emplace_back(Eigen::VectorXd::Zero(std::ssize(influence.devices)));
    for (std::size_t p = 0; p < peers.size(); ++p) harm[peers[p]] = is_member[p];
  } while (std::ranges::prev_permutation(is_member).found);
  return sets;
}

// The orders in which peers are suspected. The first is by weight.
std::vector<Eigen::VectorXd> harms_of(std::span<const Pseudorange> ranges, const Influence& influence,
                                      const Suspects& suspects, double time_limit_s) {
  const Pulls pulls = pulls_of(ranges, influence, time_limit_s);
  // Wrong devices that outweigh the rest have the peaks where they want them, and need not pull.
  std::vector<Eigen::VectorXd> harms{pulls.share};
  if (const std::vector<Eigen::VectorXd> sets = all_sets(influence, suspects.peers); !sets.empty()) {
    harms.insert(harms.end(), sets.begin(), sets.end());
    return harms;
  }
  // A peer who alone shows a satellite neither pulls its peak nor need weigh much.
  harms.push_back(sole_shares(influence, suspects));
  // Leaving out a small share of the weight widens the deviation by half of that share.
  const double widening = std::sqrt(-2 * std::log(kLastingRisk)) / 2;
  const auto add = [&](const Vec3& direction) {
    const double sigma_m = direction.cwiseProduct(pulls.own_sigma_m).norm();
    harms.emplace_back(pulls.position_m.transpose() * direction + widening * sigma_m * pulls.share);
  };
  for (int k = 0; k < kDirections; ++k)
    add({std::cos(2 * kPi * k / kDirections), std::sin(2 * kPi * k / kDirections), 0});
  add(Vec3::UnitZ());
  add(-Vec3::UnitZ());
  return harms;
}

// Leaves out the suspects that do the most `harm`.
Eigen::VectorXd kept_without(const Eigen::VectorXd& harm, const Influence& influence,
                             const Suspects& suspects) {
  Eigen::VectorXd kept = Eigen::VectorXd::Ones(harm.size());
  std::vector<Eigen::Index> harmful;
  harmful.reserve(influence.devices.size());
  for (Eigen::Index i = 0; i < harm.size(); ++i) {
    if (influence.devices[static_cast<std::size_t>(i)].is_self) {
      kept[i] = suspects.self ? 0 : 1;
    } else if (harm[i] > 0) {
      harmful.push_back(i);
    }
  }
  const std::size_t spared = harmful.size() - std::min(suspects.peers, harmful.size());
  select_rank(std::span(harmful), spared, [&](Eigen::Index i) { return harm[i]; });
  for (const Eigen::Index i : std::span(harmful).subspan(spared)) kept[i] = 0;
  return kept;
}

// Covers one set of suspects after another, until the levels so far are `hopeless`.
template <typename Hopeless>
Separation separate_sets(std::span<const Pseudorange> ranges, const Influence& influence,
                         const Suspects& suspects, const SeparationInput& question,
                         const Hopeless& hopeless) {
  Separator separator(question);
  std::vector<Eigen::VectorXd> tried;
  for (const Eigen::VectorXd& harm : harms_of(ranges, influence, suspects, question.time_limit_s)) {
    const Eigen::VectorXd kept = kept_without(harm, influence, suspects);
    if (std::ranges::find(tried, kept) != tried.end()) continue;
    tried.push_back(kept);
    work::count_us(1 + 0.015 * static_cast<double>(kept.size()), ranges.size());
    separator.add(views_by(ranges, influence, kept, question.wrong_satellites));
    if (hopeless(separator.result())) break;
  }
  return separator.result();
}

}  // namespace

Views views_by(std::span<const Pseudorange> ranges, const Influence& influence, const Eigen::VectorXd& kept,
               int wrong_in_a_room) {
  const Eigen::ArrayXd power = product(influence.power, kept);
  const Eigen::ArrayXd pull_m = product(influence.pull_m, kept);
  const Eigen::ArrayXd noise = product(influence.noise, kept);
  const Eigen::ArrayXd variance = product(influence.variance, kept);
  std::vector<Pseudorange> rest;
  rest.reserve(ranges.size());
  std::vector<Eigen::Index> rows;
  rows.reserve(ranges.size());
  double presence = 0;
  for (Eigen::Index s = 0; s < power.size(); ++s) {
    if (!(noise[s] > 0)) continue;
    const double deflection = influence.deflection[s] * power[s] / std::sqrt(noise[s]);
    presence += std::min(deflection, kMostDeflection);
    const double step_m = pull_m[s] / power[s];
    // A peak that the whole sum only just shows is not lost for leaving a few devices out.
    const double least = std::min(kLeastDeflection, 0.6 * influence.deflection[s]);
    if (!(deflection >= least && std::abs(step_m) <= kMostStepM)) continue;
    Pseudorange& range = rest.emplace_back(ranges[static_cast<std::size_t>(s)]);
    rows.push_back(s);
    const double growth = variance[s] / square(power[s]);
    const double weaker = weak_peak_factor(deflection) / weak_peak_factor(influence.deflection[s]);
    range.advance_m += step_m;
    range.deflection = deflection;
    range.own_m2.expected *= growth;
    range.noise_m2 *= growth;
    range.echo_margin_m2 *= growth;
    // The step's own error grows as the cube of its length.
    range.own_m2.overbound = range.own_m2.overbound * growth * square(std::max(weaker, 1.0)) +
                             square(step_m * square(step_m / kMostStepM));
  }
  if (!(presence > kPresenceSigmas * std::sqrt(static_cast<double>(ranges.size())))) return {};
  // Those who are left out may have been all that two rooms had in common.
  const PeakShares shares = influence.shares(kept, rows);
  allow_for_clocks(rest, shares);
  return views_of(rest, shares, wrong_in_a_room);
}

PeakShares Influence::shares(const Eigen::VectorXd& kept, const std::vector<Eigen::Index>& rows) const {
  const auto count = std::ssize(rows);
  const auto columns = (kept.array() != 0).count();
  PeakShares shares{
      Eigen::ArrayXXd(count, columns), Eigen::ArrayXXd(count, columns), Eigen::ArrayXXd(count, columns), {}};
  shares.is_tied.reserve(static_cast<std::size_t>(columns));
  const Eigen::ArrayXd by_power = product(power, kept)(rows).cwiseInverse();
  const Eigen::ArrayXd by_noise = (by_power / deflection(rows)).square();
  const Eigen::ArrayXd steps_m = product(pull_m, kept)(rows).array() * by_power;
  const auto fill = [&](const auto& chosen) {
    for (Eigen::Index i = 0, column = 0; i < kept.size(); ++i) {
      if (kept[i] == 0) continue;
      shares.is_tied.push_back(devices[static_cast<std::size_t>(i)].is_tied);
      shares.power.col(column) = chosen(power, i) * by_power;
      shares.variance.col(column) = chosen(noise, i) * by_noise;
      shares.pull_m.col(column) = chosen(pull_m, i) * by_power - shares.power.col(column) * steps_m;
      ++column;
    }
  };
  // Whole columns are copied by vectors. The view keeps Eigen from copying the list of rows for each column.
  if (count == power.rows()) {
    fill([](const Eigen::ArrayXXd& all, Eigen::Index i) { return all.col(i); });
  } else {
    const Eigen::Map<const Eigen::Array<Eigen::Index, Eigen::Dynamic, 1>> view(rows.data(), count);
    fill([&](const Eigen::ArrayXXd& all, Eigen::Index i) { return all(view, i); });
  }
  return shares;
}

PeakShares Influence::shares_in_sum() const {
  Eigen::VectorXd kept(devices.size());
  std::ranges::transform(devices, kept.begin(), &Device::is_summed);
  std::vector<Eigen::Index> rows(static_cast<std::size_t>(power.rows()));
  std::iota(rows.begin(), rows.end(), 0);
  return shares(kept, rows);
}

// The sum of the pulls' squares is the jackknife estimate of the covariance.
Mat2 disagreement_m2(std::span<const Pseudorange> ranges, const Influence& influence, double time_limit_s,
                     const VarianceFactors& factors) {
  const Eigen::Matrix2Xd gains = gains_of(ranges, time_limit_s).topRows<2>();
  const Eigen::Matrix2Xd pulls_m = product(gains, influence.pull_m);
  const Mat2 shown_m2 = pulls_m.lazyProduct(pulls_m.transpose());
  double explained_m2 = 0;
  for (Eigen::Index s = 0; const Pseudorange& range : ranges)
    explained_m2 += gains.col(s++).squaredNorm() * range.own_m2.expected * factors.of(range);
  return shown_m2.trace() > explained_m2 ? Mat2((1 - explained_m2 / shown_m2.trace()) * shown_m2)
                                         : Mat2::Zero();
}

double peers_response(std::span<const Pseudorange> ranges, const Eigen::ArrayXd& own_shares,
                      double time_limit_s, bool clocks_are_tied) {
  const Eigen::Matrix3Xd gains = gains_of(ranges, time_limit_s);
  Mat2 by_place = Mat2::Zero();
  Vec2 by_own_clock = Vec2::Zero();
  for (Eigen::Index s = 0; s < gains.cols(); ++s) {
    const Vec2 gain = gains.col(s).head<2>();
    by_place +=
        (1 - own_shares[s]) * gain * ranges[static_cast<std::size_t>(s)].direction.head<2>().transpose();
    by_own_clock += own_shares[s] * gain;
  }
  const double response = std::sqrt(major_variance(by_place * by_place.transpose()));
  // A clock that ranging does not tie to the peers' was set at the pool's place, and errs by up to as much.
  // At worst the own grid then follows the peers wholly.
  return clocks_are_tied ? response : std::min(response + by_own_clock.norm(), std::max(response, 1.0));
}

Separation separate_peers(std::span<const Pseudorange> ranges, const Influence& influence,
                          const Suspects& suspects, const SeparationInput& question) {
  Separation worst = separate_sets(ranges, influence, suspects, question,
                                   [](const Separation& so_far) { return !so_far.levels.is_bounded(); });
  for (ProtectionLevel* level : {&worst.levels.horizontal, &worst.levels.vertical}) {
    if (level->set_by != Threat::kIonosphere) level->set_by = suspects.threat();
  }
  return worst;
}

bool are_peers_within(std::span<const Pseudorange> ranges, const Influence& influence,
                      const Suspects& suspects, SeparationInput question, const Separation& held) {
  // The sets that are tried only come near the worst one, so fewer suspects can give a level that is wider by
  // a few percent.
  constexpr double kRoom = 1.05;
  const auto is_within = [](const ProtectionLevels& levels, const ProtectionLevels& limits) {
    return kRoom * levels.horizontal.metres < limits.horizontal.metres &&
           kRoom * levels.vertical.metres < limits.vertical.metres;
  };
  const auto passes = [&](const Separation& so_far) {
    return !is_within(so_far.levels, held.levels) || !is_within(so_far.about_centre, held.about_centre);
  };
  question.centre_m = held.centre_m;
  return !passes(separate_sets(ranges, influence, suspects, question, passes));
}

}  // namespace canopy::integrity
