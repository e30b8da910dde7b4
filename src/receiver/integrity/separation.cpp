#include "integrity/separation.h"

#include <algorithm>

#include "gnss/signal.h"
#include "integrity/subsets.h"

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
// The true variance of noise is at least this share of the stated one.
constexpr double kLeastNoiseShare = 0.6;
// Noise is told from lasting errors once this many epochs have averaged it, and it is this much of the
// residuals.
constexpr double kLeastAveragedEpochs = 10;
constexpr double kLeastNoiseOfResiduals = 0.25;
// This epoch's residuals pass the earlier ones by this factor only rarely, unless the venue has grown
// harsher.
constexpr double kMostChanceGrowth = 1.5;

// Squared deviations that an error passes with a given risk.
class Quantiles {
 public:
  // A circular Gaussian passes r with probability exp(-r^2 / 2). On a line that is divided by Mills's ratio.
  explicit Quantiles(double risk)
      : plane_(-2 * std::log(risk)),
        line_(std::max(plane_ - std::log(kPi / 2 * std::max(plane_ - 3, 1.0)), 0.0)) {}

  double plane() const { return plane_; }
  double line() const { return line_; }
  // Along the major axis of an ellipse whose minor variance is `roundness` times its major one. Its far tail
  // is that of a line over sqrt(1 - roundness), and never more than a circle's.
  double ellipse(double roundness) const { return std::min(plane_, line_ + roundness / (1 - roundness)); }

 private:
  double plane_;
  double line_;
};

// The share of the envelope's variance that residuals leave possible. The region is that of the likelihood
// ratio over the position and the variance together. It is Fisher's where the envelope's limit is far, and
// the envelope's own where the residuals are as large as it allows.
class PossibleShare {
 public:
  PossibleShare(const Quantiles& quantiles, double freedom)
      : plane_(quantiles.plane()), freedom_(freedom), growth_(std::exp(plane_ / std::max(freedom, 0.1))) {}

  // `measured` is the chi-square for each degree of freedom.
  double operator()(double measured) const {
    if (!(freedom_ > 0 && measured < 1)) return 1;
    if (measured * growth_ <= 1) return measured * freedom_ * (growth_ - 1) / plane_;
    return 1 - freedom_ * (measured - 1 - std::log(measured)) / plane_;
  }

 private:
  double plane_;
  double freedom_;
  double growth_;
};

// What the ranges show of the venue, whichever hypothesis is true.
struct Venue {
  double expected_share = 0;  // of the envelope's variance, in a typical venue
  double least_share = 0;
  double noise_share = 0;
};

Venue venue_of(std::span<const Pseudorange> ranges, const Subset& best) {
  Venue venue{.noise_share = noise_share_of(ranges)};
  for (const Pseudorange& range : ranges)
    venue.expected_share += (range.expected_m2() + range.ambiguity_m2) / range.overbound_m2();
  venue.expected_share /= static_cast<double>(ranges.size());
  // No venue is taken to be better than a typical one. Ranges that fit no hypothesis are worse than the
  // envelope allows, and their misfit is then the scale.
  venue.least_share = std::max(venue.expected_share, best.chi2 / std::max(best.freedom, 1) / 2);
  return venue;
}

// Whether the residuals of a typical venue would narrow a region by more than measuring the variance costs.
// They do not where they are few, and the envelope is little worse than such a venue. The choice must not
// look at the residuals themselves, or the two regions would add their risks.
bool is_worth_measuring(const Venue& venue, double freedom, double risk) {
  const Quantiles measured(risk / kUnknownVarianceCost);
  return PossibleShare(measured, freedom)(venue.expected_share) * measured.plane() < Quantiles(risk).plane();
}

// The region about each subset that has the same degrees of freedom and the same risk.
class Regions {
 public:
  Regions(const SeparationInput& question, const Venue& venue, int freedom, double risk, Threat threat)
      : question_(question),
        venue_(venue),
        freedom_(std::max(freedom, 0)),
        measures_variance_(is_worth_measuring(venue, freedom_ + question.earlier.misfit.freedom, risk)),
        quantiles_(measures_variance_ ? risk / kUnknownVarianceCost : risk),
        known_(Quantiles(risk).plane() / quantiles_.plane()),
        possible_(quantiles_, freedom_ + question.earlier.misfit.freedom),
        threat_(threat) {}

