#include "relative_nav/bound/separation.h"

#include <Eigen/Eigenvalues>
#include <numeric>
#include <utility>

#include "relative_nav/bound/step_errors.h"
#include "relative_nav/bound/suspects.h"
#include "relative_nav/bound/wrong_height.h"
#include "relative_nav/layout/consistency.h"

namespace canopy::relative_nav {
namespace {

// Of the circle that holds the devices which must be sound. Beyond it, their ranges all point much one way.
constexpr double kOutsideRadii = 1.5;
// A device is no farther from its place than across the circle of a range.
constexpr double kCircleRanges = 2;
// Where the suspects' own places carry more than this share of the variance, the lever is taken without them.
constexpr double kOwnPlacesShare = 0.5;

// This device's own faults, and the limits that hold whatever is measured.
Hypothesis first_hypothesis(const Problem& problem, const SkyPlaces& sky, Layout& layout) {
  Hypothesis hypothesis;
  hypothesis.sky = sky;
  allow_other_level(problem, hypothesis);
  const CentralCircle core = core_of(layout);
  const auto is_beyond = [&](int slot) {
    return (layout.places[slot].position_m - core.middle_m).norm() > kOutsideRadii * core.radius_m;
  };
  // From outside, a height that a wrong barometer hides lengthens all ranges alike too.
  layout.places[kSelf].biased |= problem.faults.own_ranges || is_beyond(kSelf);
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    const FaultTest& test = problem.tracker.findings().tests[slot];
    hypothesis.bias_sigma_m[slot] = kCircleRanges * test.shortest_m / kSigmas;
    hypothesis.outside[slot] = test.is_outside() || is_beyond(slot);
    // All may be wrong the same way, so the weights must not average these down.
    const double weight = std::max(std::abs(problem.lever.coefficients[slot]), square(1.0 / kSlots));
    const double reach_m = problem.tracker.quality(slot).reach_m;
    const double placed_m = (layout.places[slot].position_m - layout.places[kSelf].position_m).norm();
    hypothesis.offset_sigma_m[slot] =
        kCircleRanges * std::max(reach_m, placed_m) / kSigmas / std::sqrt(weight);
  }
  return hypothesis;
}

// Of an error that the sky places on one side of the layout share.
double venue_variance_m2(const Problem& problem, const Adjustment& adjustment,
                         const Adjustment::Response& response, const SkyPlaces& sky) {
  Eigen::SelfAdjointEigenSolver<Mat2> axes;
  axes.computeDirect(extent_m2(problem.layout(), true));
  const Vec2 middle_m = middle_of(problem.layout());
  double most = 0;
  for (const int axis : {0, 1}) {
    Mat2 gain = Mat2::Zero();
    for (int slot = 0; slot < kSlots; ++slot) {
      if (sky[slot] &&
          axes.eigenvectors().col(axis).dot(problem.layout().places[slot].position_m - middle_m) > 0) {
        gain += sky[slot]->venue_m * adjustment.sky_gain(response, slot);
      }
    }
    most = std::max(most, major_variance(gain * gain.transpose()));
  }
  return most;
}

Adjustment::Response respond(const Problem& problem, const Adjustment& adjustment,
                             Separation::Turned turned) {
  return adjustment.respond(problem.lever,
                            turned == Separation::Turned::kBySky ? problem.lever_m : Vec2::Zero());
}

// The weight of these peers goes to the others. Nothing if no other has any.
std::optional<Problem> without_weight_of(std::span<const int> peers, Problem problem) {
  BySlot<double>& coefficients = problem.lever.coefficients;
  for (const int slot : peers) coefficients[slot] = 0;
  const double rest = -std::reduce(coefficients.begin() + 1, coefficients.end());
  if (!(rest > 0)) return std::nullopt;
  for (double& coefficient : std::span(coefficients).subspan(1)) coefficient *= coefficients[kSelf] / rest;
  problem.lever_m = problem.lever.in(problem.layout());
  return problem;
}

// Liars that the gate has left out of the pool can have turned this epoch's sky together. While some of
// them remain, leaving out another shows little, so a search misses them. A few outsiders it does find.
std::optional<Suspects> outsiders_of(const Problem& problem, const SkyPlaces& sky) {
  constexpr int kFew = 2;
  Suspects outsiders;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (sky[slot] && problem.outsiders[slot]) outsiders.peers.push_back(slot);
  }
  if (std::ssize(outsiders.peers) <= std::max(kFew, problem.faults.peers / 2)) return std::nullopt;
  return outsiders;
}

// The layout solved without what one set of suspects may have spoiled.
class Rest {
 public:
  Rest(const RangeGraph& graph, const Layout& layout, const SlotSet& anchors, Hypothesis hypothesis,
       const Suspects& suspects, const SlotSet& sound_sky)
      : layout_(layout),
        hypothesis_(std::move(hypothesis)),
        adjustment_(solve(graph, anchors, suspects, sound_sky)) {}

  const Adjustment& adjustment() const { return adjustment_; }

