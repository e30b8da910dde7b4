#include "relative_nav/layout/consistency.h"

#include "base/statistics.h"
#include "relative_nav/layout/fault_tests.h"
#include "relative_nav/math/planar.h"

namespace canopy::relative_nav {
namespace {

// A step's error can make a range seem too short by up to this.
constexpr double kLeastShortM = 10;
// One misplaced device among sixty makes about this share of the ranges too short.
constexpr double kMostShortShare = 0.015;
// The newest ranges stand out from those before this time by this many deviations once in days.
constexpr double kOldBeforeS = -1.4;
constexpr double kMisfitSigmas = 4.5;
// The newest ranges can be later than the last report of their devices. A walker who has stopped or turned
// since is off by 1.4 m/s for about 0.6 s, which has this square.
constexpr double kUnreportedStepM2 = 0.7;
// Losses have about this mean and variance where all is well, and are capped so that one pair cannot decide.
constexpr double kUsualLoss = 0.55;
constexpr double kPriorRanges = 10;
constexpr double kMostLoss = 2 * kBlockedPairLoss;
// Half of a Gaussian lies within this many deviations.
constexpr double kMedianSigmas = 0.67;
// Half of the share that may be wrong.
constexpr double kContradictingShare = 0.5 / kPeersPerWrong;
// One range in this many has a larger excess than Residuals::rare_excess_m.
constexpr std::size_t kRangesPerExcess = 20;

struct Losses {
  double count = 0;
  double sum = 0;
  double squares = 0;

  void add(double loss) {
    ++count;
    sum += loss;
    squares += square(loss);
  }
  double mean() const { return sum / count; }
  double variance() const { return squares / count - square(mean()); }
};

// `sigmas` has each pair's mean residual, in its own deviations.
double variance_factor(std::vector<double> sigmas, const Layout& layout) {
  std::erase(sigmas, 0.0);
  const auto pairs = static_cast<double>(sigmas.size());
  const double spare = pairs - (2 * static_cast<double>(layout.count()) - 3);
  if (spare < 1 || sigmas.empty()) return 1;
  // The fit can make as many residuals small as it has unknowns, so the median is that of the spare ones.
  for (double& value : sigmas) value = std::abs(value);
  const double typical = ranked(sigmas, static_cast<std::size_t>(pairs - spare / 2 - 0.5));
  return std::max(1.0, square(typical / kMedianSigmas));
}

}  // namespace

SlotSet excused_of(const BySlot<FaultTest>& tests, const Layout& layout) {
  std::vector<int> slots;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (layout.places[slot].placed && tests[slot].lost()) slots.push_back(slot);
  }
  std::ranges::sort(slots, std::greater(), [&](int slot) { return tests[slot].outlier_share; });
  SlotSet excused;
  for (const int slot : std::span(slots).first(std::min(std::ssize(slots), layout.count() / kPeersPerWrong)))
    excused.set(slot);
  return excused;
}

bool has_short_ranges(const RangeGraph& graph, const Layout& layout, const SlotSet& excused) {
  double count = 0;
  double short_count = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range) || layout.places[range.from].biased || layout.places[range.to].biased) continue;
    if (range.touches(excused)) continue;
    const RangeResidual misfit = layout.misfit(range);
    ++count;
    if (misfit.residual_m < -kLeastShortM && misfit.is_too_short()) ++short_count;
  }
  return short_count > kMostShortShare * count;
}

// The rangings of one pair share their excess, so each pair counts once, with its mean loss. Otherwise one
// pair whose excess has just changed would pass for many misfits.
bool has_new_misfit(const RangeGraph& graph, const Layout& layout, const SlotSet& excused) {
  std::vector<Losses> new_pairs(graph.pairs());
  Losses old{kPriorRanges, kPriorRanges * kUsualLoss, kPriorRanges * (kUsualLoss + square(kUsualLoss))};
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range) || range.touches(excused)) continue;
    if (range.dt_s <= kNewS && range.dt_s >= kOldBeforeS) continue;
    RangeResidual misfit = layout.misfit(range);
    misfit.variance_m2 = range.noise_m2 + layout.spread_m2 + (range.dt_s > kNewS ? kUnreportedStepM2 : 0);
    const double loss = std::min(misfit.loss(), kMostLoss);
    if (range.dt_s > kNewS) new_pairs[range.pair].add(loss);
    if (range.dt_s < kOldBeforeS) old.add(loss);
  }
  Losses fresh;
  for (const Losses& pair : new_pairs) {
    if (pair.count > 0) fresh.add(pair.mean());
  }
  if (fresh.count == 0) return false;
  return fresh.mean() - old.mean() >
         kMisfitSigmas * std::sqrt(old.variance() * (1 / fresh.count + 1 / old.count));
}

bool is_contradicted(const RangeGraph& graph, const SkyPlaces& sky, const Layout& layout) {
  SlotSet seen;
  SlotSet elsewhere;
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<SkyPlace>& place = sky[slot];
    seen[slot] = place && layout.places[slot].placed;
    elsewhere[slot] = place && seen[slot] && place->is_elsewhere(layout.places[slot].position_m);
  }
  const auto has_too_many = [&](const SlotSet& group) {
    return static_cast<double>((group & elsewhere).count()) >
           1 + kContradictingShare * static_cast<double>((group & seen).count());
  };
  // A small room that lies folded is lost in the count of a large layout, but not among its own partners.
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!elsewhere[slot]) continue;
    SlotSet partners = SlotSet().set(slot);
    for (const int i : graph.at(slot)) partners.set(graph.ranges()[i].other(slot));
    if (has_too_many(partners)) return true;
  }
  return has_too_many(seen);
}

Residuals residuals_of(const RangeGraph& graph, const Layout& layout) {
  Residuals result;
  std::vector<double> sigmas(graph.pairs());
  std::vector<double> residuals_m;
  residuals_m.reserve(graph.ranges().size() + 1);
  residuals_m.push_back(0);
  double longest_m2 = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.holds(range)) continue;
    const RangeResidual misfit = layout.misfit(range);
    if (misfit.is_too_short()) result.too_short.set(range.from).set(range.to);
    longest_m2 = std::max(
        longest_m2, std::min(layout.offset_m(range).squaredNorm(), range.range_m * std::abs(range.range_m)));
    sigmas[range.pair] += misfit.residual_m / std::sqrt(range.repeats * misfit.variance_m2);
    residuals_m.push_back(misfit.residual_m);
  }
  result.longest_m = std::sqrt(longest_m2);
  result.rare_excess_m = ranked(residuals_m, residuals_m.size() - 1 - residuals_m.size() / kRangesPerExcess);
  result.variance_factor = variance_factor(std::move(sigmas), layout);
  return result;
}

Mat2 extent_m2(const Layout& layout, bool with_drifting) {
  MatchMoments arms;
  double count = 0;
  for (const Place& place : layout.places) {
    if (!place.placed || (place.drifting && !with_drifting)) continue;
    arms.add({place.position_m, place.position_m, 0}, 1);
    ++count;
  }
  return arms.moments() / std::max(count, 1.0);
}

}  // namespace canopy::relative_nav
