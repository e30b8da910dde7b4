#include "integrity/separation.h"

#include <algorithm>
#include <utility>

#include "gnss/atmosphere.h"
#include "gnss/signal.h"
#include "integrity/subset_screen.h"

namespace canopy::integrity {
namespace {

// Past kLinearM, the peaks that were read may lie anywhere across images of this width.
constexpr double kImageM = 1.25 * gnss::kChipM;
// Past this, peaks that may be noise say nothing of the place.
constexpr double kMeaninglessM = 3.5 * gnss::kChipM;
// The log odds for a sloping ionosphere that the excess paths of a harsh venue often give.
constexpr double kLeastStormEvidence = 1;
// Slopes with twice the usual storm's deviation hold the envelope's steepest storm, of 7.1 m a degree.
constexpr double kMostSteepness = 2;
// How far such a storm lies off its plane, for each degree to a pierce point.
constexpr double kBendMDeg = kBendShare * 7;
// The share of that bend which can hide in the ranges of one system, and of several. `storm_bench` tests
// them.
constexpr double kHiddenBend = 0.5;
constexpr double kHiddenBendOfSeveral = 0.2;  // A device whose own ranges give these odds covers a storm in
                                              // spite of an all-clear. A front can reach it
// before it reaches the surveyed receiver.
constexpr double kSureStormEvidence = 7;
// A misfit begins to count as a storm at so many deviations, and is a plain one at one more. The envelope's
// harshest venue reaches that in about one epoch of 100.
constexpr double kLeastMisfitSigmas = 1;
// A typical venue's variance counts as this many residuals in the scale of that evidence.
constexpr int kTypicalFreedom = 6;

Misfit misfit_of(const Subset& subset) { return {subset.chi2, static_cast<double>(subset.freedom)}; }

// Visits the fit of the first view beside each choice of the further views' wrong satellites.
void for_each_first_view(const Downdates& fit, std::span<const int> further, int wrong,
                         const std::function<void(const Downdates&)>& visit) {
  if (further.empty()) return visit(fit);
  const Eigen::Index first = fit.time() - further.back();
  further = further.first(further.size() - 1);
  for (Eigen::Index i = first; i < fit.time(); ++i) {
    const Downdates single = fit.fit_without(i, wrong == 1 ? first : i);
    if (wrong == 1) for_each_first_view(single, further, wrong, visit);
    for (Eigen::Index j = first; j < single.time(); ++j)
      for_each_first_view(single.fit_without(j, first), further, wrong, visit);
  }
}

int wrong_in_all_views(const SeparationInput& question) {
  return question.wrong_satellites * static_cast<int>(1 + question.further_views.size());
}

Subset best_subset(const Downdates& fit, const SeparationInput& question) {
  Subset best = fit.all();
  bool is_first = true;
  for_each_first_view(fit, question.further_views, question.wrong_satellites, [&](const Downdates& view) {
    const Subset subset = view.best_without(question.wrong_satellites);
    if (std::exchange(is_first, false) || subset.chi2 < best.chi2) best = subset;
  });
  return best;
}

// The region about each subset that has the same degrees of freedom and the same risk.
class Regions {
 public:
  // `fitted_share` is for subsets that estimate the ionosphere, and so hold what is left of it in their
  // covariance. Its true variance is this share of the one that they took.
  Regions(const SeparationInput& question, const Venue& venue, int freedom, double risk, Threat threat,
          std::optional<double> fitted_share = std::nullopt)
      : question_(question),
        quantiles_(venue, question.earlier, freedom, risk),
        threat_(threat),
        fitted_share_(fitted_share) {}

  // Widens the levels, and those about the centre, to hold the subset's region.
  void cover(const Subset& subset, Separation& separation) const {
    const Radii radii = radii_of(subset);
    separation.levels.cover(about(question_.fix_m, subset, radii));
    separation.about_centre.cover(about(separation.centre_m, subset, radii));
  }

  // The same for each subset that lacks as many satellites as can be wrong.
  void cover_each(const Downdates& fit, Separation& separation) const {
    for_each_first_view(fit, question_.further_views, question_.wrong_satellites,
                        [&](const Downdates& view) { cover_view(view, separation); });
  }

