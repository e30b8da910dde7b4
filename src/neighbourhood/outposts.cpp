#include "neighbourhood/outposts.h"

#include <Eigen/LU>

namespace canopy::neighbourhood {
namespace {

struct Core {
  MatchGroup sky;
  bool holds_self = false;  // rather than it lying as far out as those that were left out
};

// The most devices, up to `most`, that stand with this one far from all the others.
std::ptrdiff_t room_size(const MatchGroup& sky, const Layout& layout, std::ptrdiff_t most) {
  constexpr double kGapRatio = 2.5;
  constexpr double kLeastGapM = 40;
  std::vector<double> distances_m;
  for (const Match& match : sky)
    distances_m.push_back((match.source_m - layout.places[kSelf].position_m).norm());
  std::ranges::sort(distances_m);
  std::ptrdiff_t size = std::min(most, std::ssize(sky) - 1);
  while (size > 0 &&
         distances_m[size] < std::max(kGapRatio * distances_m[size - 1], distances_m[size - 1] + kLeastGapM))
    --size;
  return size;
}

// How many of the placed devices may be under a repeater.
std::ptrdiff_t most_liars(const MatchGroup& sky, const Layout& layout, const Witnesses& witnesses) {
  // So many are a sample of the neighbours that no liar can choose.
  constexpr std::ptrdiff_t kLargeSample = 30;
  const std::ptrdiff_t devices = layout.count();
  // Over a fifth, since those that have left stay in the layout for a while.
  const std::ptrdiff_t among_placed = (devices - 1) / 4 + (devices > kWitnesses ? 1 : 0);
  if (witnesses.listed < kWitnesses) return among_placed;
  // The sound neighbours may be the ones that are cut off. Their word for this device counts, unless it is in
  // a room apart, which may have held more than a fifth when they gave it.
  const std::ptrdiff_t among_listed = witnesses.listed / 5 + 1;
  const bool doubted = !witnesses.vouch_for_self && devices < kLargeSample;
  return std::max(among_placed, doubted ? among_listed : room_size(sky, layout, among_listed));
}

// The liars may be those with most leverage; the farthest, whose places are in doubt just because they lie;
// or those round this device, who can be so many that the middle is theirs.
enum class Outposts { kByLeverage, kFarthest, kNearSelf };

double leverage(const MatchGroup& group) {
  MatchMoments sums;
  for (const Match& match : group) sums.add(match, 1 / match.variance_m2);
  return sums.leverage();
}

// The matches without as many as may be under a repeater, if they hold little of the `whole` leverage on the
// turn. Nothing then outvotes the liars, and a fade can hide their power.
std::optional<Core> without_outposts(MatchGroup sky, double whole, const Layout& layout, std::ptrdiff_t liars,
                                     Outposts outposts) {
  constexpr double kMostShare = 0.6;
  liars = std::min(liars, std::ssize(sky) - 1);
  if (liars <= 0) return std::nullopt;
  MatchGroup places = sky;
  for (Match& place : places) place.target_m = place.source_m;
  const Vec2 middle_m = median_shift_m(places, Mat2::Zero());
  std::ranges::sort(sky, {}, [&](const Match& match) {
    if (outposts == Outposts::kNearSelf)
      return -(match.source_m - layout.places[kSelf].position_m).squaredNorm();
    return (match.source_m - middle_m).squaredNorm() /
           (outposts == Outposts::kByLeverage ? match.variance_m2 : 1);
  });
  const bool holds_self =
      outposts != Outposts::kNearSelf &&
      2 * (layout.places[kSelf].position_m - middle_m).norm() < (sky.back().source_m - middle_m).norm();
  sky.resize(sky.size() - liars);
  return leverage(sky) < (1 - kMostShare) * whole ? std::optional(Core{sky, holds_self}) : std::nullopt;
}

Vec2 from_middle_m(const MatchGroup& group, const Vec2& place_m) {
  Vec2 sum_m = Vec2::Zero();
  for (const Match& match : group) sum_m += place_m - match.source_m;
  return sum_m / static_cast<double>(group.size());
}

// A false turn suits the outposts' grids, so it swings every device about the middle of the rest. The fault
// is rare, so fewer deviations do.
double swing_m(const MatchGroup& core, const MatchGroup& steps, const Layout& layout,
               const Bearing& bearing) {
  constexpr double kFaultSigmas = 4;
  constexpr double kHandedLoss = 4.5;
  const std::array groups{core, steps};
  const Vec2 arm_m = from_middle_m(core, layout.places[kSelf].position_m);
  const auto reach_m = [&](const TurnFit& fit) {
    const double sigma_rad = std::sqrt(std::max(1.0, fit.misfit) / (fit.concentration + 1e-4));
    return farthest_m(fit.matrix * arm_m, kFaultSigmas * sigma_rad, bearing.best * arm_m);
  };
  // They may have chosen the handedness too.
  const TurnFit same = fit_turn(groups, bearing.best.determinant() < 0, bearing.best);
  const TurnFit other = fit_turn(groups, bearing.mirror.determinant() < 0, bearing.mirror);
  const bool handed = bearing.mirror_ruled_out && other.loss - same.loss > kHandedLoss;
  return std::max(reach_m(same), handed ? 0 : reach_m(other));
}

// When links return, a layout holds few of the devices in reach. Liars can then be half of it, and choose any
// turn.
double unplaced_swing_m(const Shape& shape) {
  constexpr double kLeastPlacedShare = 0.45;
  const Layout& layout = shape.layout();
  const auto in_reach = static_cast<double>(shape.graph().connected().count());
  if (in_reach <= kWitnesses || static_cast<double>(layout.count()) >= kLeastPlacedShare * in_reach) return 0;
  double reach_m = 0;
  for (const Place& place : layout.places) {
    if (place.placed)
      reach_m = std::max(reach_m, (place.position_m - layout.places[kSelf].position_m).norm());
  }
  return 2 * reach_m;
}

}  // namespace

void guard_against_outposts(const MatchGroup& sky, const MatchGroup& present, const MatchGroup& steps,
                            const Shape& shape, const Witnesses& witnesses, Bearing& bearing) {
  const Layout& layout = shape.layout();
  const std::ptrdiff_t liars = most_liars(present, layout, witnesses);
  bearing.rests_on_outposts = false;
  bearing.false_swing_m = unplaced_swing_m(shape);
  for (const Outposts outposts : {Outposts::kByLeverage, Outposts::kFarthest, Outposts::kNearSelf}) {
    const std::optional<Core> core = without_outposts(present, leverage(sky), layout, liars, outposts);
    if (!core) continue;
    bearing.rests_on_outposts |=
        !core->holds_self && std::max(layout.count() - 1, witnesses.listed) >= kWitnesses;
    bearing.false_swing_m = std::max(bearing.false_swing_m, swing_m(core->sky, steps, layout, bearing));
  }
}

}  // namespace canopy::neighbourhood