  // `first` is the lever's response with nothing left out. The region is about a lever `centre_m` from the
  // used one.
  Separation::Estimate estimate(const Problem& problem, Separation::Turned turned,
                                const Adjustment::Response& response, const Adjustment::Response& first,
                                const Vec2& centre_m) const {
    // The set was sought for the worst direction, so every other is widened as much as that one. The set may
    // also have opened a direction that was not the worst before.
    const double fitted_m2 = major_variance(response.covariance_m2);
    const Mat2 widened_m2 = fitted_m2 / (major_variance(first.covariance_m2) + 1e-12) * first.covariance_m2;
    Region region(centre_m + response.step_m, response.covariance_m2, widened_m2);
    const std::vector<Vec2> gains = adjustment_.gains(response, problem.graph());
    if (Term{0, fitted_m2}.level_m() > kSmallLevelM / 2)
      region.shorten_light_tails(adjustment_, gains, response);
    if (layout_.places[kSelf].biased) {
      const Adjustment::Unknown bias = adjustment_.bias(response, kSelf);
      region.exclude_negative_bias(layout_.places[kSelf].bias_m + bias.step, bias.variance, bias.with_lever,
                                   response);
    }
    const double shared_m2 = venue_variance_m2(problem, adjustment_, response, hypothesis_.sky) +
                             step_variance_m2(problem.graph(), layout_, adjustment_, gains);
    region.widen(shared_m2);
    if (turned == Separation::Turned::kNo) return {region, fitted_m2 + shared_m2};
    return {region, major_variance(respond(problem, adjustment_, Separation::Turned::kNo).covariance_m2)};
  }

 private:
  Adjustment solve(const RangeGraph& graph, const SlotSet& anchors, const Suspects& suspects,
                   const SlotSet& sound_sky) {
    hypothesis_.pairs_left_out = suspects.pairs;
    for (const int slot : suspects.peers) {
      layout_.places[slot].biased |= !suspects.forge;
      hypothesis_.forgers[slot] = suspects.forge;
      if (!sound_sky[slot]) hypothesis_.sky[slot].reset();
    }
    return {graph, layout_, anchors, &hypothesis_};
  }

  Layout layout_;
  Hypothesis hypothesis_;
  Adjustment adjustment_;
};

}  // namespace

Separation::Separation(const Problem& problem, const SkyPlaces& sky)
    : anchors_(anchors_of(problem.graph(), problem.layout())),
      layout_(problem.layout()),
      hypothesis_(first_hypothesis(problem, sky, layout_)),
      whole_(problem.graph(), layout_, anchors_, &hypothesis_) {}

double Separation::least_variance_m2(const Problem& problem, Turned turned) const {
  const Adjustment::Response response = respond(problem, whole_, turned);
  return major_variance(response.covariance_m2) +
         venue_variance_m2(problem, whole_, response, hypothesis_.sky);
}

double Separation::move_if_level_m(const Problem& problem) const {
  return std::max({relative_nav::move_if_level_m(problem, hypothesis_),
                   move_beyond_wider_gaps_m(problem, hypothesis_),
                   move_beyond_tangent_m(hypothesis_, whole_.level(whole_.respond(problem.lever)))});
}

// A wrong peer has no weight in the lever, so its own place does not matter. The suspects usually keep their
// weight all the same, since one solution then also stands for the sets in which they are sound. But loosely
// tied peers that lose their sky positions have no place at all. The lever is then taken without them, and
// the worst sets are sought once more among the others.
std::vector<Separation::Estimate> Separation::without_worst(const Problem& problem, Turned turned,
                                                            const Vec2& used_m) const {
  const bool is_turned = turned == Turned::kBySky;
  const Adjustment::Response first = respond(problem, whole_, turned);
  const Vec2 centre_m = problem.lever_m - used_m;
  std::vector<Suspects> sets = suspects_of(problem, hypothesis_, whole_, first, is_turned);
  if (is_turned && problem.faults.peers > 0) {
    if (std::optional<Suspects> outsiders = outsiders_of(problem, hypothesis_.sky))
      sets.push_back(std::move(*outsiders));
  }
  bool is_sought_again = false;
  std::vector<Estimate> estimates;
  for (std::size_t i = 0; i < sets.size(); ++i) {
    const Rest rest(problem.graph(), layout_, anchors_, hypothesis_, sets[i], problem.sound_sky);
    if (!rest.adjustment().ok()) return {};
    const Adjustment::Response response = respond(problem, rest.adjustment(), turned);
    const double variance_m2 = major_variance(response.covariance_m2);
    const std::optional<Problem> sound = Term{0, variance_m2}.level_m() > kSmallLevelM
                                             ? without_weight_of(sets[i].peers, problem)
                                             : std::nullopt;
    const Adjustment::Response less = sound ? respond(*sound, rest.adjustment(), turned) : response;
    if (!sound || major_variance(less.covariance_m2) > (1 - kOwnPlacesShare) * variance_m2) {
      estimates.push_back(rest.estimate(problem, turned, response, first, centre_m));
      continue;
    }
    const Adjustment::Response sound_first = respond(*sound, whole_, turned);
    estimates.push_back(rest.estimate(*sound, turned, less, sound_first, centre_m));
    if (std::exchange(is_sought_again, true)) continue;
    for (Suspects& others : suspects_of(*sound, hypothesis_, whole_, sound_first, is_turned)) {
      if (std::ranges::find(sets, others) == sets.end()) sets.push_back(std::move(others));
    }
  }
  return estimates;
}

}  // namespace canopy::relative_nav
