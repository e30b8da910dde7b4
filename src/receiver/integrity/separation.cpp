#include "integrity/separation.h"

#include <Eigen/LU>
#include <algorithm>

#include "gnss/signal.h"

namespace canopy::integrity {
namespace {

// A level that is wider than this lets the true peaks lie outside the images in which they were sought. Any
// number of those that were read may then be noise or echoes, anywhere across their images.
constexpr double kLinearM = 0.85 * gnss::kChipM;
constexpr double kImageM = 1.25 * gnss::kChipM;
// Past this the peaks say nothing of the place.
constexpr double kMeaninglessM = 3.5 * gnss::kChipM;
// A region that also measures the variance is left this many times as often as one that knows it.
constexpr double kUnknownVarianceCost = 3;

// A weighted fit that is free of some of the measurements.
struct Subset {
  Vec3 position_m;
  Mat3 m2;
  Vec3 ionosphere_m;  // what the model's error can add, either way
  double chi2;
  int freedom;
};

// The fit to all ranges, from which any one or two are taken out by a downdate. The knowledge of the time is
// one more measurement, after the ranges.
class Fit {
 public:
  Fit(std::span<const Pseudorange> ranges, double time_limit_s) {
    const auto count = std::ssize(ranges) + 1;
    Eigen::Matrix<double, kStates, Eigen::Dynamic> rows(kStates, count);
    Eigen::VectorXd variances(count);
    misfits_.setZero(count, 2);
    for (Eigen::Index i = 0; i < std::ssize(ranges); ++i) {
      const Pseudorange& range = ranges[static_cast<std::size_t>(i)];
      rows.col(i) = gradient(range);
      variances[i] = range.overbound_m2();
      misfits_.row(i) << range.advance_m, kIonosphereShare * range.ionosphere_m;
    }
    rows.col(count - 1) = State::Unit(kTime);
    variances[count - 1] = time_variance_ms2(time_limit_s);

    const decltype(rows) weighted = rows * variances.cwiseInverse().asDiagonal();
    const StateMatrix covariance = inverse(prior_information() + weighted.lazyProduct(rows.transpose()));
    const Eigen::Matrix<double, kStates, 2> states = covariance * weighted.lazyProduct(misfits_);
    misfits_ -= rows.transpose().lazyProduct(states);
    const decltype(rows) gains = covariance.lazyProduct(rows);
    gains_ = gains.topRows<3>();
    misfit_covariance_ = -rows.transpose().lazyProduct(gains);
    misfit_covariance_.diagonal() += variances;
    const double chi2 = misfits_.col(0).cwiseAbs2().cwiseQuotient(variances).sum() +
                        states.col(0).dot(prior_information() * states.col(0));
    all_ = {states.col(0).head<3>(), covariance.topLeftCorner<3, 3>(), states.col(1).head<3>(), chi2,
            static_cast<int>(ranges.size()) - kTime};
  }

  const Subset& all() const { return all_; }
  Eigen::Index time() const { return gains_.cols() - 1; }

  Subset without(Eigen::Index i) const {
    return less(all_, gains_.col(i), misfits_.row(i), misfit_covariance_(i, i));
  }

  // `subset` is without(i).
  Subset without(const Subset& subset, Eigen::Index i, Eigen::Index j) const {
    const double link = misfit_covariance_(i, j) / misfit_covariance_(i, i);
    return less(subset, gains_.col(j) - link * gains_.col(i), misfits_.row(j) - link * misfits_.row(i),
                misfit_covariance_(j, j) - link * misfit_covariance_(i, j));
  }

 private:
  static Subset less(const Subset& from, const Vec3& gain, const Eigen::RowVector2d& misfit,
                     double variance) {
    constexpr double kUncheckedM2 = 1e-12;
    const Vec3 step = gain / std::max(variance, kUncheckedM2);
    return {from.position_m - step * misfit[0], from.m2 + step * gain.transpose(),
            from.ionosphere_m - step * misfit[1],
            std::max(0.0, from.chi2 - square(misfit[0]) / std::max(variance, kUncheckedM2)),
            from.freedom - 1};
  }