  ProtectionLevels about_fix(const Subset& subset) const {
    return about(question_.fix_m, subset, radii_of(subset));
  }

  // How far beyond the fix the truth lies along any one heading that the errors do not choose. The risk is
  // that of both ways together.
  double along_a_heading_m(const Subset& subset) const {
    return (subset.position_m - question_.fix_m).head<2>().norm() + biases_of(subset).horizontal_m +
           std::sqrt(major_variance(squared_radii_m2(subset, quantiles_.at(subset.chi2), 0)));
  }

  const VenueQuantiles& quantiles() const { return quantiles_; }

 private:
  void cover_view(const Downdates& fit, Separation& separation) const {
    const Quantiles most = quantiles_.at(fit.all().chi2);
    Subset bare = fit.all();
    bare.ionosphere_m.setZero();
    const double radius_m2 = major_variance(squared_radii_m2(bare, most, 1));
    const Quantiles shifts = of_ionosphere(most);
    const SubsetScreen screen{
        {radius_m2 - most.plane * bare.plane_m2.trace(), most.plane, std::max(shifts.plane, 0.0)},
        {quantiles_.known().line * question_.allowance.up_m2, most.line, shifts.line},
        question_.allowance,
        question_.fix_m};
    for_each_uncovered(fit, question_.wrong_satellites, screen, separation,
                       [&](const Subset& subset) { cover(subset, separation); });
  }

  struct Radii {
    double horizontal_m;
    double vertical_m;
  };

  // The ionosphere's variance is known, so no residuals may scale the part of it that a covariance holds.
  Quantiles of_ionosphere(const Quantiles& of_ranges) const {
    if (!fitted_share_) return quantiles_.known();
    const Quantiles known = quantiles_.known().times(*fitted_share_);
    return {known.line - of_ranges.line, known.plane - of_ranges.plane};
  }

  // The ranges' covariance, and those of the allowance and the ionosphere, each times its own quantile.
  Mat2 squared_radii_m2(const Subset& subset, const Quantiles& of_ranges, double towards_plane) const {
    const Eigen::Matrix<double, 2, 3> shifts_m = subset.ionosphere_m.topRows<2>();
    return of_ranges.between(towards_plane) * subset.plane_m2 +
           quantiles_.known().between(towards_plane) * question_.allowance.plane_m2 +
           of_ionosphere(of_ranges).between(towards_plane) * shifts_m * shifts_m.transpose();
  }
  double squared_height_m2(const Subset& subset, const Quantiles& of_ranges) const {
    return of_ranges.line * subset.up_m2 + quantiles_.known().line * question_.allowance.up_m2 +
           of_ionosphere(of_ranges).line * subset.ionosphere_m.row(kUp).squaredNorm();
  }

  // The ionosphere's three biases may have any signs.
  Radii biases_of(const Subset& subset) const {
    const Allowance& allowance = question_.allowance;
    if (!has_ionosphere_bias_) return {allowance.plane_m, allowance.up_m};
    const Mat3 shifts_m = subset.ionosphere_m * allowance.ionosphere_sigmas.asDiagonal();
    const Vec2 east_m = shifts_m.col(1).head<2>();
    const Vec2 north_m = shifts_m.col(2).head<2>();
    const double slopes_m =
        std::sqrt(east_m.squaredNorm() + north_m.squaredNorm() + 2 * std::abs(east_m.dot(north_m)));
    return {allowance.plane_m + shifts_m.col(0).head<2>().norm() + slopes_m,
            allowance.up_m + shifts_m.row(kUp).lpNorm<1>()};
  }

  Radii radii_of(const Subset& subset) const {
    const Radii biases = biases_of(subset);
    const Quantiles of_ranges = quantiles_.at(subset.chi2);
    const Mat2 shape_m2 = squared_radii_m2(subset, of_ranges, 1);
    const double towards_plane =
        quantiles_.known().towards_plane(shape_m2.trace() / major_variance(shape_m2) - 1);
    return {
        biases.horizontal_m + std::sqrt(major_variance(squared_radii_m2(subset, of_ranges, towards_plane))),
        biases.vertical_m + std::sqrt(squared_height_m2(subset, of_ranges))};
  }

