#include "integrity/coincidence.h"

#include <algorithm>

#include "gnss/geodesy.h"
#include "integrity/threats.h"

namespace canopy::integrity {
namespace {

// Wide enough that sound devices who are picked for agreeing still spread more than their noise.
constexpr double kAgreementSigmas = 3;
// A standing device's echoes move its place without showing in its residuals.
constexpr double kLeastAgreementM = 2 * kOneSystem.echo_scatter_m;
// Ranges may place two devices this much nearer than they are.
constexpr double kApartM = 0.8 * kEnvelope.repeater_baseline_m;
// Neither fit is believed beyond the error of the ranges.
constexpr double kLeastVarianceM2 = 4;
// Of one search for devices that stand apart: about a millisecond.
constexpr int kMostSteps = 10'000;

bool may_be_apart(const RangedPlace& a, const RangedPlace& b) {
  const auto reach_m = [](const RangedPlace& place) {
    return place.layout_m ? place.layout_m->norm() : place.reach_m;
  };
  const double flat_m =
      a.layout_m && b.layout_m ? (*a.layout_m - *b.layout_m).norm() : reach_m(a) + reach_m(b);
  return square(flat_m + a.layout_sigma_m + b.layout_sigma_m) + square(a.up_m - b.up_m) >= square(kApartM);
}

// A search that runs out of steps has excluded nothing.
bool any_apart(std::span<const RangedPlace* const> places, std::size_t count, int& steps) {
  if (count <= 1) return places.size() >= count;
  std::vector<const RangedPlace*> far;
  for (; places.size() >= count; places = places.subspan(1)) {
    if (--steps < 0) return true;
    far.clear();
    std::ranges::copy_if(places.subspan(1), std::back_inserter(far),
                         [&](const RangedPlace* place) { return may_be_apart(*places.front(), *place); });
    if (any_apart(far, count - 1, steps)) return true;
  }
  return false;
}

}  // namespace

bool agree(const SignalPlace& a, const SignalPlace& b) {
  return (a.ecef - b.ecef).norm() <
         std::max(kLeastAgreementM, kAgreementSigmas * std::hypot(a.sigma_m, b.sigma_m));
}

bool are_far_apart(const SignalPlace& a, const SignalPlace& b) {
  return !agree({(a.ecef + b.ecef) / 2, a.sigma_m}, b);
}

bool is_firm(const RangedPlace& place) {
  return place.layout_m && place.layout_sigma_m < kEnvelope.repeater_baseline_m - kApartM;
}

bool may_stand_apart(std::span<const StrongDevice> group, std::size_t count) {
  std::vector<const RangedPlace*> places;
  places.reserve(group.size());
  for (const StrongDevice& receiver : group) places.push_back(&receiver.ranged);
  int steps = kMostSteps;
  return any_apart(places, count, steps);
}

double log_odds_of_sound(std::span<const StrongDevice> group) {
  std::vector<StrongDevice> known;
  std::ranges::copy_if(group, std::back_inserter(known), [](const StrongDevice& receiver) {
    return receiver.signal && receiver.ranged.layout_m;
  });
  if (known.size() < 2) return 0;
  const auto count = static_cast<Eigen::Index>(known.size());
  const Vec3 origin = known.front().signal->ecef;
  const Mat3 to_enu = gnss::enu_from_ecef(gnss::to_geodetic(origin));
  Eigen::Matrix2Xd signals_m(2, count);
  Eigen::Matrix2Xd layout_m(2, count);
  for (Eigen::Index i = 0; const StrongDevice& receiver : known) {
    signals_m.col(i) = to_enu.topRows<2>() * (receiver.signal->ecef - origin);
    layout_m.col(i++) = *receiver.ranged.layout_m;
  }
  signals_m.colwise() -= signals_m.rowwise().mean().eval();
  layout_m.colwise() -= layout_m.rowwise().mean().eval();

  // The best rotation of the layout, as it is and mirrored.
  const Mat2 cross = signals_m * layout_m.transpose();
  const double match_m2 = std::max(std::hypot(cross(0, 0) + cross(1, 1), cross(0, 1) - cross(1, 0)),
                                   std::hypot(cross(0, 0) - cross(1, 1), cross(0, 1) + cross(1, 0)));
  const auto freedom = static_cast<double>(2 * count - 3);
  const double one_place_m2 = signals_m.squaredNorm() + freedom * kLeastVarianceM2;
  const double own_places_m2 = one_place_m2 + layout_m.squaredNorm() - 2 * match_m2;
  const double odds = freedom / 2 * std::log(one_place_m2 / own_places_m2);
  // Noise can take the shape of a huddle, which says nothing of those who stand apart.
  return odds <= 0 || may_stand_apart(known, 2) ? odds : 0;
}

}  // namespace canopy::integrity