  Subset all_;
  Eigen::Matrix3Xd gains_;
  Eigen::MatrixX2d misfits_;  // the residuals of the advances, and of the ionosphere's bias
  Eigen::MatrixXd misfit_covariance_;
};

// Squared deviations that an error passes with a given risk.
class Quantiles {
 public:
  // A circular Gaussian passes r with probability exp(-r^2 / 2). On a line that is divided by Mills's ratio.
  Quantiles(double risk, double freedom)
      : plane_(-2 * std::log(risk)),
        line_(std::max(plane_ - std::log(kPi / 2 * std::max(plane_ - 3, 1.0)), 0.0)),
        freedom_(freedom),
        growth_(std::exp(plane_ / std::max(freedom, 0.1))) {}

  double line() const { return line_; }
  // Along the major axis of an ellipse, from a line at a roundness of 0 to a circle at 1.
  double ellipse(double roundness) const { return std::lerp(line_, plane_, roundness); }

  // The share of the envelope's variance that residuals with this chi-square leave possible. The region is
  // that of the likelihood ratio over the position and the variance together. It is Fisher's where the
  // envelope's limit is far, and the envelope's own where the residuals are as large as it allows.
  double share(double chi2) const {
    const double measured = chi2 / freedom_;
    if (!(freedom_ > 0 && measured < 1)) return 1;
    if (measured * growth_ <= 1) return chi2 * (growth_ - 1) / plane_;
    return 1 - freedom_ * (measured - 1 - std::log(measured)) / plane_;
  }

 private:
  double plane_;
  double line_;
  double freedom_;
  double growth_;
};

class Leveller {
 public:
  Leveller(std::span<const Pseudorange> ranges, const SeparationInput& question, const Subset& best)
      : question_(question) {
    for (const Pseudorange& range : ranges)
      expected_share_ += (range.expected_m2() + range.ambiguity_m2) / range.overbound_m2();
    expected_share_ /= static_cast<double>(ranges.size());
    // No venue is taken to be better than a typical one. Ranges that fit no hypothesis are worse than the
    // envelope allows, and their misfit is then the scale.
    least_share_ = std::max(expected_share_, best.chi2 / std::max(best.freedom, 1) / 2);
  }

  Quantiles quantiles(double risk, const Subset& subset) const {
    return {risk / kUnknownVarianceCost, subset.freedom + question_.earlier.misfit.freedom};
  }

  ProtectionLevels operator()(const Subset& subset, const Quantiles& quantiles, Threat threat) const {
    // Earlier residuals add certainty, but cannot speak for a venue that has grown harsher.
    const double earlier_chi2 =
        std::max(question_.earlier.misfit.chi2,
                 subset.chi2 / std::max(subset.freedom, 1) * question_.earlier.misfit.freedom / 2);
    const double share = std::max(quantiles.share(subset.chi2 + earlier_chi2), least_share_);
    const Allowance& allowance = question_.allowance;
    const Mat2 plane_m2 = share * subset.m2.topLeftCorner<2, 2>() + allowance.plane_m2;
    const double major = major_variance(plane_m2);
    const double roundness = (plane_m2.trace() - major) / major;
    const Vec3 apart_m = subset.position_m - question_.fix_m;
    const double bias_m2 = apart_m.head<2>().squaredNorm() + subset.ionosphere_m.head<2>().squaredNorm() +
                           2 * std::abs(apart_m.head<2>().dot(subset.ionosphere_m.head<2>()));
    const double horizontal_m = std::sqrt(bias_m2) + std::sqrt(major * quantiles.ellipse(roundness));
    const double vertical_m = std::abs(apart_m.z()) + std::abs(subset.ionosphere_m.z()) +
                              std::sqrt(quantiles.line() * (share * subset.m2(kUp, kUp) + allowance.up_m2));
    return {{horizontal_m + allowance.plane_m, threat}, {vertical_m + allowance.up_m, threat}};
  }

  // A rare threat is as likely as its prior times Akaike's weight against the fit that does without it.
  ProtectionLevels rare(const Subset& subset, const Subset& rival, Threat threat) const {
    const double scale = std::max(expected_share_, subset.chi2 / std::max(subset.freedom, 1));
    const double evidence = (rival.chi2 - subset.chi2) / scale / 2 - (rival.freedom - subset.freedom);
    const double chance = std::min(row_of(threat).prior * std::exp(std::max(evidence, 0.0)), 1.0);
    const double risk = row_of(threat).risk * question_.risk_factor / chance;
    return risk < 1 ? (*this)(subset, quantiles(risk, subset), threat) : ProtectionLevels{};
  }