  // The share of the envelope's variance that is possible, which grows with a subset's chi-square.
  double share(double chi2) const {
    if (!measures_variance_) return std::max(venue_.least_share, 1.0);
    const Earlier& earlier = question_.earlier;
    const double now = chi2 / std::max(freedom_, 1.0);
    const double before = earlier.misfit.freedom > 0 ? earlier.misfit.chi2 / earlier.misfit.freedom : 0;
    // Noise is new in every epoch and its variance is known, so only the rest of the mean residuals is
    // uncertain.
    const double noise = kLeastNoiseShare * earlier.noise_share;
    if (earlier.epochs >= kLeastAveragedEpochs && noise > kLeastNoiseOfResiduals * before) {
      const double more_noise = std::max(venue_.noise_share - earlier.noise_share, 0.0);
      const double lasting = std::max(before, now / kMostChanceGrowth - more_noise) - noise;
      const double lasting_share = possible_(std::max(lasting, 0.0) / (1 - noise)) * (1 - noise);
      return std::max(std::min(noise + more_noise + lasting_share, 1.0), venue_.least_share);
    }
    // Earlier residuals add certainty, but cannot speak for a venue that has grown harsher.
    const double both =
        (chi2 + std::max(before, now / 2) * earlier.misfit.freedom) / (freedom_ + earlier.misfit.freedom);
    return std::max(possible_(both), venue_.least_share);
  }

  // Widens the levels, and those about the centre, to hold the subset's region.
  void cover(const Subset& subset, double variance_share, Separation& separation) const {
    const Radii radii = radii_of(subset, variance_share);
    separation.levels.cover(about(question_.fix_m, subset, radii));
    separation.about_centre.cover(about(separation.centre_m, subset, radii));
  }

  // Whether the levels surely hold the region of a subset of `all`, whose major variance is given. Most
  // subsets end here, so it takes no root: leaving ranges out adds no more to the major variance than to the
  // trace.
  bool is_covered(const Subset& subset, const Subset& all, double major_m2, double most_share,
                  const Separation& separation) const {
    const Allowance& allowance = question_.allowance;
    const double plane_m2 =
        quantiles_.plane() * (major_m2 + most_share * (subset.plane_m2.trace() - all.plane_m2.trace()));
    const double up_m2 = quantiles_.line() * (most_share * subset.up_m2 + known_ * allowance.up_m2);
    const auto holds = [&](const ProtectionLevels& levels, const Vec3& point_m) {
      const Vec3 apart_m = subset.position_m - point_m;
      const double room_m = levels.horizontal.metres - allowance.plane_m;
      const double bias = bias_m2(apart_m, subset);
      const double spare_m2 = square(room_m) - bias - plane_m2;
      const double up_room_m =
          levels.vertical.metres - allowance.up_m - std::abs(apart_m.z()) - std::abs(subset.ionosphere_m.z());
      return room_m > 0 && spare_m2 > 0 && square(spare_m2) >= 4 * bias * plane_m2 && up_room_m > 0 &&
             square(up_room_m) >= up_m2;
    };
    return holds(separation.levels, question_.fix_m) && holds(separation.about_centre, separation.centre_m);
  }

  Mat2 plane_m2_of(const Subset& subset, double variance_share) const {
    return variance_share * subset.plane_m2 + known_ * question_.allowance.plane_m2;
  }

 private:
  struct Radii {
    double horizontal_m;
    double vertical_m;
  };

  Radii radii_of(const Subset& subset, double variance_share) const {
    const Allowance& allowance = question_.allowance;
    const Mat2 plane_m2 = plane_m2_of(subset, variance_share);
    const double major = major_variance(plane_m2);
    const double roundness = std::min((plane_m2.trace() - major) / major, 1.0);
    return {allowance.plane_m + std::sqrt(major * quantiles_.ellipse(roundness)),
            allowance.up_m + std::abs(subset.ionosphere_m.z()) +
                std::sqrt(quantiles_.line() * (variance_share * subset.up_m2 + known_ * allowance.up_m2))};
  }

  // The squared distance to the subset's solution, with the ionosphere's bias on its worse side.
  static double bias_m2(const Vec3& apart_m, const Subset& subset) {
    return apart_m.head<2>().squaredNorm() + subset.ionosphere_m.head<2>().squaredNorm() +
           2 * std::abs(apart_m.head<2>().dot(subset.ionosphere_m.head<2>()));
  }

  ProtectionLevels about(const Vec3& point_m, const Subset& subset, const Radii& radii) const {
    const Vec3 apart_m = subset.position_m - point_m;
    return {{std::sqrt(bias_m2(apart_m, subset)) + radii.horizontal_m, threat_},
            {std::abs(apart_m.z()) + radii.vertical_m, threat_}};
  }

  const SeparationInput& question_;
  const Venue& venue_;
  double freedom_;
  bool measures_variance_;
  Quantiles quantiles_;
  double known_;  // scales a variance that is not measured, and so does not bear the cost of that
  PossibleShare possible_;
  Threat threat_;
};

// A rare threat is as likely as its prior times Akaike's weight against the fit that does without it.
void cover_rare(const Subset& subset, const Subset& rival, Threat threat, const SeparationInput& question,
                const Venue& venue, Separation& separation, double spare_risk = 0) {
  const double scale = std::max(venue.expected_share, subset.chi2 / std::max(subset.freedom, 1));
  const double evidence = (rival.chi2 - subset.chi2) / scale / 2 - (rival.freedom - subset.freedom);
  const double chance = std::min(row_of(threat).prior * (evidence > 0 ? std::exp(evidence) : 1), 1.0);
  const double risk = (row_of(threat).risk + spare_risk) * question.risk_factor / chance;
  if (risk >= 1) return;
  const Regions regions(question, venue, subset.freedom, risk, threat);
  regions.cover(subset, regions.share(subset.chi2), separation);
}

