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

// This device is no further off than the way to its place in the freed fit, and that place's own error.
double shift_sigma_m(const FreedFit& freed, const RangeGraph& graph, const Layout& layout, double own_m2) {
  constexpr double kMargin = 1.5;
  const double apart_m = (freed.layout.places[kSelf].position_m - layout.places[kSelf].position_m).norm();
  const double error_m = kSigmas * std::sqrt(std::max(0.0, freed.own_m2 - own_m2));
  const double nearest_m = outlook_of(kSelf, graph, layout).nearest_m;
  return kMargin * std::max(apart_m, std::min(apart_m + error_m / kMargin, nearest_m)) / kSigmas;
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

// A bias begins with a step, so one that was once ruled out stays so until the ranges step or the place does.
// A young layout has too few ranges to rule it out, and one fit alone may be lucky.
void OwnBias::assess(const std::optional<FreedFit>& freed, const RangeGraph& graph, const Layout& layout,
                     double own_m2, bool steady) {
  // So small a move is nearly straight, and the linear term for a bias covers it.
  constexpr double kHarmlessM2 = 3.5 * 3.5;
  constexpr int kEpochsToBelieve = 3;
  if (ruled_out_ && steady) return;
  steady_epochs_ = steady && freed ? std::min(steady_epochs_ + 1, kEpochsToBelieve) : 0;
  const double new_m2 = freed ? square(shift_sigma_m(*freed, graph, layout, own_m2)) : 0;
  const double last_m2 = std::exchange(last_m2_, new_m2);
  shift_m2_ = steady_epochs_ > 1 ? std::max(new_m2, last_m2) : new_m2;
  ruled_out_ = steady_epochs_ == kEpochsToBelieve && shift_m2_ < kHarmlessM2;
  if (shift_m2_ < kHarmlessM2) shift_m2_ = 0;
}

}  // namespace canopy::neighbourhood