 private:
  const SeparationInput& question_;
  double expected_share_ = 0;
  double least_share_ = 0;
};

std::vector<Subset> without_satellites(const Fit& fit, int wrong) {
  std::vector<Subset> subsets;
  subsets.reserve(static_cast<std::size_t>(wrong == 1 ? fit.time() : fit.time() * (fit.time() - 1) / 2));
  for (Eigen::Index i = 0; i < fit.time(); ++i) {
    const Subset single = fit.without(i);
    if (wrong == 1) subsets.push_back(single);
    for (Eigen::Index j = 0; wrong > 1 && j < i; ++j) subsets.push_back(fit.without(single, i, j));
  }
  return subsets;
}

ProtectionLevels cover_time_step(const Fit& fit, const Subset& best, const Leveller& leveller) {
  const Subset stepped = fit.without(fit.time());
  ProtectionLevels levels = leveller.rare(stepped, fit.all(), Threat::kTimeStep);
  for (Eigen::Index i = 0; i < fit.time(); ++i) {
    Subset rival = best;
    rival.freedom = stepped.freedom;
    levels.cover(leveller.rare(fit.without(stepped, fit.time(), i), rival, Threat::kTimeStepAndSatellite));
  }
  return levels;
}

ProtectionLevels cover_systems(std::span<const Pseudorange> ranges, const Fit& fit, double time_limit_s,
                               const Leveller& leveller) {
  ProtectionLevels levels;
  for (const gnss::System system : gnss::kSystems) {
    std::vector<Pseudorange> others;
    std::ranges::copy_if(ranges, std::back_inserter(others),
                         [&](const Pseudorange& range) { return range.system != system; });
    // Without a second system that can give a position, there is nothing to hold one against.
    if (others.size() == ranges.size() || others.size() <= kTime + 1) continue;
    levels.cover(leveller.rare(Fit(others, time_limit_s).all(), fit.all(), Threat::kSystem));
  }
  return levels;
}

}  // namespace

Misfit misfit_of(std::span<const Pseudorange> ranges, double time_limit_s) {
  const Subset all = Fit(ranges, time_limit_s).all();
  return all.freedom > 0 ? Misfit{all.chi2, static_cast<double>(all.freedom)} : Misfit{};
}

Separation separate(std::span<const Pseudorange> ranges, const SeparationInput& question) {
  if (std::ssize(ranges) < kTime + question.wrong_satellites)
    return {ProtectionLevels::unbounded(Threat::kSatellites)};
  const Fit fit(ranges, question.time_limit_s);
  const std::vector<Subset> subsets = without_satellites(fit, question.wrong_satellites);
  const Subset& best = *std::ranges::min_element(subsets, {}, &Subset::chi2);
  const Leveller leveller(ranges, question, best);
  const Quantiles quantiles = leveller.quantiles(std::min(kLastingRisk * question.risk_factor, 1.0), best);
  ProtectionLevels levels;
  for (const Subset& subset : subsets) levels.cover(leveller(subset, quantiles, Threat::kSatellites));
  levels.cover(cover_time_step(fit, best, leveller));
  levels.cover(cover_systems(ranges, fit, question.time_limit_s, leveller));
  const double by_signal_m = levels.horizontal.metres - question.allowance.plane_m;
  if (by_signal_m > kMeaninglessM) {
    levels = ProtectionLevels::unbounded(levels.horizontal.set_by);
  } else if (by_signal_m > kLinearM) {
    levels.horizontal.metres += kImageM;
  }
  if (by_signal_m > kLinearM || levels.vertical.metres - question.allowance.up_m > kLinearM)
    levels.vertical.metres += kImageM;
  const double beside_ride_m = leveller.rare(fit.all(), fit.all(), Threat::kRide).horizontal.metres;
  return {levels, beside_ride_m > 0 ? std::optional(beside_ride_m) : std::nullopt, best.position_m};
}

}  // namespace canopy::integrity
