#include "relative_nav/layout/solid.h"

#include <Eigen/Geometry>
#include <utility>

#include "relative_nav/heights.h"
#include "relative_nav/layout/ambiguity.h"
#include "relative_nav/layout/paths.h"
#include "relative_nav/math/vertical_fit.h"

namespace canopy::relative_nav {
namespace {

// Classical scaling gives the whole shape, so these sweeps over the devices need only mend each one's place.
// The ranges are first given this much slack, which halves in each sweep.
constexpr int kSweeps = 6;
constexpr double kFirstSlackM = 8;
constexpr int kFinalSweeps = 10;   // for a shape that is used
constexpr double kDamping = 0.02;  // Levenberg's, as a share of the trace
// A free height takes up some of its device's blocked paths. That lowers the loss by about 1 for each device,
// and seldom by more than this.
constexpr double kChanceGain = 1.5;
// Fewer devices have so few pairs that a room below a hall can lie flat beside it, and gain no more than
// that.
constexpr double kLeastToShowHeights = 15;
// Among n devices the fit is tried every n^2 / kFitCost epochs, which keeps its cost even.
constexpr double kFitCost = 400;

// The newest ranging of one pair, seen from one of its ends.
struct Leg {
  int partner;
  Vec2 moved_m;  // what walking and drift add to the way from the partner to this end
  double range_m;
  double variance_m2;

  double loss(double residual_m) const { return RangeResidual{residual_m, variance_m2, {}, 0}.loss(); }
};

struct Legs {
  std::vector<Leg> all;
  std::array<std::size_t, kSlots + 1> starts{};
  double flat_loss = 0;