  ProtectionLevels about(const Vec3& point_m, const Subset& subset, const Radii& radii) const {
    const Vec3 apart_m = subset.position_m - point_m;
    return {{apart_m.head<2>().norm() + radii.horizontal_m, threat_},
            {std::abs(apart_m.z()) + radii.vertical_m, threat_}};
  }

  const SeparationInput& question_;
  VenueQuantiles quantiles_;
  Threat threat_;
  std::optional<double> fitted_share_;
  bool has_ionosphere_bias_ = !question_.allowance.ionosphere_sigmas.isZero(0);
};

double chance_of(Threat threat, const Subset& subset, const Subset& rival, const Venue& venue) {
  return chance_of(threat, rare_evidence(misfit_of(subset), misfit_of(rival), venue));
}

void cover_rare(const Subset& subset, const Subset& rival, Threat threat, const SeparationInput& question,
                const Venue& venue, Separation& separation, double spare_risk = 0) {
  const double risk =
      (row_of(threat).risk + spare_risk) * question.risk_factor / chance_of(threat, subset, rival, venue);
  if (risk >= 1) return;
  Regions(question, venue, subset.freedom, risk, threat).cover(subset, separation);
}

// A fit that does without a storm, and what one deviation of the usual storm's three terms adds to its
// ranges.
struct CalmFit {
  const Downdates& fit;
  const Eigen::MatrixX3d& storm_errors_m;

