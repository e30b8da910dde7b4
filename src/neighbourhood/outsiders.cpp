#include "neighbourhood/outsiders.h"

#include <utility>

#include "neighbourhood/placement.h"
#include "neighbourhood/solver.h"

namespace canopy::neighbourhood {
namespace {

constexpr double kSigmas = 5.6;

struct Outlook {
  double alignment = 0;  // the length of the mean direction to its peers
  double nearest_m = 1e9;
};

Outlook outlook_of(int slot, const RangeGraph& graph, const Layout& layout) {
  Outlook outlook;
  Vec2 directions = Vec2::Zero();
  double count = 1e-9;
  for (const int i : graph.at(slot)) {
    const Range& range = graph.ranges()[i];
    outlook.nearest_m = std::min(outlook.nearest_m, range.range_m + std::sqrt(range.noise_m2));
    if (!layout.places[range.other(slot)].placed) continue;
    directions += layout.misfit(range).gradient * (slot == range.to ? 1 : -1);
    ++count;
  }
  outlook.alignment = directions.norm() / count;
  return outlook;
}

// This device, and the peers that lie farthest to one side of their own: as many as could range badly, and
// some to spare. No bias is longer than a range that it is part of.
SlotSet find_outsiders(const RangeGraph& graph, const Layout& layout) {
  constexpr double kLeastAlignment = 0.4;
  constexpr double kLeastBiasM = 6;
  constexpr double kMostShare = 0.25;
  std::vector<std::pair<double, int>> ranked;
  for (int slot = 1; slot < kSlots; ++slot) {
    if (!layout.places[slot].placed) continue;
    const Outlook outlook = outlook_of(slot, graph, layout);
    if (outlook.alignment > kLeastAlignment && outlook.nearest_m > kLeastBiasM)
      ranked.emplace_back(outlook.alignment * outlook.nearest_m, slot);
  }
  std::ranges::sort(ranked, std::greater());
  ranked.resize(
      std::min(ranked.size(), static_cast<std::size_t>(kMostShare * static_cast<double>(layout.count()))));
  SlotSet outsiders;
  outsiders.set(kSelf);
  for (const auto& [score, slot] : ranked) outsiders.set(slot);
  return outsiders;
}

// Each outsider is placed by the others alone, from among them.
Layout draw_in(const SlotSet& outsiders, const RangeGraph& graph, Layout layout) {
  Layout core = layout;
  for (int slot = 0; slot < kSlots; ++slot) core.places[slot].placed &= !outsiders[slot];
  for (int slot = 0; slot < kSlots; ++slot) {
    if (!outsiders[slot]) continue;
    core.places[slot].placed = true;
    place_inside(slot, graph, core);
    layout.places[slot] = core.places[slot];
    core.places[slot].placed = false;
  }
  return layout;
}

// By how much `other` fits the ranges better. It gains nothing by putting a range out of use.
double range_gain(const RangeGraph& graph, const Layout& layout, const Layout& other) {
  double sum = 0;
  for (const Range& range : graph.ranges()) {
    if (!layout.places[range.from].placed || !layout.places[range.to].placed) continue;
    const double gain = layout.loss(range) - other.loss(range);
    sum += other.holds(range) ? gain : std::min(gain, 0.0);
  }
  return sum;
}

// A step that would make a bias negative is cut short there, which spoils the rest of it. So a bias that is
// zero is held for the next step, though its freedom still counts in the variance.
std::optional<FreedFit> fit_from(Layout layout, const SlotSet& outsiders, const RangeGraph& graph,
                                 const Layout& model) {
  constexpr int kSteps = 4;
  constexpr double kSettledM = 0.6;
  for (int step = 0; step < kSteps; ++step) {
    for (Place& place : layout.places) place.biased &= place.bias_m > 0;
    if (Adjustment(graph, layout, anchors_of(graph, layout)).improve(graph, layout) < kSettledM) break;
  }
  for (int slot = 0; slot < kSlots; ++slot) layout.places[slot].biased |= outsiders[slot];
  const Adjustment adjustment(graph, layout, anchors_of(graph, layout));
  if (!adjustment.ok()) return std::nullopt;
  superpose(model, layout);
  return FreedFit{layout, adjustment.variances().position_m2[kSelf]};
}

}  // namespace

std::optional<FreedFit> free_outsiders(const RangeGraph& graph, const Layout& layout) {
  constexpr std::ptrdiff_t kLeastDevices = 8;
  if (!layout.places[kSelf].placed || layout.count() < kLeastDevices) return std::nullopt;
  const SlotSet outsiders = find_outsiders(graph, layout);
  std::optional<FreedFit> freed = fit_from(draw_in(outsiders, graph, layout), outsiders, graph, layout);
  if (freed && range_gain(graph, layout, freed->layout) > -kDecisiveLoss) return freed;
  // More freedom cannot fit worse, so that start has led some device astray.
  return fit_from(layout, outsiders, graph, layout);
}

bool adopt_if_better(const FreedFit& freed, const RangeGraph& graph, const Hints& hints, Layout& layout) {
  Layout better = freed.layout;
  double cost = kDecisiveLoss;
  bool accused = false;
  for (int slot = 0; slot < kSlots; ++slot) {
    Place& place = better.places[slot];
    if (!place.biased || layout.places[slot].biased) continue;
    if (sound_rival_m(slot, graph, freed.layout, hints[slot]) > 0) return false;
    place.biased = place.bias_m > kSamePlaceM;
    if (!place.biased) place.bias_m = 0;
    cost += place.biased ? kFaultLoss : 0;
    accused |= place.biased;
  }
  if (!accused || range_gain(graph, layout, freed.layout) < cost) return false;
  layout = better;
  return true;
}

// This device is no further off than the way to its place in the freed fit, and that place's own error. A
// bias begins with a step, so while the ranges hold steady the fits are all of one bias, and their errors
// average. Once it is ruled out it stays so.
void OwnBias::assess(const std::optional<FreedFit>& freed, const RangeGraph& graph, const Layout& layout,
                     double own_m2, bool steady) {
  // So small a move is nearly straight, and the linear term for a bias covers it.
  constexpr double kHarmlessM = 20;
  constexpr double kMargin = 1.5;
  constexpr int kEpochsToBelieve = 3;
  constexpr double kEpochsAlike = 4;
  constexpr int kMostEpochs = 16;
  if (ruled_out_ && steady) return;
  if (!steady || !freed) *this = {};
  if (!freed) return;
  const double apart_m = (freed->layout.places[kSelf].position_m - layout.places[kSelf].position_m).norm();
  const double error_m2 = std::max(0.0, freed->own_m2 - own_m2);
  // The first fits have the fewest ranges, so the newer count for more.
  const double share = 2.0 / (2 + steady_epochs_);
  apart_m_ += share * (apart_m - apart_m_);
  error_m2_ += share * (error_m2 - error_m2_);
  const double known_m = kMargin * std::max(apart_m, apart_m_);
  const double error_m = kSigmas * std::sqrt(error_m2_ / (1 + steady_epochs_ / kEpochsAlike));
  const double most_m = kMargin * outlook_of(kSelf, graph, layout).nearest_m;
  // The few peers outside a huddle slide round it to suit any place, so no fit can take their word.
  const double unseen_m = kMargin * unseen_approach_m(kSelf, graph, layout);
  const double shift_m = std::max(known_m, std::min(std::max(known_m + error_m, unseen_m), most_m));
  shift_m2_ = shift_m < kHarmlessM ? 0 : square(shift_m / kSigmas);
  ruled_out_ = steady_epochs_ >= kEpochsToBelieve && shift_m < kHarmlessM;
  steady_epochs_ = std::min(steady_epochs_ + 1, kMostEpochs);
}

}  // namespace canopy::neighbourhood