// The allowance is an error of the step from the grids to the device, which moves no peak within its image.
// So only the rest of a level counts here.
void grow_beyond_images(ProtectionLevels& levels, const SeparationInput& question) {
  const Allowance& allowance = question.allowance;
  const Quantiles quantiles(std::min(kLastingRisk * question.risk_factor, 1.0));
  const auto without = [](const ProtectionLevel& level, double bias_m, double random_m2) {
    return std::sqrt(std::max(square(level.metres - bias_m) - random_m2, 0.0));
  };
  const double least_m2 = allowance.plane_m2.trace() - major_variance(allowance.plane_m2);
  const double by_signal_m = without(levels.horizontal, allowance.plane_m, quantiles.plane() * least_m2);
  if (by_signal_m > kMeaninglessM) {
    levels = ProtectionLevels::unbounded(levels.horizontal.set_by);
  } else if (by_signal_m > kLinearM) {
    levels.horizontal.metres += kImageM;
  }
  if (by_signal_m > kLinearM ||
      without(levels.vertical, allowance.up_m, quantiles.line() * allowance.up_m2) > kLinearM)
    levels.vertical.metres += kImageM;
}

}  // namespace

Misfit misfit_of(std::span<const Pseudorange> ranges, double time_limit_s) {
  const Subset all = NormalEquations(ranges, time_limit_s).solve().subset;
  return all.freedom > 0 ? Misfit{all.chi2, static_cast<double>(all.freedom)} : Misfit{};
}

double noise_share_of(std::span<const Pseudorange> ranges) {
  double sum = 0;
  for (const Pseudorange& range : ranges) sum += range.noise_m2 / range.overbound_m2();
  return sum / static_cast<double>(ranges.size());
}

void Separator::add(std::span<const Pseudorange> ranges) {
  const SeparationInput& question = question_;
  Separation& separation = widest_;
  if (std::ssize(ranges) < kTime + question.wrong_satellites) {
    separation.levels = separation.about_centre = ProtectionLevels::unbounded(Threat::kSatellites);
    return;
  }
  const NormalEquations equations(ranges, question.time_limit_s);
  const Downdates fit(ranges, equations);
  Subset best = fit.best_without(question.wrong_satellites);
  const Venue venue = venue_of(ranges, best);
  separation.centre_m = question.centre_m.value_or(best.position_m);
  question_.centre_m = separation.centre_m;

  const Regions regions(question, venue, best.freedom, std::min(kLastingRisk * question.risk_factor, 1.0),
                        Threat::kSatellites);
  const double most_share = regions.share(fit.all().chi2);
  const double major_m2 = major_variance(regions.plane_m2_of(fit.all(), most_share));
  fit.for_each_without(question.wrong_satellites, [&](const Subset& subset) {
    if (!regions.is_covered(subset, fit.all(), major_m2, most_share, separation))
      regions.cover(subset, regions.share(subset.chi2), separation);
  });

  const Subset stepped = fit.without(fit.time());
  // One system has no hypothesis of a wrong system, and tells the time least well, so the time takes that
  // risk.
  const bool is_one_system = equations.count(ranges.front().system) == std::ssize(ranges);
  cover_rare(stepped, fit.all(), Threat::kTimeStep, question, venue, separation,
             is_one_system ? row_of(Threat::kSystem).risk : 0);
  best.freedom = stepped.freedom;
  for (Eigen::Index i = 0; i < fit.time(); ++i) {
    cover_rare(fit.without(stepped, fit.time(), i), best, Threat::kTimeStepAndSatellite, question, venue,
               separation);
  }
  for (const gnss::System system : gnss::kSystems) {
    // Without a second system that can give a position, there is nothing to hold one against.
    if (equations.count(system) == 0 || std::ssize(ranges) - equations.count(system) <= kTime + 1) continue;
    cover_rare(equations.solve(system).subset, fit.all(), Threat::kSystem, question, venue, separation);
  }
}

Separation Separator::result() const {
  Separation separation = widest_;
  grow_beyond_images(separation.levels, question_);
  grow_beyond_images(separation.about_centre, question_);
  return separation;
}

Separation separate(std::span<const Pseudorange> ranges, const SeparationInput& question) {
  Separator separator(question);
  separator.add(ranges);
  return separator.result();
}

std::optional<double> level_beside_ride_m(std::span<const Pseudorange> ranges,
                                          const SeparationInput& question) {
  const ThreatRow& ride = row_of(Threat::kRide);
  if (ride.risk * question.risk_factor >= ride.prior) return std::nullopt;
  const Subset all = NormalEquations(ranges, question.time_limit_s).solve().subset;
  Separation separation;
  cover_rare(all, all, Threat::kRide, question, venue_of(ranges, all), separation);
  return separation.levels.horizontal.metres;
}

}  // namespace canopy::integrity