  // The fit that estimates a storm of this size, and weighs the ranges against it as if they had this share
  // of their variances.
  Downdates with_storm(double share, StormSize size) const {
    const Vec3 sizes = Vec3(size.level, size.slopes, size.slopes) / std::sqrt(share);
    return fit.with_free_ionosphere(storm_errors_m * sizes.asDiagonal());
  }
};

Downdates fit_of(std::span<const Pseudorange> ranges, double time_limit_s) {
  return {ranges, NormalEquations(ranges, time_limit_s)};
}

Eigen::MatrixX3d storm_errors_of(std::span<const Pseudorange> ranges) {
  Eigen::MatrixX3d errors_m(ranges.size(), 3);
  for (Eigen::Index i = 0; const Pseudorange& range : ranges)
    errors_m.row(i++) = gnss::storm_errors_m(range.direction);
  return errors_m;
}

// `calm` is the fit that does without a storm and without its bend.
void cover_storm(const CalmFit& base, StormSize size, const Subset& calm, const SeparationInput& question,
                 const Venue& venue, Separation& separation) {
  constexpr Threat kStorm = Threat::kIonosphere;
  // Any share keeps the risk. A large one leaves much of the storm, and a small one magnifies the ranges'
  // errors. So it is a typical venue's, or what the region of a harsher one rests on.
  double share = venue.expected_share;
  Downdates fit = base.with_storm(share, size);
  const double risk = row_of(kStorm).risk * question.risk_factor / chance_of(kStorm, fit.all(), calm, venue);
  if (risk >= 1) return;
  const int freedom = fit.all().freedom - wrong_in_all_views(question);
  // The misfit holds the storm's own three terms, so no more residuals than that cannot show a harsh venue.
  // No subset fits worse than all ranges do, so the best one is sought only if those show one.
  if (freedom > 3 && fit.all().chi2 > share * freedom) {
    if (const double chi2 = best_subset(fit, question).chi2; chi2 > share * freedom) {
      const VenueQuantiles quantiles(venue, question.earlier, freedom, risk);
      share = quantiles.at(chi2).plane / quantiles.known().plane;
      fit = base.with_storm(share, size);
    }
  }
  Regions(question, venue, freedom, risk, kStorm, share).cover_each(fit, separation);
}

// A storm delays the low satellites far more than any move of the receiver could, so a fit can estimate it.
// But wrong satellites are no rarer in a storm, and can make the steepest one look like a calm sky at another
// place. So that one is always covered, and the evidence for a storm only adds to its bend.
void cover_storms(std::span<const Pseudorange> ranges, const Downdates& fit, const SeparationInput& question,
                  const Venue& venue, Separation& separation) {
  const Eigen::MatrixX3d errors_m = storm_errors_of(ranges);
  const Subset& calm = fit.all();
  cover_storm({fit, errors_m}, {}, calm, question, venue, separation);
  cover_storm({fit, errors_m}, {kMostSteepness}, calm, question, venue, separation);
  const StormSize widest = widest_storm(question.earlier.storm, question.wrong_satellites);
  std::vector<Pseudorange> off_plane(ranges.begin(), ranges.end());
  add_bend(off_plane, widest.bend_m_deg, venue.expected_share);
  cover_storm({fit_of(off_plane, question.time_limit_s), errors_m}, widest, calm, question, venue,
              separation);
}

// The fit that also estimates the calm ionosphere, and weighs the ranges against it as if they had this share
// of their variances. Any share keeps the risk. It keeps the plain fit's misfit, which is no smaller.
Subset with_calm_ionosphere(NormalEquations::Misfits plain, double share) {
  const double scale = 1 / std::sqrt(share);
  const Eigen::DiagonalMatrix<double, 4> scales(1, scale, scale, scale);
  plain.products = scales * plain.products * scales;
  plain.subset.ionosphere_m *= scale;
  Subset fitted = plain.with_free_ionosphere();
  fitted.ionosphere_m /= scale;
  fitted.chi2 = plain.subset.chi2;
  return fitted;
}

// Only the error along a ride adds to its reach in full, and only with one sign. The errors across it raise
// the chance of that by at most the root of the whole distance over the reach, as Rice's distribution shows.
ProtectionLevels beside_ride(std::span<const Pseudorange> ranges, const SeparationInput& question,
                             double reach_m) {
  constexpr Threat kRide = Threat::kRide;
  const NormalEquations::Solved plain = NormalEquations(ranges, question.time_limit_s).solve();
  const Venue venue = venue_of(ranges, misfit_of(plain.subset));
  const double risk = row_of(kRide).risk * question.risk_factor / row_of(kRide).prior;
  const Regions any_way(question, venue, plain.subset.freedom, risk, kRide);
  const Subset fitted = with_calm_ionosphere(plain, any_way.quantiles().share_at(plain.subset.chi2));
  ProtectionLevels levels{any_way.about_fix(fitted).horizontal, any_way.about_fix(plain.subset).vertical};
  const double ahead_risk =
      std::min(2 * risk * std::sqrt(reach_m / (reach_m + levels.horizontal.metres)), 1.0);
  if (ahead_risk > risk) {
    const Regions ahead(question, venue, plain.subset.freedom, ahead_risk, kRide);
    levels.horizontal.narrow({ahead.along_a_heading_m(fitted), kRide});
  }
  return levels;
}

bool is_all_clear(const Earlier& earlier) {
  return earlier.ionosphere && earlier.ionosphere->is_clear && earlier.storm < kSureStormEvidence;
}

// The allowance is an error of the step from the grids to the device, which moves no peak within its image.
// So only the rest of a level counts here.
void grow_beyond_images(ProtectionLevels& levels, const Allowance& allowance, double risk_factor,
                        bool are_sure) {
  const Quantiles quantiles = Quantiles::of_gaussian(std::min(kLastingRisk * risk_factor, 1.0));
  const auto without = [](const ProtectionLevel& level, double bias_m, double random_m2) {
    return std::sqrt(std::max(square(level.metres - bias_m) - random_m2, 0.0));
  };
  const double least_m2 = allowance.plane_m2.trace() - major_variance(allowance.plane_m2);
  const double by_signal_m = without(levels.horizontal, allowance.plane_m, quantiles.plane * least_m2);
  if (by_signal_m > kMeaninglessM && !are_sure) {
    levels = ProtectionLevels::unbounded(levels.horizontal.set_by);
  } else if (by_signal_m > kLinearM) {
    levels.horizontal.metres += kImageM;
  }
  if (by_signal_m > kLinearM ||
      without(levels.vertical, allowance.up_m, quantiles.line * allowance.up_m2) > kLinearM)
    levels.vertical.metres += kImageM;
}

}  // namespace

double rare_evidence(const Misfit& fit, const Misfit& rival, const Venue& venue) {
  const double scale = std::max(venue.expected_share, fit.chi2 / std::max(fit.freedom, 1.0));
  return (rival.chi2 - fit.chi2) / scale / 2 - (rival.freedom - fit.freedom);
}

double chance_of(Threat threat, double evidence) {
  return std::min(row_of(threat).prior * (evidence > 0 ? std::exp(evidence) : 1), 1.0);
}

StormSize widest_storm(double evidence, int wrong_satellites) {
  const double beyond_plain = (evidence - kPlainStormEvidence) / (kPlainStormEvidence - kLeastStormEvidence);
  // The bend only adds delay, so it raises the level of the plane that fits.
  const double bent = std::min(std::max(kHiddenBend, beyond_plain), 1.0);
  const double hidden = wrong_satellites > 1 ? kHiddenBendOfSeveral : kHiddenBend;
  return {kMostSteepness, std::lerp(1, kMostSteepness, bent),
          std::min(std::max(hidden, beyond_plain), 1.0) * kBendMDeg};
}

Misfit misfit_of(std::span<const Pseudorange> ranges, double time_limit_s) {
  const Subset all = NormalEquations(ranges, time_limit_s).solve().subset;
  return all.freedom > 0 ? misfit_of(all) : Misfit{};
}

// Akaike's weight for two slopes, against a storm that has only a level. The residuals give the scale, since
// a mild venue shows what a typical one hides.
double storm_evidence(std::span<const Pseudorange> measured, double time_limit_s) {
  std::vector<Pseudorange> ranges(measured.begin(), measured.end());
  // A storm's own misfit makes the pilots pass for side peaks, which would leave GPS alone to show it.
  for (Pseudorange& range : ranges) range.ambiguity_m2 = 0;
  const int wrong = wrong_among(ranges);
  if (std::ssize(ranges) <= kTime + wrong) return 0;
  const Downdates fit = fit_of(ranges, time_limit_s);
  const Subset calm = fit.best_without(wrong);
  const double share = venue_of(ranges, misfit_of(calm)).expected_share;
  const auto evidence = [&](const Subset& sloping, const Subset& level) {
    const double scale =
        (sloping.chi2 + kTypicalFreedom * share) / (std::max(sloping.freedom, 0) + kTypicalFreedom);
    return (level.chi2 - sloping.chi2) / scale / 2 - 2;
  };
  const Eigen::MatrixX3d errors_m = storm_errors_of(ranges);
  const Downdates sloping = CalmFit{fit, errors_m}.with_storm(share, {});
  const Downdates level = CalmFit{fit, errors_m}.with_storm(share, {.slopes = 0});
  // A wrong satellite can hide a slope, and so can leaving out the lowest sound ones.
  return std::max(evidence(sloping.all(), level.all()),
                  evidence(sloping.best_without(wrong), level.best_without(wrong)));
}

double storm_shift_m(std::span<const Pseudorange> ranges, double time_limit_s) {
  const Downdates fit = fit_of(ranges, time_limit_s);
  const Subset& calm = fit.all();
  const double share = venue_of(ranges, {}).expected_share;
  const Subset stormy = CalmFit{fit, storm_errors_of(ranges)}.with_storm(share, {kMostSteepness}).all();
  // A storm that shows is steep enough to bend, and a plane then finds only about two thirds of its shift.
  constexpr double kBendFactor = 1.5;
  // The fit also leaves a part of the plane, of which only the variance is known.
  return kBendFactor * std::sqrt((stormy.position_m - calm.position_m).head<2>().squaredNorm() +
                                 share * std::max(stormy.plane_m2.trace() - calm.plane_m2.trace(), 0.0));
}

double storm_by_misfit(std::vector<Pseudorange> ranges, double time_limit_s) {
  const int wrong = wrong_among(ranges);
  const auto freedom = static_cast<double>(std::ssize(ranges) - kTime - wrong);
  if (freedom < 1) return kNoStorm;
  for (Pseudorange& range : ranges) range.echo_margin_m2 = 0;
  // Fisher's approximation makes a chi-square Gaussian.
  const auto sigmas = [&](double chi2) { return std::sqrt(2 * chi2) - std::sqrt(2 * freedom - 1); };
  const NormalEquations equations(ranges, time_limit_s);
  if (!(sigmas(equations.solve().subset.chi2) > kLeastMisfitSigmas)) return kNoStorm;
  const double beyond = sigmas(Downdates(ranges, equations).chi2_with_late(wrong)) - kLeastMisfitSigmas;
  return beyond > 0 ? std::lerp(kLeastStormEvidence, kPlainStormEvidence, beyond) : kNoStorm;
}

void Separator::add(const Views& views) {
  const std::vector<Pseudorange>& ranges = views.ranges;
  question_.further_views = views.further;
  question_.allowance = allowance_.times(views.lever_gain);
  const int wrong = wrong_in_all_views(question_);
  if (std::ssize(ranges) < kTime + wrong) {
    widest_.levels = widest_.about_centre = ProtectionLevels::unbounded(Threat::kSatellites);
    widest_.if_calm = widest_.levels.horizontal;
    return;
  }
  // Any four peaks fit some place, even a strong signal's cross-correlations.
  are_sure_ &= std::ssize(ranges) > kTime + wrong;
  are_sure_ &= std::ranges::all_of(
      ranges, [](const Pseudorange& range) { return range.deflection >= kSureDeflection; });
  const std::optional<MeasuredIonosphere>& measured = question_.earlier.ionosphere;
  if (measured) cover(measured->correct(ranges), &*measured);
  if (!is_all_clear(question_.earlier)) cover(ranges, nullptr);
}

void Separator::cover(std::span<const Pseudorange> ranges, const MeasuredIonosphere* measured) {
  const SeparationInput& question = question_;
  Separation& separation = widest_;
  question_.allowance.ionosphere_sigmas = measured != nullptr ? measured->bias_sigmas() : Vec3::Zero();
  const NormalEquations equations(ranges, question.time_limit_s);
  const Downdates fit(ranges, equations);
  Subset best = best_subset(fit, question);
  const Venue venue = venue_of(ranges, misfit_of(best));
  // All sets have one sky, so the first speaks for them.
  if (measured == nullptr && !std::exchange(has_sought_storm_, true))
    question_.earlier.storm = std::max(question.earlier.storm, storm_evidence(ranges, question.time_limit_s));
  separation.centre_m = question.centre_m.value_or(best.position_m);
  question_.centre_m = separation.centre_m;

  Regions(question, venue, best.freedom, std::min(kLastingRisk * question.risk_factor, 1.0),
          measured != nullptr && !measured->is_clear ? Threat::kIonosphere : Threat::kSatellites)
      .cover_each(fit, separation);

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

  separation.if_calm = separation.levels.horizontal;
  if (measured == nullptr) cover_storms(ranges, fit, question, venue, separation);
}

Separation Separator::result() const {
  Separation separation = widest_;
  grow_beyond_images(separation.levels, allowance_, question_.risk_factor, are_sure_);
  grow_beyond_images(separation.about_centre, allowance_, question_.risk_factor, are_sure_);
  return separation;
}

Separation separate(std::span<const Pseudorange> ranges, const SeparationInput& question) {
  return separate(Views{{ranges.begin(), ranges.end()}}, question);
}

Separation separate(const Views& views, const SeparationInput& question) {
  Separator separator(question);
  separator.add(views);
  return separator.result();
}

bool must_bound_a_ride(double risk_factor) {
  const ThreatRow& ride = row_of(Threat::kRide);
  return ride.risk * risk_factor < ride.prior;
}

std::optional<ProtectionLevels> levels_beside_ride(std::span<const Pseudorange> ranges,
                                                   const SeparationInput& question, double reach_m) {
  if (!must_bound_a_ride(question.risk_factor)) return std::nullopt;
  ProtectionLevels levels;
  if (const std::optional<MeasuredIonosphere>& measured = question.earlier.ionosphere) {
    SeparationInput biased = question;
    biased.allowance.ionosphere_sigmas = measured->bias_sigmas();
    levels.cover(beside_ride(measured->correct(ranges), biased, reach_m));
  }
  if (!is_all_clear(question.earlier)) levels.cover(beside_ride(ranges, question, reach_m));
  return levels;
}

}  // namespace canopy::integrity