  std::span<const Leg> of(int slot) const {
    return std::span(all).subspan(starts[slot], starts[slot + 1] - starts[slot]);
  }
};

Legs legs_of(const RangeGraph& graph, const Layout& flat) {
  Legs legs;
  legs.all.reserve(2 * graph.pairs());
  for (int slot = 0; slot < kSlots; ++slot) {
    SlotSet taken;
    for (auto i = graph.at(slot).rbegin(); i != graph.at(slot).rend(); ++i) {
      const Range& range = graph.ranges()[*i];
      const int partner = range.other(slot);
      if (!flat.holds(range) || taken[partner]) continue;
      taken.set(partner);
      const Vec2 way_m = flat.places[slot].position_m - flat.places[partner].position_m;
      const Leg leg{partner, (slot == range.to ? 1 : -1) * flat.offset_m(range) - way_m,
                    range.range_m / (1 + flat.stretch), range.noise_m2 + flat.pair_spread_m2(range.range_m)};
      legs.all.push_back(leg);
      if (partner < slot) legs.flat_loss += leg.loss(flat.misfit(range).residual_m);
    }
    legs.starts[slot + 1] = legs.all.size();
    if (flat.places[slot].is_clearly_biased()) legs.flat_loss += kFaultLoss;
  }
  return legs;
}

Vec3 way_m(int slot, const Leg& leg, const SolidLayout& places_m) {
  return places_m[slot] - places_m[leg.partner] + Vec3(leg.moved_m.x(), leg.moved_m.y(), 0);
}

// One Gauss-Newton step for each device in turn, with the others held still.
void sweep(const Legs& legs, double slack_m, SolidLayout& places_m) {
  for (int slot = 0; slot < kSlots; ++slot) {
    if (legs.of(slot).empty()) continue;
    Mat3 normal = Mat3::Zero();
    Vec3 right = Vec3::Zero();
    for (const Leg& leg : legs.of(slot)) {
      const Vec3 away_m = way_m(slot, leg, places_m);
      const double distance_m = away_m.norm() + 1e-6;
      const RangeResidual fit{leg.range_m - distance_m, leg.variance_m2 + square(slack_m), {}, 0};
      const Vec3 weighted = fit.weight() / square(distance_m) * away_m;
      normal += weighted * away_m.transpose();
      right += weighted * (distance_m * fit.residual_m);
    }
    places_m[slot] += (normal + (kDamping * normal.trace() + 1e-9) * Mat3::Identity()).inverse() * right;
  }
}

// Turns and shifts the places onto the flat layout, in whose frame the steps are known.
void superpose(const Layout& flat, SolidLayout& places_m) {
  if (flat.count() == 0) return;
  Eigen::Matrix3Xd sources_m(3, flat.count());
  Eigen::Matrix3Xd targets_m = Eigen::Matrix3Xd::Zero(3, flat.count());
  for (int slot = 0, column = 0; slot < kSlots; ++slot) {
    if (!flat.places[slot].placed) continue;
    sources_m.col(column) = places_m[slot];
    targets_m.col(column++).head<2>() = flat.places[slot].position_m;
  }
  // The targets lie in a plane, so a half turn does as well as a mirror.
  const Eigen::Matrix4d move = Eigen::umeyama(sources_m, targets_m, false);
  for (Vec3& place_m : places_m) place_m = (move * place_m.homogeneous()).head<3>();
}

double loss_of(const Legs& legs, const SolidLayout& places_m) {
  double sum = 0;
  for (int slot = 0; slot < kSlots; ++slot) {
    for (const Leg& leg : legs.of(slot)) {
      if (leg.partner < slot) sum += leg.loss(leg.range_m - way_m(slot, leg, places_m).norm());
    }
  }
  return sum;
}

}  // namespace

std::vector<SolidLayout> fit_solid(const RangeGraph& graph, const Layout& flat,
                                   const BySlot<std::optional<double>>& heights_m) {
  const auto count = static_cast<double>(flat.count());
  // With fewer pairs than unknowns, any ranges fit.
  if (static_cast<double>(graph.pairs()) <= std::max(3 * count - 6, count)) return {};
  const Legs legs = legs_of(graph, flat);
  SolidLayout places_m = embed_in_space(graph);
  superpose(flat, places_m);
  for (int done = 0; done < kSweeps; ++done) sweep(legs, std::ldexp(kFirstSlackM, -done), places_m);
  const double gain = legs.flat_loss - loss_of(legs, places_m);
  if (!(gain > (count < kLeastToShowHeights ? 0 : kChanceGain * count + kDecisiveLoss))) return {};

  for (int done = 0; done < kFinalSweeps; ++done) sweep(legs, 0, places_m);
  std::vector<Rise> rises;
  for (int slot = 0; slot < kSlots; ++slot) {
    for (const Leg& leg : legs.of(slot)) {
      const std::optional<double>& here_m = heights_m[slot];
      const std::optional<double>& there_m = heights_m[leg.partner];
      if (leg.partner < slot && here_m && there_m)
        rises.push_back({places_m[slot] - places_m[leg.partner], *here_m - *there_m});
    }
  }
  std::vector<SolidLayout> tilts;
  for (const Vec3& up : likely_verticals(rises)) {
    Mat3 turn;
    turn << up.unitOrthogonal(), up.cross(up.unitOrthogonal()), up;
    std::ranges::transform(places_m, tilts.emplace_back().begin(),
                           [&](const Vec3& place_m) { return Vec3(turn.transpose() * place_m); });
  }
  return tilts;
}

// Only a newcomer or a step of a barometer can bring a wrong height at once, so each brings the next fit
// nearer.
void SolidTracker::update(const RangeGraph& graph, const Layout& flat,
                          const BySlot<std::optional<double>>& heights_m, bool is_unsettled) {
  for (int slot = 0; slot < kSlots; ++slot) {
    const std::optional<double>& now_m = heights_m[slot];
    const std::optional<double> before_m = std::exchange(heights_m_[slot], now_m);
    if (now_m && !(before_m && std::abs(*now_m - *before_m) < kMostClimbM)) --epochs_to_fit_;
  }
  if (--epochs_to_fit_ > 0 && tilts_.empty() && !is_unsettled) return;
  epochs_to_fit_ = square(static_cast<double>(flat.count())) / kFitCost;
  tilts_ = fit_solid(graph, flat, heights_m);
}

}  // namespace canopy::relative_nav
